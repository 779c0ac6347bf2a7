//! Answering pings, and taking peers' answers. Anyone tells the time. Only a ready authority's word counts that no
//! newer document is final.

use lanternway_format::{DocumentId, PublicKey, Timestamp};

use super::Authority;
use crate::{Message, message::Recall};

/// An answer to a ping, of either kind.
pub(super) struct Pong {
    pub nonce: u64,
    pub clock: Timestamp,
    pub clock_setting: u64,
    pub newest: Option<DocumentId>,
    /// What its sender has kept, unless that is ready.
    pub unready: Option<Recall>,
}

impl Authority {
    pub(super) fn handle_ping(&mut self, from: PublicKey, nonce: u64) {
        let (clock, clock_setting) = (self.cx.now.wall, self.clocks.setting());
        let newest = self.cx.newest().map(|document| document.id());
        let is_ready = self.phase.ready().is_ok();
        let pong = match is_ready {
            true => Message::Pong {
                nonce,
                clock,
                clock_setting,
                newest,
            },
            false => Message::UnreadyPong {
                nonce,
                clock,
                clock_setting,
                newest,
                recall: self.memory.recall(),
            },
        };
        self.peers.entry(from).or_default().owed_pong = (!is_ready).then_some(nonce);
        self.effects.send(from, pong);
        if let Some(time) = self.clocks.reached_before(&self.cx, &from) {
            self.effects.send(from, Message::Reached { nonce, time });
        }
    }

    /// Once it is ready. Peers that need its word to commit or stamp would otherwise wait for their next ping.
    pub(super) fn answer_pings_again(&mut self) {
        let owed = (self.peers.iter()).filter_map(|(it, peer)| Some((*it, peer.owed_pong?)));
        for (peer, nonce) in Vec::from_iter(owed) {
            self.handle_ping(peer, nonce);
        }
    }

    pub(super) fn handle_pong(&mut self, from: PublicKey, pong: &Pong) {
        self.peers.entry(from).or_default().newest = pong.newest;
        let Some(asked) = self.clocks.asked(&from, pong.nonce) else {
            return;
        };
        let (cx, effects) = (&mut self.cx, &mut self.effects);
        // A second answer comes late, and would pass for a slow link.
        if !cx.answers.was_unready(&from, asked) {
            (self.clocks).handle_pong(cx, effects, from, asked, pong.clock, pong.clock_setting);
        }
        match pong.unready {
            None => cx.answers.note_ready(from, asked, pong.newest),
            Some(recall) => cx.answers.note_unready(from, asked, pong.newest, recall),
        }
    }
}
