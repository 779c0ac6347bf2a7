//! Families' names on the wire.
//!
//! A document names a family after its first member, so one relay that joins or leaves can rename all the others. A
//! delta ignores that: each family keeps its name in the base, a new one gets a made-up name, and the decoder
//! [renames](LeanEntry::name_families) them all at the end.

use std::collections::{HashMap, HashSet};

use lanternway_format::{Fingerprint, LeanEntry};

/// A name for the `number`th new family. No key's maker can reach it, so no family of the base has it.
pub(crate) fn made_up(number: usize) -> Fingerprint {
    let mut name = *b"a new family....";
    name[12..].copy_from_slice(&(number as u32).to_be_bytes());
    Fingerprint(name)
}

/// Names each family of `new` as most deltas want it: as a member's was in the base.
pub(crate) fn name_as_in_base(old: &[LeanEntry], new: &mut [LeanEntry]) {
    let names = names_as_in_base(old, new);
    for family in new.iter_mut().filter_map(|entry| entry.family.as_mut()) {
        *family = names[family];
    }
}

/// That name for each family of `new`, by its own.
pub(crate) fn names_as_in_base(
    old: &[LeanEntry],
    new: &[LeanEntry],
) -> HashMap<Fingerprint, Fingerprint> {
    let (mut names, mut taken) = (HashMap::new(), HashSet::new());
    let mut old = old.iter().peekable();
    for entry in new {
        let passed = std::iter::from_fn(|| old.next_if(|old| old.id <= entry.id));
        if let Some(listed) = passed.last().filter(|old| old.id == entry.id)
            && let Some((family, before)) = entry.family.zip(listed.family)
            && !names.contains_key(&family)
            && taken.insert(before)
        {
            names.insert(family, before);
        }
    }
    for family in new.iter().filter_map(|entry| entry.family) {
        let unused = made_up(names.len());
        names.entry(family).or_insert(unused);
    }
    names
}
