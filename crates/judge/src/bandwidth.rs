//! Tor's bandwidth file format. `docs/bandwidth.md` says how it names relays.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    path::Path,
    time::Duration,
};

use hex::FromHex;
use lanternway_files::config::{self, FileError};
use lanternway_format::{Fingerprint, PublicKey, Timestamp};

/// The largest bandwidth file. A scanner writes about 700 bytes a relay.
const MAX_FILE_BYTES: u64 = 256 << 20;

/// How far a file's newest measurement may be from the present.
pub(crate) const MAX_AGE: Duration = Duration::from_secs(3 * 24 * 3600);

/// A scanner's measurements.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BandwidthFile {
    measured_at: Timestamp,
    kilobytes_per_second: BTreeMap<Fingerprint, u32>,
    skipped: Option<(BandwidthError, usize)>,
}

/// What an authority's scanner says of one relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measurement {
    /// There is no fresh file.
    NoFile,
    /// The file lacks the relay.
    Missing,
    /// In kB/s.
    Of(u32),
}

impl Measurement {
    /// Looks the relay up.
    pub fn of(relay: &PublicKey, file: Option<&BandwidthFile>) -> Self {
        file.map_or(Self::NoFile, |file| {
            file.get(relay).map_or(Self::Missing, Self::Of)
        })
    }
}

impl BandwidthFile {
    /// Reads a file. An error names it and the line.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let bytes = config::read_bytes(path, MAX_FILE_BYTES)?;
        // A stray byte spoils its own line at most.
        Self::parse(&String::from_utf8_lossy(&bytes)).map_err(|error| FileError::new(path, error))
    }

    /// Reads a file's text. Unknown keys are ignored, as the format requires, and bad lines are
    /// [skipped](Self::skipped), unless no measurement is left.
    pub fn parse(text: &str) -> Result<Self, BandwidthError> {
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines());
        let mut lines = lines.filter(|(_, line)| !is_blank_or_annotation(line));
        let (number, first) = lines.next().unwrap_or((1, ""));
        let seconds = first.trim().parse();
        let seconds = seconds.map_err(|_| BandwidthError::NoTimestamp(number))?;
        // Some scanners write in place, and half a file would leave half the relays unmeasured.
        if !text.trim_end_matches([' ', '\t']).ends_with('\n') {
            return Err(BandwidthError::CutShort);
        }

        let (mut relays, mut repeated) = (HashMap::new(), HashSet::new());
        let mut skipped = None;
        // The terminator is optional, so the header also ends at the first relay.
        let mut in_header = true;
        for (number, line) in lines {
            let fields = RelayLine::split(line);
            if in_header && fields.key.or(fields.node_id).is_none() {
                in_header = !matches!(line.trim(), "=====" | "====");
                continue;
            }
            in_header = false;
            let outcome = fields.measurement(number).and_then(|measurement| {
                match measurement
                    .filter(|(key, bandwidth)| relays.insert(*key, *bandwidth).is_some())
                {
                    Some((key, _)) => {
                        repeated.insert(key);
                        Err(BandwidthError::Repeated(number))
                    }
                    None => Ok(()),
                }
            });
            if let Err(error) = outcome {
                skipped.get_or_insert((error, 0)).1 += 1;
            }
        }
        relays.retain(|key, _| !repeated.contains(key));
        match skipped {
            Some((error, _)) if relays.is_empty() => Err(error),
            _ => Ok(Self {
                measured_at: Timestamp::from_secs(seconds),
                kilobytes_per_second: relays.into_iter().collect(),
                skipped,
            }),
        }
    }

    /// The relay's measured bandwidth in kB/s.
    pub fn get(&self, relay: &PublicKey) -> Option<u32> {
        self.kilobytes_per_second.get(&relay.id()).copied()
    }

    /// Whether it measures no relay, which is how a scanner says that it has too few results.
    pub fn is_empty(&self) -> bool {
        self.kilobytes_per_second.is_empty()
    }

    /// What is wrong with the first bad line, and how many there are.
    pub fn skipped(&self) -> Option<(BandwidthError, usize)> {
        self.skipped
    }

    /// Whether its newest measurement is within three days of now. A date in the far future, such
    /// as one in milliseconds, would otherwise never grow old.
    pub fn is_fresh(&self, now: Timestamp) -> bool {
        now.since(self.measured_at).max(self.measured_at.since(now)) <= MAX_AGE
    }
}

/// Tor's archives put lines such as `@type bandwidth-file 1.0` above each file.
fn is_blank_or_annotation(line: &str) -> bool {
    matches!(line.trim_start().chars().next(), None | Some('@'))
}

#[derive(Default)]
struct RelayLine<'a> {
    node_id: Option<&'a str>,
    key: Option<&'a str>,
    bw: Option<&'a str>,
    abstains: bool,
}

impl<'a> RelayLine<'a> {
    fn split(line: &'a str) -> Self {
        let mut fields = Self::default();
        let pairs = line.split_whitespace();
        for pair in pairs.filter_map(|pair| pair.split_once('=')) {
            match pair {
                ("master_key_ed25519", key) => fields.key = Some(key.trim_end_matches('=')),
                ("node_id", id) => fields.node_id = Some(id.trim_start_matches('$')),
                ("bw", bandwidth) => fields.bw = Some(bandwidth),
                // Without this the format demands that `bw` be used, even beside `unmeasured=1`.
                ("vote", "0") => fields.abstains = true,
                _ => {}
            }
        }
        fields
    }

    /// `None` for a line that is there only for diagnosis, or that names a relay by an RSA key alone.
    fn measurement(&self, number: usize) -> Result<Option<(Fingerprint, u32)>, BandwidthError> {
        if self.abstains {
            return Ok(None);
        }
        let id = match (self.key, self.node_id.unwrap_or_default()) {
            (Some(key), _) => key.parse().ok().as_ref().map(PublicKey::id),
            (None, id) if RsaFingerprint::from_hex(id).is_ok() => return Ok(None),
            (None, id) => (id.parse().ok()).or(FromHex::from_hex(id).ok().map(Fingerprint)),
        };
        let bandwidth = self.bw.and_then(|bw| bw.parse::<u64>().ok());
        let id = id.ok_or(BandwidthError::Key(number))?;
        let bandwidth = bandwidth.ok_or(BandwidthError::Bandwidth(number))?;
        Ok(Some((id, u32::try_from(bandwidth).unwrap_or(u32::MAX))))
    }
}

/// What `node_id` is in Tor. No relay here has such a key.
type RsaFingerprint = [u8; 20];

/// What is wrong with a bandwidth file, or with one line of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum BandwidthError {
    #[error("line {0}: expected a timestamp in seconds since 1970, as ASCII text")]
    NoTimestamp(usize),
    #[error("the last line has no line break, so the file may be cut short")]
    CutShort,
    #[error("line {0}: expected `bw=` and a whole number of kB/s")]
    Bandwidth(usize),
    #[error(
        "line {0}: expected `master_key_ed25519=` and 43 base64 characters, or `node_id=` and an id"
    )]
    Key(usize),
    #[error("line {0}: this relay already has a line, so neither counts")]
    Repeated(usize),
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELAY: PublicKey = PublicKey([0xab; 32]);

    fn read(line: &str) -> Result<Option<u32>, BandwidthError> {
        BandwidthFile::parse(&format!("1\n{line}\n")).map(|file| file.get(&RELAY))
    }

    #[test]
    fn only_vote_0_keeps_a_line_from_being_used() {
        let line = format!("bw=1 master_key_ed25519={RELAY} unmeasured=1");
        for (vote, weight) in [("", Some(1)), ("vote=1", Some(1)), ("vote=0", None)] {
            assert_eq!(read(&format!("{line} {vote}")), Ok(weight), "{vote}");
        }
    }

    #[test]
    fn a_node_id_alone_makes_a_good_line() {
        for (id, outcome) in [
            (RELAY.id().to_string(), Ok(Some(5))),
            (format!("${}", "AB".repeat(16)), Ok(Some(5))),
            (format!("${}", "AB".repeat(20)), Ok(None)),
            ("ab".repeat(20), Ok(None)),
            ("AB".repeat(19), Err(BandwidthError::Key(2))),
        ] {
            assert_eq!(read(&format!("node_id={id} bw=5")), outcome, "{id}");
        }
    }
}
