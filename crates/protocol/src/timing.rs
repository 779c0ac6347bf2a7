//! The two clocks, and every wait in the protocol as a share of the period.

use std::time::Duration;

use lanternway_format::{Schedule, Timestamp};

/// The protocol's waits. The figures are for a period of 60 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// How long to wait for votes, signatures or catch-up answers past a quorum: 0.5 s.
    pub grace: Duration,
    /// How long the first leader has: 2.5 s.
    pub view: Duration,
    /// How often an unanswered message is repeated: 1 s.
    pub resend: Duration,
    /// How often clocks are compared when all is well: 5 s.
    pub ping: Duration,
    /// How long a relay has to answer a probe at admission: 5 s at any period.
    pub probe: Duration,
    /// How long an origin tries to get a receipt: 10 s at any period.
    pub upload: Duration,
}

impl Timing {
    /// How long a message that had to queue isn't repeated. A fixed time could outlast a short period's whole round.
    pub fn repeat_pause(&self) -> Duration {
        3 * self.resend
    }

    /// The waits for this schedule.
    pub fn new(schedule: &Schedule) -> Self {
        let share = |divisor: u32, least_ms: u64, most_ms: u64| {
            (schedule.length / divisor).clamp(
                Duration::from_millis(least_ms),
                Duration::from_millis(most_ms),
            )
        };
        Self {
            grace: share(120, 10, 2000),
            view: share(24, 50, 20_000),
            resend: share(60, 50, 1000),
            ping: share(12, 200, 10_000),
            probe: Duration::from_secs(5),
            upload: Duration::from_secs(10),
        }
    }
}

/// The two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The system clock, which may be wrong and may step.
    pub wall: Timestamp,
    /// Time since any fixed instant, which stays the same for as long as the journal lasts. Never goes back.
    pub monotonic: Duration,
}
