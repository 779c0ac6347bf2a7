//! How messages are counted and numbered on a link.

use std::time::Duration;

use lanternway_protocol::Lane;

/// The lanes, in the order of their numbers on the wire.
pub const LANES: [Lane; 3] = [Lane::Round, Lane::Uploads, Lane::Bulk];

pub const FRAME_HEADER_BYTES: usize = 4;

/// What a queued message is counted to cost beyond its length, so that tiny ones are bounded too.
pub const MESSAGE_OVERHEAD_BYTES: usize = 256;

/// How long a dialler may have nothing to say before it sends an empty frame.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// Acknowledgements are at least this far apart, and this close while the protocol is behind.
pub const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(200);

/// In place of an acknowledgement: a host with a higher number has this lane.
pub const OUTRANKED: u64 = u64::MAX;
