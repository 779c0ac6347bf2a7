//! What a driver reports of its links.

use std::time::Duration;

/// What the links to a quorum have lately shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    /// How much more each may be given on the uploads' lane.
    pub room_bytes: usize,
    /// What the others have shown.
    pub slowest: Slowest,
    /// How long messages queue on them, or zero if they aren't full.
    pub wait: Duration,
    /// Whether every quorum of live peers has one on a thin link.
    pub is_thin: bool,
}

impl Pace {
    /// How often a driver reports it, at most. What was sent on one report is on the links by the next.
    pub const INTERVAL: Duration = Duration::from_millis(50);
}

/// The slowest live link that can't be a liar's alone. A quorum may do without that peer now, but a round needs it
/// as soon as another fails, and it must then hold every upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slowest {
    /// How much more it may be given.
    pub room_bytes: usize,
    /// Whether it has been full more than once, at far less than the bound on a round assumes.
    pub is_thin: bool,
}

impl Slowest {
    /// One that holds nothing back.
    pub const UNHINDERED: Self = Self {
        room_bytes: usize::MAX,
        is_thin: false,
    };
}
