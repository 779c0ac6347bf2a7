//! Starts the authorities, gives them their inputs in virtual time, and performs their actions.

use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{Descriptor, Digest, Flags, Profile, Timestamp};
use lanternway_merge::{Opinion, Settings};
use lanternway_protocol::{
    Action, Authority, Event, Input, Judge, Message, Node, Now, Start, StoragePlace, Subject,
};

use super::{GENESIS, Host, PERIOD, World};
use crate::{backdating, script::*};

impl World {
    pub fn start(&mut self, host: usize) {
        self.count += 1;
        if !self.hosts[host].is_founded {
            return;
        }
        self.heed_voidings(host);
        let own = &self.hosts[host];
        let start = Start {
            network: self.network().clone(),
            signer: own.keys[0].clone(),
            judge: Box::new(AllIsWell),
            stored: own.stored.clone(),
            document: own.newest.as_deref().cloned(),
            seed: Digest::of_value(&self.count).0,
            now: self.now(host),
        };
        if HONEST.has(host)
            && !own
                .stored
                .contains_key(&(StoragePlace::Journal, "floor".into()))
        {
            self.rebooted = self.time;
        }
        let mut node = Authority::new(start).unwrap();
        if FACES.has(host) {
            node = node.with_false_memory();
        }
        for key in &own.keys[1..] {
            node.handle(Input::NewKey(key.clone()), self.now(host));
        }
        (self.hosts[host].node, self.hosts[host].awaited) = (Some(node), None);
        self.links[host] = Hosts(0);
        (self.links.iter_mut()).for_each(|it| *it = it.without(Hosts::one(host)));
        // No fallback cache answers.
        self.give(host, Input::FallbacksChecked);
    }

    pub(super) fn now(&self, host: usize) -> Now {
        Now {
            wall: Timestamp(self.time.0 + self.hosts[host].clock_ahead_ms)
                + PERIOD * self.periods_ahead,
            monotonic: self.time.since(GENESIS),
        }
    }

    pub(super) fn give_after(&mut self, ms: u64, host: usize, input: Input) {
        self.count += 1;
        (self.inputs).insert((Timestamp(self.time.0 + ms), host, self.count), input);
    }

    pub fn give(&mut self, host: usize, input: Input) {
        let now = self.now(host);
        let Some(node) = &mut self.hosts[host].node else {
            return;
        };
        if !matches!(input, Input::Tick) {
            node.handle(input, now);
        }
        node.handle(Input::Tick, now);
        let mut last: Option<(Bytes, Bytes, Message)> = None;
        for action in Vec::from_iter(std::iter::from_fn(|| node.poll_action())) {
            if let Action::Send { to, bytes, .. } = action {
                if last.as_ref().is_none_or(|(same, ..)| *same != bytes) {
                    let mut message = Message::decode(&bytes).unwrap();
                    self.notice(host, &message);
                    let mut sent = bytes.clone();
                    if self.hosts[host].backdates() {
                        message = backdating::message(self, message);
                        sent = message.encode();
                    }
                    last = Some((bytes, sent, message));
                }
                let (_, bytes, message) = last.as_ref().unwrap();
                self.send(host, to, bytes, message);
            } else {
                self.perform(host, action);
            }
        }
    }

    fn perform(&mut self, host: usize, action: Action) {
        let own = &mut self.hosts[host];
        match action {
            Action::Store {
                place, key, value, ..
            } => match value {
                Some(value) => drop(own.stored.insert((place, key), value)),
                None => drop(own.stored.remove(&(place, key))),
            },
            Action::Publish(document) => {
                let backdates = own.backdates();
                own.published.insert(document.period(), self.time);
                own.newest = Some(document.clone());
                let document = match backdates {
                    true => backdating::document(self, document),
                    false => document,
                };
                self.record.published(&document);
                self.trace(|| format!("{host} publishes {}", crate::check::describe(&document)));
            }
            Action::Peers { trust, epoch } => {
                let roster = Vec::from_iter(trust.members_to_link(epoch).map(|it| it.identity));
                if std::mem::replace(&mut own.roster, roster) != own.roster
                    || self.links[host] == Hosts(0)
                {
                    self.relink();
                }
            }
            Action::Probe {
                identity, address, ..
            } => {
                self.give_after(
                    50,
                    host,
                    Input::Probed {
                        identity,
                        address,
                        reachable: true,
                    },
                );
            }
            Action::Reply { ticket, result, .. } => {
                let result = result.map(|receipt| receipt.listed_from());
                self.trace(|| format!("{host} answers upload {ticket}: {result:?}"));
                if let Ok(from) = result {
                    self.record.uploads.acknowledge(ticket, from, self.time);
                }
            }
            Action::Event(Event::Signed { period, digest, .. }) if HONEST.has(host) => {
                self.record.signed(host, period, digest);
            }
            Action::Event(Event::View { period, view, .. }) => {
                let highest = self.views.entry(period).or_default();
                *highest = view.0.max(*highest);
            }
            Action::Event(Event::Awaits { needed, .. }) => own.awaited = Some(needed),
            Action::Event(Event::CaughtUp) if own.awaited.is_some() => {
                (own.awaited, own.recovered) = (None, self.time);
            }
            Action::Event(Event::Equivocation(proof)) => self.record.proofs.push(proof),
            Action::Event(
                event @ (Event::Waiting { .. } | Event::Refused { .. } | Event::Handover { .. }),
            ) if HONEST.has(host) => {
                let text = match event {
                    Event::Waiting { reason, .. } => format!("{reason:?}"),
                    Event::Refused { cause, .. } => cause.to_string(),
                    Event::Handover { handover, from } => {
                        if let Some((.., pledgers)) = self.handovers.get_mut(&handover.digest()) {
                            pledgers.0 |= 1 << host;
                        }
                        format!("pledged {from} for seat {}", handover.seat)
                    }
                    _ => unreachable!(),
                };
                if std::mem::replace(&mut own.last_trouble, text.clone()) != text {
                    self.trace(|| format!("{host} {text}"));
                }
            }
            _ => {}
        }
    }

    pub fn wait_until(&mut self, end: Timestamp) {
        loop {
            for it in std::mem::take(&mut self.due) {
                self.make(it);
            }
            let wakeup = |(host, it): (usize, &Host)| {
                let at = it.node.as_ref()?.wakeup() + Duration::from_nanos(999_999);
                Some((GENESIS + at, Some(host)))
            };
            let arrival = self.inputs.keys().next().map(|(at, ..)| (*at, None));
            let wakeups = self.hosts.iter().enumerate().filter_map(wakeup);
            let Some((at, woken)) = wakeups.chain(arrival).min().filter(|it| it.0 <= end) else {
                break;
            };
            self.time = self.time.max(at);
            match woken {
                Some(host) => self.give(host, Input::Tick),
                None => {
                    let ((_, host, _), mut input) = self.inputs.pop_first().unwrap();
                    // What arrives at one instant shares a tick.
                    while let Some(next) = self
                        .inputs
                        .first_entry()
                        .filter(|it| (it.key().0, it.key().1) == (at, host))
                    {
                        let (earlier, now) =
                            (std::mem::replace(&mut input, next.remove()), self.now(host));
                        if let Some(node) = &mut self.hosts[host].node {
                            node.handle(earlier, now);
                        }
                    }
                    self.give(host, input);
                }
            }
        }
        self.time = self.time.max(end);
    }
}

struct AllIsWell;

impl Judge for AllIsWell {
    fn opinions(&mut self, subjects: &[Subject<'_>], _: Now) -> Vec<Opinion> {
        let opinion = || Opinion {
            known: Flags::RUNNING | Flags::VALID,
            set: Flags::RUNNING | Flags::VALID,
            weight: Some(1000),
            measured: None,
            second_answers: None,
            is_unheard: false,
            is_hit: false,
        };
        subjects.iter().map(|_| opinion()).collect()
    }

    fn settings(&mut self) -> Settings {
        Settings::default()
    }

    fn rejects(&mut self, _: &Profile) -> bool {
        false
    }

    fn certified(&mut self, _: &Descriptor) {}
}
