//! The smallest valid set: the liars' votes, and the honest ones that name the fewest uploads.

use rand::seq::SliceRandom as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    forge::Proposals,
};

#[derive(Default)]
pub(super) struct CensoringProposal {
    proposals: Proposals,
}

impl Behaviour for CensoringProposal {
    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        Some(self.proposals.rewrite(letter, 0, |honest| {
            let mut votes = cabal.candidates(&honest.signed.claim)?;
            votes.shuffle(&mut cabal.rng);
            votes.sort_by_cached_key(|vote| {
                (
                    !cabal.is_by_liar(&vote.signed),
                    cabal.uploads_of(vote).map(|ids| ids.len()),
                )
            });
            votes.truncate(cabal.quorum());
            votes.sort_by_key(|vote| vote.signed.seat());
            let document = cabal.merge(&votes)?.digest();
            cabal.propose(honest, &votes, document)
        }))
    }
}
