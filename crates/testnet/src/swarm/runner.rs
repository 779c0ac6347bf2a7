//! A population that lives on a test network, and resumes from a folder.

use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use crate::Ports;
use lanternway_announce::NoReceipt;
use lanternway_files::config::{self, FileError};
use lanternway_format::{Height, Network, Trust};
use lanternway_net::system_time;
use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::{Addressing, Churn, Population, Responder, Scanner, Uploader};

const FORMAT: u32 = 1;
const MAX_OPEN_UPLOADS: usize = 768;
/// Longer than an origin tries for a receipt, so that a busy machine gets no upload twice.
const PATIENCE: Duration = Duration::from_secs(11);
/// Resuming replays every period, so a file can't ask for more: twenty years of minutes.
const MAX_HEIGHT: Height = Height(10_000_000);

/// Simulated relays on loopback, with real keys, uploads and probe answers.
pub struct Swarm {
    network: Arc<Network>,
    state_file: PathBuf,
    bandwidth_files: Vec<PathBuf>,
    state: State,
    population: Population,
    responder: Responder,
    uploader: Arc<Uploader>,
    progress: Progress,
    _ports: Ports,
}

/// With the seed, this is enough to make the population again.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct State {
    format: u32,
    relays: usize,
    height: Height,
    /// How often it has been resumed.
    starts: u32,
}

/// How many relays have a receipt for their first upload since the start. Clones share the count.
#[derive(Clone, Debug)]
pub struct Progress {
    acknowledged: Arc<AtomicUsize>,
    total: usize,
}

impl Progress {
    /// Those that have.
    pub fn acknowledged(&self) -> usize {
        self.acknowledged.load(Ordering::Relaxed)
    }

    /// Those that were running at the start.
    pub fn total(&self) -> usize {
        self.total
    }
}

/// Why a swarm can't run.
#[derive(Debug, thiserror::Error)]
pub enum SwarmError {
    /// Its folder, or a bandwidth file, can't be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// It has no port.
    #[error(transparent)]
    Listen(#[from] io::Error),
}

impl Swarm {
    /// Starts to answer probes for the relays kept in `dir`, or for `relays` new ones.
    /// Writes `bandwidth_files`, one for each authority by seat, now and in each period.
    /// Must be called within a Tokio runtime.
    pub fn open(
        dir: &Path,
        network: Arc<Network>,
        relays: usize,
        bandwidth_files: Vec<PathBuf>,
    ) -> Result<Self, SwarmError> {
        lanternway_files::create_dir(dir).map_err(|error| FileError::new(dir, error))?;
        let seed = config::read_or_create_key(&dir.join("seed.key"))?.expose_seed();
        let state_file = dir.join("swarm.toml");
        let mut state = State {
            format: FORMAT,
            relays,
            height: Height::FIRST,
            starts: 0,
        };
        if state_file.exists() {
            state = config::read_toml(&state_file)?;
            state.starts = state.starts.saturating_add(1);
        }
        if state.format != FORMAT
            || state.height > MAX_HEIGHT
            || state.relays > lanternway_format::MAX_ENTRIES
        {
            let cause = format!(
                "not a swarm of format {FORMAT} with a number of relays that a list can hold"
            );
            return Err(FileError::new(&state_file, cause).into());
        }
        let mut claims = Ports::default();
        let ports =
            (0..Addressing::PORTS.min(state.relays.max(1))).map(|_| Ok(claims.free()?.port()));
        let addressing = Addressing {
            hosts: Vec::new(),
            ports: ports.collect::<io::Result<_>>()?,
        };
        let responder = Responder::bind(&network, &addressing)?;
        let mut population = Population::new(state.relays, seed, addressing);
        while population.height() < state.height {
            population.step(&Churn::default());
        }
        let total = population
            .relays()
            .iter()
            .filter(|relay| relay.is_up())
            .count();
        let mut swarm = Self {
            bandwidth_files,
            uploader: Arc::new(Uploader::new(
                Trust::new(network.clone()),
                MAX_OPEN_UPLOADS,
                PATIENCE,
            )),
            progress: Progress {
                acknowledged: Arc::default(),
                total,
            },
            network,
            state_file,
            state,
            population,
            responder,
            _ports: claims,
        };
        swarm.publish()?;
        Ok(swarm)
    }

    /// A handle that follows [`run`](Self::run).
    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// Uploads every relay, then lives an hour of Tor's churn in each period.
    pub async fn run(mut self) -> Result<Infallible, SwarmError> {
        let schedule = *self.network.schedule();
        // An earlier run may have signed this very second.
        let wait = Duration::from_secs(self.state.starts.min(1).into());
        let mut uploads = JoinSet::new();
        for index in 0..self.population.relays().len() {
            if self.population.relays()[index].is_up() {
                uploads.spawn(self.upload(index, wait, Some(self.progress())));
            }
        }
        loop {
            let now = system_time();
            let next_top = schedule.valid_until(schedule.period_at(now));
            tokio::time::sleep(next_top.since(now) + Duration::from_millis(1)).await;
            while uploads.try_join_next().is_some() {}
            let changed = self.population.step(&Churn::default());
            self.publish()?;
            for index in changed {
                let wait = schedule.length.mul_f64(rand::rng().random());
                uploads.spawn(self.upload(index, wait, None));
            }
        }
    }

    /// Makes the population as it now is known to the disk, the probers and the scanners.
    fn publish(&mut self) -> Result<(), FileError> {
        self.state.height = self.population.height();
        let state = toml::to_string(&self.state).expect("plain numbers");
        config::write_atomically(&self.state_file, state.as_bytes())?;
        self.responder.update(self.population.relays(), 0.0);
        for (member, path) in self
            .network
            .founders()
            .members()
            .iter()
            .zip(&self.bandwidth_files)
        {
            let scanner = Scanner {
                authority: member.name.to_string(),
                noise: Scanner::NOISE,
            };
            config::write_atomically(
                path,
                scanner
                    .file(self.population.listed(), system_time())
                    .as_bytes(),
            )?;
        }
        Ok(())
    }

    fn upload(
        &self,
        index: usize,
        wait: Duration,
        progress: Option<Progress>,
    ) -> impl Future<Output = ()> + use<> {
        let relay = self.population.relays()[index].clone();
        let (network, uploader) = (self.network.clone(), self.uploader.clone());
        async move {
            tokio::time::sleep(wait).await;
            let descriptor = relay.unsigned(&network, system_time());
            let failed =
                |failure: &NoReceipt| tracing::debug!(relay = %relay.profile.nickname, "{failure}");
            if let Some(signed) = uploader.sign(descriptor, &relay.key, failed).await
                && uploader.deliver(&signed, index, failed).await.is_some()
                && let Some(progress) = progress
            {
                progress.acknowledged.fetch_add(1, Ordering::Relaxed);
            }
        }
    }
}
