//! What arrives over all of a download's connections together.
//!
//! A slow cache and a slow link of the client's own look alike on one connection, and asking twice
//! only makes a slow link slower. But a full link stays full: when the flow has fallen well below
//! what the link has been seen to carry, it has room, and whatever is late is the cache's doing.

use std::time::Duration;

use super::body::time_earned;

/// The time over which the present flow is averaged.
const WINDOW_S: f64 = 0.3;
/// Below this share of the link's capacity, the flow leaves room.
const ROOMY_SHARE: f64 = 0.5;
/// The capacity is never reckoned over less than this.
const MIN_SPAN_S: f64 = 0.1;
const MAX_LIVE_TIME: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Inflow {
    began: Option<Duration>,
    total_bytes: f64,
    /// The best average since the flow began. No shorter span will do, since TCP hands over in one
    /// burst all that waited behind a lost packet.
    capacity_bytes_per_s: f64,
    /// The bytes that have come, decaying over [`WINDOW_S`], as of `heard`.
    recent_bytes: f64,
    heard: Duration,
    /// Until then bytes count as coming, so one connection's silence may be the others' doing.
    pub live_until: Duration,
}

impl Inflow {
    pub fn handle_bytes(&mut self, length: usize, now: Duration) {
        let decay = (-(now - self.heard).as_secs_f64() / WINDOW_S).exp();
        self.recent_bytes = self.recent_bytes * decay + length as f64;
        // The time that the first bytes took on the link can't be seen, so they don't count.
        self.total_bytes += self.began.map_or(0.0, |_| length as f64);
        let elapsed_s = (now - *self.began.get_or_insert(now))
            .as_secs_f64()
            .max(MIN_SPAN_S);
        self.capacity_bytes_per_s = self.capacity_bytes_per_s.max(self.total_bytes / elapsed_s);
        self.heard = now;
        self.live_until = (self.live_until.max(now) + time_earned(length)).min(now + MAX_LIVE_TIME);
    }

    /// How long these bytes would take the link, once any have come.
    pub fn time_for(&self, bytes: u64) -> Option<Duration> {
        Duration::try_from_secs_f64(bytes as f64 / self.capacity_bytes_per_s).ok()
    }

    /// From when the link has room, if nothing more comes.
    pub fn roomy_from(&self) -> Duration {
        let roomy_bytes = self.capacity_bytes_per_s * WINDOW_S * ROOMY_SHARE;
        let excess = self.recent_bytes / roomy_bytes.max(1.0);
        self.heard + Duration::from_secs_f64(WINDOW_S * excess.max(1.0).ln())
    }
}
