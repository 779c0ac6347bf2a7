//! What happened in a download, and which cache did what.

use std::fmt;
use std::time::{Duration, SystemTime};

use lanternway_format::Period;
use lanternway_net::Endpoint;
use lanternway_net::http::HttpError;
use lanternway_net::seal::{Hint, SealError};
use lanternway_net::time::Reading;
use serde::Serialize;

/// Why a [`Receiver`](super::Receiver) refuses an update.
pub type Rejection = Box<dyn std::error::Error + Send + Sync>;

/// The account of one download.
#[derive(Debug, Default)]
pub struct Report {
    /// How it ended.
    pub outcome: Outcome,
    /// The newest period held at the end. It may have advanced even if the wanted one was missed.
    pub held: Option<Period>,
    /// Whether that period is no one cache's choice, and so may be named in later requests: it is
    /// the one wanted, or independent sources agree that there is none newer.
    pub corroborated: bool,
    /// The cache that gave the last accepted update, or its outline.
    pub source: Option<Endpoint>,
    /// How that cache was asked; with no update, how the last that had none was.
    pub way: Option<Way>,
    /// The requests made, by datagram or on a stream. Probes and unused connections aren't counted.
    pub requests: u32,
    /// How many of them were made while another for the same bytes was still open.
    pub hedges: u32,
    /// The bytes of every update read, with the sealed answer ahead of it. Abandoned ones are included.
    pub wire_bytes: u64,
    /// For each part of the last accepted update: how long after the start it had come, and its length.
    pub arrivals: Vec<(Duration, u64)>,
    /// What went wrong on the way, in order.
    pub faults: Vec<Fault>,
    /// The hinted caches that may have seen the client, and haven't failed.
    pub hinted: Vec<Hint>,
    /// If no guard helped and another could be drawn, those that failed without a word of their own. The client's link
    /// may be to blame, so it is for the caller to try them again before it [draws](crate::Guards::handle_betrayal).
    pub unheard_guards: Vec<Endpoint>,
    /// How many witnesses failed or stayed silent.
    pub failed_witnesses: usize,
    /// Whether it went on to all witnesses, though its job may have named only a few.
    pub asked_all_witnesses: bool,
    /// How many servers said that they lack the wanted list. Only those of the client's own choice count, each once.
    pub denials: usize,
    /// Whether one of them said that its newest is the period held.
    pub has_voucher: bool,
    /// What each server that was not hinted at said the time was.
    pub times: Vec<ServerTime>,
    /// The period of an authority's introduction that was good, but too far from the wanted one to be used.
    pub introduced_in: Option<Period>,
    /// Whether it ended because the servers' deltas start from another list than the base.
    pub other_base: Option<OtherBase>,
}

/// How sure it is that servers hold another list of the base's period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OtherBase {
    /// Those who say so could all be liars, or the path, but there is nobody better to ask.
    Claimed,
    /// More authorities than can be liars say so under seal.
    Confirmed,
}

/// How a download ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Outcome {
    /// The wanted period, or a later one, is held.
    Current,
    /// No source was left to ask.
    #[default]
    Exhausted,
    /// The policy's time limit passed.
    TimedOut,
}

/// How a request that names the period held travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Way {
    /// Sealed, in datagrams.
    Datagram,
    /// Sealed, on a stream.
    Stream,
    /// As plain HTTP, because the server's key isn't known.
    Plain,
    /// To a mirror, by TLS.
    Https,
}

/// A server's word on the time. Nobody signs it.
#[derive(Clone, Debug)]
pub struct ServerTime {
    /// Who said it.
    pub server: Endpoint,
    /// What it said.
    pub time: SystemTime,
    /// When that was heard.
    pub heard: Reading,
    /// Whether it came under the server's key. If not, the path may have written it.
    pub is_sealed: bool,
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
    /// It refused for want of room.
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
    /// It offered an endless update, or one far longer than another cache needed.
    #[error("offered a far longer update than was needed")]
    Outsized,
    /// The connection failed, or the reply was cut short or too long.
    #[error(transparent)]
    Http(#[from] HttpError),
    /// It couldn't read the sealed request, or the reply isn't its own.
    #[error(transparent)]
    Seal(#[from] SealError),
    /// It answered with a status that the interface doesn't have.
    #[error("answered with status {0}")]
    Status(u16),
    /// What came is a web page, or the way to one.
    #[error(
        "answered with a web page (HTML) or a redirect, as a captive portal does: this network may want you to sign in"
    )]
    WebPage,
    /// Its reply isn't of the kind, the range or the length that was asked for.
    #[error("sent something else than what was asked for")]
    WrongRange,
    /// Its range of a snapshot differs from the bytes that were verified later.
    #[error("sent false bytes for its range of an update")]
    FalseRange,
    /// Its document is properly signed, but not in use yet, and so no substitute for the one that is.
    #[error("sent a list of period {0}, which is too far in the future")]
    Premature(Period),
    /// Its bytes were refused.
    #[error("sent a bad update: {0}")]
    Wrong(Rejection),
    /// It is a mirror, and something is wrong with one of its files.
    #[error("its file {0}")]
    Mirror(Rejection),
}

impl Report {
    /// How many answers said that the wanted period isn't there.
    pub fn stale_answers(&self) -> usize {
        let stale = |fault: &&Fault| matches!(fault.offence, Offence::Stale { .. });
        self.faults.iter().filter(stale).count()
    }
}

impl Way {
    /// Its name in reports.
    pub fn name(self) -> &'static str {
        match self {
            Self::Datagram => "datagram",
            Self::Stream => "stream",
            Self::Plain => "plain",
            Self::Https => "https",
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.cache, self.offence)
    }
}
