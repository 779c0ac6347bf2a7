//! Fetches the peers' [choices](super) after a lost disk or a hand-over.
//!
//! Our seat may be one of an upload's four honest acceptors, and any six peers include one of the other three. Each peer
//! has choices for the whole list, so they come a page at a time, between rounds. Our seat can have known of none from
//! after its recovery, so only what was signed before that has to wait for them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lanternway_format::{Digest, PublicKey, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    Message,
    context::Context,
    effects::Effects,
    message::{ChoicesWanted, Question},
    uploads::{heir::time_for_an_answer, revisions::Key, share::until_cut},
};

/// The pause after a page, as a multiple of the time that it took. Pages then use a fifth of a thin link at most.
const PAUSE: u32 = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct Recollection {
    /// When we had caught up.
    pub since: Timestamp,
    /// Who had our seat before. It counts as one of the six, as it did for the catch-up.
    other_holder: Option<PublicKey>,
    #[serde(skip)]
    peers: BTreeMap<PublicKey, Reading>,
}

#[derive(Default)]
struct Reading {
    /// Where the last page ended.
    after: Option<Key>,
    /// Whether the peer lacked choices itself at any page of this pass.
    has_gaps: bool,
    /// Whether a pass has ended.
    has_answered: bool,
    /// Whether one without gaps has.
    is_done: bool,
    /// When we asked for the next page.
    asked: Option<Duration>,
    ask_again: Duration,
}

impl Recollection {
    pub fn new(since: Timestamp, other_holder: Option<PublicKey>) -> Self {
        let peers = BTreeMap::new();
        Self {
            since,
            other_holder,
            peers,
        }
    }

    /// Once all have answered, nobody is left to ask.
    pub fn is_over(&self, cx: &Context) -> bool {
        let has_answered = |peer| self.peers.get(peer).is_some_and(|it| it.has_answered);
        let readings = self.sources(cx).filter_map(|it| self.peers.get(&it));
        let peers = cx.peers();
        readings.filter(|it| it.is_done).count() > cx.enough_peers()
            || peers.iter().all(has_answered)
    }

    fn sources(&self, cx: &Context) -> impl Iterator<Item = PublicKey> + use<> {
        BTreeSet::from_iter(cx.peers().into_iter().chain(self.other_holder)).into_iter()
    }

    fn question(&self) -> Question {
        Question {
            selection: Digest::default(),
            asked: self.since,
        }
    }

    pub fn tick(&mut self, cx: &Context, effects: &mut Effects) {
        if until_cut(cx) <= time_for_an_answer(cx) {
            return;
        }
        let question = self.question();
        for peer in self.sources(cx) {
            let reading = self.peers.entry(peer).or_default();
            if !reading.is_done && effects.every(&mut reading.ask_again, cx.timing.upload) {
                reading.asked = Some(cx.now.monotonic);
                effects.send(peer, Message::AskChoices(reading.wanted(question)));
            }
        }
    }

    /// Returns whether this is the page that we wait for. The `next` begins after that key, unless this is the last.
    pub fn turn_page(
        &mut self,
        cx: &Context,
        (from, is_whole): (PublicKey, bool),
        wanted: ChoicesWanted,
        next: Option<Key>,
    ) -> bool {
        let question = self.question();
        let is_awaited = |it: &&mut Reading| it.wanted(question) == wanted;
        let Some(reading) = self.peers.get_mut(&from).filter(is_awaited) else {
            return false;
        };
        let Some(asked) = reading.asked.take() else {
            return false;
        };
        let pause = PAUSE * cx.now.monotonic.saturating_sub(asked);
        reading.ask_again = cx.after(pause.max(cx.timing.resend));
        reading.after = next;
        reading.has_gaps |= !is_whole;
        if next.is_none() {
            (reading.has_answered, reading.is_done) = (true, !reading.has_gaps);
            reading.has_gaps = false;
        }
        true
    }
}

impl Reading {
    fn wanted(&self, question: Question) -> ChoicesWanted {
        ChoicesWanted {
            question,
            after: self.after,
            needs_all: self.has_answered,
        }
    }
}
