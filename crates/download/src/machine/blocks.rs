//! The blocks of one long update, checked against its outline as they arrive.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::Digest;
use lanternway_net::seal::Outline;

use super::roster::SourceId;

/// Some of an update's blocks, one bit for each. An outline has at most 64.
pub(super) type BlockSet = u64;

/// The start of an update that a download didn't finish, for the next one to build on.
///
/// It is a whole number of quarters, since a server could mark a client by choosing where it stops.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prefix {
    /// The digest of the outline. Under any other outline the bytes aren't used, so that a server
    /// can't find out how far they agree with bytes of its own choice.
    pub outline: Digest,
    /// The bytes. They are checked again before they are used.
    pub bytes: Bytes,
}

pub(super) struct Blocks {
    /// Without its tail and hints, which differ from source to source.
    pub outline: Outline,
    pub missing: BlockSet,
    /// Each checked block, and when it had come.
    checked: Vec<(Bytes, Duration)>,
    drafts: Vec<Draft>,
}

/// A block that is partly there. Each sender has its own, so that none can spoil another's.
struct Draft {
    block: u32,
    /// `None` for a block that several senders fill together. Nobody is blamed if it is false.
    sender: Option<SourceId>,
    bytes: Vec<u8>,
    /// What has been filled, in order, with gaps between.
    filled: Vec<Range<usize>>,
}

/// A sender's block doesn't match the outline. One of the two is false.
pub(super) struct Mismatch;

impl Blocks {
    pub fn new(outline: Outline) -> Self {
        Self {
            missing: first_blocks(outline.blocks.len() as u32),
            checked: vec![Default::default(); outline.blocks.len()],
            drafts: Vec::new(),
            outline,
        }
    }

    pub fn length(&self) -> u64 {
        self.outline.length.into()
    }

    pub fn block_bytes(&self) -> u64 {
        self.outline.block_bytes.into()
    }

    pub fn bytes_of(&self, blocks: BlockSet) -> u64 {
        self.ranges(blocks).map(|it| it.end - it.start).sum()
    }

    /// The ranges of bytes that these blocks make, in order.
    pub fn ranges(&self, mut blocks: BlockSet) -> impl Iterator<Item = Range<u64>> + use<> {
        let (block_bytes, length) = (self.block_bytes(), self.length());
        blocks &= first_blocks(self.checked.len() as u32);
        std::iter::from_fn(move || {
            let run = first_run(blocks, BlockSet::BITS);
            blocks &= !run;
            let (first, count) = (u64::from(run.trailing_zeros()), u64::from(run.count_ones()));
            (run != 0).then(|| first * block_bytes..length.min((first + count) * block_bytes))
        })
    }

    /// The block that holds this byte, or none if it is past the end.
    pub fn block_at(&self, offset: u64) -> BlockSet {
        match offset < self.length() {
            true => 1 << (offset / self.block_bytes()),
            false => 0,
        }
    }

    /// Takes bytes from `offset` on, and returns the blocks that they completed.
    pub fn add(
        &mut self,
        sender: Option<SourceId>,
        mut offset: u64,
        mut bytes: &[u8],
        now: Duration,
    ) -> Result<BlockSet, Mismatch> {
        let was_missing = self.missing;
        while let Some(range) = self.ranges(self.block_at(offset)).next()
            && !bytes.is_empty()
        {
            let (piece, rest) = bytes.split_at(bytes.len().min((range.end - offset) as usize));
            let block = self.block_at(offset);
            if self.missing & block != 0
                && let Some(whole) = self.fill(sender, &range, offset, piece)
            {
                if self.outline.check(range.start, &whole) {
                    self.checked[block.trailing_zeros() as usize] = (whole.into(), now);
                    self.missing &= !block;
                } else if sender.is_some() {
                    return Err(Mismatch);
                }
            }
            (offset, bytes) = (range.end, rest);
        }
        let missing = self.missing;
        self.drafts.retain(|draft| missing >> draft.block & 1 == 1);
        Ok(was_missing & !missing)
    }

    /// How many bytes from `start`, where a block begins, this sender has already given.
    pub fn given_bytes(&self, sender: SourceId, start: u64) -> u64 {
        let draft = self.find(Some(sender), start).map(|at| &self.drafts[at]);
        let first = draft.and_then(|draft| draft.filled.first());
        first.map_or(0, |it| if it.start == 0 { it.end as u64 } else { 0 })
    }

    pub fn forget_drafts(&mut self, sender: SourceId, blocks: BlockSet) {
        let is_kept = |it: &Draft| it.sender != Some(sender) || blocks >> it.block & 1 == 0;
        self.drafts.retain(is_kept);
    }

    /// The blocks without their padding, and when each had come.
    pub fn parts(&self) -> impl Iterator<Item = (Bytes, Duration)> {
        let mut left = (self.outline.length - self.outline.padding) as usize;
        self.checked.iter().map(move |(bytes, time)| {
            let part = bytes.slice(..bytes.len().min(left));
            left -= part.len();
            (part, *time)
        })
    }

    /// How many blocks at the start may be kept for a later download.
    pub fn keepable_blocks(&self) -> usize {
        let (count, whole) = (self.checked.len(), self.missing.trailing_zeros() as usize);
        let quarters = (0..4).map(|quarters| count * quarters / 4);
        quarters.filter(|kept| *kept <= whole).max().unwrap_or(0)
    }

    pub fn prefix(&self) -> Prefix {
        let blocks = self.checked[..self.keepable_blocks()].iter();
        let blocks: Vec<_> = blocks.map(|(bytes, _)| &bytes[..]).collect();
        Prefix {
            outline: self.digest(),
            bytes: blocks.concat().into(),
        }
    }

    pub fn resume(&mut self, prefix: &Prefix) {
        let is_whole = self.is_source_of(prefix) && self.outline.check(0, &prefix.bytes);
        if is_whole && (prefix.bytes.len() as u64) < self.length() {
            let _checked_above = self.add(None, 0, &prefix.bytes, Duration::ZERO);
        }
    }

    pub fn is_source_of(&self, prefix: &Prefix) -> bool {
        prefix.outline == self.digest()
    }

    fn digest(&self) -> Digest {
        Digest::of(&self.outline.to_bytes())
    }

    fn find(&self, sender: Option<SourceId>, start: u64) -> Option<usize> {
        let block = (start / self.block_bytes()) as u32;
        (self.drafts.iter()).position(|draft| draft.block == block && draft.sender == sender)
    }

    /// Puts `piece` in the sender's draft of `block`, and returns that once it is full.
    fn fill(
        &mut self,
        sender: Option<SourceId>,
        block: &Range<u64>,
        offset: u64,
        piece: &[u8],
    ) -> Option<Vec<u8>> {
        let index = self.find(sender, block.start).unwrap_or_else(|| {
            self.drafts.push(Draft {
                block: (block.start / self.block_bytes()) as u32,
                sender,
                bytes: vec![0; (block.end - block.start) as usize],
                filled: Vec::new(),
            });
            self.drafts.len() - 1
        });
        let Draft { bytes, filled, .. } = &mut self.drafts[index];
        let start = (offset - block.start) as usize;
        let new = start..start + piece.len();
        bytes[new.clone()].copy_from_slice(piece);
        filled.insert(filled.partition_point(|it| it.start < start), new);
        filled.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            last.end = if touches {
                last.end.max(next.end)
            } else {
                last.end
            };
            touches
        });
        (filled[0] == (0..bytes.len())).then(|| self.drafts.swap_remove(index).bytes)
    }
}

/// The first of these blocks, and those that follow it without a gap, up to `most` in all.
pub(super) fn first_run(blocks: BlockSet, most: u32) -> BlockSet {
    let first = blocks.trailing_zeros() % BlockSet::BITS;
    first_blocks((blocks >> first).trailing_ones().min(most)) << first
}

fn first_blocks(count: u32) -> BlockSet {
    BlockSet::MAX.unbounded_shr(BlockSet::BITS - count)
}
