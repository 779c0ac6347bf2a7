//! What the links of one download know of the path that they share.
//!
//! Nothing here sets the length of a request, so no server can choose what another is shown.

use std::sync::Arc;
use std::time::Duration;

use lanternway_net::time::Instant;

use super::race::Trial;

/// How many short flows a download has at once, though each link may have one. More overflow the queue of a line
/// of 1.6 Mbit/s, and a flow that has to repeat packets is then cut before its end.
const SHORT_FLOWS: usize = 5;

pub(in crate::driver) struct Line {
    /// That of the quickest question by datagram. Without one, links use streams.
    pub datagram_round_trip: Option<Duration>,
    /// What the download still lacks of its body. A link is told only of its next blocks.
    pub left_bytes: u64,
    /// When any link last brought bytes.
    pub(super) last_arrival: Instant,
    /// The path cuts no flow sooner than this.
    pub(super) longest_flow_bytes: u64,
    /// How often a silence has proved to be no cut.
    pub(super) false_alarms: u32,
    /// How many more short flows must stop before a cut is no longer likely. It is 0 until one has come whole.
    belief: u32,
    /// What all pulls have brought, and when they began to.
    pub(super) pulled_bytes: u64,
    pub(super) first_pulled: Option<Instant>,
    pub(super) trial: Option<Trial>,
    /// Each flow that is kept short holds a copy.
    pub(super) short_flows: Arc<()>,
}

impl Line {
    pub fn new(start: Instant) -> Self {
        Self {
            datagram_round_trip: None,
            left_bytes: 0,
            last_arrival: start,
            longest_flow_bytes: 0,
            false_alarms: 0,
            belief: 0,
            pulled_bytes: 0,
            first_pulled: None,
            trial: None,
            short_flows: Arc::default(),
        }
    }

    pub fn handle_answer(&mut self, round_trip: Duration) {
        let least = self.datagram_round_trip.get_or_insert(round_trip);
        *least = round_trip.min(*least);
    }

    pub(super) fn is_cut_likely(&self) -> bool {
        self.belief > 0
    }

    /// Whether one more short flow may be opened.
    pub(super) fn has_room(&self) -> bool {
        Arc::strong_count(&self.short_flows) <= SHORT_FLOWS
    }

    pub(super) fn handle_whole_short_flow(&mut self) {
        self.belief = self.belief.max(1) + 1;
    }

    /// Returns whether more have now stopped than have come whole, which no cut explains.
    pub(super) fn handle_lost_short_flow(&mut self) -> bool {
        self.belief = self.belief.saturating_sub(1);
        !self.is_cut_likely()
    }

    pub(super) fn handle_false_alarm(&mut self) {
        (self.false_alarms, self.belief) = (self.false_alarms + 1, 0);
    }

    /// Notes bytes on a flow or a pull that has now brought this many.
    pub(super) fn handle_arrival(&mut self, brought_bytes: u64) {
        self.last_arrival = Instant::now();
        self.longest_flow_bytes = self.longest_flow_bytes.max(brought_bytes);
    }
}
