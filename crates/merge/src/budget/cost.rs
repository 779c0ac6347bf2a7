//! What an entry costs clients, in bytes of a delta or a snapshot.
//!
//! The figures are upper estimates of what the codec spends on values that can't be guessed. They
//! are part of the merge's rules, so they don't follow the codec from one version to the next.

use std::{
    collections::{BTreeSet, HashMap},
    net::IpAddr,
    ops::Deref,
};

use lanternway_format::{
    Allowance, Entry, ExitPolicy, Extras, Fingerprint, Profile, Word,
    admission::{
        Prefix,
        params::{ALLOWANCE_BYTES, ALLOWANCE_DOCUMENTS, Rules},
    },
};

/// An id, an onion key, a weight, flags, and a reference to each shared value.
const ENTRY_BYTES: u32 = 16 + 32 + 8;
const KEY_BYTES: u32 = 32;
const IPV4_BYTES: u32 = 6;
pub(crate) const IPV6_BYTES: u32 = 18;
/// Saying which entry has changed.
const POSITION_BYTES: u32 = 2;
/// Any upload can move a weight or a flag.
const LEAST_CHANGE_BYTES: u32 = POSITION_BYTES + 1;
/// Naming a value that the list already holds.
const REFERENCE_BYTES: u32 = 2;

/// A value that is spelled out once, however many entries have it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Shared {
    Policy(ExitPolicy),
    Version(Word),
    Family(Option<Fingerprint>),
    Extras(Extras),
}

impl Shared {
    fn of(profile: &Profile) -> [Self; 4] {
        [
            Self::Policy(profile.policy.clone()),
            Self::Version(profile.version.clone()),
            Self::Family(profile.family.map(|family| family.id())),
            Self::Extras(profile.extras.clone()),
        ]
    }

    fn bytes(&self) -> u32 {
        match self {
            Self::Policy(policy) => policy.as_str().len() as u32 / 2,
            Self::Version(version) => version.as_str().len() as u32 + 1,
            Self::Family(family) => family.map_or(0, |id| id.0.len() as u32),
            Self::Extras(extras) if extras.is_empty() => 0,
            // The codec of release 0.4 spells them as plain text, after its length.
            Self::Extras(extras) => extras.text_bytes() as u32 + 2,
        }
    }
}

/// The shared values of some entries, each with the number that have it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Vocabulary(HashMap<Shared, u32>);

impl Vocabulary {
    pub fn of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let mut vocabulary = Self::default();
        (entries.into_iter()).for_each(|entry| vocabulary.add(&entry.profile));
        vocabulary
    }

    fn add(&mut self, profile: &Profile) {
        for value in Shared::of(profile) {
            *self.0.entry(value).or_default() += 1;
        }
    }

    /// Forgets that an entry holds the values that it is about to give up. Otherwise a party could drop its
    /// policies in one document and bring them back in the next. Clients would download them in full, while
    /// it paid only for references.
    pub fn give_up(&mut self, old: &Profile, new: &Profile) {
        for (old, new) in Shared::of(old).into_iter().zip(Shared::of(new)) {
            if let Some(holders) = self.0.get_mut(&old).filter(|_| old != new) {
                *holders = holders.saturating_sub(1);
            }
        }
    }

    /// What a delta from these entries spends on a profile that is new, or replaces `old`. A second
    /// address isn't in it, since the merge rations those itself.
    pub fn delta_bytes(&self, old: Option<&Profile>, new: &Profile) -> u32 {
        // To the codec, an entry in another role may be a new one.
        let Some(old) = old.filter(|old| old.role == new.role) else {
            return entry_bytes(new) + self.spelling_bytes(new);
        };
        let shared = Shared::of(old).into_iter().zip(Shared::of(new));
        let changed = shared.filter(|(old, new)| old != new);
        let shared = changed.map(|(_, new)| REFERENCE_BYTES + self.spelling(&new));
        let when = |changed: bool, bytes: u32| if changed { bytes } else { 0 };
        let fields = when(old.onion_key != new.onion_key, KEY_BYTES)
            + when(old.address() != new.address(), address_bytes(new))
            + shared.sum::<u32>();
        (POSITION_BYTES + fields).max(LEAST_CHANGE_BYTES)
    }

    fn spelling_bytes(&self, profile: &Profile) -> u32 {
        let shared = Shared::of(profile);
        shared.iter().map(|value| self.spelling(value)).sum()
    }

    fn spelling(&self, value: &Shared) -> u32 {
        if self.0.get(value).is_some_and(|holders| *holders > 0) {
            0
        } else {
            value.bytes()
        }
    }
}

/// What a new nickname or contact adds to a price. Only the annex has them, which few download, so the longest
/// cost about as much as a new entry, which may bring them too.
pub(crate) fn annex_bytes(old: &Profile, new: &Profile) -> u32 {
    let nickname = (old.nickname != new.nickname).then(|| new.nickname.as_bytes().len());
    let contact = (new.contact.as_ref()).filter(|_| old.contact != new.contact);
    (nickname.unwrap_or(0) + contact.map_or(0, |it| it.as_str().len())) as u32 / 4
}

fn address_bytes(profile: &Profile) -> u32 {
    profile.ipv4.map_or(IPV6_BYTES, |_| IPV4_BYTES)
}

pub(crate) fn entry_bytes(profile: &Profile) -> u32 {
    ENTRY_BYTES + address_bytes(profile)
}

/// An entry's allowance once it has paid `bytes` for a new profile, if it may and can. It is kept
/// for new keys and addresses, so that routine uploads never use it up.
pub(crate) fn draw_allowance(
    rules: &Rules,
    entry: &Entry,
    new: &Profile,
    bytes: u32,
) -> Option<Allowance> {
    let old = &entry.profile;
    let is_urgent = old.onion_key != new.onion_key || old.address() != new.address();
    let Allowance { spent_bytes, since } = allowance(rules, entry);
    let spent_bytes = spent_bytes.saturating_add(bytes);
    (is_urgent && spent_bytes <= rules.get(ALLOWANCE_BYTES))
        .then_some(Allowance { spent_bytes, since })
}

/// An entry's allowance once the merge has listed a new profile for it.
///
/// Admission priced the upload against an earlier list, which may have had shared values that this one lacks.
/// If the price no longer fits, the allowance is charged without the cost of spelling those out, so that the
/// upload is still charged.
pub(crate) fn allowance_after(
    rules: &Rules,
    vocabulary: &impl Deref<Target = Vocabulary>,
    entry: &Entry,
    new: &Profile,
) -> Allowance {
    let draw = |vocabulary: &Vocabulary| {
        let bytes = vocabulary.delta_bytes(Some(&entry.profile), new);
        draw_allowance(rules, entry, new, bytes)
    };
    let mut own = Vocabulary::default();
    own.add(new);
    let Some(without_spelling) = draw(&own) else {
        return entry.allowance;
    };
    if Shared::of(&entry.profile) == Shared::of(new) {
        return without_spelling;
    }
    draw(vocabulary).unwrap_or(without_spelling)
}

/// What an entry has spent of its allowance, as of the next document.
pub fn allowance(rules: &Rules, entry: &Entry) -> Allowance {
    let Allowance { spent_bytes, since } = entry.allowance;
    let passed = rules.height().since(since);
    if spent_bytes > 0 && passed < rules.get(ALLOWANCE_DOCUMENTS).into() {
        return entry.allowance;
    }
    Allowance {
        spent_bytes: 0,
        since: rules.height(),
    }
}

/// What each prefix takes in a snapshot. Each pays for every shared value that it uses, as it
/// would have to if the others left.
#[derive(Clone, Debug, Default)]
pub struct Footprint {
    /// A number for each shared value, since prefixes are many and a number is quick to compare.
    numbers: HashMap<Shared, u32>,
    /// Each prefix's bytes, and the numbers of the values that it has paid for.
    prefixes: HashMap<Prefix, (u32, BTreeSet<u32>)>,
}

impl Footprint {
    /// That of a list.
    pub fn of(entries: &[Entry]) -> Self {
        Self::at(entries, |_| true)
    }

    /// The same, for those prefixes alone in which every address `counts`.
    pub fn at(entries: &[Entry], counts: impl Fn(IpAddr) -> bool) -> Self {
        let mut footprint = Self::default();
        for entry in entries {
            if entry.profile.address().is_some_and(|it| counts(it.ip())) {
                footprint.add(None, &entry.profile);
            }
            let second = entry.profile.second_address().map(|it| (*it.ip()).into());
            let has_room = || entry.second_confirmed || entry.is_second_reserved();
            if let Some(second) = second.filter(|ip| has_room() && counts(*ip)) {
                footprint.add_second(Prefix::budgeted(second));
            }
        }
        footprint
    }

    /// The bytes that a prefix takes.
    pub fn bytes(&self, prefix: Prefix) -> u32 {
        self.prefixes.get(&prefix).map_or(0, |(bytes, _)| *bytes)
    }

    /// How many more one of a profile's prefixes would take with it, in place of `old`.
    pub(crate) fn growth(&self, prefix: Prefix, old: Option<&Profile>, new: &Profile) -> u32 {
        let is_new = |value: &&Shared| {
            let known = self.prefixes.get(&prefix).zip(self.numbers.get(value));
            known.is_none_or(|((_, paid), number)| !paid.contains(number))
        };
        let spelling: u32 = Shared::of(new)
            .iter()
            .filter(is_new)
            .map(Shared::bytes)
            .sum();
        own_growth(prefix, old, new) + spelling
    }

    pub(crate) fn add(&mut self, old: Option<&Profile>, new: &Profile) {
        let values = Shared::of(new).map(|value| {
            let next = self.numbers.len() as u32;
            (value.bytes(), *self.numbers.entry(value).or_insert(next))
        });
        for prefix in new.prefixes() {
            let (bytes, paid) = self.prefixes.entry(prefix).or_default();
            let spelled = values
                .iter()
                .filter(|(bytes, number)| *bytes > 0 && paid.insert(*number));
            *bytes += own_growth(prefix, old, new) + spelled.map(|(bytes, _)| bytes).sum::<u32>();
        }
    }

    pub(crate) fn add_second(&mut self, prefixes: [Prefix; 2]) {
        for prefix in prefixes {
            self.prefixes.entry(prefix).or_default().0 += IPV6_BYTES;
        }
    }
}

/// What a profile adds to a prefix in place of `old`, without its shared values. A second address counts
/// from the moment it is claimed, so that it can't be added to a full prefix's entries afterwards.
fn own_growth(prefix: Prefix, old: Option<&Profile>, new: &Profile) -> u32 {
    let whole = |profile: &Profile| {
        entry_bytes(profile) + profile.second_address().map_or(0, |_| IPV6_BYTES)
    };
    let stays = old.filter(|old| old.prefixes().any(|had| had == prefix));
    whole(new).saturating_sub(stays.map_or(0, whole))
}
