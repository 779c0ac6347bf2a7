//! Batches of a liar's own, whose certificates it cuts to any shape.
//!
//! With five honest acceptances, the liar's own is the sixth. So its mask alone decides which of a
//! batch's descriptors a certificate proves, and each peer can be given another.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_format::{Digest, MAX_BATCH_DESCRIPTORS, Seat, SignedDescriptor};
use lanternway_protocol::{
    Message,
    message::{Acceptance, Batch, Certificate},
};

use crate::cabal::{Cabal, Letter};

#[derive(Default)]
pub(crate) struct Canvass {
    /// The uploads that are in no batch yet.
    uploads: Vec<SignedDescriptor>,
    /// The batches that wait for acceptances.
    batches: BTreeMap<Digest, Accepted>,
}

/// A batch, and the honest acceptances of it.
pub(crate) struct Accepted {
    pub batch: Batch,
    acceptances: BTreeMap<Seat, Acceptance>,
}

impl Canvass {
    /// Keeps a relay's upload for [`open_uploads`](Self::open_uploads).
    pub fn upload(&mut self, bytes: &Bytes) {
        self.uploads.extend(SignedDescriptor::parse(bytes.clone()));
    }

    /// Opens batches of all the uploads that it has kept.
    pub fn open_uploads(&mut self, cabal: &Cabal) -> Vec<Letter> {
        let uploads = std::mem::take(&mut self.uploads);
        let batches = (uploads.chunks(MAX_BATCH_DESCRIPTORS)).filter_map(|some| cabal.batch(some));
        batches.flat_map(|batch| self.open(cabal, batch)).collect()
    }

    /// Asks every honest authority to accept a batch.
    pub fn open(&mut self, cabal: &Cabal, batch: Batch) -> Vec<Letter> {
        let accepted = Accepted {
            batch: batch.clone(),
            acceptances: BTreeMap::new(),
        };
        self.batches.insert(batch.header.digest(), accepted);
        cabal.to_victims([Message::Admit(batch)])
    }

    /// Takes any message. Returns a batch once it lacks only the liar's own acceptance.
    pub fn hear(&mut self, cabal: &Cabal, message: &Message) -> Option<Accepted> {
        let Message::Accept { batch, acceptance } = message else {
            return None;
        };
        let acceptances = &mut self.batches.get_mut(batch)?.acceptances;
        acceptances.insert(acceptance.endorsement.seat, *acceptance);
        (acceptances.len() + 1 == cabal.quorum()).then(|| self.batches.remove(batch))?
    }
}

impl Accepted {
    /// The places of the descriptors that all of the honest acceptances have.
    pub fn places(&self) -> Vec<usize> {
        let is_accepted = |place: &usize| {
            let mut masks = self.acceptances.values().map(|each| each.mask);
            masks.all(|mask| mask >> place & 1 == 1)
        };
        (0..self.batch.descriptors.len())
            .filter(is_accepted)
            .collect()
    }

    /// The certificate that proves the upload in this place, and carries no other.
    pub fn alone(&self, cabal: &Cabal, place: usize) -> Option<Certificate> {
        let mut certificate = self.certificate(cabal, 1 << place)?;
        let slots = certificate.batch.descriptors.iter_mut().enumerate();
        (slots.filter(|(other, _)| *other != place)).for_each(|(_, slot)| slot.clear());
        Some(certificate)
    }

    /// The certificate that proves these descriptors and no others.
    pub fn certificate(&self, cabal: &Cabal, mask: u64) -> Option<Certificate> {
        let header = &self.batch.header;
        let seat = cabal.seat(header.epoch)?;
        let statement =
            Acceptance::statement(cabal.network(), header.period, header.digest(), mask);
        let endorsement = cabal.signer.endorse(seat, &statement);
        let mut acceptances = self.acceptances.clone();
        acceptances.insert(seat, Acceptance { mask, endorsement });
        Some(Certificate {
            batch: self.batch.clone(),
            acceptances: acceptances.into_values().collect(),
        })
    }
}
