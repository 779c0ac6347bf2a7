//! What the authority's threads share.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use lanternway_format::{Body, Epoch, Introduction, Member, Network, Period, PublicKey, Signer};
use lanternway_net::Clock;
use lanternway_server::{Checkup, Finding};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::{
    Config,
    inbox::Inbox,
    judge::{History, Knowledge, Policy},
    prober::Findings,
    record::Record,
};

pub struct State {
    pub network: Arc<Network>,
    pub clock: Clock,
    /// The newest signing key.
    pub signer: watch::Sender<Signer>,
    pub policy: watch::Sender<Arc<Policy>>,
    /// The body of the newest document.
    pub list: watch::Sender<Option<Arc<Body>>>,
    pub told_to_go_on: CancellationToken,
    pub inbox: Arc<Inbox>,
    pub findings: Arc<Findings>,
    /// The judge's view, which shares `policy`, `list` and `findings`.
    pub knowledge: Arc<Knowledge>,
    /// Set once the public port is open.
    pub checkup: OnceLock<Arc<Checkup>>,
    record: Mutex<Record>,
}

impl State {
    pub fn new(network: Arc<Network>, signer: Signer, config: Config, clock: Clock) -> Arc<Self> {
        let knowledge = Knowledge::new(network.clone(), &signer.identity, config);
        Arc::new(Self {
            record: Mutex::new(Record::new(network.clone(), signer.identity)),
            network,
            clock,
            signer: watch::Sender::new(signer),
            policy: knowledge.policy.clone(),
            list: knowledge.list.clone(),
            told_to_go_on: CancellationToken::new(),
            inbox: Arc::default(),
            findings: knowledge.findings.clone(),
            knowledge,
            checkup: OnceLock::new(),
        })
    }

    /// The period of the newest document, or zero.
    pub fn newest_period(&self) -> Period {
        self.list
            .borrow()
            .as_ref()
            .map_or(Period(0), |list| list.period)
    }

    /// Its own entry, as [`member`](Self::member) finds it.
    pub fn own_member(&self) -> Option<Member> {
        let identity = self.record().identity;
        self.member(identity)
    }

    /// An authority's entry in the committee of the newest document, or else in the one that it is to join. A
    /// pending hand-over of its seat may be years off.
    pub fn member(&self, identity: PublicKey) -> Option<Member> {
        let epoch = self.list.borrow().as_ref().map(|list| list.epoch());
        let record = self.record();
        let signing = record.trust.committee_at(epoch.unwrap_or(Epoch::FOUNDING));
        let committees = signing.into_iter().chain([record.trust.committee()]);
        let mut members = committees.flat_map(|committee| committee.members());
        members.find(|it| it.identity == identity).cloned()
    }

    /// What tells a client whose file has its leaver's sealing key of its own.
    pub fn introduction(&self, sealing_key: PublicKey) -> Option<Introduction> {
        let (list, signer) = (self.list.borrow().clone()?, self.signer.borrow().clone());
        let period = self.network.schedule().period_at(self.clock.now());
        Introduction::new(&self.network, &list.handovers, &signer, sealing_key, period)
    }

    /// Whether the public port can be reached, and how much it serves.
    pub fn port_findings(&self) -> Vec<Finding> {
        let findings = |checkup: &Arc<Checkup>| [checkup.reach(), vec![checkup.served()]].concat();
        self.checkup.get().map_or_else(Vec::new, findings)
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.knowledge.history()
    }

    /// The protocol waits for this lock, so copy what is needed and let go.
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no holder panics")
    }
}
