//! Nicknames: how many first characters are the like entry's, then each other character given the one before.

use lanternway_format::Nickname;

use super::Likeness;
use crate::{
    DecodeError,
    adaptive::{Bit, Nibble},
    coder::Coder,
};

/// A character is a group, then its place in the group if that has several. So a common letter is one symbol.
/// Byte 0 ends a nickname.
const GROUPS: [&[u8]; 16] = [
    b"\0",
    b"e",
    b"a",
    b"o",
    b"r",
    b"i",
    b"t",
    b"n",
    b"l",
    b"s",
    b"bcdfghkm",
    b"jpquvwxyz",
    b"012",
    b"3456789",
    b"ABCDEFGHIJKLM",
    b"NOPQRSTUVWXYZ",
];

/// Each character's group and place.
const SPELLING: [(u8, u8); 128] = {
    let mut spelling = [(0, 0); 128];
    let mut cell = 0;
    while cell < 256 {
        let (group, place) = (cell / 16, cell % 16);
        if place < GROUPS[group].len() {
            spelling[GROUPS[group][place] as usize] = (group as u8, place as u8);
        }
        cell += 1;
    }
    spelling
};

/// The groups from this one on have several characters.
const FIRST_LARGE_GROUP: usize = 10;

pub(crate) struct Model {
    same: [Bit; Likeness::COUNT],
    prefix: [Nibble; Likeness::COUNT],
    /// By context: the group, then the place in each large group.
    characters: Vec<[Nibble; 17 - FIRST_LARGE_GROUP]>,
}

impl Model {
    pub(crate) fn new() -> Self {
        Self {
            same: [Bit::NEW; Likeness::COUNT],
            prefix: [Nibble::NEW; Likeness::COUNT],
            characters: vec![[Nibble::NEW; 17 - FIRST_LARGE_GROUP]; 256],
        }
    }

    pub(crate) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        likeness: Likeness,
        like: &Nickname,
        new: &Nickname,
    ) -> Result<Nickname, DecodeError> {
        if self.same[likeness as usize].code(coder, like == new) {
            return Ok(*like);
        }
        let prefix = if C::ENCODING {
            shared_prefix(like, new).min(15)
        } else {
            0
        };
        let mut length =
            self.prefix[likeness as usize].code(coder, if prefix < 2 { 0 } else { prefix });
        let (like, new) = (like.as_bytes(), new.as_bytes());
        let mut text = [0; Nickname::MAX_BYTES];
        text[..length].copy_from_slice(like.get(..length).ok_or(DecodeError::Invalid("nickname"))?);

        // The first character that differs is best predicted by the one that it replaces, as `7` is by `6`
        // when `relay7` follows `relay6`.
        let mut context = if length == 0 {
            0
        } else {
            128 + like.get(length).copied().unwrap_or(0)
        };
        let like_length = if length == 0 { 0 } else { like.len() };
        while length < Nickname::MAX_BYTES {
            let character =
                self.code_character(coder, context, new.get(length).copied().unwrap_or(0))?;
            if character == 0 {
                break;
            }
            text[length] = character;
            length += 1;
            context = if length == like_length { 1 } else { character };
        }
        Ok(Nickname::from_bytes(&text[..length])?)
    }

    #[inline]
    fn code_character(
        &mut self,
        coder: &mut impl Coder,
        context: u8,
        character: u8,
    ) -> Result<u8, DecodeError> {
        let (models, (group, place)) = (
            &mut self.characters[usize::from(context)],
            SPELLING[usize::from(character)],
        );
        let group = models[0].code(coder, group.into());
        let place = group
            .checked_sub(FIRST_LARGE_GROUP)
            .map_or(0, |large| models[1 + large].code(coder, place.into()));
        GROUPS[group]
            .get(place)
            .copied()
            .ok_or(DecodeError::Invalid("nickname"))
    }
}

fn shared_prefix(a: &Nickname, b: &Nickname) -> usize {
    a.as_bytes()
        .iter()
        .zip(b.as_bytes())
        .take_while(|(a, b)| a == b)
        .count()
}
