//! What a client needs to fetch a long body in checked blocks, from several servers at once.

use std::cell::LazyCell;
use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;
use lanternway_format::{Digest, Form, PublicKey, binary};
use serde::{Deserialize, Serialize};

use super::SealError;
use crate::wire::{MAX_HINTS, MAX_UPDATE_BYTES};

/// With its reply's head, about what TCP sends before it first waits.
const BLOCK_STEP_BYTES: usize = 14 * 1024;
/// A longer snapshot has longer blocks, so that an outline always fits a few datagrams.
const MAX_BLOCKS: usize = 64;

/// A listed cache that a server recommends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// Where it listens: its IPv4 address, if it has one.
    pub address: SocketAddr,
    /// Its IPv6 address, if it has both.
    pub second: Option<SocketAddr>,
    /// Its sealing key, unless its entry has none.
    pub key: Option<PublicKey>,
}

/// Describes a snapshot or a delta, which is `length` bytes that every server sends alike and then `tail`.
///
/// With it a false range is found as it arrives, and costs only itself. If the outline is what is
/// false, every source seems to lie, or the signatures fail in the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The period of the document that it rebuilds.
    pub period: u64,
    /// How many bytes are to be fetched as ranges.
    pub length: u32,
    /// The length of every block but the last. Ranges should start at multiples of it.
    pub block_bytes: u32,
    /// The first bytes of each block's SHA-256.
    pub blocks: Vec<[u8; 8]>,
    /// The rest of the snapshot: its signatures, which differ from server to server.
    pub tail: Vec<u8>,
    /// Where to fetch the ranges.
    pub hints: Vec<Hint>,
    /// How many zeros at the end of those bytes are no part of a delta. They must be fetched too,
    /// or the path would see the delta's length.
    #[serde(skip)]
    pub padding: u32,
    /// Which snapshot it describes, and so which to ask the hinted caches for. A delta's doesn't say.
    #[serde(skip)]
    pub form: Form,
}

impl Outline {
    /// The outline of a snapshot, without hints.
    ///
    /// # Panics
    /// If `snapshot` is longer than 4 GiB.
    pub fn of(period: u64, snapshot: &[u8]) -> Self {
        let length = lanternway_codec::signatures_offset(snapshot).unwrap_or(snapshot.len());
        let (shared, tail) = snapshot.split_at(length);
        Self {
            form: lanternway_codec::peek(snapshot).map_or(Form::List, |summary| summary.form),
            ..Self::of_parts(period, shared, 0, tail)
        }
    }

    /// The outline of `shared`, which ends in `padding` zeros, and then `tail`.
    ///
    /// # Panics
    /// If `shared` is longer than 4 GiB.
    pub fn of_parts(period: u64, shared: &[u8], padding: usize, tail: &[u8]) -> Self {
        let length = shared.len();
        let block_bytes = Self::block_bytes_for(length);
        Self {
            period,
            length: length.try_into().expect("under 4 GiB"),
            block_bytes: block_bytes as u32,
            blocks: shared.chunks(block_bytes).map(block_digest).collect(),
            tail: tail.to_vec(),
            hints: Vec::new(),
            padding: padding as u32,
            form: Form::List,
        }
    }

    /// This outline with another `padding`. `read` gives parts of its delta. The asker chooses the
    /// padding, so only the blocks that differ are read and hashed.
    #[must_use]
    pub fn with_padding(&self, read: impl Fn(Range<usize>) -> Bytes, padding: usize) -> Self {
        let delta_bytes = (self.length - self.padding) as usize;
        let length = delta_bytes + padding;
        let block_bytes = Self::block_bytes_for(length);
        let is_known = |end| end <= delta_bytes && block_bytes == self.block_bytes as usize;
        let digest_of = |start: usize, length| {
            let mut block = read(start.min(delta_bytes)..delta_bytes.min(start + length)).to_vec();
            block.resize(length, 0);
            block_digest(&block)
        };
        let zeros = LazyCell::new(|| digest_of(delta_bytes, block_bytes));
        let blocks =
            (0..length)
                .step_by(block_bytes)
                .map(|start| match block_bytes.min(length - start) {
                    _ if is_known(start + block_bytes) => self.blocks[start / block_bytes],
                    bytes if bytes == block_bytes && start >= delta_bytes => *zeros,
                    bytes => digest_of(start, bytes),
                });
        Self {
            length: length as u32,
            block_bytes: block_bytes as u32,
            blocks: blocks.collect(),
            padding: padding as u32,
            ..self.clone()
        }
    }

    /// The length of the blocks of a body of this length. A reader takes no other, as it sets a block's
    /// memory aside on the block's first byte.
    pub fn block_bytes_for(length: usize) -> usize {
        length.div_ceil(MAX_BLOCKS * BLOCK_STEP_BYTES).max(1) * BLOCK_STEP_BYTES
    }

    /// Whether `bytes` are one or more whole blocks of the snapshot, from the offset `start`.
    #[must_use]
    pub fn check(&self, start: u64, bytes: &[u8]) -> bool {
        let block_bytes = u64::from(self.block_bytes);
        if bytes.is_empty() || block_bytes == 0 || !start.is_multiple_of(block_bytes) {
            return false;
        }
        let mut expected = self.blocks.iter().skip((start / block_bytes) as usize);
        bytes
            .chunks(block_bytes as usize)
            .all(|block| expected.next() == Some(&block_digest(block)))
    }

    /// The body of a reply to a plain `GET` of the outline.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&binary::encode(self), self.mark()].concat()
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, SealError> {
        let (mut outline, rest): (Self, _) = binary::take(bytes).or(Err(SealError::Malformed))?;
        let is_sound = outline.read_mark(rest).is_some() && outline.is_well_formed();
        is_sound.then_some(outline).ok_or(SealError::Malformed)
    }

    /// What follows it to tell its form. A list's is as release 0.4 wrote it.
    pub(super) fn mark(&self) -> &'static [u8] {
        match self.form {
            Form::List => &[],
            Form::Map => &[1],
        }
    }

    pub(super) fn read_mark(&mut self, mark: &[u8]) -> Option<()> {
        self.form = if mark.is_empty() {
            Form::List
        } else {
            Form::Map
        };
        (mark == self.mark()).then_some(())
    }

    pub(super) fn is_well_formed(&self) -> bool {
        (1..=MAX_UPDATE_BYTES).contains(&(self.length as usize))
            && self.block_bytes as usize == Self::block_bytes_for(self.length as usize)
            && self.blocks.len() == self.length.div_ceil(self.block_bytes) as usize
            && self.hints.len() <= MAX_HINTS
            && self.padding <= self.length
    }
}

/// An outline and then its padding, in four bytes: a varint's length would hint at the delta's.
pub(super) mod with_padding {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Outline;

    pub fn serialize<S: Serializer>(outline: &Outline, to: S) -> Result<S::Ok, S::Error> {
        (outline, outline.padding.to_be_bytes()).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Outline, D::Error> {
        let (outline, padding) = <(Outline, _)>::deserialize(from)?;
        let padding = u32::from_be_bytes(padding);
        Ok(Outline { padding, ..outline })
    }
}

/// Short, because it only saves time: the signatures decide what is used.
fn block_digest(block: &[u8]) -> [u8; 8] {
    Digest::of(block).0.as_chunks().0[0]
}
