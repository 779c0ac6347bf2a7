//! One relay's agent within a host's.
//!
//! Each has a thread, because it reads and syncs its files as it goes. A key on a dead mount then stops only its own relay.

use std::convert::Infallible;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lanternway_format::{Network, Word};
use lanternway_net::Backoff;
use tokio::sync::{mpsc, oneshot};
use tracing::{error_span, info};

use crate::condition::{Condition, MAX_SILENCE};
use crate::shared::Shared;
use crate::{Margin, Outcome, RelayConfig, RelayError};

const FIRST_RETRY: Duration = Duration::from_secs(1);
/// The second thread, which looks up its names and makes its proofs, is seldom needed.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(10);

/// Each agent holds one until it has ended.
pub(super) type Alive = mpsc::Sender<Infallible>;

/// Dropping it stops the agent, without waiting for that.
pub(super) struct Worker {
    pub config: RelayConfig,
    thread: JoinHandle<()>,
    _stop: oneshot::Sender<Infallible>,
}

pub(super) struct Job {
    pub config: RelayConfig,
    pub network: Arc<Network>,
    pub shared: Arc<Shared>,
    pub condition: Condition,
    pub margin: Margin,
    pub _alive: Alive,
}

impl Worker {
    pub fn start(name: &Word, job: Job) -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .thread_keep_alive(IDLE_THREAD_LIFE)
            .enable_all()
            .build()?;
        let ((_stop, stopped), config) = (oneshot::channel(), job.config.clone());
        let span = error_span!("relay", %name);
        let runtime = Unawaited(Some(runtime));
        job.condition.note_life();
        let thread = thread::Builder::new()
            .name(name.to_string())
            .spawn(move || {
                let _entered = span.enter();
                runtime.block_on(async {
                    tokio::select! {
                        never = job.keep_running() => match never {},
                        never = job.show_life() => match never {},
                        _ = stopped => job.margin.wait().await,
                    }
                });
            })?;
        Ok(Self {
            config,
            thread,
            _stop,
        })
    }

    /// Only a panic ends it unasked.
    pub fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }
}

/// A runtime that can be dropped anywhere, as it is in the host's own if no thread can be started.
struct Unawaited(Option<tokio::runtime::Runtime>);

impl Unawaited {
    fn block_on(&self, work: impl Future<Output = ()>) {
        self.0.as_ref().expect("not dropped").block_on(work);
    }
}

impl Drop for Unawaited {
    fn drop(&mut self) {
        self.0.take().expect("not dropped").shutdown_background();
    }
}

impl Job {
    /// Does what a supervisor does for a lone agent.
    async fn keep_running(&self) -> Infallible {
        let mut retry = Backoff::new(FIRST_RETRY, MAX_SILENCE / 2);
        loop {
            let Err(error) = Box::pin(self.run()).await;
            let error = error.to_string();
            let last = self.condition.notes().stopped.replace(error.clone());
            if last.as_ref() != Some(&error) {
                tracing::error!("{error}");
            }
            if last.is_none() {
                retry.reset();
            }
            tokio::time::sleep(retry.pause(1.0)).await;
        }
    }

    /// A file that hangs stops this too.
    async fn show_life(&self) -> Infallible {
        loop {
            self.condition.note_life();
            tokio::time::sleep(MAX_SILENCE / 4).await;
        }
    }

    async fn run(&self) -> Result<Infallible, RelayError> {
        let relay = self.config.take_folder(self.network.clone(), true)?;
        let relay = relay.within(self.shared.clone(), self.condition.clone());
        let relay = self
            .config
            .apply(relay.keeping(self.margin.clone()))
            .await?;
        let report = |it: Outcome| {
            info!(
                id = %it.identity.id(),
                authority = %it.authority,
                listed_from = it.listed_from.0,
                "the upload has a receipt, and is listed from {}",
                it.listed_at
            );
        };
        relay.stay_listed(&self.config.settings, report).await
    }
}
