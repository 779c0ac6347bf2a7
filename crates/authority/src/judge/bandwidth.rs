//! Tor's bandwidth file format, versions 1.0 to 1.6.

use std::{collections::HashMap, path::Path, time::Duration};

use lanternway_files::config::{self, FileError};
use lanternway_format::{PublicKey, Timestamp};

/// The largest bandwidth file. A scanner writes about 700 bytes a relay.
const MAX_FILE_BYTES: u64 = 256 << 20;

/// How old a file's newest measurement may be.
const MAX_AGE: Duration = Duration::from_secs(3 * 24 * 3600);

/// A scanner's measurements.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BandwidthFile {
    measured_at: Timestamp,
    kilobytes_per_second: HashMap<PublicKey, u32>,
}

impl BandwidthFile {
    /// Reads a file. An error names it and the line.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::parse(&config::read_text(path, MAX_FILE_BYTES)?)
            .map_err(|error| FileError::new(path, error))
    }

    /// Reads a file's text. Unknown keys are ignored, as the format requires.
    pub fn parse(text: &str) -> Result<Self, BandwidthError> {
        let mut lines = (1..).zip(text.lines());
        let seconds = lines.next().and_then(|(_, line)| line.trim().parse().ok());
        let measured_at = Timestamp::from_secs(seconds.ok_or(BandwidthError::NoTimestamp)?);
        if !text.ends_with('\n') {
            return Err(BandwidthError::CutShort);
        }

        let mut relays = HashMap::new();
        // Version 1.0 has no terminator, so its header ends at the first relay.
        let mut in_header = true;
        let mut first_keyless = None;
        for (number, line) in lines {
            let fields = RelayLine::split(line);
            if in_header && (fields.bw.is_none() || !fields.names_a_relay) {
                in_header = !matches!(line, "=====" | "====");
                continue;
            }
            in_header = false;
            if line.trim().is_empty() {
                continue;
            }
            let bandwidth = fields.bw.and_then(|bw| bw.parse::<u64>().ok());
            let bandwidth = bandwidth.ok_or(BandwidthError::Bandwidth(number))?;
            let Some(key) = fields.key else {
                first_keyless.get_or_insert(number);
                continue;
            };
            let key: PublicKey = key.parse().map_err(|_| BandwidthError::Key(number))?;
            let bandwidth = u32::try_from(bandwidth).unwrap_or(u32::MAX);
            if !fields.abstains && relays.insert(key, bandwidth).is_some() {
                return Err(BandwidthError::Repeated(number));
            }
        }
        match first_keyless {
            Some(number) if relays.is_empty() => Err(BandwidthError::Key(number)),
            _ if relays.is_empty() => Err(BandwidthError::NoRelays),
            _ => Ok(Self {
                measured_at,
                kilobytes_per_second: relays,
            }),
        }
    }

    /// The relay's measured bandwidth in kB/s.
    pub fn get(&self, relay: &PublicKey) -> Option<u32> {
        self.kilobytes_per_second.get(relay).copied()
    }

    /// Whether its newest measurement is at most three days old.
    pub fn is_fresh(&self, now: Timestamp) -> bool {
        now.since(self.measured_at) <= MAX_AGE
    }
}

#[derive(Default)]
struct RelayLine<'a> {
    names_a_relay: bool,
    key: Option<&'a str>,
    bw: Option<&'a str>,
    abstains: bool,
}

impl<'a> RelayLine<'a> {
    fn split(line: &'a str) -> Self {
        let mut fields = Self::default();
        let pairs = line.split_ascii_whitespace();
        for (key, value) in pairs.filter_map(|pair| pair.split_once('=')) {
            match key {
                "master_key_ed25519" => (fields.key, fields.names_a_relay) = (Some(value), true),
                "node_id" => fields.names_a_relay = true,
                "bw" => fields.bw = Some(value),
                "vote" => fields.abstains = value == "0",
                _ => {}
            }
        }
        fields
    }
}

/// Why text is not a bandwidth file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum BandwidthError {
    #[error("line 1: expected a timestamp in seconds since 1970")]
    NoTimestamp,
    #[error("the last line has no line break, so the file may be cut short")]
    CutShort,
    #[error("line {0}: expected `bw=` and a whole number of kB/s")]
    Bandwidth(usize),
    #[error("line {0}: expected `master_key_ed25519=` and 43 base64 characters")]
    Key(usize),
    #[error("line {0}: this relay already has a line")]
    Repeated(usize),
    #[error("it measures no relay")]
    NoRelays,
}
