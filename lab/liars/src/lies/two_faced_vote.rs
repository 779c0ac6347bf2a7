//! The attack that splits Tor's authorities: every peer gets a valid vote, and no two the same.

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct TwoFacedVote;

impl Behaviour for TwoFacedVote {
    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        let face = cabal
            .trust
            .committee()
            .seat_of(&letter.to)
            .map_or(0, |seat| seat.0 + 1);
        Some(
            cabal.rewrite_vote(letter, (Lie::TwoFacedVote, face), |_, vote| {
                vote.settings
                    .params
                    .extend("face".parse().map(|name| (name, face.into())));
                for opinion in &mut vote.listed {
                    opinion.weight = opinion
                        .weight
                        .map(|weight| weight.saturating_mul(face.into()));
                }
            }),
        )
    }
}
