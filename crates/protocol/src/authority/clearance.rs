//! Finding out that a voiding has undone no hand-over.
//!
//! One member's word that it has is enough, since only one of five peers may know. A liar could so make a leaver
//! wait, with any hand-over that operators approve later. But once six members run with these void periods and know
//! of none, there never is one: it took six releases from before the voiding, and the other three and two liars are
//! too few.

use std::collections::BTreeSet;

use lanternway_format::PublicKey;

use super::Authority;
use crate::{
    Message, Stored,
    context::Context,
    message::Voided,
    records::{self, CLEARED, StartError},
    uploads::Undone,
};

pub(super) struct Clearance {
    /// The peers that have said, while they were ready, that they know of none.
    peers: BTreeSet<PublicKey>,
    pub is_given: bool,
}

impl Clearance {
    pub fn restore(cx: &Context, stored: &Stored) -> Result<Self, StartError> {
        let word = records::read(stored, CLEARED)?;
        Ok(Self {
            peers: BTreeSet::new(),
            is_given: word.is_some_and(|it| Undone::has_our_periods(cx, &it)),
        })
    }
}

impl Authority {
    /// Our word that we know of none. One that isn't ready may have forgotten.
    fn clearing_word(&self) -> Option<Voided> {
        let (cx, undone) = (&self.cx, self.uploads.undone());
        let has_void = !cx.network().file().void.is_empty();
        (has_void && self.phase.ready().is_ok() && undone.is_empty(cx))
            .then(|| undone.tell(cx, None))
    }

    pub(super) fn spread_clearance(&mut self, peers: &[PublicKey]) {
        if let Some(word) = self.clearing_word() {
            self.effects.send_to(peers, Message::Voided(word));
        }
        self.count_clearance();
    }

    pub(super) fn hear_clearance(&mut self, from: PublicKey, told: &Voided) {
        if told.undone.is_empty() && Undone::has_our_periods(&self.cx, told) {
            self.clearance.peers.insert(from);
            self.count_clearance();
        }
    }

    fn count_clearance(&mut self) {
        let (cx, peers) = (&self.cx, &mut self.clearance.peers);
        peers.retain(|it| cx.committee.seat_of(it).is_some());
        let count = peers.len() + usize::from(cx.seat().is_some());
        if !self.clearance.is_given
            && count >= cx.committee.quorum()
            && let Some(word) = self.clearing_word()
        {
            self.clearance.is_given = true;
            self.effects.store(CLEARED, &word);
        }
    }
}
