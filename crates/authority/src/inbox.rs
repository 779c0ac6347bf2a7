//! The protocol thread's queue, which shares its time fairly between the sources of work.
//!
//! The next input comes from the source that has had the least of the thread's time. A peer's
//! round messages are a source of their own and take little time, so they pass everything else,
//! while a peer that floods, or sends what is costly to check, delays mostly itself.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::Duration,
};

use lanternway_format::{PublicKey, binary};
use lanternway_protocol::{Input, Lane, message::MessageKind};
use tokio::sync::OwnedSemaphorePermit;

/// A batch this long is about half full. Its origin has a burst, and a nap would only lower its rate.
const BURST_BYTES: usize = 6 << 10;

/// Where an input came from. Each source bounds what it queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    /// Keys, hand-overs and documents from fallback caches.
    Local,
    Uploads,
    Probes,
    Peer(PublicKey, Lane),
}

#[derive(Default)]
pub struct Inbox {
    state: Mutex<State>,
    filled: Condvar,
}

#[derive(Default)]
struct State {
    queues: HashMap<Source, Queue>,
    /// The time spent on the source served last. An idle source saves up no credit beyond it.
    level: Duration,
    /// Whether the input served last was of a kind that can wait, so that more are likely.
    is_drowsy: bool,
    is_napping: bool,
    closed: bool,
}

#[derive(Default)]
struct Queue {
    items: VecDeque<Item>,
    spent: Duration,
}

pub struct Item {
    pub source: Source,
    /// Handled together, before one tick.
    pub inputs: Vec<Input>,
    /// The source's room for this input, given back when it is dropped.
    pub _room: Option<OwnedSemaphorePermit>,
}

impl Item {
    fn ends_a_nap(&self) -> bool {
        match (self.source, &self.inputs[..]) {
            // It takes the round's lane only to come before its sender's vote.
            (Source::Peer(_, Lane::Round), [Input::Message { bytes, .. }]) => {
                binary::peek(bytes) != Some(MessageKind::Told)
            }
            (Source::Peer(_, Lane::Uploads), [Input::Message { bytes, .. }]) => {
                bytes.len() >= BURST_BYTES
            }
            (Source::Uploads | Source::Probes, _) => false,
            _ => true,
        }
    }
}

/// The authority is stopping.
#[derive(Debug)]
pub struct Closed;

impl Inbox {
    pub fn push(&self, source: Source, inputs: Vec<Input>, room: Option<OwnedSemaphorePermit>) {
        let mut state = self.state();
        let level = state.level;
        let queue = state.queues.entry(source).or_default();
        queue.spent = queue.spent.max(level);
        let item = Item {
            source,
            inputs,
            _room: room,
        };
        let ends_a_nap = item.ends_a_nap();
        queue.items.push_back(item);
        state.is_napping &= !ends_a_nap;
        if !state.is_napping {
            drop(state);
            self.filled.notify_one();
        }
    }

    /// If nothing waits, lets uploads gather for this long, so that they share a tick, a sync and
    /// a batch of signatures. A round's messages end the nap.
    pub fn nap(&self, time: Duration) {
        let mut state = self.state();
        state.is_napping = std::mem::take(&mut state.is_drowsy) && state.neediest().is_none();
        let waited = (self.filled).wait_timeout_while(state, time, |state| state.is_napping);
        waited.expect("no holder panics").0.is_napping = false;
    }

    /// The next input, or `None` if there was none for `patience`.
    pub fn pop(&self, patience: Duration) -> Result<Option<Item>, Closed> {
        let idle = |state: &mut State| !state.closed && state.neediest().is_none();
        let waited = self.filled.wait_timeout_while(self.state(), patience, idle);
        let (mut state, _) = waited.expect("no holder panics");
        if state.closed {
            return Err(Closed);
        }
        let Some(queue) = state.neediest() else {
            return Ok(None);
        };
        let item = queue.items.pop_front();
        state.level = queue.spent;
        state.is_drowsy = item.as_ref().is_some_and(|it| !it.ends_a_nap());
        Ok(item)
    }

    /// Records how long a source's input took.
    pub fn charge(&self, source: Source, time: Duration) {
        self.state().queues.entry(source).or_default().spent += time;
    }

    /// Makes [`pop`](Self::pop) fail once the returned guard is dropped.
    pub fn close_on_drop(self: &Arc<Self>) -> Closer {
        Closer(self.clone())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

pub struct Closer(Arc<Inbox>);

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.state().closed = true;
        self.0.filled.notify_all();
    }
}

impl State {
    fn neediest(&mut self) -> Option<&mut Queue> {
        let waiting = self.queues.values_mut();
        waiting
            .filter(|queue| !queue.items.is_empty())
            .min_by_key(|queue| queue.spent)
    }
}

#[cfg(test)]
mod tests {
    use lanternway_protocol::Message;

    use super::*;

    #[test]
    fn a_costly_flood_gets_no_more_time_than_another_busy_source() {
        let inbox = Inbox::default();
        let [flooder, honest] = [1, 2].map(|byte| Source::Peer(PublicKey([byte; 32]), Lane::Round));
        for source in [flooder, honest] {
            (0..1000).for_each(|_| inbox.push(source, vec![Input::Tick], None));
        }
        let mut floods = 0;
        for _ in 0..505 {
            let source = inbox.pop(Duration::ZERO).unwrap().unwrap().source;
            floods += u32::from(source == flooder);
            let cost_ms = if source == flooder { 100 } else { 1 };
            inbox.charge(source, Duration::from_millis(cost_ms));
        }
        assert_eq!(floods, 5);
    }

    #[test]
    fn word_of_stamps_and_short_batches_can_wait_and_a_burst_cannot() {
        let ends_a_nap = |lane, bytes| {
            let from = PublicKey::default();
            let (source, inputs) = (
                Source::Peer(from, lane),
                vec![Input::Message { from, bytes }],
            );
            Item {
                source,
                inputs,
                _room: None,
            }
            .ends_a_nap()
        };
        assert!(!ends_a_nap(
            Lane::Round,
            Message::Told(Default::default()).encode()
        ));
        assert!(ends_a_nap(Lane::Round, Message::Ping { nonce: 0 }.encode()));
        assert!(!ends_a_nap(Lane::Uploads, vec![0; BURST_BYTES - 1].into()));
        assert!(ends_a_nap(Lane::Uploads, vec![0; BURST_BYTES].into()));
    }

    #[test]
    fn a_rounds_message_ends_a_nap_and_an_upload_does_not() {
        let inbox = Inbox::default();
        inbox.push(Source::Uploads, vec![Input::Tick], None);
        inbox.pop(Duration::ZERO).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| inbox.nap(Duration::from_secs(3600)));
            while !inbox.state().is_napping {
                std::thread::yield_now();
            }
            inbox.push(Source::Uploads, vec![Input::Tick], None);
            let slept_on = inbox.state().is_napping;
            let peer = Source::Peer(PublicKey::default(), Lane::Round);
            inbox.push(peer, vec![Input::Tick], None);
            assert!(slept_on);
        });
    }
}
