//! Finds the uplink's real rate, when that is below the capacity that the server states.
//!
//! Paced too fast, the queue forms in the network, where a delta can't pass a snapshot. The kernel
//! knows each connection's round trips and losses, so the gauge watches a few downloads at a time,
//! and an [`Estimate`] judges by them.

mod estimate;
mod kernel;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::uplink::Uplink;
use estimate::{Estimate, Round, Sample};
use kernel::Kernel;

/// A connection is worth watching once it has been sent this much.
pub(super) const WATCHED_FROM_BYTES: usize = 14 * 1024;

const MAX_WATCHED: usize = 32;
const MAX_TRIPS: usize = 64;
const ENOUGH_SAMPLES: usize = 16;
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// Long enough for a loss to be noticed on most paths.
const WATCH_TIME: Duration = Duration::from_millis(500);
/// About a round trip, before which a change of pace can't show.
const MIN_ROUND: Duration = Duration::from_millis(200);
/// A long queue is served for many seconds with no new connection. After this, losses alone make a round.
const HANDSHAKE_WAIT: Duration = Duration::from_secs(2);
/// Downloads that are further apart than this say nothing about one queue.
const MAX_ROUND: Duration = Duration::from_secs(10);

pub(super) struct Gauge {
    /// `None` on a kernel that won't say, where the stated capacity is all that is known.
    kernel: Option<Kernel>,
    seen: Mutex<Seen>,
    started: Notify,
}

#[derive(Default)]
struct Seen {
    trips: Vec<Duration>,
    watched: Vec<Watched>,
    downloads: Vec<Sample>,
}

struct Watched {
    own: SocketAddr,
    peer: SocketAddr,
    since: Instant,
    latest: Sample,
}

impl Gauge {
    pub(super) fn new() -> Self {
        let kernel = Kernel::open().inspect_err(|error| {
            tracing::warn!("can't check `capacity` against the real uplink: {error}");
        });
        Self {
            kernel: kernel.ok(),
            seen: Mutex::default(),
            started: Notify::new(),
        }
    }

    /// Notes the round trip of a new connection that has asked for a large reply.
    ///
    /// Now, because the reply may wait for seconds, and the kernel keeps only the shortest trip.
    pub(super) fn note_handshake(&self, socket: &socket2::Socket) {
        let mut seen = self.seen();
        if seen.trips.len() < MAX_TRIPS
            && let Some(connection) = self.first_look(socket)
        {
            seen.trips.push(connection.latest.shortest_trip);
            self.started.notify_one();
        }
    }

    /// Watches a download that is under way for losses, if there is room.
    pub(super) fn watch(&self, socket: &socket2::Socket) {
        let watched = &mut self.seen().watched;
        if watched.len() < MAX_WATCHED {
            watched.extend(self.first_look(socket));
            self.started.notify_one();
        }
    }

    fn first_look(&self, socket: &socket2::Socket) -> Option<Watched> {
        let own = socket.local_addr().ok()?.as_socket()?;
        let peer = socket.peer_addr().ok()?.as_socket()?;
        Some(Watched {
            own,
            peer,
            since: Instant::now(),
            latest: self.kernel.as_ref()?.sample(own, peer)?,
        })
    }

    /// Keeps `uplink` paced to what the link really carries, for ever.
    pub(super) async fn run(&self, uplink: &Uplink) -> Infallible {
        let (mut estimate, mut is_resting) = (Estimate::default(), true);
        loop {
            let Ok(round) = timeout(MAX_ROUND, self.round(uplink)).await else {
                *self.seen() = Seen::default();
                if !std::mem::replace(&mut is_resting, true) {
                    estimate.rest();
                    uplink.set_share(estimate.share());
                }
                continue;
            };
            is_resting = false;
            let Some(round) = round else { continue };
            let before = estimate.share();
            estimate.judge(&round, Instant::now());
            uplink.set_share(estimate.share());
            if estimate.share() < before {
                // What these suffered was the old pace's doing.
                *self.seen() = Seen::default();
            }
            if let Some(share) = estimate.take_finding() {
                tracing::warn!(
                    "the uplink carries only about {:.0}% of `capacity`, so replies are paced to \
                     that; a lower `capacity` would also draw fewer clients",
                    share * 100.0
                );
            }
        }
    }

    /// `None` if the round says nothing about the pace.
    async fn round(&self, uplink: &Uplink) -> Option<Round> {
        while self.seen().is_empty() {
            self.started.notified().await;
        }
        let start = Instant::now();
        uplink.take_usage();
        loop {
            sleep(LOOK_INTERVAL).await;
            let mut seen = self.seen();
            seen.look(self.kernel.as_ref()?);
            let (length, count) = (start.elapsed(), seen.trips.len());
            let lacks_handshakes = length >= HANDSHAKE_WAIT && count < ENOUGH_SAMPLES / 2;
            if length >= MIN_ROUND
                && (count >= ENOUGH_SAMPLES
                    || lacks_handshakes && seen.downloads.len() >= ENOUGH_SAMPLES)
            {
                let mut trips = std::mem::take(&mut seen.trips);
                trips.retain(|_| !lacks_handshakes);
                let downloads = match seen.downloads.len() >= ENOUGH_SAMPLES {
                    true => std::mem::take(&mut seen.downloads),
                    false => Vec::new(),
                };
                let sent_share = uplink.take_usage()? / length.as_secs_f64();
                return Some(Round::of(trips, &downloads, sent_share, length));
            }
        }
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().expect("no panic under the lock")
    }
}

impl Seen {
    fn is_empty(&self) -> bool {
        self.trips.is_empty() && self.watched.is_empty()
    }

    /// Moves the connections that have ended, or been watched for long enough, to `downloads`.
    fn look(&mut self, kernel: &Kernel) {
        let has_ended = |watched: &mut Watched| {
            let sample = kernel.sample(watched.own, watched.peer);
            watched.latest = sample.unwrap_or(watched.latest);
            sample.is_none() || watched.since.elapsed() > WATCH_TIME
        };
        let ended = self.watched.extract_if(.., has_ended);
        self.downloads.extend(ended.map(|watched| watched.latest));
    }
}
