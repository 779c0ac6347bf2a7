//! Two deltas in one update, of which the second starts where the first ends.
//!
//! Servers differ only in their signatures, and clients fetch the rest from several at once. So both deltas'
//! signatures come last.

use crate::{DecodeError, MAX_DELTA_BYTES, frame};

/// The first byte of an update in two steps. Then come both deltas without their signatures, and then the signatures of each.
pub const TWO_STEPS: u8 = 4;

/// Zeros bring the first delta's signatures to a multiple of this, since their number would tell its list from others.
const SIGNATURES_STEP_BYTES: usize = 1024;

/// The end of an update in two steps, from the signatures of each delta.
pub fn join_signatures(first: &[u8], second: &[u8]) -> Vec<u8> {
    [first, &vec![0; padding_after(first)], second].concat()
}

/// The two deltas of an update in two steps, or `None` for any other update.
pub fn split_steps(update: &[u8]) -> Result<Option<[Vec<u8>; 2]>, DecodeError> {
    let Some(mut rest) = update.strip_prefix(&[TWO_STEPS]) else {
        return Ok(None);
    };
    if update.len() > MAX_DELTA_BYTES {
        return Err(DecodeError::TooLarge(update.len()));
    }
    let (format, first) = frame::take_unsigned(&mut rest)?;
    let (_, second) = frame::take_unsigned(&mut rest)?;
    let signatures = frame::take_signature_bytes(format, &mut rest)?;
    let rest = (rest.get(padding_after(signatures)..)).ok_or(DecodeError::Truncated)?;
    Ok(Some([
        [first, signatures].concat(),
        [second, rest].concat(),
    ]))
}

fn padding_after(signatures: &[u8]) -> usize {
    signatures.len().next_multiple_of(SIGNATURES_STEP_BYTES) - signatures.len()
}
