//! The entries of a snapshot of version 1. They come in order of address, each described by how it differs from its
//! neighbour before it, or from a *namesake* further back. This encoder names no namesakes.

use std::net::SocketAddrV6;

use lanternway_format::{
    Entry, Flags, Height, MAX_ENTRIES, Nickname, Profile, PublicKey, Role, Standing,
};

use crate::{
    DecodeError,
    adaptive::{Bit, Number},
    coder::Coder,
    limits::ENTRY_BYTES,
    model::{Fields, Likeness, flags, nickname, shared::Shared},
    newcomers::place,
};

/// Nicknames that start with this many equal characters probably have one operator.
const ALIKE_CHARACTERS: usize = 3;

pub(super) fn code<C: Coder>(
    coder: &mut C,
    height: Height,
    entries: &[Entry],
) -> Result<Vec<Entry>, DecodeError> {
    let mut wanted: Vec<_> = entries.iter().collect();
    wanted.sort_by_key(|entry| (place(entry.profile.ipv4), entry.profile.address()));
    let count = Number::NEW.clone().code(coder, wanted.len() as u64);
    if count > MAX_ENTRIES as u64 {
        return Err(DecodeError::DocumentTooLarge);
    }
    // An entry of this format holds its annex too.
    coder.spend(count as usize * 2 * ENTRY_BYTES)?;
    let (mut model, blank, mut coded) = (Model::new(height), blank(), Vec::new());
    for index in 0..count as usize {
        let entry = model.code(
            coder,
            &coded,
            &blank,
            wanted.get(index).copied().unwrap_or(&blank),
        )?;
        coder.check()?;
        coded.push(entry);
    }
    coded.sort_by_cached_key(|entry| entry.profile.identity);
    if !coded.is_sorted_by(|a, b| a.profile.identity < b.profile.identity) {
        return Err(DecodeError::Invalid("second entry with one identity"));
    }
    Ok(coded)
}

struct Model {
    height: Height,
    fields: Fields<'static>,
    nickname: nickname::Model,
    family: Shared<'static, Option<PublicKey>>,
    last_ipv6: Option<SocketAddrV6>,
    has_namesake: [Bit; Likeness::COUNT],
    namesake_distance: Number,
    is_usual: Bit,
    has_family: Bit,
    revision: Number,
    is_idle: [Bit; 2],
    idle_age: Number,
}

impl Model {
    fn new(height: Height) -> Self {
        Self {
            height,
            fields: Fields::new(&[]),
            nickname: nickname::Model::new(),
            family: Shared::new(),
            last_ipv6: None,
            has_namesake: [Bit::NEW; Likeness::COUNT],
            namesake_distance: Number::NEW,
            is_usual: Bit::NEW,
            has_family: Bit::NEW,
            revision: Number::NEW,
            is_idle: [Bit::NEW; 2],
            idle_age: Number::NEW,
        }
    }

    fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        coded: &[Entry],
        blank: &Entry,
        entry: &Entry,
    ) -> Result<Entry, DecodeError> {
        let (mut like, wanted) = (coded.last().unwrap_or(blank), &entry.profile);
        self.last_ipv6 = like.profile.ipv6.or(self.last_ipv6);
        let ip = self
            .fields
            .ipv4
            .code_ip(coder, like.profile.ipv4, wanted.ipv4);
        let mut likeness = Likeness::of_addresses(ip, like.profile.ipv4);
        if self.has_namesake[likeness as usize].code(coder, false) {
            let distance = self.namesake_distance.code(coder, 0);
            like = coded
                .iter()
                .nth_back(distance as usize)
                .ok_or(DecodeError::Invalid("namesake"))?;
            likeness = Likeness::Operator;
        }
        let (like_line, like) = ((like.flags, like.weight), &like.profile);
        let nickname = self
            .nickname
            .code(coder, likeness, &like.nickname, &wanted.nickname)?;
        let start = |nickname: &Nickname| {
            nickname
                .as_bytes()
                .first_chunk::<ALIKE_CHARACTERS>()
                .copied()
        };
        if start(&nickname).is_some_and(|own| Some(own) == start(&like.nickname)) {
            likeness = likeness.with_one_operator();
        }

        let fields = &mut self.fields;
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
            .code_port(coder, ip, likeness, like.ipv4, wanted.ipv4);
        let guesses = [self.last_ipv6, like.ipv6.or(self.last_ipv6)];
        let ipv6 = fields
            .ipv6
            .code(coder, likeness, ipv4, like.ipv6, guesses, wanted.ipv6);
        let flags = fields
            .flags
            .code(coder, likeness, usual, like_line.0, entry.flags);
        let weight = fields
            .weight
            .code(coder, likeness, like_line, flags, entry.weight);
        let other_kind = (flags ^ like_line.0).contains(Flags::EXIT);
        let version = fields.code_version(coder, likeness, &like.version, &wanted.version)?;
        let policy =
            fields.code_policy(coder, (likeness, other_kind), &like.policy, &wanted.policy)?;
        let spell = |coder: &mut C, family: &Option<PublicKey>| {
            let present = self.has_family.code(coder, family.is_some());
            Ok(present.then(|| PublicKey(coder.raw(&family.unwrap_or_default().0))))
        };
        let context = (likeness, like.family.is_some());
        let family = self
            .family
            .code(coder, context, &like.family, &wanted.family, spell)?;
        let revision = self.revision.code(coder, wanted.revision.into()) as u32;
        let idle_since = if usual {
            None
        } else {
            self.code_idle(coder, flags, entry.idle_since)
        };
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
            extras: Default::default(),
        };
        Ok(Entry {
            flags,
            weight,
            idle_since,
            ..Entry::new(profile)
        })
    }

    fn code_idle(
        &mut self,
        coder: &mut impl Coder,
        flags: Flags,
        since: Option<Height>,
    ) -> Option<Height> {
        let is_idle = &mut self.is_idle[usize::from(flags.contains(Flags::RUNNING))];
        is_idle.code(coder, since.is_some()).then(|| {
            let age = self.height.0.wrapping_sub(since.unwrap_or_default().0);
            Height(self.height.0.wrapping_sub(self.idle_age.code(coder, age)))
        })
    }
}

fn is_usual(entry: &Entry) -> bool {
    entry.profile.role == Role::Relay
        && entry.profile.onion_key != PublicKey::default()
        && flags::are_usual(entry.flags)
        && entry.idle_since.is_none()
}

fn blank() -> Entry {
    crate::annex::blank().join(&crate::newcomers::blank())
}
