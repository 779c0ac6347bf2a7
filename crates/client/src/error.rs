//! Why a client has no list to offer.

use std::fmt;
use std::io::ErrorKind;

use lanternway_codec::DecodeError;
use lanternway_format::{AgeError, Span, Timestamp, VerifyError};

use crate::WrongClock;
use lanternway_download::{Fault, Offence};
use lanternway_net::http::HttpError;

/// How many caches' faults an error spells out.
const MAX_FAULTS_SHOWN: usize = 4;

/// Why no list may be used now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unusable {
    /// None was ever verified.
    #[error("no valid document has been fetched")]
    Missing,
    /// The newest is too old, or too new.
    #[error(transparent)]
    Age(#[from] AgeError),
}

/// Why a refresh failed.
#[derive(Debug, thiserror::Error)]
pub enum RefreshError {
    /// It ended without a usable list.
    #[error(transparent)]
    NoList(Box<NoList>),
}

/// A refresh that ended without a usable list, and all that is known of the cause.
#[derive(Debug, thiserror::Error)]
pub struct NoList {
    /// What is wrong with what the client holds.
    pub held: Unusable,
    /// Evidence against this machine's clock.
    pub clock: Option<WrongClock>,
    /// Whether the authorities' clocks were the measure of it. Only then is it fit to set a clock by.
    pub clock_settled: bool,
    /// Whether any server sent its time, so that no evidence means a good clock.
    pub clock_checked: bool,
    /// What is wrong with the newest list that servers say they have, if it is newer than that.
    pub elsewhere: Option<AgeError>,
    /// What the servers did.
    pub faults: Vec<Fault>,
    /// Whether the servers were those of the network file, rather than one named by the caller.
    pub from_network_file: bool,
    /// Whether some server answered under its key, whatever came of that.
    pub was_reached: bool,
    /// When the network's first period starts, if by this machine's clock it hasn't yet.
    pub network_starts: Option<Timestamp>,
}

impl NoList {
    /// Whether every update that came was in a newer format than this release reads.
    pub fn suggests_upgrade(&self) -> bool {
        let mut causes = self
            .faults
            .iter()
            .filter_map(|fault| match &fault.offence {
                Offence::Wrong(cause) => Some(cause.downcast_ref()),
                _ => None,
            })
            .peekable();
        causes.peek().is_some()
            && causes.all(|cause| matches!(cause, Some(DecodeError::Version(3..))))
    }

    /// Whether a newer network file is the likely cure: of the servers that it names, none answers,
    /// or those that do serve another network or another succession of authorities.
    pub fn suggests_outdated_network_file(&self) -> bool {
        let foreign = |fault: &Fault| match &fault.offence {
            Offence::Wrong(cause) => {
                matches!(
                    cause.downcast_ref(),
                    Some(VerifyError::OtherNetwork { .. } | VerifyError::Handover(_))
                )
            }
            _ => false,
        };
        let gone = |fault: &Fault| {
            let gone = match &fault.offence {
                Offence::Http(HttpError::Connect(cause)) => cause.kind() != ErrorKind::NotConnected,
                offence => matches!(
                    offence,
                    Offence::Slow(_) | Offence::Status(_) | Offence::Seal(_)
                ),
            };
            gone && self.from_network_file
        };
        !self.faults.is_empty()
            && (!self.was_reached || self.faults.iter().any(foreign))
            && self.faults.iter().all(|fault| {
                gone(fault)
                    || self
                        .faults
                        .iter()
                        .any(|other| other.cache == fault.cache && foreign(other))
            })
    }
}

impl fmt::Display for NoList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.clock, self.held) {
            (Some(clock), held) => write!(f, "{clock}: {held}")?,
            (None, Unusable::Age(age @ AgeError::NotYetValid { from, now, .. }))
                if !self.clock_checked =>
            {
                write!(
                    f,
                    "{age}; if it is in use elsewhere, this machine's clock is behind by at least {}",
                    Span::from(from.since(now))
                )?;
            }
            (None, Unusable::Age(age @ AgeError::Expired { until, now, .. }))
                if !self.clock_checked && now > until =>
            {
                write!(
                    f,
                    "{age}; if it is still in use elsewhere, this machine's clock is ahead by at least {}",
                    Span::from(now.since(until))
                )?;
            }
            (None, held) => {
                held.fmt(f)?;
                if let Some(expired @ AgeError::Expired { .. }) = self.elsewhere {
                    write!(f, "; the servers have none to give, as {expired}")?;
                }
                if let Some(start) = self.network_starts {
                    write!(f, ": the network starts only at {start}")?;
                }
            }
        }
        if self.suggests_upgrade() {
            f.write_str("; the servers send a newer format, so this release of Lanternway is probably too old: upgrade it")?;
        }
        if self.suggests_outdated_network_file() {
            f.write_str("; no server of this network was reached, so if this machine is online and any proxy works, its network file is outdated or wrong")?;
        }
        let mut lines: Vec<_> = self.faults.iter().map(Fault::to_string).collect();
        lines.dedup();
        for line in lines.iter().take(MAX_FAULTS_SHOWN) {
            write!(f, "\n  {line}")?;
        }
        match lines.len().saturating_sub(MAX_FAULTS_SHOWN) {
            0 => Ok(()),
            more => write!(f, "\n  and {more} more"),
        }
    }
}
