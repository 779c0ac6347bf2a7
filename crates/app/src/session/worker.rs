//! The library's thread, which has its runtime.
//!
//! A host's thread never enters the runtime. That takes thread-local values, which are gone in a
//! handler of `atexit` or a thread's destructor.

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
    running: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    pub fn start() -> io::Result<Self> {
        let (running, stopped) = oneshot::channel();
        let (started, runtime) = mpsc::channel();
        let work = move || match Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => {
                let _ = started.send(Ok(runtime.handle().clone()));
                let _ = runtime.block_on(stopped);
                runtime.shutdown_timeout(CLOSING_TIME);
            }
            Err(error) => drop(started.send(Err(error))),
        };
        let thread = super::signals::spawn_deaf(work)?;
        Ok(Self {
            runtime: runtime.recv().map_err(io::Error::other)??,
            running: Some(running),
            thread: Some(thread),
        })
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        self.runtime.spawn(task)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.running = None;
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}
