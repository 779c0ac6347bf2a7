//! Tries to make an honest leader's view too short for the bytes that its followers must fetch.
//!
//! Each peer gets a vote of its own, which is as long as a vote can be. The liar tells each leader that it
//! holds every vote, takes no other part in the round, and keeps its lanes from each peer full by asking
//! for things.

use lanternway_format::PublicKey;
use lanternway_protocol::{Message, Topic, message::Item};

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

#[derive(Default)]
pub(super) struct BulkyVote {
    /// Whether all get the same vote, but for the last two victims, who get none.
    is_withheld: bool,
    asked: Vec<PublicKey>,
}

impl BulkyVote {
    pub fn withheld() -> Self {
        Self {
            is_withheld: true,
            asked: Vec::new(),
        }
    }
}

impl Behaviour for BulkyVote {
    fn hear(&mut self, cabal: &mut Cabal, from: PublicKey, message: &Message) -> Vec<Letter> {
        let Message::Vote(vote) = message else {
            return Vec::new();
        };
        let newest = cabal.newest().map(|newest| newest.id());
        if newest.is_some_and(|id| id.period >= vote.signed.claim.period) {
            return Vec::new();
        }
        // Each answer brings another request, so the first sets how many are on their way.
        let is_first = !self.asked.contains(&from);
        self.asked.extend(is_first.then_some(from));
        let mut items = vec![Item::Vote(vote.signed.claim.subject); if is_first { 18 } else { 1 }];
        items.extend(newest.map(|id| Item::Body(id.digest)));
        vec![Letter::new(from, Message::Fetch { items, base: None })]
    }

    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        let topic = letter.message.round_claim().map(|claim| claim.topic);
        let is_own = matches!(&letter.message, Message::Vote(vote) if cabal.is_own(&vote.signed));
        if !is_own {
            let is_ready = matches!(letter.message, Message::Ready(_));
            return (is_ready || topic.is_none_or(|topic| topic == Topic::Document))
                .then_some(letter);
        }
        let face = match self.is_withheld {
            true if cabal
                .victims()
                .iter()
                .rev()
                .take(2)
                .any(|it| *it == letter.to) =>
            {
                return None;
            }
            true => 0,
            false => cabal.trust.committee().seat_of(&letter.to)?.0,
        };
        Some(
            cabal.rewrite_vote(letter, (Lie::BulkyVote, face), |_, vote| {
                (vote.settings.params).extend("face".parse().map(|name| (name, face.into())));
            }),
        )
    }
}
