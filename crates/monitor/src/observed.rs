//! All that the monitor sees of an authority.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use lanternway_format::{Body, Epoch, Member, Network, Period, PublicKey, Signer, Word};
use lanternway_judge::Knowledge;
use lanternway_net::Clock;
use lanternway_protocol::message::Report;
use lanternway_server::{Checkup, Finding};
use tokio::sync::{OwnedSemaphorePermit, watch};

use crate::record::Record;

/// What an authority knows. Its other threads keep this current.
pub struct Observed {
    pub(crate) network: Arc<Network>,
    pub(crate) clock: Clock,
    /// The newest signing key, for its certificate.
    pub(crate) signer: watch::Sender<Signer>,
    /// The body of the newest document.
    pub(crate) list: watch::Sender<Option<Arc<Body>>>,
    pub(crate) knowledge: Arc<Knowledge>,
    /// Set once the public port is open.
    pub checkup: OnceLock<Arc<Checkup>>,
    /// What one list gave, since it takes a pass over every relay.
    pub(crate) look_alikes: Mutex<(std::sync::Weak<Body>, Option<crate::Alert>)>,
    record: Mutex<Record>,
}

/// An authority's links to the others.
pub trait Peers: Send + Sync {
    /// Those to which it has a working link.
    fn linked(&self) -> Vec<PublicKey>;
    /// Whether more peers than can lie refuse its signing key as revoked.
    fn is_refused_as_revoked(&self) -> bool;
    /// Whether as many refuse it for a newer host of its seat.
    fn is_outranked(&self) -> bool;
    /// What each lane to each peer has carried.
    fn traffic(&self) -> Vec<PeerTraffic>;
    /// Sends a report to all, behind the protocol's writes. It holds `place` until the protocol has taken the report.
    fn tell(&self, report: Report, place: OwnedSemaphorePermit);
    /// Sends a report at once to those that it says are reached.
    fn tell_straight(&self, report: &Report);
}

/// Bytes on one lane, before TLS.
#[allow(missing_docs, reason = "the names say it all")]
pub struct PeerTraffic {
    pub peer: Word,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl Observed {
    /// For the authority with this judge and this key.
    pub fn new(
        knowledge: Arc<Knowledge>,
        signer: watch::Sender<Signer>,
        clock: Clock,
    ) -> Arc<Self> {
        let (network, identity) = (knowledge.network.clone(), signer.borrow().identity);
        Arc::new(Self {
            record: Mutex::new(Record::new(network.clone(), identity)),
            network,
            clock,
            signer,
            list: knowledge.list.clone(),
            knowledge,
            look_alikes: Mutex::default(),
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

    /// Whether the public port can be reached, and how much it serves.
    pub(crate) fn port_findings(&self) -> Vec<Finding> {
        let findings = |checkup: &Arc<Checkup>| [checkup.reach(), vec![checkup.served()]].concat();
        self.checkup.get().map_or_else(Vec::new, findings)
    }

    /// The protocol waits for this lock, so copy what is needed and let go.
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no holder panics")
    }
}
