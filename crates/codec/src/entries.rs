//! The list of entries: what became of each of the base's, then the newcomers.

use std::borrow::Cow;

use lanternway_format::{EntryView, Fingerprint, Flags, LeanEntry, MAX_ENTRIES};

use crate::{
    DecodeError,
    adaptive::{Bit, Nibble, Number},
    coder::{Coder, Decoder, Encoder},
    families::Renaming,
    limits::ENTRY_BYTES,
    model::{self, Fields, Likeness},
    newcomers::{self, Newcomers},
};

/// The parts of an entry that can change. A change of none of them means that it is no longer listed.
const KEY: usize = 1;
const WEIGHT: usize = 2;
const FLAGS: usize = 4;
const REST: usize = 8;

pub(crate) fn encode(
    encoder: &mut Encoder,
    old: &[LeanEntry],
    new: &[LeanEntry],
) -> Result<(), DecodeError> {
    let (mut successors, mut joined) = (Vec::with_capacity(old.len()), Vec::new());
    let mut earlier = LeanEntry::walk(old).peekable();
    let renaming = Renaming::new(LeanEntry::walk(new).filter_map(|entry| {
        if earlier.next_if(|old| old.is_shared_with(entry)).is_some() {
            successors.push(Some(entry));
            // Its family has the same first member in both lists, which keeps the name before any other can take it.
            return (entry.family == Some(entry.id)).then_some((entry.id, entry.family));
        }
        while earlier.next_if(|old| old.id < entry.id).is_some() {
            successors.push(None);
        }
        let listed = earlier.next_if(|old| old.id == entry.id);
        match listed {
            Some(_) => successors.push(Some(entry)),
            None => joined.push(entry),
        }
        Some((entry.family?, listed.and_then(|old| old.family)))
    }));
    successors.resize(old.len(), None);
    let renamed = |entry| renaming.apply(Cow::Borrowed(entry));
    joined.sort_by_cached_key(|entry| (newcomers::place(entry.ipv4), entry.address()));

    Number::NEW.clone().code(encoder, joined.len() as u64);
    let (mut fields, mut changes) = (Fields::new(old), Changes::new());
    let mut newcomers = Newcomers::new(old, joined.len());
    newcomers.rehearse(&mut fields)?;
    for (index, (entry, successor)) in old.iter().zip(successors).enumerate() {
        let fate = match successor {
            Some(new) if new.is_shared_with(entry) => Fate::between(entry, Cow::Borrowed(new)),
            Some(new) => Fate::between(entry, renamed(new)),
            None => Fate::Gone,
        };
        changes.code(encoder, &mut fields, index, fate)?;
    }
    joined
        .into_iter()
        .try_for_each(|entry| newcomers.code(encoder, &mut fields, Some(&renamed(entry))))
}

pub(crate) fn decode(
    decoder: &mut Decoder<'_>,
    old: &[LeanEntry],
) -> Result<Vec<LeanEntry>, DecodeError> {
    let count = Number::NEW.clone().code(decoder, 0);
    if count > MAX_ENTRIES as u64 {
        return Err(DecodeError::DocumentTooLarge);
    }
    // Each newcomer brings its id, so a short delta can't ask for much memory.
    let count = count as usize;
    if count > decoder.raw_left() / size_of::<Fingerprint>() {
        return Err(DecodeError::Truncated);
    }
    decoder.spend(count * ENTRY_BYTES)?;

    let (mut fields, mut changes) = (Fields::new(old), Changes::new());
    let mut newcomers = Newcomers::new(old, count);
    newcomers.rehearse(&mut fields)?;
    let mut changed = Vec::new();
    for (index, entry) in old.iter().enumerate() {
        let successor = match changes.code(decoder, &mut fields, index, Fate::Gone)? {
            Fate::Kept { weight } if weight == entry.weight => continue,
            Fate::Kept { weight } => Some(entry.revoted(entry.flags, weight)),
            Fate::Changed(entry) => Some(entry.into_owned()),
            Fate::Gone => None,
        };
        changed.push((index, successor));
    }
    let total = old.len() - changed.iter().filter(|(_, entry)| entry.is_none()).count() + count;
    if total > MAX_ENTRIES {
        return Err(DecodeError::DocumentTooLarge);
    }
    for _ in 0..count {
        newcomers.code(decoder, &mut fields, None)?;
    }

    let mut joined = newcomers.into_entries();
    LeanEntry::sort_new(&mut joined);
    let mut entries = if old.is_empty() {
        joined
    } else {
        apply(old, changed, joined, total)
    };
    if !entries.is_sorted_by(|a, b| a.id < b.id) {
        return Err(DecodeError::Invalid("second entry with one id"));
    }
    LeanEntry::name_families(&mut entries);
    Ok(entries)
}

fn apply(
    old: &[LeanEntry],
    changed: Vec<(usize, Option<LeanEntry>)>,
    joined: Vec<LeanEntry>,
    total: usize,
) -> Vec<LeanEntry> {
    let mut entries = Vec::with_capacity(total);
    // An entry is large, and `Peekable` would move the next one for each of the base's.
    let (mut changed, mut next) = (changed.into_iter(), 0);
    let mut advance_to = |end: usize, entries: &mut Vec<LeanEntry>| {
        while changed.as_slice().first().is_some_and(|(at, _)| *at < end)
            && let Some((at, successor)) = changed.next()
        {
            entries.extend_from_slice(&old[next..at]);
            entries.extend(successor);
            next = at + 1;
        }
        let end = end.max(next);
        entries.extend_from_slice(&old[next..end]);
        next = end;
    };
    for newcomer in joined {
        advance_to(
            old.partition_point(|old| old.id <= newcomer.id),
            &mut entries,
        );
        entries.push(newcomer);
    }
    advance_to(old.len(), &mut entries);
    entries
}

/// What became of an entry of the base.
pub(crate) enum Fate<'a> {
    /// Nothing has changed, or only its weight. Nearly all have this fate, which touches no other field.
    Kept {
        weight: u32,
    },
    Changed(Cow<'a, LeanEntry>),
    Gone,
}

impl<'a> Fate<'a> {
    /// Their ids aren't compared.
    #[inline]
    pub(crate) fn between(old: &LeanEntry, new: Cow<'a, LeanEntry>) -> Self {
        match changed_parts(old, &new) {
            0 | WEIGHT => Self::Kept { weight: new.weight },
            _ => Self::Changed(new),
        }
    }
}

/// The model of what happens to an entry of the base.
pub(crate) struct Changes {
    touched: [Bit; Self::KINDS],
    /// By whether the entry was running.
    parts: [Nibble; 2],
    same_ipv4: Bit,
}

impl Changes {
    const KINDS: usize = 5;

    /// A delta has too few changes to learn much from, so these start at what an hour usually brings.
    pub(crate) fn new() -> Self {
        Self {
            touched: [Bit::rarely(20, 16); Self::KINDS],
            parts: [
                Nibble::expecting([30, 1, 1, 0, 40, 4, 8, 1, 1, 0, 0, 0, 1, 1, 1, 0], 10),
                Nibble::expecting([6, 6, 140, 1, 24, 1, 4, 0, 1, 2, 0, 0, 0, 0, 0, 0], 20),
            ],
            same_ipv4: Bit::NEW,
        }
    }

    /// Codes the fate of the base's entry at this index. A decoder passes any, and only a decoder gets it back.
    #[inline(always)]
    pub(crate) fn code(
        &mut self,
        coder: &mut impl Coder,
        fields: &mut Fields<'_>,
        index: usize,
        fate: Fate<'_>,
    ) -> Result<Fate<'static>, DecodeError> {
        let EntryView { flags, weight, .. } = fields.base.view(index);
        let (parts, new_weight, new) = match &fate {
            Fate::Kept { weight: new } => (WEIGHT, *new, None),
            Fate::Changed(new) => {
                let parts = changed_parts(&fields.base.read(index), new);
                (parts, new.weight, Some(&**new))
            }
            Fate::Gone => (0, weight, None),
        };
        // Entries of one kind change about as often.
        let has = |flag| usize::from(flags.contains(flag));
        let kind = has(Flags::RUNNING) * (1 + has(Flags::FAST) + 2 * has(Flags::GUARD));
        if !self.touched[kind].code(coder, parts != WEIGHT || new_weight != weight) {
            return Ok(Fate::Kept { weight });
        }
        match self.parts[has(Flags::RUNNING)].code(coder, parts) {
            0 => Ok(Fate::Gone),
            WEIGHT => {
                let weight = fields.weight.code_change(coder, weight, new_weight);
                Ok(Fate::Kept { weight })
            }
            parts => self.code_parts(coder, fields, parts, &fields.base.read(index), new),
        }
    }

    fn code_parts<C: Coder>(
        &mut self,
        coder: &mut C,
        fields: &mut Fields<'_>,
        parts: usize,
        old: &LeanEntry,
        new: Option<&LeanEntry>,
    ) -> Result<Fate<'static>, DecodeError> {
        let (new, mut entry) = (new.unwrap_or(old), Cow::Borrowed(old));
        let (mut flags, mut weight, mut onion_key) = (old.flags, old.weight, old.onion_key);
        if parts & FLAGS != 0 {
            flags = fields.flags.code_change(coder, old.flags, new.flags);
        }
        if parts & WEIGHT != 0 {
            weight = fields.weight.code_change(coder, old.weight, new.weight);
        }
        if parts & REST != 0 {
            entry.to_mut().flags = flags;
            self.code_rest(coder, fields, entry.to_mut(), new)?;
        }
        if parts & KEY != 0 {
            onion_key = fields.code_onion_key(coder, entry.role, &new.onion_key);
        }
        if C::ENCODING {
            return Ok(Fate::Gone);
        }
        let mut entry = entry.revoted(flags, weight);
        if parts & KEY != 0 {
            entry.onion_key = onion_key;
        }
        model::check_flags(entry.flags, &entry.extension)?;
        coder.check()?;
        Ok(Fate::Changed(Cow::Owned(entry)))
    }

    fn code_rest<C: Coder>(
        &mut self,
        coder: &mut C,
        fields: &mut Fields<'_>,
        entry: &mut LeanEntry,
        new: &LeanEntry,
    ) -> Result<(), DecodeError> {
        let itself = Likeness::Itself;
        entry.role = fields.code_role(coder, new.role);
        if !self.same_ipv4.code(coder, new.ipv4 == entry.ipv4) {
            let ip = fields.ipv4.code_ip(coder, entry.ipv4, new.ipv4);
            entry.ipv4 = fields
                .ipv4
                .code_port(coder, ip, itself, entry.ipv4, new.ipv4);
        }
        entry.ipv6 = fields.ipv6.code(
            coder,
            itself,
            entry.ipv4,
            entry.ipv6,
            [entry.ipv6; 2],
            new.ipv6,
        );
        entry.version = fields.code_version(coder, itself, &entry.version, &new.version)?;
        entry.policy = fields.code_policy(coder, (itself, false), &entry.policy, &new.policy)?;
        entry.family = fields.code_family(coder, itself, entry.family, new.family)?;
        entry.extension =
            fields.code_extension(coder, itself, entry.flags, &entry.extension, &new.extension)?;
        Ok(())
    }
}

#[inline]
fn changed_parts(old: &LeanEntry, new: &LeanEntry) -> usize {
    let part = |part: usize, changed: bool| if changed { part } else { 0 };
    let is_apart = !new.is_shared_with(old);
    part(KEY, is_apart && new.onion_key != old.onion_key)
        | part(WEIGHT, new.weight != old.weight)
        | part(FLAGS, new.flags != old.flags)
        | part(
            REST,
            new.role != old.role || is_apart && !new.has_settings_of(old),
        )
}
