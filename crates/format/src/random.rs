//! The shared random value, as a reader sees it. `lanternway-merge` draws it.

use serde::Serialize;

use crate::{Body, Flags, Hash256, LeanEntry, Period};

/// A document's `random` line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Random {
    /// The period of the last document whose secret was opened, or 0 if none has been.
    pub period: Period,
    /// It is new in each document.
    pub value: Hash256,
}

impl Random {
    /// Those of its document's relays that can be responsible for `key`, the first choice first.
    pub fn responsible<'a>(
        &self,
        relays: impl Iterator<Item = &'a LeanEntry>,
        key: &[u8],
    ) -> impl Iterator<Item = &'a LeanEntry> {
        let label = b"lanternway responsible v1\n";
        let seed = Hash256::of_pieces([label, &self.value.0[..], key]);
        // A map has no ids, so a relay's place is its address. It isn't `Stable` in the first list that has it there,
        // and so it had to choose before anyone knew the value.
        let stable =
            relays.filter(|relay| relay.is_usable() && relay.flags.contains(Flags::STABLE));
        let mut ranked = Vec::from_iter(stable.filter_map(|relay| {
            let address = relay.address()?.to_string();
            Some((Hash256::of_pieces([&seed.0, address.as_bytes()]).0, relay))
        }));
        // Keys that share an address get one place, or one lucky address would take them all.
        ranked.sort_by_key(|(rank, _)| *rank);
        ranked.dedup_by_key(|(rank, _)| *rank);
        ranked.into_iter().map(|(_, relay)| relay)
    }
}

impl<E> Body<E> {
    /// Whether its random value comes from its parent's secret. If not, it follows from the parent's digest alone.
    pub fn is_random_drawn(&self) -> bool {
        (self.random.zip(self.parent))
            .is_some_and(|(random, parent)| random.period == parent.period)
    }
}
