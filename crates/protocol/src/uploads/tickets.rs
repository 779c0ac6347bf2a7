//! The uploads that an origin has yet to answer, and which descriptor's receipt each waits for.
//!
//! Every queue of an origin holds only such uploads, so the limit on them bounds all its queues.
//!
//! Relays retry most when authorities are slowest, and anyone can replay a descriptor. So a repeat
//! costs the peers nothing: it joins the attempt under way, or gets the receipt already made.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    mem,
    sync::Arc,
};

use lanternway_format::{Digest, Receipt};

use super::senders::{Held, Sender};
use crate::{Action, UploadError, effects::Effects};

/// The most uploads that are open at once.
pub(super) const MAX_OPEN_UPLOADS: usize = 16_384;

/// The most of them whose relays must be probed, by us and by each peer. A prober asks this many at
/// once for one origin, so a silent address never makes another sender's probe wait.
const MAX_PROBED_UPLOADS: usize = 384;

#[derive(Default)]
pub(super) struct Tickets {
    /// Each ticket's sender, and whether it has a place among the probed.
    open: BTreeMap<u64, (Sender, bool)>,
    places: Held<64>,
    probed_places: Held<4>,
    waiting: BTreeMap<Digest, Vec<u64>>,
    /// Receipts made since the newest document, and since the one before.
    made: [BTreeMap<Digest, Arc<Receipt>>; 2],
}

impl Tickets {
    /// Gives an upload a place until it is answered.
    pub fn open(
        &mut self,
        ticket: u64,
        sender: Sender,
        is_probed: bool,
    ) -> Result<(), UploadError> {
        // A test network has no senders to protect from each other, and its probes take no time.
        let is_probed = is_probed && sender.range().is_some();
        if !self.places.has_room(sender, MAX_OPEN_UPLOADS) {
            return Err(UploadError::Share("open uploads"));
        }
        if is_probed {
            if !self.probed_places.has_room(sender, MAX_PROBED_UPLOADS) {
                return Err(UploadError::Share("probes"));
            }
            self.probed_places.take(sender);
        }
        self.places.take(sender);
        self.open.insert(ticket, (sender, is_probed));
        Ok(())
    }

    pub fn sender(&self, ticket: u64) -> Sender {
        (self.open.get(&ticket)).map_or(Sender::new(None), |(sender, _)| *sender)
    }

    /// Takes an admitted upload. Returns whether it needs an attempt of its own.
    pub fn join(&mut self, effects: &mut Effects, descriptor: Digest, ticket: u64) -> bool {
        if let Some(receipt) = self.made.iter().find_map(|made| made.get(&descriptor)) {
            self.reply(effects, ticket, Ok(Receipt::clone(receipt)));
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
            self.reply(effects, ticket, Ok(Receipt::clone(receipt)));
        }
    }

    pub fn fail(&mut self, effects: &mut Effects, descriptor: Digest, error: &UploadError) {
        for ticket in self.take(descriptor) {
            self.refuse(effects, ticket, error.clone());
        }
    }

    pub fn refuse(&mut self, effects: &mut Effects, ticket: u64, error: UploadError) {
        self.reply(effects, ticket, Err(error));
    }

    fn reply(&mut self, effects: &mut Effects, ticket: u64, result: Result<Receipt, UploadError>) {
        if let Some((sender, is_probed)) = self.open.remove(&ticket) {
            self.places.release(sender);
            if is_probed {
                self.probed_places.release(sender);
            }
        }
        effects.act(Action::Reply { ticket, result });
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
