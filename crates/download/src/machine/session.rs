//! What every part of a download shares: the job, the time, the sources, the links and the report.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{Period, STALE_PERIODS};
use lanternway_net::http::HttpError;
use lanternway_net::seal::lags;
use lanternway_net::wire::MAX_UPDATE_BYTES;
use rand::RngExt;

use super::budget::Budget;
use super::inflow::Inflow;
use super::links::Links;
use super::message::{Action, Event, Head, LinkId, Request, Subject};
use super::roster::{Roster, SourceId, SourceState};
use crate::{Fault, Guards, Job, Offence, Report, SizeLimit, Way, Witnesses};

/// How much sooner a second request must be expected to finish, to be worth making.
pub(super) const MARGIN: Duration = Duration::from_millis(200);
/// The margin for asking a witness, and for any second request while the client's link is full.
pub(super) const SLOW: Duration = Duration::from_secs(6);
/// An update that needs longer than this is doubted, however many sources agree on it.
pub(super) const VERY_SLOW: Duration = Duration::from_secs(30);

/// A period's changes in a time of much churn. A delta is expected to have this much for each period
/// that it spans. Too little padding costs a round trip, and too much fills a popular cache's inbound link.
const PERIOD_BYTES: usize = 1750;
/// It is expected to have this much more, for its signatures and for one period that surprises.
const SURPLUS_BYTES: usize = 2950;

pub(super) struct Session<'a> {
    pub job: Job<'a>,
    /// The time since the download began.
    pub now: Duration,
    pub roster: Roster<'a>,
    pub links: Links,
    pub report: Report,
    pub limit: SizeLimit,
    pub inflow: Inflow,
    pub budget: Budget,
    /// The periods of the lists that the receiver has set aside. None is read twice.
    pub premature: Vec<Period>,
    /// The newest period whose list this download has read, whether or not it was held already.
    pub read: Option<Period>,
    /// Whether the start of a long update is at hand. An answer would bring that again, unseen, and make the source
    /// that has the rest look late. So questions then ask for the outline alone.
    pub has_start: bool,
    /// The earliest time at which some part has something to do.
    pub wakeup: Duration,
}

/// A complete update, for the receiver to judge.
pub(super) struct Delivery {
    /// Who answers for it.
    pub source: SourceId,
    pub way: Way,
    /// The period that it was said to lead to.
    pub period: Option<Period>,
    pub update: Bytes,
    pub arrivals: Vec<(Duration, u64)>,
    /// Who sent other bytes. They lied if this proves true.
    pub suspects: Vec<SourceId>,
}

impl<'a> Session<'a> {
    pub fn new(job: Job<'a>, guards: &'a mut Guards) -> Self {
        let mut roster = Roster::new(&job, guards);
        let step = job
            .policy
            .patience
            .mul_f64(roster.rng.random_range(0.8..1.2));
        Self {
            now: Duration::ZERO,
            links: Links::default(),
            limit: SizeLimit::new(job.caches, job.held_bytes),
            report: Report {
                held: job.newest,
                ..Report::default()
            },
            inflow: Inflow::default(),
            budget: Budget::new(step),
            premature: Vec::new(),
            read: None,
            has_start: false,
            roster,
            wakeup: Duration::ZERO,
            job,
        }
    }

    /// Whether `time` has come. If not, the download is woken then.
    pub fn is_past(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.wakeup = self.wakeup.min(time);
        }
        time <= self.now
    }

    pub fn patience(&self) -> Duration {
        self.links.patience(self.job.policy)
    }

    pub fn round_trip(&self) -> Duration {
        self.links.round_trip(self.job.policy)
    }

    pub fn silence_limit(&self) -> Duration {
        self.links.silence_limit(self.job.policy)
    }

    /// When `event` counts as having come on a link. A handshake that took less than a round trip was made beside
    /// the client, and brings the reply no nearer.
    pub fn heard_at(&self, id: LinkId, event: &Event) -> Duration {
        match (event, self.links.opened(id)) {
            (Event::Connected, Some(opened)) => self.now.max(opened + self.round_trip()),
            _ => self.now,
        }
    }

    /// Whether the budget has this many requests. If not, the download is woken when it has.
    pub fn affords(&mut self, requests: u32) -> bool {
        requests == 0 || self.is_past(self.budget.affords_from(requests))
    }

    /// About this long, but different from client to client.
    pub fn jitter(&mut self, pause: Duration) -> Duration {
        pause.mul_f64(self.roster.rng.random_range(0.5..1.5))
    }

    /// Whether an update to this period would leave the client without the one that it wants.
    pub fn is_stale(&self, period: Option<Period>) -> bool {
        let (wanted, eventually) = (self.job.wanted, self.job.eventually);
        period.is_some_and(|period| period != wanted && period < eventually.unwrap_or(wanted))
    }

    /// Whether a client could use the list of this period while it lacks the wanted one.
    pub fn is_usable(&self, period: Option<Period>) -> bool {
        let is_ahead = self.job.time_to_top.is_some();
        let most = u64::from(STALE_PERIODS) + u64::from(is_ahead);
        period.is_some_and(|period| self.job.wanted.0.saturating_sub(period.0) <= most)
    }

    /// Whether the top is still to come. Clients are then spread out, and each must hear every source in time.
    pub fn is_ahead(&self) -> bool {
        self.job.time_to_top > Some(self.now)
    }

    /// Whether the client will soon ask again, and has a list to use meanwhile.
    pub fn is_poll(&self) -> bool {
        self.job.witnesses != Witnesses::ALL && self.is_usable(self.report.held)
    }

    /// The period held, or 0 if `source` is only to be asked for a snapshot.
    pub fn period_to_name(&self, source: SourceId) -> u64 {
        let (job, asked) = (&self.job, &self.roster[source]);
        let is_exposed =
            |base| job.policy.sealed && job.caches.would_expose(&asked.server, base, job.wanted);
        // A hinted cache is another server's choice, and a key that a list has replaced may be stolen.
        let is_trusted = self.roster.guide(source).is_none() && !asked.uses_other_key;
        let base = job
            .base
            .filter(|base| is_trusted && !asked.gives_no_delta && !is_exposed(*base));
        base.unwrap_or_default().0
    }

    /// Whether to read on if `source` says that it has the list of this period.
    ///
    /// Nobody signs that, and whoever says it sees if the client hangs up. So this goes by what the source
    /// was told, and never by what is held. Where the period was kept from it, the clock alone decides.
    pub fn is_news(&self, source: SourceId, period: Period) -> bool {
        let named = Period(self.period_to_name(source));
        let is_hidden = self.job.base.is_some_and(|base| base != named);
        Some(period) > self.read && period > named && (!is_hidden || self.is_usable(Some(period)))
    }

    /// How long an answer should be, to a question that names `held`. The path can count the datagrams
    /// that pad the question, so this follows only the lag's bucket.
    pub fn expected_bytes(&self, held: u64) -> usize {
        let lag = *lags(self.job.wanted.0.saturating_sub(held).min(1000)).end() as usize;
        // The few clients that have lost seconds to silent guards are the slowest, and risk no round trip.
        let periods = lag + usize::from(self.roster.silent() > 1);
        SURPLUS_BYTES + PERIOD_BYTES * periods * usize::from(held > 0)
    }

    /// How to ask `source` for the update on a stream. A known key is never done without.
    pub fn update_request(&self, source: SourceId) -> Request {
        let held = self.period_to_name(source);
        let key = self.roster[source]
            .server
            .key
            .filter(|_| self.job.policy.sealed);
        key.map_or(Request::Plain(held), |key| Request::Sealed(held, key))
    }

    pub fn way_of(&self, id: LinkId) -> Way {
        self.links.way(id).unwrap_or(Way::Plain)
    }

    /// Pulls a range on `link`, or on a new one.
    pub fn pull(
        &mut self,
        link: Option<LinkId>,
        source: SourceId,
        subject: Subject,
        range: Range<u64>,
    ) -> LinkId {
        let server = self.roster[source].server.clone();
        let action = |id| Action::Pull {
            id,
            server,
            subject,
            range,
        };
        let Some(id) = link else {
            return self.links.pull(source, self.now, action);
        };
        self.links.push(action(id));
        id
    }

    pub fn ask(&mut self, source: SourceId, request: Request) -> LinkId {
        self.report.requests += 1;
        self.links
            .ask(source, &self.roster[source].server, request, self.now)
    }

    /// Opens a connection to `source` for a later request, unless one is spare.
    pub fn prepare(&mut self, source: SourceId) {
        if self.job.policy.spare_connections && !self.links.has_spare(source) {
            (self.links).prepare(source, &self.roster[source].server, self.now);
        }
    }

    /// Notes the length of an update that `source` described. A hinted cache's word counts for nothing.
    pub fn handle_claim(&mut self, source: SourceId, wire_bytes: u64) {
        let server = &self.roster[source].server.endpoint;
        if self.roster[source].is_independent() {
            self.limit.handle_claim(self.job.caches, server, wire_bytes);
        } else if self.roster[source].is_introduced() {
            self.limit.handle_introduced_claim(server, wire_bytes);
        }
    }

    /// Records a fault, and what it means for asking that source again.
    pub fn blame(&mut self, source: SourceId, offence: Offence) {
        self.roster[source].state = match offence {
            Offence::Busy => SourceState::Busy,
            Offence::Stale { newest } => SourceState::Absent(newest),
            Offence::Premature(period) => SourceState::Absent(Some(period)),
            _ => SourceState::Failed,
        };
        let blamed = &mut self.roster[source];
        blamed.puts_off = match offence {
            Offence::Busy => true,
            Offence::Slow(_) => blamed.puts_off,
            _ => false,
        };
        blamed.has_erred |=
            blamed.has_failed() && !matches!(offence, Offence::Slow(_) | Offence::Http(_));
        self.record(source, offence);
    }

    pub fn record(&mut self, source: SourceId, offence: Offence) {
        let cache = self.roster[source].server.endpoint.clone();
        self.report.faults.push(Fault { cache, offence });
    }
}

/// Every stated length is checked first, since times are reckoned from it, and would overflow.
pub(super) fn check_length(head: &Head) -> Result<(), Offence> {
    let limit_bytes = MAX_UPDATE_BYTES;
    match head.length > Some(limit_bytes as u64) {
        true => Err(HttpError::TooLarge { limit_bytes }.into()),
        false => Ok(()),
    }
}
