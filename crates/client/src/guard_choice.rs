//! Finds a client's [guards](crate::path_guards) in a list, and draws those that it lacks.

use lanternway_format::{
    Fingerprint, Form, LeanEntry, Period, STALE_PERIODS, parts::TENURE_PERIODS,
};
use rand::RngExt;

use crate::{
    Directory, Hop,
    path_guards::{ALIAS, FIRST_GUARDS, Guard, MAX_TRIED, PathGuards, is_alias},
};

/// Guards out of the program's reach are kept for when it is back, up to this many in all.
const MAX_KEPT: usize = 4 * MAX_TRIED;

/// A guard is kept for this many periods, or up to twice as many: three to six months of hours. After
/// that, a list would no longer show who has come to its address.
const MIN_LIFETIME_PERIODS: u64 = TENURE_PERIODS / 2;

impl Guard {
    fn find<'a>(&self, directory: &'a Directory) -> Option<&'a LeanEntry> {
        match (directory.map(), directory.pins.id_of(self.id)) {
            (None, Some(id)) => directory.choices().find(id),
            // A heavier relay could otherwise draw the client to a second address of its own.
            _ => {
                let there = directory.all_at(*self.addresses.first()?);
                directory.best_of(there.filter(|it| self.may_be(directory, it)), |relay| {
                    relay.addresses().eq(self.addresses.iter().copied())
                })
            }
        }
    }

    /// Whether its time is up. A list that wrong clocks signed far ahead must not end that, though the machine's clock
    /// may be the wrong one. So that clock only keeps a guard that is still listed, and that no stranger can pass for.
    fn is_over(&self, directory: &Directory) -> bool {
        let (period, schedule) = (directory.period().0, directory.network.schedule());
        let is_vouched_for = || {
            let present = schedule.period_at(directory.clock.machine_time()).0;
            let life = self.until.saturating_sub(2 * MIN_LIFETIME_PERIODS)..self.until;
            life.contains(&present.saturating_add(1))
                && period > present.saturating_add(u64::from(STALE_PERIODS) + 1)
                && directory.pins.id_of(self.id).is_some()
                && self.find(directory).is_some()
        };
        self.until <= period && !is_vouched_for()
    }

    /// The entry that it is found as, and then its twins.
    fn entries<'a>(&self, directory: &'a Directory) -> impl Iterator<Item = &'a LeanEntry> {
        let found = self.find(directory).into_iter();
        (found.flat_map(|it| directory.with_twins(it))).filter(|it| self.may_be(directory, it))
    }

    /// Whether a relay at its address can be the one that was drawn. If its id is known, the proof decides, and so
    /// a guard that has been off the list can return.
    fn may_be(&self, directory: &Directory, relay: &LeanEntry) -> bool {
        self.drawn_in.is_none_or(|it| relay.has_held_since(it))
            || directory.pins.id_of(self.id).is_some()
    }
}

fn new_alias(rng: &mut impl RngExt) -> Fingerprint {
    let mut alias = Fingerprint(rng.random());
    alias.0[..ALIAS.len()].copy_from_slice(ALIAS);
    alias
}

impl PathGuards {
    /// Those of the guards that this entry stands for. An address may have had two in turn.
    pub fn names_of(&self, directory: &Directory, relay: &LeanEntry) -> Vec<Fingerprint> {
        let is_it = |guard: &&Guard| guard.entries(directory).any(|it| it == relay);
        self.0.iter().filter(is_it).map(|guard| guard.id).collect()
    }

    /// Drops the guards whose time is up, and draws new ones for the places that are free.
    pub fn replenish(&mut self, directory: &Directory, rng: &mut impl RngExt) {
        let period = directory.period().0;
        let after = |periods| period.saturating_add(periods);
        let lifetimes = MIN_LIFETIME_PERIODS..2 * MIN_LIFETIME_PERIODS;
        // Another client of the folder, or this one before a crash, can be this far ahead of a usable list.
        // A later period is that of a list which has been given up.
        let latest = Period(after(u64::from(STALE_PERIODS) + 1));
        for guard in &mut self.0 {
            guard.drawn_in.take_if(|it| *it > latest);
        }
        self.date(&directory.document);
        let were_first: Vec<_> = self.usable(directory).take(FIRST_GUARDS).collect();
        // An alias without an address names nothing.
        let is_lost = |guard: &Guard| is_alias(guard.id) && guard.addresses.is_empty();
        (self.0).retain(|guard| !guard.is_over(directory) && !is_lost(guard));
        let usable: Vec<_> = self.usable(directory).collect();
        let moved_up = |relay| {
            let mut first = usable.iter().take(FIRST_GUARDS);
            first.any(|it| *it == relay) && !were_first.contains(&relay)
        };
        let has_ids = directory.map().is_none();
        for guard in &mut self.0 {
            let listed = guard.find(directory);
            if let Some(relay) = listed {
                guard.addresses = relay.addresses().collect();
                if has_ids {
                    (guard.id, guard.drawn_in) = (relay.id, None);
                }
            }
            // A later date was drawn from a list of the far future.
            guard.until = guard.until.min(after(lifetimes.end));
            // A spare starts a new lifetime, or it would soon follow the guard that it replaces.
            if listed.is_some_and(moved_up) {
                guard.until = after(rng.random_range(lifetimes.clone()));
            }
        }
        // One that left before its addresses were stored may have been within reach. No map can bring it back,
        // though, and a client that had lost the file of addresses would have no guard for months.
        let unknown = (self.0.iter()).filter(|guard| has_ids && guard.addresses.is_empty());
        let free = MAX_TRIED.saturating_sub(self.places(directory).count() + unknown.count());
        let free = free.min(MAX_KEPT.saturating_sub(self.0.len()));
        if free == 0 {
            return;
        }
        // A map couldn't tell a relay that has only just come from the next one at its address.
        let is_free = |relay: &LeanEntry| {
            directory.can_be(Hop::Guard, relay, &usable)
                && (has_ids || relay.has_held_since(directory.period()))
        };
        let (mut lot, mut drawn) = (directory.lot(Hop::Guard, is_free), Vec::new());
        for _ in 0..free {
            let fits = |relay: &&LeanEntry| {
                (drawn.iter()).all(|other: &&LeanEntry| directory.fits(Hop::Guard, relay, other))
            };
            // The chances are those of a lot without the misfits, which is made only if they keep coming up.
            let relay = (0..MAX_TRIED).filter_map(|_| lot.draw(rng)).find(fits);
            let relay = relay.or_else(|| {
                lot = directory.lot(Hop::Guard, |relay| is_free(relay) && fits(&relay));
                lot.draw(rng)
            });
            let Some(relay) = relay else { break };
            drawn.push(relay);
            let until = after(rng.random_range(lifetimes.clone()));
            self.0.push(Guard {
                id: if has_ids { relay.id } else { new_alias(rng) },
                until,
                addresses: relay.addresses().collect(),
                drawn_in: (!has_ids).then_some(directory.period()),
            });
        }
    }

    /// Pins the aliases to the ids in a whole list, so that no stranger can come before a guard's first contact.
    pub fn pin_by_list(&self, directory: &Directory) {
        let (list, pins) = (&directory.document, &directory.pins);
        let is_unpinned = |it: &&Guard| list.form() == Form::List && pins.id_of(it.id).is_none();
        let outside = |it: &LeanEntry| (it.role, it.ipv4, it.ipv6, it.flags, it.weight);
        for guard in self.0.iter().filter(is_unpinned) {
            let mapped = guard.find(directory).map(outside);
            let mut alike = (list.body().entries.iter()).filter(|it| Some(outside(it)) == mapped);
            if let (Some(relay), None) = (alike.next(), alike.next()) {
                pins.lock().entry(guard.id).or_insert(relay.id);
            }
        }
    }

    pub fn usable<'a>(&self, directory: &'a Directory) -> impl Iterator<Item = &'a LeanEntry> {
        self.admitted(directory).map(|(_, relay)| relay)
    }

    /// The same, each followed by its twins.
    pub fn with_twins<'a>(&self, directory: &'a Directory) -> impl Iterator<Item = &'a LeanEntry> {
        (self.admitted(directory)).flat_map(|(guard, _)| guard.entries(directory))
    }

    fn admitted<'a>(
        &self,
        directory: &'a Directory,
    ) -> impl Iterator<Item = (&Guard, &'a LeanEntry)> {
        let listed = self.places(directory).flatten();
        listed.filter(|(_, relay)| directory.admits(Hop::Guard, relay))
    }

    /// The guards that may be tried. One that has left the list holds its place, as `None`, if it was
    /// within reach.
    fn places<'a>(
        &self,
        directory: &'a Directory,
    ) -> impl Iterator<Item = Option<(&Guard, &'a LeanEntry)>> {
        let reach = &directory.reach;
        let within_reach = self
            .0
            .iter()
            .filter_map(|guard| match guard.find(directory) {
                Some(relay) => reach.includes(relay).then_some(Some((guard, relay))),
                None => (guard.addresses.iter().any(|it| reach.allows(*it))).then_some(None),
            });
        within_reach.take(MAX_TRIED)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::testing::{TestNetwork, entry};
    use lanternway_format::{Entry, Flags, Period, Timestamp};

    use super::*;
    use crate::Client;

    #[test]
    fn a_spare_that_moves_up_starts_a_new_lifetime() {
        let test = TestNetwork::new(Timestamp::from_secs(60), Duration::from_secs(60));
        let guard = |number| Entry {
            flags: Flags::all() - Flags::BAD_EXIT,
            ..entry(number)
        };
        let document = test.sign(test.body(Period(1), None, (0..20).map(guard).collect()));
        let client = Client::builder(test.network)
            .in_memory()
            .clock(|| Timestamp::from_secs(60));
        let directory = client
            .holding(document)
            .build()
            .unwrap()
            .directory()
            .unwrap();
        let mut guards = directory.guards.clone();
        guards.0.iter_mut().for_each(|guard| guard.until = 10);
        guards.0[0].until = 1;
        guards.replenish(&directory, &mut crate::random::rng());
        let is_new = guards
            .0
            .iter()
            .map(|guard| guard.until > MIN_LIFETIME_PERIODS);
        assert_eq!(Vec::from_iter(is_new.take(4)), [false, false, true, false]);
    }
}
