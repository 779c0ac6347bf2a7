//! The scheduler, and the driver that performs each authority's actions.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash as _, Hasher as _},
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{Network, Period, PublicKey, Trust, testing::TestNetwork};
use lanternway_protocol::{Action, Input, Message, Place};
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;

use crate::{
    Check, Class, Disk, Failure, Hosts, Plan, Report, Restart, Trigger, Upload,
    check::{Checks, Facts, Verdict},
    host::{Host, Role},
    plan::{HOSTS, ORIGIN, SEATS, cut},
    relays::Relays,
    schedule,
};

/// More ticks in a row than this, each asking for another at once, is a busy loop.
const MAX_RESTLESS_TICKS: u32 = 1000;

pub(crate) const PLAIN_RESTART: Restart = Restart {
    reboots: false,
    disk: Disk::Kept,
};

impl Plan {
    /// Plays the plan. With `trace`, prints every fault, message and event.
    pub fn run(&self, trace: bool) -> Result<Report, Failure> {
        let mut world = World::new(self, trace);
        let verdict = catch_unwind(AssertUnwindSafe(|| world.play())).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            Err((
                Check::Robust,
                format!(
                    "panic: {}",
                    text.or(panic.downcast_ref().copied()).unwrap_or("?")
                ),
            ))
        });
        match verdict {
            Ok(()) => Ok(Report {
                counts: world.checks.counts,
                fingerprint: world.fingerprint.finish(),
            }),
            Err((check, detail)) => Err(Failure {
                check,
                at: world.facts.now,
                detail,
            }),
        }
    }
}

pub(crate) struct World<'a> {
    pub facts: Facts<'a>,
    pub network: Arc<Network>,
    pub checks: Checks,
    pub rng: ChaCha8Rng,
    /// By host, the crashes that wait for their trigger.
    pub armed: [Vec<ArmedCrash>; HOSTS],
    identities: BTreeMap<PublicKey, usize>,
    /// By time, then by order of scheduling.
    agenda: BTreeMap<(Duration, u64), Box<Happening>>,
    scheduled: u64,
    /// The last message sent, so that a broadcast is examined once.
    last_sent: (usize, Bytes, Class),
    fingerprint: DefaultHasher,
    trace: bool,
}

#[derive(Clone)]
pub(crate) struct ArmedCrash {
    pub until: Duration,
    pub trigger: Trigger,
    pub downtime: Duration,
    pub restart: Restart,
}

#[allow(clippy::large_enum_variant, reason = "the agenda boxes them")]
pub(crate) enum Happening {
    /// An input for the process that started at this time, and for no later one.
    Input(usize, Duration, Input),
    Tick(usize),
    Start(usize, Restart),
    /// The plan's fault with this index begins.
    Begin(usize),
    End(usize),
    Upload(Upload),
    Deadline(Period),
    RoundEnds(Period),
}

impl<'a> World<'a> {
    fn new(plan: &'a Plan, trace: bool) -> Self {
        let network = TestNetwork::new(schedule().genesis, schedule().length).network;
        let hosts: Vec<Host> = (0..HOSTS)
            .map(|host| Host::new(host, plan.skews[host]))
            .collect();
        Self {
            identities: hosts
                .iter()
                .map(|host| host.signer.identity)
                .zip(0..)
                .collect(),
            facts: Facts {
                plan,
                now: Duration::ZERO,
                hosts,
                relays: Relays::new(plan.relay_stops),
                trust: Trust::new(network.clone()),
                committees: vec![std::array::from_fn(|seat| seat)],
            },
            checks: Checks::new(&network),
            network,
            rng: ChaCha8Rng::seed_from_u64(plan.seed),
            armed: Default::default(),
            agenda: BTreeMap::new(),
            scheduled: 0,
            last_sent: (HOSTS, Bytes::new(), Class::Other),
            fingerprint: DefaultHasher::new(),
            trace,
        }
    }

    fn play(&mut self) -> Verdict {
        let plan = self.facts.plan;
        for host in (0..SEATS).filter(|host| !plan.down.contains(*host)) {
            let delay = Duration::from_millis(self.rng.random_range(0..1000));
            self.schedule(
                delay,
                Happening::Start(
                    host,
                    Restart {
                        reboots: true,
                        disk: Disk::Kept,
                    },
                ),
            );
        }
        for (index, (Range { start, end }, _)) in plan.faults.iter().enumerate() {
            self.schedule(*start, Happening::Begin(index));
            self.schedule(*end, Happening::End(index));
        }
        for upload in &plan.uploads {
            self.schedule(upload.at, Happening::Upload(*upload));
        }
        let round_ends = |period: Period| cut(period.next()) - schedule().skew();
        for period in (1..=plan.periods).map(Period) {
            self.schedule(
                crate::time_of(schedule().deadline(period)),
                Happening::Deadline(period),
            );
            self.schedule(round_ends(period), Happening::RoundEnds(period));
        }
        while let Some(((at, _), happening)) = self.agenda.pop_first()
            && at <= round_ends(Period(plan.periods))
        {
            self.facts.now = at;
            self.happen(*happening)?;
        }
        self.checks.finish(&self.facts);
        Ok(())
    }

    fn happen(&mut self, happening: Happening) -> Verdict {
        let now = self.facts.now;
        match happening {
            Happening::Input(host, started, input) => {
                let process = self.facts.hosts[host].process.as_mut();
                let Some(process) = process.filter(|process| process.started == started) else {
                    return Ok(());
                };
                process.waiting.push(input);
                self.step(host)
            }
            Happening::Tick(host) => {
                let process = self.facts.hosts[host].process.as_mut();
                let is_due = process
                    .is_some_and(|process| process.wakeup.take_if(|at| *at == now).is_some());
                if is_due { self.step(host) } else { Ok(()) }
            }
            Happening::Start(host, restart) => self.start(host, restart),
            Happening::Begin(index) => self.begin(index),
            Happening::End(index) => self.end(index),
            Happening::Upload(Upload {
                relay,
                origin,
                repeats,
                ..
            }) => {
                // A relay that follows the list knows who holds the seat now.
                let origin = self.facts.committees[self.checks.documents.epoch()][origin];
                let descriptor =
                    self.facts
                        .relays
                        .descriptor(relay, repeats, &self.network, ORIGIN + now);
                let bytes = descriptor.bytes().clone();
                let ticket = self
                    .checks
                    .receipts
                    .uploaded(&self.facts, origin, descriptor);
                self.log(origin, || format!("upload {ticket} of relay {relay}"));
                self.give(origin, Duration::ZERO, Input::Upload { ticket, bytes });
                Ok(())
            }
            Happening::Deadline(period) => self.checks.at_deadline(&self.facts, period),
            Happening::RoundEnds(period) => {
                self.reinstall_handovers();
                self.checks.at_end_of_round(&self.facts, period)
            }
        }
    }

    /// Gives a process what waits for it and a tick, and performs its actions.
    pub fn step(&mut self, host: usize) -> Verdict {
        let now = self.facts.now;
        let machine = &mut self.facts.hosts[host];
        let clocks = machine.clocks(now);
        let Some(process) = machine
            .process
            .as_mut()
            .filter(|_| now >= machine.paused_until)
        else {
            return Ok(());
        };
        let had_input = !process.waiting.is_empty();
        for input in std::mem::take(&mut process.waiting)
            .into_iter()
            .chain([Input::Tick])
        {
            process.node().handle(input, clocks);
        }
        while let Some(action) = self.facts.hosts[host]
            .process
            .as_mut()
            .and_then(|process| process.node().poll_action())
        {
            self.perform(host, action)?;
        }
        let Some(process) = self.facts.hosts[host].process.as_mut() else {
            return Ok(());
        };
        let wanted = process.started.saturating_add(process.node().wakeup());
        process.restless_ticks = if wanted <= now {
            process.restless_ticks + u32::from(!had_input)
        } else {
            0
        };
        if process.restless_ticks > MAX_RESTLESS_TICKS {
            return Err((
                Check::Robust,
                format!("host {host} asks for tick after tick at once"),
            ));
        }
        let wakeup = wanted.max(now + Duration::from_micros(100));
        if process.wakeup.is_none_or(|scheduled| wakeup < scheduled) {
            process.wakeup = Some(wakeup);
            self.schedule(wakeup, Happening::Tick(host));
        }
        Ok(())
    }

    fn perform(&mut self, host: usize, action: Action) -> Verdict {
        if self.crashes_at(host, &action) {
            return Ok(());
        }
        let storage = &mut self.facts.hosts[host].storage;
        if matches!(
            action,
            Action::Send { .. } | Action::Reply { .. } | Action::Publish(_)
        ) {
            storage.sync(&mut self.rng);
        }
        match action {
            Action::Store { place, key, value } => storage.write(place, key, value),
            Action::Send { to, bytes, .. } => return self.send(host, to, bytes),
            Action::Reply { ticket, result } => {
                self.log(host, || {
                    format!(
                        "answers upload {ticket}: {:?}",
                        result.as_ref().map(|receipt| receipt.listed_from())
                    )
                });
                return self.checks.replied(&self.facts, host, ticket, result);
            }
            Action::Probe { identity, address } => {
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
                self.facts.hosts[host].storage.synced.document = Some((*document).clone());
            }
            Action::Peers { trust, epoch } => {
                let committees = trust
                    .committee_at(epoch)
                    .into_iter()
                    .chain([trust.committee()]);
                let members = committees.flat_map(|committee| committee.members());
                self.link(
                    host,
                    members
                        .map(|member| self.identities[&member.identity])
                        .collect(),
                );
            }
            Action::Event(event) => {
                if !matches!(
                    event,
                    lanternway_protocol::Event::Clock { .. }
                        | lanternway_protocol::Event::Step { .. }
                ) {
                    self.log(host, || format!("{event:?}"));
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
                place: Place::Disk,
                ..
            } | Action::Publish(_)
        ) && now < self.facts.hosts[host].full_until
        {
            self.kill(host, Duration::from_secs(3), PLAIN_RESTART);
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

    fn send(&mut self, host: usize, to: PublicKey, bytes: Bytes) -> Verdict {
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
                        "epoch {} period {} slot {} {:.8}",
                        claim.epoch, claim.period, claim.slot, claim.subject
                    )
                });
                format!(
                    "-> {receiver} {class:?} {} takes {:?}",
                    about.unwrap_or_default(),
                    transit[0]
                )
            });
        }
        let from = self.facts.hosts[host].signer.identity;
        for delay in transit.into_iter().flatten() {
            self.give(
                receiver,
                delay,
                Input::Message {
                    from,
                    bytes: bytes.clone(),
                },
            );
        }
        Ok(())
    }

    /// Shows a message to the checks and to the liars, who see everything.
    fn examine(&mut self, host: usize, bytes: &Bytes) -> Verdict<Class> {
        let is_honest = self.facts.is_honest(host);
        let message = match Message::decode(bytes) {
            Ok(message) => message,
            Err(error) if is_honest => {
                return Err((
                    Check::Robust,
                    format!("host {host} sends what no peer can read: {error}"),
                ));
            }
            Err(_) => return Ok(Class::Other),
        };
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
            for (from, to) in [(host, peer), (peer, host)] {
                let identity = self.facts.hosts[from].signer.identity;
                if let [Some(delay), _] =
                    self.facts
                        .plan
                        .transit((from, to), Class::Other, self.facts.now, &mut self.rng)
                {
                    self.give(to, delay, Input::Connected(identity));
                }
            }
        }
    }

    fn is_linked(&self, a: usize, b: usize) -> bool {
        let keeps = |host: usize, peer| {
            self.facts.hosts[host]
                .process
                .as_ref()
                .is_some_and(|process| process.peers.contains(peer))
        };
        keeps(a, b) && keeps(b, a)
    }

    /// Schedules an input for the host's present process, if it has one.
    pub fn give(&mut self, host: usize, delay: Duration, input: Input) {
        if let Some(process) = &self.facts.hosts[host].process {
            self.schedule(
                self.facts.now + delay,
                Happening::Input(host, process.started, input),
            );
        }
    }

    pub fn schedule(&mut self, at: Duration, happening: Happening) {
        self.scheduled += 1;
        self.agenda
            .insert((at, self.scheduled), Box::new(happening));
    }

    pub fn log(&self, host: usize, text: impl FnOnce() -> String) {
        if self.trace {
            println!(
                "{:9.4} host {host} {:.240}",
                self.facts.now.as_secs_f64(),
                text()
            );
        }
    }
}
