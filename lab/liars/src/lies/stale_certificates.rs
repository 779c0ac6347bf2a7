//! A receipt for a certificate that expires before the next merge would promise what no vote can
//! deliver.

use lanternway_merge::is_expired;
use lanternway_protocol::Message;
use rand::Rng as _;

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct StaleCertificates;

impl Behaviour for StaleCertificates {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        if !cabal.rng.random_ratio(1, 10) {
            return Vec::new();
        }
        let (seat, height) = (cabal.seat(cabal.epoch()), cabal.height());
        let expiring = cabal.certificates.values().filter(|certificate| {
            let header = &certificate.batch.header;
            Some(header.origin) == seat
                && is_expired(header.height, height)
                && !is_expired(header.height.next(), height)
        });
        cabal.to_victims(expiring.cloned().map(Message::Hold))
    }

    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        match letter.message {
            Message::Hold(_) | Message::Certificate(_) => None,
            _ => Some(
                cabal.rewrite_vote(letter, (Lie::StaleCertificates, 0), |_, vote| {
                    vote.uploads.clear()
                }),
            ),
        }
    }
}
