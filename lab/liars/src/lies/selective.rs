//! Each period the liars pick the peers that hear from them, either outright or afresh for each
//! step of each view.

use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct Selective;

impl Behaviour for Selective {
    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        let by_step: bool = cabal.agreed("by step").random();
        let step = letter
            .message
            .round_claim()
            .filter(|_| by_step)
            .map(|claim| claim.topic);
        let is_favoured = cabal.agreed(("favoured", letter.to, step)).random();
        (is_favoured || cabal.is_accomplice(&letter.to)).then_some(letter)
    }
}
