//! Admitted uploads that wait for a batch.
//!
//! Each range that has some waiting gets as many bytes into batches as any other, and its addresses take
//! turns. So an upload waits for no more of each other range's bytes than it has itself.
//!
//! Enough ranges would still keep it waiting too long. So *urgent* uploads go before all others: a listed
//! relay's retirement, and a change that its own allowance pays for. A key has few of those, so no flood of
//! them can be kept up. Half of the rest is for the first uploads of ranges that have been quiet, as a flood's haven't.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use lanternway_format::{MAX_BATCH_DESCRIPTORS, SignedDescriptor, admission::Prefix};

use super::senders::Sender;
use crate::effects::Effects;

/// Bytes are counted in this many parts, and each range's part of an upload is rounded down. If
/// `served` ran ahead of the ranges that stay in the queue, every other would be placed ever further back.
const PARTS_OF_A_BYTE: u128 = 1 << 32;

/// A range is quiet once it has sent nothing for so long.
const QUIET_TIME: Duration = Duration::from_secs(60);

pub(super) struct Queued {
    pub ticket: u64,
    pub descriptor: SignedDescriptor,
    pub sender: Sender,
    /// When it stops waiting.
    pub until: Duration,
}

impl Queued {
    fn is_late(&self, effects: &mut Effects, needed: Duration) -> bool {
        effects.wait_until(self.until.saturating_sub(needed))
    }

    fn parts(&self) -> u128 {
        self.descriptor.bytes().len() as u128 * PARTS_OF_A_BYTE
    }
}

#[derive(Default)]
pub(super) struct Queue {
    urgent: Line,
    firsts: Line,
    others: Line,
    /// How many more bytes `firsts` has had than `others`, while both have had some waiting.
    firsts_lead: isize,
    /// The `until` of each range's last upload, unless that was old at the time of `pruned`.
    last_uploads: BTreeMap<Prefix, Duration>,
    pruned: Duration,
    /// Those that had their turn while they were [held back](super::copies). They keep it.
    set_aside: VecDeque<Queued>,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.urgent.len + self.firsts.len + self.others.len + self.set_aside.len()
    }

    pub fn push(&mut self, upload: Queued, is_urgent: bool) {
        match is_urgent {
            true => self.urgent.push(upload),
            false if self.ends_a_quiet(&upload) => self.firsts.push(upload),
            false => self.others.push(upload),
        }
    }

    fn ends_a_quiet(&mut self, upload: &Queued) -> bool {
        let is_recent = |last: &Duration| upload.until < *last + QUIET_TIME;
        if !is_recent(&self.pruned) {
            self.last_uploads.retain(|_, it| is_recent(it));
            self.pruned = upload.until;
        }
        let last = |range| self.last_uploads.insert(range, upload.until);
        (upload.sender.range().map(last)).is_some_and(|it| !it.as_ref().is_some_and(is_recent))
    }

    /// Takes a batch of those that need one. It ends with the upload that uses up this room.
    pub fn take(
        &mut self,
        mut room_bytes: usize,
        is_held_back: impl Fn(&Queued) -> bool,
        mut needs_batch: impl FnMut(&Queued) -> bool,
    ) -> Vec<SignedDescriptor> {
        let (mut batch, mut held_back) = (Vec::new(), Vec::new());
        while batch.len() < MAX_BATCH_DESCRIPTORS
            && room_bytes > 0
            && let Some(upload) = (self.urgent.pop())
                .or_else(|| self.set_aside.pop_front())
                .or_else(|| self.pop_ordinary())
        {
            if is_held_back(&upload) {
                held_back.push(upload);
            } else if needs_batch(&upload) {
                room_bytes = room_bytes.saturating_sub(upload.descriptor.bytes().len());
                batch.push(upload.descriptor);
            }
        }
        self.set_aside.extend(held_back);
        batch
    }

    /// The two lines get equal bytes, or many ranges that each came once would hold up all the rest.
    fn pop_ordinary(&mut self) -> Option<Queued> {
        if self.firsts.len == 0 || self.others.len == 0 {
            self.firsts_lead = 0;
            return self.firsts.pop().or_else(|| self.others.pop());
        }
        let (upload, sign) = match self.firsts_lead <= 0 {
            true => (self.firsts.pop()?, 1),
            false => (self.others.pop()?, -1),
        };
        self.firsts_lead += sign * upload.descriptor.bytes().len() as isize;
        Some(upload)
    }

    /// Takes those that have no more than this left of their time.
    pub fn expire(&mut self, effects: &mut Effects, needed: Duration) -> Vec<Queued> {
        let mut late = self.urgent.expire(effects, needed);
        late.extend(self.firsts.expire(effects, needed));
        late.extend(self.others.expire(effects, needed));
        for upload in mem::take(&mut self.set_aside) {
            match upload.is_late(effects, needed) {
                true => late.push(upload),
                false => self.set_aside.push_back(upload),
            }
        }
        late
    }
}

#[derive(Default)]
struct Line {
    /// For each range, what each of its addresses has waiting. The first address is served next.
    ranges: BTreeMap<Option<Prefix>, VecDeque<VecDeque<Queued>>>,
    /// Each range, by the `served` at which its next upload is due, and then by arrival.
    turns: BTreeMap<(u128, u64), Option<Prefix>>,
    /// What each range would have had, if every upload's bytes had been divided among all that were waiting.
    served: u128,
    turns_given: u64,
    len: usize,
}

impl Line {
    fn push(&mut self, upload: Queued) {
        let range = upload.sender.range();
        if !self.ranges.contains_key(&range) {
            self.give_turn(range, self.served + upload.parts());
        }
        let addresses = self.ranges.entry(range).or_default();
        match (addresses.iter_mut()).find(|its| its[0].sender == upload.sender) {
            Some(its) => its.push_back(upload),
            None => addresses.push_back(VecDeque::from([upload])),
        }
        self.len += 1;
    }

    fn give_turn(&mut self, range: Option<Prefix>, at: u128) {
        self.turns_given += 1;
        (self.turns).insert((at, self.turns_given), range);
    }

    fn pop(&mut self) -> Option<Queued> {
        let ((at, _), range) = self.turns.pop_first()?;
        let ranges = self.ranges.len();
        let addresses = self.ranges.get_mut(&range).expect("it has a turn");
        let mut its = addresses.pop_front().expect("no range is empty");
        let upload = its.pop_front().expect("no address is empty");
        addresses.extend(Some(its).filter(|its| !its.is_empty()));
        self.served += upload.parts() / ranges as u128;
        match (addresses.front()).map(|its| its[0].parts()) {
            Some(parts) => self.give_turn(range, at + parts),
            None => drop(self.ranges.remove(&range)),
        }
        self.len -= 1;
        Some(upload)
    }

    fn expire(&mut self, effects: &mut Effects, needed: Duration) -> Vec<Queued> {
        let mut late = Vec::new();
        self.ranges.retain(|_, addresses| {
            addresses.retain_mut(|its| {
                while let Some(upload) = its.pop_front_if(|it| it.is_late(effects, needed)) {
                    late.push(upload);
                }
                !its.is_empty()
            });
            !addresses.is_empty()
        });
        if !late.is_empty() {
            (self.turns).retain(|_, range| self.ranges.contains_key(range));
            self.len -= late.len();
        }
        late
    }
}
