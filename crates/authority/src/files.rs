//! Takes up changes to the operator's files, and saves the uptime history.
//!
//! A file that can't be read is named in the log and the status, and its last good content stays. Each file and
//! folder has an [errand] of its own, so that none waits for another's disk.

mod data;
mod errand;
mod history;
pub mod id_files;
mod keys;
mod network;
mod next_start;
mod orders;
mod room;
mod scanner;
mod version;
pub mod voids;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use lanternway_files::config::FileError;
use lanternway_format::{Body, Flags, Period};
use lanternway_judge::Policy;
use lanternway_monitor::NoPass;
use lanternway_monitor::record::{
    BAD_EXITS_FILES, BANDWIDTH_FILE, CONFIGURATION, EVIDENCE, HUNG_DATA, HUNG_KEYS, NETWORK_FILE,
    REJECT_FILES,
};
use tokio::sync::watch;
use tracing::{info, warn};

use self::{
    data::DataFolder,
    errand::{Errand, Reader},
    id_files::IdFiles,
    keys::KeyFolder,
    network::NetworkFile,
    orders::Orders,
    scanner::Scanner,
};
use crate::{Config, link::Links, state::State};

pub struct Files {
    state: Arc<State>,
    links: Arc<Links>,
    config_file: PathBuf,
    started_with: Arc<Config>,
    config_reader: Reader<Config>,
    reject_files: IdFiles,
    bad_exits_files: IdFiles,
    addresses: watch::Sender<next_start::Addresses>,
    network: Errand<NetworkFile>,
    scanner: Scanner,
    keys: Errand<(KeyFolder, Orders)>,
    data: Errand<DataFolder>,
    evidence: Errand<()>,
    next_start: Errand<()>,
    /// That of the list against which the sanctions were last checked.
    checked_period: Option<Period>,
    list: watch::Receiver<Option<Arc<Body>>>,
}

impl Files {
    /// Reads every file that answers, so that the first vote has it.
    pub fn open(state: Arc<State>, links: Arc<Links>, config_file: &Path) -> Self {
        let started_with = state.config.borrow().clone();
        if let Err(error) = state.network.check_all_reachable() {
            warn!("{}: {error}", started_with.network.display());
        }
        let keys = &started_with.keys;
        let orders = Orders::new(state.clone(), keys.clone());
        let mut files = Self {
            list: state.list.subscribe(),
            keys: Errand::new((KeyFolder::new(keys.clone()), orders)),
            network: Errand::new(NetworkFile::new(&started_with)),
            data: Errand::new(DataFolder::open(state.clone(), &started_with)),
            evidence: Errand::default(),
            next_start: Errand::default(),
            state,
            links,
            config_file: config_file.into(),
            config_reader: Reader::default(),
            reject_files: IdFiles::new(config_file, &started_with.data_dir),
            bad_exits_files: IdFiles::new(config_file, &started_with.data_dir),
            started_with,
            addresses: watch::Sender::default(),
            scanner: Scanner::default(),
            checked_period: None,
        };
        files.poll();
        files
    }

    pub async fn watch(mut self) {
        let interval = (self.state.network.schedule().length / 20).min(Duration::from_secs(1));
        let (running, state) = (Config::clone(&self.started_with), self.state.clone());
        let lookups = next_start::keep_addresses(running, state, self.addresses.clone());
        let polls = async {
            loop {
                tokio::time::sleep(interval).await;
                self.poll();
            }
        };
        tokio::join!(lookups, polls);
    }

    fn poll(&mut self) {
        self.poll_keys();
        self.poll_settings();
        let (running, state) = (self.started_with.clone(), self.state.clone());
        self.network.run(move |file| file.poll(&state));
        if let Err(hang) = self.network.check(&running.network) {
            self.state.record().note(NETWORK_FILE, Err::<(), _>(hang));
        }
        self.data.run(DataFolder::poll);
        (self.state.record()).note(HUNG_DATA, self.data.check(&running.data_dir));
        // It may be a volume of its own, and a save that hangs can't report itself.
        let votes = running.data_dir.join(lanternway_monitor::evidence::FOLDER);
        let looked_at = votes.clone();
        self.evidence.run(move |()| _ = looked_at.metadata());
        if let Err(hang) = self.evidence.check(&votes) {
            self.state.record().note(EVIDENCE, Err::<(), _>(hang));
        }

        let (state, file) = (self.state.clone(), self.config_file.clone());
        let (next, addresses) = (
            state.config.borrow().clone(),
            self.addresses.borrow().clone(),
        );
        self.next_start.run(move |()| {
            let start = next_start::check(&file, &running, &next, &addresses, &state);
            state.record().note_next_start(start);
        });
        if self.next_start.check(&self.config_file).is_err() {
            let cause = NoPass::not_checked("a look at one of its folders has not ended");
            self.state.record().note_next_start(Err(cause));
        }
    }

    fn poll_keys(&mut self) {
        let state = self.state.clone();
        self.keys.run(move |(folder, orders)| {
            folder.poll(&state);
            orders.poll();
        });
        (self.state.record()).note(HUNG_KEYS, self.keys.check(&self.started_with.keys));
    }

    fn poll_settings(&mut self) {
        let is_config_new = self.poll_config();
        let config = self.state.config.borrow().clone();
        let is_config_new = is_config_new
            | self.reject_files.poll(&config.reject_files)
            | self.bad_exits_files.poll(&config.bad_exits_files);
        (self.state.record()).note(REJECT_FILES, self.reject_files.check());
        (self.state.record()).note(BAD_EXITS_FILES, self.bad_exits_files.check());
        if is_config_new | self.poll_bandwidth(&config) {
            let mut policy = config.policy(self.scanner.measurements());
            self.reject_files.add_to(&mut policy.reject);
            self.bad_exits_files.add_to(&mut policy.bad_exits);
            let unread = &mut policy.partly_unread;
            unread.set(Flags::VALID, self.reject_files.is_partly_unread());
            unread.set(Flags::BAD_EXIT, self.bad_exits_files.is_partly_unread());
            self.state.policy.send_replace(Arc::new(policy));
        }
        let names = self.check_peer_names(&config);
        self.state.record().note("peer addresses", names);
        let period = self.list.borrow().as_ref().map(|list| list.period);
        // It reads every entry.
        if std::mem::replace(&mut self.checked_period, period) != period || is_config_new {
            let sanctions = self.check_sanctions(&self.state.policy.borrow());
            self.state.record().note("sanctions", sanctions);
        }
    }

    fn poll_config(&mut self) -> bool {
        let (reader, file) = (&mut self.config_reader, &self.config_file);
        let loaded = reader.read(file, Config::load);
        // A failed read is repeated, so no news of the file means that the last was good.
        let loaded = reader.check(file).and(loaded.transpose());
        if reader.is_running() && loaded.is_ok() {
            return false;
        }
        let Some(Some(config)) = self.state.record().note(CONFIGURATION, loaded) else {
            return false;
        };
        if config != **self.state.config.borrow() {
            info!("took up the changed configuration");
        }
        for name in config.foreign_params() {
            warn!(
                "this release reads no parameter `{name}`; it is voted for all the same, for other software"
            );
        }
        if self.started_with.needs_restart_for(&config) {
            warn!(
                "a changed folder, port or limit of the public port takes effect at the next start"
            );
        }
        self.links.set_addresses(config.peer_addresses.clone());
        self.state.config.send_replace(Arc::new(config));
        true
    }

    fn poll_bandwidth(&mut self, config: &Config) -> bool {
        let path = config.bandwidth_file.as_deref();
        let outcome = self.scanner.poll(path, self.state.clock.now());
        let outcome = outcome.and_then(|()| self.check_coverage(path));
        self.state.record().note(BANDWIDTH_FILE, outcome);
        let before = self.state.policy.borrow().measurements.clone();
        before.as_ref().map(Arc::as_ptr) != self.scanner.measurements().as_ref().map(Arc::as_ptr)
    }

    /// A scanner that is pointed at another network would cut every relay to the least weight.
    fn check_coverage(&self, path: Option<&Path>) -> Result<(), FileError> {
        let list = self.list.borrow().clone();
        let (Some(path), Some(file), Some(list)) = (path, self.scanner.measurements(), list) else {
            return Ok(());
        };
        let mut relays = list.relays().peekable();
        if relays.peek().is_none() || relays.any(|it| file.get(&it.profile.identity).is_some()) {
            return Ok(());
        }
        Err(FileError::new(
            path,
            "it measures none of the listed relays",
        ))
    }

    /// Only an alert, since the name may be that of a member whose hand-over is still to come.
    fn check_peer_names(&self, config: &Config) -> Result<(), FileError> {
        let (network, list) = (&self.state.network, self.list.borrow().clone());
        let handovers = list.iter().flat_map(|body| &body.handovers);
        let members = network.founders().members().iter();
        let members = members.chain(handovers.map(|handover| &handover.member));
        let known: Vec<_> = members.map(|member| member.name.as_str()).collect();
        let mut names = config.peer_addresses.keys();
        names
            .find(|name| !known.contains(&name.as_str()))
            .map_or(Ok(()), |name| {
                let known = known.join(", ");
                let cause =
                    format!("`peer_addresses` names {name}, but the authorities are {known}");
                Err(FileError::new(&self.config_file, cause))
            })
    }

    /// Only an alert, since it takes the list to tell an onion key from any other.
    fn check_sanctions(&self, policy: &Policy) -> Result<(), FileError> {
        let list = self.list.borrow().clone();
        let profiles = list.iter().flat_map(|body| &body.entries);
        (policy.check_sanctions(profiles.map(|entry| &entry.profile)))
            .map_err(|cause| FileError::new(&self.config_file, cause))
    }
}
