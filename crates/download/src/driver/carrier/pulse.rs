//! How a pull or a flow has fared, by which its silence is judged.

use std::time::Duration;

use lanternway_net::time::Instant;
use lanternway_net::wire::MAX_PROMISE;

use crate::Policy;

pub(super) struct Pulse {
    /// What has come of bodies, as it was on the wire.
    pub brought_bytes: u64,
    pub round_trip: Duration,
    /// The longest wait that the server has told of.
    pub wait: Duration,
    /// Since when nothing has come although something should have.
    pub owed_from: Option<Instant>,
}

impl Pulse {
    pub fn new(round_trip: Duration) -> Self {
        Self {
            brought_bytes: 0,
            round_trip,
            wait: Duration::ZERO,
            owed_from: None,
        }
    }

    pub fn handle_promise(&mut self, wait: Duration) {
        self.wait = self.wait.max(wait.min(MAX_PROMISE));
    }

    /// The longest silence that needs no other explanation. A server with a line may pause a reply for others.
    pub fn patience(&self, policy: &Policy) -> Duration {
        policy.patience.max(self.round_trip * 3 / 2) + 2 * self.wait
    }
}
