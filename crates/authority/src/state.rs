//! What the authority's threads share.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use lanternway_format::{Body, Network, Signer};
use lanternway_server::Archive;
use tokio::sync::watch;

use crate::{
    Config,
    inbox::Inbox,
    judge::{History, Knowledge, Policy},
    prober::Findings,
    record::Record,
};

pub struct State {
    pub network: Arc<Network>,
    /// The newest signing key.
    pub signer: watch::Sender<Signer>,
    pub policy: watch::Sender<Arc<Policy>>,
    /// The body of the newest document.
    pub list: watch::Sender<Option<Arc<Body>>>,
    pub archive: OnceLock<Archive>,
    pub inbox: Arc<Inbox>,
    pub findings: Arc<Findings>,
    /// The judge's view, which shares `policy`, `list` and `findings`.
    pub knowledge: Arc<Knowledge>,
    record: Mutex<Record>,
}

impl State {
    pub fn new(network: Arc<Network>, signer: Signer, config: Config) -> Arc<Self> {
        let knowledge = Knowledge::new(network.clone(), config);
        Arc::new(Self {
            record: Mutex::new(Record::new(network.clone(), signer.identity)),
            network,
            signer: watch::Sender::new(signer),
            policy: knowledge.policy.clone(),
            list: knowledge.list.clone(),
            archive: OnceLock::new(),
            inbox: Arc::default(),
            findings: knowledge.findings.clone(),
            knowledge,
        })
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.knowledge.history()
    }

    /// The protocol waits for this lock, so copy what is needed and let go.
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no holder panics")
    }
}
