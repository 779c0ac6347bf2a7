//! The authority's opinions on relays. `docs/authorities.md` states the rules for operators.

mod bandwidth;
mod history;
mod knowledge;
mod policy;
mod rules;
#[cfg(test)]
mod tests;
mod weights;

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use lanternway_format::{
    Descriptor, Entry, Flags, Height, Period, Profile, Role,
    admission::params::{FULL_WEIGHT_AGE, GUARD_AGE, Rules, UNMEASURED_WEIGHT},
};
use lanternway_merge::{Opinion, Settings, continues, round_weight};
use lanternway_protocol::{Now, Subject};
use tracing::{debug, warn};

pub(crate) use bandwidth::Measurement;
pub use bandwidth::{BandwidthError, BandwidthFile};
pub use history::{History, Uptime};
pub(crate) use knowledge::Knowledge;
pub use lanternway_merge::is_exit;
pub(crate) use policy::Policy;
pub use rules::{MAX_CACHE_CAPACITY, MAX_UNMEASURED_WEIGHT, Merits, Thresholds};

pub(crate) use weights::earned;
use weights::{Basis, Shares, WeightClaim};

use crate::prober::{Question, sweep_time};

/// With less history than this, an authority leaves `Stable` and `Guard` to the others, unless
/// the network is so young that they know no more.
const MIN_HISTORY_PERIODS: u64 = 24;

/// When at least this many running relays fail at once, with most of the weight, the fault may be ours.
const MIN_SUSPICIOUS_FAILURES: usize = 8;

/// After this many periods the failures are believed, if any relay at all answers.
const DOUBT_PERIODS: u64 = 3;

pub(crate) struct Judge {
    knowledge: Arc<Knowledge>,
    /// For each question, since when this authority has doubted its own failures.
    doubting_since: BTreeMap<Question, Period>,
}

/// What this authority has found out about a subject.
struct Case<'a> {
    subject: &'a Subject<'a>,
    running: Option<bool>,
    /// Whether a cache passed its test download.
    serves: Option<bool>,
    own_figure: Option<u32>,
    measurement: Measurement,
    is_exit: bool,
    age: u32,
}

impl Judge {
    pub fn new(knowledge: Arc<Knowledge>) -> Self {
        Self {
            knowledge,
            doubting_since: BTreeMap::new(),
        }
    }

    /// How each subject answered a question, where this authority can tell.
    fn answers(
        &mut self,
        subjects: &[Subject<'_>],
        period: Period,
        question: Question,
    ) -> Vec<Option<bool>> {
        let Knowledge {
            findings, network, ..
        } = &*self.knowledge;
        let asked = subjects.iter().map(|Subject { profile, .. }| {
            Some((profile.identity, question.address(profile)?, question))
        });
        let mut answers = findings.fresh(sweep_time(network, subjects.len()), asked);

        let passed_before = |entry: &Entry| match question {
            Question::First => entry.flags.contains(Flags::RUNNING),
            Question::Second => entry.second_confirmed,
            Question::Download => entry.weight > 0,
        };
        let those_that = |answered: bool| {
            let outcomes = subjects.iter().zip(&answers);
            let alike = outcomes.filter(move |(_, outcome)| **outcome == Some(answered));
            alike.filter_map(|(subject, _)| subject.listed.filter(|entry| passed_before(entry)))
        };
        // Compare weights, not numbers of relays. Keys are free, so a party could otherwise stop many relays
        // at once and make us doubt our own network instead of marking them down.
        let weight = |answered: bool| -> u64 {
            (those_that(answered).map(|entry| u64::from(entry.weight.max(1)))).sum()
        };
        let failures = those_that(false).count();
        if failures < MIN_SUSPICIOUS_FAILURES || weight(false) <= weight(true) {
            self.doubting_since.remove(&question);
            return answers;
        }
        let since = *self.doubting_since.entry(question).or_insert(period);
        if period.0.abs_diff(since.0) < DOUBT_PERIODS || !answers.contains(&Some(true)) {
            warn!(%period, "{failures} {question} failed at once, so this authority abstains on them; check its own network");
            for outcome in &mut answers {
                *outcome = outcome.filter(|answered| *answered);
            }
        }
        answers
    }

    /// Adds `Fast`, `Stable` and `Guard` to the opinions on running, valid relays.
    fn rank(&self, cases: &[Case<'_>], opinions: &mut [Opinion], rules: &Rules) -> Thresholds {
        let history = self.knowledge.history();
        let mut candidates = Vec::new();
        for (case, opinion) in cases.iter().zip(opinions) {
            let Subject { profile, listed } = case.subject;
            let weight = opinion.weight.or(listed.map(|entry| entry.weight));
            let usable = opinion.set.contains(Flags::RUNNING | Flags::VALID);
            if let Some(weight) = weight.filter(|_| usable && profile.role == Role::Relay) {
                let uptime = history.of(&profile.identity);
                let merits = Merits::new(weight, uptime, case.age, case.measurement, rules);
                candidates.push((opinion, merits));
            }
        }
        let thresholds = Thresholds::among(candidates.iter().map(|(_, merits)| *merits));
        let needed = MIN_HISTORY_PERIODS.min(rules.height().since(Height::FIRST) / 2);
        let known = if u64::from(history.periods()) >= needed {
            Flags::FAST | Flags::STABLE | Flags::GUARD
        } else {
            Flags::FAST
        };
        for (opinion, merits) in candidates {
            opinion.known |= known;
            opinion.set |= known & thresholds.flags(&merits);
        }
        thresholds
    }
}

impl lanternway_protocol::Judge for Judge {
    fn opinions(&mut self, subjects: &[Subject<'_>], now: Now) -> Vec<Opinion> {
        let period = self.knowledge.network.schedule().round_at(now.wall);
        let [running, seconds, serving] = [Question::First, Question::Second, Question::Download]
            .map(|question| self.answers(subjects, period, question));
        let policy = self.knowledge.policy.borrow().clone();
        let rules = self.knowledge.rules();
        let file = policy.fresh_measurements(now.wall);

        let mut history = self.knowledge.history();
        let seen = subjects.iter().zip(&running);
        history.record(
            period,
            seen.filter_map(|(subject, up)| Some((subject.profile.identity, (*up)?))),
        );
        let case = |(index, subject): (usize, &'_ Subject<'_>)| Case {
            subject: &subjects[index],
            running: running[index],
            serves: serving[index],
            own_figure: history.own_figure_of(subject.profile, subject.listed),
            measurement: Measurement::of(&subject.profile.identity, file),
            is_exit: is_exit(&subject.profile.policy),
            age: rules.age(
                subject
                    .listed
                    .filter(|entry| entry.profile.role == subject.profile.role),
            ),
        };
        let cases: Vec<_> = subjects.iter().enumerate().map(case).collect();
        let wanted: Vec<_> = cases
            .iter()
            .map(|case| policy.wanted(case, &rules))
            .collect();
        let weights = share_out(&cases, &wanted, &rules);
        let held_back = cases.iter().enumerate().filter_map(|(index, case)| {
            let why = match case.serves {
                Some(false) => "it failed a test download",
                _ if weights[index] < wanted[index].0 => {
                    "its range of addresses has its full share"
                }
                _ => return None,
            };
            Some((case.subject.profile.identity, why))
        });
        self.knowledge.held_back.send_replace(held_back.collect());
        let mut opinions = Vec::with_capacity(cases.len());
        for ((case, mut weight), second_answers) in cases.iter().zip(weights).zip(seconds) {
            let Subject { profile, listed } = case.subject;
            if let Measurement::Of(measured) = case.measurement
                && let (Role::Relay, Some(entry)) = (profile.role, listed)
            {
                weight =
                    Some((history.quiet).vote(profile.identity, period, entry.weight, measured));
            }
            opinions.push(Opinion {
                weight: weight.map(round_weight),
                second_answers,
                ..policy.verdicts(case)
            });
        }
        history.quiet.keep_only(period);
        drop(history);

        let thresholds = self.rank(&cases, &mut opinions, &rules);
        // Clients of release 0.2 would move a bad exit's whole weight to the first hop.
        for (case, opinion) in cases.iter().zip(&mut opinions) {
            if case.is_listed_as_bad() || opinion.set.contains(Flags::BAD_EXIT) {
                opinion.known |= Flags::GUARD;
                opinion.set -= Flags::GUARD;
            }
        }
        debug!(%period, ?thresholds);
        self.knowledge.thresholds.send_replace(thresholds);
        opinions
    }

    fn settings(&mut self) -> Settings {
        Settings {
            sealing_key: *self.knowledge.sealing_key.borrow(),
            ..self.knowledge.policy.borrow().config.settings()
        }
    }

    fn rejects(&mut self, profile: &Profile) -> bool {
        self.knowledge.policy.borrow().config.reject.name(profile)
    }

    fn certified(&mut self, descriptor: &Descriptor) {
        self.knowledge.history().record_descriptor(descriptor);
        let list = self.knowledge.list.borrow().clone();
        (self.knowledge.unlisted).add(&descriptor.profile, list.as_deref());
    }
}

impl Policy {
    /// The flags that don't depend on the other relays.
    fn verdicts(&self, case: &Case<'_>) -> Opinion {
        let profile = case.subject.profile;
        let is_relay = profile.role == Role::Relay;
        // A bad exit that turned into a cache and back would otherwise return unmarked.
        let is_marked = case.is_listed_as_bad();
        let verdicts = [
            (Flags::RUNNING, case.running),
            (Flags::VALID, Some(!self.config.reject.name(profile))),
            (Flags::EXIT, Some(is_relay && case.is_exit)),
            (
                Flags::BAD_EXIT,
                Some((is_relay || is_marked) && self.config.bad_exits.name(profile)),
            ),
        ];
        let mut opinion = Opinion::default();
        for (flag, verdict) in verdicts {
            opinion.known.set(flag, verdict.is_some());
            opinion.set.set(flag, verdict == Some(true));
        }
        opinion
    }

    /// What a case would get without its neighbours, and whether that was measured.
    fn wanted(&self, case: &Case<'_>, rules: &Rules) -> (Option<u32>, bool) {
        let profile = case.subject.profile;
        let cap = self.cap(profile.role);
        let up_to = |figure: Option<u32>, most: u32| figure.map(|figure| figure.min(most));
        let earned = earned(rules, case.age, cap);
        let listed = case.listed_weight();
        let weight = match (profile.role, case.measurement) {
            (Role::Cache, _) if rules.are_strict() => match case.serves {
                Some(true) => up_to(case.own_figure, earned),
                None if case.stays() => None,
                // Only listed addresses get a test download. A cache that has moved gets no capacity, or it
                // could avoid the test for ever by moving again.
                Some(false) | None => Some(0),
            },
            (Role::Cache, _) => up_to(case.own_figure, earned),
            (Role::Relay, Measurement::Of(measured)) => return (Some(measured), true),
            (Role::Relay, Measurement::Missing) => up_to(
                case.own_figure.or(listed),
                earned.min(rules.get(UNMEASURED_WEIGHT)),
            ),
            // Only a majority with scanners lifts a weight past the cap. Without this, the loss
            // of one scanner too many would cut every fast relay down at once.
            (Role::Relay, Measurement::NoFile) => match listed.filter(|listed| *listed > cap) {
                Some(measured) => return (up_to(case.own_figure, measured), true),
                None => up_to(case.own_figure, earned),
            },
        };
        (weight, false)
    }
}

/// Each case's weight once its range has no more than its share, or `None` to abstain.
fn share_out(
    cases: &[Case<'_>],
    wanted: &[(Option<u32>, bool)],
    rules: &Rules,
) -> Vec<Option<u32>> {
    let mut weights: Vec<_> = wanted.iter().map(|(weight, _)| *weight).collect();
    if !rules.are_strict() {
        return weights;
    }
    let relays = (
        Role::Relay,
        Shares::RELAYS,
        weights::relay_totals as weights::Totals,
    );
    for (role, shares, totals) in [relays, (Role::Cache, Shares::CACHES, weights::cache_totals)] {
        let places = (0..cases.len()).filter(|index| cases[*index].subject.profile.role == role);
        let claim = |index: usize| cases[index].claim(rules, wanted[index]);
        let claims: Vec<_> = places.clone().map(claim).collect();
        for (index, weight) in places.zip(weights::share_out(&claims, shares, totals)) {
            weights[index] = weights[index].and(Some(weight));
        }
    }
    weights
}

impl Case<'_> {
    fn is_listed_as_bad(&self) -> bool {
        let listed = self.subject.listed;
        listed.is_some_and(|entry| entry.flags.contains(Flags::BAD_EXIT))
    }

    fn stays(&self) -> bool {
        let Subject { profile, listed } = self.subject;
        listed.is_some_and(|entry| continues(&entry.profile, profile))
    }

    fn listed_weight(&self) -> Option<u32> {
        let Subject { profile, listed } = self.subject;
        let same_role = listed.filter(|entry| entry.profile.role == profile.role);
        same_role.map(|entry| entry.weight)
    }

    /// All but `wanted` follows from the parent and the uploads, so honest authorities agree on it.
    fn claim(&self, rules: &Rules, (wanted, is_measured): (Option<u32>, bool)) -> WeightClaim {
        let Subject { profile, listed } = *self.subject;
        let listed_weight = self.listed_weight().unwrap_or(0);
        let is_exit = self.is_exit;
        // An upload that names another second address has yet to answer there.
        let has_answered = |second: &_| {
            listed
                .is_some_and(|entry| entry.second_confirmed && entry.profile.ipv6 == Some(*second))
        };
        let second = profile.second_address().filter(has_answered);
        let in_use = match listed {
            Some(entry) => entry.is_usable().then_some(entry.flags),
            None if is_exit => rules.is_founding().then_some(Flags::EXIT),
            None => rules.is_founding().then_some(Flags::empty()),
        };
        WeightClaim {
            wanted: wanted.unwrap_or(listed_weight),
            listed: listed_weight,
            basis: match self.age >= rules.get(FULL_WEIGHT_AGE) {
                _ if is_measured => Basis::Measured,
                true => Basis::Old,
                false => Basis::Young,
            },
            addresses: [profile.address(), second.map(SocketAddr::V6)],
            in_use,
            // Clients exit wherever a policy allows their port, with or without the flag.
            positions: [
                self.age >= rules.get(GUARD_AGE),
                true,
                profile.policy.allows_any(),
            ],
        }
    }
}
