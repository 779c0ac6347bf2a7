//! The authorities' word on the time, which alone settles a [doubt](crate::future) and sets a client back.

use std::time::Duration;

use bytes::Bytes;
use lanternway_download::{
    self as download, Caches, Job, Policy, Receiver, Rejection, Report, ServerTime,
};
use lanternway_format::{Period, Timestamp};
use lanternway_net::time::Instant;

use crate::Client;
use crate::assembler::MAX_PERIODS_AHEAD;
use crate::clock::{DATE_TOLERANCE, brought_forward, is_short_of};

/// To a client that names this, every server answers only with its time. It tells nothing of the client.
pub(crate) const LAST_PERIOD: Period = Period(u32::MAX as u64);

/// The last time that the authorities were asked.
#[derive(Clone, Copy)]
pub(crate) struct Settlement {
    at: Instant,
    /// What they said, if enough answered.
    time: Option<Timestamp>,
    /// Whether they may be asked once more within the period. A program may correct its clock by their
    /// word, and only then can the client give up its list. No liar can bring that about.
    may_repeat: bool,
}

impl Client {
    /// Asks the authorities, and goes back to their time if it is earlier than the lists show. Whatever the
    /// witnesses have `said`, that happens once a period.
    pub(crate) async fn settle_time(&self, said: &[ServerTime]) -> Option<Timestamp> {
        let recent = (self.held().settlement).filter(|it| it.at.elapsed() < self.schedule().length);
        if recent.is_some_and(|it| !it.may_repeat) {
            return self.settled_time(said);
        }
        let time = self.ask_authorities().await;
        let went_back = time.is_some_and(|time| self.go_back_to(time));
        self.held().settlement = Some(Settlement {
            at: Instant::now(),
            time,
            may_repeat: went_back && recent.is_none(),
        });
        if went_back {
            // The next save reports any failure.
            let _ = self.save().await;
        }
        time
    }

    /// The time by what the authorities said within the last period. That runs on by a clock which stands
    /// still while the machine sleeps, so it counts only if some server has just `said` the same.
    pub(crate) fn settled_time(&self, said: &[ServerTime]) -> Option<Timestamp> {
        let Settlement { at, time, .. } = self.held().settlement?;
        let (time, spread) = (
            time? + at.elapsed(),
            self.schedule().skew() + DATE_TOLERANCE,
        );
        let agrees = |it| Duration::from_millis(brought_forward(it).0.abs_diff(time.0)) <= spread;
        let is_fresh = at.elapsed() < self.schedule().length;
        (is_fresh && said.iter().any(agrees)).then_some(time)
    }

    /// Gives up the time that a list which was signed early has proved, and the lists of the far future.
    /// It goes no further back than the machine's own clock. Returns whether there was either.
    fn go_back_to(&self, time: Timestamp) -> bool {
        let (clock, schedule) = (&self.0.settings.clock, self.schedule());
        let is_proof_false = is_short_of(time, clock.proven());
        if is_proof_false {
            tracing::warn!("the servers say that a list was signed early, so it proves no time");
            clock.limit_proven_time(time - schedule.skew());
        }
        let present = schedule.period_at(time.max(clock.machine_time()));
        let last = Period(present.0 + MAX_PERIODS_AHEAD);
        let newest = self.held().lists.newest_period();
        let is_far =
            newest.is_some_and(|it| it > last && is_short_of(time, self.earliest_signing(it)));
        if is_far {
            tracing::warn!("giving up a list of the far future");
            self.forsake_after(last);
        }
        is_proof_false || is_far
    }

    /// The median of most authorities' sealed or signed times. With over twice as many as can be liars, that lies
    /// between two honest clocks. No other time counts, since the path could have written it.
    async fn ask_authorities(&self) -> Option<Timestamp> {
        if let Some(servers) = &self.0.settings.only {
            for server in servers {
                if let Some(time) = self.hear_testimonies(Some(server)).await {
                    return Some(time);
                }
            }
            return None;
        }
        let committee = self.network().founders();
        let newest = self.held().lists.newest().cloned();
        let mut known = vec![self.caches(None), self.caches(newest.as_ref())];
        known.retain(|it| self.0.settings.policy.sealed && it.has_sealed_authority());
        known.dedup_by(|one, other| one.has_same_authorities(other));
        if known.is_empty() {
            return self.hear_testimonies(None).await;
        }
        let too_few = (committee.members().len() / 2).max(2 * committee.liars());
        // The file's and the list's apart, or an authority that has moved would count twice.
        for caches in known {
            let poll = self.ask_the_time(&caches.authorities_only()).await;
            let sealed = poll.times.iter().filter(|it| it.is_sealed);
            let mut times = Vec::from_iter(sealed.map(brought_forward));
            times.sort_unstable();
            if times.len() > too_few {
                return Some(times[times.len() / 2]);
            }
        }
        None
    }

    pub(crate) async fn ask_the_time(&self, caches: &Caches) -> Report {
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
        report
    }
}

pub(crate) struct Nothing;

impl Receiver for Nothing {
    fn check(&mut self, _: &Bytes, _: usize) -> Result<Period, Rejection> {
        Err("no update was asked for".into())
    }
}
