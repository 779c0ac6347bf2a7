//! What the links of one download know of the path that they share.
//!
//! Nothing here sets the length of a request, so no server can choose what another is shown.

use std::sync::Arc;
use std::time::Duration;

use lanternway_net::time::Instant;

use super::race::Trial;

pub(in crate::driver) struct Line {
    /// That of the quickest question by datagram. Without one, links use streams.
    pub datagram_round_trip: Option<Duration>,
    /// What the download still lacks of its body. A link is told only of its next blocks.
    pub left_bytes: u64,
    /// When any link last brought bytes.
    pub(super) last_arrival: Instant,
    /// The path cuts no flow sooner than this.
    pub(super) longest_flow_bytes: u64,
    /// Whether a short flow has come whole, and nothing that was silent has gone on since.
    pub(super) is_cut_likely: bool,
    /// Whether a silent flow has gone on after all, or most short flows have stopped too.
    pub(super) was_misled: bool,
    /// How many more short flows have come whole than have stopped.
    short_flows_ahead: i32,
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
            is_cut_likely: false,
            was_misled: false,
            short_flows_ahead: 0,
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

    pub(super) fn handle_whole_short_flow(&mut self) {
        self.is_cut_likely = true;
        self.short_flows_ahead += 1;
    }

    /// Returns whether more have now stopped than have come whole, which no cut explains.
    pub(super) fn handle_lost_short_flow(&mut self) -> bool {
        self.short_flows_ahead -= 1;
        let is_misled = self.short_flows_ahead < 0;
        if is_misled {
            (self.was_misled, self.short_flows_ahead) = (true, 0);
        }
        is_misled
    }

    /// Notes bytes on a flow or a pull that has now brought this many.
    pub(super) fn handle_arrival(&mut self, brought_bytes: u64) {
        self.last_arrival = Instant::now();
        self.longest_flow_bytes = self.longest_flow_bytes.max(brought_bytes);
    }
}
