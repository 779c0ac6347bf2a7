//! Makes every honest vote name megabytes that no other authority holds.
//!
//! The liar passes honest relays' uploads on again, dated a document later so that its certificates
//! displace the honest ones. Each upload gets a certificate to itself, and another for each peer.
//! The places of the batch that a certificate doesn't prove are filled with junk.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use lanternway_format::{
    Digest, MAX_BATCH_DESCRIPTORS, MAX_DESCRIPTOR_BYTES, PublicKey, SignedDescriptor,
};
use lanternway_protocol::{Message, message::Batch};

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    canvass::{Accepted, Canvass},
};

/// This many descriptors of each batch spell a peer's number, which makes its certificates its own.
const MARKS: usize = 3;

/// The time between one peer's certificates. Faster, and the liar's own outbox would drop them.
const PACE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct PaddedCertificates {
    seen: BTreeSet<Digest>,
    uploads: Vec<SignedDescriptor>,
    canvass: Canvass,
    next_send: Duration,
}

impl Behaviour for PaddedCertificates {
    fn hear(&mut self, cabal: &mut Cabal, _: PublicKey, message: &Message) -> Vec<Letter> {
        if let Message::Admit(batch) = message {
            self.collect(batch);
        }
        match self.canvass.hear(cabal, message) {
            Some(accepted) => self.hand_out(cabal, &accepted),
            None => Vec::new(),
        }
    }

    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let mut letters = Vec::new();
        for uploads in std::mem::take(&mut self.uploads).chunks(MAX_BATCH_DESCRIPTORS) {
            if let Some(mut batch) = cabal.batch(uploads) {
                batch.header.height = batch.header.height.next();
                letters.extend(self.canvass.open(cabal, batch));
            }
        }
        letters
    }
}

impl PaddedCertificates {
    fn collect(&mut self, batch: &Batch) {
        let parse = |bytes: &Bytes| SignedDescriptor::parse(bytes.clone()).ok();
        let uploads = batch.descriptors.iter().filter_map(parse);
        (self.uploads).extend(uploads.filter(|upload| self.seen.insert(upload.digest())));
    }

    fn hand_out(&mut self, cabal: &Cabal, accepted: &Accepted) -> Vec<Letter> {
        let junk = Bytes::from(vec![0xa5; MAX_DESCRIPTOR_BYTES]);
        let (places, mut letters) = (accepted.places(), Vec::new());
        let (marks, places) = places.split_at(MARKS.min(places.len() / 2));
        for place in places {
            self.next_send = self.next_send.max(cabal.now.monotonic) + PACE;
            for (number, victim) in cabal.victims().into_iter().enumerate() {
                let marked = marks.iter().zip(0..).filter(|(_, n)| number >> n & 1 == 1);
                let mask = marked.fold(1 << place, |mask, (mark, _)| mask | 1 << mark);
                let Some(mut certificate) = accepted.certificate(cabal, mask) else {
                    continue;
                };
                let slots = certificate.batch.descriptors.iter_mut().zip(0..);
                for (slot, _) in slots.filter(|(_, other)| mask >> other & 1 == 0) {
                    slot.clone_from(&junk);
                }
                letters.push(Letter {
                    delay: self.next_send - cabal.now.monotonic,
                    ..Letter::new(victim, Message::Hold(certificate))
                });
            }
        }
        letters
    }
}
