//! The uploads that an origin has yet to answer, and which descriptor's receipt each waits for.
//!
//! Every queue of an origin holds only such uploads, so the limit on them bounds all its queues.
//!
//! Relays retry most when authorities are slowest, and anyone can replay a descriptor. So a repeat
//! costs the peers only [a question](super::origin): it joins the batch under way, or gets the receipt already made.
//! Until then each copy waits in its own sender's line, or a stranger could put one at the back of a flood.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use lanternway_format::{Digest, Entry, Fingerprint, Height, MAX_BATCH_LEAD, Period, Receipt};

use super::{
    queue::Queued,
    senders::{Held, Scarce, Sender},
};
use crate::{
    UploadError,
    context::Context,
    effects::{Effects, Mark},
};

/// The most uploads that are open at once.
pub(super) const MAX_OPEN_UPLOADS: usize = 16_384;

/// The most of them whose relays must be probed, by us and by each peer.
const MAX_PROBED_UPLOADS: usize = 384;

/// So many more are for listed relays, one for each key, when senders have used those up. They are divided
/// by the ranges in which the relays are listed, so only one who has many listed relays can take them.
const MAX_PROBED_ENTRIES: usize = 128;

/// The most relays that one origin has probed at once. A prober must ask this many at once, so that a
/// silent address never makes another sender's probe wait.
pub const MAX_PROBES_OF_AN_ORIGIN: usize = MAX_PROBED_UPLOADS + MAX_PROBED_ENTRIES;

/// Stands for an upload that nobody waits for, and that gets no reply.
pub(super) const NO_TICKET: u64 = u64::MAX;

/// An upload's place among the probed.
#[derive(Clone, Copy)]
enum Probed {
    No,
    AsSender,
    /// It needs the place of this key, which is listed there. Only the key's signature can take that.
    Claims(Fingerprint, Sender),
    AsEntry(Fingerprint, Sender),
}

/// A receipt, and the stores that it rests on.
#[derive(Clone)]
pub(super) struct Made {
    pub receipt: Arc<Receipt>,
    pub mark: Mark,
}

#[derive(Default)]
pub(super) struct Tickets {
    open: BTreeMap<u64, (Sender, Probed, Fingerprint)>,
    /// The keys that have had too many revisions since the newest document. Peers may have counted others
    /// first, and refuse the one that we took. They say so only by their silence.
    pub too_frequent: BTreeSet<Fingerprint>,
    /// Those of them whose senders have hung up, most often with another origin's receipt.
    abandoned: BTreeSet<u64>,
    places: Held<64>,
    probed_places: Scarce<4>,
    entry_places: Scarce<4>,
    probed_entries: BTreeSet<Fingerprint>,
    /// How many copies of each descriptor are in the queues.
    queued: BTreeMap<Digest, usize>,
    /// The tickets of each descriptor that is in a batch.
    waiting: BTreeMap<Digest, Vec<u64>>,
    /// The descriptors of those tickets, by when each ticket's time is up. Some have been answered.
    due: BTreeMap<(Duration, u64), Digest>,
    /// The recent receipts, by our height and the open round when each was made.
    made: BTreeMap<(Height, Period), BTreeMap<Digest, Made>>,
}

impl Tickets {
    /// Gives an upload a place until it is answered.
    pub fn open(
        &mut self,
        ticket: u64,
        sender: Sender,
        is_probed: bool,
        (relay, listed): (Fingerprint, Option<&Entry>),
    ) -> Result<(), UploadError> {
        // A test network has no senders to protect from each other, and its probes take no time.
        let is_probed = is_probed && sender.range().is_some();
        if !self.places.has_room(sender, MAX_OPEN_UPLOADS) {
            return Err(UploadError::Share("open uploads"));
        }
        let probed = if !is_probed {
            Probed::No
        } else if self.probed_places.has_room(sender, MAX_PROBED_UPLOADS) {
            self.probed_places.take(sender, MAX_PROBED_UPLOADS);
            Probed::AsSender
        } else {
            let entry = listed.ok_or(UploadError::Share("probes"))?;
            Probed::Claims(
                entry.id(),
                Sender::new(entry.profile.address().map(|it| it.ip())),
            )
        };
        self.places.take(sender);
        self.open.insert(ticket, (sender, probed, relay));
        Ok(())
    }

    /// Gives an upload whose signature is good the place that it claims, if it claims one.
    pub fn handle_signed(&mut self, ticket: u64) -> Result<(), UploadError> {
        if let Some((_, probed, _)) = self.open.get_mut(&ticket)
            && let Probed::Claims(id, home) = *probed
        {
            if !(self.entry_places.has_room(home, MAX_PROBED_ENTRIES)
                && self.probed_entries.insert(id))
            {
                return Err(UploadError::Share("probes"));
            }
            self.entry_places.take(home, MAX_PROBED_ENTRIES);
            *probed = Probed::AsEntry(id, home);
        }
        Ok(())
    }

    pub fn handle_document(&mut self) {
        self.too_frequent.clear();
        self.probed_places.handle_document();
        self.entry_places.handle_document();
    }

    pub fn abandon(&mut self, ticket: u64) {
        if self.open.contains_key(&ticket) {
            self.abandoned.insert(ticket);
        }
    }

    pub fn sender(&self, ticket: u64) -> Sender {
        (self.open.get(&ticket)).map_or(Sender::new(None), |(sender, ..)| *sender)
    }

    /// Takes an admitted upload. Returns whether it must wait in a queue.
    pub fn enter_queue(&mut self, effects: &mut Effects, upload: &Queued) -> bool {
        let is_queued = !self.join(effects, upload);
        if is_queued {
            *self.queued.entry(upload.descriptor.digest()).or_default() += 1;
        }
        is_queued
    }

    /// Takes an upload that leaves its queue. Returns whether it needs a batch, and then has it wait for that.
    pub fn leave_queue(&mut self, effects: &mut Effects, upload: &Queued) -> bool {
        let descriptor = upload.descriptor.digest();
        if let Some(copies @ 2..) = self.queued.remove(&descriptor) {
            self.queued.insert(descriptor, copies - 1);
        }
        if self.abandoned.contains(&upload.ticket) {
            self.refuse(effects, upload.ticket, UploadError::NoQuorum);
            return false;
        }
        let is_first = !self.join(effects, upload);
        if is_first {
            self.waiting.insert(descriptor, Vec::new());
            self.join(effects, upload);
        }
        is_first
    }

    /// Refuses those whose time is up, since a queue and a batch may each take all of it. The batch goes
    /// on, so that the peers' acceptances aren't wasted, and a repeat may find its receipt.
    pub fn expire(&mut self, effects: &mut Effects, error: &UploadError) {
        while let Some(first) = self.due.first_entry() {
            let (until, ticket) = *first.key();
            if self.open.contains_key(&ticket) && !effects.wait_until(until) {
                break;
            }
            if let Some(tickets) = self.waiting.get_mut(&first.remove())
                && let Some(place) = tickets.iter().position(|it| *it == ticket)
            {
                tickets.remove(place);
                self.refuse(effects, ticket, error.clone());
            }
        }
    }

    /// Returns whether there is a receipt to give it, or a batch for it to wait for.
    fn join(&mut self, effects: &mut Effects, upload: &Queued) -> bool {
        let (descriptor, ticket) = (upload.descriptor.digest(), upload.ticket);
        if let Some(made) = self
            .made
            .values()
            .rev()
            .find_map(|made| made.get(&descriptor))
        {
            self.reply(effects, ticket, Ok(made.clone()));
        } else if let Some(tickets) = self.waiting.get_mut(&descriptor) {
            tickets.push(ticket);
            self.due.insert((upload.until, ticket), descriptor);
        } else {
            return false;
        }
        true
    }

    pub fn acknowledge(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        descriptor: Digest,
        made: &Made,
    ) {
        (self.made.entry(age(cx)).or_default()).insert(descriptor, made.clone());
        for ticket in self.take(descriptor) {
            self.reply(effects, ticket, Ok(made.clone()));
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

    fn reply(&mut self, effects: &mut Effects, ticket: u64, mut result: Result<Made, UploadError>) {
        if ticket == NO_TICKET {
            return;
        }
        if let Some((sender, probed, relay)) = self.open.remove(&ticket) {
            if matches!(result, Err(UploadError::NoQuorum)) && self.too_frequent.contains(&relay) {
                result = Err(UploadError::TooOften);
            }
            self.abandoned.remove(&ticket);
            self.places.release(sender);
            match probed {
                Probed::No | Probed::Claims(..) => {}
                Probed::AsSender => self.probed_places.held.release(sender),
                Probed::AsEntry(id, home) => {
                    self.entry_places.held.release(home);
                    self.probed_entries.remove(&id);
                }
            }
        }
        let mark = match &result {
            Ok(made) => made.mark,
            // Relays act on these as on a promise.
            Err(UploadError::Retired | UploadError::Revision { .. }) => effects.mark(),
            Err(_) => Mark::NONE,
        };
        effects.reply_after(mark, ticket, result.map(|it| Receipt::clone(&it.receipt)));
    }

    /// Whether an upload of it would now get a receipt for which peers were asked before it came.
    pub fn is_repeat(&self, descriptor: &Digest) -> bool {
        self.waiting.contains_key(descriptor)
            || self.made.values().any(|it| it.contains_key(descriptor))
    }

    pub fn is_waiting(&self, descriptor: &Digest) -> bool {
        self.queued.contains_key(descriptor) || self.waiting.contains_key(descriptor)
    }

    pub fn take(&mut self, descriptor: Digest) -> Vec<u64> {
        self.waiting.remove(&descriptor).unwrap_or_default()
    }

    /// Forgets the receipts from before the last document but one. Their entries may have been dropped since, and
    /// a repeat then needs a new batch. We may also have missed documents, so the clock counts too.
    pub fn forget_old_receipts(&mut self, cx: &Context) {
        let (height, round) = age(cx);
        (self.made).retain(|(then, open), _| {
            height.since(*then) <= 1 && round.0.abs_diff(open.0) <= MAX_BATCH_LEAD
        });
    }
}

fn age(cx: &Context) -> (Height, Period) {
    (cx.height(), cx.open_round())
}
