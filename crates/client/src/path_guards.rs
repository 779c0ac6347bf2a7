//! The few relays that a client's paths start at.
//!
//! Each new first hop is another chance for an attacker to be the one who sees the client's
//! address. So a guard that stops running keeps its place, and is used again when it is back.
//!
//! All of a client's guards are drawn and stored before any is needed. A guard learns nothing until
//! a path starts there, and a client that is cut off from the first few can't be made to draw others,
//! however often it restarts.

use std::net::SocketAddr;
use std::sync::Arc;

use lanternway_format::{Fingerprint, LeanEntry};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{Directory, Hop};

/// How many guards are in ordinary use. The rest are spares.
pub(crate) const FIRST_GUARDS: usize = 3;
/// However many fail, no more than this are tried within a guard's lifetime.
const MAX_TRIED: usize = 16;
/// Guards out of the program's reach are kept for when it is back, up to this many in all.
const MAX_KEPT: usize = 4 * MAX_TRIED;
/// A guard is kept for this many periods, or up to twice as many: three to six months of hours.
const MIN_LIFETIME_PERIODS: u64 = 2160;

/// In the order in which they were drawn, which is the order in which they are used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PathGuards(Vec<Guard>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Guard {
    id: Fingerprint,
    /// The period of the list that it leaves with.
    until: u64,
    /// Where it was last listed, if that is known. It is stored in a file of its own.
    #[serde(skip)]
    addresses: Arc<[SocketAddr]>,
}

/// Where guards were last listed.
pub(crate) type Addresses = Vec<(Fingerprint, Arc<[SocketAddr]>)>;

impl PathGuards {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn addresses(&self) -> Addresses {
        let known = self.0.iter().filter(|guard| !guard.addresses.is_empty());
        (known.map(|guard| (guard.id, guard.addresses.clone()))).collect()
    }

    /// Takes back what [`addresses`](Self::addresses) gave.
    pub fn recall(&mut self, known: Addresses) {
        for (id, addresses) in known {
            if let Some(guard) = self.0.iter_mut().find(|guard| guard.id == id) {
                guard.addresses = addresses;
            }
        }
    }

    /// Drops the guards whose time is up, and draws new ones for the places that are free.
    pub fn replenish(&mut self, directory: &Directory, rng: &mut impl RngExt) {
        let period = directory.period().0;
        let after = |periods| period.saturating_add(periods);
        let lifetimes = MIN_LIFETIME_PERIODS..2 * MIN_LIFETIME_PERIODS;
        let were_first: Vec<_> = self.usable(directory).take(FIRST_GUARDS).collect();
        self.0.retain(|guard| guard.until > period);
        let usable: Vec<_> = self.usable(directory).collect();
        let moved_up = |id| {
            let mut first = usable.iter().take(FIRST_GUARDS);
            first.any(|relay| relay.id == id && !were_first.contains(relay))
        };
        for guard in &mut self.0 {
            if let Some(relay) = directory.document.body().find(guard.id) {
                guard.addresses = relay.addresses().collect();
            }
            // A later date was drawn from a list of the far future.
            guard.until = guard.until.min(after(lifetimes.end));
            // A spare starts a new lifetime, or it would soon follow the guard that it replaces.
            if moved_up(guard.id) {
                guard.until = after(rng.random_range(lifetimes.clone()));
            }
        }
        // One that left before its addresses were stored may have been within reach.
        let unknown = self.0.iter().filter(|guard| guard.addresses.is_empty());
        let free = MAX_TRIED.saturating_sub(self.places(directory).count() + unknown.count());
        let free = free.min(MAX_KEPT.saturating_sub(self.0.len()));
        if free == 0 {
            return;
        }
        let mut candidates = directory.candidates(Hop::Guard, &usable);
        for _ in 0..free {
            let Ok(relay) = directory.draw(Hop::Guard, &candidates, rng) else {
                break;
            };
            candidates.retain(|other| directory.fits(Hop::Guard, other, relay));
            let until = after(rng.random_range(lifetimes.clone()));
            self.0.push(Guard {
                id: relay.id,
                until,
                addresses: relay.addresses().collect(),
            });
        }
    }

    pub fn usable<'a>(&self, directory: &'a Directory) -> impl Iterator<Item = &'a LeanEntry> {
        let listed = self.places(directory).flatten();
        listed.filter(|relay| directory.admits(Hop::Guard, relay))
    }

    /// The guards that may be tried. One that has left the list holds its place, as `None`, if it was
    /// within reach.
    fn places<'a>(&self, directory: &'a Directory) -> impl Iterator<Item = Option<&'a LeanEntry>> {
        let (body, reach) = (directory.document.body(), &directory.reach);
        let within_reach = self.0.iter().filter_map(|guard| match body.find(guard.id) {
            Some(relay) => reach.includes(relay).then_some(Some(relay)),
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
        let client = Client::builder(test.network).clock(|| Timestamp::from_secs(60));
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
