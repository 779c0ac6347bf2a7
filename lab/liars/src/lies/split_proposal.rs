//! Two valid proposals in one view. Some peers get one, some the other, and some both in turn.

use lanternway_protocol::Message;
use rand::Rng as _;

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    forge::Proposals,
};

#[derive(Default)]
pub(super) struct SplitProposal {
    proposals: Proposals,
}

impl Behaviour for SplitProposal {
    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        let Message::Propose(proposal) = &letter.message else {
            return Some(letter);
        };
        let mut agreed = cabal.agreed(("split", proposal.signed.claim.view(), letter.to));
        let (side, wavers): (bool, bool) = (agreed.random(), agreed.random());
        let variant = u8::from(if wavers { cabal.rng.random() } else { side });
        Some(self.proposals.rewrite(letter, variant, |honest| {
            let mut votes = cabal.candidates(&honest.signed.claim)?;
            let (count, view) = (votes.len(), honest.signed.claim.view().0);
            let own = votes.iter().position(|vote| cabal.is_own(&vote.signed));
            if count > cabal.quorum() {
                votes.remove((view as usize + usize::from(variant)) % count);
            } else if let Some(own) = own.filter(|_| variant == 1) {
                votes[own] = cabal.edit_vote(&votes[own], (Lie::SplitProposal, 0), |_, vote| {
                    vote.settings
                        .params
                        .extend("side".parse().map(|name| (name, 1)));
                })?;
            }
            let document = cabal.merge(&votes)?.digest();
            cabal.propose(honest, &votes, document)
        }))
    }
}
