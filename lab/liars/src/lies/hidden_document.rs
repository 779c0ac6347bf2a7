//! Where the honest signatures alone are too few, only the liars hold the period's document. They
//! show it just as the next round opens, so that honest votes build on different parents.

use lanternway_format::Purpose;
use lanternway_protocol::Message;
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct HiddenDocument;

impl Behaviour for HiddenDocument {
    fn send(&mut self, cabal: &mut Cabal, mut letter: Letter) -> Option<Letter> {
        if cabal.is_accomplice(&letter.to) {
            return Some(letter);
        }
        match &mut letter.message {
            Message::Claim(signed) if signed.claim.purpose() == Purpose::Document => return None,
            Message::Pong { newest, .. }
            | Message::UnreadyPong { newest, .. }
            | Message::Holdings { newest, .. }
            | Message::HoldingsAndAccepted { newest, .. } => {
                *newest = newest.filter(|id| id.period < cabal.period);
            }
            Message::Published { id, .. } => {
                let mut agreed = cabal.agreed(("reveal", letter.to));
                let reveal = cabal.schedule().cut(id.period.next())
                    + cabal.timing().view.mul_f64(agreed.random());
                letter.delay = reveal.since(cabal.now.wall);
                return agreed.random::<bool>().then_some(letter);
            }
            _ => {}
        }
        Some(letter)
    }
}
