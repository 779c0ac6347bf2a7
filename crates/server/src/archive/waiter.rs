//! A thread that waits for the disk, so that the archive's own thread can give up.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A disk that takes this long over one read or write has stalled.
pub(super) const STALL: Duration = Duration::from_secs(5);

/// Does jobs in the order given. The default has no thread, and does each at once.
#[derive(Default)]
pub(super) struct Waiter {
    jobs: Option<Sender<Job>>,
    unfinished: Arc<Unfinished>,
}

#[derive(Default)]
struct Unfinished {
    /// When each was given.
    times: Mutex<VecDeque<Instant>>,
    /// When the job before them ended.
    last_end: Mutex<Option<Instant>>,
}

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
        loop {
            let left = patience.saturating_sub(self.behind().unwrap_or_default());
            match result.recv_timeout(left) {
                Err(RecvTimeoutError::Disconnected) => panic!("the work on the disk has panicked"),
                // The oldest job may have ended meanwhile, and the disk is then less far behind.
                Err(RecvTimeoutError::Timeout) if !left.is_zero() => {}
                outcome => return outcome.ok(),
            }
        }
    }

    /// The same for a thread that must not block. It gives up once no job has ended for a [`STALL`].
    pub(super) async fn run_apart<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, mut result) = tokio::sync::oneshot::channel();
        self.start(work, move |outcome| drop(sender.send(outcome)));
        loop {
            let last_end = *self.unfinished.last_end();
            match tokio::time::timeout(STALL, &mut result).await {
                Ok(outcome) => return outcome.ok(),
                Err(_) if *self.unfinished.last_end() == last_end => return None,
                Err(_) => {}
            }
        }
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
            let outcome = crate::restart::contained(work);
            unfinished.times().pop_front();
            *unfinished.last_end() = Some(Instant::now());
            outcome.map(deliver);
        };
        jobs.send(Box::new(job)).expect("its thread doesn't panic");
    }

    pub(super) fn has_stalled(&self) -> bool {
        self.behind() >= Some(STALL)
    }

    /// The same where strangers can make the queue long, so that only the time of one job tells.
    pub(super) fn is_stuck(&self) -> bool {
        self.has_stalled()
            && self
                .unfinished
                .last_end()
                .is_none_or(|it| it.elapsed() >= STALL)
    }

    /// The age of the oldest job that hasn't ended.
    pub(super) fn behind(&self) -> Option<Duration> {
        self.unfinished.times().front().map(Instant::elapsed)
    }
}

impl Unfinished {
    fn times(&self) -> MutexGuard<'_, VecDeque<Instant>> {
        self.times.lock().expect("no panic under the lock")
    }

    fn last_end(&self) -> MutexGuard<'_, Option<Instant>> {
        self.last_end.lock().expect("no panic under the lock")
    }
}

#[tokio::test]
#[ignore = "long"]
async fn work_behind_a_long_queue_that_moves_is_not_given_up() {
    let waiter = Waiter::spawn("slow").unwrap();
    for _ in 0..60 {
        waiter.run(Duration::ZERO, || std::thread::sleep(STALL / 50));
    }
    assert_eq!(waiter.run_apart(|| 1).await, Some(1));
}

#[test]
fn work_is_given_up_only_when_the_disk_is_that_far_behind() {
    let (waiter, step) = (Waiter::spawn("slow").unwrap(), Duration::from_millis(100));
    let (release, stall) = mpsc::channel::<()>();
    waiter.run(step, move || std::thread::sleep(2 * step));
    assert_eq!(waiter.run(4 * step, move || stall.recv()), None);
    assert!(waiter.behind() >= Some(4 * step));
    drop(release);
}

pub(super) type Job = Box<dyn FnOnce() + Send>;
