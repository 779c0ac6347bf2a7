//! Admitted uploads that wait for a batch.
//!
//! Each range that has some waiting gets as many bytes into batches as any other, and its addresses take
//! turns. So an upload waits for no more of each other range's bytes than it has itself.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lanternway_format::{MAX_BATCH_DESCRIPTORS, SignedDescriptor, admission::Prefix};

use super::senders::Sender;
use crate::effects::Effects;

pub(super) struct Queued {
    pub ticket: u64,
    pub descriptor: SignedDescriptor,
    pub sender: Sender,
    /// When it stops waiting.
    pub until: Duration,
}

#[derive(Default)]
pub(super) struct Queue {
    /// For each range, what each of its addresses has waiting. The first address is served next.
    ranges: BTreeMap<Option<Prefix>, VecDeque<VecDeque<Queued>>>,
    /// Each range, by the `served_bytes` at which its next upload is due, and then by arrival.
    turns: BTreeMap<(u64, u64), Option<Prefix>>,
    /// What each range would have had, if every upload's bytes had been divided among all that were waiting.
    served_bytes: u64,
    turns_given: u64,
    len: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, upload: Queued) {
        let range = upload.sender.range();
        if !self.ranges.contains_key(&range) {
            self.give_turn(
                range,
                self.served_bytes + upload.descriptor.bytes().len() as u64,
            );
        }
        let addresses = self.ranges.entry(range).or_default();
        match (addresses.iter_mut()).find(|its| its[0].sender == upload.sender) {
            Some(its) => its.push_back(upload),
            None => addresses.push_back(VecDeque::from([upload])),
        }
        self.len += 1;
    }

    fn give_turn(&mut self, range: Option<Prefix>, at_bytes: u64) {
        self.turns_given += 1;
        (self.turns).insert((at_bytes, self.turns_given), range);
    }

    /// Takes a batch of those that need one. It ends with the upload that uses up this room.
    pub fn take(
        &mut self,
        mut room_bytes: usize,
        mut needs_batch: impl FnMut(&Queued) -> bool,
    ) -> Vec<SignedDescriptor> {
        let mut batch = Vec::new();
        while batch.len() < MAX_BATCH_DESCRIPTORS
            && room_bytes > 0
            && let Some(((at_bytes, _), range)) = self.turns.pop_first()
        {
            let ranges = self.ranges.len();
            let addresses = self.ranges.get_mut(&range).expect("it has a turn");
            let mut its = addresses.pop_front().expect("no range is empty");
            let upload = its.pop_front().expect("no address is empty");
            let bytes = upload.descriptor.bytes().len();
            addresses.extend(Some(its).filter(|its| !its.is_empty()));
            self.served_bytes += bytes.div_ceil(ranges) as u64;
            match (addresses.front()).map(|its| its[0].descriptor.bytes().len()) {
                Some(bytes) => self.give_turn(range, at_bytes + bytes as u64),
                None => drop(self.ranges.remove(&range)),
            }
            self.len -= 1;
            if needs_batch(&upload) {
                room_bytes = room_bytes.saturating_sub(bytes);
                batch.push(upload.descriptor);
            }
        }
        batch
    }

    /// Takes those that have waited too long.
    pub fn expire(&mut self, effects: &mut Effects) -> Vec<Queued> {
        let mut late = Vec::new();
        self.ranges.retain(|_, addresses| {
            addresses.retain_mut(|its| {
                while let Some(upload) = its.pop_front_if(|it| effects.wait_until(it.until)) {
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
