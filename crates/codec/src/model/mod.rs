//! A model for each field of an entry. Each codes a value given that of an entry which it is probably like.

pub(crate) mod flags;
mod ipv4;
mod ipv6;
pub(crate) mod nickname;
mod shared;
pub(crate) mod weight;

use std::net::Ipv4Addr;

use lanternway_format::{Entry, ExitPolicy, MAX_DOCUMENT_BYTES, Profile, PublicKey, Role, Word};

use self::shared::{Policies, Shared};
use crate::{
    DecodeError,
    adaptive::{Bit, Number},
    coder::Coder,
};

/// What an entry is known to have in common with the one that predicts it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Likeness {
    Nothing,
    /// The first 16 bits of the IPv4 address.
    Provider,
    /// The first 24.
    Subnet,
    /// All 32.
    Host,
    /// The start of the nickname.
    Namesake,
    /// The start of the nickname, and they are neighbours.
    NameAndNeighbour,
    NameAndHost,
    /// It is the same entry in the base.
    Itself,
}

impl Likeness {
    pub(crate) const COUNT: usize = 8;

    pub(crate) fn of_addresses(a: Option<Ipv4Addr>, b: Option<Ipv4Addr>) -> Self {
        match a
            .zip(b)
            .map(|(a, b)| (a.to_bits() ^ b.to_bits()).leading_zeros())
        {
            Some(32) => Self::Host,
            Some(24..) => Self::Subnet,
            Some(16..) => Self::Provider,
            _ => Self::Nothing,
        }
    }

    pub(crate) fn with_like_name(self) -> Self {
        match self {
            Self::Nothing | Self::Provider | Self::Subnet => Self::NameAndNeighbour,
            Self::Host => Self::NameAndHost,
            other => other,
        }
    }
}

/// The models of all fields, which changed entries and newcomers share.
pub(crate) struct Fields<'a> {
    pub(crate) flags: flags::Model,
    pub(crate) ipv4: ipv4::Model,
    pub(crate) ipv6: ipv6::Model,
    pub(crate) nickname: nickname::Model,
    pub(crate) weight: weight::Model,
    version: Shared<'a, Word>,
    policy: Shared<'a, ExitPolicy>,
    family: Shared<'a, Option<PublicKey>>,
    policies: Policies,
    /// Policies are the only long field, so their total refuses a delta that is too large long before it is written out.
    policy_bytes: usize,
    has_family: Bit,
    is_cache: Bit,
    has_onion_key: [Bit; 2],
    height: u64,
    is_idle: [Bit; 2],
    idle_is_same: Bit,
    idle_age: Number,
}

impl<'a> Fields<'a> {
    /// Models that have seen nothing, for the document at this height.
    pub(crate) fn new(base: &'a [Entry], height: u64) -> Self {
        Self {
            flags: flags::Model::new(),
            ipv4: ipv4::Model::new(),
            ipv6: ipv6::Model::new(),
            nickname: nickname::Model::new(),
            weight: weight::Model::new(),
            version: Shared::new(base, |profile| &profile.version),
            policy: Shared::new(base, |profile| &profile.policy),
            family: Shared::new(base, |profile| &profile.family),
            policies: Policies::new(),
            policy_bytes: 0,
            has_family: Bit::NEW,
            is_cache: Bit::NEW,
            has_onion_key: [Bit::NEW; 2],
            height,
            is_idle: [Bit::NEW; 2],
            idle_is_same: Bit::NEW,
            idle_age: Number::NEW,
        }
    }

    pub(crate) fn height(&self) -> u64 {
        self.height
    }

    pub(crate) fn code_role(&mut self, coder: &mut impl Coder, role: Role) -> Role {
        if self.is_cache.code(coder, role == Role::Cache) {
            Role::Cache
        } else {
            Role::Relay
        }
    }

    pub(crate) fn code_onion_key(
        &mut self,
        coder: &mut impl Coder,
        role: Role,
        key: &PublicKey,
    ) -> PublicKey {
        let present = self.has_onion_key[usize::from(role == Role::Cache)]
            .code(coder, *key != PublicKey::default());
        if present {
            PublicKey(coder.raw(&key.0))
        } else {
            PublicKey::default()
        }
    }

    pub(crate) fn code_idle(
        &mut self,
        coder: &mut impl Coder,
        running: bool,
        old: Option<u64>,
        new: Option<u64>,
    ) -> Option<u64> {
        if !self.is_idle[usize::from(running)].code(coder, new.is_some()) {
            return None;
        }
        if old.is_some() && self.idle_is_same.code(coder, new == old) {
            return old;
        }
        let age = self
            .idle_age
            .code(coder, self.height.wrapping_sub(new.unwrap_or(0)));
        Some(self.height.wrapping_sub(age))
    }

    /// Codes the version, policy and family. `other_kind` says that just one of the two entries is an exit.
    pub(crate) fn code_shared<C: Coder>(
        &mut self,
        coder: &mut C,
        likeness: Likeness,
        other_kind: bool,
        like: &Profile,
        new: &Profile,
    ) -> Result<(Word, ExitPolicy, Option<PublicKey>), DecodeError> {
        let version = self
            .version
            .code(coder, likeness, false, like, new, shared::code_word)?;
        let spell = |coder: &mut C, policy: &ExitPolicy| self.policies.code(coder, policy);
        let policy = self
            .policy
            .code(coder, likeness, other_kind, like, new, spell)?;
        let spell = |coder: &mut C, family: &Option<PublicKey>| {
            let present = self.has_family.code(coder, family.is_some());
            Ok(present.then(|| PublicKey(coder.raw(&family.unwrap_or_default().0))))
        };
        let family = self
            .family
            .code(coder, likeness, like.family.is_some(), like, new, spell)?;
        self.policy_bytes += policy.as_str().len();
        if self.policy_bytes > MAX_DOCUMENT_BYTES {
            return Err(DecodeError::DocumentTooLarge);
        }
        Ok((version, policy, family))
    }
}
