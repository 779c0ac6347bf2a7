//! What the clients of one period saw. Records of shards, or of periods, add up.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use lanternway_format::parts::Parts;
use lanternway_format::{Digest, UnverifiedLean};
use serde::{Deserialize, Serialize};

use crate::Histogram;

/// The waits and counts of one wave of clients, or the sum of several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WaveRecord {
    /// Clients that held a list and asked after the top, from their scheduled instant.
    pub warm: Class,
    /// Clients that held only the network file, from their scheduled instant.
    pub cold: Class,
    /// Running clients that fetched ahead, from the top of the period: 0 if they had it by then.
    pub ahead: Class,
    /// How long after its scheduled instant the generator started each client. It is part of the waits.
    pub lateness: Histogram,
    /// Bytes of the replies that clients ended with, by the second of the period in which each had come.
    pub goodput_bytes: Vec<u64>,
    /// The size of the body that a client needs, by how many periods it is behind; `None` is cold.
    pub body_bytes: Vec<(Option<u64>, u64)>,
    /// For map clients, the length of a key proof. Each hop of each circuit brings one, from its relay.
    pub key_proof_bytes: Option<u64>,
    /// Clients that hung up or read slowly on purpose. They have no wait.
    pub nuisances: u64,
    /// Requests that came to nothing, by cause.
    pub faults: BTreeMap<String, u64>,
    /// Which files the clients ended with.
    pub refreshes: Vec<Refreshes>,
}

/// One class of clients.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Class {
    /// Every client's wait.
    pub waits: Histogram,
    /// The waits of the real clients among them.
    pub real_waits: Histogram,
    /// For each client, the time from the top of the period until it finished.
    pub finished_at: Histogram,
    /// How many finished over each transport.
    pub transports: BTreeMap<String, u64>,
    /// Requests made, the failed and hedged ones included.
    pub requests: u64,
    /// Bytes received, the wasted ones included.
    pub wire_bytes: u64,
    /// The processor time that light clients skipped, which is part of their waits.
    pub added_work: Duration,
}

/// A number of clients that ended with the same file in the same way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refreshes {
    /// The server that sent it, unless several sent a part each.
    pub source: Option<SocketAddr>,
    /// The document's period.
    pub period: u64,
    /// What they held.
    #[serde(flatten)]
    pub held: Holding,
    /// What it was rebuilt from.
    pub via: Via,
    /// How many clients.
    pub count: u64,
}

/// Names what a client holds, so that the checker can compare it with what was signed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holding {
    /// The SHA-256 of the rebuilt file, signatures included. For a map it is the document's digest.
    pub file: Digest,
    /// For a map, the hashes of its header, its entries and its keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parts: Option<[String; 3]>,
}

impl Holding {
    /// It hashes what is held.
    pub fn of(document: &UnverifiedLean) -> Self {
        let Some(held) = document.map() else {
            return Self {
                file: Digest::of(document.text()),
                parts: None,
            };
        };
        let Parts { header, map, keys } = Parts::new(held, held.keys_root());
        Self {
            file: document.digest(),
            parts: Some([header, map, keys].map(|hash| hash.to_string())),
        }
    }
}

/// What a document was rebuilt from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Via {
    /// An older document and a delta.
    Delta,
    /// A snapshot alone.
    Snapshot,
}

impl WaveRecord {
    /// Adds all that `other` counted.
    pub fn merge(&mut self, other: &Self) {
        self.warm.merge(&other.warm);
        self.cold.merge(&other.cold);
        self.ahead.merge(&other.ahead);
        self.lateness.merge(&other.lateness);
        self.body_bytes.extend(&other.body_bytes);
        self.body_bytes.sort_unstable();
        self.body_bytes.dedup_by_key(|(behind, _)| *behind);
        for (second, bytes) in other.goodput_bytes.iter().enumerate() {
            self.add_goodput(second, *bytes);
        }
        self.key_proof_bytes = self.key_proof_bytes.max(other.key_proof_bytes);
        self.nuisances += other.nuisances;
        for (cause, count) in &other.faults {
            *self.faults.entry(cause.clone()).or_default() += count;
        }
        let mut counts = BTreeMap::new();
        for one in self.refreshes.drain(..).chain(other.refreshes.clone()) {
            let key = (one.period, one.held, one.via, one.source);
            *counts.entry(key).or_default() += one.count;
        }
        let grouped = counts.into_iter();
        self.refreshes.extend(
            grouped.map(|((period, held, via, source), count)| Refreshes {
                source,
                period,
                held,
                via,
                count,
            }),
        );
    }

    /// The classes that have clients, each with its name.
    pub fn classes(&self) -> impl Iterator<Item = (&'static str, &Class)> {
        let all = [
            ("warm", &self.warm),
            ("cold", &self.cold),
            ("ahead", &self.ahead),
        ];
        all.into_iter().filter(|(_, class)| class.waits.count() > 0)
    }

    pub(crate) fn add_goodput(&mut self, second: usize, bytes: u64) {
        if self.goodput_bytes.len() <= second {
            self.goodput_bytes.resize(second + 1, 0);
        }
        self.goodput_bytes[second] += bytes;
    }
}

impl<'a> std::iter::Sum<&'a Self> for WaveRecord {
    fn sum<I: Iterator<Item = &'a Self>>(records: I) -> Self {
        let mut sum = Self::default();
        records.for_each(|record| sum.merge(record));
        sum
    }
}

impl Class {
    fn merge(&mut self, other: &Self) {
        self.waits.merge(&other.waits);
        self.real_waits.merge(&other.real_waits);
        self.finished_at.merge(&other.finished_at);
        for (name, count) in &other.transports {
            *self.transports.entry(name.clone()).or_default() += count;
        }
        self.requests += other.requests;
        self.wire_bytes += other.wire_bytes;
        self.added_work += other.added_work;
    }
}

impl fmt::Display for WaveRecord {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "class   clients   p50 s   p99 s p99.9 s   max s  never  requests  kB each   real  real p99 s  transports"
        )?;
        for (name, class) in self.classes() {
            let clients = class.waits.count();
            let transports = class.transports.iter();
            let transports = transports.map(|(name, count)| format!("{name} {count}"));
            write!(f, "{name:<5} {clients:>9}")?;
            for share in [0.5, 0.99, 0.999, 1.0] {
                write!(f, " {:>7.3}", class.waits.quantile(share))?;
            }
            writeln!(
                f,
                " {:>6} {:>9.2} {:>8.1} {:>6} {:>11.3}  {}",
                class.waits.unfinished(),
                class.requests as f64 / clients as f64,
                class.wire_bytes as f64 / clients as f64 / 1000.0,
                class.real_waits.count(),
                class.real_waits.quantile(0.99),
                transports.collect::<Vec<_>>().join(", "),
            )?;
        }
        write!(
            f,
            "generator late by {:.3} s at p99, {:.3} s at most",
            self.lateness.quantile(0.99),
            self.lateness.quantile(1.0),
        )?;
        for (cause, count) in &self.faults {
            write!(f, "; {cause}: {count}")?;
        }
        Ok(())
    }
}
