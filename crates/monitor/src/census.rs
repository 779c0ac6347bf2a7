//! What a list gives clients to work with.

use std::fmt;

use lanternway_format::{Body, Flags, Network, Standing, admission::params::Rules};
use serde::{Deserialize, Serialize};

/// A supply is compared with its median over this many earlier lists. So a lasting change is an alert for half as many.
pub(crate) const USUAL_LISTS: usize = 12;

/// Counts of one list's entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// All that are listed.
    pub relays: u64,
    /// Those that have neither left nor retired.
    pub active: u64,
    /// Those with `Running` and `Valid`.
    pub usable: u64,
    /// Active ones without `Valid`.
    pub invalid: u64,
    /// Usable ones with `Guard`.
    pub guards: u64,
    /// Usable ones with `Exit` and without `BadExit`.
    pub exits: u64,
    /// Of all usable caches, in kB/s.
    pub cache_capacity: u64,
    /// Whether the founding window is still open after it.
    pub is_founding: bool,
    /// Whether the rules are those of a real network.
    pub is_strict: bool,
}

impl Census {
    pub(crate) fn of(network: &Network, list: &Body) -> Self {
        let caches = list.caches().filter(|cache| cache.is_usable());
        let rules = Rules::after(network, Some(list));
        let mut census = Self {
            cache_capacity: caches.map(|cache| u64::from(cache.weight)).sum(),
            is_founding: rules.is_founding(),
            is_strict: rules.are_strict(),
            ..Self::default()
        };
        for relay in list.relays() {
            let has = |flag| relay.flags.contains(flag);
            census.relays += 1;
            let is_active = relay.profile.standing == Standing::Active;
            census.active += u64::from(is_active);
            census.invalid += u64::from(is_active && !has(Flags::VALID));
            if relay.is_usable() {
                census.usable += 1;
                census.guards += u64::from(has(Flags::GUARD));
                census.exits += u64::from(has(Flags::EXIT) && !has(Flags::BAD_EXIT));
            }
        }
        census
    }
}

impl fmt::Display for Census {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Usable: {} of {} relays, {} guards, {} exits, and {} kB/s of caches",
            self.usable, self.relays, self.guards, self.exits, self.cache_capacity
        )
    }
}

/// A figure that clients depend on, and that is watched for sudden changes.
pub(crate) struct Supply {
    pub name: &'static str,
    pub of: fn(&Census) -> u64,
    /// About what one entry adds.
    pub unit: u64,
}

pub(crate) const SUPPLIES: [Supply; 4] = [
    Supply {
        name: "usable relays",
        of: |it| it.usable,
        unit: 1,
    },
    Supply {
        name: "guards",
        of: |it| it.guards,
        unit: 1,
    },
    Supply {
        name: "exits",
        of: |it| it.exits,
        unit: 1,
    },
    Supply {
        name: "cache capacity in kB/s",
        of: |it| it.cache_capacity,
        unit: 10_000,
    },
];
