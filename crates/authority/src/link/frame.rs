//! How messages are counted and numbered on a link.

use std::time::Duration;

use lanternway_protocol::Lane;
pub use lanternway_protocol::link::{
    ACKNOWLEDGEMENT_BYTES, ACKNOWLEDGEMENT_INTERVAL, FRAME_HEADER_BYTES, MESSAGE_OVERHEAD_BYTES,
};

/// The lanes, in the order of their numbers on the wire.
pub const LANES: [Lane; 3] = [Lane::Round, Lane::Uploads, Lane::Bulk];

/// How long a dialler may have nothing to say before it sends an empty frame.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// In place of an acknowledgement: a host with a higher number has this lane.
pub const OUTRANKED: u64 = u64::MAX;
