//! How long a download waits, and when it stops.

use std::time::Duration;

/// The patience and the limits of a download.
#[derive(Clone, Debug)]
pub struct Policy {
    /// The least silence after which a second cache is asked too. The first is not cancelled.
    /// It grows with the time that the connection took to open, and with each further hedge.
    pub patience: Duration,
    /// A body that flows more slowly than this is hedged, unless the client's own link is busy.
    pub min_bytes_per_second: u32,
    /// The longest that a cache's promise to start a body later is believed.
    pub max_promise: Duration,
    /// The silence after which a connection is closed.
    pub silence_limit: Duration,
    /// The time after which the whole download stops.
    pub time_limit: Duration,
    /// How many requests a download may make. Splitting an update adds three for each range.
    pub max_requests: u32,
    /// How many caches must lack the wanted period before the client believes that all do.
    pub max_stale_answers: usize,
    /// How many ranges of one update are fetched at a time.
    pub parallel_ranges: usize,
    /// An update is fetched in ranges when the client is cold, or more periods behind than this.
    pub split_behind: u64,
}

impl Policy {
    /// For direct connections, with round trips of up to about 300 ms. The default.
    pub const DIRECT: Self = Self {
        patience: Duration::from_millis(400),
        min_bytes_per_second: 24 * 1024,
        max_promise: Duration::from_secs(6),
        silence_limit: Duration::from_secs(10),
        time_limit: Duration::from_secs(600),
        max_requests: 16,
        max_stale_answers: 6,
        parallel_ranges: 8,
        split_behind: 48,
    };

    /// For a proxy or an anonymity network, where opening a stream can take seconds.
    pub const TUNNELLED: Self = Self {
        patience: Duration::from_secs(3),
        min_bytes_per_second: 8 * 1024,
        silence_limit: Duration::from_secs(30),
        parallel_ranges: 4,
        ..Self::DIRECT
    };
}

impl Default for Policy {
    fn default() -> Self {
        Self::DIRECT
    }
}
