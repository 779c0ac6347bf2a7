//! One relay's agent within a host's.
//!
//! Each has a thread, because it reads and syncs its files as it goes. A key on a dead mount then stops only its own relay.

use std::convert::Infallible;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lanternway_format::{Network, Word};
use lanternway_net::Backoff;
use tokio::sync::oneshot;
use tracing::{error_span, info};

use crate::complaints::Complaints;
use crate::condition::{Condition, MAX_SILENCE};
use crate::shared::Shared;
use crate::{Outcome, RelayConfig, RelayError};

const FIRST_RETRY: Duration = Duration::from_secs(1);
/// The second thread, which looks up its names, is seldom needed.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(10);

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
        let thread = thread::Builder::new()
            .name(name.to_string())
            .spawn(move || {
                let _entered = span.enter();
                runtime.block_on(async {
                    tokio::select! {
                        never = job.keep_running() => match never {},
                        _ = stopped => {}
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
        let mut complaints = Complaints::new(self.network.schedule().length);
        loop {
            self.condition.note_life();
            let Err(error) = Box::pin(self.run()).await;
            let error = error.to_string();
            if complaints.is_due(&error) {
                tracing::error!("{error}");
            }
            let has_run = self.condition.notes().stopped.replace(error).is_none();
            if has_run {
                retry.reset();
            }
            tokio::time::sleep(retry.pause(1.0)).await;
        }
    }

    async fn run(&self) -> Result<Infallible, RelayError> {
        let relay = self.config.take_folder(self.network.clone(), true)?;
        let relay = relay.within(self.shared.clone(), self.condition.clone());
        let relay = self.config.choose_authority(relay).await?;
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
