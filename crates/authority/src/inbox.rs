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

use lanternway_format::PublicKey;
use lanternway_protocol::{Input, Lane};
use tokio::sync::OwnedSemaphorePermit;

/// Where an input came from. Each source bounds what it queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    /// Keys, hand-overs and documents from fallback caches.
    Local,
    Uploads,
    Probes,
    Peer(PublicKey, Lane),
}

impl Source {
    fn ends_a_nap(self) -> bool {
        matches!(self, Self::Local | Self::Peer(_, Lane::Round | Lane::Bulk))
    }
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

/// The authority is stopping.
#[derive(Debug)]
pub struct Closed;

impl Inbox {
    pub fn push(&self, source: Source, inputs: Vec<Input>, room: Option<OwnedSemaphorePermit>) {
        let mut state = self.state();
        let level = state.level;
        let queue = state.queues.entry(source).or_default();
        queue.spent = queue.spent.max(level);
        queue.items.push_back(Item {
            source,
            inputs,
            _room: room,
        });
        state.is_napping &= !source.ends_a_nap();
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
        state.is_drowsy = item.as_ref().is_some_and(|it| !it.source.ends_a_nap());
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
