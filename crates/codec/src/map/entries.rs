//! A map's entries, in one walk through map order: the base's, and each newcomer at its place among them.
//!
//! A relay is known only by its address here. One that moves has left and joined, and a new key costs nothing.

use std::net::{SocketAddrV4, SocketAddrV6};

use lanternway_format::{
    Entries, EntryView, LeanEntry, MAX_ENTRIES, Role,
    parts::{Map, MapBuilder},
};

use crate::{
    DecodeError,
    adaptive::Number,
    coder::{Coder, Decoder, Encoder},
    entries::{Changes, Fate},
    families::Renaming,
    model::Fields,
    newcomers,
};

/// What a newcomer counts towards a decoder's limit, besides any new policy and its extension. A new client so
/// takes a map of 50,000 relays on one server's word, which saves it a round trip. The signed length bounds a liar.
const ENTRY_BYTES: usize = crate::limits::ENTRY_BYTES / 3;
/// How many of the base's entries the models learn from, besides one for each newcomer.
const REHEARSED: usize = 64;
/// Beyond this the time that it takes buys next to nothing.
const MAX_REHEARSED: usize = 512;

pub(super) fn encode(encoder: &mut Encoder, old: &Map, new: &Map) -> Result<(), DecodeError> {
    let (old, new) = (old.entries(), new.entries());
    let Pairing {
        successors,
        joined,
        renaming,
    } = pair(old, new);
    let renamed = |position| renaming.apply(new.read(position));
    let fate = |from: usize, to: usize| {
        let (before, after) = (old.view(from), new.view(to));
        let (weight, family) = (after.weight, &renaming.name(*after.family));
        // A view has all of a relay, but lacks a cache's key.
        if before.role == Role::Relay
            && (EntryView { weight, ..before }) == (EntryView { family, ..after })
        {
            return Fate::Kept { weight };
        }
        Fate::between(&old.read(from), renamed(to))
    };
    code_counts(encoder, old, new.len(), joined.len())?;

    let (mut models, mut passed) = (Models::new(old, joined.len())?, 0);
    for next in joined.into_iter().map(Some).chain([None]) {
        let left = old.len() - passed;
        let skip = next.map_or(left, |it| {
            models.code_skip(encoder, left, it.after - passed)
        });
        for (successor, from) in successors[passed..][..skip].iter().zip(passed..) {
            let fate = successor.map_or(Fate::Gone, |to| fate(from, to as usize));
            (models.changes).code(encoder, &mut models.fields, from, fate)?;
        }
        passed += skip;
        if let Some(Newcomer { position, .. }) = next {
            let like = position.checked_sub(1).map(renamed);
            models.code_newcomer(encoder, like.as_deref(), Some(&renamed(position)))?;
        }
    }
    Ok(())
}

/// The entries, of which there may be `most`.
pub(super) fn decode<'a>(
    decoder: &mut Decoder<'_>,
    base: &'a Map,
    most: usize,
) -> Result<MapBuilder<'a>, DecodeError> {
    let old = base.entries();
    let (total, newcomers) = code_counts(decoder, old, 0, 0)?;
    if total > most {
        return Err(DecodeError::Invalid("number of entries"));
    }
    let (mut models, mut map) = (Models::new(old, newcomers)?, MapBuilder::after(base, total));
    let (mut rest, mut last, mut gone) = (0..old.len(), None, 0);
    for left in (0..=newcomers).rev() {
        let skip = match left {
            0 => rest.len(),
            _ => models.code_skip(decoder, rest.len(), 0),
        };
        if skip > rest.len() {
            return Err(DecodeError::Invalid("neighbour"));
        }
        for position in rest.by_ref().take(skip) {
            match (models.changes).code(decoder, &mut models.fields, position, Fate::Gone)? {
                Fate::Kept { weight } => {
                    map.keep(position, weight);
                    last = Some(Neighbour::Kept { position, weight });
                }
                Fate::Changed(entry) => {
                    map.push(&entry);
                    last = Some(Neighbour::Whole(entry.into_owned()));
                }
                Fate::Gone => gone += 1,
            }
        }
        if left > 0 {
            let like = last.map(|it| it.unpack(old));
            let entry = models.code_newcomer(decoder, like.as_ref(), None)?;
            map.push(&entry);
            last = Some(Neighbour::Whole(entry));
        }
    }
    if old.len() - gone + newcomers != total {
        return Err(DecodeError::Invalid("number of entries"));
    }
    Ok(map)
}

/// The entry that was decoded last. It is unpacked only if a newcomer follows.
enum Neighbour {
    Kept { position: usize, weight: u32 },
    Whole(LeanEntry),
}

impl Neighbour {
    fn unpack(self, base: Entries<'_>) -> LeanEntry {
        match self {
            Self::Kept { position, weight } => {
                let entry = base.read(position);
                entry.revoted(entry.flags, weight)
            }
            Self::Whole(entry) => entry,
        }
    }
}

/// Codes how many entries there are, and how many of them are newcomers.
fn code_counts(
    coder: &mut impl Coder,
    old: Entries<'_>,
    total: usize,
    newcomers: usize,
) -> Result<(usize, usize), DecodeError> {
    let (mut number, held) = (Number::NEW, old.len() as u64);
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

struct Pairing {
    /// The new position of each entry of the base.
    successors: Vec<Option<u32>>,
    joined: Vec<Newcomer>,
    renaming: Renaming,
}

#[derive(Clone, Copy)]
struct Newcomer {
    position: usize,
    /// How many of the base's entries come before it.
    after: usize,
}

fn pair(old: Entries<'_>, new: Entries<'_>) -> Pairing {
    let (mut successors, mut joined) = (Vec::with_capacity(old.len()), Vec::new());
    let mut family_before = |position: usize, entry: EntryView<'_>| {
        while successors.len() < old.len() {
            let (from, before) = (successors.len(), old.view(successors.len()));
            if (first_address(before), before.role) == (first_address(entry), entry.role)
                && (entry.role == Role::Relay || old.read(from).id == new.read(position).id)
            {
                successors.push(Some(position as u32));
                return *before.family;
            }
            if first_address(entry) < first_address(before) {
                break;
            }
            successors.push(None);
        }
        let after = successors.len();
        joined.push(Newcomer { position, after });
        None
    };
    let renaming = Renaming::new(new.views().enumerate().filter_map(|(position, entry)| {
        let before = family_before(position, entry);
        Some(((*entry.family)?, before))
    }));
    successors.resize(old.len(), None);
    Pairing {
        successors,
        joined,
        renaming,
    }
}

/// It ascends in map order, and a relay keeps it as its second address comes and goes.
fn first_address(entry: EntryView<'_>) -> (Option<SocketAddrV4>, Option<SocketAddrV6>) {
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
    fn new(base: Entries<'a>, newcomers: usize) -> Result<Self, DecodeError> {
        let mut models = Self {
            fields: Fields::after(base),
            changes: Changes::new(),
            newcomers: newcomers::Model::new(),
            skip: Number::NEW,
            blank: newcomers::blank(),
        };
        if newcomers > 0 {
            let step = base.len() / (REHEARSED + newcomers).min(MAX_REHEARSED) + 1;
            for position in (1..base.len()).step_by(step) {
                let (like, entry) = (base.read(position - 1), base.read(position));
                models
                    .newcomers
                    .rehearse(&mut models.fields, &like, &entry)?;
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
