//! A question to every peer, repeated to those that owe an answer until its time is up.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{PublicKey, Timestamp};

use crate::{
    Message,
    context::Context,
    effects::{Effects, Mark},
};

/// The first and the longest wait before asking again for what holds a signature back. That is held back for as long at
/// any period, so these don't shrink with it. Each certificate has 72 questions, and quicker repeats kept busy authorities busy.
const FIRST_WAIT: Duration = Duration::from_millis(125);
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Poll<Answer> {
    /// When it began. The question carries this, so that no answer from before then counts.
    pub asked: Timestamp,
    pub answers: BTreeMap<PublicKey, Answer>,
    give_up: Duration,
    ask_again: Duration,
    pause: Pause,
}

enum Pause {
    /// For what every peer can answer at once.
    Steady,
    /// For a batch, since a peer may be down, or may never get it.
    Doubling(Duration),
}

impl<Answer> Poll<Answer> {
    pub fn until(cx: &Context, give_up: Duration) -> Self {
        Self {
            asked: cx.now.wall,
            answers: BTreeMap::new(),
            give_up,
            ask_again: Duration::ZERO,
            pause: Pause::Steady,
        }
    }

    /// Its answers count for one batch's time. A peer that has since lost its disk waits just that long before it counts
    /// its own peers' answers.
    pub fn on_a_batch(cx: &Context) -> Self {
        Self {
            // On full links, peers get the uploads up to this much later.
            ask_again: cx.after(cx.link_wait),
            pause: Pause::Doubling(FIRST_WAIT),
            ..Self::until(cx, cx.after(cx.timing.upload))
        }
    }

    pub fn is_over(&self, effects: &mut Effects) -> bool {
        effects.wait_until(self.give_up)
    }

    pub fn count(&self, counts: impl Fn(&Answer) -> bool) -> usize {
        self.answers.values().filter(|it| counts(it)).count()
    }

    /// Once the pause has passed, asks each peer that has given no answer which `suffices`. Returns whether it had.
    pub fn ask(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        suffices: impl Fn(&Answer) -> bool,
        question: impl FnOnce(Timestamp) -> Message,
    ) -> bool {
        let pause = match self.pause {
            Pause::Steady => 2 * cx.timing.resend,
            Pause::Doubling(wait) => wait + 2 * cx.link_wait,
        };
        if !effects.every(&mut self.ask_again, pause) {
            return false;
        }
        if let Pause::Doubling(wait) = &mut self.pause {
            *wait = (2 * *wait).min(LONGEST_WAIT);
        }
        let mut peers = cx.peers();
        peers.retain(|peer| !self.answers.get(peer).is_some_and(&suffices));
        effects.send_after(Mark::NONE, &peers, question(self.asked));
        true
    }
}
