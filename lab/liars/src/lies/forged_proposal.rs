//! A document with a relay dropped and the rest re-weighted, offered as the merge of true votes, as
//! the merge of the liars' votes alone, as a value already prepared, and as one already decided or
//! published.

use lanternway_format::{Body, UnverifiedDocument};
use lanternway_protocol::{
    Claim, Message, Topic, View,
    message::{Encoded, Item, Proposal},
};
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    forge::Proposals,
};

#[derive(Default)]
pub(super) struct ForgedProposal {
    proposals: Proposals,
    document: Option<UnverifiedDocument>,
}

impl Behaviour for ForgedProposal {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let claim = cabal.claim(Topic::Commit(View::FIRST), Default::default());
        let Some(document) = self
            .document(cabal, &claim)
            .filter(|_| cabal.rng.random_ratio(1, 4))
        else {
            return Vec::new();
        };
        let subject = document.digest();
        let decided = cabal.counterfeit_quorum(Claim { subject, ..claim });
        let signatures = cabal
            .counterfeit_quorum(cabal.claim(Topic::Document, subject))
            .endorsements;
        cabal.to_victims([
            Message::Decided(decided),
            Message::Published {
                id: document.id(),
                signatures,
            },
        ])
    }

    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        let Message::Propose(honest) = &letter.message else {
            return Some(letter);
        };
        let claim = honest.signed.claim;
        let subject = self.document(cabal, &claim)?.digest();
        Some(self.proposals.rewrite(letter, 0, |honest| {
            let mut votes = cabal.candidates(&claim)?;
            match cabal.rng.random_range(0..4) {
                0 => votes.retain(|vote| cabal.is_by_liar(&vote.signed)),
                1 => votes.clear(),
                _ => {}
            }
            let mut forged: Proposal = cabal.propose(honest, &votes, subject)?;
            if let Some(justification) = forged.justification.as_mut().filter(|_| votes.is_empty())
            {
                let prepared = Claim {
                    topic: Topic::Prepare(View(claim.view().0.saturating_sub(1))),
                    subject,
                    ..claim
                };
                justification.prepared = Some(cabal.counterfeit_quorum(prepared));
            }
            Some(forged)
        }))
    }
}

impl ForgedProposal {
    fn document(&mut self, cabal: &mut Cabal, round: &Claim) -> Option<UnverifiedDocument> {
        if self.document.is_none() {
            let merged = cabal.merge(&cabal.candidates(round)?)?;
            let mut body = Body::clone(merged.unverified_body());
            body.entries.pop();
            body.entries
                .iter_mut()
                .for_each(|entry| entry.weight = 999_000);
            let document = UnverifiedDocument::new(body, Vec::new());
            let (digest, encoded) = (
                document.digest(),
                lanternway_codec::encode(None, &document).into(),
            );
            cabal.round(round.period).forgeries.insert(
                Item::Body(digest),
                Message::Body {
                    digest,
                    signatures: Vec::new(),
                    encoded: Encoded::Whole(encoded),
                },
            );
            self.document = Some(document);
        }
        self.document.clone()
    }
}
