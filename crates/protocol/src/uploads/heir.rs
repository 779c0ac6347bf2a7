//! Waits for the [inheritance](super::inheritance) that was too large to come with a catch-up.
//!
//! Liars can have each peer accept megabytes that they never get stamped. No vote needs those, so they must not keep
//! an authority from its round. It fetches them between rounds, and until then accepts no new revision.

use std::{collections::BTreeSet, time::Duration};

use lanternway_format::{Height, MAX_BATCH_LEAD, PublicKey, Timestamp};
use lanternway_merge::is_expired;
use serde::{Deserialize, Serialize};

use super::share::until_cut;
use crate::{Message, context::Context, effects::Effects};

#[derive(Serialize, Deserialize)]
pub(crate) struct Heir {
    /// The peers whose answers to its catch-up left their acceptances out.
    pub debtors: BTreeSet<PublicKey>,
    /// Those that have kept their memory, and have handed on all.
    pub givers: BTreeSet<PublicKey>,
    /// Those that have handed on what they have, and await the rest themselves.
    fellow_heirs: BTreeSet<PublicKey>,
    /// Otherwise it is a newcomer.
    is_lost: bool,
    asked: Timestamp,
    /// No batch that its seat accepted before has a greater height.
    height: Height,
    #[serde(skip)]
    ask_again: Duration,
}

impl Heir {
    pub fn new(cx: &Context, is_lost: bool) -> Self {
        Self {
            debtors: BTreeSet::new(),
            givers: BTreeSet::new(),
            fellow_heirs: BTreeSet::new(),
            is_lost,
            asked: cx.now.wall,
            height: cx.height().after(MAX_BATCH_LEAD),
            ask_again: Duration::ZERO,
        }
    }

    /// A liar may never give what it left out, so any six peers will do. Once all have answered, nobody is left to ask.
    pub fn has_all(&self, cx: &Context) -> bool {
        let has_answered = |it| self.givers.contains(it) || self.fellow_heirs.contains(it);
        let peers = cx.peers();
        self.debtors.is_empty()
            || self.givers.len() > cx.enough_peers()
            || peers.iter().all(has_answered)
            || is_expired(self.height, cx.height())
    }

    /// Returns whether this is the peer's first such answer to our question.
    pub fn count(&mut self, peer: PublicKey, asked: Timestamp, is_whole: bool) -> bool {
        let answered = match is_whole {
            true => &mut self.givers,
            false => &mut self.fellow_heirs,
        };
        let is_first = asked == self.asked && answered.insert(peer);
        self.debtors.retain(|it| !self.givers.contains(it));
        is_first
    }

    pub fn awaited(&self, cx: &Context) -> Vec<PublicKey> {
        // A leaver is no peer.
        let all = BTreeSet::from_iter(cx.peers().into_iter().chain(self.debtors.clone()));
        Vec::from_iter(all.difference(&self.givers).copied())
    }

    pub fn tick(&mut self, cx: &Context, effects: &mut Effects) {
        let time_needed = time_for_an_answer(cx);
        if until_cut(cx) > time_needed && effects.every(&mut self.ask_again, time_needed / 2) {
            let Self { asked, is_lost, .. } = *self;
            effects.send_to(&self.awaited(cx), Message::AskAccepted { asked, is_lost });
        }
    }
}

/// How long before a cut the last long answer is asked for, so that none is still on its way in the round.
pub(super) fn time_for_an_answer(cx: &Context) -> Duration {
    (2 * cx.timing.upload).min(cx.network().schedule().length / 3)
}
