//! Takes up changes to the operator's files, and saves the uptime history.
//!
//! A file that can't be read is named in the log and the status, and its last good content stays.

mod history;
mod keys;
mod network;
mod next_start;
mod room;
mod scanner;
mod version;
pub mod voids;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use lanternway_files::{config::FileError, merge_order, order::Order};
use lanternway_format::{Body, MergeOrder, Period};
use lanternway_judge::Policy;
use lanternway_merge::plan_after;
use lanternway_monitor::record::{CONFIGURATION, ROOM};
use lanternway_protocol::Input;
use tokio::sync::watch;
use tracing::{info, warn};

use self::{
    history::HistoryFile, keys::KeyFolder, network::NetworkFile, scanner::Scanner,
    version::LastRead,
};
use crate::{Config, inbox::Source, link::Links, state::State};

pub struct Files {
    state: Arc<State>,
    links: Arc<Links>,
    config_file: PathBuf,
    started_with: Config,
    config_read: LastRead,
    /// The files of ids that the configuration names.
    id_files_read: BTreeMap<PathBuf, LastRead>,
    addresses: watch::Sender<next_start::Addresses>,
    network: NetworkFile,
    scanner: Scanner,
    keys: KeyFolder,
    history: HistoryFile,
    order_given: Option<MergeOrder>,
    /// That of the list against which the sanctions were last checked.
    checked_period: Option<Period>,
    list: watch::Receiver<Option<Arc<Body>>>,
}

impl Files {
    /// Reads the history and the bandwidth file, so that the first vote has them.
    pub fn open(state: Arc<State>, links: Arc<Links>, config_file: &Path) -> Self {
        let started_with = Config::clone(&state.config.borrow());
        if let Err(error) = state.network.check_all_reachable() {
            warn!("{}: {error}", started_with.network.display());
        }
        let mut files = Self {
            list: state.list.subscribe(),
            state,
            links,
            config_file: config_file.into(),
            keys: KeyFolder::new(started_with.keys.clone()),
            network: NetworkFile::new(&started_with),
            history: HistoryFile::new(&started_with.data_dir),
            started_with,
            config_read: LastRead::default(),
            id_files_read: BTreeMap::new(),
            addresses: watch::Sender::default(),
            scanner: Scanner::default(),
            checked_period: None,
            order_given: None,
        };
        files.poll();
        files
    }

    pub async fn watch(mut self) {
        let interval = (self.state.network.schedule().length / 20).min(Duration::from_secs(1));
        let (running, state) = (self.started_with.clone(), self.state.clone());
        let lookups = next_start::keep_addresses(running, state, self.addresses.clone());
        let polls = async {
            loop {
                tokio::time::sleep(interval).await;
                self.poll();
                self.save_history();
            }
        };
        tokio::join!(lookups, polls);
    }

    fn poll(&mut self) {
        if let Some(read) = self.history.read().transpose() {
            let stored = self.state.record().note("uptime history", read);
            if let Some(stored) = stored {
                *self.state.history() = stored;
            }
        }
        let is_config_new = self.poll_config();
        let config = self.state.config.borrow().clone();
        if is_config_new | self.poll_bandwidth(&config) {
            let policy = config.policy(self.scanner.measurements());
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
        self.network.poll(&self.state);
        let running = &self.started_with;
        let (file, addresses) = (&self.config_file, self.addresses.borrow().clone());
        let start = next_start::check(file, running, &config, &addresses, &self.state);
        self.state.record().note_next_start(start);
        let entries = self.list.borrow().as_ref().map_or(0, |it| it.entries.len());
        let identity = self.state.signer.borrow().identity;
        let runtime_dir = crate::store::runtime_dir(running, &identity);
        let room = room::check(&running.data_dir, &runtime_dir, entries);
        self.state.record().note(ROOM, room);
        self.keys.poll(&self.state);
        if Order::Found.take(&self.started_with.keys) {
            info!("its operator has told it that its seat has run on no other host");
            (self.state.inbox).push(Source::Local, vec![Input::Found], None);
        }
        if Order::GoOn.take(&self.started_with.keys) {
            warn!("its operator has told it to go on without any peers that it waits for");
            (self.state.inbox).push(Source::Local, vec![Input::GoOnWithoutPeers], None);
            self.state.told_to_go_on.cancel();
        }
        let order = self.poll_merge_order();
        self.state.record().note("merge order", order);
    }

    fn poll_config(&mut self) -> bool {
        let config = self.state.config.borrow().clone();
        for file in config.reject_files.iter().chain(&config.bad_exits_files) {
            let last_read = self.id_files_read.entry(file.clone()).or_default();
            // They are read with the configuration.
            if last_read.if_changed(file, |_| Ok::<_, ()>(())).is_some() {
                self.config_read = LastRead::default();
            }
        }
        let Some(loaded) = self.config_read.if_changed(&self.config_file, Config::load) else {
            return false;
        };
        let Some(config) = self.state.record().note(CONFIGURATION, loaded) else {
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
        self.state.record().note("bandwidth file", outcome);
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

    fn poll_merge_order(&mut self) -> Result<(), FileError> {
        let (path, network) = (
            merge_order::installed_path(&self.started_with.keys),
            &self.state.network,
        );
        if !path.exists() {
            if self.order_given.take().is_some() {
                info!("its merge order was deleted");
                (self.state.inbox).push(Source::Local, vec![Input::MergeOrder(None)], None);
            }
            return Ok(());
        }
        let order = merge_order::read(&path, network)?;
        let list = self.list.borrow().clone();
        let trust = self.state.record().trust.clone();
        let committee = (list.as_ref()).and_then(|list| trust.committee_at(list.epoch()));
        let committee = committee.unwrap_or(trust.committee());
        let approved = order.as_approved_by(committee, network.id());
        let plan = plan_after(list.as_deref());
        match (plan.allows(&approved, committee)).and(plan.check_return(order.version)) {
            Err(lanternway_format::OrderError::CarriedOut) => return Ok(()),
            // Without a document we can't tell yet, and each vote checks the order anew.
            Err(cause) if list.is_some() => return Err(FileError::new(&path, cause.to_string())),
            _ => {}
        }
        if list.is_some_and(|list| list.period >= order.until) {
            return Err(FileError::new(
                &path,
                "it lapsed and was not carried out; delete it",
            ));
        }
        if self.order_given.as_ref() != Some(&order) {
            info!(version = order.version, "took up a merge order");
            self.order_given = Some(order.clone());
            self.state
                .inbox
                .push(Source::Local, vec![Input::MergeOrder(Some(order))], None);
        }
        Ok(())
    }

    /// After a document rather than at the vote, when the round needs the disk.
    fn save_history(&mut self) {
        if !self.list.has_changed().unwrap_or(false) {
            return;
        }
        let Some(body) = self.list.borrow_and_update().clone() else {
            return;
        };
        let history = {
            let mut history = self.state.history();
            history.age_figures(|identity| body.entry(identity).is_some());
            history.clone()
        };
        let saved = self.history.save(&history);
        self.state.record().note("uptime history", saved);
    }
}
