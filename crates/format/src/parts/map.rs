//! The map: all that choosing a path or a cache needs, which is every field but relays' ids and keys.

use std::{
    borrow::Borrow,
    net::{SocketAddr, SocketAddrV4},
    sync::Arc,
};

use foldhash::{HashMap, HashMapExt as _};

use super::EntryKeys;
use crate::{
    ExitPolicy, Extension, Fingerprint, Hash256, LeanBody, LeanEntry, MAX_ENTRIES, PublicKey, Role,
    Word,
    text::{self, Hashed, Sink},
};

/// How every stand-in id starts. It is spelled `unknown+`.
const STAND_IN: [u8; 6] = [0xba, 0x79, 0x27, 0xa3, 0x09, 0xfe];

/// The onion key of every relay in a map. Nobody has its secret, so a router that asks for no proof gets no
/// circuit. With zeros, anyone could answer it.
const NO_KEY: PublicKey = PublicKey(*b"no key: ask this relay for proof");
/// A stand-in ends with a rank of so many bits.
const RANK_BITS: u32 = 24;

/// A document's header and entries, without what relays prove themselves.
///
/// It is a [`LeanBody`], so that one piece of code chooses from a list and from a map. Caches are whole. A relay
/// [lacks its keys](LeanEntry::lacks_keys), and has a *stand-in* id, made of its address.
///
/// *Map order* is by IPv4 address and port, then by IPv6 address and port, then by true id. An absent address comes
/// first. An entry's index in that order is its *position*. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Map {
    /// Stand-ins ascend in map order, so the relays are in that order here too.
    body: Arc<LeanBody>,
    /// In map order.
    caches: Arc<[Placed]>,
}

/// All that a [`Map`] has beside its body, for one who keeps bodies in a form of its own.
#[derive(Clone, Debug)]
pub struct CachePlaces(Arc<[Placed]>);

impl CachePlaces {
    /// The map that they came from, given a body that equals its own.
    pub fn into_map(self, body: Arc<LeanBody>) -> Map {
        let caches = self.0;
        Map { body, caches }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Placed {
    position: usize,
    /// Among the body's entries.
    index: usize,
}

/// Why entries are no map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum MapError {
    #[error("the map has more than {MAX_ENTRIES} entries")]
    TooLarge,
    #[error("the map's entries are not in order of address")]
    Order,
    #[error("two of the map's entries have one id")]
    RepeatedId,
}

impl Map {
    /// That of a whole list.
    pub fn of(list: &LeanBody) -> Self {
        let entries = super::in_map_order(&list.entries).map(|entry| entry.into_owned());
        Self::arrange(list.map_header(), entries.collect())
    }

    /// From a [header](crate::Body::map_header) and entries in map order. A family may have any name that only its
    /// members share. Relays' ids, onion keys and following lines are dropped, since the hash doesn't cover them.
    pub fn new(header: LeanBody, entries: Vec<LeanEntry>) -> Result<Self, MapError> {
        if entries.len() > MAX_ENTRIES {
            return Err(MapError::TooLarge);
        }
        if !entries.is_sorted_by_key(|entry| address_number(entry.ipv4)) {
            return Err(MapError::Order);
        }
        let map = Self::arrange(header, entries);
        let is_distinct = map.body.entries.is_sorted_by(|a, b| a.id < b.id);
        is_distinct.then_some(map).ok_or(MapError::RepeatedId)
    }

    fn arrange(mut body: LeanBody, mut entries: Vec<LeanEntry>) -> Self {
        let (mut caches, mut position) = (Vec::new(), 0);
        for tied in entries.chunk_by_mut(|a, b| a.ipv4 == b.ipv4) {
            for (entry, rank) in tied.iter_mut().zip(0..) {
                match entry.role {
                    Role::Relay => entry.drop_keys(rank),
                    Role::Cache => caches.push((position, entry.id)),
                }
                position += 1;
            }
        }
        // The relays are in order already, which a stable sort makes use of.
        entries.sort_by_key(|entry| u128::from_be_bytes(entry.id.0));
        LeanEntry::name_families(&mut entries);
        let place = |(position, id)| Placed {
            position,
            index: entries.partition_point(|entry| entry.id < id),
        };
        let caches = caches.into_iter().map(place).collect();
        body.entries = entries;
        Self {
            body: Arc::new(body),
            caches,
        }
    }

    /// Its header, and its entries in order of id.
    pub fn body(&self) -> &Arc<LeanBody> {
        &self.body
    }

    /// Where its caches are.
    pub fn cache_places(&self) -> CachePlaces {
        CachePlaces(self.caches.clone())
    }

    /// Its entries, in map order.
    pub fn entries(&self) -> impl ExactSizeIterator<Item = &LeanEntry> {
        let (mut relays, mut caches) = (self.body.relays(), self.caches.iter().peekable());
        (0..self.body.entries.len()).map(move |position| {
            match caches.next_if(|cache| cache.position == position) {
                Some(cache) => &self.body.entries[cache.index],
                None => relays.next().expect("an entry is a cache or a relay"),
            }
        })
    }

    /// The position of the entry that has this id here, where its [`KeyProof`](super::KeyProof) must hold.
    pub fn position(&self, id: Fingerprint) -> Option<usize> {
        let index = (self.body.entries).binary_search_by_key(&id, |entry| entry.id);
        let (index, caches) = (index.ok()?, self.caches.iter());
        if let Some(cache) = caches.clone().find(|cache| cache.index == index) {
            return Some(cache.position);
        }
        let among_relays = index - caches.clone().filter(|it| it.index < index).count();
        Some(caches.fold(among_relays, |at, it| at + usize::from(it.position <= at)))
    }

    /// The relays whose [first address](LeanEntry::address) is this one.
    pub fn relays_at(&self, address: SocketAddr) -> impl Iterator<Item = &LeanEntry> {
        let ipv4 = match address {
            SocketAddr::V4(address) => Some(address),
            SocketAddr::V6(_) => None,
        };
        let (first, last) = (stand_in(ipv4, 0), stand_in(ipv4, (1 << RANK_BITS) - 1));
        let entries = &self.body.entries;
        (entries[entries.partition_point(|entry| entry.id < first)..].iter())
            .take_while(move |entry| entry.id <= last)
            .filter(move |entry| entry.role == Role::Relay && entry.address() == Some(address))
    }

    /// The SHA-256 of its bytes.
    pub fn hash(&self) -> Hash256 {
        hash(self.entries())
    }
}

impl LeanEntry {
    /// Whether this is a relay of a [`Map`]. Its onion key is then nobody's, and its id is a stand-in that means
    /// nothing outside that one document. Its [`KeyProof`](super::KeyProof) has both.
    pub fn lacks_keys(&self) -> bool {
        self.role == Role::Relay && self.id.0.starts_with(&STAND_IN) && self.onion_key == NO_KEY
    }

    /// `rank` counts the earlier entries with the same IPv4 address and port, or with none.
    fn drop_keys(&mut self, rank: u32) {
        let stand_ins = (stand_in(self.ipv4, rank), NO_KEY);
        // One that comes from an earlier map stays shared with it.
        if (self.id, self.onion_key) != stand_ins {
            let fields = &mut **self;
            (fields.id, fields.onion_key) = stand_ins;
        }
        let (_, lines) = self.extension.words_and_lines();
        if !lines.is_empty() {
            let text = self.extension.as_str();
            self.extension = (text[..text.len() - lines.len()].parse())
                .expect("an extension stays one without its lines");
        }
    }
}

fn stand_in(ipv4: Option<SocketAddrV4>, rank: u32) -> Fingerprint {
    let number = u128::from(address_number(ipv4)) << RANK_BITS | u128::from(rank);
    let mut id = Fingerprint(number.to_be_bytes());
    id.0[..STAND_IN.len()].copy_from_slice(&STAND_IN);
    id
}

/// One number for an IPv4 address and its port, in map order.
fn address_number(ipv4: Option<SocketAddrV4>) -> u64 {
    ipv4.map_or(0, |it| {
        1 << 48 | u64::from(it.ip().to_bits()) << 16 | u64::from(it.port())
    })
}

/// The indices of a whole list's entries, in map order.
pub(super) fn order(entries: &[LeanEntry]) -> impl ExactSizeIterator<Item = usize> + use<> {
    let numbers = entries.iter().map(|entry| address_number(entry.ipv4));
    let mut order: Vec<_> = numbers.zip(0usize..).collect();
    // The IPv4 address and its port nearly always decide.
    order.sort_unstable_by_key(|(ipv4, _)| *ipv4);
    for tied in order.chunk_by_mut(|a, b| a.0 == b.0) {
        tied.sort_unstable_by_key(|&(_, index)| {
            let ipv6 = entries[index].ipv6;
            (ipv6.map(|it| (it.ip().to_bits(), it.port())), index)
        });
    }
    order.into_iter().map(|(_, index)| index)
}

/// The SHA-256 of the map of these entries, which are in map order. Every list and text there has its length, and
/// every address says whether it is present. Otherwise a cache could pass one map off as another, such as by
/// giving relays the address `[::]:0`.
pub(super) fn hash(entries: impl ExactSizeIterator<Item = impl Borrow<LeanEntry>>) -> Hash256 {
    let (mut traits, mut families) = (HashMap::new(), HashMap::new());
    // Entries share their policies. A text kept for each would let a short map fill the memory.
    let (mut first_users, mut caches) = (Vec::new(), Vec::new());
    let (digest, _) = Hashed::of(|out| {
        put_length(entries.len(), out.buffer());
        for entry in entries {
            let entry = entry.borrow();
            let traits = *traits.entry(Traits::of(entry)).or_insert_with(|| {
                first_users.push(entry.clone());
                first_users.len() as u32 - 1
            });
            let next = families.len() as u32 + 1;
            let family = (entry.family).map_or(0, |name| *families.entry(name).or_insert(next));
            let out = out.buffer();
            write_addresses(entry, out);
            for number in [entry.weight, family, traits] {
                out.extend(number.to_be_bytes());
            }
            if entry.role == Role::Cache {
                caches.push(entry.clone());
            }
        }
        put_strings(&first_users, text::write_traits, out);
        put_strings(
            &caches,
            |cache, leaf| *leaf = EntryKeys::of(cache).leaf().concat(),
            out,
        );
    });
    Hash256(digest.0)
}

/// Two entries have the same text for their traits just if these are equal.
#[derive(PartialEq, Eq, Hash)]
struct Traits {
    is_cache: bool,
    flags: u8,
    version: Word,
    policy: ExitPolicy,
    words: Extension,
}

impl Traits {
    fn of(entry: &LeanEntry) -> Self {
        Self {
            is_cache: entry.role == Role::Cache,
            flags: entry.flags.bits(),
            version: entry.version.clone(),
            policy: entry.policy.clone(),
            words: without_lines(&entry.extension),
        }
    }
}

fn without_lines(extension: &Extension) -> Extension {
    match extension.as_str().split_once('\n') {
        Some((words, _)) => words
            .parse()
            .expect("an extension stays one without its lines"),
        None => extension.clone(),
    }
}

fn write_addresses(entry: &LeanEntry, out: &mut Vec<u8>) {
    out.push(entry.ipv4.is_some().into());
    if let Some(address) = entry.ipv4 {
        out.extend(address.ip().octets());
        out.extend(address.port().to_be_bytes());
    }
    out.push(entry.ipv6.is_some().into());
    if let Some(address) = entry.ipv6 {
        out.extend(address.ip().octets());
        out.extend(address.port().to_be_bytes());
    }
}

/// Writes a list with a string for each entry.
fn put_strings(
    entries: &[LeanEntry],
    spell: impl Fn(&LeanEntry, &mut Vec<u8>),
    out: &mut impl Sink,
) {
    put_length(entries.len(), out.buffer());
    let mut string = Vec::new();
    for entry in entries {
        spell(entry, &mut string);
        put_length(string.len(), out.buffer());
        out.buffer().append(&mut string);
    }
}

fn put_length(length: usize, out: &mut Vec<u8>) {
    out.extend((length as u32).to_be_bytes());
}
