//! Four real authorities through three rounds, with uploads, a view change, a fetch, restarts and
//! a hand-over. The fuzzer holds the keys of one, and may change what that one sends and stores.
//! Whatever it does, the other three must publish the same documents on time and accuse no other.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{
    Descriptor, Document, Flags, Period, Profile, Receipt, Timestamp, testing::TestNetwork,
};
use lanternway_merge::{Opinion, Settings};
use lanternway_protocol::{
    Action, Authority, Event, Evidence, Input, Judge, Message, Node, Now, Start, Stored, Subject,
};

use crate::{GENESIS, SEATS, check_document, descriptor, handover, network};

/// The run starts this long before genesis.
const LEAD_MS: u64 = 5000;
/// Period 3's deadline.
const END: Duration = Duration::from_secs(115);
/// The seconds at which [`World::happen`] does something.
const SCRIPT: [u64; 7] = [0, 8, 9, 20, 41, 60, 70];
/// Far more than a run takes, unless it is stuck in a loop.
const MAX_STEPS: usize = 100_000;

/// What the fuzzer does to the liar.
pub trait Tamper {
    /// What is delivered in place of a message.
    fn send(&mut self, message: Bytes) -> Vec<Bytes> {
        vec![message]
    }

    /// Changes the records that a restart finds.
    fn restart(&mut self, _: &mut Stored) {}
}

/// Leaves the liar honest.
impl Tamper for () {}

pub struct World<'a> {
    pub network: TestNetwork,
    pub documents: BTreeMap<Period, Document>,
    pub receipts: Vec<Receipt>,
    pub evidence: Vec<Evidence>,
    hosts: Vec<Host>,
    liar: usize,
    tamper: &'a mut dyn Tamper,
    inputs: VecDeque<(usize, Input)>,
    elapsed: Duration,
}

#[derive(Default)]
struct Host {
    node: Option<Authority>,
    stored: Stored,
    document: Option<Document>,
}

impl<'a> World<'a> {
    /// Runs to the end with the liar in this seat, and panics if a promise is broken.
    pub fn run(liar: u8, tamper: &'a mut dyn Tamper) -> Self {
        let mut world = Self {
            network: network(|seat| seat == liar),
            documents: BTreeMap::new(),
            receipts: Vec::new(),
            evidence: Vec::new(),
            hosts: (0..SEATS).map(|_| Host::default()).collect(),
            liar: liar.into(),
            tamper,
            inputs: VecDeque::new(),
            elapsed: Duration::ZERO,
        };
        let mut script = SCRIPT.map(Duration::from_secs).into_iter().peekable();
        for _ in 0..MAX_STEPS {
            if let Some((host, input)) = world.inputs.pop_front() {
                world.step(host, input);
            } else if let Some(at) = script.next_if(|at| *at <= world.elapsed) {
                world.happen(at.as_secs());
            } else if world.elapsed < END {
                let wakeup = |host: &Host| host.node.as_ref().map_or(END, Node::wakeup);
                let next = world
                    .hosts
                    .iter()
                    .map(wakeup)
                    .chain(script.peek().copied())
                    .min();
                world.elapsed = next.unwrap().clamp(
                    world.elapsed + Duration::from_millis(1),
                    END + Duration::from_millis(1),
                );
                let due = world
                    .hosts
                    .iter()
                    .enumerate()
                    .filter(|(_, host)| wakeup(host) <= world.elapsed);
                world
                    .inputs
                    .extend(due.map(|(host, _)| (host, Input::Tick)));
            } else {
                for (seat, host) in world.hosts.iter().enumerate() {
                    let newest = host.document.as_ref().map(|document| document.period());
                    assert!(
                        seat == world.liar || newest == Some(Period(3)),
                        "seat {seat} has only {newest:?}"
                    );
                }
                return world;
            }
        }
        panic!("the authorities never come to rest");
    }

    fn happen(&mut self, second: u64) {
        let (liar, honest) = (self.liar, (self.liar + 1) % self.hosts.len());
        match second {
            0 => (0..self.hosts.len()).for_each(|host| self.start(host)),
            8 | 9 | 70 => {
                for (host, number) in [(liar, second), (honest, second + 2)] {
                    let bytes = descriptor(&self.network, number as u8).bytes().clone();
                    self.inputs.push_back((
                        host,
                        Input::Upload {
                            sender: None,
                            ticket: number,
                            bytes,
                        },
                    ));
                }
            }
            20 => self.start(honest),
            41 => self.start(liar),
            _ => {
                let handover = handover(&self.network);
                self.inputs
                    .push_back((honest, Input::Handover(handover.into())));
            }
        }
    }

    fn start(&mut self, index: usize) {
        let now = self.now();
        let host = &mut self.hosts[index];
        if index == self.liar && host.node.is_some() {
            self.tamper.restart(&mut host.stored);
        }
        let started = Authority::new(Start {
            network: self.network.network.clone(),
            signer: self.network.signers[index].clone(),
            judge: Box::new(Approving),
            stored: host.stored.clone(),
            document: host.document.as_deref().cloned(),
            seed: [index as u8 + self.elapsed.as_secs() as u8; 32],
            now,
        });
        assert!(started.is_ok() || index == self.liar);
        host.node = started.ok();
        self.inputs.push_back((index, Input::FallbacksChecked));
        let identity = |host: usize| self.network.signers[host].identity;
        for peer in
            (0..self.hosts.len()).filter(|peer| *peer != index && self.hosts[*peer].node.is_some())
        {
            self.inputs
                .push_back((peer, Input::Connected(identity(index))));
            self.inputs
                .push_back((index, Input::Connected(identity(peer))));
        }
    }

    fn now(&self) -> Now {
        let wall = Timestamp(GENESIS.0 - LEAD_MS + self.elapsed.as_millis() as u64);
        Now {
            wall,
            monotonic: self.elapsed,
        }
    }

    fn step(&mut self, host: usize, input: Input) {
        let now = self.now();
        let Some(node) = &mut self.hosts[host].node else {
            return;
        };
        node.handle(input, now);
        node.handle(Input::Tick, now);
        for action in std::iter::from_fn(|| node.poll_action()).collect::<Vec<_>>() {
            self.perform(host, action);
        }
    }

    fn perform(&mut self, host: usize, action: Action) {
        let is_honest = host != self.liar;
        match action {
            Action::Store {
                place, key, value, ..
            } => drop(match value {
                Some(value) => self.hosts[host].stored.insert((place, key), value),
                None => self.hosts[host].stored.remove(&(place, key)),
            }),
            Action::Send { to, bytes, .. } => {
                let signers = &self.network.signers;
                let Some(to) = signers.iter().position(|signer| signer.identity == to) else {
                    return;
                };
                if self.is_lost(host, to, &bytes) {
                    return;
                }
                let from = signers[host].identity;
                let sent = if is_honest {
                    vec![bytes]
                } else {
                    self.tamper.send(bytes)
                };
                self.inputs.extend(
                    sent.into_iter()
                        .map(|bytes| (to, Input::Message { from, bytes })),
                );
            }
            Action::Probe {
                identity, address, ..
            } => {
                self.inputs.push_back((
                    host,
                    Input::Probed {
                        identity,
                        address,
                        reachable: true,
                    },
                ));
            }
            Action::Reply { result, .. } if is_honest => {
                self.receipts
                    .push(result.expect("an honest upload gets a receipt"));
            }
            Action::Publish(document) => {
                let first = self.documents.entry(document.period()).or_insert_with(|| {
                    check_document(&document);
                    document.clone()
                });
                assert_eq!(
                    first.digest(),
                    document.digest(),
                    "two documents in a period"
                );
                self.hosts[host].document = Some(document);
            }
            Action::Event(Event::Equivocation(proof)) if is_honest => {
                assert_eq!(
                    proof.first.seat().index(),
                    self.liar,
                    "an honest authority is accused"
                );
            }
            Action::Event(Event::Evidence(evidence)) => self.evidence.push((*evidence).clone()),
            _ => {}
        }
    }

    /// Period 2 loses its first proposal, and in period 3 one vote misses one authority.
    fn is_lost(&self, from: usize, to: usize, bytes: &[u8]) -> bool {
        let after_liar = |seats: usize| (self.liar + seats) % self.hosts.len();
        match Message::decode(bytes) {
            Ok(Message::Propose(proposal)) => {
                (proposal.signed.claim.period, proposal.signed.claim.view().0) == (Period(2), 0)
            }
            Ok(Message::Vote(vote)) => {
                vote.signed.claim.period == Period(3)
                    && (from, to) == (after_liar(1), after_liar(0))
            }
            Ok(_) => false,
            Err(error) => {
                assert_eq!(from, self.liar, "no peer can read this: {error}");
                false
            }
        }
    }
}

struct Approving;

impl Judge for Approving {
    fn opinions(&mut self, subjects: &[Subject<'_>], _: Now) -> Vec<Opinion> {
        let set = Flags::RUNNING | Flags::VALID | Flags::GUARD;
        vec![
            Opinion {
                known: Flags::all(),
                set,
                weight: Some(1000),
                measured: None,
                second_answers: None,
                is_unheard: false,
                is_hit: false,
            };
            subjects.len()
        ]
    }

    fn settings(&mut self) -> Settings {
        Settings {
            params: [("max-per-ipv4".parse().unwrap(), 4)].into(),
            recommended_versions: Some(["0.1.0".parse().unwrap()].into()),
            ..Settings::default()
        }
    }

    fn rejects(&mut self, _: &Profile) -> bool {
        false
    }

    fn certified(&mut self, _: &Descriptor) {}
}

/// Keeps what the liar sends, and what it finds stored at its restart.
#[derive(Default)]
pub struct Recorder {
    pub sent: Vec<Bytes>,
    pub stored: Stored,
}

impl Recorder {
    pub fn of(liar: u8) -> Self {
        let mut recorder = Self::default();
        World::run(liar, &mut recorder);
        recorder
    }
}

impl Tamper for Recorder {
    fn send(&mut self, message: Bytes) -> Vec<Bytes> {
        self.sent.push(message.clone());
        vec![message]
    }

    fn restart(&mut self, stored: &mut Stored) {
        self.stored = stored.clone();
    }
}
