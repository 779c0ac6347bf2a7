//! Finishing a body's SHA-256 without its text. `journal/design/the-parts-line.md` weighs this against a second signature.

use bytes::Bytes;
use sha2::block_api::compress256;

use super::{KEYWORD, Parts};
use crate::{Digest, Hash256};

const BLOCK_BYTES: usize = 64;

/// FIPS 180-4, section 5.3.3.
const FIRST_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// A SHA-256 that has taken in a body's *start*: all before the line feed that precedes its `parts` line.
///
/// Nobody need vouch for it. If any midstate and a false line give a signed digest, their last blocks and the
/// true body's hold a collision of SHA-256's compression function.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Midstate {
    start_bytes: u32,
    state: [u32; 8],
    /// What follows the start's last whole block.
    rest: Vec<u8>,
}

impl Midstate {
    /// That of the first `start_bytes` of a text.
    pub(crate) fn after(start_bytes: usize, pieces: impl Iterator<Item = Bytes>) -> Self {
        let (mut state, mut rest, mut left) = (FIRST_STATE, Vec::new(), start_bytes);
        for piece in pieces {
            let piece = &piece[..piece.len().min(left)];
            left -= piece.len();
            rest.extend_from_slice(piece);
            compress256(&mut state, rest.as_chunks().0);
            rest.drain(..rest.len() / BLOCK_BYTES * BLOCK_BYTES);
        }
        Self {
            start_bytes: start_bytes as u32,
            state,
            rest,
        }
    }

    /// The length of the body that starts so.
    pub fn body_bytes(&self) -> usize {
        let line = format!("\n{KEYWORD} {}\n", Hash256::default());
        (self.start_bytes as usize).saturating_add(line.len())
    }

    /// The digest of the body that starts so and ends with these parts. Signatures on it vouch for them.
    pub fn finish(&self, parts: &Parts) -> Digest {
        // The first line feed is ours, so that the end of some other line can't pass for this one.
        let end = format!("\n{}\n", parts.line());
        let bits = 8 * (u64::from(self.start_bytes) + end.len() as u64);
        let mut tail = [&self.rest, end.as_bytes(), &[0x80]].concat();
        tail.resize((tail.len() + 8).next_multiple_of(BLOCK_BYTES) - 8, 0);
        tail.extend(bits.to_be_bytes());
        let mut state = self.state;
        compress256(&mut state, tail.as_chunks().0);
        let words = state.map(u32::to_be_bytes);
        Digest(std::array::from_fn(|at| words.as_flattened()[at]))
    }

    /// The start's length in four bytes, the state, and the bytes after the last whole block.
    pub fn to_bytes(&self) -> Vec<u8> {
        let words = [self.start_bytes].into_iter().chain(self.state);
        (words.flat_map(u32::to_be_bytes))
            .chain(self.rest.iter().copied())
            .collect()
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote. `None` if their count doesn't fit the length in them.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (length, bytes) = bytes.split_first_chunk()?;
        let (state, rest) = bytes.split_first_chunk::<32>()?;
        let start_bytes = u32::from_be_bytes(*length);
        (rest.len() == start_bytes as usize % BLOCK_BYTES).then(|| Self {
            start_bytes,
            state: std::array::from_fn(|at| u32::from_be_bytes(state.as_chunks().0[at])),
            rest: rest.into(),
        })
    }
}
