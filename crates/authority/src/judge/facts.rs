//! What has to be looked up about each subject. That is most of a vote's work, so for the listed
//! entries it is done just before the cut, on another thread.

use std::{ptr, sync::Arc, time::Duration};

use lanternway_format::{Body, Schedule, Timestamp};
use lanternway_net::Clock;
use lanternway_protocol::Subject;

use super::{Knowledge, Measurement, Policy, is_exit};
use crate::prober::{Question, sweep_time};

#[derive(Clone, Copy)]
pub(super) struct Facts {
    /// How it answered each [`Question`], where this authority can tell.
    pub answers: [Option<bool>; 3],
    pub own_figure: Option<u32>,
    pub measurement: Measurement,
    pub is_exit: bool,
    /// Whether its policy allows any port at all.
    pub may_exit: bool,
    pub is_rejected: bool,
    pub is_named_bad: bool,
}

/// The facts on each entry of a list.
pub(super) struct Prepared {
    at: Timestamp,
    list: Arc<Body>,
    policy: Arc<Policy>,
    facts: Vec<Facts>,
}

/// How long before the cut facts are looked up. A probe that ends later counts in the next vote.
fn lead(schedule: &Schedule) -> Duration {
    (schedule.length / 60).min(Duration::from_secs(1))
}

impl Knowledge {
    /// Runs for ever, and blocks its thread for a moment before each cut.
    pub async fn prepare_each_vote(self: Arc<Self>, clock: Clock) {
        let (schedule, lead) = (self.network.schedule(), lead(self.network.schedule()));
        loop {
            let soon = clock.now() + lead;
            tokio::time::sleep(schedule.cut(schedule.round_at(soon).next()).since(soon)).await;
            self.prepare(clock.now());
        }
    }

    pub(super) fn prepare(&self, at: Timestamp) {
        let list = self.list.borrow().clone().unwrap_or_default();
        let policy = self.policy.borrow().clone();
        let subjects = list.entries.iter().map(|entry| Subject {
            profile: &entry.profile,
            listed: Some(entry),
        });
        let facts = self.look_up(&Vec::from_iter(subjects), list.entries.len(), &policy, at);
        self.prepared.send_replace(Some(Prepared {
            at,
            list,
            policy,
            facts,
        }));
    }

    /// The facts on each subject. Prepared ones count only while they are new, for the very same
    /// profile and policy.
    pub(super) fn facts(
        &self,
        subjects: &[Subject<'_>],
        policy: &Arc<Policy>,
        now: Timestamp,
    ) -> Vec<Facts> {
        let lead = lead(self.network.schedule());
        let prepared = self.prepared.send_replace(None).filter(|prepared| {
            (prepared.at..=prepared.at + 2 * lead).contains(&now)
                && Arc::ptr_eq(&prepared.policy, policy)
        });
        let known = |index: usize| {
            let Prepared { list, facts, .. } = prepared.as_ref()?;
            ptr::eq(&list.entries.get(index)?.profile, subjects[index].profile)
                .then(|| facts[index])
        };
        let changed = (0..subjects.len()).filter(|index| known(*index).is_none());
        let changed: Vec<_> = changed.map(|index| subjects[index]).collect();
        let mut anew = (self.look_up(&changed, subjects.len(), policy, now)).into_iter();
        (0..subjects.len())
            .filter_map(|index| known(index).or_else(|| anew.next()))
            .collect()
    }

    /// `swept` is how many relays a sweep goes through.
    fn look_up(
        &self,
        subjects: &[Subject<'_>],
        swept: usize,
        policy: &Policy,
        now: Timestamp,
    ) -> Vec<Facts> {
        let asked = subjects.iter().flat_map(|Subject { profile, .. }| {
            QUESTIONS.map(|question| Some((profile.identity, question.address(profile)?, question)))
        });
        let answers = self.findings.fresh(sweep_time(&self.network, swept), asked);
        let (file, history) = (policy.fresh_measurements(now), self.history());
        let facts = |(Subject { profile, listed }, answers): (&Subject<'_>, &[_; 3])| Facts {
            answers: *answers,
            own_figure: history.own_figure_of(profile, *listed),
            measurement: Measurement::of(&profile.identity, file),
            is_exit: is_exit(&profile.policy),
            may_exit: profile.policy.allows_any(),
            is_rejected: policy.config.reject.name(profile),
            is_named_bad: policy.config.bad_exits.name(profile),
        };
        (subjects.iter().zip(answers.as_chunks().0).map(facts)).collect()
    }
}

/// In the order of [`Facts::answers`].
pub(super) const QUESTIONS: [Question; 3] = [Question::First, Question::Second, Question::Download];
