//! Other cores, which take over a server's key agreements and sends when one can't keep up.
//!
//! One thread still reads the port and keeps the line, so the order of turns is the same on any
//! number of cores. It does a job itself whenever the workers have enough, so no queue forms here.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use rayon_core::{ThreadPool, ThreadPoolBuilder};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;

/// Waking a worker costs about as much as a job does. So jobs are handed over only while the
/// process uses more than this much of a core, which one that is held to a share of a core doesn't.
const BUSY_CORES: f64 = 0.75;
/// That is judged over this time, which is less than an unproved question may wait.
const WINDOW: Duration = Duration::from_millis(20);
/// About a millisecond of work.
const JOBS_PER_WORKER: usize = 32;

pub(super) struct Workers {
    count: usize,
    /// Started when they are first needed. It holds nothing if the system refused the threads.
    pool: OnceLock<Option<ThreadPool>>,
    unfinished: Arc<AtomicUsize>,
    load: Mutex<Load>,
}

/// How busy the process was in the last window.
struct Load {
    since: Instant,
    used_before: Duration,
    is_busy: bool,
}

impl Workers {
    /// So many beside the caller's own thread.
    pub(super) fn new(count: usize) -> Self {
        Self {
            count,
            pool: OnceLock::new(),
            unfinished: Arc::default(),
            load: Mutex::new(Load {
                since: Instant::now(),
                used_before: process_time(),
                is_busy: false,
            }),
        }
    }

    /// Does `job` at once, or has a worker do it. Two jobs may end in either order.
    pub(super) fn start(&self, job: impl FnOnce() + Send + 'static) {
        match self.with_room() {
            Some(pool) => self.hand_over(pool, job),
            None => job(),
        }
    }

    /// The same, and gives its result.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(pool) = self.with_room() else {
            return job();
        };
        let (done, result) = oneshot::channel();
        self.hand_over(pool, || drop(done.send(job())));
        result.await.expect("a worker finishes its job")
    }

    fn hand_over(&self, pool: &ThreadPool, job: impl FnOnce() + Send + 'static) {
        let unfinished = self.unfinished.clone();
        unfinished.fetch_add(1, Relaxed);
        pool.spawn(move || {
            // Rayon would abort the process. The panic is printed, and ends the job's caller if it waits.
            crate::restart::contained(job);
            unfinished.fetch_sub(1, Relaxed);
        });
    }

    /// The workers, if they are needed and can take another job.
    fn with_room(&self) -> Option<&ThreadPool> {
        if self.unfinished.load(Relaxed) >= self.count * JOBS_PER_WORKER {
            return None;
        }
        let mut load = self.load.lock().expect("no panic under the lock");
        if !load.is_busy(Instant::now(), process_time) {
            return None;
        }
        let start = || {
            let threads = ThreadPoolBuilder::new().num_threads(self.count);
            let pool = threads.thread_name(|_| "worker".into()).build();
            pool.inspect_err(|cause| tracing::warn!("serving on one core only: {cause}"))
                .ok()
        };
        self.pool.get_or_init(start).as_ref()
    }
}

impl Load {
    fn is_busy(&mut self, now: Instant, used: impl FnOnce() -> Duration) -> bool {
        let elapsed = now - self.since;
        if elapsed >= WINDOW {
            let used = used();
            self.is_busy = used > self.used_before + elapsed.mul_f64(BUSY_CORES);
            (self.since, self.used_before) = (now, used);
        }
        self.is_busy
    }
}

fn process_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::sync::{RwLock, mpsc};
    use std::thread;

    use super::*;

    /// Their window doesn't end during a test.
    fn workers(count: usize, is_busy: bool) -> Workers {
        let mut workers = Workers::new(count);
        let load = workers.load.get_mut().unwrap();
        (load.since, load.is_busy) = (load.since + Duration::from_hours(1), is_busy);
        workers
    }

    #[tokio::test]
    async fn only_a_busy_server_that_has_other_cores_starts_threads_and_uses_them() {
        for (count, is_busy, is_shared) in [(3, true, true), (3, false, false), (0, true, false)] {
            let workers = workers(count, is_busy);
            let doer = workers.run(|| thread::current().id()).await;
            assert_eq!(doer != thread::current().id(), is_shared);
            assert_eq!(workers.pool.get().is_some(), is_shared);
        }
    }

    #[tokio::test]
    async fn a_job_that_panics_on_a_worker_ends_only_its_caller_and_keeps_no_place() {
        let workers = Arc::new(workers(1, true));
        for _ in 0..=JOBS_PER_WORKER {
            let workers = workers.clone();
            let caller = tokio::spawn(async move { workers.run(|| panic!("a job")).await });
            assert!(caller.await.is_err());
        }
        let doer = workers.run(|| thread::current().id()).await;
        assert_ne!(doer, thread::current().id());
    }

    #[test]
    fn the_caller_does_what_stalled_workers_have_no_room_for_and_no_job_is_lost() {
        let (workers, gate) = (workers(2, true), Arc::new(RwLock::new(())));
        let (closed, (done, doers)) = (gate.write().unwrap(), mpsc::channel());
        for _ in 0..2 * JOBS_PER_WORKER {
            let (gate, done) = (gate.clone(), done.clone());
            workers.start(move || {
                drop(gate.read());
                done.send(thread::current().id()).unwrap();
            });
        }
        workers.start(move || done.send(thread::current().id()).unwrap());
        assert_eq!(doers.try_recv(), Ok(thread::current().id()));
        drop(closed);
        assert_eq!(doers.iter().count(), 2 * JOBS_PER_WORKER);
    }

    #[test]
    fn a_process_is_busy_while_it_fills_a_core_and_not_while_it_fills_half_of_one() {
        let mut load = Workers::new(0).load.into_inner().unwrap();
        for (cores, is_busy) in [(0.5, false), (1.0, true), (3.0, true), (0.5, false)] {
            let (now, used) = (
                load.since + WINDOW,
                load.used_before + WINDOW.mul_f64(cores),
            );
            assert_eq!(load.is_busy(now, || used), is_busy);
        }
    }
}
