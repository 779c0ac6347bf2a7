//! A running authority: one thread that takes inputs in turns, and a disk behind it.
//!
//! This follows the real driver. The next input comes from the source that has had the least of the
//! thread's time, and what a turn says leaves once the turn is over and its writes are durable. What is
//! prompt waits only for the writes that hold the round, and nothing for those that it passes.
//! The second core is left to TLS and the disk, so
//! they cost no time here. A liar's work is free.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use lanternway_liars::Liar;
use lanternway_protocol::{Action, Authority, Input, Lane, Node, Now, Pace, StoragePlace};

use crate::{
    Hosts,
    costs::{Bill, DISK_BYTES_A_SECOND, SYNC},
};

/// How long inputs are handled before the tick.
const TURN: Duration = Duration::from_millis(2);

/// The most uploads in a turn. They are cheap until the tick checks them.
const MAX_UPLOADS_A_TURN: usize = 256;

pub(crate) struct Process {
    pub role: Role,
    pub started: Duration,
    /// When its monotonic clock read zero.
    booted: Duration,
    /// The tick that is scheduled. Any other that comes up is stale.
    pub wakeup: Option<Duration>,
    /// Ticks in a row after which it wanted another at once.
    pub restless_ticks: u32,
    /// With whom it keeps links.
    pub peers: Hosts,
    pub busy_until: Duration,
    pub next_pace: Duration,
    /// The memory that the protocol holds.
    pub held_bytes: i64,
    /// The sources that have something waiting, and the time that each source has had.
    queues: BTreeMap<Source, Queue>,
    spent: BTreeMap<Source, Duration>,
    /// The time that the source served last had had. An idle source saves up no credit beyond it.
    level: Duration,
    /// When the last sync begins, and when all that has been said is out.
    sync_begins: Duration,
    all_out: Duration,
    /// When the last write that holds the round is durable.
    round_out: Duration,
    /// When each of the latest stores outside the journal is, oldest first.
    stores_out: VecDeque<Duration>,
}

pub(crate) enum Role {
    Honest(Box<Authority>),
    Liar(Box<Liar>),
}

/// Where an input came from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Local,
    Uploads,
    Probes,
    Peer(usize, Lane),
}

#[derive(Default)]
struct Queue {
    inputs: VecDeque<Input>,
    bytes: usize,
}

/// Some inputs and a tick.
#[derive(Default)]
pub(crate) struct Turn {
    pub actions: Vec<Action>,
    pub bill: Bill,
    /// The sources that it read from.
    pub sources: Vec<Source>,
}

impl Process {
    pub fn new(role: Role, (booted, started): (Duration, Duration), start: &Bill) -> Self {
        Self {
            role,
            started,
            booted,
            wakeup: None,
            restless_ticks: 0,
            peers: Hosts::default(),
            busy_until: started,
            next_pace: started,
            held_bytes: start.kept_bytes,
            queues: BTreeMap::new(),
            spent: BTreeMap::new(),
            level: Duration::ZERO,
            sync_begins: Duration::ZERO,
            all_out: Duration::ZERO,
            round_out: Duration::ZERO,
            stores_out: VecDeque::new(),
        }
    }

    pub fn node(&mut self) -> &mut dyn Node {
        match &mut self.role {
            Role::Honest(authority) => &mut **authority,
            Role::Liar(liar) => &mut **liar,
        }
    }

    pub fn push(&mut self, source: Source, input: Input) {
        let spent = self.spent.entry(source).or_default();
        *spent = self.level.max(*spent);
        let queue = self.queues.entry(source).or_default();
        queue.bytes += length(&input);
        queue.inputs.push_back(input);
    }

    pub fn has_input(&self) -> bool {
        !self.queues.is_empty()
    }

    pub fn unread_bytes(&self, source: Source) -> usize {
        self.queues.get(&source).map_or(0, |queue| queue.bytes)
    }

    pub fn take_turn(&mut self, clocks: Now, pace: Option<Pace>) -> Turn {
        let (mut turn, mut uploads) = (Turn::default(), 0);
        while turn.bill.time() < TURN
            && uploads < MAX_UPLOADS_A_TURN
            && let Some((source, input)) = self.pop()
        {
            let bill = self.handle(&input, clocks, &mut turn.actions);
            *self.spent.entry(source).or_default() += bill.time();
            turn.bill.add(&bill);
            turn.sources.push(source);
            uploads += usize::from(source == Source::Uploads);
        }
        if let Some(pace) = pace {
            self.next_pace = self.booted + clocks.monotonic + Pace::INTERVAL;
            let bill = self.handle(&Input::Pace(pace), clocks, &mut turn.actions);
            turn.bill.add(&bill);
        }
        let bill = self.handle(&Input::Tick, clocks, &mut turn.actions);
        turn.bill.add(&bill);
        turn
    }

    /// Spends the time of a turn. Returns its actions in groups, each with when it takes effect.
    pub fn spend(
        &mut self,
        turn: &mut Turn,
        during: Range<Duration>,
        slower_sync: Duration,
    ) -> Vec<(Duration, Vec<Action>)> {
        let mut rest = std::mem::take(&mut turn.actions);
        if let Role::Liar(_) = self.role {
            return vec![(during.start, rest)];
        }
        self.held_bytes += turn.bill.kept_bytes;
        self.busy_until = during.end;
        let mut groups = self.take_passing(&mut rest);
        let mut is_held = false;
        let passes = |action: &mut Action| {
            let is_prompt = action.is_prompt();
            is_held |= !is_prompt
                && matches!(
                    action,
                    Action::Store {
                        holds_round: true,
                        ..
                    }
                );
            is_prompt && !is_held
        };
        let prompt = (
            self.round_out.max(during.end),
            Vec::from_iter(rest.extract_if(.., passes)),
        );
        self.write(prompt.1.iter().chain(&rest), SYNC + slower_sync);
        if is_held {
            self.round_out = self.all_out;
        }
        let stores = rest.iter().filter(|it| is_lasting_store(it));
        self.stores_out.extend(stores.map(|_| self.all_out));
        groups.extend([prompt, (self.all_out, rest)]);
        groups
    }

    /// Takes out the actions that rest only on the stores of earlier turns.
    fn take_passing(&mut self, actions: &mut Vec<Action>) -> Vec<(Duration, Vec<Action>)> {
        while self
            .stores_out
            .pop_front_if(|out| *out < self.busy_until)
            .is_some()
        {}
        let (mut groups, mut stores) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for action in std::mem::take(actions) {
            stores += usize::from(is_lasting_store(&action));
            match action
                .passes()
                .checked_sub(stores)
                .filter(|_| action.passes() > 0)
            {
                Some(earlier) => {
                    let needed = self.stores_out.iter().nth_back(earlier).copied();
                    let out = needed.unwrap_or_default().max(self.busy_until);
                    groups.entry(out).or_default().push(action);
                }
                None => actions.push(action),
            }
        }
        groups.into_iter().collect()
    }

    fn write<'a>(&mut self, actions: impl Iterator<Item = &'a Action>, sync: Duration) {
        self.all_out = self.all_out.max(self.busy_until);
        let written = actions.filter_map(|action| match action {
            Action::Store {
                place: StoragePlace::Journal,
                ..
            } => None,
            Action::Store { value, .. } => Some(value.as_ref().map_or(0, Bytes::len)),
            Action::Publish(document) => Some(document.text().len()),
            _ => None,
        });
        if let Some(bytes) = written.reduce(|a, b| a + b) {
            // All the turns that end during one sync share the next.
            if self.busy_until > self.sync_begins {
                self.sync_begins = self.all_out;
                self.all_out += sync;
            }
            self.all_out += Duration::from_secs_f64(bytes as f64 / DISK_BYTES_A_SECOND);
        }
    }

    fn pop(&mut self) -> Option<(Source, Input)> {
        let source = *self.queues.keys().min_by_key(|source| self.spent[source])?;
        self.level = self.spent[&source];
        let queue = self.queues.get_mut(&source)?;
        let input = queue.inputs.pop_front()?;
        queue.bytes -= length(&input);
        if queue.inputs.is_empty() {
            self.queues.remove(&source);
        }
        Some((source, input))
    }

    /// The node gets a copy of the input, and the world a copy of each action. So what the node has
    /// taken and not given back is exactly the memory that it holds.
    fn handle(&mut self, input: &Input, clocks: Now, actions: &mut Vec<Action>) -> Bill {
        let work = || {
            self.node().handle(input.clone(), clocks);
            while let Some(action) = self.node().poll_action() {
                allocation_counter::opt_out(|| actions.push(copy(&action, actions.last())));
            }
        };
        Bill::of(work).1
    }
}

fn is_lasting_store(action: &Action) -> bool {
    matches!(action, Action::Store { place, .. } if *place != StoragePlace::Journal)
}

fn copy(action: &Action, last: Option<&Action>) -> Action {
    let mut action = action.clone();
    match (&mut action, last) {
        (Action::Send { bytes, .. }, Some(Action::Send { bytes: same, .. })) if bytes == same => {
            bytes.clone_from(same);
        }
        (
            Action::Send { bytes, .. }
            | Action::Store {
                value: Some(bytes), ..
            },
            _,
        ) => {
            *bytes = Bytes::copy_from_slice(bytes);
        }
        _ => {}
    }
    action
}

fn length(input: &Input) -> usize {
    match input {
        Input::Message { bytes, .. } => bytes.len(),
        _ => 0,
    }
}
