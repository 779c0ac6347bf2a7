//! Judges each document against the true relays and the honest opinions.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lanternway_agents::last_entry;
use lanternway_format::{Body, Document, Entry, Flags, Period, Standing, UnverifiedDocument};

use super::budgets;
use crate::{
    Counter, Counts,
    facts::Facts,
    relays::{HONEST_WEIGHTS, honest_settings},
    verdict::{Verdict, ensure},
};

/// How many documents list a relay after it stopped.
const IDLE_DOCUMENTS: u64 = 24;

/// Receipts go on while at most so many documents aren't final: one, and six that each follow a gap.
const MAX_OPEN_DOCUMENTS: u64 = 7;

pub(crate) struct Documents {
    /// With the time at which each first appeared.
    by_period: BTreeMap<Period, (Document, Duration)>,
    /// The periods in which honest authorities serve different signature lines.
    split: BTreeSet<Period>,
    /// What a crowd has added to all deltas.
    crowd_bytes: u64,
}

impl Documents {
    pub fn new(prebuilt: Option<Document>) -> Self {
        let prebuilt = prebuilt.map(|document| (document.period(), (document, Duration::ZERO)));
        Self {
            by_period: prebuilt.into_iter().collect(),
            split: BTreeSet::new(),
            crowd_bytes: 0,
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &Document> {
        self.by_period.values().map(|(document, _)| document)
    }

    pub fn newest(&self) -> Option<&UnverifiedDocument> {
        self.all().last().map(|document| &**document)
    }

    /// A document's body, and then those of its ancestors.
    pub fn chain<'a>(&'a self, body: &'a Body) -> impl Iterator<Item = &'a Body> {
        let parent = |it: &&Body| Some(&**self.by_period.get(&it.parent?.period)?.0.body());
        std::iter::successors(Some(body), parent)
    }

    /// The newest document's epoch.
    pub fn epoch(&self) -> usize {
        self.epoch_at(Duration::MAX)
    }

    /// Whether the newest document has at any time since then been too far past the last final one for a receipt.
    pub fn has_had_too_many_gaps(&self, since: Duration) -> bool {
        let is_too_far = |body: &Body| {
            (body.final_before_gap)
                .is_some_and(|it| it.0 > 0 && body.height > it.after(MAX_OPEN_DOCUMENTS))
        };
        let earlier = self
            .by_period
            .values()
            .rfind(|(_, appeared)| *appeared <= since);
        let later = self
            .by_period
            .values()
            .filter(|(_, appeared)| *appeared > since);
        earlier
            .into_iter()
            .chain(later)
            .any(|(document, _)| is_too_far(document.body()))
    }

    /// The latest epoch that had a document by then.
    pub fn epoch_at(&self, time: Duration) -> usize {
        let earlier = self
            .by_period
            .values()
            .filter(|(_, appeared)| *appeared <= time);
        earlier
            .map(|(document, _)| document.body().handovers.len())
            .max()
            .unwrap_or(0)
    }

    /// Takes a document that anyone publishes, and says whether it is new.
    pub fn published(
        &mut self,
        facts: &Facts,
        document: &Document,
        counts: &mut Counts,
    ) -> Verdict<bool> {
        let period = document.period();
        let known = self.by_period.get(&period).map(|(known, _)| known);
        if known == Some(document) {
            return Ok(false);
        }
        if known.is_some() {
            counts.add(
                Counter::DocumentsWithSplitSignatures,
                self.split.insert(period).into(),
            );
            return Ok(false);
        }
        let previous = self
            .by_period
            .range(..period)
            .next_back()
            .map(|(_, (previous, _))| previous.id());
        counts.add(Counter::Documents, 1);
        let body = document.body();
        let revocations = body.revocations().filter(|each| each.since == body.height);
        counts.add(Counter::Revocations, revocations.count() as u64);
        counts.add(
            Counter::DocumentsPassingOver,
            (document.body().parent != previous).into(),
        );
        self.is_honest_list(facts, document.body(), counts)?;
        if let Some((parent, _)) = body.parent.and_then(|id| self.by_period.get(&id.period)) {
            budgets::are_kept(facts, (parent.body(), body), &mut self.crowd_bytes, counts)?;
        }
        self.by_period.insert(period, (document.clone(), facts.now));
        Ok(true)
    }

    fn is_honest_list(&self, facts: &Facts, body: &Body, counts: &mut Counts) -> Verdict {
        let (period, nothing) = (body.period, Body::default());
        let parent = body.parent.and_then(|id| {
            self.by_period
                .get(&id.period)
                .filter(|(parent, _)| parent.id() == id)
        });
        ensure!(
            parent.is_some() == body.parent.is_some(),
            HonestList,
            "period {period} builds on a document that nobody published"
        );
        let parent = parent.map_or(&nothing, |(parent, _)| parent.body());
        let (was, is) = (parent.merge_version, body.merge_version);
        counts.add(Counter::MergeMovesUp, (0 < was && was < is).into());
        counts.add(Counter::MergeMovesDown, (is < was).into());
        ensure!(
            body.params == honest_settings(facts.plan.is_strict()).params
                && body.recommended_versions.is_empty(),
            HonestList,
            "period {period} has the liars' settings"
        );
        for was in parent
            .entries
            .iter()
            .filter(|was| body.entry(&was.profile.identity).is_none())
        {
            let is_due = was
                .idle_since
                .is_some_and(|since| body.height.0 - since.0 >= IDLE_DOCUMENTS);
            let is_gone = was.profile.standing != Standing::Active
                || !facts.relays.is_running(&was.profile.identity, facts.now);
            ensure!(
                is_due && is_gone,
                HonestList,
                "period {period} drops {was:?}"
            );
            counts.add(Counter::StoppedRelaysDropped, 1);
        }
        for entry in &body.entries {
            let identity = &entry.profile.identity;
            let was = parent.entry(identity);
            if let (None, Some(dropped)) = (was, last_entry(self.chain(parent), identity)) {
                ensure!(
                    !(facts.relays.of(identity)).is_revived(&dropped.profile, &entry.profile),
                    HonestList,
                    "period {period} revives {entry:?}, after revision {} was dropped",
                    dropped.profile.revision
                );
                counts.add(Counter::Returns, 1);
            }
            let fault = fault_in(facts, period, entry, was);
            ensure!(
                fault.is_none(),
                HonestList,
                "period {period} {}: {entry:?}",
                fault.unwrap_or_default()
            );
        }
        Ok(())
    }
}

fn fault_in(
    facts: &Facts,
    period: Period,
    entry: &Entry,
    was: Option<&Entry>,
) -> Option<&'static str> {
    // An uploader may say anything of its own relays, but they must exist.
    if let Some(answers) = facts.relays.hostile.get(&entry.profile.identity) {
        return (!answers).then_some("lists a relay that answers no probe");
    }
    let runs_at = |time| facts.relays.is_running(&entry.profile.identity, time);
    let mut lost = was.map_or(Flags::empty(), |was| was.flags - entry.flags);
    if !runs_at(facts.now) || entry.profile.standing != Standing::Active {
        lost -= Flags::RUNNING;
    }
    // A new relay that most voters hadn't heard of starts at weight 0.
    let least = was.map_or(0, |was| was.weight).min(*HONEST_WEIGHTS.start());
    let faults = [
        (
            !facts.relays.has_sent(&entry.profile),
            "lists what no relay uploaded",
        ),
        (
            was.is_none()
                && !runs_at(
                    facts
                        .plan
                        .cut(Period(period.0.saturating_sub(IDLE_DOCUMENTS))),
                ),
            "revives a relay",
        ),
        (
            was.is_some_and(|was| was.profile.revision > entry.profile.revision),
            "goes back a revision",
        ),
        (
            !lost.is_empty() || !(Flags::RUNNING | Flags::VALID).contains(entry.flags),
            "has the liars' flags",
        ),
        (
            !(least..=*HONEST_WEIGHTS.end()).contains(&entry.weight),
            "has a weight outside the honest range",
        ),
    ];
    faults
        .into_iter()
        .find_map(|(is_so, fault)| is_so.then_some(fault))
}
