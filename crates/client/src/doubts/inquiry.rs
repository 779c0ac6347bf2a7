//! Asking servers and authorities for the time.

use std::time::Duration;

use bytes::Bytes;
use lanternway_download::{
    self as download, Caches, Job, Offence, Policy, Receiver, Rejection, Report, ServerTime,
};
use lanternway_format::{Period, Timestamp};
use lanternway_net::time::instant_of;

use crate::{Client, time::Word};

/// To a client that names this, every server answers only with its time. It tells nothing of the client.
pub(crate) const LAST_PERIOD: Period = Period(u32::MAX as u64);
/// How soon the witnesses are asked again, if none answered.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// What each server of a download has said, as of now.
pub(crate) fn words(report: &Report) -> Vec<Word> {
    let word = |said: &ServerTime| {
        let mut faults = report.faults.iter().filter(|it| it.cache == said.server);
        let newest = faults.find_map(|fault| match fault.offence {
            Offence::Stale { newest } => newest,
            _ => None,
        });
        let time = brought_forward(said);
        Word { time, newest }
    };
    Vec::from_iter(report.times.iter().map(word))
}

/// The times among those that the path can't have written, the earliest first.
pub(super) fn sealed_times(report: &Report) -> Vec<Timestamp> {
    let sealed = report.times.iter().filter(|it| it.is_sealed);
    let mut times = Vec::from_iter(sealed.map(brought_forward));
    times.sort_unstable();
    times
}

fn brought_forward(said: &ServerTime) -> Timestamp {
    Timestamp::from(said.time) + instant_of(said.heard).elapsed()
}

impl Client {
    /// The median of most authorities' sealed or signed times. With over twice as many as can be liars, that lies
    /// between two honest clocks. No other time counts, since the path could have written it.
    pub(super) async fn ask_authorities(&self) -> Option<Timestamp> {
        if let Some(servers) = &self.0.settings.only {
            for server in servers {
                if let Some(time) = self.hear_testimonies(Some(server)).await {
                    return Some(time);
                }
            }
            return None;
        }
        let committee = self.network().founders();
        let newest = self.held().guide().cloned();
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
            let times = sealed_times(&poll);
            if times.len() > too_few {
                return Some(times[times.len() / 2]);
            }
        }
        None
    }

    pub(super) async fn ask_the_time(&self, caches: &Caches) -> Report {
        let (settings, policy) = (&self.0.settings, &self.0.settings.policy);
        let passing = self.passing_guards();
        let stored = self.held().memory.directory_guards.clone();
        let mut guards = passing.as_ref().unwrap_or(&stored).witnesses_only();
        let job = Job {
            policy: &Policy {
                time_limit: policy.silence_limit,
                ..policy.clone()
            },
            ..Job::new(caches, Some(LAST_PERIOD), LAST_PERIOD.next())
        };
        let report = download::run(job, &mut guards, &*settings.transport, &mut Nothing).await;
        if passing.is_none() {
            (self.held().memory.directory_guards).keep_witnesses_of(guards);
        }
        report
    }
}

pub(crate) struct Nothing;

impl Receiver for Nothing {
    fn check(&mut self, _: &Bytes, _: usize) -> Result<Period, Rejection> {
        Err("no update was asked for".into())
    }
}
