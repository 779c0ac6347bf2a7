//! The test download by which a cache earns its capacity.

use std::{
    collections::HashSet,
    net::SocketAddr,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use lanternway_format::{Digest, DocumentId, LeanDocument, Network, Period, Trust, Word};
use lanternway_net::{
    http::{self, StatusCode},
    wire,
};
use lanternway_server::Archive;

use super::{NoConnection, challenge};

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
    limit_bytes: usize,
    /// Replies that were right. Caches send much the same bytes, so few need decoding.
    right: Mutex<HashSet<Digest>>,
}

impl Downloads {
    /// One that holds caches against the archive's documents.
    pub fn new(network: Arc<Network>, archive: Archive) -> Self {
        Self {
            network,
            archive,
            latest: Mutex::default(),
        }
    }

    /// Whether a cache gives the document in use, or `None` if this authority has none itself, or
    /// can't ask.
    pub async fn test(
        &self,
        cache: SocketAddr,
        prober: &Word,
        pass: Option<String>,
        timeout: Duration,
    ) -> Option<bool> {
        let expected = self.expected()?;
        let held = expected.base.as_ref().map_or(0, |base| base.period().0);
        let mut request = http::get(&wire::update_path(held));
        // With this, a cache that is turning clients away still shows that it serves the list.
        let name = prober
            .as_str()
            .try_into()
            .expect("a word is printable ASCII");
        request.headers_mut().insert(wire::PROBER, name);
        if let Some(pass) = pass {
            let pass = pass.try_into().expect("hexadecimal digits");
            request.headers_mut().insert(wire::PASS, pass);
        }
        let download = async {
            let stream = challenge::connect(cache).await?;
            let reply = http::send_on(Box::new(stream), &cache.into(), request).await;
            let Some(reply) = reply.ok().filter(|it| it.status() == StatusCode::OK) else {
                return Ok(None);
            };
            Ok(reply.into_body().collect(expected.limit_bytes).await.ok())
        };
        match tokio::time::timeout(timeout, download).await {
            Ok(Ok(Some(reply))) => {
                let current = self.network.schedule().period_at(self.archive.now());
                Some(expected.is_met(&self.network, &reply, current))
            }
            Ok(Err(NoConnection::NotAsked)) => None,
            _ => Some(false),
        }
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
                limit_bytes: document.body_bytes() + SPARE_BYTES,
                right: Mutex::default(),
            }));
        }
        latest.clone()
    }
}

impl Expected {
    fn is_met(&self, network: &Arc<Network>, reply: &[u8], current: Period) -> bool {
        let mut right = self.right.lock().unwrap_or_else(PoisonError::into_inner);
        let digest = Digest::of(reply);
        if right.contains(&digest) {
            return true;
        }
        // The decoder reckons with lines of a usual length, and ours may be shorter.
        let (base, most_rebuilt) = (self.base.as_deref(), 2 * self.limit_bytes);
        let is_right =
            lanternway_codec::decode_lean_within(base, reply, most_rebuilt).is_ok_and(|rebuilt| {
                // Liars can show a finished list to the caches alone, and an honest cache then serves it.
                let later = self.document.period.next()..=current;
                (rebuilt.digest() == self.document.digest || later.contains(&rebuilt.period()))
                    && Trust::new(network.clone()).verify(rebuilt).is_ok()
            });
        is_right && right.insert(digest)
    }
}
