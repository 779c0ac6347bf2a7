//! The one budget that pays for every request that the download could have done without.
//!
//! It grows with the square root of the time waited. So a few extra requests follow at once on a
//! fault, and later ones grow rare: the pauses reach 2 s after 12 s, and 4.5 s after a minute.

use std::time::Duration;

/// What may be spent at once, and how much more after one patience.
const AT_FIRST: f64 = 2.0;

pub(super) struct Budget {
    /// About the policy's patience. It differs from client to client, so that they don't ask in step.
    step: Duration,
    /// In requests.
    spent: f64,
}

impl Budget {
    pub fn new(step: Duration) -> Self {
        Self { step, spent: 0.0 }
    }

    /// From when `requests` more can be paid for.
    pub fn affords_from(&self, requests: u32) -> Duration {
        let root = (self.spent + f64::from(requests)) / AT_FIRST - 1.0;
        self.step.mul_f64(root.max(0.0).powi(2))
    }

    pub fn spend(&mut self, requests: u32) {
        self.spent += f64::from(requests);
    }
}
