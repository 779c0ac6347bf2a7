//! The library's thread, which has its runtime.
//!
//! A host's thread never enters the runtime. That takes thread-local values, which are gone in a
//! handler of `atexit` or a thread's destructor.

#![forbid(unsafe_code)]

use std::io;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Time for a write to finish. A name look-up that hangs is not waited for.
const CLOSING_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Worker {
    runtime: Handle,
    /// The thread ends when this is dropped.
    running: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Worker {
    pub fn start() -> io::Result<Self> {
        let (running, stopped) = oneshot::channel();
        let (started, runtime) = mpsc::channel();
        let work = move || {
            // The threads that this one starts inherit it.
            crate::signals::block_all();
            match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => {
                    let _ = started.send(Ok(runtime.handle().clone()));
                    let _ = runtime.block_on(stopped);
                    runtime.shutdown_timeout(CLOSING_TIME);
                }
                Err(error) => drop(started.send(Err(error))),
            }
        };
        let thread = std::thread::Builder::new().name("lanternway".into());
        let thread = thread.spawn(work)?;
        Ok(Self {
            runtime: runtime.recv().map_err(io::Error::other)??,
            running,
            thread,
        })
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }

    /// Blocks until `task` is done. It is given up, with `None`, after `limit` or if it panics.
    pub fn run<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
        limit: Duration,
    ) -> Option<T> {
        let (done, outcome) = mpsc::channel();
        let task = (self.runtime).spawn(async move { drop(done.send(task.await)) });
        let outcome = outcome.recv_timeout(limit).ok();
        task.abort();
        outcome
    }

    pub fn stop(self) {
        drop(self.running);
        let _ = self.thread.join();
    }
}
