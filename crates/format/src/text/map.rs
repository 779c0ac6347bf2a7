//! A map's text: one line, and then the lines of a document with the map's header and entries.
//! `docs/formats/parts.md` specifies it.

use base64_simd::STANDARD_NO_PAD as BASE64;

use super::{Fields, ParseError, check_spelling, format_of, render_header};
use crate::parts::{HeldMap, Map, Midstate};
use crate::{Digest, FieldError, Form, UnverifiedLean};

const FIRST_WORD: &str = "lanternway-map";

pub(crate) fn is_map(bytes: &[u8]) -> bool {
    (bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)).starts_with(FIRST_WORD.as_bytes())
}

/// All that comes before its entries.
pub(crate) fn head(map: &HeldMap) -> Vec<u8> {
    let midstate = BASE64.encode_to_string(map.midstate().to_bytes());
    let first = format!("{FIRST_WORD} {} {midstate}\n", map.keys_root());
    [
        first.into_bytes(),
        render_header(map.body(), Some(Digest::default())),
    ]
    .concat()
}

pub(crate) fn parse(bytes: &[u8]) -> Result<UnverifiedLean, ParseError> {
    let end = (bytes.iter().position(|byte| *byte == b'\n')).ok_or(ParseError::Truncated)?;
    let (first, rest) = (String::from_utf8_lossy(&bytes[..end]), &bytes[end + 1..]);
    if !first.starts_with(FIRST_WORD) {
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
    let mut read = super::read(rest, Form::Map).map_err(|error| match error {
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
