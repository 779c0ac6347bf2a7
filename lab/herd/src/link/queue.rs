//! A link's queue, kept as the time at which it will be empty. Every cap on a rate in the lab is one.

use std::num::NonZeroU64;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A queue holds this much of its link's time: about one round trip, as routers are sized.
const DEPTH_MS: u64 = 100;
/// However slow its link, a queue holds this much.
const MIN_DEPTH_BYTES: u64 = 64 * 1024;

/// A queue that any thread may add to.
#[derive(Default)]
pub struct Queue {
    empty_at_ns: AtomicU64,
    sent_bytes: AtomicU64,
    dropped_bytes: AtomicU64,
}

impl Queue {
    /// When a packet that comes at `now` has left the link, or `None` if it is dropped.
    pub fn admit(&self, bytes: u64, kb_per_second: u32, now: Duration) -> Option<Duration> {
        let depth_bytes = MIN_DEPTH_BYTES.max(DEPTH_MS * u64::from(kb_per_second));
        self.add(bytes, bits(kb_per_second), Some(depth_bytes), now)
    }

    /// The same for a policer, which delays nothing, and drops what is beyond its rate and burst.
    pub fn police(
        &self,
        bytes: u64,
        kb_per_second: u32,
        burst_kb: u32,
        now: Duration,
    ) -> Option<Duration> {
        self.add(
            bytes,
            bits(kb_per_second),
            Some(u64::from(burst_kb) * 1000),
            now,
        )
        .and(Some(now))
    }

    /// The same for a queue of a given depth, or without a limit.
    pub fn append(
        &self,
        bytes: u64,
        bits_per_second: NonZeroU64,
        depth_bytes: Option<u64>,
        now: Duration,
    ) -> Option<Duration> {
        self.add(bytes, bits_per_second.get(), depth_bytes, now)
    }

    /// Only counts a packet, for a link without a limit.
    pub(super) fn bypass(&self, bytes: u64, now: Duration) -> Duration {
        self.sent_bytes.fetch_add(bytes, Relaxed);
        now
    }

    /// Forgets what waits.
    pub fn clear(&self) {
        self.empty_at_ns.store(0, Relaxed);
    }

    fn add(
        &self,
        bytes: u64,
        bits_per_second: u64,
        depth_bytes: Option<u64>,
        now: Duration,
    ) -> Option<Duration> {
        let ns_for =
            |bytes: u64| (u128::from(bytes) * 8_000_000_000 / u128::from(bits_per_second)) as u64;
        let now_ns = now.as_nanos() as u64;
        let full_ns = depth_bytes.map_or(u64::MAX, |depth| now_ns + ns_for(depth));
        let leaves_ns = |empty_at_ns: u64| empty_at_ns.max(now_ns) + ns_for(bytes);
        let admitted = self
            .empty_at_ns
            .fetch_update(Relaxed, Relaxed, |empty_at_ns| {
                Some(leaves_ns(empty_at_ns)).filter(|leaves_ns| *leaves_ns <= full_ns)
            });
        match admitted {
            Ok(_) => self.sent_bytes.fetch_add(bytes, Relaxed),
            Err(_) => self.dropped_bytes.fetch_add(bytes, Relaxed),
        };
        admitted.ok().map(leaves_ns).map(Duration::from_nanos)
    }

    pub(super) fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    pub(super) fn dropped_bytes(&self) -> u64 {
        self.dropped_bytes.load(Relaxed)
    }
}

fn bits(kb: u32) -> u64 {
    u64::from(kb) * 8000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_leaves_at_the_link_rate_and_its_excess_is_dropped() {
        let queue = Queue::default();
        let now = Duration::from_secs(1);
        let left: Vec<_> = (0..150).map(|_| queue.admit(1000, 1000, now)).collect();
        for (index, time) in left[..100].iter().enumerate() {
            assert_eq!(*time, Some(now + Duration::from_millis(index as u64 + 1)));
        }
        assert_eq!(left[100..], [None; 50]);
        assert_eq!(
            (queue.sent_bytes(), queue.dropped_bytes()),
            (100_000, 50_000)
        );
    }

    #[test]
    fn a_policer_passes_its_burst_at_once_and_then_only_its_rate() {
        let queue = Queue::default();
        let passes = |ms| queue.police(1000, 10, 3, Duration::from_millis(ms));
        let times = [0, 0, 0, 0, 99, 100, 100].map(|ms| passes(ms).map(|time| time.as_millis()));
        assert_eq!(
            times,
            [Some(0), Some(0), Some(0), None, None, Some(100), None]
        );
    }

    #[test]
    fn an_idle_link_saves_up_nothing() {
        let queue = Queue::default();
        queue.admit(1000, 1000, Duration::ZERO);
        let left = queue.admit(1000, 1000, Duration::from_secs(9));
        assert_eq!(left, Some(Duration::from_millis(9001)));
    }
}
