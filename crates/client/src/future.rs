//! A signed list of the far future. Either this machine's clock is slow, or the authorities' were fast.
//!
//! In the first case the list must be held, or a cache could pass off an old one as current. In the
//! second it must not, as it would shut out every true list until its date. No one cache may decide
//! which it is, so the witnesses are asked for the time.
//!
//! The time that a list proves is in the same doubt while it is ahead of the machine's clock, however
//! little, or of the servers' clocks. It runs on, so a false one would outlast its list.
//!
//! The machine's clock may be wrong as well. So the witnesses are never asked whether it is right, but
//! whether a time has come, and the client goes back no further than to theirs.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{LeanDocument, Period, Timestamp};
use tokio::time::Instant;

use crate::assembler::MAX_PERIODS_AHEAD;
use crate::clock::{DATE_TOLERANCE, brought_forward, is_short_of};
use crate::{Client, Endpoint, Via};
use lanternway_download::{
    self as download, Caches, Job, Offence, Outcome, Policy, Receiver, Rejection, Report,
    ServerTime,
};

/// To a client that names this, every server answers only with its time. It tells nothing of the client.
const LAST_PERIOD: Period = Period(u32::MAX as u64);
/// How soon the witnesses are asked again, if none answered.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// What the witnesses say of a time that signed lists show to have come.
struct Poll {
    doubted: Timestamp,
    asked: HashSet<Endpoint>,
    answers: HashMap<Endpoint, ServerTime>,
}

impl Poll {
    fn new(doubted: Timestamp) -> Self {
        Self {
            doubted,
            asked: HashSet::new(),
            answers: HashMap::new(),
        }
    }

    /// The answers by which `time` has not come.
    fn denials(&self, time: Timestamp) -> impl Iterator<Item = &ServerTime> {
        (self.answers.values()).filter(move |said| is_short_of(said, time))
    }

    /// The clocks of those that deny the doubted time, earliest first.
    fn earlier_times(&self) -> Vec<Timestamp> {
        let mut times = Vec::from_iter(self.denials(self.doubted).map(brought_forward));
        times.sort_unstable();
        times
    }
}

impl Client {
    /// Whether only a wrong clock can account for a list of this period. The clock is read anew, since
    /// a download may outlast an outage or a sleep.
    pub(crate) fn is_far_ahead(&self, period: Period, wanted: Period) -> bool {
        let present = wanted.max(self.schedule().period_at(self.now()));
        period.0 > present.0 + MAX_PERIODS_AHEAD
    }

    /// Holds or refuses the documents that a download set aside. Returns how the newest one held came.
    pub(crate) async fn settle_premature(
        &self,
        mut documents: Vec<(LeanDocument, Via)>,
        wanted: Period,
        report: &mut Report,
    ) -> Option<Via> {
        let is_far = |document: &LeanDocument| self.is_far_ahead(document.period(), wanted);
        let signable = |document: &LeanDocument| self.earliest_signing(document.period());
        let far = documents.iter().map(|it| &it.0).filter(|it| is_far(it));
        if let Some(doubted) = far.map(signable).max() {
            let poll = self.poll_witnesses(doubted).await;
            let is_denied = |document: &LeanDocument| match poll.answers.len() {
                0 => report.outcome == Outcome::Current,
                answered => poll.denials(signable(document)).count() > answered / 2,
            };
            documents.retain(|(document, _)| !(is_far(document) && is_denied(document)));
        }
        documents.sort_by_key(|(document, _)| document.period());
        let via = documents.last().map(|(_, via)| *via);
        for (document, _) in documents {
            let period = document.period();
            // A server that gave this list early is at fault only if another server had the list that we
            // wanted.
            report.faults.retain(|fault| {
                report.outcome == Outcome::Current
                    || !matches!(fault.offence, Offence::Premature(given) if given == period)
            });
            report.held = report.held.max(Some(period));
            self.adopt(document);
        }
        if report.held >= Some(wanted) {
            (report.outcome, report.corroborated) = (Outcome::Current, true);
        }
        via
    }

    /// Whether a list is at odds with the machine's clock, and the witnesses may be asked about that.
    pub(crate) fn doubts_time(&self) -> bool {
        self.is_at_odds_with_clock() && self.may_poll()
    }

    fn is_at_odds_with_clock(&self) -> bool {
        let clock = &self.0.settings.clock;
        clock.lead() > self.schedule().skew() || self.time_shown() > self.now()
    }

    /// A client that talks to one server has no witnesses: that server could otherwise set it back.
    fn may_poll(&self) -> bool {
        let is_due = (self.held().next_doubt).is_none_or(|time| time <= Instant::now());
        is_due && self.0.settings.only.is_none()
    }

    /// The time that has come, unless wrong clocks signed a list.
    fn time_shown(&self) -> Timestamp {
        let newest = self.held().lists.newest_period().unwrap_or_default();
        (self.0.settings.clock.proven()).max(self.earliest_signing(newest))
    }

    /// Before this time, a list of `period` is of the far future.
    fn earliest_signing(&self, period: Period) -> Timestamp {
        match period.0.saturating_sub(MAX_PERIODS_AHEAD) {
            0 => Timestamp(0),
            present => self.schedule().valid_after(Period(present)),
        }
    }

    /// Asks the witnesses, if a list is at odds with the machine's clock.
    pub(crate) async fn reconsider_time(&self) {
        let _downloading = self.0.downloading.lock().await;
        if self.doubts_time() && self.go_back_if_denied().await && !self.is_at_odds_with_clock() {
            // Only another list can raise this doubt again, and it may be as early.
            self.held().next_doubt = None;
        }
    }

    /// Asks them too if most servers of a download fell short of the proven time, since the machine's
    /// clock may be as fast as the authorities' were. That waits until a list is overdue, so that no
    /// cache can make one late by it.
    pub(crate) async fn hear_dispute(&self, report: &Report) {
        let clock = &self.0.settings.clock;
        let disputing = report.times.iter().filter(|it| clock.is_disputed_by(it));
        let is_overdue = report.held < Some(self.schedule().period_at(self.now()));
        if disputing.count() > report.times.len() / 2 && is_overdue && self.may_poll() {
            self.go_back_if_denied().await;
        }
    }

    /// Gives up the time that a list which was signed early has proved, and the lists of the far future.
    /// Returns whether the witnesses bore that out.
    ///
    /// It is the one way back to an earlier period or time, so silent witnesses count against it, and
    /// more must agree than can be liars. The latest clock among those that it takes says how far.
    async fn go_back_if_denied(&self) -> bool {
        let (clock, schedule) = (&self.0.settings.clock, self.schedule());
        let poll = self.poll_witnesses(self.time_shown()).await;
        let interval = match poll.answers.len() {
            0 => schedule.length.min(RETRY_INTERVAL),
            _ => schedule.length,
        };
        self.held().next_doubt = Some(Instant::now() + interval);
        let too_few = self.liars().max(1).max(poll.asked.len() / 2);
        let Some(&said) = poll.earlier_times().get(too_few) else {
            return false;
        };
        let heard = Instant::now();
        let time = || said + heard.elapsed();
        if !self.is_beyond_forgery(&poll, time).await {
            return false;
        }
        tracing::warn!("the servers say that a list was signed early, so it proves no time");
        clock.limit_proven_time(time() - schedule.skew());
        let present = schedule.period_at(time().max(clock.machine_time()));
        let last = Period(present.0 + MAX_PERIODS_AHEAD);
        if self.held().lists.newest_period() > Some(last) {
            tracing::warn!("giving up a list of the far future");
            self.forsake_after(last);
            // The next save reports any failure.
            let _ = self.save().await;
        }
        true
    }

    /// The path can write any answer in plain text. So where the network file or the list has keys for
    /// the authorities, more than can be liars must say under seal that it is no later than `time`.
    async fn is_beyond_forgery(&self, poll: &Poll, time: impl Fn() -> Timestamp) -> bool {
        let is_enough = |poll: &Poll| {
            let latest = time() + self.spread();
            let vouches = |it: &&ServerTime| it.is_sealed && brought_forward(it) <= latest;
            poll.denials(poll.doubted).filter(vouches).count() > self.liars()
        };
        if is_enough(poll) {
            return true;
        }
        let newest = self.held().lists.newest().cloned();
        let known = [self.caches(None), self.caches(newest.as_ref())];
        for caches in known.iter().filter(|it| it.has_sealed_authority()) {
            // Apart, or one that has moved would count twice.
            let mut poll = Poll::new(poll.doubted);
            (self.ask_the_time(&caches.authorities_only(), &mut poll)).await;
            if is_enough(&poll) {
                return true;
            }
        }
        !(self.0.settings.policy.sealed && known.iter().any(Caches::has_sealed_authority))
    }

    /// How far apart the times of honest witnesses can be.
    fn spread(&self) -> Duration {
        self.schedule().skew() + DATE_TOLERANCE
    }

    fn liars(&self) -> usize {
        self.network().founders().liars()
    }

    /// The authorities are spared, unless some deny the `doubted` time and either side could be all liars.
    /// Those that deny it are one side only if their clocks agree, or a liar could pick the time.
    async fn poll_witnesses(&self, doubted: Timestamp) -> Poll {
        let (caches, mut poll) = (self.caches(None), Poll::new(doubted));
        self.ask_the_time(&caches, &mut poll).await;
        let (earlier, liars) = (poll.earlier_times(), self.liars());
        let agree = |times: &[Timestamp]| times[liars].since(times[0]) <= self.spread();
        let is_settled = earlier.is_empty()
            || poll.answers.len() - earlier.len() > liars
            || earlier.windows(liars + 1).any(agree);
        if !is_settled && self.0.settings.only.is_none() {
            (self.ask_the_time(&caches.authorities_only(), &mut poll)).await;
        }
        poll
    }

    async fn ask_the_time(&self, caches: &Caches, poll: &mut Poll) {
        let (settings, policy) = (&self.0.settings, &self.0.settings.policy);
        let mut guards = self.held().memory.directory_guards.witnesses_only();
        let job = Job {
            policy: &Policy {
                time_limit: policy.silence_limit,
                ..policy.clone()
            },
            ..Job::new(caches, Some(LAST_PERIOD), LAST_PERIOD.next())
        };
        let report = download::run(job, &mut guards, &*settings.transport, &mut Nothing).await;
        self.held()
            .memory
            .directory_guards
            .keep_witnesses_of(guards);
        (poll.asked).extend(report.faults.into_iter().map(|fault| fault.cache));
        for said in report.times {
            poll.asked.insert(said.server.clone());
            poll.answers.insert(said.server.clone(), said);
        }
    }
}

struct Nothing;

impl Receiver for Nothing {
    fn check(&mut self, _: &[Bytes], _: usize) -> Result<Period, Rejection> {
        Err("no update was asked for".into())
    }
}
