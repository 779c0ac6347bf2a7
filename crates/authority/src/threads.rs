//! The authority's own threads. When any of them ends, all do.

use std::{io, thread::JoinHandle, time::Duration};

use lanternway_server::restarted;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

use crate::Error;

/// How long work that can wait is left to gather.
const NAP: Duration = Duration::from_millis(10);

pub struct Threads {
    stop: CancellationToken,
    running: Vec<JoinHandle<()>>,
}

impl Threads {
    pub fn new(stop: CancellationToken) -> Self {
        Self {
            stop,
            running: Vec::new(),
        }
    }

    pub fn spawn<T>(
        &mut self,
        name: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<()> {
        let stops_all = self.stop.clone().drop_guard();
        let thread = std::thread::Builder::new()
            .name(name.into())
            .spawn(move || {
                let _stops_all = stops_all;
                work();
            })?;
        self.running.push(thread);
        Ok(())
    }

    /// A thread for tasks that no other load may delay.
    pub fn runtime(&mut self, name: &str) -> io::Result<Handle> {
        self.start(name, Builder::new_current_thread())
    }

    /// A thread for many small tasks that can wait. It naps whenever it runs out of work, and then
    /// takes all that has come. Waking it for each packet would cost more than the work does.
    pub fn napping_runtime(&mut self, name: &str) -> io::Result<Handle> {
        let mut builder = Builder::new_current_thread();
        builder.on_thread_park(|| std::thread::sleep(NAP));
        self.start(name, builder)
    }

    fn start(&mut self, name: &str, mut builder: Builder) -> io::Result<Handle> {
        let runtime = builder.enable_all().build()?;
        let (handle, stop) = (runtime.handle().clone(), self.stop.clone());
        self.spawn(name, move || {
            runtime.block_on(stop.cancelled());
            runtime.shutdown_background();
        })?;
        Ok(handle)
    }

    /// Runs a task without which the authority must not go on.
    pub fn keep(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        let stops_all = self.stop.clone().drop_guard();
        runtime.spawn(async move {
            let _stops_all = stops_all;
            task.await;
        });
    }

    /// The same for one that reads what peers or strangers say. After a panic it starts again, or one of them
    /// could end all authorities.
    pub fn keep_restarted<F: Future<Output = ()> + Send>(
        &self,
        runtime: &Handle,
        name: &'static str,
        start: impl FnMut() -> F + Send + 'static,
    ) {
        self.keep(runtime, async move { restarted(name, start).await });
    }

    /// Waits for the threads, which frees the folders.
    pub async fn join(self) -> Result<(), Error> {
        let join_all = move || {
            let outcomes: Vec<_> = self.running.into_iter().map(JoinHandle::join).collect();
            outcomes.iter().all(Result::is_ok)
        };
        match tokio::task::spawn_blocking(join_all).await {
            Ok(true) => Ok(()),
            _ => Err(Error::Crashed),
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_task_that_reads_others_words_stops_no_thread_by_its_panic() {
    let (stop, (started, mut starts)) = (CancellationToken::new(), tokio::sync::mpsc::channel(2));
    let threads = Threads::new(stop.clone());
    threads.keep_restarted(&Handle::current(), "it", move || {
        started.try_send(()).unwrap();
        async { panic!("a bug") }
    });
    for _ in 0..2 {
        starts.recv().await.unwrap();
    }
    assert!(!stop.is_cancelled());
}
