//! Snapshots of version 1, in which documents of format 1 are stored and travel.
//!
//! They share most models with version 2, so a stored snapshot among the tests holds those still.

mod entries;
mod header;

use lanternway_format::{Body, Form, UnverifiedDocument};

use crate::{
    DecodeError, Summary,
    coder::{Decoder, Encoder},
    frame::{self, Frame},
};

pub(crate) fn encode(target: &UnverifiedDocument) -> Vec<u8> {
    let (mut encoder, body) = (Encoder::default(), target.unverified_body());
    // This fails only for a body that can't be written as text. Decoding then refuses the output.
    let _ = header::code(&mut encoder, body.period, body)
        .and_then(|_| entries::code(&mut encoder, body.height, &body.entries));
    let summary = Summary {
        form: Form::List,
        period: body.period,
        base: None,
    };
    frame::write(summary, encoder, target)
}

pub(crate) fn decode(
    frame: &Frame<'_>,
    limit_bytes: usize,
) -> Result<UnverifiedDocument, DecodeError> {
    if frame.summary.base.is_some() {
        return Err(DecodeError::OldDelta);
    }
    if !frame.annex.is_empty() {
        return Err(DecodeError::TrailingBytes);
    }
    let mut decoder = Decoder::new(frame.sections, limit_bytes);
    let mut body = header::code(&mut decoder, frame.summary.period, &Body::default())?;
    let signatures = frame.signatures(&body.keys)?;
    // A line break in a hand-over's address could swallow signed lines, and keep the signatures good.
    let written = UnverifiedDocument::new(body.clone(), signatures.clone());
    if !UnverifiedDocument::parse(written.text(), &[])
        .is_ok_and(|read| **read.unverified_body() == body)
    {
        return Err(DecodeError::Invalid("header"));
    }
    body.entries = entries::code(&mut decoder, body.height, &[])?;
    decoder.finish()?;

    let document = UnverifiedDocument::new(body, signatures);
    frame.check(&document)?;
    Ok(document)
}
