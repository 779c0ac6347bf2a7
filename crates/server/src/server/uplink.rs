//! Runs the [scheduler](super::scheduler) on the runtime's clock, and wakes replies at their turns.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use lanternway_net::datagram::PART_BYTES;
use lanternway_net::pull::Loss;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::scheduler::{Class, Party, Refusal, Scheduler, TICK, Ticket, Unqueued};

/// A place in line is good for a body and its losses. Whoever takes more goes to the back.
const BODIES_PER_PLACE: usize = 2;

pub(super) struct Uplink {
    scheduler: Mutex<Scheduler<Waker>>,
    started: Instant,
    queued: Notify,
}

/// An admitted reply. Dropping it gives up its place, and nothing unsent is charged.
pub(super) struct Transfer {
    uplink: Arc<Uplink>,
    pub(super) ticket: Ticket,
    waiting: bool,
    taken_bytes: usize,
}

impl Uplink {
    pub(super) fn new(capacity_kb_s: u32) -> Arc<Self> {
        Arc::new(Self {
            scheduler: Mutex::new(Scheduler::new(capacity_kb_s)),
            started: Instant::now(),
            queued: Notify::new(),
        })
    }

    pub(super) fn chunk_bytes(&self) -> usize {
        self.scheduler().chunk_bytes()
    }

    pub(super) fn backlog_bytes(&self) -> usize {
        self.scheduler().backlog_bytes()
    }

    /// How long the link takes over these bytes.
    pub(super) fn time_for(&self, bytes: usize) -> Duration {
        self.scheduler().time_for(bytes)
    }

    /// How long a connection that is refused takes the link or the processor, whichever is longer.
    pub(super) fn time_for_connection(&self) -> Duration {
        self.scheduler().time_for_connection()
    }

    /// How long a question would wait whose range is within its share.
    pub(super) fn common_wait(&self) -> Duration {
        self.scheduler().common_wait(self.started.elapsed())
    }

    /// What [`admit`](Self::admit) would promise.
    pub(super) fn expected_wait(&self, party: Party, class: Class) -> Result<Duration, Refusal> {
        self.wait_within(party, class, 1.0)
    }

    /// The same, if the line were allowed to be `room` times as long.
    pub(super) fn wait_within(
        &self,
        party: Party,
        class: Class,
        room: f64,
    ) -> Result<Duration, Refusal> {
        let now = self.started.elapsed();
        self.scheduler().expected_wait(now, party, class, room)
    }

    /// How much longer a reply will wait for the turn that it has asked for.
    pub(super) fn wait_left(&self, ticket: &Ticket) -> Duration {
        (self.scheduler().wait_left(self.started.elapsed(), ticket)).unwrap_or_default()
    }

    /// A place for a reply, unless it would wait too long.
    pub(super) fn admit(self: &Arc<Self>, party: Party, class: Class) -> Result<Transfer, Refusal> {
        let now = self.started.elapsed();
        let ticket = self.scheduler().admit(now, party, class)?;
        Ok(self.transfer(ticket))
    }

    /// A place for a reply that has been let in already.
    pub(super) fn join(self: &Arc<Self>, party: Party, class: Class) -> Transfer {
        let ticket = self.scheduler().join(self.started.elapsed(), party, class);
        self.transfer(ticket)
    }

    /// Accounts for packets that go at once, and says whether their kind had room.
    pub(super) fn charge(&self, kind: Unqueued, bytes: usize) -> bool {
        self.scheduler().charge(self.started.elapsed(), kind, bytes)
    }

    /// Notes that a turn's bytes went to a pull, whose client will tell if it loses them.
    pub(super) fn note_pulled(&self, party: Party, bytes: u32) {
        (self.scheduler()).note_pulled(self.started.elapsed(), party, bytes);
    }

    /// Notes that it has.
    pub(super) fn note_lost(&self, party: Party, loss: Loss) {
        (self.scheduler()).note_lost(self.started.elapsed(), party, loss);
    }

    /// Waits until the link has room for a reply that waits.
    pub(super) async fn due(&self) {
        while !self.has_turn() {
            if self.scheduler().is_idle() {
                self.queued.notified().await;
            } else {
                tokio::time::sleep(TICK).await;
            }
        }
    }

    /// Whether it has room for one now.
    pub(super) fn has_turn(&self) -> bool {
        self.scheduler().has_turn(self.started.elapsed())
    }

    /// Whether a slice goes before more requests are read.
    pub(super) fn owes_slice(&self) -> bool {
        self.scheduler().owes_slice(self.started.elapsed())
    }

    /// Lets the processor take another slice of turns.
    pub(super) fn begin_slice(&self) {
        self.scheduler().begin_slice();
    }

    /// Wakes as many replies as the link and the slice have room for.
    pub(super) fn release(&self) {
        let (mut scheduler, now) = (self.scheduler(), self.started.elapsed());
        while let Some((waker, _)) = scheduler.poll(now) {
            waker.wake();
        }
    }

    /// Notes how long those replies took.
    pub(super) fn end_slice(&self, took: Duration) {
        self.scheduler().end_slice(took);
    }

    /// Notes time that went on reading requests, between slices.
    pub(super) fn note_reading(&self, took: Duration) {
        self.scheduler().note_reading(self.started.elapsed(), took);
    }

    fn transfer(self: &Arc<Self>, ticket: Ticket) -> Transfer {
        Transfer {
            uplink: self.clone(),
            ticket,
            waiting: false,
            taken_bytes: 0,
        }
    }

    fn scheduler(&self) -> MutexGuard<'_, Scheduler<Waker>> {
        self.scheduler.lock().expect("no panic under the lock")
    }
}

impl Transfer {
    /// Waits until some of `left_bytes` may be sent, and says how many.
    pub(super) async fn turn(&mut self, left_bytes: usize) -> usize {
        poll_fn(|context| self.poll_turn(context, left_bytes)).await
    }

    /// Waits for a turn in which to open a question, and send nothing.
    pub(super) async fn turn_to_open(&mut self) {
        self.ticket.opens_question = true;
        // It waits as a question by datagram would, so shares hold before the processor has been measured.
        self.turn(PART_BYTES).await;
        self.settle(PART_BYTES, 0);
        self.ticket.opens_question = false;
    }

    pub(super) fn poll_turn(&mut self, context: &Context<'_>, left_bytes: usize) -> Poll<usize> {
        let bytes = ready!(self.poll_scheduler(context, left_bytes));
        self.taken_bytes += bytes;
        Poll::Ready(bytes)
    }

    /// A place for a short reply that goes with this one. What this one has sent doesn't count against that either.
    pub(super) fn companion(&self, class: Class) -> Self {
        let mut companion = self.uplink.join(self.ticket.party, class);
        companion.ticket.accompany(&self.ticket);
        companion
    }

    /// Says that the next turn begins at `offset` in a snapshot. One that has been asked for keeps its place.
    pub(super) fn go_to(&mut self, offset: usize) {
        if !self.waiting {
            self.ticket.go_to(offset);
        }
    }

    /// Asks for the next turn ahead of time, so that those who are promised a wait meanwhile count it.
    pub(super) fn reserve(&mut self, left_bytes: usize) {
        let _granted = self.poll_scheduler(&Context::from_waker(Waker::noop()), left_bytes);
        self.waiting = true;
    }

    /// Whether it has had all that one place is good for, of a body of this length.
    pub(super) fn is_spent(&self, body_bytes: usize) -> bool {
        self.taken_bytes > BODIES_PER_PLACE * body_bytes
    }

    fn poll_scheduler(&mut self, context: &Context<'_>, left_bytes: usize) -> Poll<usize> {
        let mut scheduler = self.uplink.scheduler();
        if self.waiting {
            if let Some(waker) = scheduler.token(&self.ticket) {
                waker.clone_from(context.waker());
                return Poll::Pending;
            }
            self.waiting = false;
            return Poll::Ready(left_bytes.min(self.ticket.turn_bytes));
        }
        let (now, waker) = (self.uplink.started.elapsed(), context.waker().clone());
        if let Some(bytes) = scheduler.request(now, &mut self.ticket, left_bytes, waker) {
            return Poll::Ready(bytes);
        }
        self.waiting = true;
        self.uplink.queued.notify_one();
        Poll::Pending
    }

    /// Corrects the charge for a turn whose length was guessed.
    pub(super) fn settle(&self, guessed_bytes: usize, bytes: usize) {
        (self.uplink.scheduler()).settle(&self.ticket, guessed_bytes, bytes);
    }

    /// Leaves the queue until it next asks for a turn, and keeps its place. Says if it was waiting.
    pub(super) fn step_aside(&mut self) -> bool {
        let was_queued = self.waiting && self.uplink.scheduler().cancel(&mut self.ticket).is_some();
        self.waiting &= !was_queued;
        was_queued
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.step_aside();
    }
}
