//! Replies that wait for the link: class by class, and within a class in order of arrival.

use std::collections::BTreeMap;

use lanternway_net::wire::MAX_PROMISE;

use super::{Class, Ticket};

/// The part of the link that a class keeps when those ahead of it would fill it.
const KEPT_SHARE: f64 = 0.125;
/// A queue that stays full refuses as many as a short one does, and only makes the rest wait.
const MAX_SMALL_WAIT_S: f64 = 0.030;
/// All followers ask at the same moment, and thousands of clients wait behind each.
const MAX_FOLLOW_WAIT_S: f64 = 2.0;
/// Bursts pass, so a promise assumes that earlier classes keep their present rate only this long.
const EXPECTED_BURST_S: f64 = 1.5;
/// The times over which rates are averaged: for promises, and for refusals.
const RECENT_S: f64 = 0.25;
const LASTING_S: f64 = 10.0;

pub(super) struct Line<T> {
    queues: [Queue<T>; Class::COUNT],
    decayed_s: f64,
}

struct Queue<T> {
    waiters: BTreeMap<u64, Waiter<T>>,
    bytes: usize,
    /// What it has sent, decaying over [`RECENT_S`] and over [`LASTING_S`].
    recent_bytes: f64,
    lasting_bytes: f64,
    /// What it is owed of [`KEPT_SHARE`].
    owed_bytes: f64,
}

pub(super) struct Waiter<T> {
    pub(super) ticket: Ticket,
    pub(super) left_bytes: usize,
    pub(super) token: T,
}

impl<T> Line<T> {
    pub(super) fn new(now_s: f64) -> Self {
        Self {
            queues: std::array::from_fn(|_| Queue {
                waiters: BTreeMap::new(),
                bytes: 0,
                recent_bytes: 0.0,
                lasting_bytes: 0.0,
                owed_bytes: 0.0,
            }),
            decayed_s: now_s,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.queues.iter().map(|queue| queue.waiters.len()).sum()
    }

    pub(super) fn bytes(&self) -> usize {
        self.queues.iter().map(|queue| queue.bytes).sum()
    }

    /// What the line has been sending: just now, and over the last several seconds.
    pub(super) fn bytes_per_s(&self) -> [f64; 2] {
        let sum = |bytes: fn(&Queue<T>) -> f64| self.queues.iter().map(bytes).sum::<f64>();
        [
            sum(|queue| queue.recent_bytes) / RECENT_S,
            sum(|queue| queue.lasting_bytes) / LASTING_S,
        ]
    }

    /// How long a new reply would wait, if the whole line is served at `bytes_per_s`.
    pub(super) fn wait_s(&self, class: Class, bytes_per_s: f64) -> f64 {
        let backlog = self.queues[class as usize].bytes as f64;
        let ahead: f64 = self.sum_ahead(class, |queue| queue.bytes as f64);
        let passing = self.sum_ahead(class, |queue| queue.recent_bytes) / RECENT_S;
        let spare = spare(bytes_per_s, passing);
        let during_burst = backlog.min(spare * EXPECTED_BURST_S);
        let after_burst = backlog - during_burst + ahead;
        (during_burst / spare + after_burst / bytes_per_s).min(backlog / (bytes_per_s * KEPT_SHARE))
    }

    /// How full a class is. Past 1, a new reply would wait too long.
    pub(super) fn fullness(&self, class: Class, bytes_per_s: f64) -> f64 {
        let room_bytes = match class {
            Class::Notice => f64::INFINITY,
            Class::Follow => bytes_per_s * MAX_FOLLOW_WAIT_S,
            Class::Small | Class::Unproved => bytes_per_s * MAX_SMALL_WAIT_S,
            Class::Medium | Class::Large => {
                let passing = self.sum_ahead(class, |queue| queue.lasting_bytes) / LASTING_S;
                spare(bytes_per_s, passing) * MAX_PROMISE.as_secs_f64()
            }
        };
        self.queues[class as usize].bytes as f64 / room_bytes
    }

    pub(super) fn insert(&mut self, waiter: Waiter<T>) {
        let queue = &mut self.queues[waiter.ticket.class as usize];
        queue.bytes += waiter.left_bytes;
        queue.waiters.insert(waiter.ticket.number, waiter);
    }

    pub(super) fn remove(&mut self, ticket: &Ticket) -> Option<Waiter<T>> {
        let queue = &mut self.queues[ticket.class as usize];
        let waiter = queue.waiters.remove(&ticket.number)?;
        queue.bytes -= waiter.left_bytes;
        Some(waiter)
    }

    pub(super) fn get(&mut self, ticket: &Ticket) -> Option<&mut Waiter<T>> {
        let queue = &mut self.queues[ticket.class as usize];
        queue.waiters.get_mut(&ticket.number)
    }

    /// The oldest of a class that is owed its share, or else of the first class that has any.
    pub(super) fn first(&self) -> Option<&Waiter<T>> {
        let mut waiting = self.queues.iter().filter(|queue| !queue.waiters.is_empty());
        let owed = waiting.clone().find(|queue| queue.owed_bytes > 0.0);
        owed.or_else(|| waiting.next())?.waiters.values().next()
    }

    /// Notes that a class has had a turn.
    pub(super) fn spend(&mut self, class: Class, bytes: usize) {
        let bytes = bytes as f64;
        let (queue, later) = self.queues[class as usize..]
            .split_first_mut()
            .expect("a queue for each class");
        queue.recent_bytes += bytes;
        queue.lasting_bytes += bytes;
        // Having had an idle link to itself doesn't count against a class later.
        queue.owed_bytes = (queue.owed_bytes - bytes * (1.0 - KEPT_SHARE)).max(-bytes);
        for queue in later.iter_mut().filter(|queue| !queue.waiters.is_empty()) {
            queue.owed_bytes += bytes * KEPT_SHARE;
        }
    }

    pub(super) fn decay(&mut self, now_s: f64) {
        let elapsed_s = now_s - std::mem::replace(&mut self.decayed_s, now_s);
        let [recent, lasting] = [RECENT_S, LASTING_S].map(|time_s| (-elapsed_s / time_s).exp());
        for queue in &mut self.queues {
            queue.recent_bytes *= recent;
            queue.lasting_bytes *= lasting;
        }
    }

    fn sum_ahead(&self, class: Class, value: impl Fn(&Queue<T>) -> f64) -> f64 {
        self.queues[..class as usize].iter().map(value).sum()
    }
}

/// What is left for a class when earlier ones take `passing`.
fn spare(bytes_per_s: f64, passing: f64) -> f64 {
    (bytes_per_s - passing).max(bytes_per_s * KEPT_SHARE)
}
