//! Shares the server's outgoing link: small replies first, large ones in order of arrival.
//!
//! Bytes are released at just under the link's rate, so the queue forms here, where it can be
//! reordered and measured, and not in the kernel or a router. A reply whose reader is slow isn't
//! in the queue while its socket is full, so it neither holds others up nor counts as backlog.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

/// The longest reply that counts as small: a delta across a day or two.
pub(super) const SMALL_BYTES: usize = 48 * 1024;
/// Going to another cache costs two round trips, so a longer wait than this isn't worth it.
const MAX_SMALL_WAIT: Duration = Duration::from_millis(100);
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
const EXCHANGE_BYTES: f64 = 300.0;
const MIN_CHUNK_BYTES: usize = 16 * 1024;
const TICK: Duration = Duration::from_millis(1);
/// How much unused time is remembered. It covers a late timer on a busy machine.
const BURST_S: f64 = 0.010;
/// How far ahead of the link a small reply may run, to skip the queue.
const OVERDRAFT_S: f64 = 0.005;
/// Heads, refusals and receipts are never held back. They count for at most this part of the link,
/// or a flood of them would leave nothing for the replies that were admitted.
const UNPACED_SHARE: f64 = 0.5;
/// The times over which the rate of small replies is averaged, for promises and for shedding.
const RECENT_S: f64 = 0.25;
const LASTING_S: f64 = 10.0;

pub(super) struct Uplink {
    bytes_per_s: f64,
    chunk_bytes: usize,
    max_waiters: usize,
    state: Mutex<State>,
    queued: Notify,
}

struct State {
    credit_bytes: f64,
    /// What is left of [`UNPACED_SHARE`].
    unpaced_credit_bytes: f64,
    updated: Instant,
    /// Everything but large replies, decaying over [`RECENT_S`] and over [`LASTING_S`].
    recent_small_bytes: f64,
    lasting_small_bytes: f64,
    /// What large replies are owed of [`LARGE_SHARE`].
    large_owed_bytes: f64,
    next_place: u64,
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
            bytes_per_s,
            chunk_bytes: two_ticks.max(MIN_CHUNK_BYTES),
            max_waiters,
            state: Mutex::new(State {
                credit_bytes: bytes_per_s * BURST_S,
                unpaced_credit_bytes: 0.0,
                updated: Instant::now(),
                recent_small_bytes: 0.0,
                lasting_small_bytes: 0.0,
                large_owed_bytes: 0.0,
                next_place: 0,
                small: Queue::default(),
                large: Queue::default(),
            }),
            queued: Notify::new(),
        })
    }

    /// The most that a large reply is given at once.
    pub(super) fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    /// Accounts for an exchange and for `bytes` of it that go out at once.
    pub(super) fn charge(&self, bytes: usize) {
        let mut state = self.current();
        let counted = (bytes as f64 + EXCHANGE_BYTES).min(state.unpaced_credit_bytes);
        state.unpaced_credit_bytes -= counted;
        state.spend_small(counted);
    }

    /// A place for a reply of this length, unless it would wait too long.
    pub(super) fn admit(self: &Arc<Self>, bytes: usize) -> Option<Transfer> {
        let mut state = self.current();
        let small = bytes <= SMALL_BYTES;
        let spare = |small_bytes_per_s: f64| {
            (self.bytes_per_s - small_bytes_per_s).max(self.bytes_per_s * LARGE_SHARE)
        };
        let backlog = state.queue(small).bytes as f64;
        let (wait_s, most_bytes) = if small {
            (
                backlog / self.bytes_per_s,
                self.bytes_per_s * MAX_SMALL_WAIT.as_secs_f64(),
            )
        } else {
            let spare_now = spare(state.recent_small_bytes / RECENT_S);
            let during_burst = backlog.min(spare_now * EXPECTED_BURST_S);
            (
                during_burst / spare_now + (backlog - during_burst) / self.bytes_per_s,
                spare(state.lasting_small_bytes / LASTING_S) * MAX_LARGE_WAIT.as_secs_f64(),
            )
        };
        if backlog > most_bytes || state.queue(small).waiters.len() >= self.max_waiters {
            return None;
        }
        state.next_place += 1;
        Some(Transfer {
            uplink: self.clone(),
            place: state.next_place,
            small,
            waiting: false,
            expected_wait: Duration::from_secs_f64(wait_s),
        })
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
        let refill = |credit: f64, rate: f64| (credit + elapsed_s * rate).min(rate * BURST_S);
        state.credit_bytes = refill(state.credit_bytes, self.bytes_per_s);
        state.unpaced_credit_bytes =
            refill(state.unpaced_credit_bytes, self.bytes_per_s * UNPACED_SHARE);
        state.recent_small_bytes *= (-elapsed_s / RECENT_S).exp();
        state.lasting_small_bytes *= (-elapsed_s / LASTING_S).exp();
        state
    }
}

impl State {
    fn spend_small(&mut self, bytes: f64) {
        self.credit_bytes -= bytes;
        self.recent_small_bytes += bytes;
        self.lasting_small_bytes += bytes;
        if !self.large.waiters.is_empty() {
            self.large_owed_bytes += bytes * LARGE_SHARE;
        }
    }

    fn spend_large(&mut self, bytes: f64) {
        self.credit_bytes -= bytes;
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
            let overdraft = uplink.bytes_per_s * OVERDRAFT_S + uplink.chunk_bytes as f64;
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
        if self.waiting {
            let mut state = self.uplink.current();
            let queue = state.queue(self.small);
            if let Some(waiter) = queue.waiters.remove(&self.place) {
                queue.bytes -= waiter.left_bytes;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::task::JoinHandle;

    use super::*;

    const CAPACITY_KB_S: u32 = 12_500;
    const SNAPSHOT_BYTES: usize = 680_000;
    const DELTA_BYTES: usize = 4500;

    fn start() -> Arc<Uplink> {
        let uplink = Uplink::new(CAPACITY_KB_S, 1024);
        let running = uplink.clone();
        tokio::spawn(async move { running.run().await });
        uplink
    }

    /// Sends a reply to a reader that keeps up; yields the promised and the whole time.
    async fn send(uplink: &Arc<Uplink>, bytes: usize) -> Option<JoinHandle<(f64, f64)>> {
        uplink.charge(0);
        let mut transfer = uplink.admit(bytes)?;
        let start = Instant::now();
        let task = tokio::spawn(async move {
            let mut left = bytes;
            while left > 0 {
                left -= poll_fn(|context| transfer.poll_turn(context, left)).await;
            }
            (
                transfer.expected_wait.as_secs_f64(),
                start.elapsed().as_secs_f64(),
            )
        });
        tokio::task::yield_now().await;
        Some(task)
    }

    async fn fill(uplink: &Arc<Uplink>) -> Vec<JoinHandle<(f64, f64)>> {
        let mut tasks = Vec::new();
        while let Some(task) = send(uplink, SNAPSHOT_BYTES).await {
            tasks.push(task);
        }
        tasks
    }

    #[tokio::test(start_paused = true)]
    async fn large_replies_finish_in_order_and_when_promised() {
        let uplink = start();
        let one_s = SNAPSHOT_BYTES as f64 / uplink.bytes_per_s;
        let tasks = fill(&uplink).await;
        assert!(
            (245..260).contains(&tasks.len()),
            "{} admitted",
            tasks.len()
        );
        for task in tasks {
            let (promised_s, took_s) = task.await.unwrap();
            // Admitting them all at once is itself traffic, which lengthens the promises a little.
            assert!(
                (took_s - promised_s - one_s).abs() < 0.02 + 0.03 * promised_s,
                "{promised_s} {took_s}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_reply_passes_a_full_queue() {
        let uplink = start();
        let _large = fill(&uplink).await;
        let (_, took_s) = send(&uplink, DELTA_BYTES).await.unwrap().await.unwrap();
        assert!(took_s < 0.003, "{took_s}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_lasting_flood_of_small_replies_shortens_the_queue_of_large_ones() {
        let uplink = start();
        for _ in 0..30_000 {
            for _ in 0..3 {
                send(&uplink, DELTA_BYTES).await;
            }
            tokio::time::advance(TICK).await;
        }
        let queued_s = (fill(&uplink).await.len() * SNAPSHOT_BYTES) as f64
            / (uplink.bytes_per_s * LARGE_SHARE);
        assert!((15.0..16.0).contains(&queued_s), "{queued_s}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_refusals_does_not_starve_an_admitted_reply() {
        let uplink = start();
        let snapshot = send(&uplink, SNAPSHOT_BYTES).await.unwrap();
        for _ in 0..300 {
            (0..100).for_each(|_| uplink.charge(100));
            tokio::time::advance(TICK).await;
        }
        assert!(snapshot.is_finished());
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_is_abandoned_leaves_the_queue() {
        let uplink = start();
        for task in fill(&uplink).await {
            task.abort();
            assert!(task.await.is_err());
        }
        assert_eq!(uplink.backlog_bytes(), (0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn three_times_too_many_small_replies_leave_the_link_full_and_waits_short() {
        let uplink = start();
        let _large = fill(&uplink).await;
        let (_, large_before) = uplink.backlog_bytes();
        let mut admitted = Vec::new();
        for _ in 0..2000 {
            for _ in 0..8 {
                admitted.extend(send(&uplink, DELTA_BYTES).await);
            }
            tokio::time::advance(TICK).await;
        }
        let (small_left, large_left) = uplink.backlog_bytes();
        let link_bytes = uplink.bytes_per_s * 2.0;
        let large = (large_before - large_left) as f64 / link_bytes;
        let small = (admitted.len() * DELTA_BYTES - small_left) as f64 / link_bytes;
        assert!((0.10..0.15).contains(&large), "large replies had {large}");
        assert!((0.75..0.82).contains(&(small + large)), "{small} + {large}");
        for task in admitted {
            assert!(task.await.unwrap().1 < 0.17);
        }
    }
}
