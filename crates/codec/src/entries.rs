//! The list of entries: what became of each of the base's, then the newcomers.

use lanternway_format::{Body, Entry, Flags, MAX_ENTRIES, Profile, PublicKey};

use crate::{
    DecodeError,
    adaptive::{Bit, Nibble, Number},
    coder::{Coder, Decoder, Encoder},
    model::{Fields, Likeness, weight},
    newcomers::{self, Newcomers},
};

/// The parts of an entry that can change. A change of none of them means that it is no longer listed.
const REVISION: usize = 1;
const WEIGHT: usize = 2;
const FLAGS: usize = 4;
const REST: usize = 8;

pub(crate) fn encode(encoder: &mut Encoder, old: &Body, new: &Body) -> Result<(), DecodeError> {
    let (mut successors, mut joined) = (Vec::with_capacity(old.entries.len()), Vec::new());
    let mut rest = new.entries.iter().peekable();
    for entry in &old.entries {
        let key = &entry.profile.identity;
        let same = |next: &&Entry| next.profile.identity == *key;
        while let Some(next) = rest.next_if(|next| !same(next) && next.profile.identity < *key) {
            joined.push(next);
        }
        successors.push(rest.next_if(same));
    }
    joined.extend(rest);
    joined.sort_by_cached_key(|entry| (newcomers::place(entry), entry.profile.address()));

    Number::NEW.clone().code(encoder, joined.len() as u64);
    let (mut fields, mut changes) = (Fields::new(&old.entries, new.height), Changes::new());
    for (entry, successor) in old.entries.iter().zip(successors) {
        if changes.code_touched(encoder, &fields, entry, successor != Some(entry)) {
            changes.code(encoder, &mut fields, entry, successor)?;
        }
    }
    let mut newcomers = Newcomers::new::<Encoder>(&old.entries, joined.len());
    joined
        .into_iter()
        .try_for_each(|entry| newcomers.code(encoder, &mut fields, Some(entry)))
}

pub(crate) fn decode(
    decoder: &mut Decoder<'_>,
    old: &Body,
    height: u64,
) -> Result<Vec<Entry>, DecodeError> {
    let count = Number::NEW.clone().code(decoder, 0);
    if count > MAX_ENTRIES as u64 {
        return Err(DecodeError::DocumentTooLarge);
    }
    // Each newcomer brings its identity key, so a short delta can't ask for much memory.
    let count = count as usize;
    if count > decoder.raw_left() / size_of::<PublicKey>() {
        return Err(DecodeError::Truncated);
    }

    let (mut fields, mut changes) = (Fields::new(&old.entries, height), Changes::new());
    let mut changed = Vec::new();
    for (index, entry) in old.entries.iter().enumerate() {
        if changes.code_touched(decoder, &fields, entry, false) {
            changed.push((index, changes.code(decoder, &mut fields, entry, None)?));
        }
    }
    let total =
        old.entries.len() - changed.iter().filter(|(_, entry)| entry.is_none()).count() + count;
    if total > MAX_ENTRIES {
        return Err(DecodeError::DocumentTooLarge);
    }
    let mut newcomers = Newcomers::new::<Decoder<'_>>(&old.entries, count);
    for _ in 0..count {
        newcomers.code(decoder, &mut fields, None)?;
    }

    let mut joined = newcomers.into_entries();
    // The first sort moves each entry once and compares one word. The second has work only where that word is equal.
    joined.sort_by_cached_key(|entry| order(&entry.profile.identity)[0]);
    joined.sort_unstable_by_key(|entry| order(&entry.profile.identity));
    let entries = if old.entries.is_empty() {
        joined
    } else {
        apply(&old.entries, changed, joined, total)
    };
    if !entries.is_sorted_by(|a, b| order(&a.profile.identity) < order(&b.profile.identity)) {
        return Err(DecodeError::Invalid("second entry with one identity"));
    }
    Ok(entries)
}

fn apply(
    old: &[Entry],
    changed: Vec<(usize, Option<Entry>)>,
    joined: Vec<Entry>,
    total: usize,
) -> Vec<Entry> {
    let mut entries = Vec::with_capacity(total);
    let (mut changed, mut joined) = (
        changed.into_iter().peekable(),
        joined.into_iter().peekable(),
    );
    for (index, entry) in old.iter().enumerate() {
        while let Some(next) =
            joined.next_if(|next| order(&next.profile.identity) < order(&entry.profile.identity))
        {
            entries.push(next);
        }
        match changed.next_if(|(at, _)| *at == index) {
            Some((_, successor)) => entries.extend(successor),
            None => entries.push(entry.clone()),
        }
    }
    entries.extend(joined);
    entries
}

/// Orders as the key's bytes do, without a call for each comparison.
fn order(key: &PublicKey) -> [u64; 4] {
    let (words, _) = key.0.as_chunks();
    std::array::from_fn(|index| u64::from_be_bytes(words[index]))
}

/// The model of what happens to an entry of the base.
struct Changes {
    touched: [Bit; Self::KINDS],
    parts: [Nibble; Self::KINDS],
    revision: Number,
    same: [Bit; 3],
}

impl Changes {
    const KINDS: usize = weight::CLASSES + 2;

    fn new() -> Self {
        Self {
            touched: [Bit::NEW; Self::KINDS],
            parts: [Nibble::NEW; Self::KINDS],
            revision: Number::NEW,
            same: [Bit::NEW; 3],
        }
    }

    /// Entries of one kind change about as often, and in the same ways.
    #[inline]
    fn kind(fields: &Fields<'_>, old: &Entry) -> usize {
        match old.idle_since {
            None => weight::class(old.weight),
            Some(since) => {
                weight::CLASSES
                    + usize::from(fields.height().saturating_sub(since) >= Entry::IDLE_DOCUMENTS)
            }
        }
    }

    #[inline]
    fn code_touched(
        &mut self,
        coder: &mut impl Coder,
        fields: &Fields<'_>,
        old: &Entry,
        touched: bool,
    ) -> bool {
        self.touched[Self::kind(fields, old)].code(coder, touched)
    }

    /// Codes what a touched entry became, if it is still listed.
    fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        fields: &mut Fields<'_>,
        old: &Entry,
        new: Option<&Entry>,
    ) -> Result<Option<Entry>, DecodeError> {
        let parts = self.parts[Self::kind(fields, old)]
            .code(coder, new.map_or(0, |new| changed_parts(old, new)));
        if parts == 0 {
            return Ok(None);
        }
        let (new, mut entry) = (new.unwrap_or(old), old.clone());
        if parts & REST != 0 {
            entry.profile = self.code_profile(coder, fields, &old.profile, &new.profile)?;
        }
        if parts & REVISION != 0 {
            let step = new
                .profile
                .revision
                .wrapping_sub(old.profile.revision)
                .wrapping_sub(1);
            let step = self.revision.code(coder, step.into()) as u32;
            entry.profile.revision = old.profile.revision.wrapping_add(step).wrapping_add(1);
        }
        if parts & FLAGS != 0 {
            entry.flags = fields.flags.code_change(coder, old.flags, new.flags);
        }
        if parts & WEIGHT != 0 {
            entry.weight = fields.weight.code_change(coder, old.weight, new.weight);
        }
        let running = entry.flags.contains(Flags::RUNNING);
        entry.idle_since = fields.code_idle(coder, running, old.idle_since, new.idle_since);
        coder.check()?;
        Ok(Some(entry))
    }

    fn code_profile<C: Coder>(
        &mut self,
        coder: &mut C,
        fields: &mut Fields<'_>,
        old: &Profile,
        new: &Profile,
    ) -> Result<Profile, DecodeError> {
        let mut profile = old.clone();
        let [onion_key, ipv4, nickname] = &mut self.same;
        profile.role = fields.code_role(coder, new.role);
        if !onion_key.code(coder, new.onion_key == old.onion_key) {
            profile.onion_key = fields.code_onion_key(coder, profile.role, &new.onion_key);
        }
        if !ipv4.code(coder, new.ipv4 == old.ipv4) {
            let ip = fields.ipv4.code_ip(coder, old.ipv4, new.ipv4);
            profile.ipv4 = fields
                .ipv4
                .code_port(coder, ip, Likeness::Itself, old.ipv4, new.ipv4);
        }
        if !nickname.code(coder, new.nickname == old.nickname) {
            profile.nickname =
                fields
                    .nickname
                    .code(coder, Likeness::Itself, &old.nickname, &new.nickname)?;
        }
        profile.ipv6 = fields.ipv6.code(
            coder,
            Likeness::Itself,
            profile.ipv4,
            old.ipv6,
            [old.ipv6; 2],
            new.ipv6,
        );
        (profile.version, profile.policy, profile.family) =
            fields.code_shared(coder, Likeness::Itself, false, old, new)?;
        Ok(profile)
    }
}

fn changed_parts(old: &Entry, new: &Entry) -> usize {
    let part = |part: usize, changed: bool| if changed { part } else { 0 };
    let rest = Profile {
        revision: old.profile.revision,
        ..new.profile.clone()
    } != old.profile;
    let parts = part(REVISION, new.profile.revision != old.profile.revision)
        | part(WEIGHT, new.weight != old.weight)
        | part(FLAGS, new.flags != old.flags)
        | part(REST, rest);
    // A change of `idle_since` alone travels as a change of no flag.
    if parts == 0 { FLAGS } else { parts }
}
