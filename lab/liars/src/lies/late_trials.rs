//! Tries to make its view as long as it can, with merges that begin just before the followers' time is up.
//!
//! Each follower gets trials of all the sets that lack one of its votes, and then a proposal that is not their merge.

use std::{collections::BTreeSet, time::Duration};

use lanternway_format::PublicKey;
use lanternway_protocol::{Claim, Message, View, message::Ready};
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    forge::Proposals,
};

#[derive(Default)]
pub(super) struct LateTrials {
    tried: BTreeSet<(PublicKey, View, usize)>,
    /// The view of which it last heard, and when its followers' time in that is nearly up.
    last_moment: Option<(View, Duration)>,
    proposals: Proposals,
}

impl LateTrials {
    fn time_left(&mut self, cabal: &Cabal, view: View) -> Duration {
        let (timing, now) = (cabal.timing(), cabal.now);
        self.last_moment.take_if(|(other, _)| *other < view);
        let (_, moment) = self.last_moment.get_or_insert_with(|| {
            let left = match view {
                View::FIRST => {
                    (cabal.schedule().cut(cabal.period) + 2 * timing.view).since(now.wall)
                }
                _ => timing.view - timing.grace,
            };
            let early = timing.grace.mul_f64(cabal.agreed(view).random());
            (view, now.monotonic + left.saturating_sub(early))
        });
        moment.saturating_sub(now.monotonic)
    }
}

impl Behaviour for LateTrials {
    fn hear(&mut self, cabal: &mut Cabal, from: PublicKey, message: &Message) -> Vec<Letter> {
        let Message::Ready(ready) = message else {
            return Vec::new();
        };
        if !cabal.leads(ready.view) || !self.tried.insert((from, ready.view, ready.votes.len())) {
            return Vec::new();
        }
        let (delay, pace) = (self.time_left(cabal, ready.view), cabal.timing().grace / 10);
        let trial = |place| {
            let (view, mut votes) = (ready.view, ready.votes.clone());
            votes.remove(place);
            Letter {
                delay: delay + pace * place as u32,
                ..Letter::new(from, Message::Trial(Ready { view, votes }))
            }
        };
        (0..ready.votes.len()).map(trial).collect()
    }

    fn send(&mut self, cabal: &mut Cabal, mut letter: Letter) -> Option<Letter> {
        let Message::Propose(proposal) = &letter.message else {
            return Some(letter);
        };
        letter.delay +=
            self.time_left(cabal, proposal.signed.claim.view()) + cabal.timing().grace / 5;
        Some(self.proposals.rewrite(letter, 0, |honest| {
            let (mut forged, subject) = (honest.clone(), cabal.random_digest());
            forged.signed = cabal.sign(Claim {
                subject,
                ..honest.signed.claim
            })?;
            forged.votes.truncate(cabal.quorum());
            Some(forged)
        }))
    }
}
