//! Bounds the connections that a server holds, in number and in time.
//!
//! A connection is either waiting on its peer, for a request or for room to write, or on us. Only
//! the first kind times out, and when the table is full the oldest of that kind make way. So idle
//! sockets and slow readers can't lock a newcomer out, and a request being handled is never cut.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};
use std::time::Duration;

use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;

use crate::archive::Finished;

/// Finding victims scans the table, so this part of it is cleared at once.
const EVICTED_ONE_IN: usize = 32;
const NOT_WAITING: u64 = u64::MAX;

pub(super) struct Connections {
    tasks: JoinSet<u64>,
    by_age: BTreeMap<u64, (AbortHandle, Arc<Progress>)>,
    accepted: u64,
}

/// How far one connection has got, shared by its socket, its handler and the table.
pub(super) struct Progress {
    accepted: Instant,
    /// Milliseconds after `accepted`.
    waiting_since: AtomicU64,
    replying: AtomicBool,
    last_exchange: AtomicBool,
    first_try: AtomicBool,
    /// From a request's head until the end of its reply.
    exchanging: AtomicBool,
    input_ended: AtomicBool,
    snapshot: Mutex<Option<Arc<Finished>>>,
}

impl Connections {
    pub(super) fn new() -> Self {
        Self {
            tasks: JoinSet::new(),
            by_age: BTreeMap::new(),
            accepted: 0,
        }
    }

    /// Runs `connection` as far as it goes at once, and keeps it only if it isn't finished.
    pub(super) fn start(
        &mut self,
        progress: Arc<Progress>,
        connection: impl Future<Output = ()> + Send + 'static,
    ) {
        let mut connection = Box::pin(connection);
        if connection
            .as_mut()
            .poll(&mut Context::from_waker(Waker::noop()))
            .is_ready()
        {
            return;
        }
        progress.first_try.store(false, Relaxed);
        self.accepted += 1;
        let age = self.accepted;
        let task = self.tasks.spawn(async move {
            connection.await;
            age
        });
        self.by_age.insert(age, (task, progress));
    }

    pub(super) fn count(&mut self) -> usize {
        while let Some(ended) = self.tasks.try_join_next() {
            if let Ok(age) = ended {
                self.by_age.remove(&age);
            }
        }
        self.by_age.len()
    }

    /// Drops those that have waited on their peer for longer than `patience`, and counts them.
    pub(super) fn expire(&mut self, patience: Duration) -> usize {
        // One whose handler panicked never reported its age.
        self.by_age.retain(|_, (task, _)| !task.is_finished());
        self.drop_oldest(usize::MAX, patience)
    }

    /// Drops the oldest few that are waiting on their peer, and counts them.
    pub(super) fn evict(&mut self) -> usize {
        self.drop_oldest(self.by_age.len().div_ceil(EVICTED_ONE_IN), Duration::ZERO)
    }

    fn drop_oldest(&mut self, most: usize, patience: Duration) -> usize {
        let now = Instant::now();
        self.by_age
            .extract_if(.., |_, (_, progress)| progress.has_waited(patience, now))
            .take(most)
            .map(|(_, (task, _))| task.abort())
            .count()
    }
}

impl Progress {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self {
            accepted: Instant::now(),
            waiting_since: AtomicU64::new(0),
            replying: AtomicBool::new(false),
            last_exchange: AtomicBool::new(false),
            first_try: AtomicBool::new(true),
            exchanging: AtomicBool::new(false),
            input_ended: AtomicBool::new(false),
            snapshot: Mutex::default(),
        })
    }

    /// Whether this is the poll in [`Connections::start`], after which another always follows.
    pub(super) fn is_first_try(&self) -> bool {
        self.first_try.load(Relaxed)
    }

    /// A request's head has been read.
    pub(super) fn begin_exchange(&self) {
        self.exchanging.store(true, Relaxed);
    }

    pub(super) fn is_exchanging(&self) -> bool {
        self.exchanging.load(Relaxed)
    }

    /// The peer has closed its side in mid-exchange. It may have hung up, or may still be reading.
    pub(super) fn end_input(&self) {
        self.input_ended.store(true, Relaxed);
    }

    pub(super) fn has_input_ended(&self) -> bool {
        self.input_ended.load(Relaxed)
    }

    /// A whole request has been read. With `last`, the peer has said that no other follows.
    pub(super) fn begin_reply(&self, last: bool) {
        self.replying.store(true, Relaxed);
        self.last_exchange.store(last, Relaxed);
        self.waiting_since.store(NOT_WAITING, Relaxed);
    }

    /// Names the snapshot that the reply's body is a slice of, if any.
    pub(super) fn set_snapshot(&self, snapshot: Option<Arc<Finished>>) {
        *self.snapshot.lock().expect("no panic under the lock") = snapshot;
    }

    pub(super) fn snapshot(&self) -> Option<Arc<Finished>> {
        self.snapshot
            .lock()
            .expect("no panic under the lock")
            .clone()
    }

    /// The reply's last bytes have been handed over for writing.
    pub(super) fn end_reply(&self) {
        self.replying.store(false, Relaxed);
        self.exchanging.store(false, Relaxed);
        self.blocked();
    }

    /// Whether all that remains is to write what has been handed over, and close.
    pub(super) fn is_closing(&self) -> bool {
        self.last_exchange.load(Relaxed) && !self.replying.load(Relaxed)
    }

    pub(super) fn wrote(&self) {
        let since = if self.replying.load(Relaxed) {
            NOT_WAITING
        } else {
            self.age_ms()
        };
        self.waiting_since.store(since, Relaxed);
    }

    pub(super) fn blocked(&self) {
        self.waiting_since.fetch_min(self.age_ms(), Relaxed);
    }

    fn has_waited(&self, patience: Duration, now: Instant) -> bool {
        let since = self.waiting_since.load(Relaxed);
        since != NOT_WAITING && self.accepted + Duration::from_millis(since) + patience <= now
    }

    fn age_ms(&self) -> u64 {
        self.accepted.elapsed().as_millis() as u64
    }
}
