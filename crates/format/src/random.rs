//! The shared random value, as a reader sees it. `lanternway-merge` draws it.

use crate::{Body, Entries, Flags, Hash256, LeanEntry, Random, Role};

impl Random {
    /// Those of its document's relays that can be responsible for `key`, the first choice first.
    pub fn responsible<'a>(
        &self,
        entries: Entries<'a>,
        key: &[u8],
    ) -> impl Iterator<Item = &'a LeanEntry> {
        self.ranked(entries, key, false)
    }

    /// The same for any form of a `document`. If it has a map, the order of that decides between keys at one address,
    /// even among the entries of the whole list.
    pub fn responsible_in<'a, E>(
        &self,
        document: &Body<E>,
        entries: Entries<'a>,
        key: &[u8],
    ) -> impl Iterator<Item = &'a LeanEntry> {
        self.ranked(entries, key, document.proves_keys())
    }

    fn ranked<'a>(
        &self,
        entries: Entries<'a>,
        key: &[u8],
        in_map_order: bool,
    ) -> impl Iterator<Item = &'a LeanEntry> {
        let label = b"lanternway responsible v1\n";
        let seed = Hash256::of_pieces([label, &self.value.0[..], key]);
        // A map has no ids, so a relay's place is its address. It isn't `Stable` in the first list that uses it there,
        // and so it had to choose before anyone knew the value.
        let is_stable = |it: &LeanEntry| {
            it.role == Role::Relay && it.is_usable() && it.flags.contains(Flags::STABLE)
        };
        let stable = entries
            .read_all()
            .zip(0u32..)
            .filter(|(it, _)| is_stable(it));
        let mut ranked = Vec::from_iter(stable.filter_map(|(relay, index)| {
            let address = relay.address()?.to_string();
            let second = relay.ipv6.filter(|_| in_map_order);
            Some((
                Hash256::of_pieces([&seed.0, address.as_bytes()]).0,
                second,
                index,
            ))
        }));
        // Keys that share an address get one place, or one lucky address would take them all.
        ranked.sort();
        ranked.dedup_by_key(|(rank, ..)| *rank);
        ranked
            .into_iter()
            .map(move |(.., index)| entries.lend(index as usize))
    }
}

impl<E> Body<E> {
    /// Whether nobody could know or steer its random value before this round.
    ///
    /// Any round on the same parent opens the same secret. So there must have been none: in a period between the two,
    /// or in one that this list is the first to call void.
    pub fn is_random_drawn(&self) -> bool {
        self.opens_pot()
            && self
                .parent
                .is_some_and(|it| it.period.next() == self.period)
            && !self.voidings.0.values().any(|since| *since == self.height)
    }

    /// Whether its random value comes from its parent's secret. If not, it follows from the parent's digest alone.
    pub fn opens_pot(&self) -> bool {
        (self.random.zip(self.parent))
            .is_some_and(|(random, parent)| random.period == parent.period)
    }
}
