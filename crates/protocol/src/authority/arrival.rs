//! What a confirmed newcomer does before it has its seat, and how a new host has its number stored early.

use std::collections::BTreeMap;

use lanternway_format::PublicKey;

use super::Authority;
use crate::{
    Message,
    catch_up::CatchUp,
    message::{Number, Past, Recall, Tenure},
    phase::Journal,
};

/// The members that have shown a new host its number since it last began to ask, each with its own number.
pub(super) type Registrars = BTreeMap<PublicKey, Option<Number>>;

impl Authority {
    /// Fetches what the old committee holds, again and again, so that little is left for the cut. None of these
    /// answers counts towards its catching up.
    pub(super) fn fetch_ahead(&mut self) {
        let cx = &self.cx;
        // A round must have the links to itself.
        if cx.trust.committee().seat_of(&cx.identity).is_none() || cx.is_round_running() {
            return;
        }
        self.register_ahead();
        let (cx, effects) = (&self.cx, &mut self.effects);
        let knowledge = (self.uploads.held(), &self.witness);
        let since = self.phase.catch_up().and_then(CatchUp::ahead_since);
        let is_due = match (since, self.phase.catch_up_mut()) {
            (Some(since), Some(ahead)) => {
                ahead.tick(
                    cx,
                    effects,
                    knowledge,
                    &mut self.fetcher,
                    (None, false),
                    false,
                ) && effects.wait_until(since + cx.timing.ping)
            }
            _ => true,
        };
        if is_due {
            effects.wake_at_once();
            if let Some(tenure) = self.tenure.filter(|_| self.memory.may_register_ahead()) {
                effects.send_to(&cx.peers(), Message::Tenure(tenure));
            }
            let ahead = CatchUp::ahead(self.nonces.next(), cx.now.monotonic);
            self.replace_catch_up(ahead, self.phase.journal());
        }
    }

    /// Once six members hold its number, any other host of its seat must take a higher one, and one of those six will
    /// show that. So from then on it can believe its journal, and a restart doesn't cost it its first round.
    fn register_ahead(&mut self) {
        while self.memory.may_register_ahead()
            && let Some((from, past)) =
                (self.phase.catch_up_mut()).and_then(|it| it.next_past(&self.cx))
        {
            self.note_registrar(from, &past);
            let cx = &self.cx;
            let is_a_peers = |it: &Tenure| it.identity != cx.identity && it.is_current(cx);
            for tenure in past.tenures.into_iter().filter(is_a_peers) {
                if let Err(offence) = self.witness.handle_tenure(cx, &mut self.effects, tenure) {
                    self.effects.refuse(Some(from), offence);
                }
            }
        }
        if self.memory.may_register_ahead() && self.take_registrars() {
            self.memory.register(&mut self.effects);
        }
    }

    /// The same for one that is lost, and may still have to wait for its batches to end, or to fetch for long.
    pub(super) fn register_while_lost(&mut self) {
        if self.memory.recall_of_records() == Recall::Lost
            && self.phase.journal() == Journal::GivenUp
            && let Some(first_round) = self.first_round
            && self.take_registrars()
        {
            (self.memory).register_while_lost(&mut self.effects, first_round);
        }
    }

    pub(super) fn note_registrar(&mut self, from: PublicKey, past: &Past) {
        if past.recall == Recall::Kept && self.is_only_host_in(past) {
            self.registrars.insert(from, past.number);
        }
    }

    /// Whether they are six.
    fn take_registrars(&mut self) -> bool {
        let cx = &self.cx;
        // A host that another has replaced is lost, though it may not know that yet.
        (self.registrars).retain(|peer, number| self.witness.above(cx, peer, *number).is_none());
        let are_enough = self.registrars.len() >= cx.committee.quorum();
        if are_enough {
            self.registrars.clear();
        }
        are_enough
    }

    /// Whether an answer shows our number, and none of another host of our seat.
    fn is_only_host_in(&self, past: &Past) -> bool {
        let own = (past.tenures.iter()).filter(|it| it.identity == self.cx.identity);
        let (memory, mut numbers) = (&self.memory, own.map(|it| it.number));
        numbers.clone().any(|it| Some(it) == memory.number())
            && !numbers.any(|it| memory.is_outranked_by(it) || memory.is_preceded_by(it))
    }
}
