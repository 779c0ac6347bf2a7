//! Whom the operator's lists name: a relay by what it states, and one with hits by what it had too.

use lanternway_format::{Body, Entry, Flags, Hit, Profile, Selectors, admission::params::Rules};
use lanternway_merge::sanctions;

use crate::{Pattern, Patterns, Policy};

/// For how many documents a hit on an address waits for a sanction. Operators take days to agree, and one who names
/// the address much later means its next tenant, even if that was never listed.
const DOCUMENTS_TO_AGREE: u64 = 168;

/// What the newest document holds against an identity. An authority keeps none of it itself, so it judges
/// alike after a lost disk or a hand-over.
#[derive(Default)]
pub struct Past {
    /// The sanctions that it is under, or was when it was dropped.
    pub imposed: Flags,
    /// What it had at each recorded hit.
    hits: Vec<Hit>,
    /// Those of them that have waited too long for a sanction.
    lapsed: Vec<Hit>,
    /// What it is listed with.
    listed: Option<Selectors>,
}

/// Why a list names a relay.
#[derive(Clone, Copy)]
pub enum Naming {
    /// By its identity, or by a family or address that it states.
    Now,
    /// By what it is listed with, or had at a hit, before any sanction. It can learn of a pattern before the
    /// next vote, so that counts. Its upload is still taken, or four operators could tie it to an address.
    Unsanctioned(Pattern),
    /// By this pattern, which it matched before or under its sanction.
    Earlier(Pattern),
}

impl Past {
    pub fn of(list: Option<&Body>, profile: &Profile, rules: &Rules) -> Self {
        if let Some(entry) = list.and_then(|list| list.entry(&profile.identity)) {
            return Self::of_entry(entry, rules);
        }
        let record = list.and_then(|list| list.sanctioned(profile.identity.id()));
        record.map_or_else(Self::default, |record| Self {
            imposed: sanctions(record.flags),
            hits: record.hits,
            ..Self::default()
        })
    }

    pub fn of_entry(entry: &Entry, rules: &Rules) -> Self {
        let (imposed, age) = (
            sanctions(entry.flags),
            rules.height().since(rules.aging_since(entry)),
        );
        let has_lapsed =
            |hit: &Hit| imposed.is_empty() && age > u64::from(hit.age) + DOCUMENTS_TO_AGREE;
        Self {
            imposed,
            lapsed: entry.hits().filter(has_lapsed).collect(),
            hits: entry.hits().collect(),
            listed: Some(Selectors::of(&entry.profile)),
        }
    }

    /// Whether any pattern has hit it. The merge forgets that once nobody but liars can want a sanction for it.
    pub fn has_hits(&self) -> bool {
        !self.hits.is_empty()
    }

    /// Why the list behind a sanction, `Valid` or `BadExit`, names the relay that now has this profile.
    pub fn naming(&self, policy: &Policy, sanction: Flags, profile: &Profile) -> Option<Naming> {
        let list = match sanction {
            Flags::VALID => &policy.reject,
            _ => &policy.bad_exits,
        };
        if list.name(profile) {
            return Some(Naming::Now);
        }
        // A bad exit that its family keeps marked escapes nothing, and the address that it has left may be
        // rejected for a new tenant.
        let is_a_tenants = |hit: &Hit, pattern: &Pattern| {
            let stays_marked = (sanction, self.imposed) == (Flags::VALID, Flags::BAD_EXIT)
                && hit
                    .selectors
                    .family
                    .is_some_and(|it| policy.bad_exits.have_id(it));
            matches!(pattern, Pattern::Range(_)) && (stays_marked || self.lapsed.contains(hit))
        };
        let by_hit = (self.hits.iter()).find_map(|hit| {
            list.matching(hit.still_its_own())
                .find(|it| !is_a_tenants(hit, it))
        });
        let as_listed = self.listed.and_then(|it| list.matching(it).next());
        let pattern = by_hit.or(as_listed)?;
        // A relay that was sanctioned as it arrived has no hit on record until the next document.
        let is_sanctioned =
            self.imposed.contains(sanction) || by_hit.is_some() && !self.imposed.is_empty();
        let naming = match is_sanctioned {
            true => Naming::Earlier(pattern),
            false => Naming::Unsanctioned(pattern),
        };
        (!policy.pardoned.have_id(profile.identity.id())).then_some(naming)
    }

    /// Whether a pattern names it as it is listed, and names none of its recorded hits.
    /// One of `bad_exits` counts only if it `can_be_bad`, since a hit lets even a cache be marked.
    pub fn is_hit(&self, policy: &Policy, can_be_bad: bool) -> bool {
        let has_new = |list: &Patterns| {
            let recorded = || {
                self.hits
                    .iter()
                    .flat_map(|hit| list.matching(hit.still_its_own()))
            };
            let mut naming = self.listed.into_iter().flat_map(|it| list.matching(it));
            naming.any(|pattern| recorded().all(|known| known != pattern))
        };
        has_new(&policy.reject) || can_be_bad && has_new(&policy.bad_exits)
    }
}
