//! One agent for all the relays of a host. It follows the list once, and keeps its relays in step with one file.

mod board;
mod check;
mod config;
mod starts;
mod worker;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use lanternway_files::config::{FileError, MAX_TOML_BYTES, read_text};
use lanternway_files::create_private_dir;
use lanternway_format::{Network, Word};
use tokio::sync::mpsc;
use tokio::task::yield_now;
use tracing::{error, info};

pub use self::board::{Board, HostStatus};
pub use self::check::Findings;
pub use self::config::HostConfig;
use self::starts::{Earlier, Start};
use self::worker::{Alive, Job, Worker};
use crate::claims::Claims;
use crate::condition::Condition;
use crate::documents::Documents;
use crate::family::Neighbours;
use crate::relay::Berth;
use crate::shared::Shared;
use crate::{Margin, RelayError};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The agent of all the relays in a [`HostConfig`].
pub struct Host {
    config: HostConfig,
    network: Arc<Network>,
    shared: Arc<Shared>,
    claims: Claims,
    neighbours: Neighbours,
    board: Arc<Board>,
    workers: BTreeMap<Word, Worker>,
    starts: BTreeMap<Word, Start>,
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
            shared: Arc::new(Shared::new(documents)),
            claims: Claims::default(),
            neighbours: Neighbours::default(),
            config,
            network,
            workers: BTreeMap::new(),
            starts: BTreeMap::new(),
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
        self.neighbours
            .folders
            .send_replace(self.config.family_keys());
        loop {
            self.match_config(&alive).await;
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
        self.neighbours.folders.send_replace(new.family_keys());
        self.config = new;
        Ok(())
    }

    /// Starts, changes and stops agents until they are the file's. One whose section has gone wrong runs on as it was.
    ///
    /// This task also answers probes, so it gives way after each relay.
    async fn match_config(&mut self, alive: &Alive) {
        let wanted = &self.config.relays;
        for (name, _) in (self.board.lock().rows).extract_if(.., |it, _| !wanted.contains_key(it)) {
            info!("relay {name} is no longer in the file, so its agent stops");
            self.workers.remove(&name);
        }
        // Every newcomer has its place before the first can take an address.
        let mut berths = BTreeMap::new();
        for (name, dir) in &self.config.folders {
            let config = wanted.get(name).and_then(|it| it.as_ref().ok());
            if !self.workers.get(name).is_some_and(|it| it.can_take(config)) {
                let berth = Berth {
                    place: self.claims.place(dir),
                    neighbours: self.neighbours.clone(),
                };
                berths.insert(name, (dir.clone(), Arc::new(berth)));
            }
        }
        let goes_on = |name: &Word| wanted.contains_key(name) && !berths.contains_key(name);
        let period = self.network.schedule().length;
        let earlier =
            (!berths.is_empty()).then(|| Earlier::of(self.starts.clone(), goes_on, period));
        self.starts.retain(|name, _| wanted.contains_key(name));
        for (name, config) in wanted {
            let (mut fault, mut condition) = (config.as_ref().err().map(|it| it.to_string()), None);
            let config = config.as_ref().ok();
            if let Some(((dir, berth), earlier)) = berths.remove(name).zip(earlier.as_ref()) {
                if self.workers.remove(name).is_some_and(|it| it.has_agent()) {
                    info!("the agent of relay {name} starts anew");
                }
                let start = earlier.start(name, &dir);
                self.starts.insert(name.clone(), start.clone());
                let job = Job {
                    dir,
                    network: self.network.clone(),
                    shared: self.shared.clone(),
                    berth,
                    condition: condition.insert(Condition::default()).clone(),
                    start,
                    margin: Margin::default(),
                    _alive: alive.clone(),
                };
                match Worker::start(name, job, config) {
                    Ok(worker) => drop(self.workers.insert(name.clone(), worker)),
                    Err(cause) => {
                        fault = Some(format!("cannot start the agent of relay {name}: {cause}"));
                    }
                }
            }
            let worker = self.workers.get(name);
            let has_changed = worker.zip(config).is_some_and(|(it, new)| it.take(new));
            let is_new = condition.is_some();
            let has_agent = worker.is_some_and(Worker::has_agent);
            self.board.note(name, condition, has_agent, fault);
            if is_new || has_changed {
                yield_now().await;
            }
        }
    }
}
