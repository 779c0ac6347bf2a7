//! One agent for all the relays of a host. It follows the list once, and keeps its relays in step with one file.

mod board;
mod config;
mod worker;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use lanternway_files::config::{FileError, MAX_TOML_BYTES, read_text};
use lanternway_files::create_private_dir;
use lanternway_format::{Network, Word};
use tokio::sync::mpsc;
use tracing::{error, info};

use self::board::Row;
pub use self::board::{Board, HostStatus};
pub use self::config::HostConfig;
use self::worker::{Alive, Job, Worker};
use crate::documents::Documents;
use crate::ports::Ports;
use crate::shared::Shared;
use crate::{Margin, RelayError};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The agent of all the relays in a [`HostConfig`].
pub struct Host {
    config: HostConfig,
    network: Arc<Network>,
    shared: Arc<Shared>,
    board: Arc<Board>,
    workers: BTreeMap<Word, Worker>,
}

impl Host {
    /// Fails only for what all relays need: the network file and the data folder. It needs a Tokio runtime.
    pub fn open(config: HostConfig) -> Result<Self, RelayError> {
        let network = Arc::new(lanternway_files::read_network(&config.network)?);
        lanternway_files::check_not_an_authoritys(&config.data_dir)?;
        create_private_dir(&config.data_dir)?;
        let documents = Arc::new(Documents::open(network.clone(), Some(config.documents()))?);
        Ok(Self {
            board: Arc::new(Board::new(documents.clone())),
            shared: Arc::new(Shared::new(documents, Ports::new())),
            config,
            network,
            workers: BTreeMap::new(),
        })
    }

    /// Where it says how its relays are doing.
    pub fn board(&self) -> Arc<Board> {
        self.board.clone()
    }

    /// Keeps every relay listed, and takes up each change to the file, until `stop` is ready. It then waits out
    /// each agent's [`Margin`].
    pub async fn run_until(mut self, stop: impl Future<Output = ()>) {
        let (shared, (alive, mut all_ended)) = (self.shared.clone(), mpsc::channel(1));
        tokio::select! {
            never = shared.run(async {}) => match never {},
            never = self.follow_file(alive) => match never {},
            () = stop => self.workers.clear(),
        }
        // One that hangs on a file never ends.
        let longest = self.network.schedule().skew() + 3 * POLL_INTERVAL;
        let _ = tokio::time::timeout(longest, all_ended.recv()).await;
    }

    async fn follow_file(&mut self, alive: Alive) -> Infallible {
        let (mut last_read, mut taken) = (None, None);
        loop {
            self.match_config(&alive);
            tokio::time::sleep(POLL_INTERVAL).await;
            let path = self.config.file.clone();
            let read = move || read_text(&path, MAX_TOML_BYTES).map_err(|error| error.cause);
            let read = tokio::task::spawn_blocking(read).await.ok();
            // Half a file may be a valid one with fewer relays, so two reads must agree.
            if read == last_read
                && read != taken
                && let Some(text) = &read
            {
                let fault = self.reload(text.clone()).err();
                let fault = fault.map(|it| format!("{it}; the relays run as before"));
                fault.iter().for_each(|fault| error!("{fault}"));
                self.board.lock().file_fault = fault;
                taken.clone_from(&read);
            }
            last_read = read;
        }
    }

    fn reload(&mut self, text: Result<String, String>) -> Result<(), FileError> {
        let old = &self.config;
        let new = HostConfig::parse(
            &old.file,
            &text.map_err(|it| FileError::new(&old.file, it))?,
        )?;
        if new.network != old.network || new.data_dir != old.data_dir || new.status != old.status {
            let cause = "a change to `network`, `data_dir` or `status` needs a restart";
            return Err(FileError::new(&old.file, cause));
        }
        self.config = new;
        Ok(())
    }

    /// Starts and stops agents until they are the file's. One whose section has gone wrong runs on as it was.
    fn match_config(&mut self, alive: &Alive) {
        let (wanted, rows) = (&self.config.relays, &mut self.board.lock().rows);
        for (name, _) in rows.extract_if(.., |name, _| !wanted.contains_key(name)) {
            info!("relay {name} is no longer in the file, so its agent stops");
            self.workers.remove(&name);
        }
        for (name, config) in wanted {
            let row: &mut Row = rows.entry(name.clone()).or_default();
            let is_current =
                |it: &Worker| config.as_ref().ok() == Some(&it.config) && !it.has_ended();
            let fault = match config {
                Ok(_) if self.workers.get(name).is_some_and(is_current) => None,
                Ok(config) => {
                    if self.workers.remove(name).is_some() {
                        info!("the agent of relay {name} starts anew");
                    }
                    row.condition = Default::default();
                    let job = Job {
                        config: config.clone(),
                        network: self.network.clone(),
                        shared: self.shared.clone(),
                        condition: row.condition.clone(),
                        margin: Margin::default(),
                        _alive: alive.clone(),
                    };
                    let started =
                        Worker::start(name, job).map(|it| self.workers.insert(name.clone(), it));
                    (started.err())
                        .map(|cause| format!("cannot start the agent of relay {name}: {cause}"))
                }
                Err(fault) => Some(fault.to_string()),
            };
            if let Some(fault) = fault.as_ref().filter(|_| fault != row.fault) {
                error!("{fault}");
            }
            (row.fault, row.has_agent) = (fault, self.workers.contains_key(name));
        }
    }
}
