//! Which peers have lately answered from their own addresses, and how far they had come.
//!
//! An authority that was cut off may have missed a revocation, and then counts the thief as a peer. Whoever
//! has a seat's key can dial in and sign as that seat. But an authority sends only on links that it dialled,
//! and each peer's ping has a nonce of its own. So only who is at the seat's address can answer that.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{DocumentId, Period, PublicKey};

use super::Context;
use crate::message::Recall;

/// Each peer's last answer of each kind.
#[derive(Default)]
pub(crate) struct Answers {
    ready: BTreeMap<PublicKey, Answer>,
    unready: BTreeMap<PublicKey, (Answer, Recall)>,
}

struct Answer {
    /// When we sent the ping.
    asked: Duration,
    /// The period of the peer's newest document.
    newest: Period,
}

impl Answers {
    pub fn note_ready(&mut self, peer: PublicKey, asked: Duration, newest: Option<DocumentId>) {
        if self.ready.get(&peer).is_none_or(|last| last.asked <= asked) {
            self.ready.insert(peer, Answer::new(asked, newest));
        }
    }

    pub fn note_unready(
        &mut self,
        peer: PublicKey,
        asked: Duration,
        newest: Option<DocumentId>,
        recall: Recall,
    ) {
        if (self.unready.get(&peer)).is_none_or(|(last, _)| last.asked <= asked) {
            self.unready
                .insert(peer, (Answer::new(asked, newest), recall));
        }
    }

    /// Whether the peer has answered this ping before, when it wasn't ready.
    pub fn was_unready(&self, peer: &PublicKey, asked: Duration) -> bool {
        (self.unready.get(peer)).is_some_and(|(last, _)| last.asked == asked)
    }
}

impl Answer {
    fn new(asked: Duration, newest: Option<DocumentId>) -> Self {
        let newest = newest.map_or(Period(0), |id| id.period);
        Self { asked, newest }
    }

    /// Whether it is at most a period old, and names no document after this one.
    fn is_not_past(&self, cx: &Context, last: Period) -> bool {
        cx.now.monotonic <= self.asked + cx.network().schedule().length && self.newest <= last
    }
}

impl Context {
    /// Whether five ready peers have answered within a period, and had no newer document than we have.
    ///
    /// With us they include one of the four honest holders of each document that was final by then. So we
    /// know its revocations, however many keys are stolen. A holder that isn't ready may have lost it.
    pub fn is_level_with_peers(&self) -> bool {
        let is_level = |peer: &PublicKey| self.is_ready_and_not_past(peer, self.newest_period());
        self.peers().into_iter().filter(is_level).count() >= self.enough_peers()
    }

    /// How many peers have answered within a period, and had no document after this one.
    ///
    /// This is for taking a document, which all may have to do before any can be ready. So a peer counts as it
    /// does in a [catch-up](crate::catch_up): if it has kept its memory, or if both may be founders.
    pub fn peers_not_past(&self, last: Period) -> usize {
        let remembers =
            |recall| recall == Recall::Kept || recall == Recall::Blank && self.newest().is_none();
        let is_not_past = |peer: &PublicKey| {
            self.is_ready_and_not_past(peer, last)
                || (self.answers.unready.get(peer))
                    .is_some_and(|(it, recall)| remembers(*recall) && it.is_not_past(self, last))
        };
        self.peers().into_iter().filter(is_not_past).count()
    }

    fn is_ready_and_not_past(&self, peer: &PublicKey, last: Period) -> bool {
        (self.answers.ready.get(peer)).is_some_and(|it| it.is_not_past(self, last))
    }
}
