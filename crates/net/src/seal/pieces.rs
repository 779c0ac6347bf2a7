//! Seals the pieces of a delta that is [pulled](crate::pull), each by itself.

use std::fmt;

use bytes::Bytes;
use lanternway_format::Digest;

use super::reply::ReplySecret;
use super::{KEY_BYTES, Outline, TAG_BYTES, suite};

/// The key of the pieces of one body, for one question.
///
/// It follows from those two alone, so a server need remember nothing between the answer and the
/// pull. A nonce is a piece's place and length, so it is used again only for the same bytes.
#[derive(Clone)]
pub struct PieceKey {
    key: [u8; KEY_BYTES],
    first_nonce: [u8; 12],
}

impl PieceKey {
    pub(super) fn new(secret: &ReplySecret, outline: &Outline) -> Self {
        let body = Digest::of(outline.blocks.as_flattened());
        // The label makes the salt longer than any reply's.
        let salt = [&secret.ephemeral[..], &body.0, b"pieces"].concat();
        let (key, first_nonce) = suite::derive(&salt, &secret.exported);
        Self { key, first_nonce }
    }

    /// Seals onto `out` the piece that starts at `offset`.
    pub(crate) fn seal(&self, offset: u32, piece: &[u8], out: &mut Vec<u8>) {
        let (start, nonce) = (out.len(), self.nonce(offset, piece.len()));
        out.extend_from_slice(piece);
        let tag = suite::seal_record(&self.key, nonce, &mut out[start..]);
        out.extend_from_slice(&tag);
    }

    pub(crate) fn open(&self, offset: u32, sealed: &[u8]) -> Option<Bytes> {
        let (piece, tag) = sealed.split_last_chunk::<TAG_BYTES>()?;
        let (mut piece, nonce) = (piece.to_vec(), self.nonce(offset, piece.len()));
        suite::open_record(&self.key, nonce, *tag, &mut piece).then(|| piece.into())
    }

    fn nonce(&self, offset: u32, length: usize) -> [u8; 12] {
        let place = (u128::from(offset) << 32 | length as u128).to_be_bytes();
        std::array::from_fn(|index| self.first_nonce[index] ^ place[index + 4])
    }
}

impl fmt::Debug for PieceKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("PieceKey").finish_non_exhaustive()
    }
}
