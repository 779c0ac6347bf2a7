//! An early stamp tempts an origin to promise a period that too few honest holders will vote it
//! into. A late one tempts it to wait.

use lanternway_format::{Period, PublicKey, Stamp};
use lanternway_protocol::{Message, message::Acceptance};
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct FalseStamps;

impl Behaviour for FalseStamps {
    fn hear(&mut self, cabal: &mut Cabal, from: PublicKey, message: &Message) -> Vec<Letter> {
        let Message::Admit(batch) = message else {
            return Vec::new();
        };
        let header = &batch.header;
        let mask = (0..batch.descriptors.len().min(64)).fold(0, |mask, bit| mask | 1 << bit);
        let statement =
            Acceptance::statement(cabal.network(), header.period, header.digest(), mask);
        let accept = |seat| Acceptance {
            mask,
            endorsement: cabal.signer.endorse(seat, &statement),
        };
        let answer = |acceptance| {
            Letter::new(
                from,
                Message::Accept {
                    batch: header.digest(),
                    acceptance,
                },
            )
        };
        cabal
            .seat(header.epoch)
            .map(accept)
            .map(answer)
            .into_iter()
            .collect()
    }

    fn send(&mut self, cabal: &mut Cabal, mut letter: Letter) -> Option<Letter> {
        if let Message::Stamp { selection, stamp } = &mut letter.message {
            let from = match cabal.agreed("stamp").random_range(0..6) {
                0 => Period(1),
                1 => stamp.from.next(),
                2 => stamp.from.previous(),
                // On either side of the earliest that a receipt may have.
                edge @ (3 | 4) => Period(stamp.from.0.saturating_sub(3 + edge)),
                _ => Period(stamp.from.0 + 1000),
            };
            let statement = Stamp::statement(cabal.network(), *selection, from);
            *stamp = Stamp {
                from,
                endorsement: cabal.signer.endorse(stamp.endorsement.seat, &statement),
            };
        }
        Some(letter)
    }
}
