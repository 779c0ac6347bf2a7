//! Who waits for which descriptor's receipt.
//!
//! Relays retry most when authorities are slowest, and anyone can replay a descriptor. So a repeat
//! costs the peers nothing: it joins the attempt under way, or gets the receipt already made.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    mem,
    sync::Arc,
};

use lanternway_format::{Digest, Receipt};

use crate::{Action, UploadError, effects::Effects};

#[derive(Default)]
pub(super) struct Tickets {
    waiting: BTreeMap<Digest, Vec<u64>>,
    /// Receipts made since the newest document, and since the one before.
    made: [BTreeMap<Digest, Arc<Receipt>>; 2],
}

impl Tickets {
    /// Takes an admitted upload. Returns whether it needs an attempt of its own.
    pub fn join(&mut self, effects: &mut Effects, descriptor: Digest, ticket: u64) -> bool {
        if let Some(receipt) = self.made.iter().find_map(|made| made.get(&descriptor)) {
            let result = Ok(Receipt::clone(receipt));
            effects.act(Action::Reply { ticket, result });
            return false;
        }
        let entry = self.waiting.entry(descriptor);
        let is_first = matches!(entry, Entry::Vacant(_));
        entry.or_default().push(ticket);
        is_first
    }

    pub fn acknowledge(
        &mut self,
        effects: &mut Effects,
        descriptor: Digest,
        receipt: &Arc<Receipt>,
    ) {
        self.made[0].insert(descriptor, receipt.clone());
        for ticket in self.take(descriptor) {
            let result = Ok(Receipt::clone(receipt));
            effects.act(Action::Reply { ticket, result });
        }
    }

    pub fn fail(&mut self, effects: &mut Effects, descriptor: Digest, error: &UploadError) {
        for ticket in self.take(descriptor) {
            refuse(effects, ticket, error.clone());
        }
    }

    pub fn is_waiting(&self, descriptor: &Digest) -> bool {
        self.waiting.contains_key(descriptor)
    }

    pub fn take(&mut self, descriptor: Digest) -> Vec<u64> {
        self.waiting.remove(&descriptor).unwrap_or_default()
    }

    pub fn handle_document(&mut self) {
        self.made[1] = mem::take(&mut self.made[0]);
    }
}

pub(super) fn refuse(effects: &mut Effects, ticket: u64, error: UploadError) {
    let result = Err(error);
    effects.act(Action::Reply { ticket, result });
}
