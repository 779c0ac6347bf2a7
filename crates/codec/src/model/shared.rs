//! Fields whose values many entries share: versions, exit policies, families and the like. Each value is spelled out once.

use std::hash::Hash;

use foldhash::HashMap;
use lanternway_format::{Entries, Fingerprint, Word};

use super::Likeness;
use crate::{
    DecodeError,
    adaptive::{Bit, Nibble, Number},
    coder::Coder,
};

type Field<T> = for<'a> fn(Entries<'a>, usize) -> &'a T;

/// A value is that of the like entry, one sent before, that of an entry of the base, or new.
pub(crate) struct Shared<'a, T> {
    /// The base's entries, and which of their fields this is. It is absent if there are none.
    base: Option<(Entries<'a>, Field<T>)>,
    /// The id of a value's first holder, if the value says that. The base then needn't be searched.
    pub(super) holders_id: fn(&T) -> Option<Fingerprint>,
    sent: Vec<T>,
    /// The encoder's index of `sent`.
    numbers: HashMap<T, usize>,
    /// The encoder's index of the base, as far as it has had to read it.
    holders: HashMap<&'a T, usize>,
    indexed: usize,
    same: [[Bit; 2]; Likeness::COUNT],
    small_number: [Nibble; 2],
    large_number: Number,
    in_base: Bit,
    /// A common value is first held early in the base.
    holder_index: Number,
}

impl<'a, T: Clone + Eq + Hash> Shared<'a, T> {
    pub(crate) fn with_base(base: Entries<'a>, field: Field<T>) -> Self {
        Self {
            base: (!base.is_empty()).then_some((base, field)),
            ..Self::new()
        }
    }

    pub(crate) fn new() -> Self {
        Self {
            base: None,
            holders_id: |_| None,
            sent: Vec::new(),
            numbers: HashMap::default(),
            holders: HashMap::default(),
            indexed: 0,
            same: [[Bit::NEW; 2]; Likeness::COUNT],
            small_number: [Nibble::NEW; 2],
            large_number: Number::NEW,
            in_base: Bit::NEW,
            holder_index: Number::NEW,
        }
    }

    /// `hint` is anything else known that bears on whether the two values are equal.
    #[inline]
    pub(crate) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (likeness, hint): (Likeness, bool),
        like: &T,
        new: &T,
        spell: impl FnOnce(&mut C, &T) -> Result<T, DecodeError>,
    ) -> Result<T, DecodeError> {
        if self.same[likeness as usize][usize::from(hint)].code(coder, C::ENCODING && like == new) {
            return Ok(like.clone());
        }
        let number = if C::ENCODING {
            self.numbers.get(new).copied().unwrap_or(0)
        } else {
            0
        };
        if let Some(index) = self.code_number(coder, number).checked_sub(1) {
            return self
                .sent
                .get(index)
                .cloned()
                .ok_or(DecodeError::Invalid("reference to an earlier value"));
        }
        let holder = if C::ENCODING { self.holder(new) } else { None };
        let value = if let Some((base, field)) = self.base
            && self.in_base.code(coder, holder.is_some())
        {
            let holder = self.holder_index.code(coder, holder.unwrap_or(0) as u64);
            if holder >= base.len() as u64 {
                return Err(DecodeError::Invalid("reference to the base"));
            }
            field(base, holder as usize).clone()
        } else {
            spell(coder, new)?
        };
        self.sent.push(value.clone());
        if C::ENCODING {
            self.numbers.insert(value.clone(), self.sent.len());
        }
        Ok(value)
    }

    /// Common values tend to come first, so each of the first 30 numbers has a probability of its own.
    fn code_number(&mut self, coder: &mut impl Coder, number: usize) -> usize {
        let mut passed = 0;
        for nibble in &mut self.small_number {
            let step = nibble.code(coder, number.saturating_sub(passed).min(15));
            passed += step;
            if step < 15 {
                return passed;
            }
        }
        passed.saturating_add(
            self.large_number
                .code(coder, number.saturating_sub(passed) as u64) as usize,
        )
    }

    /// The first entry of the base with this value.
    fn holder(&mut self, value: &T) -> Option<usize> {
        if let Some(index) = self.holders.get(value) {
            return Some(*index);
        }
        let ((base, field), mut previous) = (self.base?, None);
        if let Some(id) = (self.holders_id)(value) {
            return (base.index_of(id)).filter(|index| field(base, *index) == value);
        }
        for index in self.indexed..base.len() {
            let held = field(base, index);
            self.indexed += 1;
            // Most entries have the commonest value, and comparing is cheaper than hashing.
            if previous.replace(held) != Some(held) {
                self.holders.entry(held).or_insert(index);
                if held == value {
                    return Some(index);
                }
            }
        }
        None
    }
}

/// Spells out a version.
pub(crate) fn code_word(coder: &mut impl Coder, word: &Word) -> Result<Word, DecodeError> {
    let mut bytes = word.as_str().bytes();
    let length = coder.bits(6, bytes.len() as u64);
    let text: String = (0..length)
        .map(|_| coder.bits(7, bytes.next().unwrap_or(0).into()) as u8 as char)
        .collect();
    Ok(text.parse()?)
}
