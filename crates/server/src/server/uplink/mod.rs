//! Shares the server's outgoing link: small replies first, then long deltas, then the rest.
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
use lanternway_net::wire::MAX_PROMISE;
use tokio::sync::Notify;
use tokio::time::Instant;

/// The longest reply that counts as small. About this much arrives before TCP first waits.
const SMALL_BYTES: usize = 16 * 1024;
/// A queue that stays full refuses as many as a short one does, and only makes the rest wait.
const MAX_SMALL_WAIT: Duration = Duration::from_millis(30);
/// How many times the usual backlog of small replies may wait before a follower is refused.
const FOLLOWERS_ROOM: f64 = 16.0;
/// The part of the link on which followers that didn't wait for a document go ahead of clients.
/// Anyone can ask as one, over and over, and would otherwise have every client refused.
const LATE_FOLLOWERS_SHARE: f64 = 0.125;
/// Bursts pass: a wait is reckoned as if the replies that go first kept their present rate for only this long.
const EXPECTED_BURST_S: f64 = 1.5;
/// The part of the link that a queue keeps when those ahead of it would fill it.
const KEPT_SHARE: f64 = 0.125;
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
/// The most of the link that goes to each kind of [`Advice`]. Past it a datagram gets nothing.
/// A client that hears no refusal waits, and then opens a stream, which costs nine times as much
/// to refuse. So refusals have more, and probes, which are cheap to send, can't use it up.
const ADVICE_SHARES: [f64; 2] = [0.25, 0.05];
const ADVICE_BURST_BYTES: f64 = 64.0 * 1024.0;
/// The times over which the rate of replies that go first is averaged, for promises and for shedding.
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
    /// What is left of [`ADVICE_SHARES`].
    advice_credit_bytes: [f64; 2],
    /// What has gone to late followers, less what [`LATE_FOLLOWERS_SHARE`] has made up for since.
    late_followers_bytes: f64,
    updated: Instant,
    /// One for each [`Size`], each in order of arrival.
    queues: [Queue; 3],
}

#[derive(Default)]
struct Queue {
    waiters: BTreeMap<u64, Waiter>,
    bytes: usize,
    /// How many of those go in datagrams, and their bytes.
    datagram_waiters: usize,
    datagram_bytes: usize,
    /// What was sent ahead of it, decaying over [`RECENT_S`] and over [`LASTING_S`].
    recently_passed_bytes: f64,
    lastingly_passed_bytes: f64,
    /// What it is owed of [`KEPT_SHARE`].
    owed_bytes: f64,
}

struct Waiter {
    in_datagrams: bool,
    left_bytes: usize,
    waker: Waker,
}

/// The queue that a reply waits in. An earlier one goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Size {
    Small,
    /// A longer delta. It is still a fraction of a snapshot, and its client expects to wait less.
    Medium,
    Large,
}

/// A short datagram that isn't sealed, and doesn't queue.
#[derive(Clone, Copy)]
pub(super) enum Advice {
    Refusal,
    Wait,
}

impl Size {
    const ALL: [Self; 3] = [Self::Small, Self::Medium, Self::Large];

    pub(super) fn of_delta(bytes: usize) -> Self {
        if bytes <= SMALL_BYTES {
            Self::Small
        } else {
            Self::Medium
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
    size: Size,
    in_datagrams: bool,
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
                advice_credit_bytes: [ADVICE_BURST_BYTES; 2],
                late_followers_bytes: 0.0,
                updated: Instant::now(),
                queues: Default::default(),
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
        state.spend(Size::Small, counted);
    }

    /// Accounts for a datagram that goes out at once, and says whether it may.
    pub(super) fn charge_advice(&self, advice: Advice, bytes: usize) -> bool {
        let mut state = self.current();
        let credit_bytes = &mut state.advice_credit_bytes[advice as usize];
        let has_room = *credit_bytes > 0.0;
        if has_room {
            *credit_bytes -= bytes as f64;
            state.spend(Size::Small, bytes as f64);
        }
        has_room
    }

    /// Whether fewer small replies wait than this multiple of what [`Self::admit`] allows.
    pub(super) fn has_small_room(&self, multiple: f64) -> bool {
        let mut state = self.current();
        let most_bytes = state.bytes_per_s * MAX_SMALL_WAIT.as_secs_f64() * multiple;
        state.queue(Size::Small).bytes as f64 <= most_bytes
    }

    /// A place for a reply, unless it would wait too long.
    pub(super) fn admit(self: &Arc<Self>, size: Size) -> Option<Transfer> {
        let expected_wait = self.expected_wait(size)?;
        Some(self.join(size, expected_wait))
    }

    /// A place among the small replies for a follower's delta, even while clients are refused.
    ///
    /// Thousands of clients wait behind each follower, and all followers ask at the same moment.
    pub(super) fn admit_follower(
        self: &Arc<Self>,
        bytes: usize,
        has_waited: bool,
    ) -> Option<Transfer> {
        if !self.has_small_room(FOLLOWERS_ROOM) {
            return None;
        }
        if !has_waited {
            let mut state = self.current();
            let burst_bytes = state.bytes_per_s * MAX_SMALL_WAIT.as_secs_f64() * FOLLOWERS_ROOM;
            if state.late_followers_bytes > burst_bytes {
                return None;
            }
            state.late_followers_bytes += bytes as f64;
        }
        Some(self.join_small())
    }

    /// A place for a small reply that has been admitted already.
    pub(super) fn join_small(self: &Arc<Self>) -> Transfer {
        self.join(Size::Small, Duration::ZERO)
    }

    /// The same for a reply in datagrams.
    pub(super) fn join_datagrams(self: &Arc<Self>) -> Transfer {
        let mut transfer = self.join_small();
        transfer.in_datagrams = true;
        transfer
    }

    fn join(self: &Arc<Self>, size: Size, expected_wait: Duration) -> Transfer {
        Transfer {
            uplink: self.clone(),
            place: self.next_place.fetch_add(1, Ordering::Relaxed),
            size,
            in_datagrams: false,
            waiting: false,
            expected_wait,
        }
    }

    /// How long a reply on a stream would wait for the link. `None` if that is too long.
    ///
    /// Datagrams don't count towards a refusal. One recorded question, sent over and over from
    /// forged addresses, keeps their backlog full, and a stream is then the only way in.
    pub(super) fn expected_wait(&self, size: Size) -> Option<Duration> {
        let state = self.current();
        let (queue, bytes_per_s) = (&state.queues[size as usize], state.bytes_per_s);
        let kept = bytes_per_s * KEPT_SHARE;
        let spare = |passing_bytes_per_s: f64| (bytes_per_s - passing_bytes_per_s).max(kept);
        let backlog = queue.bytes as f64;
        let (wait_s, most_bytes) = if size == Size::Small {
            (
                backlog / bytes_per_s,
                bytes_per_s * MAX_SMALL_WAIT.as_secs_f64(),
            )
        } else {
            let spare_now = spare(queue.recently_passed_bytes / RECENT_S);
            let during_burst = backlog.min(spare_now * EXPECTED_BURST_S);
            let ahead: usize = state.ahead_of(size).iter().map(|queue| queue.bytes).sum();
            let after_burst = backlog - during_burst + ahead as f64;
            (
                (during_burst / spare_now + after_burst / bytes_per_s).min(backlog / kept),
                spare(queue.lastingly_passed_bytes / LASTING_S) * MAX_PROMISE.as_secs_f64(),
            )
        };
        if (queue.bytes - queue.datagram_bytes) as f64 > most_bytes
            || queue.waiters.len() - queue.datagram_waiters >= self.max_waiters
        {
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

    /// The bytes of each [`Size`] that wait for the link.
    pub(super) fn backlog_bytes(&self) -> [usize; 3] {
        self.current().queues.each_ref().map(|queue| queue.bytes)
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
        while state.credit_bytes > 0.0
            && let Some(size) = state.next_due()
            && let Some(waiter) = state.queue(size).pop()
        {
            state.spend(size, self.turn_bytes(size, waiter.left_bytes) as f64);
            waiter.waker.wake();
        }
        state.next_due().is_some()
    }

    fn turn_bytes(&self, size: Size, left_bytes: usize) -> usize {
        match size {
            Size::Small => left_bytes,
            _ => left_bytes.min(self.chunk_bytes),
        }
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
        for (credit, share) in state.advice_credit_bytes.iter_mut().zip(ADVICE_SHARES) {
            *credit = (*credit + elapsed_s * bytes_per_s * share).min(ADVICE_BURST_BYTES);
        }
        let made_up_bytes = elapsed_s * bytes_per_s * LATE_FOLLOWERS_SHARE;
        state.late_followers_bytes = (state.late_followers_bytes - made_up_bytes).max(0.0);
        let decays = [RECENT_S, LASTING_S].map(|time_s| (-elapsed_s / time_s).exp());
        for queue in &mut state.queues {
            queue.recently_passed_bytes *= decays[0];
            queue.lastingly_passed_bytes *= decays[1];
        }
        state
    }
}

impl State {
    fn spend(&mut self, size: Size, bytes: f64) {
        self.credit_bytes -= bytes;
        self.used_bytes += bytes;
        // Having had an idle link to itself doesn't count against a queue later.
        let owed_bytes = &mut self.queue(size).owed_bytes;
        *owed_bytes = (*owed_bytes - bytes * (1.0 - KEPT_SHARE)).max(-bytes);
        for queue in &mut self.queues[size as usize + 1..] {
            queue.recently_passed_bytes += bytes;
            queue.lastingly_passed_bytes += bytes;
            if !queue.waiters.is_empty() {
                queue.owed_bytes += bytes * KEPT_SHARE;
            }
        }
    }

    /// A queue that is owed its share, or else the first that isn't empty.
    fn next_due(&self) -> Option<Size> {
        let mut waiting = (Size::ALL.into_iter().zip(&self.queues))
            .filter(|(_, queue)| !queue.waiters.is_empty());
        let owed = waiting.clone().find(|(_, queue)| queue.owed_bytes > 0.0);
        Some(owed.or_else(|| waiting.next())?.0)
    }

    fn ahead_of(&self, size: Size) -> &[Queue] {
        &self.queues[..size as usize]
    }

    fn queue(&mut self, size: Size) -> &mut Queue {
        &mut self.queues[size as usize]
    }
}

impl Queue {
    fn insert(&mut self, place: u64, waiter: Waiter) {
        self.bytes += waiter.left_bytes;
        if waiter.in_datagrams {
            self.datagram_waiters += 1;
            self.datagram_bytes += waiter.left_bytes;
        }
        self.waiters.insert(place, waiter);
    }

    fn remove(&mut self, place: u64) -> Option<Waiter> {
        let waiter = self.waiters.remove(&place)?;
        self.bytes -= waiter.left_bytes;
        if waiter.in_datagrams {
            self.datagram_waiters -= 1;
            self.datagram_bytes -= waiter.left_bytes;
        }
        Some(waiter)
    }

    fn pop(&mut self) -> Option<Waiter> {
        self.remove(*self.waiters.first_key_value()?.0)
    }
}

impl Transfer {
    pub(super) fn is_small(&self) -> bool {
        self.size == Size::Small
    }

    /// Leaves the queue until it next asks for a turn, and keeps its place. Says if it was waiting.
    pub(super) fn step_aside(&mut self) -> bool {
        if !self.waiting {
            return false;
        }
        let mut state = self.uplink.current();
        let was_queued = state.queue(self.size).remove(self.place).is_some();
        self.waiting = !was_queued;
        was_queued
    }

    /// Waits until some of `left_bytes` may be sent, and says how many: all, if the reply is small.
    pub(super) fn poll_turn(&mut self, context: &Context<'_>, left_bytes: usize) -> Poll<usize> {
        let uplink = &self.uplink;
        let turn_bytes = uplink.turn_bytes(self.size, left_bytes);
        let mut state = uplink.current();
        if self.waiting {
            if let Some(waiter) = state.queue(self.size).waiters.get_mut(&self.place) {
                waiter.waker.clone_from(context.waker());
                return Poll::Pending;
            }
            self.waiting = false;
            return Poll::Ready(turn_bytes);
        }

        // A small reply may run a little ahead of the link, and of what other queues are owed.
        let overdraft = match self.size {
            Size::Small => state.bytes_per_s * OVERDRAFT_S + uplink.chunk_bytes as f64,
            _ => 0.0,
        };
        let oldest = state.queue(self.size).waiters.first_key_value();
        let is_first = oldest.is_none_or(|(place, _)| self.place < *place)
            && (state.ahead_of(self.size).iter()).all(|queue| queue.waiters.is_empty());
        let owes_others = state.queues[self.size as usize + 1..]
            .iter()
            .any(|queue| queue.owed_bytes > overdraft && !queue.waiters.is_empty());
        if is_first && !owes_others && state.credit_bytes > -overdraft {
            state.spend(self.size, turn_bytes as f64);
            return Poll::Ready(turn_bytes);
        }

        let waiter = Waiter {
            in_datagrams: self.in_datagrams,
            left_bytes,
            waker: context.waker().clone(),
        };
        state.queue(self.size).insert(self.place, waiter);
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
