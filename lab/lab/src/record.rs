//! The events of a history, and the files that a role writes them to. See `lab/history.md`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use lanternway_files::config;
use lanternway_format::{Digest, Nickname, Period, PublicKey, Timestamp};
use lanternway_herd::{Histogram, Holding, Via, WaveRecord};
use lanternway_net::system_time;
use lanternway_protocol::{View, Work};
use serde::{Deserialize, Serialize};

use crate::scenario::Servers;
use crate::scenario::crowd::Figures;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Line {
    pub time_ms: Timestamp,
    pub node: String,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
pub enum Event {
    Signature {
        period: Period,
        digest: Digest,
        line: String,
    },
    Vote {
        period: Period,
    },
    Acknowledged {
        batch: Digest,
        listed_from: Period,
        voted: Period,
    },
    Published {
        period: Period,
        signatures: usize,
        merge: u32,
    },
    Decided {
        period: Period,
        view: View,
    },
    Work {
        period: Period,
        seconds: BTreeMap<Work, f64>,
    },
    Accused {
        authority: String,
    },
    Served {
        period: Period,
        digest: Digest,
        signatures: String,
        file: Digest,
    },
    InUse {
        period: Option<Period>,
        file: Option<Digest>,
    },
    Receipt {
        relay: PublicKey,
        revision: u32,
        origin: String,
        sent_ms: Timestamp,
        batch: Digest,
        listed_from: Period,
        first: bool,
    },
    Refusal {
        relay: PublicKey,
        revision: u32,
        sent_ms: Timestamp,
        cause: String,
    },
    BadUpload {
        kind: BadUpload,
        origin: String,
        accepted: bool,
    },
    Refreshes {
        source: Option<String>,
        period: Period,
        #[serde(flatten)]
        held: Holding,
        via: Via,
        count: u64,
    },
    /// Many `Refreshes` in one line, for a record's sake. A history has none.
    RefreshesBySource {
        period: Period,
        #[serde(flatten)]
        held: Holding,
        via: Via,
        sources: Vec<(Option<String>, u64)>,
    },
    Running {
        clock_offset_ms: i64,
        asked_every_ms: u64,
    },
    Use {
        period: Period,
        clock_ms: Timestamp,
        held: Held,
        used: bool,
        cause: Option<String>,
    },
    Wave {
        period: Period,
        record: serde_json::Value,
    },
    /// A wave whose clients fetched filler of Tor's sizes. No promise is about them, and in a `wave`
    /// the checker would rightly miss the documents that they ended with.
    FillerWave {
        period: Period,
        record: serde_json::Value,
    },
    Fault {
        id: usize,
        kind: String,
        #[serde(flatten)]
        details: serde_json::Map<String, serde_json::Value>,
    },
    Recovered {
        id: usize,
    },
    Started {
        journal: Journal,
        disk: Disk,
    },
    Protocol {
        what: String,
    },
    Traffic {
        period: Period,
        peer: String,
        class: Traffic,
        bytes: u64,
    },
    Usage {
        cpu_ms: u64,
        #[serde(default)]
        starved_ms: u64,
        resident_bytes: u64,
        peak_bytes: u64,
        disk_bytes: u64,
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        thread_cpu_ms: BTreeMap<String, u64>,
    },
    Sizes {
        period: Period,
        relays: usize,
        delta_bytes: Option<usize>,
        snapshot_bytes: Option<usize>,
    },
    Link {
        congestion_control: String,
        lateness: Histogram,
        #[serde(flatten)]
        traffic: lanternway_herd::link::Traffic,
        #[serde(default)]
        bytes_by_line: BTreeMap<String, u64>,
    },
    Crowd {
        name: Nickname,
        period: Period,
        figures: Figures,
        refusal: Option<String>,
    },
    Note {
        what: String,
    },
    Finished,
}

impl Event {
    /// The record goes as a JSON value, because serde can't read a map with numbers for keys
    /// back out of a tagged enum.
    pub fn wave(period: Period, record: &WaveRecord, servers: Servers) -> Self {
        let record = serde_json::to_value(record).expect("a record is plain data");
        match servers {
            Servers::Caches | Servers::Nginx => Self::Wave { period, record },
            Servers::TorSizes => Self::FillerWave { period, record },
        }
    }

    /// `details` is a JSON object.
    pub fn fault(id: usize, kind: &str, details: serde_json::Value) -> Self {
        Self::Fault {
            id,
            kind: kind.into(),
            details: details.as_object().cloned().unwrap_or_default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BadUpload {
    Invalid,
    Replayed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Held {
    Downloaded,
    Rebuilt,
    Disk,
    Memory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Journal {
    Kept,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    New,
    Kept,
    Old,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Traffic {
    Round,
    Upload,
    Other,
    /// All three as they cross the link, with framing and TLS.
    Wire,
}

/// Appends one role's events to its file. Several processes may share the file.
#[derive(Clone)]
pub struct Recorder {
    node: String,
    file: Arc<File>,
}

impl Recorder {
    const SUFFIX: &str = ".jsonl";
    const PACKED_SUFFIX: &str = ".jsonl.zstd";
    const PACKING_LEVEL: i32 = 9;

    /// Whose record this file is, if it is one, and whether it is packed.
    pub fn owner(file: &Path) -> Option<(&str, bool)> {
        let name = file.file_name()?.to_str()?;
        let packed = name
            .strip_suffix(Self::PACKED_SUFFIX)
            .map(|node| (node, true));
        packed.or_else(|| Some((name.strip_suffix(Self::SUFFIX)?, false)))
    }

    pub fn read(file: &Path) -> io::Result<Box<dyn BufRead>> {
        Ok(match (Self::owner(file), File::open(file)?) {
            (Some((_, true)), file) => Box::new(BufReader::new(zstd::Decoder::new(file)?)),
            (_, file) => Box::new(BufReader::new(file)),
        })
    }

    /// Compresses a finished host's records, which may have to be fetched from a thousand hosts.
    pub fn pack(records: &Path) -> anyhow::Result<()> {
        for file in crate::files::list(records)? {
            if let Some((node, false)) = Self::owner(&file) {
                let packed = zstd::encode_all(File::open(&file)?, Self::PACKING_LEVEL)?;
                config::write_atomically(
                    &file.with_file_name(format!("{node}{}", Self::PACKED_SUFFIX)),
                    &packed,
                )?;
                std::fs::remove_file(&file)?;
            }
        }
        Ok(())
    }

    pub fn open(records: &Path, node: &str) -> anyhow::Result<Self> {
        let path = records.join(format!("{node}{}", Self::SUFFIX));
        let file = File::options()
            .create(true)
            .append(true)
            .open(&path)
            .with_context(|| path.display().to_string())?;
        Ok(Self {
            node: node.into(),
            file: file.into(),
        })
    }

    pub fn record(&self, event: Event) {
        self.record_at(system_time(), event);
    }

    /// A run that can't be recorded can't be judged, so a failure ends the process.
    pub fn record_at(&self, time_ms: Timestamp, event: Event) {
        if let Err(error) = write_line(
            &*self.file,
            &Line {
                time_ms,
                node: self.node.clone(),
                event,
            },
        ) {
            tracing::error!("can't write the record of {}: {error}", self.node);
            std::process::exit(1);
        }
    }
}

/// In one write, so that lines from several writers don't mix.
pub fn write_line(mut to: impl Write, value: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    to.write_all(&line)
}
