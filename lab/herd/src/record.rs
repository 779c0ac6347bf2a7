//! What the clients of one period saw. Records of shards, or of periods, add up.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use lanternway_format::parts::Parts;
use lanternway_format::{Digest, UnverifiedLean};
use serde::{Deserialize, Serialize};

use crate::Histogram;

/// So many figures of goodput fit on a line.
const GOODPUT_STEPS: usize = 20;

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
    /// How many entries the list has.
    pub entries: usize,
    /// The sum of those bodies, over the clients that finished.
    pub needed_bytes: u64,
    /// The sum of their padding.
    pub padding_bytes: u64,
    /// All that clients read from their sockets.
    pub read_bytes: u64,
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
    /// The same, for each kind of line.
    pub waits_by_line: BTreeMap<String, Histogram>,
    /// How many clients showed themselves to no server, to one, and so on.
    pub seen_by: Vec<u64>,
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
    /// Those that waited longest, the last first.
    pub slowest: Vec<Straggler>,
}

/// What one of the slowest clients set out with, and whom it met.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Straggler {
    /// `None` if it never finished.
    pub wait_ms: Option<u64>,
    /// From the top of the period until it asked.
    pub start_ms: u64,
    /// How many periods old its list was.
    pub behind: Option<u64>,
    /// Its kind of line.
    pub line: String,
    /// Its first guard.
    pub first: Option<SocketAddr>,
    /// Every server that saw it.
    pub servers: Vec<SocketAddr>,
    /// Its requests that came to nothing, by cause.
    pub faults: BTreeMap<String, u64>,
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

impl Via {
    /// What rebuilding and verifying a list took on real sockets, with 8,000 and with 80,000 relays.
    pub(crate) fn typical_work(self, entries: usize) -> Duration {
        let an_entry_ns = match self {
            Self::Delta => 850,
            Self::Snapshot => 2300,
        };
        Duration::from_nanos(an_entry_ns * entries as u64)
    }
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
        self.entries = self.entries.max(other.entries);
        self.needed_bytes += other.needed_bytes;
        self.padding_bytes += other.padding_bytes;
        self.read_bytes += other.read_bytes;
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
        add_at(&mut self.goodput_bytes, second, bytes);
    }
}

pub(crate) fn add_at(counts: &mut Vec<u64>, index: usize, more: u64) {
    counts.resize(counts.len().max(index + 1), 0);
    counts[index] += more;
}

impl<'a> std::iter::Sum<&'a Self> for WaveRecord {
    fn sum<I: Iterator<Item = &'a Self>>(records: I) -> Self {
        let mut sum = Self::default();
        records.for_each(|record| sum.merge(record));
        sum
    }
}

impl Class {
    /// A generator has some thousands of clients, so these are about its slowest hundredth.
    const SLOWEST: usize = 24;

    /// Keeps the client if it is among the slowest. Only then is it described.
    pub(crate) fn rank(&mut self, wait_ms: Option<u64>, describe: impl FnOnce() -> Straggler) {
        let length = |wait_ms: Option<u64>| wait_ms.unwrap_or(u64::MAX);
        let place = (self.slowest).partition_point(|it| length(it.wait_ms) >= length(wait_ms));
        if place < Self::SLOWEST {
            self.slowest.insert(place, describe());
            self.slowest.truncate(Self::SLOWEST);
        }
    }

    /// The mean number of servers that saw a client, and the most.
    pub fn servers_seen(&self) -> (f64, usize) {
        let sum: u64 = (0..)
            .zip(&self.seen_by)
            .map(|(servers, clients)| servers * clients)
            .sum();
        (
            sum as f64 / self.waits.count() as f64,
            self.seen_by.len().saturating_sub(1),
        )
    }

    fn merge(&mut self, other: &Self) {
        self.waits.merge(&other.waits);
        for (kind, waits) in &other.waits_by_line {
            self.waits_by_line
                .entry(kind.clone())
                .or_default()
                .merge(waits);
        }
        for (servers, clients) in other.seen_by.iter().enumerate() {
            add_at(&mut self.seen_by, servers, *clients);
        }
        self.real_waits.merge(&other.real_waits);
        self.finished_at.merge(&other.finished_at);
        for (name, count) in &other.transports {
            *self.transports.entry(name.clone()).or_default() += count;
        }
        self.requests += other.requests;
        self.wire_bytes += other.wire_bytes;
        self.added_work += other.added_work;
        for client in &other.slowest {
            self.rank(client.wait_ms, || client.clone());
        }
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
        for (name, class) in self.classes() {
            let (mean, most) = class.servers_seen();
            write!(f, "{name}: seen by {mean:.1} servers, {most} at most")?;
            for (kind, waits) in &class.waits_by_line {
                write!(f, "; p99 {:.2} s at {kind}", waits.quantile(0.99))?;
                if let never @ 1.. = waits.unfinished() {
                    write!(f, " ({never} of {} never)", waits.count())?;
                }
            }
            writeln!(f)?;
        }
        let step_s = self.goodput_bytes.len().div_ceil(GOODPUT_STEPS).max(1);
        write!(f, "goodput in kB/s, in steps of {step_s} s:")?;
        for step in self.goodput_bytes.chunks(step_s) {
            write!(
                f,
                " {}",
                step.iter().sum::<u64>() / (1000 * step.len() as u64)
            )?;
        }
        writeln!(f)?;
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

#[test]
fn the_slowest_of_two_records_are_kept_and_those_that_never_finished_lead() {
    let class = |waits: Vec<Option<u64>>| {
        let mut class = Class::default();
        for wait_ms in waits {
            class.rank(wait_ms, || Straggler {
                wait_ms,
                start_ms: 0,
                behind: None,
                line: "fast".into(),
                first: None,
                servers: Vec::new(),
                faults: BTreeMap::new(),
            });
        }
        class
    };
    let mut sum = class((0..100).step_by(2).map(Some).collect());
    sum.merge(&class(
        (1..100).step_by(2).map(Some).chain([None]).collect(),
    ));
    let expected = [None].into_iter().chain((77..100).rev().map(Some));
    assert!(sum.slowest.iter().map(|it| it.wait_ms).eq(expected));
}
