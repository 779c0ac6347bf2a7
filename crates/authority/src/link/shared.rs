//! What the tasks that dial and the tasks that listen have in common.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64},
    },
    time::Duration,
};

use lanternway_format::{PublicKey, Word};
use lanternway_protocol::{Lane, link::Outbox};
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::Instant,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::sync::DropGuard;

use super::{credential::Credential, frame::LANES, roster::Roster};
use crate::inbox::Inbox;

/// What one peer's lane may have waiting for the protocol, or else one larger message.
pub const INBOUND_BUDGET_BYTES: usize = 512 << 10;

/// What one lane to one peer has carried. Bytes are counted before TLS.
#[derive(Debug, Default)]
pub struct Traffic {
    /// Whether the connection that we dialled is open and making progress.
    pub up: AtomicBool,
    /// Connections made.
    pub connections: AtomicU64,
    /// Frames, and acknowledgements of the peer's frames.
    pub sent_bytes: AtomicU64,
    /// Frames.
    pub received_bytes: AtomicU64,
}

pub struct Shared {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    pub roster: watch::Receiver<Roster>,
    pub repeat_pause: Duration,
    pub started: Instant,
    pub inbox: Arc<Inbox>,
    pub channels: Mutex<HashMap<(PublicKey, Lane), Arc<Channel>>>,
    /// This host's number, or 0 if it has none.
    pub number: Mutex<u128>,
}

/// A connection that a peer has dialled. Dropping this closes it.
pub struct Inbound {
    /// Of the dialler's host, and of its key.
    pub number: u128,
    pub serial: u32,
    /// When something was last read from it. The sender is gone once it has ended.
    pub heard: watch::Receiver<Instant>,
    pub _open: DropGuard,
}

/// One lane to and from one peer. It outlives the connections.
pub struct Channel {
    pub peer: PublicKey,
    /// A hand-over can change it.
    name: Mutex<Word>,
    pub lane: Lane,
    pub outbox: Mutex<Outbox>,
    pub outbox_changed: Notify,
    pub inbound_budget: Arc<Semaphore>,
    pub inbound: Mutex<Option<Inbound>>,
    /// The serial below which the peer's own credentials have revoked its keys.
    pub revoked_below: std::sync::atomic::AtomicU32,
    /// Whether the peer has refused our signing key as revoked, and has taken nothing from us since.
    pub calls_us_revoked: AtomicBool,
    /// The same, for a refusal in favour of another host of our seat.
    pub calls_us_outranked: AtomicBool,
    pub traffic: Arc<Traffic>,
}

impl Shared {
    pub fn channels(&self) -> std::sync::MutexGuard<'_, HashMap<(PublicKey, Lane), Arc<Channel>>> {
        self.channels.lock().expect("no holder panics")
    }

    pub fn channel(&self, peer: PublicKey, lane: Lane) -> Option<Arc<Channel>> {
        self.channels().get(&(peer, lane)).cloned()
    }

    /// The time, as outboxes take it.
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Whether any lane to this peer has found its link thin.
    pub fn is_thin(&self, peer: PublicKey) -> bool {
        let mut channels = LANES.into_iter().filter_map(|it| self.channel(peer, it));
        channels.any(|it| it.outbox().is_thin(self.now()))
    }

    /// Whether any has found it so more than once.
    pub fn stays_thin(&self, peer: PublicKey) -> bool {
        let mut channels = LANES.into_iter().filter_map(|it| self.channel(peer, it));
        channels.any(|it| it.outbox().stays_thin(self.now()))
    }

    /// What this peer has yet to read of the round's messages.
    pub fn urgent_bytes(&self, peer: PublicKey) -> usize {
        (self.channel(peer, Lane::Round)).map_or(0, |it| it.outbox().backlog_bytes())
    }

    /// The longest that data has lately queued and then arrived, on any connection.
    pub fn proven_wait(&self) -> Duration {
        let (channels, now) = (self.channels(), self.now());
        let waits = channels.values().map(|it| it.outbox().proven_wait(now));
        waits.max().unwrap_or_default()
    }

    /// Completes when the credential's key is revoked, or its authority is no longer a peer.
    pub async fn disowned(&self, credential: Credential) -> std::io::Error {
        let mut roster = self.roster.clone();
        loop {
            if let Err(refusal) = roster.borrow_and_update().check(&credential) {
                return std::io::Error::other(refusal);
            }
            if roster.changed().await.is_err() {
                return std::io::Error::other("the authority is stopping");
            }
        }
    }
}

impl Channel {
    pub fn new(peer: PublicKey, name: &Word, lane: Lane) -> Arc<Self> {
        Arc::new(Self {
            peer,
            name: Mutex::new(name.clone()),
            lane,
            outbox: Mutex::new(Outbox::new(lane)),
            outbox_changed: Notify::new(),
            inbound_budget: Arc::new(Semaphore::new(INBOUND_BUDGET_BYTES)),
            inbound: Mutex::default(),
            revoked_below: 0.into(),
            calls_us_revoked: false.into(),
            calls_us_outranked: false.into(),
            traffic: Arc::default(),
        })
    }

    pub fn name(&self) -> std::sync::MutexGuard<'_, Word> {
        self.name.lock().expect("no holder panics")
    }

    pub fn outbox(&self) -> std::sync::MutexGuard<'_, Outbox> {
        self.outbox.lock().expect("no holder panics")
    }
}
