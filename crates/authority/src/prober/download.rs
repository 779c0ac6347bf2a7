//! The test download by which a cache earns its capacity.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use lanternway_format::{Digest, DocumentId, LeanDocument, Network, Trust};
use lanternway_net::{
    Endpoint, Tcp,
    http::{self, StatusCode},
    wire,
};
use lanternway_server::Archive;

/// Room for the signatures and the head of a reply, on top of the document's own length.
const SPARE_BYTES: usize = 16 << 10;

/// Asks caches what a client one document behind would ask.
pub struct Downloads {
    network: Arc<Network>,
    archive: Archive,
    latest: Mutex<Option<Arc<Expected>>>,
}

struct Expected {
    base: Option<LeanDocument>,
    document: DocumentId,
    text_bytes: usize,
    /// Replies that were right. Caches send much the same bytes, so few need decoding.
    right: Mutex<HashSet<Digest>>,
}

impl Downloads {
    pub fn new(network: Arc<Network>, archive: Archive) -> Self {
        Self {
            network,
            archive,
            latest: Mutex::default(),
        }
    }

    /// Whether a cache gives the document in use, or `None` if this authority has none itself.
    pub async fn test(&self, cache: &Endpoint, timeout: Duration) -> Option<bool> {
        let expected = self.expected()?;
        let held = expected.base.as_ref().map_or(0, |base| base.period().0);
        let request = http::get(&wire::update_path(held));
        let limit = expected.text_bytes + SPARE_BYTES;
        let reply = http::exchange(&Tcp, cache, request, limit, timeout).await;
        Some(reply.is_ok_and(|reply| {
            reply.status() == StatusCode::OK && expected.is_met(&self.network, reply.body())
        }))
    }

    fn expected(&self) -> Option<Arc<Expected>> {
        let schedule = self.network.schedule();
        let now = self.archive.now();
        let period = self.archive.in_use(schedule.period_at(now))?;
        schedule.check_usable(period, now).ok()?;
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        if latest
            .as_ref()
            .is_none_or(|last| last.document.period != period)
        {
            // The old base goes first, so that two are never held at once.
            *latest = None;
            let document = self.archive.load(period).ok()??;
            let parent = document.body().parent;
            *latest = Some(Arc::new(Expected {
                base: parent
                    .and_then(|parent| Some(self.archive.load(parent.period).ok()??.lean())),
                document: document.id(),
                text_bytes: document.body_bytes(),
                right: Mutex::default(),
            }));
        }
        latest.clone()
    }
}

impl Expected {
    fn is_met(&self, network: &Arc<Network>, reply: &[u8]) -> bool {
        let mut right = self.right.lock().unwrap_or_else(PoisonError::into_inner);
        let digest = Digest::of(reply);
        if right.contains(&digest) {
            return true;
        }
        let base = self.base.as_deref();
        let is_right = lanternway_codec::decode_lean(base, reply).is_ok_and(|rebuilt| {
            rebuilt.digest() == self.document.digest
                && Trust::new(network.clone()).verify(rebuilt).is_ok()
        });
        is_right && right.insert(digest)
    }
}
