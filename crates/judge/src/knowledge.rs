//! What opinions are formed from. Other threads keep it current.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
};

use lanternway_format::{Body, Flags, Network, Profile, PublicKey, admission::params::Rules};
use lanternway_merge::Settings;
use tokio::sync::watch;

use super::{History, Naming, Past, Policy, Thresholds};
use crate::prober::{Findings, Unlisted};

/// All that an authority knows of relays.
pub struct Knowledge {
    /// The network.
    pub network: Arc<Network>,
    /// Whether this authority is in the network file, and didn't come by a hand-over.
    pub is_founder: bool,
    /// What the operator says.
    pub policy: watch::Sender<Arc<Policy>>,
    /// The body of the newest document.
    pub list: watch::Sender<Option<Arc<Body>>>,
    /// What probes have found.
    pub findings: Arc<Findings>,
    /// The certified relays that the list lacks, which are probed too.
    pub unlisted: Arc<Unlisted>,
    /// The thresholds behind the latest vote, if this run has voted.
    pub thresholds: watch::Sender<Option<Thresholds>>,
    /// The settings in that vote.
    pub voted_settings: watch::Sender<Option<Settings>>,
    /// Why that vote gave an entry less weight than its age allows.
    pub held_back: watch::Sender<HashMap<PublicKey, &'static str>>,
    /// What this authority's port opens questions with.
    pub sealing_key: watch::Sender<Option<PublicKey>>,
    /// What it signs the log's checkpoints with.
    pub checkpoint_key: watch::Sender<Option<PublicKey>>,
    history: Mutex<History>,
}

impl Knowledge {
    /// For the authority with this identity, which knows no list yet.
    pub fn new(network: Arc<Network>, identity: &PublicKey, policy: Policy) -> Arc<Self> {
        Arc::new(Self {
            is_founder: network.founders().seat_of(identity).is_some(),
            network,
            policy: watch::Sender::new(Arc::new(policy)),
            list: watch::Sender::new(None),
            findings: Arc::default(),
            unlisted: Arc::default(),
            thresholds: watch::Sender::default(),
            voted_settings: watch::Sender::default(),
            held_back: watch::Sender::default(),
            sealing_key: watch::Sender::default(),
            checkpoint_key: watch::Sender::default(),
            history: Mutex::default(),
        })
    }

    /// The rules for the next document.
    pub fn rules(&self) -> Rules {
        Rules::after(&self.network, self.list.borrow().as_deref())
    }

    /// Why the operator's list for a sanction names the relay with this profile, if it does.
    pub fn naming(&self, sanction: Flags, profile: &Profile) -> Option<Naming> {
        let rules = self.rules();
        let past = Past::of(self.list.borrow().as_deref(), profile, &rules);
        past.naming(&self.policy.borrow(), sanction, profile)
    }

    /// The relays' uptimes and own figures.
    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("no holder panics")
    }
}
