//! The map: all that choosing a path or a cache needs, which is every field but relays' ids and keys.

mod builder;
mod table;

use std::{
    fmt,
    net::{SocketAddr, SocketAddrV4},
    sync::{Arc, OnceLock},
};

pub use self::builder::MapBuilder;
pub(super) use self::table::Table;
use crate::{
    EntryView, Fingerprint, Hash256, LeanBody, LeanEntry, LeanFields, MAX_ENTRIES, PublicKey, Role,
    form::MapError,
};

/// How every stand-in id starts. It is spelled `unknown+`.
const STAND_IN: [u8; 6] = [0xba, 0x79, 0x27, 0xa3, 0x09, 0xfe];

/// The onion key of every relay in a map. Nobody has its secret, so a router that asks for no proof gets no
/// circuit. With zeros, anyone could answer it.
const NO_KEY: PublicKey = PublicKey(*b"no key: ask this relay for proof");
/// A stand-in ends with a rank of so many bits.
const RANK_BITS: u32 = 24;
/// Room for lent entries is made for so many at a time. Until then it takes a byte for each.
const SHELF_ENTRIES: usize = 16;

/// A document's header and entries, without what relays prove themselves.
///
/// Caches are whole. A relay [lacks its keys](LeanEntry::lacks_keys), and has a *stand-in* id, made of its address.
/// Relays are held packed, and are read through [`entries`](Self::entries). See `journal/speed/a-packed-map.md`.
///
/// *Map order* is by IPv4 address and port, then by IPv6 address and port, then by true id. An absent address comes
/// first. An entry's index in that order is its *position*. Cloning is cheap.
#[derive(Clone)]
pub struct Map(Arc<Packed>);

struct Packed {
    body: Arc<LeanBody>,
    table: Table,
    /// Each family's name, by its number in the table.
    families: Vec<Option<Fingerprint>>,
    lent: Vec<OnceLock<Box<Shelf>>>,
}

type Shelf = [OnceLock<LeanEntry>; SHELF_ENTRIES];

impl Map {
    /// That of a whole list.
    pub fn of(list: &LeanBody) -> Self {
        Self::arrange(list.map_header(), Table::of(&list.entries))
    }

    /// From a [header](crate::Body::map_header) and entries, as a [`MapBuilder`] takes them.
    pub fn new(header: LeanBody, entries: Vec<LeanEntry>) -> Result<Self, MapError> {
        let mut map = MapBuilder::new(entries.len());
        entries.into_iter().for_each(|entry| map.push(&entry));
        map.finish(header)
    }

    fn checked(header: LeanBody, table: Table) -> Result<Self, MapError> {
        if table.rows.len() > MAX_ENTRIES {
            return Err(MapError::TooLarge);
        }
        if !table.rows.is_sorted_by_key(|row| address_number(row.ipv4)) {
            return Err(MapError::Order);
        }
        let map = Self::arrange(header, table);
        let caches = &map.body().entries;
        let is_distinct = caches.is_sorted_by(|a, b| a.id < b.id)
            && (caches.iter()).all(|cache| map.position_of_relay(cache.id).is_none());
        is_distinct.then_some(map).ok_or(MapError::RepeatedId)
    }

    fn arrange(mut body: LeanBody, mut table: Table) -> Self {
        let families = table.name_families();
        body.entries = (table.caches.iter().map(|cache| cache.entry.clone())).collect();
        body.entries.sort_unstable_by_key(|entry| entry.id);
        Self(Arc::new(Packed {
            body: Arc::new(body),
            lent: vec![OnceLock::new(); table.rows.len().div_ceil(SHELF_ENTRIES)],
            table,
            families,
        }))
    }

    /// Its header, and its caches in order of id. It has no relays.
    pub fn body(&self) -> &Arc<LeanBody> {
        &self.0.body
    }

    /// The position of the entry that has this id here, where its [`KeyProof`](super::KeyProof) must hold.
    pub fn position(&self, id: Fingerprint) -> Option<usize> {
        self.position_of_relay(id).or_else(|| {
            let (cache, mut all) = (self.body().find(id)?, self.0.table.caches.iter());
            Some(all.find(|it| it.entry.is_shared_with(cache))?.position)
        })
    }

    fn position_of_relay(&self, id: Fingerprint) -> Option<usize> {
        let rest = u128::from_be_bytes(id.0) & u128::MAX >> (8 * STAND_IN.len());
        let first = self.0.table.first_at((rest >> RANK_BITS) as u64);
        let position = first + (rest % (1 << RANK_BITS)) as usize;
        let is_relay = position < self.count() && self.view(position).role == Role::Relay;
        (is_relay && self.0.table.id(position) == id).then_some(position)
    }

    /// The relays whose [first address](LeanEntry::address) is this one.
    pub fn relays_at(&self, address: SocketAddr) -> impl Iterator<Item = &LeanEntry> {
        let ipv4 = match address {
            SocketAddr::V4(address) => Some(address),
            SocketAddr::V6(_) => None,
        };
        let is_at = move |entry: EntryView<'_>| {
            entry.role == Role::Relay
                && (ipv4.is_some() || entry.ipv6.map(SocketAddr::V6) == Some(address))
        };
        (self.0.table.first_at(address_number(ipv4))..self.count())
            .take_while(move |position| self.view(*position).ipv4 == ipv4)
            .filter(move |position| is_at(self.view(*position)))
            .map(|position| self.lend(position))
    }

    /// The SHA-256 of its bytes.
    pub fn hash(&self) -> Hash256 {
        self.0.table.hash()
    }

    #[inline]
    pub(crate) fn count(&self) -> usize {
        self.0.table.rows.len()
    }

    #[inline(always)]
    pub(crate) fn view(&self, position: usize) -> EntryView<'_> {
        let table = &self.0.table;
        if let Some(cache) = table.cache_at(position) {
            return EntryView::of(cache);
        }
        let row = &table.rows[position];
        let traits = table.traits_of(row);
        EntryView {
            role: Role::Relay,
            flags: traits.flags,
            weight: row.weight,
            ipv4: row.ipv4,
            ipv6: table.ipv6_of(row),
            family: &self.0.families[row.family as usize],
            version: &traits.version,
            policy: &traits.policy,
            extension: &traits.words,
        }
    }

    fn unpack_all(&self) -> impl Iterator<Item = LeanEntry> {
        (0..self.count()).map(|position| self.unpack(position))
    }

    pub(crate) fn unpack(&self, position: usize) -> LeanEntry {
        if let Some(cache) = self.0.table.cache_at(position) {
            return cache.clone();
        }
        let relay = self.view(position);
        let fields = LeanFields {
            id: self.0.table.id(position),
            onion_key: NO_KEY,
            ipv4: relay.ipv4,
            ipv6: relay.ipv6,
            version: relay.version.clone(),
            policy: relay.policy.clone(),
            family: *relay.family,
            extension: relay.extension.clone(),
        };
        LeanEntry::new(relay.role, relay.flags, relay.weight, fields)
    }

    pub(crate) fn lend(&self, position: usize) -> &LeanEntry {
        let shelf = self.0.lent[position / SHELF_ENTRIES].get_or_init(Box::default);
        shelf[position % SHELF_ENTRIES].get_or_init(|| self.unpack(position))
    }
}

impl PartialEq for Map {
    fn eq(&self, other: &Self) -> bool {
        self.body() == other.body() && self.unpack_all().eq(other.unpack_all())
    }
}

impl Eq for Map {}

impl fmt::Debug for Map {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entries = self.unpack_all();
        f.debug_list().entry(self.body()).entries(entries).finish()
    }
}

impl LeanEntry {
    /// Whether this is a relay of a [`Map`]. Its onion key is then nobody's, and its id is a stand-in that means
    /// nothing outside that one document. Its [`KeyProof`](super::KeyProof) has both.
    pub fn lacks_keys(&self) -> bool {
        self.role == Role::Relay && self.id.is_stand_in() && self.onion_key == NO_KEY
    }
}

impl Fingerprint {
    /// Whether it has the form of the ids that a [`Map`] gives its relays.
    pub fn is_stand_in(self) -> bool {
        self.0.starts_with(&STAND_IN)
    }

    /// The IPv4 address that a stand-in is made of. Unlike its rank, that means the same in every map.
    pub fn stand_in_address(self) -> Option<SocketAddrV4> {
        let number = (u128::from_be_bytes(self.0) >> RANK_BITS) as u64;
        let ip = std::net::Ipv4Addr::from_bits((number >> 16) as u32);
        (self.is_stand_in() && number >> 48 & 1 == 1).then(|| SocketAddrV4::new(ip, number as u16))
    }
}

/// `rank` counts the earlier entries with the same IPv4 address and port, or with none.
fn stand_in(ipv4: Option<SocketAddrV4>, rank: usize) -> Fingerprint {
    let number = u128::from(address_number(ipv4)) << RANK_BITS | rank as u128;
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
pub(crate) fn order(entries: &[LeanEntry]) -> Vec<usize> {
    order_by(LeanEntry::walk(entries).map(|entry| entry.ipv4), entries)
}

/// The same for one who has their IPv4 `addresses` at hand, and so need hardly read the entries.
fn order_by(
    addresses: impl Iterator<Item = Option<SocketAddrV4>>,
    entries: &[LeanEntry],
) -> Vec<usize> {
    let numbers = addresses.map(address_number);
    let mut order: Vec<_> = numbers.zip(0usize..).collect();
    // The IPv4 address and its port nearly always decide.
    order.sort_unstable_by_key(|(ipv4, _)| *ipv4);
    for tied in order.chunk_by_mut(|a, b| a.0 == b.0) {
        tied.sort_unstable_by_key(|&(_, index)| {
            let ipv6 = entries[index].ipv6;
            (ipv6.map(|it| (it.ip().to_bits(), it.port())), index)
        });
    }
    order.into_iter().map(|(_, index)| index).collect()
}
