//! A mirror: each honest authority gets this liar's signature on exactly what it has said itself,
//! in whichever epoch, period and view. That is the most help that a liar can give to every side of
//! a split at once.

use std::collections::BTreeSet;

use lanternway_format::{DocumentId, Epoch, PublicKey, Purpose};
use lanternway_protocol::{Claim, Message, Signed};

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

#[derive(Default)]
pub(super) struct SignsEverything {
    seconded: BTreeSet<(Epoch, Option<DocumentId>)>,
}

impl Behaviour for SignsEverything {
    fn hear(&mut self, cabal: &mut Cabal, from: PublicKey, message: &Message) -> Vec<Letter> {
        let answers = match message {
            Message::Claim(Signed { claim, .. }) if is_mirrored(claim) => {
                let decided = (claim.purpose() == Purpose::Commit)
                    .then(|| cabal.complete(*claim))
                    .flatten();
                vec![
                    cabal.sign(*claim).map(Message::Claim),
                    decided.map(Message::Decided),
                ]
            }
            Message::ViewChange(change) => {
                let claim = change.request.signed.claim;
                vec![cabal.request_view(claim, claim.view(), None)]
            }
            // The node inside votes on its own parent in its own epoch. Others may need a vote too.
            Message::Vote(vote)
                if vote.parent != cabal.newest().map(|newest| newest.id())
                    || vote.signed.claim.epoch > Epoch(0) =>
            {
                let is_new = self.seconded.insert((vote.signed.claim.epoch, vote.parent));
                let copy = is_new
                    .then(|| cabal.edit_vote(vote, (Lie::SignsEverything, 0), |_, _| {}))
                    .flatten();
                return cabal.to_victims(copy.map(Message::Vote));
            }
            _ => Vec::new(),
        };
        answers
            .into_iter()
            .flatten()
            .map(|answer| Letter::new(from, answer))
            .collect()
    }

    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        let takes_a_side = match &letter.message {
            Message::Claim(signed) => is_mirrored(&signed.claim),
            Message::ViewChange(_) | Message::Decided(_) => true,
            _ => false,
        };
        (!takes_a_side || cabal.is_accomplice(&letter.to)).then_some(letter)
    }
}

fn is_mirrored(claim: &Claim) -> bool {
    matches!(
        claim.purpose(),
        Purpose::Prepare | Purpose::Commit | Purpose::Document
    )
}
