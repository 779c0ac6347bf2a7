//! The few relays that a client's paths start at.
//!
//! Each new first hop is another chance for an attacker to be the one who sees the client's
//! address. So a guard that stops running keeps its place, and is used again when it is back.

use lanternway_format::{Fingerprint, LeanEntry, Role};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{Directory, Hop};

/// How many guards should be usable at a time.
const USABLE: usize = 3;
/// However many fail, no more than this are tried within a guard's lifetime.
const MAX_KEPT: usize = 16;
/// A guard is kept for this many periods, or up to twice as many: three to six months of hours.
const MIN_LIFETIME_PERIODS: u64 = 2160;

/// In the order in which they were drawn, which is the order in which they are used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PathGuards(Vec<Guard>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Guard {
    id: Fingerprint,
    /// The period of the list that it leaves with.
    until: u64,
}

impl PathGuards {
    /// Drops the guards whose time is up, and draws new ones if `directory` has too few of the rest.
    pub fn replenish(&mut self, directory: &Directory, rng: &mut impl RngExt) {
        let period = directory.period().0;
        self.0.retain(|guard| guard.until > period);
        // A later date was drawn from a list of the far future.
        let latest = period.saturating_add(2 * MIN_LIFETIME_PERIODS);
        for guard in &mut self.0 {
            guard.until = guard.until.min(latest);
        }
        let mut usable: Vec<_> = self.usable(directory).collect();
        while usable.len() < USABLE
            && self.0.len() < MAX_KEPT
            && let Ok(relay) = directory.choose_at_any_age(Hop::Guard, &usable, rng)
        {
            let lifetime = rng.random_range(MIN_LIFETIME_PERIODS..2 * MIN_LIFETIME_PERIODS);
            self.0.push(Guard {
                id: relay.id,
                until: period.saturating_add(lifetime),
            });
            usable.push(relay);
        }
    }

    pub fn usable<'a>(&self, directory: &'a Directory) -> impl Iterator<Item = &'a LeanEntry> {
        let listed = self
            .0
            .iter()
            .filter_map(|guard| directory.document.body().find(guard.id));
        listed.filter(|relay| {
            relay.role == Role::Relay && relay.is_usable() && Hop::Guard.admits(relay)
        })
    }
}
