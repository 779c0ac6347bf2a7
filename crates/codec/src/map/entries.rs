//! A map's entries, in one walk through map order: the base's, and each newcomer at its place among them.
//!
//! A relay is known only by its address here. One that moves has left and joined, and a new key costs nothing.

use std::net::{SocketAddrV4, SocketAddrV6};

use lanternway_format::{Form, LeanEntry, MAX_ENTRIES, Role, parts::Map};

use crate::{
    DecodeError,
    adaptive::Number,
    coder::{Coder, Decoder, Encoder},
    entries::Changes,
    families::Renaming,
    model::Fields,
    newcomers,
};

/// What a newcomer counts towards a decoder's limit, besides any new policy and its extension. A new client so
/// takes a map of 50,000 relays on one server's word, which saves it a round trip. The signed length bounds a liar.
const ENTRY_BYTES: usize = crate::ENTRY_BYTES / 3;
/// How many of the base's entries the models learn from, besides one for each newcomer.
const REHEARSED: usize = 64;
/// Beyond this the time that it takes buys next to nothing.
const MAX_REHEARSED: usize = 512;

pub(super) fn encode(encoder: &mut Encoder, old: &Map, new: &Map) -> Result<(), DecodeError> {
    let renaming = Renaming::new(&old.body().entries, &new.body().entries);
    let renamed = |entry| renaming.apply(entry);
    let Pairing { successors, joined } = pair(old, new);
    code_counts(encoder, old, new.entries().len(), joined.len())?;

    let mut models = Models::new(old, joined.len())?;
    let (mut base, mut passed, mut last) = (old.entries().zip(successors), 0, None);
    for next in joined.into_iter().map(Some).chain([None]) {
        let skip = next.map_or(base.len(), |(after, _)| {
            models.code_skip(encoder, base.len(), after - passed)
        });
        for (entry, successor) in base.by_ref().take(skip) {
            last = successor.or(last);
            let mut successor = successor.map(renamed);
            if let Some(successor) = successor.as_mut().filter(|it| it.id != entry.id) {
                successor.to_mut().id = entry.id;
            }
            let (changes, successor) = (&mut models.changes, successor.as_deref());
            if changes.code_touched(encoder, entry, successor != Some(entry)) {
                changes.code(encoder, &mut models.fields, entry, successor)?;
            }
        }
        passed += skip;
        if let Some((_, newcomer)) = next {
            let like = last.replace(newcomer).map(renamed);
            models.code_newcomer(encoder, like.as_deref(), Some(&renamed(newcomer)))?;
        }
    }
    Ok(())
}

/// The entries in map order, of which there may be `most`.
pub(super) fn decode(
    decoder: &mut Decoder<'_>,
    old: &Map,
    most: usize,
) -> Result<Vec<LeanEntry>, DecodeError> {
    let (total, newcomers) = code_counts(decoder, old, 0, 0)?;
    if total > most {
        return Err(DecodeError::Invalid("number of entries"));
    }
    let mut models = Models::new(old, newcomers)?;
    let (mut base, mut entries) = (old.entries(), Vec::with_capacity(total));
    for left in (0..=newcomers).rev() {
        let skip = match left {
            0 => base.len(),
            _ => models.code_skip(decoder, base.len(), 0),
        };
        if skip > base.len() {
            return Err(DecodeError::Invalid("neighbour"));
        }
        for entry in base.by_ref().take(skip) {
            if models.changes.code_touched(decoder, entry, false) {
                entries.extend((models.changes).code(decoder, &mut models.fields, entry, None)?);
            } else {
                entries.push(entry.clone());
            }
        }
        if left > 0 {
            entries.push(models.code_newcomer(decoder, entries.last(), None)?);
        }
    }
    if entries.len() != total {
        return Err(DecodeError::Invalid("number of entries"));
    }
    Ok(entries)
}

/// Codes how many entries there are, and how many of them are newcomers.
fn code_counts(
    coder: &mut impl Coder,
    old: &Map,
    total: usize,
    newcomers: usize,
) -> Result<(usize, usize), DecodeError> {
    let (mut number, held) = (Number::NEW, old.entries().len() as u64);
    let joined = number.code(coder, newcomers as u64);
    let left = number.code(coder, held.wrapping_sub((total - newcomers) as u64));
    let stayed = (held.checked_sub(left)).ok_or(DecodeError::Invalid("number of entries"))?;
    if stayed.saturating_add(joined) > MAX_ENTRIES as u64 {
        return Err(DecodeError::DocumentTooLarge);
    }
    // A newcomer can cost its sender less than a bit, so only the reader's limit bounds the memory for them.
    coder.spend(joined as usize * ENTRY_BYTES)?;
    Ok(((stayed + joined) as usize, joined as usize))
}

struct Pairing<'a> {
    /// What became of each entry of the base.
    successors: Vec<Option<&'a LeanEntry>>,
    /// Each newcomer, after so many of the base's entries.
    joined: Vec<(usize, &'a LeanEntry)>,
}

fn pair<'a>(old: &Map, new: &'a Map) -> Pairing<'a> {
    let (mut successors, mut joined) = (Vec::with_capacity(old.entries().len()), Vec::new());
    let mut rest = new.entries().peekable();
    for entry in old.entries() {
        while let Some(next) = rest.next_if(|next| first_address(next) < first_address(entry)) {
            joined.push((successors.len(), next));
        }
        successors.push(rest.next_if(|next| {
            (first_address(next), next.role) == (first_address(entry), entry.role)
                && (entry.role == Role::Relay || next.id == entry.id)
        }));
    }
    joined.extend(rest.map(|next| (successors.len(), next)));
    Pairing { successors, joined }
}

/// It ascends in map order, and a relay keeps it as its second address comes and goes.
fn first_address(entry: &LeanEntry) -> (Option<SocketAddrV4>, Option<SocketAddrV6>) {
    (entry.ipv4, entry.ipv6.filter(|_| entry.ipv4.is_none()))
}

struct Models<'a> {
    fields: Fields<'a>,
    changes: Changes,
    newcomers: newcomers::Model,
    skip: Number,
    blank: LeanEntry,
}

impl<'a> Models<'a> {
    /// If there are newcomers, the models first learn from an even sample of the base.
    fn new(base: &'a Map, newcomers: usize) -> Result<Self, DecodeError> {
        let mut models = Self {
            fields: Fields::in_form(Form::Map, &base.body().entries),
            changes: Changes::new(),
            newcomers: newcomers::Model::new(),
            skip: Number::NEW,
            blank: newcomers::blank(),
        };
        if newcomers > 0 {
            let step = base.entries().len() / (REHEARSED + newcomers).min(MAX_REHEARSED) + 1;
            for (like, entry) in base.entries().zip(base.entries().skip(1)).step_by(step) {
                models.newcomers.rehearse(&mut models.fields, like, entry)?;
            }
        }
        Ok(models)
    }

    /// Codes how many of the base's entries, of which so many are `left`, come before the next newcomer.
    fn code_skip(&mut self, coder: &mut impl Coder, left: usize, skip: usize) -> usize {
        match left {
            0 => 0,
            _ => usize::try_from(self.skip.code(coder, skip as u64)).unwrap_or(usize::MAX),
        }
    }

    /// `like` is the entry before it. Only an encoder knows the one that is `wanted`.
    fn code_newcomer(
        &mut self,
        coder: &mut impl Coder,
        like: Option<&LeanEntry>,
        wanted: Option<&LeanEntry>,
    ) -> Result<LeanEntry, DecodeError> {
        let [like, wanted] = [like, wanted].map(|entry| entry.unwrap_or(&self.blank));
        self.newcomers.code(coder, &mut self.fields, like, wanted)
    }
}
