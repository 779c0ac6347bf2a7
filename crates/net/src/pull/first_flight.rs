//! What a server's first datagrams show of the path.

use std::time::Duration;

/// This is 100 Mbit/s. A faster line can't be told from a client that read several datagrams at once.
const FASTEST_MEASURED: f64 = 12_500_000.0;

/// The few datagrams that a server sends at once to an unproved address. The slowest link of the
/// path spreads them out, which measures it.
#[derive(Clone, Copy, Debug)]
pub struct FirstFlight {
    pub(super) round_trip: Duration,
    began: Duration,
    spread: Duration,
    first_bytes: usize,
    later_bytes: usize,
    /// Whether a datagram was lost.
    pub has_gap: bool,
}

impl FirstFlight {
    /// Starts when the first reply comes to a request that was `sent`.
    pub fn new(sent: Duration, now: Duration) -> Self {
        Self {
            round_trip: now.saturating_sub(sent),
            began: now,
            spread: Duration::ZERO,
            first_bytes: 0,
            later_bytes: 0,
            has_gap: false,
        }
    }

    /// Notes one of its datagrams. `arrived_bytes` is all that the line has brought, this one included.
    /// Other servers' datagrams count, since they take their time on the line in between.
    pub fn add(&mut self, now: Duration, arrived_bytes: usize) {
        match self.first_bytes {
            0 => (self.began, self.first_bytes) = (now, arrived_bytes),
            // If an answer began the flight, its count includes headers and may exceed the puller's.
            first => {
                (self.spread, self.later_bytes) =
                    (now - self.began, arrived_bytes.saturating_sub(first))
            }
        }
    }

    /// How long the first reply took.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// The line's speed in bytes a second, unless the flight was too short to show it.
    pub(super) fn speed(&self) -> Option<f64> {
        let speed = self.later_bytes as f64 / self.spread.as_secs_f64();
        (self.later_bytes > 0).then(|| speed.min(FASTEST_MEASURED))
    }
}
