//! Families' names on the wire.
//!
//! A document names a family after its first member, so one relay that joins or leaves can rename all the others. A
//! delta ignores that: each family keeps its name in the base, a new one gets a made-up name, and the decoder
//! [renames](LeanEntry::name_families) them all at the end.

use std::borrow::Cow;

use foldhash::{HashMap, HashSet};
use lanternway_format::{Fingerprint, LeanEntry};

/// A name for the `number`th new family. No key's maker can reach it, so no family of the base has it.
pub(crate) fn made_up(number: usize) -> Fingerprint {
    let mut name = *b"a new family....";
    name[12..].copy_from_slice(&(number as u32).to_be_bytes());
    Fingerprint(name)
}

/// The families of a list that have another name on the wire than their own. Few have.
pub(crate) struct Renaming(HashMap<Fingerprint, Fingerprint>);

impl Renaming {
    /// Names each family as most deltas want it: as a member's was in the base. It takes each member of a family in
    /// turn, as its family's name, and the name of the family that it had in the base.
    pub(crate) fn new(members: impl Iterator<Item = (Fingerprint, Option<Fingerprint>)>) -> Self {
        let (mut names, mut taken) = (HashMap::default(), HashSet::default());
        for (family, before) in members {
            let name = names.entry(family).or_insert(None);
            if name.is_none() {
                *name = before.filter(|before| taken.insert(*before));
            }
        }
        let numbered = names.into_iter().enumerate();
        let named = numbered.map(|(number, (own, name))| (own, name.unwrap_or(made_up(number))));
        Self(named.filter(|(own, name)| own != name).collect())
    }

    /// A family's name on the wire.
    #[inline]
    pub(crate) fn name(&self, family: Option<Fingerprint>) -> Option<Fingerprint> {
        family.map(|own| self.0.get(&own).copied().unwrap_or(own))
    }

    /// The entry, with that name for its family.
    #[inline]
    pub(crate) fn apply<'a>(&self, mut entry: Cow<'a, LeanEntry>) -> Cow<'a, LeanEntry> {
        if let Some(name) = entry.family.and_then(|family| self.0.get(&family)) {
            entry.to_mut().family = Some(*name);
        }
        entry
    }
}
