//! One agent for all the relays of a host. It follows the list once, and keeps its relays in step with one file.

mod config;
mod status;
mod worker;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lanternway_files::config::{FileError, MAX_TOML_BYTES, read_text};
use lanternway_files::keyring::create_private_dir;
use lanternway_format::{Network, Word};
use tokio::net::TcpListener;
use tracing::{error, info};

pub use self::config::HostConfig;
use self::status::{Board, Row};
use self::worker::{Job, Worker};
use crate::RelayError;
use crate::documents::Documents;
use crate::ports::Ports;
use crate::shared::Shared;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The agent of all the relays in a [`HostConfig`].
pub struct Host {
    config: HostConfig,
    network: Arc<Network>,
    shared: Arc<Shared>,
    board: Arc<Board>,
    status: Option<TcpListener>,
    workers: BTreeMap<Word, Worker>,
}

impl Host {
    /// Fails only for what all relays need: the network file, the data folder and the status port.
    pub async fn open(config: HostConfig) -> Result<Self, RelayError> {
        let network = Arc::new(lanternway_files::read_network(&config.network)?);
        let status = match &config.status {
            Some(address) => Some(status::bind(address).await.map_err(|cause| {
                FileError::new(
                    &config.file,
                    format!("cannot serve `status` on {address}: {cause}"),
                )
            })?),
            None => None,
        };
        create_private_dir(&config.data_dir)?;
        let documents = Arc::new(Documents::open(network.clone(), Some(config.documents()))?);
        Ok(Self {
            board: Arc::new(Board::new(documents.clone())),
            shared: Arc::new(Shared::new(documents, Ports::new())),
            config,
            network,
            status,
            workers: BTreeMap::new(),
        })
    }

    /// Where health and metrics are served.
    pub fn status_address(&self) -> Option<SocketAddr> {
        self.status.as_ref()?.local_addr().ok()
    }

    /// Keeps every relay listed, and takes up each change to the file. Dropping the future stops them all.
    pub async fn run(mut self) -> Infallible {
        let shared = self.shared.clone();
        tokio::select! {
            never = shared.run() => never,
            never = status::serve(self.status.take(), self.board.clone()) => never,
            never = self.follow_file() => never,
        }
    }

    async fn follow_file(&mut self) -> Infallible {
        let (mut last_read, mut taken) = (None, None);
        loop {
            self.match_config();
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
    fn match_config(&mut self) {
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
