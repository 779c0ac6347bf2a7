//! The map: all that choosing a path or a cache needs, which is every field but relays' ids and keys.

use std::{
    collections::HashMap,
    net::{SocketAddrV4, SocketAddrV6},
    num::NonZeroU32,
};

use super::EntryKeys;
use crate::{
    Fingerprint, Hash256, LeanEntry, Role,
    text::{self, Hashed, Sink},
};

/// A document's entries in *map order*: by IPv4 address and port, then by IPv6 address and port, then by id. An
/// absent address comes first. Neighbours in that order are alike, so they code cheaply.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Map {
    /// An entry's index here is its *position*.
    pub entries: Vec<MapEntry>,
    /// Each distinct `ROLE FLAGS VERSION POLICY`, with any further words, in order of first use.
    pub traits: Vec<String>,
    /// The keys of the caches among the entries, in order. A client seals its first datagram to one.
    pub cache_keys: Vec<EntryKeys>,
}

/// What the map has of a [`LeanEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MapEntry {
    /// As listed.
    pub ipv4: Option<SocketAddrV4>,
    /// As listed.
    pub ipv6: Option<SocketAddrV6>,
    /// As listed.
    pub weight: u32,
    /// Families are numbered from 1, in order of their first members.
    pub family: Option<NonZeroU32>,
    /// An index into [`Map::traits`].
    pub traits: u32,
}

impl Map {
    /// The SHA-256 of its bytes. Every list and text there has its length, and every address says whether it is
    /// present. Otherwise a cache could pass one map off as another, such as by giving relays the address `[::]:0`.
    pub fn hash(&self) -> Hash256 {
        let (digest, _) = Hashed::of(|out| {
            put_length(self.entries.len(), out.buffer());
            for entry in &self.entries {
                entry.write(out.buffer());
            }
            put_length(self.traits.len(), out.buffer());
            for traits in &self.traits {
                put_bytes(traits.as_bytes(), out.buffer());
            }
            put_length(self.cache_keys.len(), out.buffer());
            for keys in &self.cache_keys {
                put_bytes(&keys.leaf().concat(), out.buffer());
            }
        });
        Hash256(digest.0)
    }
}

impl MapEntry {
    fn write(&self, out: &mut Vec<u8>) {
        out.push(self.ipv4.is_some().into());
        if let Some(address) = self.ipv4 {
            out.extend(address.ip().octets());
            out.extend(address.port().to_be_bytes());
        }
        out.push(self.ipv6.is_some().into());
        if let Some(address) = self.ipv6 {
            out.extend(address.ip().octets());
            out.extend(address.port().to_be_bytes());
        }
        let family = self.family.map_or(0, NonZeroU32::get);
        for number in [self.weight, family, self.traits] {
            out.extend(number.to_be_bytes());
        }
    }
}

fn put_length(length: usize, out: &mut Vec<u8>) {
    out.extend((length as u32).to_be_bytes());
}

fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    put_length(bytes.len(), out);
    out.extend_from_slice(bytes);
}

/// A map that is still in order of id, and numbered in that order. So each large entry is read once, in turn.
#[derive(Default)]
pub(super) struct Draft {
    /// Each with its keys, if it is a cache.
    entries: Vec<(MapEntry, Option<Box<EntryKeys>>)>,
    traits: HashMap<Vec<u8>, u32>,
    families: HashMap<Fingerprint, NonZeroU32>,
    /// Saves an allocation for each entry.
    spelled: Vec<u8>,
}

impl Draft {
    pub(super) fn with_capacity(entries: usize) -> Self {
        Self {
            entries: Vec::with_capacity(entries),
            ..Self::default()
        }
    }

    pub(super) fn add(&mut self, entry: &LeanEntry, keys: &EntryKeys) {
        self.spelled.clear();
        text::write_traits(entry, &mut self.spelled);
        let traits = self.traits.get(&self.spelled).copied().unwrap_or_else(|| {
            let next = self.traits.len() as u32;
            self.traits.insert(self.spelled.clone(), next);
            next
        });
        let next = NonZeroU32::MIN.saturating_add(self.families.len() as u32);
        let drafted = MapEntry {
            ipv4: entry.ipv4,
            ipv6: entry.ipv6,
            weight: entry.weight,
            family: (entry.family).map(|name| *self.families.entry(name).or_insert(next)),
            traits,
        };
        let keys = (entry.role == Role::Cache).then(|| keys.clone().into());
        self.entries.push((drafted, keys));
    }

    /// The map, and the entries' indices in its order.
    pub(super) fn finish(self) -> (Map, Vec<usize>) {
        let order = self.order();
        let mut traits = Renumbering::new(self.traits.len());
        let mut families = Renumbering::new(self.families.len());
        let mut cache_keys = Vec::new();
        let place = |index: &usize| {
            let (entry, keys) = &self.entries[*index];
            cache_keys.extend(keys.as_deref().cloned());
            let family =
                |old: NonZeroU32| NonZeroU32::MIN.saturating_add(families.of(old.get() - 1));
            MapEntry {
                family: entry.family.map(family),
                traits: traits.of(entry.traits),
                ..*entry
            }
        };
        let entries = order.iter().map(place).collect();
        let mut texts = vec![String::new(); self.traits.len()];
        for (text, old) in self.traits {
            texts[traits.of(old) as usize] = String::from_utf8(text).expect("written from strings");
        }
        let map = Map {
            entries,
            traits: texts,
            cache_keys,
        };
        (map, order)
    }

    /// The entries' indices, in map order.
    fn order(&self) -> Vec<usize> {
        // One number stands for the IPv4 address and its port, which nearly always decide.
        let number = |it: SocketAddrV4| u64::from(it.ip().to_bits()) << 16 | u64::from(it.port());
        let ipv4 = |(entry, _): &(MapEntry, _)| entry.ipv4.map_or(0, |it| 1 + number(it));
        let mut order: Vec<_> = self.entries.iter().map(ipv4).zip(0usize..).collect();
        order.sort_unstable_by_key(|(ipv4, _)| *ipv4);
        for tied in order.chunk_by_mut(|a, b| a.0 == b.0) {
            tied.sort_unstable_by_key(|&(_, index)| {
                let ipv6 = self.entries[index].0.ipv6;
                (ipv6.map(|it| (it.ip().to_bits(), it.port())), index)
            });
        }
        order.into_iter().map(|(_, index)| index).collect()
    }
}

/// New numbers from 0, in the order in which the old ones are first asked for.
struct Renumbering {
    new: Vec<Option<u32>>,
    given: u32,
}

impl Renumbering {
    fn new(count: usize) -> Self {
        Self {
            new: vec![None; count],
            given: 0,
        }
    }

    fn of(&mut self, old: u32) -> u32 {
        *self.new[old as usize].get_or_insert_with(|| {
            self.given += 1;
            self.given - 1
        })
    }
}
