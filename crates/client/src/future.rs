//! A signed list of the far future. Either this machine's clock is slow, or the authorities' were fast.
//!
//! In the first case the list must be held, or a cache could pass off an old one as current. In the
//! second it must not, as it would shut out every true list until its date. No one cache may decide
//! which it is, so the witnesses are asked for the time.
//!
//! The time that a list proves is in the same doubt while it is ahead of the machine's clock, however
//! little. It runs on with that clock, so a false one would outlast its list.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{LeanDocument, Period, Timestamp};
use tokio::time::Instant;

use crate::assembler::MAX_PERIODS_AHEAD;
use crate::builder::Settings;
use crate::clock::is_short_of;
use crate::{Client, Endpoint, Via};
use lanternway_download::{
    self as download, Caches, Job, Offence, Outcome, Policy, Receiver, Rejection, Report,
};

/// To a client that names this, every server answers only with its time. It tells nothing of the client.
const LAST_PERIOD: Period = Period(u32::MAX as u64);
/// How soon the witnesses are asked again, if none answered.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// What witnesses can bear out, against a signed list.
#[derive(Clone, Copy)]
enum Claim {
    /// The machine's clock is right, give or take a period.
    ClockIsRight,
    /// This time, which was the proven one before they were asked, has not come yet.
    NotYet(Timestamp),
}

/// What the witnesses say of a [`Claim`].
#[derive(Default)]
struct Poll {
    asked: HashSet<Endpoint>,
    /// Whether each that answered agrees with it.
    answers: HashMap<Endpoint, bool>,
    /// Those that agree under their keys.
    vouchers: HashSet<Endpoint>,
}

impl Poll {
    fn count(&self, agreeing: bool) -> usize {
        self.answers.values().filter(|it| **it == agreeing).count()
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
        if documents.iter().any(|(document, _)| is_far(document)) {
            let poll = self.poll_witnesses(Claim::ClockIsRight).await;
            let is_clock_right = match poll.answers.len() {
                0 => report.outcome == Outcome::Current,
                answered => poll.count(true) > answered / 2,
            };
            documents.retain(|(document, _)| !(is_clock_right && is_far(document)));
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
        self.open_claim().is_some()
    }

    /// A client that talks to one server has none: that server could otherwise set it back.
    fn open_claim(&self) -> Option<Claim> {
        let (held, Settings { clock, only, .. }) = (self.held(), &self.0.settings);
        if only.is_some() || held.next_doubt.is_some_and(|time| time > Instant::now()) {
            None
        } else if held.lists.newest_period() > Some(self.last_sound_period()) {
            Some(Claim::ClockIsRight)
        } else {
            (clock.lead() > self.schedule().skew()).then(|| Claim::NotYet(clock.proven()))
        }
    }

    /// Gives up the lists of the far future, or the time that a list which was signed early has proved.
    ///
    /// It is the one way back to an earlier period or time, so silent witnesses count against it, and
    /// more must agree than can be liars.
    pub(crate) async fn reconsider_time(&self) {
        let _downloading = self.0.downloading.lock().await;
        let Some(claim) = self.open_claim() else {
            return;
        };
        let poll = self.poll_witnesses(claim).await;
        let interval = match (poll.answers.len(), self.schedule().length) {
            (0, length) => length.min(RETRY_INTERVAL),
            (_, length) => length,
        };
        self.held().next_doubt = Some(Instant::now() + interval);
        if poll.count(true) <= self.liars().max(1).max(poll.asked.len() / 2)
            || !self.is_beyond_forgery(claim, &poll).await
        {
            return;
        }
        match claim {
            Claim::ClockIsRight => {
                tracing::warn!(
                    "giving up a list of the far future: the servers agree with this clock"
                );
                self.forsake_after(self.last_sound_period());
                // The download that follows reports any failure.
                let _ = self.save().await;
            }
            Claim::NotYet(_) => {
                tracing::warn!(
                    "going by this clock again: the servers say a list was signed early"
                );
                self.0.settings.clock.forget_proven_time();
                // Only another list can raise the doubt again, and it may be as early.
                self.held().next_doubt = None;
            }
        }
    }

    /// The path can write any answer in plain text. So where the network file or the list has keys for
    /// the authorities, more than can be liars must agree under seal.
    async fn is_beyond_forgery(&self, claim: Claim, poll: &Poll) -> bool {
        let is_enough = |poll: &Poll| poll.vouchers.len() > self.liars();
        if is_enough(poll) {
            return true;
        }
        let newest = self.held().lists.newest().cloned();
        let known = [self.caches(None), self.caches(newest.as_ref())];
        for caches in known.iter().filter(|it| it.has_sealed_authority()) {
            // Apart, or one that has moved would count twice.
            let mut poll = Poll::default();
            self.ask_the_time(claim, &caches.authorities_only(), &mut poll)
                .await;
            if is_enough(&poll) {
                return true;
            }
        }
        !(self.0.settings.policy.sealed && known.iter().any(Caches::has_sealed_authority))
    }

    fn last_sound_period(&self) -> Period {
        let now = self.0.settings.clock.machine_time();
        Period(self.schedule().period_at(now).0 + MAX_PERIODS_AHEAD)
    }

    fn liars(&self) -> usize {
        self.network().founders().liars()
    }

    /// The authorities are spared, unless the claim has support and either side could be all liars.
    async fn poll_witnesses(&self, claim: Claim) -> Poll {
        let (caches, mut poll) = (self.caches(None), Poll::default());
        self.ask_the_time(claim, &caches, &mut poll).await;
        let is_open = poll.count(true).max(poll.count(false)) <= self.liars();
        if is_open && poll.count(true) > 0 && self.0.settings.only.is_none() {
            self.ask_the_time(claim, &caches.authorities_only(), &mut poll)
                .await;
        }
        poll
    }

    async fn ask_the_time(&self, claim: Claim, caches: &Caches, poll: &mut Poll) {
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
            let agrees = match claim {
                Claim::ClockIsRight => settings.clock.agrees_with(&said, self.schedule().length),
                Claim::NotYet(time) => is_short_of(&said, time),
            };
            poll.asked.insert(said.server.clone());
            (poll.vouchers).extend((agrees && said.is_sealed).then(|| said.server.clone()));
            poll.answers.insert(said.server, agrees);
        }
    }
}

struct Nothing;

impl Receiver for Nothing {
    fn check(&mut self, _: &[Bytes], _: usize) -> Result<Period, Rejection> {
        Err("no update was asked for".into())
    }
}
