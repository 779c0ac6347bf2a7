//! What a wave hands to one client.

use std::sync::Arc;

use lanternway_download::Policy;
use lanternway_format::{Period, Timestamp};
use lanternway_net::{Clock, Endpoint};

use crate::library::Held;
use crate::path::Path;
use crate::visit::Visit;

/// What one client sets out with.
pub(crate) struct Assignment {
    pub visit: Visit,
    /// The period that it must reach.
    pub period: Period,
    pub held: Option<Arc<Held>>,
    /// Whether it asks before the top.
    pub ahead: bool,
    /// Whether it may use datagrams.
    pub datagrams: bool,
    /// Its first directory guard. A real client is given no other, and draws the rest itself.
    pub first: Option<Endpoint>,
    /// Its kind of line.
    pub line: String,
    pub path: Path,
    pub clock: Clock,
}

impl Assignment {
    /// What this client's clock reads.
    pub fn now(&self) -> Timestamp {
        self.visit.own_time(self.clock.now())
    }

    pub fn policy(&self) -> Policy {
        Policy {
            datagrams: self.datagrams,
            ..Policy::DIRECT
        }
    }
}
