//! What arrives over all of a download's connections together.
//!
//! A slow cache and a slow link of the client's own look alike on one connection, and asking twice
//! only makes a slow link slower. But a full link stays full: when the flow has fallen well below
//! its peak, the link has room, and whatever is late is the cache's doing.

use std::time::Duration;

use super::body::time_earned;

/// The time over which the flow is averaged.
const WINDOW_S: f64 = 0.3;
/// Below this share of its peak, the flow leaves room.
const ROOMY_SHARE: f64 = 0.5;

/// A peak of this much shows a link that a few more ranges can't choke: 200 kB a second.
const FAST_BYTES: f64 = 200_000.0 * WINDOW_S;
/// Two of TCP's first windows.
const DRAINING_BYTES: f64 = 29_000.0;
const MAX_LIVE_TIME: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Inflow {
    /// The bytes that have come, decaying over [`WINDOW_S`], as of `heard`.
    recent_bytes: f64,
    peak_bytes: f64,
    heard: Duration,
    /// Until then bytes count as coming, so one connection's silence may be the others' doing.
    pub live_until: Duration,
}

impl Inflow {
    pub fn handle_bytes(&mut self, length: usize, now: Duration) {
        let decay = (-(now - self.heard).as_secs_f64() / WINDOW_S).exp();
        self.recent_bytes = self.recent_bytes * decay + length as f64;
        self.peak_bytes = self.peak_bytes.max(self.recent_bytes);
        self.heard = now;
        self.live_until = (self.live_until.max(now) + time_earned(length)).min(now + MAX_LIVE_TIME);
    }

    pub fn has_begun(&self) -> bool {
        self.peak_bytes > 0.0
    }

    pub fn is_fast(&self) -> bool {
        self.peak_bytes >= FAST_BYTES
    }

    /// From when the link has room, if nothing more comes.
    pub fn roomy_from(&self) -> Duration {
        let excess = self.recent_bytes / (self.peak_bytes * ROOMY_SHARE).max(1.0);
        // What was on its way to a connection that has been closed still takes its time on the link.
        let draining_s = WINDOW_S * DRAINING_BYTES / self.peak_bytes.max(1.0);
        let quiet_s =
            (WINDOW_S * excess.max(1.0).ln()).max(if self.has_begun() { draining_s } else { 0.0 });
        self.heard + Duration::from_secs_f64(quiet_s).min(MAX_LIVE_TIME)
    }
}
