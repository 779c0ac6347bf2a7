//! A thread that waits for the disk, so that the archive's own thread can give up.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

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
        self.wait(patience, Instant::now, |time| result.recv_timeout(time))
    }

    fn wait<T>(
        &self,
        patience: Duration,
        now: impl Fn() -> Instant,
        receive: impl Fn(Duration) -> Result<T, RecvTimeoutError>,
    ) -> Option<T> {
        loop {
            let left = self.left_of(patience, now());
            match receive(left) {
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
        let mut result = self.begin(work);
        loop {
            let last_end = *self.unfinished.last_end();
            match tokio::time::timeout(STALL, &mut result).await {
                Ok(outcome) => return outcome.ok(),
                Err(_) if *self.unfinished.last_end() == last_end => return None,
                Err(_) => {}
            }
        }
    }

    /// The work is done whether or not anyone waits for its result.
    pub(super) fn begin<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, result) = oneshot::channel();
        self.start(work, move |outcome| drop(sender.send(outcome)));
        result
    }

    /// The result of work that was [begun](Self::begin), unless the disk falls so far behind first.
    pub(super) async fn result<T>(
        &self,
        patience: Duration,
        mut result: oneshot::Receiver<T>,
    ) -> Option<T> {
        let oldest = || self.unfinished.times().front().copied();
        loop {
            let (before, left) = (oldest(), self.left_of(patience, Instant::now()));
            match tokio::time::timeout(left, &mut result).await {
                Ok(outcome) => return outcome.ok(),
                Err(_) if oldest() == before => return None,
                // That job has ended, and the disk is less far behind.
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

    /// How much longer until the disk is so far behind, if no job ends.
    fn left_of(&self, patience: Duration, now: Instant) -> Duration {
        let oldest = self.unfinished.times().front().copied();
        patience.saturating_sub(now - oldest.unwrap_or(now))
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
    let (waiter, start, step) = (Waiter::default(), Instant::now(), Duration::from_secs(1));
    // The first job ends after two steps. The second, which was given after one, never does.
    waiter.unfinished.times().extend([start, start + step]);
    let now = std::cell::Cell::new(start + step);
    let receive = |time| {
        now.set(now.get() + time);
        let has_ended = |given: &Instant| *given == start && now.get() >= start + 2 * step;
        waiter.unfinished.times().retain(|it| !has_ended(it));
        Err::<(), _>(RecvTimeoutError::Timeout)
    };
    assert_eq!(waiter.wait(4 * step, || now.get(), receive), None);
    assert_eq!(now.get(), start + 5 * step);
}

#[tokio::test(start_paused = true)]
async fn a_result_is_not_given_up_for_an_older_job_that_has_ended_meanwhile() {
    let (waiter, start, hour) = (Waiter::default(), Instant::now(), Duration::from_secs(3600));
    waiter.unfinished.times().extend([start, start + hour]);
    let (sender, result) = oneshot::channel();
    let disk = async {
        tokio::time::sleep(hour / 2).await;
        waiter.unfinished.times().pop_front();
        tokio::time::sleep(hour).await;
        let _given_up = sender.send(1);
    };
    assert_eq!(tokio::join!(waiter.result(hour, result), disk).0, Some(1));
}

#[test]
fn work_that_was_given_up_is_still_done_and_counts_as_behind_until_then() {
    let (waiter, (release, stall)) = (Waiter::spawn("slow").unwrap(), mpsc::channel::<()>());
    let patience = Duration::from_millis(1);
    assert_eq!(waiter.run(patience, move || stall.recv()), None);
    assert!(waiter.behind() >= Some(patience));
    drop(release);
    assert_eq!(waiter.run(Duration::MAX, || 1), Some(1));
    assert_eq!(waiter.behind(), None);
}

pub(super) type Job = Box<dyn FnOnce() + Send>;
