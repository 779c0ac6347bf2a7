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
    /// It has a price, but the key has been active at this address, and has not yet left it. So each probe that
    /// is answered there buys one such farewell, and a probe elsewhere buys none.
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
        let is_here = |known: &Profile| continues(known, profile);
        let runs_here = |known: &Profile| is_here(known) && known.standing == Standing::Active;
        // What it does elsewhere doesn't count, since one who has only the list can't know of a move that waits.
        let mut has_run = listed.is_some_and(|it| runs_here(&it.profile));
        for waiting in self.waiting.of(profile.identity.id()) {
            if !self.revisions.is_certified(&waiting.revision()) {
                has_run |= runs_here(&waiting.profile);
                later.push((&waiting.profile, waiting.charge));
                continue;
            }
            if is_here(&waiting.profile) {
                has_run = runs_here(&waiting.profile);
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
        let mut last = (sure.iter().map(|it| &it.profile)).chain(later.iter().map(|(it, _)| *it));
        let charge = self.budgets.price(sure.as_ref(), &later, profile).charge;
        if last.any(is_here) && charge == Charge::default() {
            return Some(Farewell::Free);
        }
        has_run.then_some(Farewell::EndsARun)
    }
}
