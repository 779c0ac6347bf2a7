//! Deltas and snapshots of a whole list, without its annex.

use lanternway_format::{
    AnyDocument, Body, Digest, Endorsement, Form, Format, LeanBody, UnverifiedLean,
};

use crate::{
    DecodeError, Summary,
    coder::{Decoder, Encoder},
    entries,
    frame::{self, Frame, named_base},
    header,
    limits::MAX_REBUILT_BYTES,
    v1,
};

/// Rebuilds a document without its annex. `base` is the one that [`peek`](crate::peek) names; a snapshot ignores it.
///
/// The result is always what [`UnverifiedLean::parse`] would make of its text.
pub fn decode_lean(
    base: Option<&UnverifiedLean>,
    bytes: &[u8],
) -> Result<UnverifiedLean, DecodeError> {
    decode_lean_within(base, bytes, MAX_REBUILT_BYTES)
}

/// As [`decode_lean`], but gives [`DecodeError::DocumentTooLarge`] as soon as the new and changed
/// entries would take about `limit_bytes` of text. Nobody has signed a delta, and a few kilobytes of
/// one can describe tens of megabytes.
pub fn decode_lean_within(
    base: Option<&UnverifiedLean>,
    bytes: &[u8],
    limit_bytes: usize,
) -> Result<UnverifiedLean, DecodeError> {
    let (frame, limit_bytes) = (Frame::read_list(bytes)?, limit_bytes.min(MAX_REBUILT_BYTES));
    if frame.format == Format::V1 {
        return Ok(v1::decode(&frame, limit_bytes)?.to_lean());
    }
    if !frame.annex.is_empty() {
        return Err(DecodeError::TrailingBytes);
    }
    let old = named_base(
        base.map(|base| &**base.unverified_body()),
        frame.summary.base,
    )?;
    let held = old.and(base);
    if held.is_some_and(|held| held.form() == Form::Map) {
        return Err(DecodeError::BaseIsMap);
    }
    let (body, annex, signatures) =
        read(&frame, old, held.map(UnverifiedLean::digest), limit_bytes)?;
    let document = UnverifiedLean::new(body, annex, signatures);
    frame.check(&document)?;
    Ok(document)
}

/// `body` is the lean body of `target`. With the base's digest, that of a parent which
/// is the base needn't be sent.
pub(crate) fn write(
    base: Option<&LeanBody>,
    digest: Option<Digest>,
    body: &LeanBody,
    target: &impl AnyDocument,
) -> Vec<u8> {
    let nothing = Body::default().lean();
    let old = base.unwrap_or(&nothing);
    let mut encoder = Encoder::default();
    let annex = target.annex_digest().unwrap_or_default();
    // This fails only for a body that can't be written as text. Decoding then refuses the output.
    let _ = header::code(
        &mut encoder,
        Form::List,
        (old, digest),
        body.period,
        (body, annex),
    )
    .and_then(|_| entries::encode(&mut encoder, &old.entries, &body.entries));
    let summary = Summary {
        form: Form::List,
        period: body.period,
        base: base.map(|base| base.period),
    };
    frame::write(summary, encoder, target)
}

/// The body, its annex's digest and the signatures. The caller checks them against the frame.
pub(crate) fn read(
    frame: &Frame<'_>,
    base: Option<&LeanBody>,
    digest: Option<Digest>,
    limit_bytes: usize,
) -> Result<(LeanBody, Digest, Vec<Endorsement>), DecodeError> {
    let nothing = Body::default().lean();
    let old = base.unwrap_or(&nothing);
    let mut decoder = Decoder::new(frame.sections, limit_bytes);
    let (mut body, annex) = header::code(
        &mut decoder,
        Form::List,
        (old, digest),
        frame.summary.period,
        (&nothing, Digest::default()),
    )?;
    let signatures = frame.signatures(&body.keys)?;
    header::check_spelling(&body, &signatures)?;
    body.entries = entries::decode(&mut decoder, &old.entries)?;
    decoder.finish()?;
    Ok((body, annex, signatures))
}
