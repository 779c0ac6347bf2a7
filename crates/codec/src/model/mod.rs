//! A model for each field of an entry. Each codes a value given that of an entry which it is probably like.

pub(crate) mod flags;
mod ipv4;
mod ipv6;
pub(crate) mod nickname;
mod policy;
pub(crate) mod shared;
pub(crate) mod weight;

use std::net::{Ipv4Addr, SocketAddrV4};

use lanternway_format::{
    Entries, ExitPolicy, Extension, Fingerprint, Flags, Form, LeanEntry, PublicKey, Role, Word,
};

use self::shared::Shared;
use crate::{
    DecodeError,
    adaptive::{Bit, Number},
    coder::{Coder, Rehearsal},
    families,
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
    /// Their operator, by all appearance.
    Operator,
    /// Their operator, and they are neighbours.
    OperatorAndNeighbour,
    OperatorAndHost,
    /// It is the same entry in the base.
    Itself,
}

impl Likeness {
    pub(crate) const COUNT: usize = 8;

    pub(crate) fn of_addresses(a: Option<Ipv4Addr>, b: Option<SocketAddrV4>) -> Self {
        match a
            .zip(b)
            .map(|(a, b)| (a.to_bits() ^ b.ip().to_bits()).leading_zeros())
        {
            Some(32) => Self::Host,
            Some(24..) => Self::Subnet,
            Some(16..) => Self::Provider,
            _ => Self::Nothing,
        }
    }

    pub(crate) fn with_one_operator(self) -> Self {
        match self {
            Self::Nothing | Self::Provider | Self::Subnet => Self::OperatorAndNeighbour,
            Self::Host => Self::OperatorAndHost,
            other => other,
        }
    }
}

/// The models of all fields, which changed entries and newcomers share.
pub(crate) struct Fields<'a> {
    pub(crate) form: Form,
    pub(crate) base: Entries<'a>,
    pub(crate) flags: flags::Model,
    pub(crate) ipv4: ipv4::Model,
    pub(crate) ipv6: ipv6::Model,
    pub(crate) weight: weight::Model,
    version: Shared<'a, Word>,
    policy: Shared<'a, ExitPolicy>,
    family: Shared<'a, Option<Fingerprint>>,
    extension: Shared<'a, Extension>,
    policies: policy::Model,
    has_family: Bit,
    new_families: usize,
    extension_length: Number,
    is_cache: Bit,
    has_onion_key: [Bit; 2],
}

impl<'a> Fields<'a> {
    /// Models that have seen nothing.
    pub(crate) fn new(base: &'a [LeanEntry]) -> Self {
        Self::after(Entries::List(base))
    }

    pub(crate) fn after(base: Entries<'a>) -> Self {
        let form = match base {
            Entries::List(_) => Form::List,
            Entries::Map(_) => Form::Map,
        };
        let mut family = Shared::with_base(base, |base, index| base.view(index).family);
        family.holders_id = |name| *name;
        Self {
            form,
            base,
            flags: flags::Model::new(),
            ipv4: ipv4::Model::new(),
            ipv6: ipv6::Model::new(),
            weight: weight::Model::new(),
            version: Shared::with_base(base, |base, index| base.view(index).version),
            policy: Shared::with_base(base, |base, index| base.view(index).policy),
            family,
            extension: Shared::with_base(base, |base, index| base.view(index).extension),
            policies: policy::Model::new(form),
            has_family: Bit::NEW,
            new_families: 0,
            extension_length: Number::NEW,
            is_cache: Bit::NEW,
            has_onion_key: [Bit::NEW; 2],
        }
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

    #[inline]
    pub(crate) fn code_version(
        &mut self,
        coder: &mut impl Coder,
        likeness: Likeness,
        like: &Word,
        new: &Word,
    ) -> Result<Word, DecodeError> {
        self.version
            .code(coder, (likeness, false), like, new, shared::code_word)
    }

    /// The context says also whether just one of the two entries is an exit.
    #[inline]
    pub(crate) fn code_policy<C: Coder>(
        &mut self,
        coder: &mut C,
        context: (Likeness, bool),
        like: &ExitPolicy,
        new: &ExitPolicy,
    ) -> Result<ExitPolicy, DecodeError> {
        // A list's text repeats the policy at each use. A map's entries share it.
        let mut counts = self.form == Form::List;
        let spell = |coder: &mut C, policy: &ExitPolicy| {
            counts = true;
            self.policies.code(coder, policy)
        };
        let policy = self.policy.code(coder, context, like, new, spell)?;
        if counts {
            coder.spend(policy.as_str().len())?;
        }
        Ok(policy)
    }

    #[inline]
    pub(crate) fn code_family<C: Coder>(
        &mut self,
        coder: &mut C,
        likeness: Likeness,
        like: Option<Fingerprint>,
        new: Option<Fingerprint>,
    ) -> Result<Option<Fingerprint>, DecodeError> {
        // Each end makes up its own name for a new family, since only which entries share it matters.
        let spell = |coder: &mut C, family: &Option<Fingerprint>| {
            self.new_families += 1;
            let present = self.has_family.code(coder, family.is_some());
            Ok(if C::ENCODING {
                *family
            } else {
                present.then(|| families::made_up(self.new_families))
            })
        };
        self.family
            .code(coder, (likeness, like.is_some()), &like, &new, spell)
    }

    /// `flags` are the entry's own.
    pub(crate) fn code_extension<C: Coder>(
        &mut self,
        coder: &mut C,
        likeness: Likeness,
        flags: Flags,
        like: &Extension,
        new: &Extension,
    ) -> Result<Extension, DecodeError> {
        let spell = |coder: &mut C, extension: &Extension| {
            Ok(self
                .extension_length
                .code_text(coder, extension.as_str())?
                .parse()?)
        };
        let extension = self
            .extension
            .code(coder, (likeness, false), like, new, spell)?;
        coder.spend(extension.as_str().len())?;
        check_flags(flags, &extension)?;
        Ok(extension)
    }

    /// Lets the model of new policies learn the ports of a known one.
    pub(crate) fn rehearse_spelling(&mut self, policy: &ExitPolicy) -> Result<(), DecodeError> {
        // Most relays are no exits, and a map's model would learn from them that policies name no ports.
        if self.form == Form::Map && !policy.allows_any() {
            return Ok(());
        }
        self.policies.code(&mut Rehearsal, policy).map(drop)
    }
}

/// Where an entry has an unknown flag, its text shows the extension's list. Other flags beside that would be unsigned.
pub(crate) fn check_flags(flags: Flags, extension: &Extension) -> Result<(), DecodeError> {
    if extension
        .known_flags()
        .is_some_and(|spelled| spelled != flags)
    {
        return Err(DecodeError::Invalid("list of flags"));
    }
    Ok(())
}
