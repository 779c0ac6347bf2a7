//! Some peers hear from the start that both liars' time is up, and may leave a good view early. The others never hear it,
//! and may stay in a bad one.

use lanternway_format::Digest;
use lanternway_protocol::{Message, Topic, View};
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct FalseImpatience;

impl Behaviour for FalseImpatience {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let claim = cabal.claim(Topic::Proposal(View(u64::MAX)), Digest::default());
        let (mut agreed, mut letters) = (
            cabal.agreed("impatience"),
            cabal.to_victims([Message::Impatient(claim)]),
        );
        let thirds = agreed.random_range(1..=3);
        letters.retain(|_| agreed.random_ratio(thirds, 3));
        letters
    }

    fn send(&mut self, _: &mut Cabal, letter: Letter) -> Option<Letter> {
        let is_word = matches!(
            letter.message,
            Message::Impatient(_) | Message::ViewChange(_)
        );
        (!is_word).then_some(letter)
    }
}
