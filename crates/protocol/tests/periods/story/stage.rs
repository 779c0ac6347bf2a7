//! Starts the authorities, lets time pass, and follows what they do.

use bytes::Bytes;
use lanternway_format::{PublicKey, Timestamp};
use lanternway_protocol::{Action, Event, Input, Message, StoragePlace};
use lanternway_world::{Stage, World, describe};

use super::{PERIOD, Story};
use crate::{backdating, script::*};

impl Story {
    pub fn start(&mut self, host: usize) {
        if !self.cast[host].is_founded {
            return;
        }
        self.heed_voidings(host);
        let (own, part) = (&mut self.world.hosts[host], &self.cast[host]);
        let ahead_ms = part.skew_ms + (PERIOD * self.periods_ahead).as_millis() as u64;
        (own.signer, own.clock_ahead_ms) = (part.keys[0].clone(), ahead_ms as i64);
        self.world.boot(host).unwrap();
        for key in &part.keys[1..] {
            self.world.handle(host, Input::NewKey(key.clone()));
        }
        self.links[host] = Hosts(0);
        (self.links.iter_mut()).for_each(|it| it.set(host, false));
        // No fallback cache answers.
        self.give(host, Input::FallbacksChecked);
        // It had no journal, or has just given up one with a void period's round in it.
        let floor = (StoragePlace::Journal, "floor".into());
        if HONEST.contains(host) && !self.hosts[host].stored.contains_key(&floor) {
            self.rebooted = self.time();
        }
    }

    pub fn give(&mut self, host: usize, input: Input) {
        self.take_turn(host, [input]);
    }

    /// Waits until this true time, and makes each move that a message sets off as soon as its sender's turn is over.
    pub fn play_until(&mut self, time: Timestamp) {
        let end = self.monotonic_at(time);
        loop {
            for it in std::mem::take(&mut self.due) {
                self.make(it);
            }
            if !self.step(end) {
                return;
            }
        }
    }

    /// Its first key is of no use in a chain that has revoked it, or is about to.
    fn backdates(&self, host: usize) -> bool {
        let (part, newest) = (&self.cast[host], self.hosts[host].newest());
        let mut revocations = newest.into_iter().flat_map(|it| it.body().revocations());
        part.backdates
            && part.keys.iter().all(|key| key.certificate.revokes() == 0)
            && revocations.all(|it| it.seat.0 < 7)
    }

    fn note_event(&mut self, host: usize, event: &Event) {
        let trouble = match event {
            Event::View { period, view, .. } => {
                let highest = self.views.entry(*period).or_default();
                return *highest = view.0.max(*highest);
            }
            Event::CaughtUp if self.hosts[host].awaited.is_some() => {
                return self.cast[host].recovered = self.time();
            }
            _ if !HONEST.contains(host) => return,
            Event::Waiting { reason, .. } => format!("{reason:?}"),
            Event::Refused { cause, .. } => cause.to_string(),
            Event::Handover { handover, from } => {
                if let Some((.., pledgers)) = self.handovers.get_mut(&handover.digest()) {
                    pledgers.set(host, true);
                }
                format!("pledged {from} for seat {}", handover.seat)
            }
            _ => return,
        };
        if self.cast[host].last_trouble != trouble {
            self.trace(|| format!("{host} {trouble}"));
            self.cast[host].last_trouble = trouble;
        }
    }
}

impl Stage for Story {
    fn world(&mut self) -> &mut World {
        &mut self.world
    }

    fn carry(&mut self, from: usize, to: &[PublicKey], bytes: &Bytes, message: &Message) {
        self.notice(from, message);
        let backdated = self.backdates(from).then(|| {
            let message = backdating::message(self, message.clone());
            (message.encode(), message)
        });
        let (bytes, message) = (backdated.as_ref()).map_or((bytes, message), |it| (&it.0, &it.1));
        to.iter()
            .for_each(|to| self.send(from, *to, bytes, message));
    }

    fn before_action(&mut self, host: usize, action: &Action) {
        match action {
            Action::Publish(document) => {
                if self.backdates(host) {
                    // The checker keeps the first copy that it sees, and that is the one which the liars show.
                    let backdated = backdating::document(self, document.clone());
                    self.checker.know(&backdated);
                }
                self.trace(|| format!("{host} publishes {}", describe(document)));
            }
            Action::Peers { trust, epoch } => {
                let roster = Vec::from_iter(trust.members_to_link(*epoch).map(|it| it.identity));
                if self.cast[host].roster != roster || self.links[host] == Hosts(0) {
                    self.cast[host].roster = roster;
                    self.relink();
                }
            }
            Action::Reply { ticket, result, .. } => {
                let result = result.as_ref().map(|receipt| receipt.listed_from());
                self.trace(|| format!("{host} answers upload {ticket}: {result:?}"));
            }
            Action::Event(event) => self.note_event(host, event),
            _ => {}
        }
    }
}
