//! Only names its vote, and answers each fetch with a difference from the asker's own. A third of the peers get a true one.
//! For the others it stands for another vote under the same signature, or has places past the end of their own.

use std::collections::BTreeSet;

use lanternway_format::PublicKey;
use lanternway_protocol::{
    Message,
    message::{Brief, Difference, SignedVote},
};
use rand::Rng as _;

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

#[derive(Default)]
pub(super) struct FalseDifferences {
    told: BTreeSet<PublicKey>,
}

impl Behaviour for FalseDifferences {
    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        let (Message::Vote(vote), to) = (&letter.message, letter.to) else {
            return Some(letter);
        };
        if !cabal.is_own(&vote.signed) || cabal.is_accomplice(&to) {
            return Some(letter);
        }
        let message = match self.told.insert(to) {
            true => Message::Claim(vote.signed),
            false => Message::VoteDifference(difference(cabal, vote.clone(), to)?),
        };
        Some(Letter { message, ..letter })
    }
}

fn difference(cabal: &mut Cabal, mut vote: SignedVote, to: PublicKey) -> Option<Difference> {
    let claim = vote.signed.claim;
    let seat = cabal.trust.committee_at(claim.epoch)?.seat_of(&to)?;
    let mut votes = cabal.round(claim.period).votes.iter();
    let base = *votes.find(|(_, it)| it.signed.seat() == seat)?.0;
    let mut places = Vec::new();
    match cabal.agreed(("difference", seat)).random_range(0..3) {
        0 => {}
        1 => places = vec![u8::MAX; cabal.rng.random_range(1..4)],
        _ => {
            let other = cabal.edit_vote(&vote, (Lie::FalseDifferences, seat.0), |_, vote| {
                (vote.settings.params).extend("face".parse().map(|name| (name, seat.0.into())));
            });
            vote.content = other?.content;
        }
    }
    let places = places.into();
    let brief = Brief { vote, places };
    Some(Difference { base, brief })
}
