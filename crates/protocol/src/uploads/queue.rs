//! Admitted uploads that wait for a batch. The ranges that sent them take turns.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lanternway_format::{MAX_BATCH_DESCRIPTORS, SignedDescriptor, admission::Prefix};

use super::senders::Sender;
use crate::effects::Effects;

pub(super) struct Queued {
    pub descriptor: SignedDescriptor,
    pub sender: Sender,
    /// When it stops waiting.
    pub until: Duration,
}

#[derive(Default)]
pub(super) struct Queue {
    by_range: BTreeMap<Option<Prefix>, VecDeque<Queued>>,
    /// The ranges that have something waiting, the next to be served first.
    turns: VecDeque<Option<Prefix>>,
    len: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, upload: Queued) {
        let range = upload.sender.range();
        let waiting = self.by_range.entry(range).or_default();
        if waiting.is_empty() {
            self.turns.push_back(range);
        }
        waiting.push_back(upload);
        self.len += 1;
    }

    /// Takes a batch of those that `may_go`, one from each range in turn. That is asked once of
    /// each upload that is taken.
    pub fn take(&mut self, mut may_go: impl FnMut(&Queued) -> bool) -> Vec<SignedDescriptor> {
        let (mut batch, mut held_back) = (Vec::new(), Vec::new());
        while batch.len() < MAX_BATCH_DESCRIPTORS
            && let Some(range) = self.turns.pop_front()
        {
            let waiting = self.by_range.get_mut(&range).expect("it has a turn");
            // One address that is held back doesn't hold back the rest of its range.
            let next = waiting.iter().position(&mut may_go);
            match next.and_then(|at| waiting.remove(at)) {
                Some(upload) => batch.push(upload.descriptor),
                None => held_back.push(range),
            }
            if waiting.is_empty() {
                self.by_range.remove(&range);
            } else if next.is_some() {
                self.turns.push_back(range);
            }
        }
        self.turns.extend(held_back);
        self.len -= batch.len();
        batch
    }

    /// Takes those that have waited too long.
    pub fn expire(&mut self, effects: &mut Effects) -> Vec<Queued> {
        let mut late = Vec::new();
        self.by_range.retain(|_, waiting| {
            while let Some(upload) = waiting.pop_front_if(|it| effects.wait_until(it.until)) {
                late.push(upload);
            }
            !waiting.is_empty()
        });
        if !late.is_empty() {
            self.turns.retain(|range| self.by_range.contains_key(range));
            self.len -= late.len();
        }
        late
    }
}
