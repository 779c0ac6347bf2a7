//! One seat on several hosts: no host goes on from its own journal once another has held its seat.
//!
//! A host that is lost registers a number with a quorum of peers, and a host that restarts asks one fewer.
//! Liars always answer, claim a memory, and show nothing. An attempt to catch up is one step. One
//! may end after a single peer, which has then stored the number all the same.
//!
//! A lost host believes its journal as soon as its number is registered, though it has yet to catch up.

use stateright::{Model, Property};

use crate::Committee;

/// The most seats that change hosts.
pub const MAX_MOVERS: usize = 3;

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Hosts {
    /// The sizes of the committee.
    pub committee: Committee,
    /// How many honest seats have a second host, at most [`MAX_MOVERS`].
    pub movers: usize,
    /// How often, in all, a seat goes over to its other host or loses its disk.
    pub changes: u8,
    /// Whether a host may stop between registering and catching up.
    pub registers: bool,
    /// The rule that is switched off, if any.
    pub broken: Option<Broken>,
}

/// A rule to switch off, to see the check fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Broken {
    /// A lost host needs no more peers than one that restarts.
    AsFewPeersAfterALoss,
    /// A peer counts though it says that it is lost.
    LostPeersCount,
    /// A peer counts though another host has a higher number for its seat.
    ReplacedPeersCount,
    /// A host takes from an answer only the number of its own seat.
    NumbersNotPassedOn,
    /// A number counts as registered though some of the peers that have it are lost.
    LostPeersRegister,
}

/// A count, and a draw. Later hosts draw lower, so that a tie never helps them. Zero is no number.
type Number = (u8, u8);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Status {
    #[default]
    Ready,
    /// It believes its journal, and will go on from it once it has caught up.
    Restarted,
    /// It is lost, and believes its journal all the same.
    Registered,
    Lost,
}

impl Status {
    fn is_lost(self) -> bool {
        matches!(self, Self::Registered | Self::Lost)
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Host {
    status: Status,
    /// The highest number that it knows of each mover. That of its own seat is its own.
    numbers: [Number; MAX_MOVERS],
    /// Whether another host of its seat has been ready since it was. It can't see this.
    is_outrun: bool,
}

/// The running host of each honest seat, the movers first and the rest in sorted order.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    running: Vec<Host>,
    stopped: [Host; MAX_MOVERS],
    changes: u8,
    /// Whether an attempt has ended with too few peers.
    has_aborted: bool,
    has_returned: bool,
}

/// One step of the system.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A seat's host stops, and its other one starts.
    FailOver(usize),
    /// A seat's running host loses its disk and its journal.
    Wipe(usize),
    /// A seat's host asks the liars, and the honest seats with these bits.
    CatchUp(usize, u8),
    /// The same, but a lost host only has its number stored.
    Register(usize, u8),
}

impl Model for Hosts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let empty = Host {
            status: Status::Lost,
            ..Host::default()
        };
        vec![State {
            running: vec![Host::default(); self.committee.honest()],
            stopped: [empty; MAX_MOVERS],
            changes: 0,
            has_aborted: false,
            has_returned: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for seat in 0..self.movers {
            if state.changes < self.changes {
                steps.extend([Step::FailOver(seat), Step::Wipe(seat)]);
            }
            if state.running[seat].status != Status::Ready {
                // Any other set only shows it more, or tells more peers.
                let fewest = self.peers_needed(&state.running[seat]) - self.committee.liars;
                let is_tried = |set: &u8| match set.count_ones() as usize {
                    1 => state.running[seat].status == Status::Lost && !state.has_aborted,
                    size => size == fewest || size + 1 == state.running.len(),
                };
                let sets = (0..1 << state.running.len()).filter(|set| set >> seat & 1 == 0);
                for set in sets.filter(is_tried) {
                    steps.push(Step::CatchUp(seat, set));
                    if self.registers
                        && state.running[seat].status == Status::Lost
                        && set.count_ones() as usize == fewest
                    {
                        steps.push(Step::Register(seat, set));
                    }
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::FailOver(seat) => {
                std::mem::swap(&mut next.running[seat], &mut next.stopped[seat]);
                next.start(seat);
            }
            Step::Wipe(seat) => {
                next.running[seat] = Host {
                    status: Status::Lost,
                    ..Host::default()
                };
                next.start(seat);
            }
            Step::CatchUp(seat, set) => self.catch_up(&mut next, seat, set, false)?,
            Step::Register(seat, set) => self.catch_up(&mut next, seat, set, true)?,
        }
        next.running[self.movers..].sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no outrun journal is believed", |_, state| {
                !(state.running.iter()).any(|it| it.status == Status::Ready && it.is_outrun)
            }),
            Property::<Self>::sometimes("an outrun host takes its seat back", |_, state| {
                state.has_returned
            }),
        ]
    }
}

impl Hosts {
    fn peers_needed(&self, host: &Host) -> usize {
        let is_lost = host.status.is_lost();
        let one_more = is_lost && self.broken != Some(Broken::AsFewPeersAfterALoss);
        self.committee.quorum - 1 + usize::from(one_more)
    }

    fn catch_up(
        &self,
        state: &mut State,
        seat: usize,
        set: u8,
        only_registers: bool,
    ) -> Option<()> {
        let peers = Vec::from_iter((0..state.running.len()).filter(|peer| set >> peer & 1 == 1));
        let mut host = state.running[seat];
        let (own, is_lost) = (host.numbers[seat], host.status.is_lost());
        for &peer in &peers {
            let numbers = &mut state.running[peer].numbers;
            if is_lost {
                numbers[seat] = numbers[seat].max(own);
            }
            for mover in (0..self.movers).filter(|mover| *mover != peer) {
                if mover == seat || self.broken != Some(Broken::NumbersNotPassedOn) {
                    host.numbers[mover] = host.numbers[mover].max(numbers[mover]);
                }
            }
        }
        let lost_count = self.broken == Some(Broken::LostPeersCount)
            || only_registers && self.broken == Some(Broken::LostPeersRegister);
        let counts = |peer: &&usize| {
            let (peer, its) = (**peer, state.running[**peer]);
            let is_replaced = peer < self.movers && its.numbers[peer] < host.numbers[peer];
            (!its.status.is_lost() || lost_count)
                && (!is_replaced || self.broken == Some(Broken::ReplacedPeersCount))
        };
        let counting = peers.iter().filter(counts).count() + self.committee.liars;
        if host.numbers[seat] > own {
            host.status = Status::Lost;
            host.numbers[seat] = above(host.numbers[seat], state.changes);
        } else if only_registers {
            (counting >= self.peers_needed(&host)).then_some(())?;
            (host.status, host.is_outrun) = (Status::Registered, false);
        } else if counting >= self.peers_needed(&host) || peers.len() + 1 == state.running.len() {
            state.has_returned |= is_lost && host.is_outrun;
            host.is_outrun &= host.status != Status::Lost;
            host.status = Status::Ready;
            let other = &mut state.stopped[seat];
            other.is_outrun = other.status != Status::Lost;
        } else if peers.len() == 1 {
            state.has_aborted = true;
        } else {
            return None;
        }
        state.running[seat] = host;
        Some(())
    }
}

impl State {
    fn start(&mut self, seat: usize) {
        self.changes += 1;
        let host = &mut self.running[seat];
        match host.status {
            Status::Lost => host.numbers[seat] = above(host.numbers[seat], self.changes),
            Status::Registered => {}
            Status::Ready | Status::Restarted => host.status = Status::Restarted,
        }
    }
}

fn above((count, _): Number, changes: u8) -> Number {
    (count + 1, u8::MAX - changes)
}
