//! Entries that the base lacks. In a snapshot, that is all of them.
//!
//! They travel in order of address, which puts an operator's relays side by side. Each is described by how it differs
//! from its *neighbour*, the entry before it in that order.

use std::borrow::Cow;
use std::net::{SocketAddrV4, SocketAddrV6};

use foldhash::{HashMap, HashMapExt as _};
use lanternway_format::{
    ExitPolicy, Extension, Fingerprint, Flags, Form, LeanEntry, LeanFields, PublicKey, Role,
};

use crate::{
    DecodeError,
    adaptive::{Bit, Number},
    coder::{Coder, Rehearsal},
    model::{Fields, Likeness, flags},
};

/// How many of the base's entries the models learn from.
const REHEARSED: u64 = 64;

pub(crate) struct Newcomers<'a> {
    base: &'a [LeanEntry],
    /// The base's entries as `place << 31 | index`, ascending.
    by_place: Vec<u64>,
    /// How many of `by_place` come before the last newcomer.
    passed: usize,
    coded: Vec<LeanEntry>,
    /// The neighbour of a newcomer that has none, and what a decoder passes for the entry that it doesn't know yet.
    blank: LeanEntry,
    skip: Number,
    model: Model,
}

impl<'a> Newcomers<'a> {
    pub(crate) fn new(base: &'a [LeanEntry], count: usize) -> Self {
        let base = if count == 0 { &[] } else { base };
        let by_place = LeanEntry::walk(base)
            .zip(0..)
            .map(|(entry, index)| place(entry.ipv4) << 31 | index)
            .collect();
        Self {
            base,
            by_place: sort_by_place(by_place),
            passed: 0,
            coded: Vec::with_capacity(count),
            blank: blank(),
            skip: Number::NEW,
            model: Model::new(),
        }
    }

    /// Lets the models learn from the base's first entries, which their ids make a fair sample. The few newcomers of
    /// one period would otherwise pay for teaching them.
    pub(crate) fn rehearse(&mut self, fields: &mut Fields<'_>) -> Result<(), DecodeError> {
        for (entry, index) in self.base.iter().zip(0..REHEARSED) {
            let before = self
                .by_place
                .partition_point(|other| *other < place(entry.ipv4) << 31 | index);
            let like = before.checked_sub(1).map_or(&self.blank, |before| {
                entry_at(self.base, self.by_place[before])
            });
            self.model.rehearse(fields, like, entry)?;
        }
        Ok(())
    }

    pub(crate) fn into_entries(self) -> Vec<LeanEntry> {
        self.coded
    }

    /// Codes the next newcomer, which only an encoder knows.
    pub(crate) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        fields: &mut Fields<'_>,
        wanted: Option<&LeanEntry>,
    ) -> Result<(), DecodeError> {
        let old_neighbour = self.code_old_neighbour(coder, wanted)?;
        let like = old_neighbour.or(self.coded.last()).unwrap_or(&self.blank);
        let wanted = wanted.unwrap_or(&self.blank);
        let entry = self.model.code(coder, fields, like, wanted)?;
        // An encoder needs only the last.
        if C::ENCODING {
            self.coded.clear();
        }
        self.coded.push(entry);
        Ok(())
    }

    /// Codes how many of the base's entries lie between the last newcomer and this one, and returns the last of them.
    fn code_old_neighbour(
        &mut self,
        coder: &mut impl Coder,
        entry: Option<&LeanEntry>,
    ) -> Result<Option<&'a LeanEntry>, DecodeError> {
        let ahead = &self.by_place[self.passed..];
        if ahead.is_empty() {
            return Ok(None);
        }
        let skip = entry.map_or(0, |entry| {
            ahead.partition_point(|old| old >> 31 <= place(entry.ipv4))
        });
        let skip = usize::try_from(self.skip.code(coder, skip as u64)).ok();
        let skipped = skip
            .and_then(|skip| ahead.get(..skip))
            .ok_or(DecodeError::Invalid("neighbour"))?;
        self.passed += skipped.len();
        Ok(skipped.last().map(|old| entry_at(self.base, *old)))
    }
}

/// The model of one newcomer.
pub(crate) struct Model {
    /// In a map, the last newcomer of each family.
    kin: HashMap<Fingerprint, LeanEntry>,
    last_ipv6: Option<SocketAddrV6>,
    is_usual: Bit,
}

impl Model {
    pub(crate) fn new() -> Self {
        Self {
            kin: HashMap::new(),
            last_ipv6: None,
            is_usual: Bit::NEW,
        }
    }

    /// Learns from an entry that both ends know.
    pub(crate) fn rehearse(
        &mut self,
        fields: &mut Fields<'_>,
        like: &LeanEntry,
        entry: &LeanEntry,
    ) -> Result<(), DecodeError> {
        self.code(&mut Rehearsal, fields, like, entry)?;
        fields.rehearse_spelling(&entry.policy)
    }

    #[inline]
    pub(crate) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        fields: &mut Fields<'_>,
        like: &LeanEntry,
        wanted: &LeanEntry,
    ) -> Result<LeanEntry, DecodeError> {
        self.last_ipv6 = like.ipv6.or(self.last_ipv6);

        let ip = fields.ipv4.code_ip(coder, like.ipv4, wanted.ipv4);
        let mut likeness = Likeness::of_addresses(ip, like.ipv4);
        let family = fields.code_family(coder, likeness, like.family, wanted.family)?;
        let kin_of = family.filter(|_| fields.form == Form::Map);
        let is_like = family.is_some() && family == like.family;
        let kin = kin_of.filter(|_| !is_like).and_then(|name| {
            // A family of the base is named after its first member.
            let first = || Some(fields.base.read(fields.base.index_of(name)?));
            self.kin.get(&name).map(Cow::Borrowed).or_else(first)
        });
        let (mut like, mut known_ipv6) = (like, [self.last_ipv6; 2]);
        if is_like {
            likeness = likeness.with_one_operator();
        } else if let Some(kin) = kin.as_deref() {
            (like, likeness, known_ipv6[1]) =
                (kin, Likeness::Operator, kin.ipv6.or(self.last_ipv6));
        }
        let usual = self.is_usual.code(coder, is_usual(fields.form, wanted));
        let role = if usual {
            Role::Relay
        } else {
            fields.code_role(coder, wanted.role)
        };
        let (id, onion_key) = if (fields.form, role) == (Form::Map, Role::Relay) {
            Default::default()
        } else {
            let id = Fingerprint(coder.raw(&wanted.id.0));
            match usual {
                true => (id, PublicKey(coder.raw(&wanted.onion_key.0))),
                false => (id, fields.code_onion_key(coder, role, &wanted.onion_key)),
            }
        };
        let ipv4 = fields
            .ipv4
            .code_port(coder, ip, likeness, like.ipv4, wanted.ipv4);
        let ipv6 = fields
            .ipv6
            .code(coder, likeness, ipv4, like.ipv6, known_ipv6, wanted.ipv6);
        let flags = fields
            .flags
            .code(coder, likeness, usual, like.flags, wanted.flags);
        let weight = fields.weight.code(
            coder,
            likeness,
            (like.flags, like.weight),
            flags,
            wanted.weight,
        );
        let other_kind = (flags ^ like.flags).contains(Flags::EXIT);
        let version = fields.code_version(coder, likeness, &like.version, &wanted.version)?;
        let policy =
            fields.code_policy(coder, (likeness, other_kind), &like.policy, &wanted.policy)?;
        let extension = if usual {
            Extension::default()
        } else {
            fields.code_extension(coder, likeness, flags, &like.extension, &wanted.extension)?
        };
        coder.check()?;
        let own = LeanFields {
            id,
            onion_key,
            ipv4,
            ipv6,
            version,
            policy,
            family,
            extension,
        };
        let entry = LeanEntry::new(role, flags, weight, own);
        if let Some(name) = kin_of {
            self.kin.insert(name, entry.clone());
        }
        Ok(entry)
    }
}

/// A radix sort, which takes a third of the time of the standard one. It is stable, so the indices
/// stay in order.
fn sort_by_place(mut placed: Vec<u64>) -> Vec<u64> {
    const DIGIT_BITS: usize = 11;
    let mut sorted = vec![0; placed.len()];
    for shift in (31..64).step_by(DIGIT_BITS) {
        let digit = |key: u64| (key >> shift) as usize % (1 << DIGIT_BITS);
        let mut ends = [0u32; 1 << DIGIT_BITS];
        placed.iter().for_each(|key| ends[digit(*key)] += 1);
        let mut sum = 0;
        for end in &mut ends {
            sum += *end;
            *end = sum;
        }
        for key in placed.iter().rev() {
            ends[digit(*key)] -= 1;
            sorted[ends[digit(*key)] as usize] = *key;
        }
        std::mem::swap(&mut placed, &mut sorted);
    }
    placed
}

fn entry_at(base: &[LeanEntry], placed: u64) -> &LeanEntry {
    &base[(placed & ((1 << 31) - 1)) as usize]
}

/// An entry's place in the order of addresses: its IPv4 address, or after them all.
pub(crate) fn place(ipv4: Option<SocketAddrV4>) -> u64 {
    ipv4.map_or(1 << 32, |address| address.ip().to_bits().into())
}

/// Nearly all entries are usual, so one symbol saves decoding four.
fn is_usual(form: Form, entry: &LeanEntry) -> bool {
    entry.role == Role::Relay
        && (form == Form::Map || entry.onion_key != PublicKey::default())
        && flags::are_usual(entry.flags)
        && entry.extension == Extension::default()
}

pub(crate) fn blank() -> LeanEntry {
    let fields = LeanFields {
        id: Fingerprint::default(),
        onion_key: PublicKey::default(),
        ipv4: None,
        ipv6: None,
        version: "0".parse().expect("a word"),
        policy: ExitPolicy::reject_all(),
        family: None,
        extension: Extension::default(),
    };
    LeanEntry::new(Role::Relay, Flags::empty(), 0, fields)
}
