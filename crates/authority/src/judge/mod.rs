//! The authority's opinions on relays. `docs/authorities.md` states the rules for operators.

mod bandwidth;
mod history;
mod knowledge;
mod rules;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use lanternway_format::{Descriptor, Entry, Flags, Period, Profile, Role, Timestamp};
use lanternway_merge::{Opinion, Settings, round_weight};
use lanternway_protocol::{Now, Subject};
use tracing::{debug, warn};

pub use bandwidth::{BandwidthError, BandwidthFile};
pub use history::{History, Uptime};
pub(crate) use knowledge::Knowledge;
pub use rules::{MAX_CACHE_CAPACITY, MAX_UNMEASURED_WEIGHT, Standing, Thresholds, is_exit};

use crate::{Config, Pattern};

/// With less history than this, an authority leaves `Stable` and `Guard` to the others, unless
/// the network is so young that they know no more.
const MIN_HISTORY_PERIODS: u64 = 24;

/// When more than half of at least this many running relays fail at once, the fault may be ours.
const MIN_SUSPICIOUS_FAILURES: usize = 8;

/// After this many periods the failures are believed, if any relay at all answers.
const DOUBT_PERIODS: u64 = 3;

/// What the operator says.
#[derive(Clone, Debug)]
pub(crate) struct Policy {
    pub config: Config,
    /// The last good content of the bandwidth file.
    pub measurements: Option<Arc<BandwidthFile>>,
}

pub(crate) struct Judge {
    knowledge: Arc<Knowledge>,
    doubting_since: Option<Period>,
}

impl Judge {
    pub fn new(knowledge: Arc<Knowledge>) -> Self {
        Self {
            knowledge,
            doubting_since: None,
        }
    }

    /// Whether each subject is running, where this authority can tell.
    fn reachability(&mut self, subjects: &[Subject<'_>], period: Period) -> Vec<Option<bool>> {
        let Knowledge {
            findings, network, ..
        } = &*self.knowledge;
        let mut running: Vec<_> = findings.fresh(network, subjects.len(), |answered| {
            let of = |profile: &Profile| answered(profile.identity, profile.address()?);
            subjects.iter().map(|subject| of(subject.profile)).collect()
        });

        let count = |answered: bool| {
            let was_running = |subject: &Subject<'_>| {
                subject
                    .listed
                    .is_some_and(|entry| entry.flags.contains(Flags::RUNNING))
            };
            let outcomes = subjects.iter().zip(&running);
            outcomes
                .filter(|(subject, outcome)| was_running(subject) && **outcome == Some(answered))
                .count()
        };
        let failures = count(false);
        if failures < MIN_SUSPICIOUS_FAILURES || failures <= count(true) {
            self.doubting_since = None;
            return running;
        }
        let since = *self.doubting_since.get_or_insert(period);
        if period.0 < since.0 + DOUBT_PERIODS || !running.contains(&Some(true)) {
            warn!(%period, "{failures} running relays failed their probes at once, so this authority abstains on them; check its own network");
            running
                .iter_mut()
                .for_each(|outcome| *outcome = outcome.filter(|answered| *answered));
        }
        running
    }
}

impl lanternway_protocol::Judge for Judge {
    fn opinions(&mut self, subjects: &[Subject<'_>], now: Now) -> Vec<Opinion> {
        let period = self.knowledge.network.schedule().round_at(now.wall);
        let running = self.reachability(subjects, period);
        let policy = self.knowledge.policy.borrow().clone();
        let height = self
            .knowledge
            .list
            .borrow()
            .as_ref()
            .map_or(0, |body| body.height);

        let mut history = self.knowledge.history();
        let seen = subjects.iter().zip(&running);
        history.record(
            period,
            seen.filter_map(|(subject, up)| Some((subject.profile.identity, (*up)?))),
        );

        let mut opinions = Vec::with_capacity(subjects.len());
        let (mut candidates, mut standings) = (Vec::new(), Vec::new());
        for (subject, running) in subjects.iter().zip(running) {
            let identity = &subject.profile.identity;
            let own_figure = history.own_figure(identity);
            let mut opinion = policy.opinion(subject, running, own_figure, now.wall);
            let file = policy.measurements.as_ref();
            let file = file.filter(|file| file.is_fresh(now.wall));
            if let Some(measured) = file.and_then(|file| file.get(identity))
                && let Some(Entry { weight, .. }) = subject.listed
                && subject.profile.role == Role::Relay
            {
                opinion.weight = Some(history.quiet.vote(*identity, period, *weight, measured));
            }
            let weight = opinion.weight.or(subject.listed.map(|entry| entry.weight));
            let usable = opinion.set.contains(Flags::RUNNING | Flags::VALID);
            if let Some(weight) = weight.filter(|_| usable && subject.profile.role == Role::Relay) {
                candidates.push(opinions.len());
                standings.push(Standing {
                    weight,
                    uptime: history.of(identity),
                });
            }
            opinions.push(opinion);
        }

        history.quiet.keep_only(period);

        let thresholds = Thresholds::among(&standings);
        let experienced = u64::from(history.periods()) >= MIN_HISTORY_PERIODS.min(height / 2);
        let earned = if experienced {
            Flags::FAST | Flags::STABLE | Flags::GUARD
        } else {
            Flags::FAST
        };
        for (index, standing) in candidates.into_iter().zip(&standings) {
            opinions[index].known |= earned;
            opinions[index].set |= earned & thresholds.flags(standing);
        }
        debug!(%period, ?thresholds);
        self.knowledge.thresholds.send_replace(thresholds);
        opinions
    }

    fn settings(&mut self) -> Settings {
        self.knowledge.policy.borrow().config.settings()
    }

    fn rejects(&mut self, profile: &Profile) -> bool {
        names(&self.knowledge.policy.borrow().config.reject, profile)
    }

    fn certified(&mut self, descriptor: &Descriptor) {
        self.knowledge.history().record_descriptor(descriptor);
    }
}

impl Policy {
    /// The part of an opinion that doesn't depend on the other relays.
    fn opinion(
        &self,
        subject: &Subject<'_>,
        running: Option<bool>,
        own_figure: Option<u32>,
        now: Timestamp,
    ) -> Opinion {
        let profile = subject.profile;
        let is_relay = profile.role == Role::Relay;
        let verdicts = [
            (Flags::RUNNING, running),
            (Flags::VALID, Some(!names(&self.config.reject, profile))),
            (Flags::EXIT, Some(is_relay && is_exit(&profile.policy))),
            (
                Flags::BAD_EXIT,
                Some(is_relay && names(&self.config.bad_exits, profile)),
            ),
        ];
        let mut opinion = Opinion {
            weight: self
                .weight(profile, subject.listed, own_figure, now)
                .map(round_weight),
            ..Opinion::default()
        };
        for (flag, verdict) in verdicts {
            opinion.known.set(flag, verdict.is_some());
            opinion.set.set(flag, verdict == Some(true));
        }
        opinion
    }

    fn weight(
        &self,
        profile: &Profile,
        listed: Option<&Entry>,
        own_figure: Option<u32>,
        now: Timestamp,
    ) -> Option<u32> {
        if profile.role == Role::Cache {
            return Some(
                own_figure?.min(self.config.max_cache_capacity.unwrap_or(MAX_CACHE_CAPACITY)),
            );
        }
        let cap = self
            .config
            .max_unmeasured_weight
            .unwrap_or(MAX_UNMEASURED_WEIGHT);
        let listed_weight = listed
            .filter(|entry| entry.profile.role == Role::Relay)
            .map(|entry| entry.weight);
        match self.measurements.as_ref().filter(|file| file.is_fresh(now)) {
            Some(file) => file
                .get(&profile.identity)
                .or_else(|| Some(own_figure.or(listed_weight)?.min(cap))),
            // Otherwise the loss of one scanner too many would cut every fast relay down at once.
            None => Some(own_figure?.min(cap.max(listed_weight.unwrap_or(0)))),
        }
    }
}

fn names(patterns: &[Pattern], profile: &Profile) -> bool {
    patterns.iter().any(|pattern| pattern.matches(profile))
}
