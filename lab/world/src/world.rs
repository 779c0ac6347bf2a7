//! The hosts, the time, and the inputs that are on their way.

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{
    Digest, Document, Epoch, Period, Receipt, Signer, Timestamp, VoidPeriods, testing::TestNetwork,
};
use lanternway_protocol::{
    Action, Authority, Event, Input, Node as _, Now, Offence, StartError, UploadError,
};

use crate::{Check, Checker, Machine, Operator};

/// What monotonic clocks show at first. Zero would hide a timer that is never set.
const UPTIME: Duration = Duration::from_secs(1000);

/// More turns of one host than this in one instant are a busy loop.
const MAX_TURNS_AT_ONCE: u32 = 1000;

/// Authorities in virtual time. A [`Stage`](crate::Stage) moves it on.
pub struct World {
    /// The network file that a host reads when it starts, and the founders' keys.
    pub net: TestNetwork,
    /// In the order in which they were added.
    pub hosts: Vec<Host>,
    /// It sees all that the hosts do.
    pub checker: Checker,
    /// The first breach of each check that is [excused](Self::excuse).
    pub breaches: BTreeMap<Check, String>,
    /// The answers to uploads, by ticket.
    pub replies: BTreeMap<u64, Result<Receipt, UploadError>>,
    /// How relays answer probes, if they do.
    pub are_relays_up: Option<bool>,
    /// How long that takes.
    pub probe_time: Duration,
    /// Whether all inputs that reach a host in one instant share a tick. Otherwise each has a turn, so a liar's second
    /// message can answer what the first makes its victim ask.
    pub shares_ticks: bool,
    excused: Vec<Check>,
    /// The true time when the monotonic clocks read zero.
    boot: Timestamp,
    monotonic: Duration,
    /// By time, then by host, then in the order of their giving.
    inputs: BTreeMap<(Duration, usize, u64), Input>,
    serial: u64,
}

/// A machine, the process on it, and what that has been seen to do.
pub struct Host {
    machine: Machine,
    /// Its process, while that runs.
    pub node: Option<Authority>,
    /// Its opinions.
    pub operator: Operator,
    /// Whether it starts as a liar that never admits a lost disk.
    pub hides_losses: bool,
    /// How long its monotonic clock has stood still.
    pub stood_still: Duration,
    /// When it published each document.
    pub published: BTreeMap<Period, Timestamp>,
    /// The committee that it keeps links to beside the newest.
    pub epoch_in_reach: Epoch,
    /// While it catches up after a loss or as a newcomer, how many more peers it needs.
    pub awaited: Option<usize>,
    /// Why it last refused an input.
    pub last_refusal: Option<Offence>,
    /// When it last took a turn, and how many it took then.
    turns: (Duration, u32),
}

impl Deref for Host {
    type Target = Machine;

    fn deref(&self) -> &Machine {
        &self.machine
    }
}

impl DerefMut for Host {
    fn deref_mut(&mut self) -> &mut Machine {
        &mut self.machine
    }
}

impl World {
    /// One without hosts, at this true time.
    pub fn new(net: TestNetwork, time: Timestamp) -> Self {
        Self {
            checker: Checker::new(net.network.clone()),
            net,
            hosts: Vec::new(),
            breaches: BTreeMap::new(),
            replies: BTreeMap::new(),
            are_relays_up: Some(true),
            probe_time: Duration::ZERO,
            shares_ticks: true,
            excused: Vec::new(),
            boot: time - UPTIME,
            monotonic: UPTIME,
            inputs: BTreeMap::new(),
            serial: 0,
        }
    }

    /// Adds a host that is yet to start, and returns its number.
    pub fn add_host(&mut self, signer: Signer, document: Option<Document>) -> usize {
        let mut machine = Machine::new(signer);
        machine.documents.extend(document);
        self.hosts.push(Host {
            machine,
            node: None,
            operator: Operator::default(),
            hides_losses: false,
            stood_still: Duration::ZERO,
            published: BTreeMap::new(),
            epoch_in_reach: Epoch(0),
            awaited: None,
            last_refusal: None,
            turns: (Duration::ZERO, 0),
        });
        self.hosts.len() - 1
    }

    /// From now on a breach of these checks is noted in [`Self::breaches`]. Any other panics.
    ///
    /// It is for a test that goes beyond the faults that the promises assume, or that judges the breaches itself.
    pub fn excuse(&mut self, checks: &[Check]) {
        self.excused.extend(checks);
    }

    /// Starts a host's process anew, on all that it has stored. The process acts once it has an input.
    pub fn boot(&mut self, host: usize) -> Result<(), StartError> {
        let (seed, now) = (Digest::of_value(&self.serial()).0, self.clocks(host));
        let (time, network) = (self.time(), &self.net.network);
        let own = &mut self.hosts[host];
        (own.node, own.awaited) = (None, None);
        let start = own.machine.boot(network, own.operator.clone(), seed, now);
        let node = Authority::new(start)?;
        own.node = Some(match own.hides_losses {
            true => node.with_false_memory(),
            false => node,
        });
        self.checker.read_network(network, time);
        self.checker.started(host, own);
        self.judge();
        Ok(())
    }

    /// Ends a host's process.
    pub fn stop(&mut self, host: usize) {
        self.hosts[host].node = None;
    }

    /// Declares these periods void in the network file. Each host heeds that from its next start.
    pub fn declare_void(&mut self, first: Period, last: Period) {
        let (mut edited, schedule) = (self.net.network.file().clone(), self.net.network.schedule());
        edited.void.push(VoidPeriods { first, last });
        edited.void.sort();
        self.net = TestNetwork::with(schedule.genesis, schedule.length, |file| *file = edited);
        for host in &mut self.hosts {
            (host.published).retain(|period, _| !(first..=last).contains(period));
        }
    }

    /// The true time.
    pub fn time(&self) -> Timestamp {
        self.boot + self.monotonic
    }

    /// Steps the true time, and so every system clock. The monotonic clocks go on as they were.
    pub fn step_time(&mut self, by_ms: i64) {
        self.boot = Timestamp(self.boot.0.strict_add_signed(by_ms));
    }

    /// Lets this much time pass while every process is paused.
    pub fn skip(&mut self, time: Duration) {
        self.monotonic += time;
    }

    /// What a monotonic clock shows that has never stood still.
    pub fn monotonic(&self) -> Duration {
        self.monotonic
    }

    /// What it shows at this true time.
    pub fn monotonic_at(&self, time: Timestamp) -> Duration {
        time.since(self.boot)
    }

    /// What a host's clocks show.
    pub fn clocks(&self, host: usize) -> Now {
        let host = &self.hosts[host];
        host.clocks(self.time(), self.monotonic - host.stood_still)
    }

    /// The time that a host would tell an agent now.
    pub fn told_time(&self, host: usize) -> Option<Timestamp> {
        let told = self.hosts[host].node.as_ref()?.time()?;
        Some(told.wall + (self.clocks(host).monotonic - told.monotonic))
    }

    /// A number above all that it has given before.
    pub fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// Has an input reach a host after this time. It is lost if no process runs there then.
    pub fn give_after(&mut self, time: Duration, host: usize, input: Input) {
        let key = (self.monotonic + time, host, self.serial());
        self.inputs.insert(key, input);
    }

    /// The same for a message.
    pub fn deliver_after(&mut self, time: Duration, (from, to): (usize, usize), bytes: Bytes) {
        let from = self.hosts[from].signer.identity;
        self.give_after(time, to, Input::Message { from, bytes });
    }

    /// Tells a host after this time that its link to a peer was made anew.
    pub fn connect_after(&mut self, time: Duration, host: usize, peer: usize) {
        let peer = self.hosts[peer].signer.identity;
        self.give_after(time, host, Input::Connected(peer));
    }

    /// Loses every input that is on its way.
    pub fn drop_inputs(&mut self) {
        self.inputs.clear();
    }

    /// Has a host's process handle an input, with no tick. Its actions wait for its next turn.
    pub fn handle(&mut self, host: usize, input: Input) {
        let now = self.clocks(host);
        if let Some(node) = &mut self.hosts[host].node {
            self.checker.given(host, &input);
            node.handle(input, now);
        }
    }

    /// Goes on to the next turn, unless that is after `end`. Returns whose it is, and its inputs.
    pub(crate) fn next_turn(&mut self, end: Duration) -> Option<(usize, Vec<Input>)> {
        let wakeup = |(host, it): (usize, &Host)| {
            Some((it.node.as_ref()?.wakeup() + it.stood_still, true, host))
        };
        let wakeups = self.hosts.iter().enumerate().filter_map(wakeup);
        // Inputs come before the wakeups of the same instant.
        let arrival = (self.inputs.keys().next()).map(|(at, host, _)| (*at, false, *host));
        let Some((at, _, host)) = wakeups.chain(arrival).min().filter(|it| it.0 <= end) else {
            self.monotonic = self.monotonic.max(end);
            return None;
        };
        self.monotonic = self.monotonic.max(at);
        let turns = &mut self.hosts[host].turns;
        *turns = (
            self.monotonic,
            1 + turns.1 * u32::from(turns.0 == self.monotonic),
        );
        assert!(
            turns.1 <= MAX_TURNS_AT_ONCE,
            "host {host} never falls silent"
        );
        let inputs = (self.inputs).extract_if((at, host, 0)..(at, host + 1, 0), |_, _| true);
        let most = if self.shares_ticks { usize::MAX } else { 1 };
        Some((host, inputs.take(most).map(|(_, input)| input).collect()))
    }

    /// Performs any action but a send, which needs a stage.
    pub(crate) fn perform(&mut self, host: usize, action: Action) {
        let (time, own) = (self.time(), &mut self.hosts[host]);
        match action {
            Action::Store {
                place, key, value, ..
            } => {
                self.checker.stored(host, &key, value.as_ref());
                own.write((place, key), value);
            }
            Action::Publish(document) => {
                self.checker.published(host, own.serves(), &document);
                own.published.insert(document.period(), time);
                own.documents.push(document);
            }
            Action::Reply { ticket, result, .. } => {
                self.checker.replied(host, ticket, &result, time);
                self.replies.insert(ticket, result);
            }
            Action::Probe {
                identity, address, ..
            } => {
                if let Some(reachable) = self.are_relays_up {
                    let answer = Input::Probed {
                        identity,
                        address,
                        reachable,
                    };
                    self.give_after(self.probe_time, host, answer);
                }
            }
            Action::Peers { epoch, .. } => own.epoch_in_reach = epoch,
            Action::Event(event) => {
                self.checker.event(host, &event);
                match event {
                    Event::Awaits { needed, .. } => own.awaited = Some(needed),
                    Event::CaughtUp => own.awaited = None,
                    Event::Refused { cause, .. } => own.last_refusal = Some(cause),
                    _ => {}
                }
            }
            Action::Send { .. } | Action::Load(_) => {}
        }
    }

    /// Takes the checker's findings.
    pub(crate) fn judge(&mut self) {
        for (check, detail) in self.checker.take_breaches() {
            let round = self.net.network.schedule().round_at(self.time());
            assert!(
                self.excused.contains(&check),
                "{check:?} fails in round {round}: {detail}"
            );
            self.breaches.entry(check).or_insert(detail);
        }
    }
}
