//! Reads replies from other servers, over a link of unknown speed.
//!
//! A body that is moving is never timed out. So that a slow link finishes one snapshot, and doesn't
//! start forty, long bodies take turns.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http::StatusCode;
use lanternway_net::http::{Body, HttpError, get, send, within};
use lanternway_net::{Endpoint, Tcp, wire};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::SourceError;
use super::sources::Kind;

/// For a question that is answered at once.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// A body that is no longer than this needs no turn, and a longer one is read in parts of this size.
const PART_BYTES: usize = 64 * 1024;
/// For each part. A busy source may queue a reply for so long, and the least rate is 1 kB/s.
const PART_TIMEOUT: Duration = wire::MAX_PROMISE.saturating_add(ANSWER_TIMEOUT);
/// Each body that is moving makes the next wait this many times as long for its turn. The first
/// then gets more bytes in each wait than in the one before, and two liars cost only two waits.
const PATIENCE_GROWTH: u32 = 4;

/// One request for a document.
pub(super) struct Request<'a> {
    pub(super) source: &'a Endpoint,
    pub(super) kind: Kind,
    pub(super) path: &'a str,
    /// For the reply's head.
    pub(super) patience: Duration,
    pub(super) limit_bytes: usize,
}

/// The long bodies that are being read for one document.
pub(super) struct Transfers {
    /// How long a body has the link to itself, and how long it may pause and still be moving.
    patience: Duration,
    running: Mutex<Vec<Weak<Turn>>>,
    /// Held while a body is checked. Several sources send the same one at once, and the first good copy ends the rest.
    pub(super) checking: tokio::sync::Mutex<()>,
}

struct Turn {
    kind: Kind,
    began: Instant,
    moved: Mutex<Instant>,
}

impl Transfers {
    pub(super) fn new(patience: Duration) -> Self {
        Self {
            patience,
            running: Mutex::default(),
            checking: tokio::sync::Mutex::default(),
        }
    }

    /// `None` if the source has nothing to send.
    pub(super) async fn download(
        &self,
        request: Request<'_>,
    ) -> Result<Option<Bytes>, SourceError> {
        loop {
            let reply = send(&Tcp, request.source, get(request.path));
            let reply = within(&Tcp, request.source, request.patience, reply).await??;
            let body = match reply.status() {
                StatusCode::OK => reply.into_body(),
                StatusCode::NO_CONTENT => return Ok(None),
                status => {
                    let cause = reply.into_body().collect(wire::BUSY.len());
                    return Err(match timeout(ANSWER_TIMEOUT, cause).await {
                        Ok(Ok(cause)) if cause == wire::BUSY => SourceError::Busy,
                        _ => SourceError::Status(status),
                    });
                }
            };
            let is_short = (body.remaining_bytes()).is_some_and(|left| left <= PART_BYTES as u64);
            if is_short || self.has_room(request.kind) {
                let turn = (!is_short).then(|| self.begin(request.kind));
                let bytes = read(body, request.limit_bytes, turn.as_deref());
                return Ok(Some(bytes.await?));
            }
            // The source would go on filling the link for as long as the connection is open.
            drop(body);
            while !self.has_room(request.kind) {
                sleep(self.patience / 8).await;
            }
        }
    }

    /// Anyone can run a cache, so an authority's body never waits for a cache's.
    fn has_room(&self, kind: Kind) -> bool {
        let running = lock(&self.running);
        let moving = (running.iter().filter_map(Weak::upgrade))
            .filter(|turn| kind == Kind::Cache || turn.kind == kind)
            .filter(|turn| lock(&turn.moved).elapsed() < self.patience);
        moving.enumerate().last().is_none_or(|(others, latest)| {
            let growth = PATIENCE_GROWTH.saturating_pow(others as u32);
            latest.began.elapsed() >= self.patience.saturating_mul(growth)
        })
    }

    fn begin(&self, kind: Kind) -> Arc<Turn> {
        let began = Instant::now();
        let moved = Mutex::new(began);
        let turn = Arc::new(Turn { kind, began, moved });
        let mut running = lock(&self.running);
        running.retain(|turn| turn.strong_count() > 0);
        running.push(Arc::downgrade(&turn));
        turn
    }
}

async fn read(mut body: Body, limit_bytes: usize, turn: Option<&Turn>) -> Result<Bytes, HttpError> {
    let (mut whole, mut deadline) = (BytesMut::new(), Instant::now() + PART_TIMEOUT);
    loop {
        let parts = whole.len() / PART_BYTES;
        let more = timeout_at(deadline, body.read_into(&mut whole, limit_bytes)).await;
        if !more.map_err(|_| HttpError::Timeout(PART_TIMEOUT))?? {
            return Ok(whole.freeze());
        }
        if whole.len() / PART_BYTES > parts {
            deadline = Instant::now() + PART_TIMEOUT;
        }
        if let Some(turn) = turn {
            *lock(&turn.moved) = Instant::now();
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no panic under the lock")
}
