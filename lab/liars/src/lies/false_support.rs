//! Offers a merge version that it can't run, so that the network moves with too few who can.

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    upgraded_merges,
};

pub(super) struct FalseSupport;

impl Behaviour for FalseSupport {
    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        Some(
            cabal.rewrite_vote(letter, (Lie::FalseSupport, 0), |_, vote| {
                vote.settings.merge.versions = upgraded_merges().versions();
            }),
        )
    }
}
