//! What an authority knows of each peer, and what it repeats when their link is made anew.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{Digest, DocumentId, Epoch, Period, PublicKey, Purpose};

use super::Authority;
use crate::{Message, message::Dated};

#[derive(Default)]
pub(super) struct Peer {
    /// The newest document that it claims.
    pub(super) newest: Option<DocumentId>,
    /// What it has published, while we lack the body.
    pub(super) published: Option<Message>,
    /// Its latest message of each kind for a round that has not opened here.
    pub(super) early: Vec<(Purpose, Message)>,
    /// Whether its link was made anew since we last repeated everything to it.
    pub(super) has_reconnected: bool,
    /// Whether that repetition has yet to include our roll.
    pub(super) is_owed_roll: bool,
    /// The nonce of its last ping, if we answered that before we were ready.
    pub(super) owed_pong: Option<u64>,
    /// What we named for its catching up: the question's nonce, our document's period, and the uploads.
    pub(super) named: Option<(u64, Period, Vec<Dated>)>,
    /// When it may next be given each of the costly answers.
    pub(super) next_repetition: Duration,
    pub(super) next_body: Duration,
    pub(super) next_holdings: Duration,
    pub(super) next_reserve: Duration,
    pub(super) next_tenure: Duration,
    pub(super) next_published: Duration,
    pub(super) next_answers: BTreeMap<Digest, Duration>,
}

impl Peer {
    /// Whether it claims to act in a later committee than this.
    pub(super) fn acts_after(&self, epoch: Epoch) -> bool {
        let mut claims = self.early.iter().filter_map(|(_, it)| it.round_claim());
        claims.any(|claim| claim.epoch > epoch)
    }
}

impl Authority {
    /// Repeats all that peers may have missed while their links were down. That includes our vote,
    /// so a peer that keeps hanging up gets it no more often than other messages are repeated.
    pub(super) fn greet_reconnected(&mut self) {
        let mut due = Vec::new();
        for (identity, peer) in &mut self.peers {
            if peer.has_reconnected
                && (self.effects).every(&mut peer.next_repetition, self.cx.timing.resend)
            {
                peer.has_reconnected = false;
                due.push(*identity);
            }
        }
        due.into_iter().for_each(|peer| self.greet(peer));
        // Our roll takes seconds on a slow link, and the round's steps would wait behind it. One that
        // holds our vote has no use for it before the next round.
        for (identity, peer) in &mut self.peers {
            if peer.is_owed_roll && !self.round.is_vote_held_by(&self.cx, identity) {
                peer.is_owed_roll = false;
                self.uploads.repeat_roll(&mut self.effects, *identity);
            }
        }
    }

    fn greet(&mut self, peer: PublicKey) {
        self.tell_tenures(peer);
        self.spread_clearance(&[peer]);
        let (cx, effects) = (&self.cx, &mut self.effects);
        self.clocks.ping(cx, effects, &mut self.nonces, &[peer]);
        self.revocations.spread(cx, effects, &[peer]);
        self.seating.spread(cx, effects, Some(peer));
        let lacks_vote = !self.round.is_vote_held_by(cx, &peer);
        self.round.repeat(cx, effects, &[peer], lacks_vote);
        self.round.send_view(cx, effects, &[peer]);
        self.peers.entry(peer).or_default().is_owed_roll = true;
        self.fetcher.retry(peer);
        if let Some(catch_up) = self.phase.catch_up().filter(|_| cx.seat().is_some()) {
            catch_up.ask(cx, effects, peer);
        }
    }
}
