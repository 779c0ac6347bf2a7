//! Dangling references, in the hope that someone waits for them. No fetch is ever answered.

use lanternway_format::{DocumentId, Purpose};
use lanternway_protocol::{Message, message::SignedVote};
use rand::Rng as _;

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct WithheldData;

impl Behaviour for WithheldData {
    fn send(&mut self, cabal: &mut Cabal, mut letter: Letter) -> Option<Letter> {
        let mut agreed = cabal.agreed("withhold");
        let (kind, digest) = (
            agreed.random_range(0..3),
            lanternway_format::Digest(agreed.random()),
        );
        let own_vote = |signed: &lanternway_protocol::Signed| {
            signed.claim.purpose() == Purpose::Vote && cabal.is_own(signed)
        };
        match (&letter.message, kind) {
            (Message::Body { .. } | Message::Certificate(_), _) => return None,
            (Message::Vote(vote), _) if !own_vote(&vote.signed) => return None,
            // Only the accomplice gets the vote, so that its proposal names what no honest peer has.
            (Message::Vote(vote), 0) if !cabal.is_accomplice(&letter.to) => {
                letter.message = Message::Claim(vote.signed)
            }
            (Message::Vote(vote), 1) => {
                let parent = Some(DocumentId {
                    period: vote.signed.claim.period.previous(),
                    digest,
                });
                letter.message = Message::Vote(cabal.sign_vote(SignedVote {
                    parent,
                    ..vote.clone()
                })?);
            }
            (_, 2) => {
                letter = cabal.rewrite_vote(letter, (Lie::WithheldData, 0), |_, vote| {
                    vote.uploads.push(digest)
                })
            }
            _ => {}
        }
        Some(letter)
    }
}
