//! What arrives over all of a download's links together.
//!
//! On one connection, a slow cache looks like a slow link of the client's own, and asking twice
//! only makes a slow link slower. But a full link stays full. When the flow falls below half of
//! what it has lately been, the link has room, and whatever is late is the cache's doing.

use std::collections::BTreeSet;
use std::time::Duration;

use super::links::{FIRST_WINDOW_BYTES, GRACE};
use super::message::LinkId;

/// The rate is an average over about this long. It forgets, since a policer lets a first burst pass.
const MEMORY: Duration = Duration::from_secs(3);
/// No link is taken to be slower, so a trickle below half of this always leaves room.
const SLOWEST_BYTES_PER_S: f64 = 4000.0;

/// A slow link's queue is taken to hold this much.
const QUEUE_BYTES: f64 = 65_536.0;
const PACKET_BYTES: u64 = 1500;
/// On a slower link a second sender only adds to the losses.
pub(super) const THIN_BYTES_PER_S: f64 = 50_000.0;

/// Bytes that have come, and the seconds that they took. Both fade with time.
#[derive(Clone, Copy, Default)]
pub(super) struct Meter {
    pub bytes: f64,
    seconds: f64,
    /// Those seconds, unfaded.
    age_s: f64,
}

impl Meter {
    /// Adds bytes that came `gap` after the last.
    pub fn add(&mut self, length: u64, gap: Duration) {
        let kept = (-gap.div_duration_f64(MEMORY)).exp();
        self.bytes = self.bytes * kept + length as f64;
        self.seconds = self.seconds * kept + gap.as_secs_f64();
        self.age_s += gap.as_secs_f64();
    }

    /// The rate after this much more silence. It can't be told while it grows as a flow does at its start.
    pub fn bytes_per_s(mut self, silence: Duration, round_trip: Duration) -> Option<f64> {
        self.add(0, silence);
        let flights = self.age_s / round_trip.max(4 * GRACE).as_secs_f64();
        let is_told =
            flights > 1.5 && self.bytes < FIRST_WINDOW_BYTES as f64 * (flights - 1.0).exp2();
        is_told.then(|| self.bytes.max(1.0) / self.seconds)
    }

    /// The rate, if it has been taken over at least this time.
    pub fn over(self, least: Duration) -> Option<f64> {
        (self.age_s > least.as_secs_f64()).then(|| self.bytes / self.seconds)
    }
}

#[derive(Default)]
pub(super) struct Inflow {
    heard: Option<Duration>,
    /// The links whose next bytes have been counted already, fragment by fragment.
    counted: BTreeSet<LinkId>,
    meter: Meter,
    /// From then on the link has room, if nothing more comes.
    pub busy_until: Duration,
    pub busy_since: Duration,
    /// The highest rate at which a full packet has followed another.
    pub peak_bytes_per_s: f64,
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

    /// Returns the time that the bytes took. A gap longer than `patience` says nothing of the link, and counts as no longer.
    pub fn add(&mut self, length: u64, now: Duration, patience: Duration) -> Duration {
        let patience =
            (patience + self.queue_time()).max(2 * self.time_for(length.min(PACKET_BYTES)));
        // The time that the first bytes took on the link can't be seen, so they don't count.
        let gap = self.heard.replace(now).map(|it| (now - it).min(patience));
        if let Some(gap) = gap {
            if length > 1000 {
                let bytes_per_s = length as f64 / gap.max(GRACE / 25).as_secs_f64();
                self.peak_bytes_per_s = self.peak_bytes_per_s.max(bytes_per_s);
            }
            self.meter.add(length, gap);
        }
        if now > self.busy_until + patience || self.busy_until.is_zero() {
            self.busy_since = now;
        }
        let earned = 2 * self.time_for(length);
        self.busy_until = (self.busy_until.max(now) + earned).min(now + patience);
        gap.unwrap_or_default()
    }

    /// Nothing is owed, so the time until the next bytes isn't the link's.
    pub fn handle_idle(&mut self) {
        self.heard = None;
    }

    /// How long a reply may wait behind others in the link's queue, or behind a packet that the queue
    /// has dropped. It is added to every patience. A trickle can't stretch it, as it fills no queue.
    pub fn queue_time(&self) -> Duration {
        self.time_for(self.meter.bytes.min(QUEUE_BYTES) as u64)
    }

    /// Whether packets have come back to back. The link is then fast, or else policed.
    pub fn has_burst(&self) -> bool {
        self.peak_bytes_per_s > 10.0 * THIN_BYTES_PER_S
    }

    /// Until when a reply that was `due` may be behind others in the link's queue. An idle link has no queue.
    pub fn excuse(&self, due: Duration) -> Duration {
        let idle_from = self.heard.unwrap_or_default() + 2 * self.time_for(PACKET_BYTES);
        idle_from.clamp(due, due + self.queue_time())
    }

    /// Whether bytes have been coming for long enough to tell their rate.
    pub fn is_measured(&self, now: Duration, patience: Duration, round_trip: Duration) -> bool {
        now >= self.busy_since + 2 * patience
            && self.meter.bytes_per_s(Duration::ZERO, round_trip).is_some()
    }

    /// How long a first packet could take the link, while nothing is known of it.
    pub fn doubt(&self) -> Duration {
        self.time_for(self.heard.map_or(PACKET_BYTES, |_| 0))
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.true_bytes_per_s().max(SLOWEST_BYTES_PER_S)
    }

    /// Whether a few packets have come, and no more slowly than some link could bring them.
    pub fn is_link_like(&self) -> bool {
        self.meter.bytes > 2000.0 && 2.0 * self.true_bytes_per_s() >= SLOWEST_BYTES_PER_S
    }

    /// Whether the flow has been thin for this long, and hasn't been silent for longer than `pause`.
    pub fn is_thin_within(&self, pause: Duration, now: Duration, least: Duration) -> bool {
        let silence = now - self.heard.unwrap_or_default();
        let seconds = self.meter.seconds + silence.as_secs_f64();
        let is_thin = self.meter.bytes < THIN_BYTES_PER_S * seconds;
        self.meter.bytes > SLOWEST_BYTES_PER_S
            && silence < pause
            && seconds > least.as_secs_f64()
            && is_thin
    }

    pub fn true_bytes_per_s(&self) -> f64 {
        self.meter.bytes / self.meter.seconds.max(GRACE.as_secs_f64())
    }

    pub fn bytes_in(&self, time: Duration) -> u64 {
        (self.bytes_per_s() * time.as_secs_f64()) as u64
    }

    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s())
    }
}
