//! A signed map, and its text: one line, and then the lines of a document with the map's header and entries.
//! `docs/formats/parts.md` specifies it.

use base64_simd::STANDARD_NO_PAD as BASE64;

use crate::{
    Digest, FieldError, Form, LeanDocument, ParseError, UnverifiedLean, Verified,
    field::Fields,
    parts::{HeldMap, Map, Midstate},
    text::{self, MAP_WORD, check_spelling, format_of, render_header},
};

impl UnverifiedLean {
    /// How much of it is held.
    pub fn form(&self) -> Form {
        self.map().map_or(Form::List, |_| Form::Map)
    }

    /// The same document as a map. `None` unless it ends with a true `parts` line.
    pub fn to_map(&self) -> Option<Self> {
        if self.map().is_some() {
            return Some(self.clone());
        }
        let (midstate, list) = (Midstate::of(self)?, self.unverified_body());
        let held = HeldMap::new(Map::of(list), list.keys_root(), midstate);
        Some(Self::from_map(held, self.signatures().into())).filter(|map| map == self)
    }
}

impl LeanDocument {
    /// The same document as a map. `None` unless it ends with a true `parts` line.
    pub fn to_map(&self) -> Option<Self> {
        self.0.to_map().map(Verified)
    }
}

impl Midstate {
    /// That of a document which ends with a `parts` line.
    pub fn of(document: &UnverifiedLean) -> Option<Self> {
        let line = document.unverified_body().parts_line()?;
        let start_bytes = document.body_bytes() - line.len() - 2;
        Some(Self::after(start_bytes, document.text_pieces()))
    }
}

/// All that comes before its entries.
pub(crate) fn head(map: &HeldMap) -> Vec<u8> {
    let midstate = BASE64.encode_to_string(map.midstate().to_bytes());
    let first = format!("{MAP_WORD} {} {midstate}\n", map.keys_root());
    [
        first.into_bytes(),
        render_header(map.body(), Some(Digest::default())),
    ]
    .concat()
}

pub(crate) fn parse(bytes: &[u8]) -> Result<UnverifiedLean, ParseError> {
    let end = (bytes.iter().position(|byte| *byte == b'\n')).ok_or(ParseError::Truncated)?;
    let (first, rest) = (String::from_utf8_lossy(&bytes[..end]), &bytes[end + 1..]);
    if !first.starts_with(MAP_WORD) {
        return Err(ParseError::Resaved);
    }
    format_of(rest)?;
    let ties = Fields::whole(&first, |fields| {
        fields.word();
        let (root, word) = (fields.next("the root of the keys")?, fields.word());
        let midstate = (BASE64.decode_to_vec(word).ok()).and_then(|it| Midstate::from_bytes(&it));
        Ok((root, midstate.ok_or(FieldError::new("a midstate", word))?))
    });
    let (root, midstate) = ties.map_err(|cause| ParseError::Field { line: 1, cause })?;
    let mut read = text::read(rest, Form::Map).map_err(|error| match error {
        ParseError::Field { line, cause } => ParseError::Field {
            line: line + 1,
            cause,
        },
        error => error,
    })?;
    let entries = std::mem::take(&mut read.body.entries);
    let map = HeldMap::new(Map::new(read.body, entries)?, root, midstate);
    let document = UnverifiedLean::from_map(map, read.signatures);
    check_spelling(bytes, document.text_pieces())?;
    Ok(document)
}
