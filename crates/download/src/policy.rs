//! How a download asks, how long it waits, and when it stops.

use std::time::Duration;

/// Bytes keep a request alive only at this rate, so a trickle runs out of time as silence does.
pub(crate) const LIVE_BYTES_PER_S: u32 = 512;

/// The ways, the patience and the limits of a download.
#[derive(Clone, Debug)]
pub struct Policy {
    /// Whether to use datagrams, where the transport carries them.
    pub datagrams: bool,
    /// Whether to seal requests to servers whose keys are known. Turn it off only where every cache
    /// is a stock web server: the path then reads and can forge all that is said.
    pub sealed: bool,
    /// Whether to open connections before it is known that they are needed, to save round trips.
    pub spare_connections: bool,
    /// The least silence after which another cache is asked too. It grows with the round trip.
    pub patience: Duration,
    /// The silence after which a request is given up.
    pub silence_limit: Duration,
    /// The time after which the whole download stops.
    pub time_limit: Duration,
}

impl Policy {
    /// For direct connections. The default.
    pub const DIRECT: Self = Self {
        datagrams: true,
        sealed: true,
        spare_connections: true,
        patience: Duration::from_millis(330),
        silence_limit: Duration::from_secs(10),
        time_limit: Duration::from_secs(600),
    };

    /// For a proxy or an anonymity network, where opening a stream is costly and can take seconds.
    pub const TUNNELLED: Self = Self {
        datagrams: false,
        spare_connections: false,
        patience: Duration::from_secs(3),
        silence_limit: Duration::from_secs(30),

        ..Self::DIRECT
    };

    /// For JavaScript's `fetch`, and the default there. It shows no handshake, so a silence is of two round trips.
    pub const FETCHED: Self = Self {
        datagrams: false,
        spare_connections: false,
        patience: Self::DIRECT.patience.saturating_mul(2),
        ..Self::DIRECT
    };
}

impl Default for Policy {
    fn default() -> Self {
        match cfg!(target_family = "wasm") {
            true => Self::FETCHED,
            false => Self::DIRECT,
        }
    }
}
