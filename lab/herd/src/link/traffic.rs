//! What the servers' links carried in a run.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Bytes between servers and clients, with every header down to Ethernet's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Traffic {
    /// What the uplinks of the caches and the mirror sent.
    pub sent_bytes: u64,
    /// What they dropped because their queues were full.
    pub dropped_bytes: u64,
    /// What the caches' inbound links brought them.
    pub inbound_bytes: u64,
    /// What those dropped.
    pub inbound_dropped_bytes: u64,
    /// What the authorities' uplink sent.
    pub authorities_sent_bytes: u64,
    /// What their link dropped, either way.
    pub authorities_dropped_bytes: u64,
    /// The headers in all that servers sent.
    pub header_bytes: u64,
    /// What never reached its client of the rest.
    pub lost_bytes: u64,
}

impl std::ops::AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.sent_bytes += other.sent_bytes;
        self.dropped_bytes += other.dropped_bytes;
        self.inbound_bytes += other.inbound_bytes;
        self.inbound_dropped_bytes += other.inbound_dropped_bytes;
        self.authorities_sent_bytes += other.authorities_sent_bytes;
        self.authorities_dropped_bytes += other.authorities_dropped_bytes;
        self.header_bytes += other.header_bytes;
        self.lost_bytes += other.lost_bytes;
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let links = [
            ("caches' uplinks", self.sent_bytes, self.dropped_bytes),
            (
                "their inbound links",
                self.inbound_bytes,
                self.inbound_dropped_bytes,
            ),
            (
                "the authorities' link",
                self.authorities_sent_bytes,
                self.authorities_dropped_bytes,
            ),
        ];
        let parts = links.map(|(name, sent, dropped)| {
            let [sent, dropped] = [sent, dropped].map(|bytes| bytes / 1_000_000);
            format!("{name} carried {sent} MB and dropped {dropped} MB")
        });
        f.write_str(&parts.join("; "))
    }
}
