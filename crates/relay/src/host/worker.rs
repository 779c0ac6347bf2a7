//! One relay's agent within a host's.
//!
//! Each has a thread, because it reads and syncs its files as it goes. A key on a dead mount then stops only its own relay.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lanternway_format::{Network, Word};
use tokio::sync::{mpsc, oneshot, watch};
use tracing::{error_span, info};

use super::starts::Start;
use crate::condition::{Condition, MAX_SILENCE};
use crate::relay::{Berth, retries};
use crate::shared::Shared;
use crate::{Margin, Outcome, Relay, RelayConfig, RelayError};

/// The second thread, which looks up its names and makes its proofs, is seldom needed.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(10);

/// Each agent holds one until it has ended.
pub(super) type Alive = mpsc::Sender<Infallible>;

/// Dropping it stops the agent, without waiting for that.
pub(super) struct Worker {
    /// There is none for a section that has been faulty from the start. It only keeps its relay's place.
    config: Option<watch::Sender<RelayConfig>>,
    thread: JoinHandle<()>,
    _stop: oneshot::Sender<Infallible>,
}

pub(super) struct Job {
    pub dir: PathBuf,
    pub network: Arc<Network>,
    pub shared: Arc<Shared>,
    pub berth: Arc<Berth>,
    pub condition: Condition,
    pub start: Start,
    pub margin: Margin,
    pub _alive: Alive,
}

impl Worker {
    pub fn start(name: &Word, job: Job, config: Option<&RelayConfig>) -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .thread_keep_alive(IDLE_THREAD_LIFE)
            .enable_all()
            .build()?;
        let ((_stop, stopped), config) =
            (oneshot::channel(), config.cloned().map(watch::Sender::new));
        let configs = config.as_ref().map(|it| it.subscribe());
        let span = error_span!("relay", %name);
        let runtime = Unawaited(Some(runtime));
        job.condition.note_life();
        let thread = thread::Builder::new()
            .name(name.to_string())
            .spawn(move || {
                let _entered = span.enter();
                runtime.block_on(async {
                    tokio::select! {
                        never = job.keep_running(configs) => match never {},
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

    /// Whether it can go on with this section, or with a faulty one. Another folder or key file must be opened anew.
    pub fn can_take(&self, new: Option<&RelayConfig>) -> bool {
        let is_same_relay = |new: &RelayConfig| {
            let own = self.config.as_ref().map(|it| it.borrow());
            own.is_some_and(|it| (&it.dir, &it.identity_key) == (&new.dir, &new.identity_key))
        };
        // Only a panic ends it unasked.
        !self.thread.is_finished() && new.is_none_or(is_same_relay)
    }

    /// Hands its agent this section, and says whether that is news.
    pub fn take(&self, new: &RelayConfig) -> bool {
        let old = self.config.as_ref().filter(|it| *it.borrow() != *new);
        old.map(|it| it.send_replace(new.clone())).is_some()
    }

    pub fn has_agent(&self) -> bool {
        self.config.is_some()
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
    /// Tries to start the relay until it runs, as a supervisor does for a lone agent.
    async fn keep_running(&self, configs: Option<watch::Receiver<RelayConfig>>) -> Infallible {
        let config = configs.as_ref().map(|it| it.borrow().clone());
        self.berth.reserve(&self.dir, config.as_ref());
        let Some(mut configs) = configs else {
            return std::future::pending().await;
        };
        let mut retry = retries();
        loop {
            configs.mark_unchanged();
            let Err(error) = Box::pin(self.run(configs.clone())).await;
            let error = error.to_string();
            let last = self.condition.notes().stopped.replace(error.clone());
            if last.as_ref() != Some(&error) {
                tracing::error!("{error}");
            }
            if last.is_none() {
                retry.reset();
            }
            tokio::select! {
                () = tokio::time::sleep(retry.pause(1.0)) => {}
                Ok(()) = configs.changed() => {}
            }
        }
    }

    /// A file that hangs stops this too.
    async fn show_life(&self) -> Infallible {
        loop {
            self.condition.note_life();
            tokio::time::sleep(MAX_SILENCE / 4).await;
        }
    }

    async fn run(&self, configs: watch::Receiver<RelayConfig>) -> Result<Infallible, RelayError> {
        self.berth.place.await_turn().await?;
        let key = configs.borrow().identity_key.clone();
        let relay = Relay::open(self.network.clone(), &self.dir, key.as_deref(), true)?;
        let command = self.start.command(relay.id());
        let relay = relay
            .at(self.berth.clone())
            .within(self.shared.clone(), self.condition.clone(), command)
            .keeping(self.margin.clone());
        let report = |it: Outcome| {
            info!(
                id = %it.identity.id(),
                authority = %it.authority,
                listed_from = it.listed_from.0,
                "the upload has a receipt, and is listed from {}",
                it.listed_at
            );
        };
        relay.stay_listed_by(configs, report).await
    }
}
