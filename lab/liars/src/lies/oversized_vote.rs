//! Each period one of: too many parameters, thousands of uploads, opinions that unpack to far more
//! than the list, and more bytes than any vote may have.

use lanternway_merge::{Opinion, Settings, Vote};
use lanternway_protocol::{Message, message::SignedVote};
use rand::Rng as _;

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct OversizedVote;

impl Behaviour for OversizedVote {
    fn send(&mut self, cabal: &mut Cabal, mut letter: Letter) -> Option<Letter> {
        let kind = cabal.agreed("oversize").random_range(0..16);
        // The largest is rare and goes to one peer, or it would be a test of the liar's own memory.
        if kind == 0
            && let Message::Vote(vote) = &letter.message
            && cabal.is_own(&vote.signed)
        {
            if cabal.victims().first() == Some(&letter.to) {
                let content = vec![0; Vote::MAX_BYTES + 1].into();
                letter.message = Message::Vote(cabal.sign_vote(SignedVote {
                    content,
                    ..vote.clone()
                })?);
            }
            return Some(letter);
        }
        Some(
            cabal.rewrite_vote(letter, (Lie::OversizedVote, 0), |cabal, vote| match kind {
                0 => {}
                1..6 => {
                    let param = |number| Some((format!("p{number}").parse().ok()?, 1));
                    vote.settings
                        .params
                        .extend((0..=Settings::MAX_NAMES).filter_map(param));
                }
                6..11 => vote
                    .uploads
                    .extend((0..2000).map(|_| cabal.random_digest())),
                _ => vote
                    .listed
                    .resize(vote.listed.len() + 100_000, Opinion::default()),
            }),
        )
    }
}
