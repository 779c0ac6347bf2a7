//! The guards that may run an [errand](crate::Errand), as they are stored.

use std::net::SocketAddr;

use lanternway_format::PublicKey;
use serde::{Deserialize, Serialize};

/// A guard's addresses, of which the first names it, and its key if that is known.
pub(crate) type Runner = (Vec<SocketAddr>, Option<PublicKey>);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// The stored guards' addresses that were within reach when `runners` were looked up.
    pub as_of: Vec<SocketAddr>,
    /// They are looked up once, or a cache could steer the errand by sending an expired list without the first few.
    pub runners: Vec<Runner>,
    pub passed_over: Vec<SocketAddr>,
}
