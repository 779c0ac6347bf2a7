//! Each message arrives about when the grace or the view ends, so that some peers count it and some
//! don't.

use lanternway_protocol::Message;
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct LastMoment;

impl Behaviour for LastMoment {
    fn send(&mut self, cabal: &mut Cabal, mut letter: Letter) -> Option<Letter> {
        if !cabal.is_accomplice(&letter.to) {
            let timing = cabal.timing();
            let wait = match letter.message {
                Message::Propose(_) => timing.view,
                _ if cabal.agreed("long wait").random() => timing.view,
                _ => timing.grace,
            };
            letter.delay += wait.mul_f64(cabal.rng.random_range(0.6..1.1));
        }
        Some(letter)
    }
}
