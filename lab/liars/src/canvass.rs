//! Batches of a liar's own, whose certificates it cuts to any shape.
//!
//! With five honest acceptances, the liar's own is the sixth. So its mask alone decides which of a
//! batch's descriptors a certificate proves, and each peer can be given another.

use std::collections::BTreeMap;

use lanternway_format::{Digest, Seat};
use lanternway_protocol::{
    Message,
    message::{Acceptance, Batch, Certificate},
};

use crate::cabal::{Cabal, Letter};

/// The batches that wait for acceptances.
#[derive(Default)]
pub(crate) struct Canvass(BTreeMap<Digest, Accepted>);

/// A batch, and the honest acceptances of it.
pub(crate) struct Accepted {
    pub batch: Batch,
    acceptances: BTreeMap<Seat, Acceptance>,
}

impl Canvass {
    /// Asks every honest authority to accept a batch.
    pub fn open(&mut self, cabal: &Cabal, batch: Batch) -> Vec<Letter> {
        let accepted = Accepted {
            batch: batch.clone(),
            acceptances: BTreeMap::new(),
        };
        self.0.insert(batch.header.digest(), accepted);
        cabal.to_victims([Message::Admit(batch)])
    }

    /// Takes any message. Returns a batch once it lacks only the liar's own acceptance.
    pub fn hear(&mut self, cabal: &Cabal, message: &Message) -> Option<Accepted> {
        let Message::Accept { batch, acceptance } = message else {
            return None;
        };
        let acceptances = &mut self.0.get_mut(batch)?.acceptances;
        acceptances.insert(acceptance.endorsement.seat, *acceptance);
        (acceptances.len() + 1 == cabal.quorum()).then(|| self.0.remove(batch))?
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
