//! What a descriptor that says "leaving" costs, and whether its relay must answer a probe.
//!
//! A probe keeps strangers from spending an address's budget, and a relay that leaves has stopped. So a
//! farewell that spends nothing needs none, however often it is said. The merge sees to it that repeating
//! one can't keep an entry listed.

use lanternway_format::{Entry, Profile, Standing};
use lanternway_merge::{budget::Charge, continues};

use super::Ledger;

pub(super) enum Farewell {
    /// It changes nothing but the standing.
    Free,
    /// It has a price, but the key was last known to be active, and has answered at this address.
    EndsARun,
}

impl Ledger {
    /// Whether a profile is a farewell that needs no probe.
    pub(super) fn farewell(&self, listed: Option<&Entry>, profile: &Profile) -> Option<Farewell> {
        if profile.standing != Standing::Leaving {
            return None;
        }
        // It replaces the last descriptor that is sure to be listed, or any that came after that.
        let (mut sure, mut later) = (listed.cloned(), Vec::new());
        for waiting in self.waiting.of(profile.identity.id()) {
            if !self.revisions.is_certified(&waiting.revision()) {
                later.push((&waiting.profile, waiting.charge));
                continue;
            }
            let stays_away = |before: &Entry| {
                [before.profile.standing, waiting.profile.standing] == [Standing::Leaving; 2]
            };
            sure = Some(Entry {
                idle_since: sure.filter(stays_away).and_then(|it| it.idle_since),
                ..Entry::new(waiting.profile.clone())
            });
            later.clear();
        }
        let is_here = |known: &Profile| continues(known, profile);
        let last = || (sure.iter().map(|it| &it.profile)).chain(later.iter().map(|(it, _)| *it));
        let charge = self.budgets.price(sure.as_ref(), &later, profile).charge;
        if last().any(is_here) && charge == Charge::default() {
            return Some(Farewell::Free);
        }
        // One who has only the list can't know of a move that waits.
        let was_here = last().any(is_here) || listed.is_some_and(|it| is_here(&it.profile));
        let has_run = last().any(|it| it.standing == Standing::Active);
        (was_here && has_run).then_some(Farewell::EndsARun)
    }
}
