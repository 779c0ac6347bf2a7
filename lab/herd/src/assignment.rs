//! What a wave hands to one client.

use std::sync::Arc;

use lanternway_format::Period;
use lanternway_net::Endpoint;

use crate::library::Held;
use crate::visit::{Path, Visit};

/// What one client sets out with.
pub(crate) struct Assignment {
    pub visit: Visit,
    /// The period that it must reach.
    pub period: Period,
    pub held: Option<Arc<Held>>,
    /// Whether it asks before the top.
    pub ahead: bool,
    pub first: Option<Endpoint>,
    pub path: Path,
}
