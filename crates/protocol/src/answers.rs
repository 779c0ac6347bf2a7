//! Which peers have lately answered from their own addresses, and how far they had come.
//!
//! An authority that was cut off may have missed a revocation, and then counts the thief as a peer. Whoever
//! has a seat's key can dial in and sign as that seat. But an authority sends only on links that it dialled,
//! and each peer's ping has a nonce of its own. So only who is at the seat's address can answer that.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{DocumentId, Period, PublicKey};

use crate::context::Context;

/// For each peer, when we sent the last ping that it answered, and the period of its newest document then.
#[derive(Default)]
pub(crate) struct Answers(BTreeMap<PublicKey, (Duration, Period)>);

impl Answers {
    pub fn note(&mut self, peer: PublicKey, asked: Duration, newest: Option<DocumentId>) {
        if self.0.get(&peer).is_none_or(|(last, _)| *last <= asked) {
            let newest = newest.map_or(Period(0), |id| id.period);
            self.0.insert(peer, (asked, newest));
        }
    }
}

impl Context {
    /// Whether five peers have answered within a period, and had no newer document than we have.
    ///
    /// With us they include one of the four honest holders of each document that was final by then. So we
    /// know its revocations, however many keys are stolen.
    pub fn is_level_with_peers(&self) -> bool {
        self.peers_not_past(self.newest_period()) >= self.enough_peers()
    }

    /// How many peers have answered within a period, and had no document after this one.
    pub fn peers_not_past(&self, last: Period) -> usize {
        let period = self.network().schedule().length;
        let is_level = |peer: &PublicKey| {
            self.answers.0.get(peer).is_some_and(|(asked, newest)| {
                self.now.monotonic <= *asked + period && *newest <= last
            })
        };
        self.peers().into_iter().filter(is_level).count()
    }
}
