//! What arrives over all of a download's links together.
//!
//! On one connection, a slow cache looks like a slow link of the client's own, and asking twice
//! only makes a slow link slower. But a full link stays full. When the flow falls below half of
//! what it has lately been, the link has room, and whatever is late is the cache's doing.

use std::collections::BTreeSet;
use std::time::Duration;

use super::links::GRACE;
use super::message::LinkId;

/// The rate is an average over about this long. It forgets, since a policer lets a first burst pass.
const MEMORY: Duration = Duration::from_secs(3);
/// No link is taken to be slower, so a trickle below half of this always leaves room.
const SLOWEST_BYTES_PER_S: f64 = 4000.0;

/// A slow link's queue is taken to hold this much.
const QUEUE_BYTES: f64 = 65_536.0;

#[derive(Default)]
pub(super) struct Inflow {
    heard: Option<Duration>,
    /// The links whose next bytes have been counted already, fragment by fragment.
    counted: BTreeSet<LinkId>,
    /// The bytes that have come and the seconds that they took. Both fade with time.
    bytes: f64,
    seconds: f64,
    /// From then on the link has room, if nothing more comes.
    pub busy_until: Duration,
    /// Whether two full packets have come back to back. The link is then fast, or else policed.
    pub has_burst: bool,
}

impl Inflow {
    /// A reply in datagrams can be read only once it is whole. Counted only then, it would leave a slow link
    /// looking idle while it came, and a fast one looking full for seconds afterwards.
    pub fn handle_fragment(
        &mut self,
        link: LinkId,
        length: u64,
        now: Duration,
        patience: Duration,
    ) {
        self.counted.insert(link);
        self.add(length, now, patience);
    }

    pub fn handle_bytes(&mut self, link: LinkId, length: u64, now: Duration, patience: Duration) {
        if !self.counted.remove(&link) {
            self.add(length, now, patience);
        }
    }

    /// A gap longer than `patience` says nothing of the link, and counts as no longer.
    fn add(&mut self, length: u64, now: Duration, patience: Duration) {
        let patience = (patience + self.queue_time()).max(2 * self.time_for(length));
        // The time that the first bytes took on the link can't be seen, so they don't count.
        if let Some(heard) = self.heard.replace(now) {
            let gap = (now - heard).min(patience);
            self.has_burst |= length > 1000 && gap < GRACE / 10;
            let kept = (-gap.div_duration_f64(MEMORY)).exp();
            self.bytes = self.bytes * kept + length as f64;
            self.seconds = self.seconds * kept + gap.as_secs_f64();
        }
        let earned = 2 * self.time_for(length);
        self.busy_until = (self.busy_until.max(now) + earned).min(now + patience);
    }

    /// How long a reply may wait behind others in the link's queue, or behind a packet that the queue
    /// has dropped. It is added to every patience. A trickle can't stretch it, as it fills no queue.
    pub fn queue_time(&self) -> Duration {
        self.time_for(self.bytes.min(QUEUE_BYTES) as u64)
    }

    /// How long a first packet could take the link, while nothing is known of it.
    pub fn doubt(&self) -> Duration {
        self.time_for(self.heard.map_or(1500, |_| 0))
    }

    pub fn bytes_per_s(&self) -> f64 {
        (self.bytes / self.seconds.max(GRACE.as_secs_f64())).max(SLOWEST_BYTES_PER_S)
    }

    pub fn bytes_in(&self, time: Duration) -> u64 {
        (self.bytes_per_s() * time.as_secs_f64()) as u64
    }

    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s())
    }
}
