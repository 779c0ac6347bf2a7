//! A client with a thread of its own, for hosts that run no Rust futures.

#[allow(unsafe_code, reason = "the standard library can't block signals")]
pub(crate) mod signals;
mod task;
mod worker;

use std::time::Duration;

use crate::{App, Failure, Options, Result};
pub use task::Task;
use worker::Worker;

/// The pause before a client that has panicked starts again.
const RESTART_PAUSE: Duration = Duration::from_secs(1);

/// An [`App`] that follows the list until it is dropped.
pub struct Session {
    /// The process that has the worker's thread.
    process: u32,
    /// It is taken only by the drop.
    running: Option<Running>,
}

struct Running {
    worker: Worker,
    app: App,
}

impl Session {
    /// Starts a client.
    pub fn open(options: Options) -> Result<Self> {
        // First, in case threads are scarce: the client's first save would take one, and can do without.
        let worker = Worker::start().map_err(|cause| Failure::Library(cause.to_string()))?;
        let app = App::open_with(options, |it| {
            it.threads(|work| signals::spawn_deaf(work).map(drop))
        })?;
        worker.spawn(follow(app.clone()));
        Ok(Self {
            process: std::process::id(),
            running: Some(Running { worker, app }),
        })
    }

    /// The client, for the calls that don't wait.
    pub fn app(&self) -> Result<&App> {
        Ok(&self.running()?.app)
    }

    /// Starts a call that waits, on the client's thread.
    pub fn start<T, F>(&self, call: impl FnOnce(App) -> F) -> Task<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        Task::new((self.running()).map(|it| it.worker.spawn(call(it.app.clone()))))
    }

    /// A fork has no thread to keep time or fetch lists, and may have copied a lock that it can never take.
    fn running(&self) -> Result<&Running> {
        let running = self.running.as_ref();
        (running.filter(|_| self.process == std::process::id())).ok_or_else(forked)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // A fork shares its sockets and their poller with the parent, which still needs them.
        if self.running().is_err() {
            std::mem::forget(self.running.take());
        }
    }
}

fn forked() -> Failure {
    Failure::Library("this client was opened before a fork; open another in this process".into())
}

/// Follows the list for good. A panic, as when the system refuses a thread, is reported and outlasted.
async fn follow(app: App) {
    loop {
        let Err(failure) = tokio::spawn(app.clone().follow()).await;
        app.news().error = Some(format!("the client failed, and starts again: {failure}"));
        tokio::time::sleep(RESTART_PAUSE).await;
    }
}
