//! Shares the server's outgoing link: small replies first, large ones in order of arrival.
//!
//! Bytes are released at just under the link's rate, so the queue forms here, where it can be
//! reordered and measured, and not in the kernel or a router. A reply whose reader is slow isn't
//! in the queue while its socket is full, so it neither holds others up nor counts as backlog.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::seal::RECORD_BYTES;
use tokio::sync::Notify;
use tokio::time::Instant;

/// The longest reply that counts as small: a delta across a day or two.
pub(super) const SMALL_BYTES: usize = 48 * 1024;
/// A queue that stays full refuses as many as a short one does, and only makes the rest wait.
const MAX_SMALL_WAIT: Duration = Duration::from_millis(30);
/// Clients see the wait and choose for themselves; this only bounds it under lasting overload.
const MAX_LARGE_WAIT: Duration = Duration::from_secs(15);
/// Bursts pass: a wait is reckoned as if small replies kept their present rate for only this long.
const EXPECTED_BURST_S: f64 = 1.5;
/// The part of the link that large replies keep when small ones would fill it.
const LARGE_SHARE: f64 = 0.125;
/// Left unused, so that the link's own queue drains.
const HEADROOM: f64 = 0.03;
/// Ethernet, IP and TCP headers on each full segment.
const FRAMING: f64 = 1514.0 / 1448.0;
/// The packets that open, acknowledge and close a connection, and a status line.
const EXCHANGE_BYTES: usize = 300;
/// Ethernet, IPv4 and UDP headers.
const DATAGRAM_FRAMING_BYTES: usize = 42;
const TICK: Duration = Duration::from_millis(1);
/// How much unused time is remembered. It covers a late timer on a busy machine.
const BURST_S: f64 = 0.010;
/// How far ahead of the link a small reply may run, to skip the queue.
const OVERDRAFT_S: f64 = 0.005;
/// Heads, refusals and receipts are never held back. They count for at most this part of the link,
/// or a flood of them would leave nothing for the replies that were admitted.
const UNPACED_SHARE: f64 = 0.5;
/// The most of the link that goes to refusing datagrams and answering probes. Past it they get
/// nothing, and their clients move on by the clock.
const HINT_SHARE: f64 = 0.05;
const HINT_BURST_BYTES: f64 = 64.0 * 1024.0;
/// The times over which the rate of small replies is averaged, for promises and for shedding.
const RECENT_S: f64 = 0.25;
const LASTING_S: f64 = 10.0;

pub(super) struct Uplink {
    stated_bytes_per_s: f64,
    chunk_bytes: usize,
    max_waiters: usize,
    state: Mutex<State>,
    queued: Notify,
    next_place: AtomicU64,
}

struct State {
    /// The pace: the stated rate, or less if the link has been found to carry less.
    bytes_per_s: f64,
    /// Since [`Uplink::take_usage`]: what was sent, and whether more went that wasn't counted.
    used_bytes: f64,
    has_overflowed: bool,
    credit_bytes: f64,
    /// What is left of [`UNPACED_SHARE`].
    unpaced_credit_bytes: f64,
    /// What is left of [`HINT_SHARE`].
    hint_credit_bytes: f64,
    updated: Instant,
    /// Everything but large replies, decaying over [`RECENT_S`] and over [`LASTING_S`].
    recent_small_bytes: f64,
    lasting_small_bytes: f64,
    /// What large replies are owed of [`LARGE_SHARE`].
    large_owed_bytes: f64,
    small: Queue,
    large: Queue,
}

#[derive(Default)]
struct Queue {
    waiters: BTreeMap<u64, Waiter>,
    bytes: usize,
}

struct Waiter {
    left_bytes: usize,
    waker: Waker,
}

/// The queue that a reply waits in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Size {
    Small,
    Large,
}

impl Size {
    pub(super) fn of(bytes: usize) -> Self {
        if bytes <= SMALL_BYTES {
            Self::Small
        } else {
            Self::Large
        }
    }
}

/// What datagrams that are `bytes` long in all take of the link, in a stream's bytes.
pub(super) fn datagram_cost(bytes: usize) -> usize {
    ((bytes + bytes.div_ceil(DATAGRAM_BYTES) * DATAGRAM_FRAMING_BYTES) as f64 / FRAMING) as usize
}

/// An admitted reply's place in the queue, which it keeps from chunk to chunk.
pub(super) struct Transfer {
    uplink: Arc<Uplink>,
    place: u64,
    small: bool,
    waiting: bool,
    /// How long the link will be busy with earlier replies.
    pub(super) expected_wait: Duration,
}

impl Uplink {
    /// At most `max_waiters` replies of each size wait, as each holds a connection.
    pub(super) fn new(capacity_kb_s: u32, max_waiters: usize) -> Arc<Self> {
        let bytes_per_s = f64::from(capacity_kb_s.max(1)) * 1000.0 * (1.0 - HEADROOM) / FRAMING;
        let two_ticks = (bytes_per_s * 2.0 * TICK.as_secs_f64()) as usize;
        Arc::new(Self {
            stated_bytes_per_s: bytes_per_s,
            chunk_bytes: (two_ticks / RECORD_BYTES).max(1) * RECORD_BYTES,
            max_waiters,
            state: Mutex::new(State {
                bytes_per_s,
                used_bytes: 0.0,
                has_overflowed: false,
                credit_bytes: bytes_per_s * BURST_S,
                unpaced_credit_bytes: bytes_per_s * UNPACED_SHARE * BURST_S,
                hint_credit_bytes: HINT_BURST_BYTES,
                updated: Instant::now(),
                recent_small_bytes: 0.0,
                lasting_small_bytes: 0.0,
                large_owed_bytes: 0.0,
                small: Queue::default(),
                large: Queue::default(),
            }),
            queued: Notify::new(),
            next_place: AtomicU64::new(0),
        })
    }

    /// The most that a large reply is given at once: a whole number of sealed records.
    pub(super) fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    /// Accounts for an exchange and for `bytes` of it that go out at once.
    pub(super) fn charge_exchange(&self, bytes: usize) {
        let mut state = self.current();
        let counted = ((bytes + EXCHANGE_BYTES) as f64).min(state.unpaced_credit_bytes);
        state.has_overflowed |= counted < EXCHANGE_BYTES as f64;
        state.unpaced_credit_bytes -= counted;
        state.spend_small(counted);
    }

    /// Accounts for a datagram that goes out at once, and says whether it may.
    pub(super) fn charge_hint(&self, bytes: usize) -> bool {
        let mut state = self.current();
        let has_room = state.hint_credit_bytes > 0.0;
        if has_room {
            state.hint_credit_bytes -= bytes as f64;
            state.spend_small(bytes as f64);
        }
        has_room
    }

    /// Whether fewer small replies wait than this multiple of what [`Self::admit`] allows.
    pub(super) fn has_small_room(&self, multiple: f64) -> bool {
        let state = self.current();
        state.small.bytes as f64 <= state.bytes_per_s * MAX_SMALL_WAIT.as_secs_f64() * multiple
    }

    /// A place for a reply, unless it would wait too long.
    pub(super) fn admit(self: &Arc<Self>, size: Size) -> Option<Transfer> {
        let expected_wait = self.expected_wait(size)?;
        Some(self.join(size, expected_wait))
    }

    /// A place for a small reply that has been admitted already.
    pub(super) fn join_small(self: &Arc<Self>) -> Transfer {
        self.join(Size::Small, Duration::ZERO)
    }

    fn join(self: &Arc<Self>, size: Size, expected_wait: Duration) -> Transfer {
        Transfer {
            uplink: self.clone(),
            place: self.next_place.fetch_add(1, Ordering::Relaxed),
            small: size == Size::Small,
            waiting: false,
            expected_wait,
        }
    }

    /// How long a reply would wait for the link. `None` if that is too long.
    pub(super) fn expected_wait(&self, size: Size) -> Option<Duration> {
        let mut state = self.current();
        let (small, bytes_per_s) = (size == Size::Small, state.bytes_per_s);
        let spare = |small_bytes_per_s: f64| {
            (bytes_per_s - small_bytes_per_s).max(bytes_per_s * LARGE_SHARE)
        };
        let backlog = state.queue(small).bytes as f64;
        let (wait_s, most_bytes) = if small {
            (
                backlog / bytes_per_s,
                bytes_per_s * MAX_SMALL_WAIT.as_secs_f64(),
            )
        } else {
            let spare_now = spare(state.recent_small_bytes / RECENT_S);
            let during_burst = backlog.min(spare_now * EXPECTED_BURST_S);
            (
                during_burst / spare_now + (backlog - during_burst) / bytes_per_s,
                spare(state.lasting_small_bytes / LASTING_S) * MAX_LARGE_WAIT.as_secs_f64(),
            )
        };
        if backlog > most_bytes || state.queue(small).waiters.len() >= self.max_waiters {
            return None;
        }
        Some(Duration::from_secs_f64(wait_s))
    }

    /// Paces replies to this share of the stated capacity.
    pub(super) fn set_share(&self, share: f64) {
        self.current().bytes_per_s = self.stated_bytes_per_s * share;
    }

    /// The rate that replies are paced to, in the units of the stated capacity.
    pub(super) fn pace_kb_s(&self) -> f64 {
        self.current().bytes_per_s * FRAMING / (1.0 - HEADROOM) / 1000.0
    }

    /// How many seconds of the stated capacity have been used since the last call. `None` if
    /// refusals overfilled the link meanwhile, which no pace would have prevented.
    pub(super) fn take_usage(&self) -> Option<f64> {
        let mut state = self.current();
        let used_s = std::mem::take(&mut state.used_bytes) / self.stated_bytes_per_s;
        (!std::mem::take(&mut state.has_overflowed)).then_some(used_s)
    }

    /// The bytes of small and of large replies that wait for the link.
    pub(super) fn backlog_bytes(&self) -> (usize, usize) {
        let state = self.current();
        (state.small.bytes, state.large.bytes)
    }

    /// Releases waiting replies as the link has room, for ever.
    pub(super) async fn run(&self) -> Infallible {
        loop {
            self.queued.notified().await;
            while self.release() {
                tokio::time::sleep(TICK).await;
            }
        }
    }

    /// Returns whether any reply still waits.
    fn release(&self) -> bool {
        let mut state = self.current();
        while state.credit_bytes > 0.0 {
            let large_is_due = state.large_owed_bytes > 0.0 || state.small.waiters.is_empty();
            if large_is_due && let Some(waiter) = state.large.pop() {
                state.spend_large(waiter.left_bytes.min(self.chunk_bytes) as f64);
                waiter.waker.wake();
            } else if let Some(waiter) = state.small.pop() {
                state.spend_small(waiter.left_bytes as f64);
                waiter.waker.wake();
            } else {
                break;
            }
        }
        !(state.small.waiters.is_empty() && state.large.waiters.is_empty())
    }

    fn current(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().expect("no panic under the lock");
        let now = Instant::now();
        let elapsed_s = (now - state.updated).as_secs_f64();
        state.updated = now;
        let bytes_per_s = state.bytes_per_s;
        let refill = |credit: f64, rate: f64| (credit + elapsed_s * rate).min(rate * BURST_S);
        state.credit_bytes = refill(state.credit_bytes, bytes_per_s);
        state.unpaced_credit_bytes =
            refill(state.unpaced_credit_bytes, bytes_per_s * UNPACED_SHARE);
        let hint_rate = bytes_per_s * HINT_SHARE;
        state.hint_credit_bytes =
            (state.hint_credit_bytes + elapsed_s * hint_rate).min(HINT_BURST_BYTES);
        state.recent_small_bytes *= (-elapsed_s / RECENT_S).exp();
        state.lasting_small_bytes *= (-elapsed_s / LASTING_S).exp();
        state
    }
}

impl State {
    fn spend_small(&mut self, bytes: f64) {
        self.credit_bytes -= bytes;
        self.used_bytes += bytes;
        self.recent_small_bytes += bytes;
        self.lasting_small_bytes += bytes;
        if !self.large.waiters.is_empty() {
            self.large_owed_bytes += bytes * LARGE_SHARE;
        }
    }

    fn spend_large(&mut self, bytes: f64) {
        self.credit_bytes -= bytes;
        self.used_bytes += bytes;
        // Having had an idle link to themselves doesn't count against them later.
        self.large_owed_bytes = (self.large_owed_bytes - bytes * (1.0 - LARGE_SHARE)).max(-bytes);
    }

    fn queue(&mut self, small: bool) -> &mut Queue {
        if small {
            &mut self.small
        } else {
            &mut self.large
        }
    }
}

impl Queue {
    fn pop(&mut self) -> Option<Waiter> {
        let (_, waiter) = self.waiters.pop_first()?;
        self.bytes -= waiter.left_bytes;
        Some(waiter)
    }
}

impl Transfer {
    pub(super) fn is_small(&self) -> bool {
        self.small
    }

    /// Leaves the queue until it next asks for a turn, and keeps its place. Says if it was waiting.
    pub(super) fn step_aside(&mut self) -> bool {
        if !self.waiting {
            return false;
        }
        let mut state = self.uplink.current();
        let queue = state.queue(self.small);
        let Some(waiter) = queue.waiters.remove(&self.place) else {
            return false;
        };
        queue.bytes -= waiter.left_bytes;
        self.waiting = false;
        true
    }

    /// Waits until some of `left_bytes` may be sent, and says how many: all, if the reply is small.
    pub(super) fn poll_turn(&mut self, context: &Context<'_>, left_bytes: usize) -> Poll<usize> {
        let uplink = &self.uplink;
        let turn_bytes = if self.small {
            left_bytes
        } else {
            left_bytes.min(uplink.chunk_bytes)
        };
        let mut state = uplink.current();
        if self.waiting {
            if let Some(waiter) = state.queue(self.small).waiters.get_mut(&self.place) {
                waiter.waker.clone_from(context.waker());
                return Poll::Pending;
            }
            self.waiting = false;
            return Poll::Ready(turn_bytes);
        }

        let first = state.small.waiters.is_empty();
        if self.small {
            let overdraft = state.bytes_per_s * OVERDRAFT_S + uplink.chunk_bytes as f64;
            let owes_large = state.large_owed_bytes > overdraft && !state.large.waiters.is_empty();
            if first && !owes_large && state.credit_bytes > -overdraft {
                state.spend_small(turn_bytes as f64);
                return Poll::Ready(turn_bytes);
            }
        } else if first && state.credit_bytes > 0.0 {
            let oldest = state.large.waiters.first_key_value();
            if oldest.is_none_or(|(place, _)| self.place < *place) {
                state.spend_large(turn_bytes as f64);
                return Poll::Ready(turn_bytes);
            }
        }

        let queue = state.queue(self.small);
        let waker = context.waker().clone();
        queue
            .waiters
            .insert(self.place, Waiter { left_bytes, waker });
        queue.bytes += left_bytes;
        self.waiting = true;
        uplink.queued.notify_one();
        Poll::Pending
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.step_aside();
    }
}

#[cfg(test)]
mod tests;
