//! What became of every byte that servers sent to clients.

use std::fmt;

use serde::Serialize;

use crate::WaveRecord;
use crate::link::Traffic;

/// The parts add up to what the servers' links sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Account {
    /// The one delta or snapshot that each client which finished needed.
    pub bodies: i64,
    /// What hides a delta's base.
    pub padding: i64,
    /// What clients read of replies beyond those two: repeats, sealing, and downloads that came to nothing.
    pub repeats: i64,
    /// What they read beside replies: offers, refusals, and the heads of datagrams and of HTTP.
    pub control: i64,
    /// The headers of Ethernet, IP, UDP and TCP, and so all of a bare acknowledgement.
    pub headers: i64,
    /// What was lost on the way, or dropped at a client's line.
    pub lost: i64,
    /// What arrived after the client had ended, or twice by TCP, or went to a nuisance.
    pub unread: i64,
}

impl Account {
    /// Of all of a run's waves.
    pub fn new(link: &Traffic, waves: &WaveRecord) -> Self {
        let replies = waves
            .classes()
            .map(|(_, class)| class.wire_bytes)
            .sum::<u64>() as i64;
        let sent = (link.sent_bytes + link.authorities_sent_bytes) as i64;
        let (bodies, padding) = (waves.needed_bytes as i64, waves.padding_bytes as i64);
        let (read, headers, lost) = (
            waves.read_bytes as i64,
            link.header_bytes as i64,
            link.lost_bytes as i64,
        );
        Self {
            bodies,
            padding,
            repeats: replies - bodies - padding,
            control: read - replies,
            headers,
            lost,
            unread: sent - headers - lost - read,
        }
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [
            ("bodies", self.bodies),
            ("padding", self.padding),
            ("repeats", self.repeats),
            ("control", self.control),
            ("headers", self.headers),
            ("lost", self.lost),
            ("unread", self.unread),
        ];
        let all = parts.iter().map(|(_, bytes)| *bytes).sum::<i64>().max(1) as f64;
        let parts = parts.map(|(name, bytes)| format!("{name} {:.1}%", 100.0 * bytes as f64 / all));
        write!(f, "of the bytes sent: {}", parts.join(", "))
    }
}
