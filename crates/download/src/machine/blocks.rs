//! The blocks of one long update, checked against its outline as they arrive.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_net::pull::FIRST_BYTES;
use lanternway_net::seal::Outline;

use super::roster::SourceId;

/// Some of an update's blocks, one bit for each. An outline has at most 64.
pub(super) type BlockSet = u64;

pub(super) struct Blocks {
    /// Without its tail and hints, which differ from source to source.
    pub outline: Outline,
    pub missing: BlockSet,
    /// Each checked block, and when it had come.
    checked: Vec<(Bytes, Duration)>,
    drafts: Vec<Draft>,
    /// The first datagrams of each block, kept for whoever is asked for that block next.
    starts: BTreeMap<u32, Vec<u8>>,
}

/// A block that is partly there. Each sender has its own, so that none can spoil another's.
struct Draft {
    block: u32,
    sender: SourceId,
    /// Whether it starts with another sender's bytes, so that nobody is blamed if it is false.
    is_mixed: bool,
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
            starts: BTreeMap::new(),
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
        let count = self.checked.len() as u32;
        let full = u64::from((blocks & first_blocks(count)).count_ones()) * self.block_bytes();
        let short_by = u64::from(count) * self.block_bytes() - self.length();
        full - short_by * u64::from(blocks & last(first_blocks(count)) != 0)
    }

    /// How much `sender` has sent of blocks that aren't whole.
    pub fn begun_bytes(&self, sender: SourceId) -> u64 {
        let drafts = self.drafts.iter().filter(|it| it.sender == sender);
        drafts
            .flat_map(|it| &it.filled)
            .map(|it| it.len() as u64)
            .sum()
    }

    /// The ranges of bytes that these blocks make, in order.
    pub fn ranges(&self, mut blocks: BlockSet) -> impl Iterator<Item = Range<u64>> + use<> {
        let (block_bytes, length) = (self.block_bytes(), self.length());
        blocks &= first_blocks(self.checked.len() as u32);
        std::iter::from_fn(move || {
            let run = blocks & !blocks.wrapping_add(first(blocks, 1));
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

    /// Takes bytes from `offset` on, and returns the blocks of which this sender has now sent all.
    /// One of those is still missing if it began with another sender's bytes, and proved false.
    pub fn add(
        &mut self,
        sender: SourceId,
        mut offset: u64,
        mut bytes: &[u8],
        now: Duration,
    ) -> Result<BlockSet, Mismatch> {
        let mut ended = 0;
        while let Some(range) = self.ranges(self.block_at(offset)).next()
            && !bytes.is_empty()
        {
            let (piece, rest) = bytes.split_at(bytes.len().min((range.end - offset) as usize));
            let block = self.block_at(offset);
            if self.missing & block != 0
                && let Some(draft) = self.fill(sender, &range, offset, piece)
            {
                self.starts.remove(&draft.block);
                if self.outline.check(range.start, &draft.bytes) {
                    self.checked[draft.block as usize] = (draft.bytes.into(), now);
                    self.missing &= !block;
                    self.drafts.retain(|other| other.block != draft.block);
                } else if !draft.is_mixed {
                    return Err(Mismatch);
                }
                ended |= block;
            }
            (offset, bytes) = (range.end, rest);
        }
        Ok(ended)
    }

    /// The bytes of these blocks that `sender` needs to send.
    pub fn left_for(&mut self, sender: SourceId, blocks: BlockSet) -> Vec<Range<u64>> {
        let mut ranges = Vec::from_iter(each(blocks).map(|block| self.left_of(sender, block)));
        ranges.dedup_by(|next, last| {
            let follows = next.start == last.end;
            last.end = if follows { next.end } else { last.end };
            follows
        });
        ranges
    }

    /// A cache sends its first datagrams at once, and the rest after its queue. So the next cache
    /// needn't send those again. It learns only that they came, and no length that another chose.
    fn left_of(&mut self, sender: SourceId, block: BlockSet) -> Range<u64> {
        let range = self.ranges(block).next().expect("it is a block");
        let number = block.trailing_zeros();
        if self.find(sender, number).is_none()
            && let Some(start) = self.starts.get(&number).cloned()
        {
            self.fill(sender, &range, range.start, &start);
            self.drafts.last_mut().expect("just begun").is_mixed = true;
        }
        let draft = self.find(sender, number).map(|at| &self.drafts[at]);
        range.start + draft.map_or(0, Draft::unbroken_bytes) as u64..range.end
    }

    pub fn forget_drafts(&mut self, sender: SourceId, blocks: BlockSet) {
        let is_kept = |it: &Draft| it.sender != sender || blocks >> it.block & 1 == 0;
        self.drafts.retain(is_kept);
    }

    /// When each block had come, and its length without padding.
    pub fn arrivals(&self) -> impl Iterator<Item = (Duration, u64)> {
        let mut left = u64::from(self.outline.length - self.outline.padding);
        self.checked.iter().map(move |(bytes, time)| {
            let length = left.min(bytes.len() as u64);
            left -= length;
            (*time, length)
        })
    }

    /// The whole update. The blocks become slices of it, without their padding, so it is in memory only once.
    pub fn join(&mut self, tail: &[u8]) -> Bytes {
        let lengths = Vec::from_iter(self.arrivals().map(|(_, length)| length as usize));
        let mut update = Vec::with_capacity(lengths.iter().sum::<usize>() + tail.len());
        for ((block, _), length) in self.checked.iter_mut().zip(&lengths) {
            update.extend_from_slice(&std::mem::take(block)[..*length]);
        }
        update.extend_from_slice(tail);
        let update = Bytes::from(update);
        let mut rest = update.clone();
        for ((block, _), length) in self.checked.iter_mut().zip(lengths) {
            *block = rest.split_to(length);
        }
        update
    }

    /// The bytes of its first `count` blocks, which have come.
    pub fn start(&self, count: usize) -> Bytes {
        let blocks = Vec::from_iter(self.checked[..count].iter().map(|(bytes, _)| &bytes[..]));
        blocks.concat().into()
    }

    /// Takes a block that an earlier download kept, and returns whether it matches the outline.
    pub fn insert(&mut self, number: usize, bytes: Bytes) -> bool {
        let is_true = (self.outline).check(number as u64 * self.block_bytes(), &bytes);
        if is_true {
            (self.checked[number].0, self.missing) = (bytes, self.missing & !(1 << number));
        }
        is_true
    }

    fn find(&self, sender: SourceId, block: u32) -> Option<usize> {
        (self.drafts.iter()).position(|draft| draft.block == block && draft.sender == sender)
    }

    /// Puts `piece` in the sender's draft of the block in `range`, and returns that once it is full.
    fn fill(
        &mut self,
        sender: SourceId,
        range: &Range<u64>,
        offset: u64,
        piece: &[u8],
    ) -> Option<Draft> {
        let block = (range.start / self.block_bytes()) as u32;
        let index = self.find(sender, block).unwrap_or_else(|| {
            self.drafts.push(Draft {
                block,
                sender,
                is_mixed: false,
                bytes: vec![0; (range.end - range.start) as usize],
                filled: Vec::new(),
            });
            self.drafts.len() - 1
        });
        let draft = &mut self.drafts[index];
        let had_bytes = draft.unbroken_bytes();
        draft.write((offset - range.start) as usize, piece);
        if draft.unbroken_bytes() == draft.bytes.len() {
            return Some(self.drafts.swap_remove(index));
        }
        let first_bytes = FIRST_BYTES as usize;
        if (had_bytes + 1..=draft.unbroken_bytes()).contains(&first_bytes) {
            let start = || draft.bytes[..first_bytes].to_vec();
            self.starts.entry(block).or_insert_with(start);
        }
        None
    }
}

impl Draft {
    fn write(&mut self, start: usize, piece: &[u8]) {
        let new = start..start + piece.len();
        self.bytes[new.clone()].copy_from_slice(piece);
        let place = self.filled.partition_point(|it| it.start < start);
        self.filled.insert(place, new);
        self.filled.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            if touches {
                last.end = last.end.max(next.end);
            }
            touches
        });
    }

    /// How many bytes it has before its first gap.
    fn unbroken_bytes(&self) -> usize {
        let first = self.filled.first().filter(|it| it.start == 0);
        first.map_or(0, |it| it.end)
    }
}

/// Each of these blocks by itself, in order.
fn each(mut blocks: BlockSet) -> impl Iterator<Item = BlockSet> {
    std::iter::from_fn(move || {
        let block = blocks & blocks.wrapping_neg();
        blocks &= !block;
        (block != 0).then_some(block)
    })
}

/// The first `count` of these blocks.
pub(super) fn first(blocks: BlockSet, count: u32) -> BlockSet {
    each(blocks).take(count as usize).sum()
}

/// The last of these blocks, if there is any.
pub(super) fn last(blocks: BlockSet) -> BlockSet {
    blocks.checked_ilog2().map_or(0, |number| 1 << number)
}

fn first_blocks(count: u32) -> BlockSet {
    BlockSet::MAX.unbounded_shr(BlockSet::BITS - count)
}
