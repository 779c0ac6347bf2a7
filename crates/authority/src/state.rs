//! What the authority's threads share.

use std::sync::{Arc, MutexGuard};

use lanternway_format::{Body, Introduction, Network, PublicKey, Signer};
use lanternway_judge::{History, Knowledge, Policy, prober::Findings};
use lanternway_monitor::{Observed, record::Record};
use lanternway_net::Clock;
use lanternway_protocol::Now;
use tokio::sync::watch;

use crate::{Config, inbox::Inbox};

pub struct State {
    pub network: Arc<Network>,
    pub clock: Clock,
    /// The latest [`Node::time`](lanternway_protocol::Node::time).
    pub told_time: watch::Sender<Option<Now>>,
    /// The newest signing key.
    pub signer: watch::Sender<Signer>,
    /// The last good content of the configuration file.
    pub config: watch::Sender<Arc<Config>>,
    pub policy: watch::Sender<Arc<Policy>>,
    /// The body of the newest document.
    pub list: watch::Sender<Option<Arc<Body>>>,
    pub inbox: Arc<Inbox>,
    pub findings: Arc<Findings>,
    /// The judge's view, which shares `policy`, `list` and `findings`.
    pub knowledge: Arc<Knowledge>,
    /// The monitor's view, which shares `signer` and `knowledge`.
    pub observed: Arc<Observed>,
}

impl State {
    pub fn new(network: Arc<Network>, signer: Signer, config: Config, clock: Clock) -> Arc<Self> {
        let knowledge = Knowledge::new(network.clone(), &signer.identity, config.policy(None));
        let signer = watch::Sender::new(signer);
        Arc::new(Self {
            observed: Observed::new(knowledge.clone(), signer.clone(), clock.clone()),
            network,
            clock,
            told_time: watch::Sender::default(),
            signer,
            config: watch::Sender::new(Arc::new(config)),
            policy: knowledge.policy.clone(),
            list: knowledge.list.clone(),
            inbox: Arc::default(),
            findings: knowledge.findings.clone(),
            knowledge,
        })
    }

    /// What tells a client whose file has its leaver's sealing key of its own.
    pub fn introduction(&self, sealing_key: PublicKey) -> Option<Introduction> {
        let (list, signer) = (self.list.borrow().clone()?, self.signer.borrow().clone());
        let period = self.network.schedule().period_at(self.clock.now());
        Introduction::new(&self.network, &list.handovers, &signer, sealing_key, period)
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.knowledge.history()
    }

    /// The protocol waits for this lock, so copy what is needed and let go.
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.observed.record()
    }
}
