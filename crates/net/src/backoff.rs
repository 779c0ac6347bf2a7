//! How long to wait before trying again.

use std::time::Duration;

/// Waits that double with each failure, up to a limit. It has no clock and draws no lots itself.
///
/// ```
/// use std::time::Duration;
///
/// let second = Duration::from_secs(1);
/// let mut backoff = lanternway_net::Backoff::new(second, 3 * second);
/// let waits = [(); 3].map(|()| backoff.pause(1.0));
/// assert_eq!(waits, [second, 2 * second, 3 * second]);
/// assert_eq!(backoff.after(u32::MAX).pause(0.0), 3 * second / 2);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    failures: u32,
}

impl Backoff {
    /// Starts at `first`. No wait exceeds the longer of the two.
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self {
            first,
            longest,
            failures: 0,
        }
    }

    /// The same, as it is after this many failures in a row.
    #[must_use]
    pub const fn after(self, failures: u32) -> Self {
        Self { failures, ..self }
    }

    /// The present wait, in full.
    pub fn current(&self) -> Duration {
        let doubled = self
            .first
            .saturating_mul(2_u32.saturating_pow(self.failures));
        doubled.min(self.longest).max(self.first)
    }

    /// Counts a failure, and gives from half to all of the wait before it, as `draw` goes from 0 to
    /// 1. A random `draw` keeps those that failed together from returning together.
    pub fn pause(&mut self, draw: f64) -> Duration {
        let pause = self.current().mul_f64(0.5 + draw.clamp(0.0, 1.0) / 2.0);
        self.fail();
        pause
    }

    /// Counts a failure.
    pub fn fail(&mut self) {
        self.failures = self.failures.saturating_add(1);
    }

    /// Goes back to the first wait.
    pub fn reset(&mut self) {
        self.failures = 0;
    }
}
