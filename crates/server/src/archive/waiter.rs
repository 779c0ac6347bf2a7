//! A thread that waits for the disk, so that the archive's own thread can give up.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use super::shared::Job;

/// A disk that takes this long over one read or write has stalled.
pub(super) const STALL: Duration = Duration::from_secs(5);

/// Does jobs in the order given. The default has no thread, and does each at once.
#[derive(Default)]
pub(super) struct Waiter {
    jobs: Option<Sender<Job>>,
    unfinished: Arc<Unfinished>,
}

/// When each was given.
#[derive(Default)]
struct Unfinished(Mutex<VecDeque<Instant>>);

impl Waiter {
    pub(super) fn spawn(name: &str) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel::<Job>();
        std::thread::Builder::new()
            .name(name.into())
            .spawn(move || queue.into_iter().for_each(|job| job()))?;
        Ok(Self {
            jobs: Some(jobs),
            ..Self::default()
        })
    }

    /// `None` once the disk is further behind than `patience`. The work is then still to come.
    pub(super) fn run<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, result) = mpsc::channel();
        self.start(work, move |outcome| drop(sender.send(outcome)));
        let left = patience.saturating_sub(self.behind().unwrap_or_default());
        match result.recv_timeout(left) {
            Err(RecvTimeoutError::Disconnected) => {
                panic!("the thread that waits for the disk has panicked")
            }
            outcome => outcome.ok(),
        }
    }

    /// The same for a thread that must not block. It gives up after a [`STALL`].
    pub(super) async fn run_apart<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, result) = tokio::sync::oneshot::channel();
        self.start(work, move |outcome| drop(sender.send(outcome)));
        tokio::time::timeout(STALL, result).await.ok()?.ok()
    }

    fn start<T>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
        deliver: impl FnOnce(T) + Send + 'static,
    ) {
        let Some(jobs) = &self.jobs else {
            return deliver(work());
        };
        let unfinished = self.unfinished.clone();
        unfinished.times().push_back(Instant::now());
        let job = move || {
            let outcome = work();
            unfinished.times().pop_front();
            deliver(outcome);
        };
        jobs.send(Box::new(job)).expect("its thread doesn't panic");
    }

    pub(super) fn has_stalled(&self) -> bool {
        self.behind() >= Some(STALL)
    }

    /// The age of the oldest job that hasn't ended.
    pub(super) fn behind(&self) -> Option<Duration> {
        self.unfinished.times().front().map(Instant::elapsed)
    }
}

impl Unfinished {
    fn times(&self) -> MutexGuard<'_, VecDeque<Instant>> {
        self.0.lock().expect("no panic under the lock")
    }
}
