//! What happened in a download, and which cache did what.

use std::fmt;
use std::time::{Duration, SystemTime};

use http::StatusCode;
use lanternway_format::Period;

use lanternway_net::Endpoint;
use lanternway_net::http::HttpError;

/// Why a [`Receiver`](super::Receiver) refuses an update.
pub type Rejection = Box<dyn std::error::Error + Send + Sync>;

/// The account of one download.
#[derive(Debug)]
pub struct Report {
    /// How it ended.
    pub outcome: Outcome,
    /// The newest period held at the end. It may have advanced even if the wanted one was missed.
    pub held: Option<Period>,
    /// The cache that the last accepted update, or its first range, came from.
    pub source: Option<Endpoint>,
    /// The connections tried, each for one request.
    pub requests: u32,
    /// How many of them were made while another for the same bytes was still open.
    pub hedges: u32,
    /// The bytes of every reply body read, abandoned ones included.
    pub wire_bytes: u64,
    /// What went wrong on the way, in order.
    pub faults: Vec<Fault>,
    /// For each reply with a `Date`: what it said, and the system's time when it came.
    pub dates: Vec<(SystemTime, SystemTime)>,
}

/// How a download ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The wanted period, or a later one, is held.
    Current,
    /// No cache or no request was left.
    Exhausted,
    /// The policy's time limit passed.
    TimedOut,
}

/// One cache's failure to help.
#[derive(Debug)]
pub struct Fault {
    /// The cache.
    pub cache: Endpoint,
    /// What it did.
    pub offence: Offence,
}

/// The ways in which a cache can fail a client.
#[derive(Debug, thiserror::Error)]
pub enum Offence {
    /// It answered 503.
    #[error("busy")]
    Busy,
    /// It lacks the wanted period.
    #[error("{}", .newest.map_or("has nothing newer".into(), |p| format!("has nothing after period {p}")))]
    Stale {
        /// The newest period that it has, if known.
        newest: Option<Period>,
    },
    /// It was silent or trickling for so long that the client left.
    #[error("too slow: abandoned after {:.1} s", .0.as_secs_f64())]
    Slow(Duration),
    /// The connection failed, or the reply was cut short or too long.
    #[error(transparent)]
    Http(HttpError),
    /// It answered with a status that the interface doesn't have.
    #[error("answered {0}")]
    Status(StatusCode),
    /// Its reply doesn't hold the range that was asked for.
    #[error("sent another range than the one asked for")]
    WrongRange,
    /// Its range of an update differs from the bytes that were verified later.
    #[error("sent false bytes for its range of an update")]
    FalseRange,
    /// Its bytes were refused.
    #[error("sent a bad update: {0}")]
    Wrong(Rejection),
}

impl Report {
    pub(super) fn new(held: Option<Period>) -> Self {
        Self {
            outcome: Outcome::Exhausted,
            held,
            source: None,
            requests: 0,
            hedges: 0,
            wire_bytes: 0,
            faults: Vec::new(),
            dates: Vec::new(),
        }
    }

    /// How many answers said that the wanted period isn't there.
    pub fn stale_answers(&self) -> usize {
        let stale = |fault: &&Fault| matches!(fault.offence, Offence::Stale { .. });
        self.faults.iter().filter(stale).count()
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.cache, self.offence)
    }
}
