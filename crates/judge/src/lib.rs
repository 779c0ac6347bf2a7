//! An authority's opinions on relays, and the probes that they rest on. `docs/authorities.md` states the rules for operators.

#![warn(missing_docs)]

mod bandwidth;
mod case;
mod history;
mod knowledge;
mod past;
mod policy;
pub mod prober;
mod rules;
mod standing;
#[cfg(test)]
mod tests;
mod weights;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use lanternway_format::{
    Descriptor, Entry, Flags, Height, Period, Profile, Role, admission::params::Rules,
};
use lanternway_merge::{Opinion, Settings, Version, round_weight};
use lanternway_protocol::{Now, Subject};
use tracing::{debug, warn};

pub use bandwidth::{BandwidthError, BandwidthFile, Measurement};
use case::{Case, share_out};
pub use history::{History, Uptime};
pub use knowledge::Knowledge;
pub use lanternway_format::patterns::{Pattern, Patterns};
pub use lanternway_merge::is_exit;
pub use past::Naming;
use past::Past;
pub use policy::Policy;
pub use rules::{MAX_CACHE_CAPACITY, MAX_UNMEASURED_WEIGHT, Merits, Thresholds};
use standing::Standings;
pub use weights::earned;

use crate::prober::{MIN_SUSPICIOUS_FAILURES, Question, sweep_time};

/// With less history than this, an authority leaves `Stable` and `Guard` to the others, unless
/// the founding is so recent that they know no more.
const MIN_HISTORY_PERIODS: u64 = 24;

/// When many running relays fail at once, with most of the weight, the fault may be ours. The failures
/// are believed once others have been answering, or refusing, for this many periods.
const DOUBT_PERIODS: u64 = 3;

/// Forms the opinions of each vote from the [`Knowledge`] of that moment.
pub struct Judge {
    knowledge: Arc<Knowledge>,
    /// For each question, since when this authority has doubted its own failures.
    doubting_since: BTreeMap<Question, Period>,
    /// The heights of the documents that it has voted for while no relay answered or refused a probe.
    silent_heights: BTreeSet<Height>,
    standings: Standings,
}

/// What is known of each subject, in their order.
struct Answers {
    /// The outcome, where this authority can tell.
    believed: Vec<Option<bool>>,
    /// As [`Opinion::is_unheard`]. It is empty if none is.
    unheard: Vec<bool>,
}

impl Judge {
    /// A judge that has no doubts yet about its own network.
    pub fn new(knowledge: Arc<Knowledge>) -> Self {
        Self {
            knowledge,
            doubting_since: BTreeMap::new(),
            silent_heights: BTreeSet::new(),
            standings: Standings::default(),
        }
    }

    /// How each subject answered a question.
    fn answers(&mut self, subjects: &[Subject<'_>], period: Period, question: Question) -> Answers {
        let Knowledge {
            findings, network, ..
        } = &*self.knowledge;
        let asked = subjects.iter().map(|Subject { profile, listed }| {
            // The merge counts this answer for the parent's second address, whatever an upload names.
            let listed = listed.filter(|_| question == Question::Second);
            let profile = listed.map_or(*profile, |entry| &entry.profile);
            Some((profile.identity, question.address(profile)?, question))
        });
        let sweep = sweep_time(network, subjects.len());
        let mut answers = findings.fresh(sweep, asked);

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
        let is_wide = failures >= MIN_SUSPICIOUS_FAILURES && weight(false) > weight(true);
        let is_silent = !answers.contains(&Some(true)) && !findings.was_refused(sweep, question);
        let mut unheard = Vec::new();
        if question == Question::First && self.has_long_heard_nothing(is_wide && is_silent) {
            unheard.extend(answers.iter().map(|outcome| *outcome == Some(false)));
        }
        if !is_wide || is_silent {
            self.doubting_since.remove(&question);
        }
        if is_wide {
            let since = *self.doubting_since.entry(question).or_insert(period);
            let failed = (subjects.iter().zip(&mut answers)).filter(|(_, it)| **it == Some(false));
            // Clients can't wait while we doubt, and the caches that pass are the ones to send them to.
            let mut doubted = failed
                .filter(|(subject, _)| is_silent || subject.profile.role == Role::Relay)
                .peekable();
            if period.0.abs_diff(since.0) < DOUBT_PERIODS && doubted.peek().is_some() {
                warn!(%period, "{failures} {question} failed at once, so this authority abstains on them; check its own network");
                doubted.for_each(|(_, outcome)| *outcome = None);
            }
        }
        Answers {
            believed: answers,
            unheard,
        }
    }

    /// Whether the silence has lasted while documents were made. Periods wouldn't do, since all
    /// authorities may have been cut off for those, and have only just come back.
    fn has_long_heard_nothing(&mut self, is_silent: bool) -> bool {
        let is_long = |heights: &BTreeSet<Height>| heights.len() as u64 > DOUBT_PERIODS;
        if !is_silent {
            self.silent_heights.clear();
        } else if !is_long(&self.silent_heights) {
            self.silent_heights.insert(self.knowledge.rules().height());
        }
        is_long(&self.silent_heights)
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
        let needed = MIN_HISTORY_PERIODS.min(rules.documents_since_founding().unwrap_or(0) / 2);
        let known = if u64::from(history.periods()) >= needed {
            Flags::FAST | Flags::STABLE | Flags::GUARD
        } else {
            Flags::FAST
        };
        for (opinion, merits) in candidates {
            let known = known - thresholds.undecided(&merits);
            opinion.known |= known;
            opinion.set |= known & thresholds.flags(&merits);
        }
        thresholds
    }
}

impl lanternway_protocol::Judge for Judge {
    fn opinions(&mut self, subjects: &[Subject<'_>], now: Now) -> Vec<Opinion> {
        let period = self.knowledge.network.schedule().round_at(now.wall);
        let mut answers = [Question::First, Question::Second, Question::Download]
            .map(|question| self.answers(subjects, period, question));
        let (unheard, [running, seconds, serving]) = (
            std::mem::take(&mut answers[0].unheard),
            answers.map(|it| it.believed),
        );
        let policy = self.knowledge.policy.borrow().clone();
        let rules = self.knowledge.rules();
        let list = self.knowledge.list.borrow().clone();
        let shows_measured = list
            .as_deref()
            .is_some_and(|it| Version::of(it) >= Version::V4);
        let standing = self.standings.update(list.as_ref(), &policy, now.wall);

        let mut history = self.knowledge.history();
        // A key that has moved is two subjects, and is up if it answers at either address.
        let mut seen = BTreeMap::new();
        for (subject, up) in subjects.iter().zip(&running) {
            if let Some(up) = up {
                *seen.entry(subject.profile.identity).or_default() |= up;
            }
        }
        // Time counts from the founding's end. An authority that then missed a round couldn't tell that a failure was earlier.
        if rules.documents_since_founding() == Some(0) {
            seen.retain(|_, up| *up);
        }
        history.record(period, seen);
        // A relay that disowns an onion key is up, but clients can't use it with that key.
        let findings = &self.knowledge.findings;
        let case = |(index, subject): (usize, &'_ Subject<'_>)| Case {
            subject: &subjects[index],
            running: running[index].map(|up| up && !findings.has_disowned(subject.profile)),
            serves: serving[index],
            own_figure: history.own_figure_of(subject.profile, subject.listed),
            measurement: (self.standings).measurement(&subject.profile.identity, &policy, now.wall),
            was_measured: (subject.listed.filter(|_| shows_measured)).map(Entry::is_measured),
            past: (subject.listed).map_or_else(
                || Past::of(list.as_deref(), subject.profile, &rules),
                |entry| Past::of_entry(entry, &rules),
            ),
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
            .map(|case| policy.wanted(case, &rules, standing))
            .collect();
        let weights = share_out(&cases, &wanted, &rules);
        let held_back = cases.iter().enumerate().filter_map(|(index, case)| {
            let why = match case.serves {
                Some(false) => "it failed a test download",
                _ if weights[index] < wanted[index].weight => {
                    "its range of addresses has its full share"
                }
                _ => return None,
            };
            Some((case.subject.profile.identity, why))
        });
        self.knowledge.held_back.send_replace(held_back.collect());
        let left_alone = match self.knowledge.is_founder {
            true => Flags::empty(),
            false => policy.left_alone_by_a_newcomer(history.periods()),
        };
        let mut opinions = Vec::with_capacity(cases.len());
        for (index, case) in cases.iter().enumerate() {
            let (Subject { profile, listed }, mut weight) = (case.subject, weights[index]);
            if let Measurement::Of(measured) = case.measurement
                && let (Role::Relay, Some(entry)) = (profile.role, listed)
            {
                let quiet = (history.quiet).vote(profile.identity, period, entry.weight, measured);
                // A weight that no scanner gave has taken in no measurement.
                if case.was_measured != Some(false) {
                    weight = Some(quiet);
                }
            }
            opinions.push(Opinion {
                weight: weight.map(round_weight),
                measured: wanted[index].measured,
                second_answers: seconds[index],
                is_unheard: unheard.get(index) == Some(&true),
                ..policy.verdicts(case, left_alone)
            });
        }
        history.quiet.keep_only(period);
        drop(history);

        let thresholds = self.rank(&cases, &mut opinions, &rules);
        // An app that goes by the flags alone would move a bad exit's whole weight to the first hop.
        for (case, opinion) in cases.iter().zip(&mut opinions) {
            if case.is_marked_as_bad() || opinion.set.contains(Flags::BAD_EXIT) {
                opinion.known |= Flags::GUARD;
                opinion.set -= Flags::GUARD;
            }
        }
        debug!(%period, ?thresholds);
        self.knowledge.thresholds.send_replace(Some(thresholds));
        opinions
    }

    fn settings(&mut self) -> Settings {
        let settings = Settings {
            sealing_key: *self.knowledge.sealing_key.borrow(),
            checkpoint_key: *self.knowledge.checkpoint_key.borrow(),
            ..self.knowledge.policy.borrow().settings.clone()
        };
        (self.knowledge.voted_settings).send_replace(Some(settings.clone()));
        settings
    }

    fn draws(&self) -> bool {
        true
    }

    fn rejects(&mut self, profile: &Profile) -> bool {
        matches!(
            self.knowledge.naming(Flags::VALID, profile),
            Some(Naming::Now | Naming::Earlier(_))
        )
    }

    fn certified(&mut self, descriptor: &Descriptor) {
        self.knowledge.history().record_descriptor(descriptor);
        let list = self.knowledge.list.borrow().clone();
        // An older revision, or a repeated certificate, says nothing of the key that the relay has now.
        if (self.knowledge.unlisted).add(&descriptor.profile, list.as_deref()) {
            (self.knowledge.findings).forget_disowning(&descriptor.profile);
        }
    }
}
