//! Deltas and snapshots: the form in which documents travel.
//!
//! A *delta* rebuilds a document, byte for byte and with its signature lines, from the body of any other. A *snapshot*
//! is the delta from nothing. `docs/formats/delta.md` specifies the bytes.
//!
//! ```
//! use lanternway_format::{Period, Timestamp, testing};
//!
//! let network = testing::TestNetwork::new(Timestamp::now(), std::time::Duration::from_secs(60));
//! let old = network.sign(network.body(Period(1), None, (0..100).map(testing::entry).collect()));
//! let new = network.sign(network.body(Period(2), Some(&old), (1..101).map(testing::entry).collect()));
//!
//! let delta = lanternway_codec::encode(Some(old.body()), &new);
//! let rebuilt = lanternway_codec::apply(&old, &delta)?;
//! assert_eq!(network.trust().verify(rebuilt)?.text(), new.text());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![warn(missing_docs)]

mod adaptive;
mod coder;
mod entries;
mod error;
mod frame;
mod header;
mod model;
mod newcomers;

use lanternway_format::{Body, Endorsement, MAX_DOCUMENT_BYTES, Period, UnverifiedDocument};

use crate::{
    coder::{Decoder, Encoder},
    frame::Frame,
};
pub use crate::{
    error::DecodeError,
    frame::{Summary, peek, signatures_offset},
};
pub use lanternway_format::limits::MAX_DELTA_BYTES;

/// The delta from `base` to `target`, or without a base its snapshot.
///
/// The same inputs give the same bytes. The signatures come last, and nothing before them depends on them.
pub fn encode(base: Option<&Body>, target: &UnverifiedDocument) -> Vec<u8> {
    let (nothing, body) = (Body::default(), target.unverified_body());
    let old = base.unwrap_or(&nothing);
    let mut encoder = Encoder::default();
    // Only a body that has no text of its own can fail here, and then `decode` refuses what is written.
    let _ = header::code(&mut encoder, old, body.period, body)
        .and_then(|_| entries::encode(&mut encoder, old, body));
    for (entry, index) in body.entries.iter().zip(0u32..) {
        let additions = entry.additions();
        if additions
            != old
                .entry(&entry.profile.identity)
                .and_then(|old| old.additions())
        {
            for byte in lanternway_format::binary::encode(&(index, additions.unwrap_or_default())) {
                coder::Coder::raw(&mut encoder, &[byte]);
            }
        }
    }
    let (coded, raw) = encoder.finish();
    let summary = Summary {
        period: body.period,
        base: base.map(|base| base.period),
    };
    frame::write(summary, &coded, &raw, target)
}

/// Rebuilds a document. `base` is the body that [`peek`] names; a snapshot ignores it.
///
/// The result is always what [`UnverifiedDocument::parse`] would make of its text, so signatures on the text vouch for
/// every field. Time and memory are linear in the sizes of `base` and `bytes`.
pub fn decode(base: Option<&Body>, bytes: &[u8]) -> Result<UnverifiedDocument, DecodeError> {
    rebuild(base, bytes, UnverifiedDocument::new)
}

/// As [`decode`] from the body of `base`, but faster, because it copies the lines that haven't changed.
pub fn apply(base: &UnverifiedDocument, bytes: &[u8]) -> Result<UnverifiedDocument, DecodeError> {
    rebuild(Some(base.unverified_body()), bytes, |body, signatures| {
        base.successor(body, signatures)
    })
}

fn rebuild(
    base: Option<&Body>,
    bytes: &[u8],
    write: impl FnOnce(Body, Vec<Endorsement>) -> UnverifiedDocument,
) -> Result<UnverifiedDocument, DecodeError> {
    let frame = Frame::read(bytes)?;
    let nothing = Body::default();
    let old = match frame.summary.base {
        None => &nothing,
        Some(needed) => named_base(base, needed)?,
    };
    let mut decoder = Decoder::new(frame.coded, frame.raw);
    let mut body = header::code(&mut decoder, old, frame.summary.period, &nothing)?;
    let signatures = frame.signatures(&body)?;
    header::check_spelling(&body, &signatures)?;
    body.entries = entries::decode(&mut decoder, old, body.height)?;
    let damaged = || DecodeError::Invalid("addition");
    for entry in &mut body.entries {
        let additions = old
            .entry(&entry.profile.identity)
            .and_then(|old| old.additions());
        entry
            .set_additions(&additions.unwrap_or_default())
            .ok_or_else(damaged)?;
    }
    let rest: Vec<u8> = (0..decoder.raw_left())
        .map(|_| coder::Coder::raw(&mut decoder, &[0])[0])
        .collect();
    let mut rest = &rest[..];
    while !rest.is_empty() {
        let (index, additions): (usize, Vec<u8>);
        ((index, additions), rest) = postcard::take_from_bytes(rest).map_err(|_| damaged())?;
        body.entries
            .get_mut(index)
            .and_then(|entry| entry.set_additions(&additions))
            .ok_or_else(damaged)?;
    }
    decoder.finish()?;

    let document = write(body, signatures);
    if document.text().len() > MAX_DOCUMENT_BYTES {
        return Err(DecodeError::DocumentTooLarge);
    }
    frame.check(&document)?;
    Ok(document)
}

fn named_base(base: Option<&Body>, needed: Period) -> Result<&Body, DecodeError> {
    let held = base.map(|base| base.period);
    base.filter(|base| base.period == needed)
        .ok_or(DecodeError::WrongBase { needed, held })
}
