//! The simulated driver: performs each authority's actions, and carries its messages.

use std::{hash::Hash as _, time::Duration};

use bytes::Bytes;
use lanternway_format::PublicKey;
use lanternway_protocol::{Action, Event, Input, Lane, Loss, Message, StoragePlace};
use rand::Rng as _;

use crate::{
    Class, Hosts, Restart, Trigger,
    costs::thread_time,
    plan::ORIGIN,
    process::{Role, Source},
    simulation::{Happening, Parcel, Simulation},
    verdict::{Verdict, ensure},
};

/// More ticks in a row than this, each asking for another at once, is a busy loop.
const MAX_RESTLESS_TICKS: u32 = 1000;

/// What the checks and the liars take over a message, in real time.
const EXAMINING_A_BYTE: Duration = Duration::from_nanos(10);

impl Simulation<'_> {
    /// Lets a process take a turn, unless it is still busy with the last.
    pub fn step(&mut self, host: usize) -> Verdict {
        let now = self.facts.now;
        let is_due =
            (self.facts.hosts[host].process.as_ref()).is_some_and(|it| it.next_pace <= now);
        let pace = (is_due && self.facts.is_honest(host)).then(|| self.pace(host));
        let machine = &mut self.facts.hosts[host];
        let (clocks, booted) = (machine.clocks(now), machine.booted);
        let Some(process) = machine
            .process
            .as_mut()
            .filter(|_| now >= machine.paused_until)
        else {
            return Ok(());
        };
        if now < process.busy_until {
            let free = process.busy_until;
            self.wake(host, free);
            return Ok(());
        }
        if pace.is_some_and(|it| !it.wait.is_zero()) {
            self.checks
                .counts
                .add(crate::Counter::ReportsOfFullLinks, 1);
        }
        let began = self.calibration.is_some().then(thread_time);
        let mut turn = process.take_turn(clocks, pace);
        let real = began.map_or(Duration::ZERO, |began| thread_time() - began);
        let time = turn.bill.time().max(real) * (1 + self.facts.plan.slower_work);
        self.gauges.effort += turn.bill.effort().max(real);
        if let Role::Honest(_) = process.role {
            if let Some(calibration) = &mut self.calibration {
                calibration.add(&turn.bill, real);
            }
            let memory = turn
                .bill
                .peak_bytes
                .saturating_add_signed(process.held_bytes);
            self.gauges.worked(host, time, memory);
        }
        let outs = process.spend(&mut turn, now..now + time, self.facts.plan.slower_sync);
        let started = process.started;
        let wanted = booted.saturating_add(process.node().wakeup());
        process.restless_ticks = if wanted <= now {
            process.restless_ticks + u32::from(turn.sources.is_empty())
        } else {
            0
        };
        ensure!(
            process.restless_ticks <= MAX_RESTLESS_TICKS,
            Robust,
            "host {host} asks for tick after tick at once"
        );
        let wakeup = match process.has_input() {
            true => process.busy_until.max(now),
            false => wanted
                .max(process.busy_until)
                .max(now + Duration::from_micros(100)),
        };
        for (out, actions) in outs.into_iter().filter(|(_, actions)| !actions.is_empty()) {
            self.schedule(out, Happening::Actions(host, started, actions));
        }
        self.wake(host, wakeup);
        for source in turn.sources {
            if let Source::Peer(peer, lane) = source {
                self.pump((peer, host, lane));
            }
        }
        Ok(())
    }

    pub fn wake(&mut self, host: usize, at: Duration) {
        if let Some(process) = &mut self.facts.hosts[host].process
            && process.wakeup.is_none_or(|scheduled| at < scheduled)
        {
            process.wakeup = Some(at);
            self.schedule(at, Happening::Tick(host));
        }
    }

    pub fn perform(&mut self, host: usize, action: Action) -> Verdict {
        if self.crashes_at(host, &action) {
            return Ok(());
        }
        self.note_in_diary(host, &action);
        if matches!(
            action,
            Action::Send { .. } | Action::Reply { .. } | Action::Publish(_)
        ) {
            // No script restores a backup, and its disks are large.
            self.facts.hosts[host].sync(&mut self.rng, self.facts.plan.script.is_none());
        }
        match action {
            Action::Store {
                place, key, value, ..
            } => {
                self.checks.stored(host, &key, value.as_ref())?;
                (self.facts.hosts[host].storage.unsynced).push(((place, key), value));
            }
            Action::Send {
                to, lane, bytes, ..
            } => return self.send(host, to, lane, bytes),
            Action::Reply { ticket, result, .. } => {
                self.log(host, || {
                    format!(
                        "answers upload {ticket}: {:?}",
                        result.as_ref().map(|receipt| receipt.listed_from())
                    )
                });
                self.answer_post(host, ticket, &result)?;
                if let Some(upload) = self.checks.replied(&self.facts, host, ticket, result)? {
                    self.facts
                        .relays
                        .acknowledge(&upload, ORIGIN + self.facts.now);
                }
            }
            Action::Probe {
                identity, address, ..
            } => {
                let reachable = self.facts.relays.is_running(&identity, self.facts.now);
                let delay = Duration::from_millis(if reachable {
                    self.rng.random_range(1..300)
                } else {
                    4000
                });
                self.give(
                    host,
                    delay,
                    Input::Probed {
                        identity,
                        address,
                        reachable,
                    },
                );
            }
            Action::Publish(document) => {
                self.log(host, || {
                    format!(
                        "publishes {:?} on {:?}, votes {:?}",
                        *document,
                        document.body().parent,
                        document.body().voters
                    )
                });
                self.checks.published(&self.facts, host, &document)?;
                if self.facts.is_honest(host) {
                    let name = "ms from the cut to the last publication";
                    (self.gauges).reached(&self.facts, host, document.period(), name);
                }
                self.facts.hosts[host].machine.documents = vec![document];
            }
            // An archive fills its gaps from the other servers'.
            Action::Load(period) => {
                let found = self.checks.documents.all().find(|it| it.period() == period);
                if let Some(document) = found.cloned() {
                    self.give(host, Duration::ZERO, Input::Archived(document));
                }
            }
            Action::Peers { trust, epoch } => {
                let members = trust.members_to_link(epoch);
                self.link(
                    host,
                    members
                        .map(|member| self.identities[&member.identity])
                        .collect(),
                );
            }
            Action::Event(event) => {
                if !matches!(event, Event::Clock { .. } | Event::Step { .. }) {
                    self.log(host, || format!("{event:?}"));
                }
                // A real host asks the fallbacks at every start. One that started with a document hears from them
                // only now, so that they hide no fault in its catch-up with its peers.
                if let Event::Awaits {
                    or_fallbacks: true, ..
                } = event
                    && self.facts.hosts[host].fallbacks_answer <= self.facts.now
                {
                    self.ask_fallbacks(host);
                }
                // Its operator knows whether it has ever lost a disk.
                if matches!(event, Event::Lost(Loss::Late)) && !self.checks.is_restored(host) {
                    self.give(host, Duration::ZERO, Input::Found);
                }
                if self.facts.is_honest(host) {
                    self.gauges.event(&self.facts, host, &event);
                }
                return self.checks.event(&self.facts, host, &event);
            }
        }
        Ok(())
    }

    /// Kills the process in place of this action, if a fault says so.
    fn crashes_at(&mut self, host: usize, action: &Action) -> bool {
        let now = self.facts.now;
        if matches!(
            action,
            Action::Store {
                place: StoragePlace::Disk,
                ..
            } | Action::Publish(_)
        ) && now < self.facts.hosts[host].full_until
        {
            self.kill(host, Duration::from_secs(3), Restart::PROCESS);
            return true;
        }
        self.armed[host].retain(|crash| now <= crash.until);
        if self.armed[host].is_empty() {
            return false;
        }
        let class = match action {
            Action::Store { .. } => Class::Store,
            Action::Reply { .. } => Class::Reply,
            Action::Publish(_) => Class::Publish,
            Action::Send { bytes, .. } => {
                Message::decode(bytes).map_or(Class::Other, |message| Class::of(&message))
            }
            _ => return false,
        };
        let fired = self.armed[host]
            .iter_mut()
            .position(|crash| match &mut crash.trigger {
                Trigger::After(left, wanted) if *wanted == class => {
                    left.checked_sub(1).map(|less| *left = less).is_none()
                }
                _ => false,
            });
        let Some(crash) = fired.map(|index| self.armed[host].remove(index)) else {
            return false;
        };
        self.kill(host, crash.downtime, crash.restart);
        true
    }

    fn send(&mut self, host: usize, to: PublicKey, lane: Lane, bytes: Bytes) -> Verdict {
        if (host, &bytes) != (self.last_sent.0, &self.last_sent.1) {
            self.last_sent = (host, bytes.clone(), self.examine(host, &bytes)?);
        }
        let (class, now) = (self.last_sent.2, self.facts.now);
        let Some(&receiver) = self
            .identities
            .get(&to)
            .filter(|receiver| self.is_linked(host, **receiver))
        else {
            return Ok(());
        };
        (now, host, receiver, &bytes[..bytes.len().min(48)]).hash(&mut self.fingerprint);
        self.checks.messages += 1;
        let transit = self
            .facts
            .plan
            .transit((host, receiver), class, now, &mut self.rng);
        if class != Class::Clock {
            self.log(host, || {
                let claim = Message::decode(&bytes)
                    .ok()
                    .and_then(|message| message.round_claim().copied());
                let about = claim.map(|claim| {
                    format!(
                        "epoch {} period {} {:?} {:.8}",
                        claim.epoch, claim.period, claim.topic, claim.subject
                    )
                });
                format!(
                    "-> {receiver} {class:?} {} takes {:?}",
                    about.unwrap_or_default(),
                    transit[0]
                )
            });
        }
        let parcel = Parcel {
            bytes: bytes.clone(),
            transit,
        };
        if transit[0].is_some() && self.post((host, receiver, lane), parcel) {
            self.gauges
                .sent(&self.facts, (host, receiver, lane), &bytes);
        }
        Ok(())
    }

    /// Shows a message to the checks and to the liars, who see everything.
    fn examine(&mut self, host: usize, bytes: &Bytes) -> Verdict<Class> {
        let is_honest = self.facts.is_honest(host);
        self.gauges.effort += EXAMINING_A_BYTE * bytes.len() as u32;
        let message = match Message::decode(bytes) {
            Ok(message) => message,
            Err(error) => {
                self.checks.invariants.sent_unreadable(host, &error);
                return self.checks.verdict().map(|()| Class::Other);
            }
        };
        let message = (self.wiretap).read(self.facts.hosts[host].machine.signer.identity, message);
        if let Message::Handover { handover, .. } = &message
            && is_honest
        {
            let digest = handover.digest();
            self.checks.operators.committed_to(host, digest)?;
            if self.facts.trust.handovers()[handover.epoch.index() - 1].digest() != digest {
                self.facts.expect(handover);
                self.checks
                    .counts
                    .add(crate::Counter::ReplacementsTooLate, 1);
            }
        }
        self.checks.sent(&self.facts, host, &message)?;
        if is_honest {
            for liar in self.facts.plan.liars.iter() {
                if let Some(Role::Liar(liar)) = self.facts.hosts[liar]
                    .process
                    .as_mut()
                    .map(|process| &mut process.role)
                {
                    liar.overhear(&message);
                }
            }
        }
        Ok(Class::of(&message))
    }

    /// Takes a process's new set of peers, and tells both ends of each link that this makes.
    fn link(&mut self, host: usize, peers: Hosts) {
        let Some(process) = self.facts.hosts[host].process.as_mut() else {
            return;
        };
        let before = std::mem::replace(&mut process.peers, peers);
        for peer in peers
            .filter(|peer| peer != host && !before.contains(peer) && self.is_linked(host, peer))
            .iter()
        {
            self.connect(host, peer);
            self.connect(peer, host);
        }
    }

    /// Tells a dialler that its connection to a host is made.
    pub fn connect(&mut self, host: usize, dialler: usize) {
        let (plan, identity) = (
            self.facts.plan,
            self.facts.hosts[host].machine.signer.identity,
        );
        if let [Some(delay), _] =
            plan.transit((host, dialler), Class::Other, self.facts.now, &mut self.rng)
        {
            let source = Source::Peer(host, Lane::Round);
            self.give_from(source, dialler, delay, Input::Connected(identity));
        }
    }

    pub fn is_linked(&self, a: usize, b: usize) -> bool {
        let keeps = |host: usize, peer| {
            self.facts.hosts[host]
                .process
                .as_ref()
                .is_some_and(|process| process.peers.contains(peer))
        };
        keeps(a, b) && keeps(b, a)
    }
}
