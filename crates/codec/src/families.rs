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
    /// Names each family of `new` as most deltas want it: as a member's was in the base.
    pub(crate) fn new(old: &[LeanEntry], new: &[LeanEntry]) -> Self {
        let (mut names, mut taken) = (HashMap::default(), HashSet::default());
        let mut old = LeanEntry::walk(old).peekable();
        for entry in LeanEntry::walk(new) {
            let Some(family) = entry.family else { continue };
            let name = names.entry(family).or_insert(None);
            if name.is_none() {
                while old.next_if(|old| old.id < entry.id).is_some() {}
                let listed = old.peek().filter(|old| old.id == entry.id);
                *name = (listed.and_then(|old| old.family)).filter(|before| taken.insert(*before));
            }
        }
        let numbered = names.into_iter().enumerate();
        let named = numbered.map(|(number, (own, name))| (own, name.unwrap_or(made_up(number))));
        Self(named.filter(|(own, name)| own != name).collect())
    }

    /// The entry, with its family's name on the wire.
    #[inline]
    pub(crate) fn apply<'a>(&self, entry: &'a LeanEntry) -> Cow<'a, LeanEntry> {
        let mut entry = Cow::Borrowed(entry);
        if let Some(name) = entry.family.and_then(|family| self.0.get(&family)) {
            entry.to_mut().family = Some(*name);
        }
        entry
    }
}
