//! All that a part of an authority can do beyond itself: send, store, report, ask for a tick, and
//! consult the driver's [`Judge`]. A function that isn't given the [`Effects`] does none of these.
//!
//! Actions reach the driver in the order in which they are added here, and the driver makes each
//! store durable before any later send. So a `store` followed by a `send` is safe across a crash.
//! While relays upload some store is always under way, so what rests only on older ones says so with a [`Mark`].

use std::{collections::VecDeque, mem, time::Duration};

use bytes::Bytes;
use lanternway_format::{Committee, Period, PublicKey, Receipt, binary};
use serde::Serialize;

use crate::{
    Action, Event, Judge, Lane, Message, Offence, StoragePlace, UploadError, Work, records::Record,
};

/// The stores up to some moment of this run.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark(u64);

impl Mark {
    /// For what promises nothing.
    pub const NONE: Self = Self(0);
}

pub(crate) struct Effects {
    pub judge: Box<dyn Judge>,
    identity: PublicKey,
    /// The monotonic time of the input that is being handled.
    now: Duration,
    wakeup: Duration,
    actions: VecDeque<Action>,
    stored: Mark,
    /// This authority's messages to itself, so that it needs no special case among its peers.
    loopback: VecDeque<Message>,
    /// Whether this tick is to end before its next step.
    is_cut_short: bool,
    pub stopwatch: Option<fn() -> Duration>,
}

impl Effects {
    pub fn new(identity: PublicKey, judge: Box<dyn Judge>, now: Duration) -> Self {
        Self {
            judge,
            identity,
            now,
            wakeup: now,
            actions: VecDeque::new(),
            stored: Mark::NONE,
            loopback: VecDeque::new(),
            is_cut_short: false,
            stopwatch: None,
        }
    }

    /// Starts on an input. Any input may make a step possible, so a tick is due at once.
    pub fn begin_input(&mut self, now: Duration) {
        (self.now, self.wakeup) = (now, now);
    }

    /// Starts on a tick. No timer outlives this: each part asks again for those that it still needs.
    pub fn begin_tick(&mut self, next_at_latest: Duration) {
        self.wakeup = next_at_latest;
    }

    pub fn wakeup(&self) -> Duration {
        self.wakeup
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn poll_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    /// Lets the driver send what has been said, before a step that will take long. The driver ticks
    /// again at once.
    pub fn send_first(&mut self) {
        self.is_cut_short = true;
        self.wake_at_once();
    }

    /// Whether this tick has another step to take.
    pub fn goes_on(&mut self) -> bool {
        !mem::take(&mut self.is_cut_short) && !self.loopback.is_empty()
    }

    /// Does a piece of a period's work, and reports how long it took. Nothing depends on that.
    pub fn timed<T>(&mut self, period: Period, work: Work, run: impl FnOnce(&mut Self) -> T) -> T {
        let started = self.stopwatch.map(|read| (read, read()));
        let outcome = run(self);
        if let Some((read, started)) = started {
            let time = read().saturating_sub(started);
            self.emit(Event::Took { period, work, time });
        }
        outcome
    }

    pub fn wake_at_once(&mut self) {
        self.wakeup = self.now;
    }

    /// Asks for a tick by this time, unless it has come.
    pub fn wake_at(&mut self, at: Duration) {
        if at > self.now {
            self.wakeup = self.wakeup.min(at);
        }
    }

    /// Waits for a time without blocking: asks for a tick then, and returns whether it has come.
    /// The two are one call so that no rule can wait for a time at which nothing wakes it.
    #[must_use]
    pub fn wait_until(&mut self, at: Duration) -> bool {
        self.wake_at(at);
        at <= self.now
    }

    /// Waits for a repeating timer. Once it has run out, restarts it and returns true.
    #[must_use]
    pub fn every(&mut self, timer: &mut Duration, interval: Duration) -> bool {
        let has_run_out = self.wait_until(*timer);
        if has_run_out {
            *timer = self.now + interval;
            self.wakeup = self.wakeup.min(*timer);
        }
        has_run_out
    }

    pub fn send(&mut self, to: PublicKey, message: Message) {
        self.send_to(&[to], message);
    }

    /// Sends to every member of a committee, this authority included.
    pub fn broadcast(&mut self, committee: &Committee, message: Message) {
        self.broadcast_after(self.stored, committee, message);
    }

    pub fn broadcast_after(&mut self, mark: Mark, committee: &Committee, message: Message) {
        let members = committee.holders();
        let identities: Vec<_> = members.map(|member| member.identity).collect();
        self.send_after(mark, &identities, message);
    }

    pub fn send_to(&mut self, receivers: &[PublicKey], message: Message) {
        self.send_on(message.lane(), receivers, message);
    }

    pub fn send_on(&mut self, lane: Lane, receivers: &[PublicKey], message: Message) {
        self.post(self.stored, lane, receivers, message);
    }

    /// Sends what rests on no store after the mark.
    pub fn send_after(&mut self, mark: Mark, receivers: &[PublicKey], message: Message) {
        self.post(mark, message.lane(), receivers, message);
    }

    pub fn reply_after(&mut self, mark: Mark, ticket: u64, result: Result<Receipt, UploadError>) {
        let passes = self.stores_since(mark);
        self.act(Action::Reply {
            ticket,
            result,
            passes,
        });
    }

    /// All the stores so far.
    pub fn mark(&self) -> Mark {
        self.stored
    }

    fn stores_since(&self, mark: Mark) -> usize {
        (self.stored.0 - mark.0).try_into().unwrap_or(usize::MAX)
    }

    fn post(&mut self, mark: Mark, lane: Lane, receivers: &[PublicKey], message: Message) {
        let (mut bytes, passes) = (None, self.stores_since(mark));
        for to in receivers.iter().filter(|to| **to != self.identity) {
            let bytes = bytes.get_or_insert_with(|| message.encode()).clone();
            self.actions.push_back(Action::Send {
                to: *to,
                lane,
                bytes,
                passes,
            });
        }
        if receivers.contains(&self.identity) {
            self.loopback.push_back(message);
        }
    }

    pub fn store(&mut self, record: Record, value: &impl Serialize) {
        self.store_sealed(record, binary::seal(value).into());
    }

    pub fn store_sealed(&mut self, record: Record, sealed: Bytes) {
        self.write(record, Some(sealed));
    }

    pub fn forget(&mut self, record: Record) {
        self.write(record, None);
    }

    fn write(&mut self, record: Record, value: Option<Bytes>) {
        let (holds_round, (place, key)) = (record.holds_round(), record.into_name());
        self.act(Action::Store {
            place,
            key,
            value,
            holds_round,
        });
    }

    pub fn emit(&mut self, event: Event) {
        self.act(Action::Event(event));
    }

    pub fn refuse(&mut self, from: Option<PublicKey>, cause: impl Into<Offence>) {
        self.emit(Event::Refused {
            from,
            cause: cause.into(),
        });
    }

    pub fn act(&mut self, action: Action) {
        if matches!(action, Action::Store { place, .. } if place != StoragePlace::Journal) {
            self.stored.0 += 1;
        }
        self.actions.push_back(action);
    }
}
