//! Where a text is written: to memory, or only into its digest.

use sha2::{Digest as _, Sha256};

use crate::{Digest, work::Work};

/// A piece of this size is still in the processor's cache when it is hashed.
pub(super) const PIECE_BYTES: usize = 16 << 10;

pub(crate) trait Sink {
    /// Where to append the next line.
    fn buffer(&mut self) -> &mut Vec<u8>;
}

impl Sink for Vec<u8> {
    fn buffer(&mut self) -> &mut Vec<u8> {
        self
    }
}

/// Hashes a text without keeping it.
#[derive(Default)]
pub(crate) struct Hashed {
    hasher: Sha256,
    hashed_bytes: usize,
    piece: Vec<u8>,
}

impl Hashed {
    /// The digest and the length of what `write` writes.
    pub(crate) fn of(write: impl FnOnce(&mut Self)) -> (Digest, usize) {
        let mut text = Self::default();
        write(&mut text);
        text.hash_piece();
        (Digest(text.hasher.finalize().into()), text.hashed_bytes)
    }

    fn hash_piece(&mut self) {
        Work::HashedByte.count(self.piece.len());
        self.hasher.update(&self.piece);
        self.hashed_bytes += self.piece.len();
        self.piece.clear();
    }
}

impl Sink for Hashed {
    #[inline]
    fn buffer(&mut self) -> &mut Vec<u8> {
        if self.piece.len() >= PIECE_BYTES {
            self.hash_piece();
        }
        &mut self.piece
    }
}
