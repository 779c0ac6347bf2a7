//! The bandwidth file. It has each relay's results too, so it is all that a scanner stores.

use std::fmt::Write as _;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use lanternway_files::config::{self, FileError};
use lanternway_files::take_over;
use lanternway_format::{PublicKey, Timestamp};

use crate::results::{KEPT_RESULTS, Record, Results};

/// A relay's line has about 170 bytes.
const MAX_FILE_BYTES: u64 = 256 << 20;
const SOFTWARE: &str = "software=lanternway";
const TERMINATOR: &str = "=====";
/// How the format says that too few relays are measured.
const TOO_FEW: &str = " under_min_report=1 vote=0";
/// And that one relay has no result that counts.
const SHELVED: &str = " unmeasured=1 vote=0";

pub struct ResultsFile {
    path: PathBuf,
    _lock: File,
}

impl ResultsFile {
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let lock_path = path.with_added_extension("lock");
        let lock = File::create(&lock_path).map_err(|cause| FileError::new(&lock_path, cause))?;
        let is_taken = |error: &_| matches!(error, TryLockError::WouldBlock);
        take_over(|| lock.try_lock(), is_taken).map_err(|cause| {
            FileError::new(path, format!("another scanner may be writing it: {cause}"))
        })?;
        Ok(Self {
            path: path.into(),
            _lock: lock,
        })
    }

    pub fn read(&self) -> Result<Results, FileError> {
        let mut results = Results::default();
        let text = match self.path.try_exists() {
            Ok(false) => String::new(),
            _ => config::read_text(&self.path, MAX_FILE_BYTES)?,
        };
        let mut lines = (1..).zip(text.lines().map(str::trim));
        let mut skip_to = |wanted| lines.any(|(_, line)| line == wanted);
        if !(text.trim().is_empty() || skip_to(SOFTWARE) && skip_to(TERMINATOR)) {
            let cause = "this scanner didn't write it, and won't replace it; move it away first";
            return Err(FileError::new(&self.path, cause));
        }
        for (number, line) in lines.filter(|(_, line)| !line.is_empty()) {
            let Some((relay, record)) = parse_line(line) else {
                let path = self.path.display();
                tracing::warn!("{path}: line {number} is damaged, so its relay is measured anew");
                continue;
            };
            results.relays.insert(relay, record);
            results.is_complete |= !line.contains(TOO_FEW) && !line.contains(SHELVED);
        }
        Ok(results)
    }

    /// Its date is the newest result's, so authorities notice a scanner that runs and measures nothing.
    pub fn write(&self, results: &Results) -> Result<(), FileError> {
        let Some(newest) = results.relays.values().map(|it| it.time).max() else {
            return Ok(());
        };
        let mut text = format!(
            "{}\nversion=1.4.0\n{SOFTWARE}\nsoftware_version={}\n{TERMINATOR}\n",
            newest.as_secs(),
            env!("CARGO_PKG_VERSION")
        );
        let mut relays = Vec::from_iter(&results.relays);
        relays.sort_unstable_by_key(|(relay, _)| *relay);
        for (relay, record) in relays {
            let mark = match (record.is_shelved, results.is_complete) {
                (true, _) => SHELVED,
                (false, false) => TOO_FEW,
                (false, true) => "",
            };
            let rates = Vec::from_iter(record.rates.iter().map(u32::to_string));
            let held =
                (record.held).map_or(String::new(), |it| format!(" held_at={}", it.as_secs()));
            let _ = writeln!(
                text,
                "bw={}{mark} master_key_ed25519={relay} node_id=${} measured_at={}{held} results={}",
                record.bandwidth(),
                hex::encode_upper(relay.id().0),
                record.time.as_secs(),
                rates.join(",")
            );
        }
        config::write_atomically(&self.path, text.as_bytes())
    }
}

fn parse_line(line: &str) -> Option<(PublicKey, Record)> {
    let value = |key| line.split(' ').find_map(|pair| pair.strip_prefix(key));
    let rates = value("results=")?.split(',').take(KEPT_RESULTS);
    let time = |key| Some(Timestamp::from_secs(value(key)?.parse().ok()?));
    let record = Record {
        time: time("measured_at=")?,
        held: time("held_at="),
        is_shelved: line.contains(SHELVED),
        rates: rates.map(|it| it.parse().ok()).collect::<Option<_>>()?,
    };
    Some((value("master_key_ed25519=")?.parse().ok()?, record))
}
