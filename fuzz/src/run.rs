//! Four real authorities through three rounds, with uploads, a view change, a fetch, restarts and
//! a hand-over. The fuzzer holds the keys of one, and may change what that one sends and stores.
//! Whatever it does, the other three must keep the world's invariants, give receipts and publish on time.

use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{Flags, Period, PublicKey, Receipt, Timestamp};
use lanternway_merge::Settings;
use lanternway_protocol::{Action, Event, Evidence, Input, Message, Stored};
use lanternway_world::{Desk, Operator, Stage, World};

use crate::{GENESIS, SEATS, check_document, descriptor, handover, network};

/// The run starts this long before genesis.
const LEAD_MS: u64 = 5000;
/// Period 3's deadline.
const END: Duration = Duration::from_secs(115);
/// The seconds at which [`Run::happen`] does something.
const SCRIPT: [u64; 7] = [0, 8, 9, 20, 41, 60, 70];
/// Far more than a run takes, unless it is stuck in a loop.
const MAX_TURNS: usize = 100_000;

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

pub struct Run<'a> {
    pub world: World,
    pub receipts: Vec<Receipt>,
    pub evidence: Vec<Evidence>,
    liar: usize,
    tamper: &'a mut dyn Tamper,
    turns: usize,
}

impl<'a> Run<'a> {
    /// Runs to the end with the liar in this seat, and panics if a promise is broken.
    pub fn play(liar: u8, tamper: &'a mut dyn Tamper) -> Self {
        let began = Timestamp(GENESIS.0 - LEAD_MS);
        let mut world = World::new(network(|seat| seat == liar), began);
        world.shares_ticks = false;
        for signer in world.net.signers.clone() {
            let host = world.add_host(signer, None);
            world.hosts[host].operator = approving();
        }
        let liar = usize::from(liar);
        world.checker.add_liar(world.net.signers[liar].identity);
        let mut run = Self {
            world,
            receipts: Vec::new(),
            evidence: Vec::new(),
            liar,
            tamper,
            turns: 0,
        };
        for second in SCRIPT {
            run.play_until(began + Duration::from_secs(second));
            run.happen(second);
        }
        run.play_until(began + END);
        for (seat, host) in run.world.hosts.iter().enumerate() {
            let newest = host.serves();
            assert!(
                seat == liar || newest == Period(3),
                "seat {seat} has only {newest}"
            );
        }
        run
    }

    fn play_until(&mut self, time: Timestamp) {
        let end = self.world.monotonic_at(time);
        while self.step(end) {
            self.turns += 1;
            assert!(self.turns < MAX_TURNS, "the authorities never come to rest");
        }
    }

    fn happen(&mut self, second: u64) {
        let (liar, honest) = (self.liar, self.after_liar(1));
        match second {
            0 => (0..SEATS.into()).for_each(|host| self.start(host)),
            8 | 9 | 70 => {
                for (host, number) in [(liar, second), (honest, second + 2)] {
                    let upload = Input::Upload {
                        sender: None,
                        ticket: number,
                        bytes: descriptor(&self.world.net, number as u8).bytes().clone(),
                    };
                    self.world.give_after(Duration::ZERO, host, upload);
                }
            }
            20 => self.start(honest),
            41 => {
                self.tamper.restart(&mut self.world.hosts[liar].stored);
                self.start(liar);
            }
            _ => {
                let handover = Input::Handover(handover(&self.world.net).into());
                self.world.give_after(Duration::ZERO, honest, handover);
            }
        }
    }

    fn start(&mut self, host: usize) {
        let world = &mut self.world;
        assert!(world.boot(host).is_ok() || host == self.liar);
        world.give_after(Duration::ZERO, host, Input::FallbacksChecked);
        for peer in 0..SEATS.into() {
            if peer != host && world.hosts[peer].node.is_some() {
                world.connect_after(Duration::ZERO, peer, host);
                world.connect_after(Duration::ZERO, host, peer);
            }
        }
    }

    /// Period 2 loses its first proposal, and in period 3 one vote misses one authority.
    fn is_lost(&self, from: usize, to: usize, message: &Message) -> bool {
        match message {
            Message::Propose(proposal) => {
                (proposal.signed.claim.period, proposal.signed.claim.view().0) == (Period(2), 0)
            }
            Message::Vote(vote) => {
                vote.signed.claim.period == Period(3)
                    && (from, to) == (self.after_liar(1), self.liar)
            }
            _ => false,
        }
    }

    fn after_liar(&self, seats: usize) -> usize {
        (self.liar + seats) % usize::from(SEATS)
    }
}

impl Stage for Run<'_> {
    fn world(&mut self) -> &mut World {
        &mut self.world
    }

    fn carry(&mut self, from: usize, to: &[PublicKey], bytes: &Bytes, message: &Message) {
        for peer in to {
            let seat = self
                .world
                .net
                .signers
                .iter()
                .position(|it| it.identity == *peer);
            let Some(to) = seat.filter(|to| !self.is_lost(from, *to, message)) else {
                continue;
            };
            let sent = match from == self.liar {
                true => self.tamper.send(bytes.clone()),
                false => vec![bytes.clone()],
            };
            for bytes in sent {
                self.world.deliver_after(Duration::ZERO, (from, to), bytes);
            }
        }
    }

    fn before_action(&mut self, host: usize, action: &Action) {
        match action {
            Action::Reply { result, .. } if host != self.liar => {
                let receipt = result.clone().expect("an honest upload gets a receipt");
                self.receipts.push(receipt);
            }
            Action::Publish(document) => {
                let mut known = self.world.checker.documents.all();
                if !known.any(|it| it.id() == document.id()) {
                    check_document(document);
                }
            }
            Action::Event(Event::Evidence(evidence)) => self.evidence.push((**evidence).clone()),
            _ => {}
        }
    }
}

fn approving() -> Operator {
    Operator::at(Desk {
        known: Flags::all(),
        set: Flags::RUNNING | Flags::VALID | Flags::GUARD,
        weight: Some(1000),
        settings: Settings {
            params: [("max-per-ipv4".parse().unwrap(), 4)].into(),
            recommended_versions: Some(["0.1.0".parse().unwrap()].into()),
            ..Settings::default()
        },
        ..Desk::default()
    })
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
        Run::play(liar, &mut recorder);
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
