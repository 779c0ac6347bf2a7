//! Entries that the base lacks. In a snapshot, that is all of them.
//!
//! They travel in order of address, which puts an operator's relays side by side. Each is described by how it differs
//! from its *neighbour*, the entry before it in that order, or from a *namesake* anywhere else.

use std::net::SocketAddrV6;

use lanternway_format::{Entry, ExitPolicy, Flags, Nickname, Profile, PublicKey, Role, Standing};

use crate::{
    DecodeError,
    adaptive::{Bit, Number},
    coder::Coder,
    model::{Fields, Likeness, flags, nickname::shared_prefix},
};

/// Nicknames that start with this many equal characters probably have one operator.
const ALIKE_CHARACTERS: usize = 3;

/// A namesake costs two bytes to name, so it must save this many characters.
const WORTHWHILE_CHARACTERS: usize = 4;

pub(crate) struct Newcomers<'a> {
    base: &'a [Entry],
    /// The base's entries as `place << 31 | index`, ascending.
    by_place: Vec<u64>,
    /// How many of `by_place` come before the last newcomer.
    passed: usize,
    coded: Vec<Entry>,
    /// The neighbour of a newcomer that has none, and what a decoder passes for the entry that it doesn't know yet.
    blank: Entry,
    last_ipv6: Option<SocketAddrV6>,
    namesakes: Namesakes,
    skip: Number,
    has_namesake: [Bit; Likeness::COUNT],
    namesake_is_old: Bit,
    namesake_distance: Number,
    is_usual: Bit,
    revision: Number,
}

impl<'a> Newcomers<'a> {
    pub(crate) fn new<C: Coder>(base: &'a [Entry], count: usize) -> Self {
        let base = if count == 0 { &[] } else { base };
        let mut by_place: Vec<u64> = base
            .iter()
            .zip(0..)
            .map(|(entry, index)| place(entry) << 31 | index)
            .collect();
        by_place.sort_unstable();
        let mut namesakes = Namesakes::new(if C::ENCODING { base.len() + count } else { 0 });
        if C::ENCODING {
            base.iter()
                .enumerate()
                .for_each(|(index, entry)| namesakes.insert(&entry.profile.nickname, index));
        }
        Self {
            base,
            by_place,
            passed: 0,
            coded: Vec::with_capacity(count),
            blank: blank(),
            last_ipv6: None,
            namesakes,
            skip: Number::NEW,
            has_namesake: [Bit::NEW; Likeness::COUNT],
            namesake_is_old: Bit::NEW,
            namesake_distance: Number::NEW,
            is_usual: Bit::NEW,
            revision: Number::NEW,
        }
    }

    pub(crate) fn into_entries(self) -> Vec<Entry> {
        self.coded
    }

    /// Codes the next newcomer, which only an encoder knows.
    pub(crate) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        fields: &mut Fields<'_>,
        entry: Option<&Entry>,
    ) -> Result<(), DecodeError> {
        let old_neighbour = self.code_old_neighbour(coder, entry)?;
        let neighbour = old_neighbour.or(self.coded.last()).unwrap_or(&self.blank);
        let entry = entry.unwrap_or(&self.blank);
        let wanted = &entry.profile;
        self.last_ipv6 = neighbour.profile.ipv6.or(self.last_ipv6);

        let ip = fields
            .ipv4
            .code_ip(coder, neighbour.profile.ipv4, wanted.ipv4);
        let mut likeness =
            Likeness::of_addresses(ip, neighbour.profile.ipv4.map(|address| *address.ip()));

        let known = |index: usize| {
            self.base
                .get(index)
                .or_else(|| self.coded.get(index - self.base.len()))
        };
        let found = if C::ENCODING {
            self.namesakes.best(&wanted.nickname, neighbour, known)
        } else {
            None
        };
        let mut like = neighbour;
        if self.has_namesake[likeness as usize].code(coder, found.is_some()) {
            let (found, old, total) = (
                found.unwrap_or(0),
                self.base.len(),
                self.base.len() + self.coded.len(),
            );
            let index = if old > 0 && self.namesake_is_old.code(coder, found < old) {
                Some(coder.index(old, found))
            } else {
                let distance = self
                    .namesake_distance
                    .code(coder, total.wrapping_sub(found + 1) as u64);
                (total as u64)
                    .checked_sub(distance.saturating_add(1))
                    .map(|index| index as usize)
            };
            like = index
                .and_then(known)
                .ok_or(DecodeError::Invalid("namesake"))?;
            likeness = Likeness::Namesake;
        }
        let nickname =
            fields
                .nickname
                .code(coder, likeness, &like.profile.nickname, &wanted.nickname)?;
        let start = |nickname: &Nickname| {
            nickname
                .as_bytes()
                .first_chunk::<ALIKE_CHARACTERS>()
                .copied()
        };
        if start(&nickname).is_some_and(|own| Some(own) == start(&like.profile.nickname)) {
            likeness = likeness.with_like_name();
        }

        let usual = self.is_usual.code(coder, is_usual(entry));
        let role = if usual {
            Role::Relay
        } else {
            fields.code_role(coder, wanted.role)
        };
        let identity = PublicKey(coder.raw(&wanted.identity.0));
        let onion_key = if usual {
            PublicKey(coder.raw(&wanted.onion_key.0))
        } else {
            fields.code_onion_key(coder, role, &wanted.onion_key)
        };
        let ipv4 = fields
            .ipv4
            .code_port(coder, ip, likeness, like.profile.ipv4, wanted.ipv4);
        let guesses = [self.last_ipv6, like.profile.ipv6.or(self.last_ipv6)];
        let ipv6 = fields.ipv6.code(
            coder,
            likeness,
            ipv4,
            like.profile.ipv6,
            guesses,
            wanted.ipv6,
        );
        let flags = fields
            .flags
            .code(coder, likeness, usual, like.flags, entry.flags);
        let weight = fields
            .weight
            .code(coder, likeness, like, flags, entry.weight);
        let other_kind = (flags ^ like.flags).contains(Flags::EXIT);
        let (version, policy, family) =
            fields.code_shared(coder, likeness, other_kind, &like.profile, wanted)?;
        let revision = self.revision.code(coder, wanted.revision.into()) as u32;
        let idle_since = if usual {
            None
        } else {
            fields.code_idle(
                coder,
                flags.contains(Flags::RUNNING),
                None,
                entry.idle_since,
            )
        };
        coder.check()?;

        if C::ENCODING {
            self.namesakes
                .insert(&nickname, self.base.len() + self.coded.len());
        }
        let profile = Profile {
            role,
            identity,
            revision,
            nickname,
            onion_key,
            ipv4,
            ipv6,
            version,
            policy,
            family,
            probe_port: None,
            contact: None,
            standing: Standing::Active,
        };
        self.coded.push(Entry {
            flags,
            weight,
            idle_since,
            ..Entry::new(profile)
        });
        Ok(())
    }

    /// Codes how many of the base's entries lie between the last newcomer and this one, and returns the last of them.
    fn code_old_neighbour(
        &mut self,
        coder: &mut impl Coder,
        entry: Option<&Entry>,
    ) -> Result<Option<&'a Entry>, DecodeError> {
        let ahead = &self.by_place[self.passed..];
        if ahead.is_empty() {
            return Ok(None);
        }
        let skip = entry.map_or(0, |entry| {
            ahead.partition_point(|old| old >> 31 <= place(entry))
        });
        let skip = usize::try_from(self.skip.code(coder, skip as u64)).ok();
        let skipped = skip
            .and_then(|skip| ahead.get(..skip))
            .ok_or(DecodeError::Invalid("neighbour"))?;
        self.passed += skipped.len();
        Ok(skipped
            .last()
            .map(|old| &self.base[(old & ((1 << 31) - 1)) as usize]))
    }
}

/// An entry's place in the order of addresses: its IPv4 address, or after them all.
pub(crate) fn place(entry: &Entry) -> u64 {
    entry
        .profile
        .ipv4
        .map_or(1 << 32, |address| address.ip().to_bits().into())
}

/// Nearly all entries are usual, so one symbol saves decoding four.
fn is_usual(entry: &Entry) -> bool {
    entry.profile.role == Role::Relay
        && entry.profile.onion_key != PublicKey::default()
        && flags::are_usual(entry.flags)
        && entry.idle_since.is_none()
}

fn blank() -> Entry {
    let profile = Profile {
        role: Role::Relay,
        identity: PublicKey::default(),
        revision: 0,
        nickname: "0".parse().expect("a nickname"),
        onion_key: PublicKey::default(),
        ipv4: None,
        ipv6: None,
        version: "0".parse().expect("a word"),
        policy: ExitPolicy::reject_all(),
        family: None,
        probe_port: None,
        contact: None,
        standing: Standing::Active,
    };
    Entry {
        flags: Flags::empty(),
        weight: 0,
        ..Entry::new(profile)
    }
}

/// The encoder's index of nicknames by their first characters. A collision only loses a candidate, so no choice of
/// nicknames can slow it down.
struct Namesakes {
    slots: Vec<u32>,
}

impl Namesakes {
    const PREFIXES: [usize; 2] = [8, 4];

    fn new(entries: usize) -> Self {
        Self {
            slots: vec![u32::MAX; (entries * 8).next_power_of_two()],
        }
    }

    fn insert(&mut self, nickname: &Nickname, index: usize) {
        for slot in self.slots_of(nickname) {
            self.slots[slot] = index as u32;
        }
    }

    fn best<'e>(
        &self,
        nickname: &Nickname,
        neighbour: &Entry,
        known: impl Fn(usize) -> Option<&'e Entry>,
    ) -> Option<usize> {
        let shared = |entry: &Entry| shared_prefix(nickname, &entry.profile.nickname);
        let candidates = self
            .slots_of(nickname)
            .map(|slot| self.slots[slot] as usize);
        let (most, index) = candidates
            .into_iter()
            .filter_map(|index| Some((shared(known(index)?), index)))
            .max()?;
        (most >= shared(neighbour) + WORTHWHILE_CHARACTERS).then_some(index)
    }

    fn slots_of(&self, nickname: &Nickname) -> [usize; 2] {
        Self::PREFIXES.map(|length| {
            let prefix = nickname
                .as_bytes()
                .iter()
                .take(length)
                .fold(0, |word: u64, byte| word << 8 | u64::from(*byte));
            ((prefix ^ prefix >> 29).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize
                & (self.slots.len() - 1)
        })
    }
}
