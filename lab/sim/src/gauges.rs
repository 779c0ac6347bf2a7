//! What liars and uploaders have made honest authorities wait for, send, compute and hold. The search
//! climbs on these.

use std::{collections::BTreeMap, fmt::Debug, mem::discriminant, time::Duration};

use lanternway_format::{Period, binary};
use lanternway_protocol::{Event, Lane, Offence, UploadError, View, message::MessageKind};

use crate::{
    ALL_HOSTS, Hosts,
    facts::Facts,
    links::Channel,
    plan::{HOSTS, ORIGIN, QUORUM},
};

/// The figures of one run, by name.
pub type Readings = BTreeMap<String, u64>;

/// The names of those that the search is after. The others are steps on the way.
pub const GOALS: [&str; 6] = [
    SIXTH_SIGNATURE,
    ROUND_BYTES,
    STORAGE,
    MEMORY,
    REFUSALS,
    RECEIPT,
];
const SIXTH_SIGNATURE: &str = "ms from the cut to the sixth honest signature";
const ROUND_BYTES: &str = "bytes that rounds took among honest authorities";
const UPLOAD_BYTES: &str = "other bytes among honest authorities";
pub(crate) const MEMORY: &str = "memory at one authority, in bytes";
pub(crate) const STORAGE: &str = "thousandths of its limit that one authority stored";
const REFUSALS: &str = "uploads refused after a second or more";
pub(crate) const RECEIPT: &str = "ms that an origin took over an honest upload";

#[derive(Default)]
pub(crate) struct Gauges {
    readings: BTreeMap<&'static str, u64>,
    /// What each honest authority sent: by the message's second byte, which is its kind, to whom
    /// it went, and whether a round was running.
    sent_bytes: BTreeMap<(u8, &'static str, bool), [u64; HOSTS]>,
    /// One of each kind that was refused.
    offences: Vec<Offence>,
    /// One of each kind of answer that refused an upload, and how many there were.
    upload_errors: Vec<(UploadError, u64)>,
    signers: BTreeMap<Period, Hosts>,
    processor: [Duration; HOSTS],
    /// Roughly the real time that the run has taken. Unlike that, it is the same in every replay.
    pub effort: Duration,
}

impl Gauges {
    pub fn raise(&mut self, name: &'static str, value: u64) {
        let reading = self.readings.entry(name).or_default();
        *reading = value.max(*reading);
    }

    pub fn add(&mut self, name: &'static str, amount: u64) {
        *self.readings.entry(name).or_default() += amount;
    }

    /// Takes an honest authority's turn, and the most memory that it held in it.
    pub fn worked(&mut self, host: usize, time: Duration, memory: u64) {
        self.processor[host] += time;
        self.raise(
            "ms of processor time at one authority",
            millis(self.processor[host]),
        );
        self.raise("ms of the longest turn", millis(time));
        self.raise(MEMORY, memory);
    }

    pub fn sent(&mut self, facts: &Facts, (from, to, lane): Channel, bytes: &[u8]) {
        if let (true, [_, kind, ..]) = (facts.is_honest(from), bytes) {
            let round = facts.plan.schedule().round_at(ORIGIN + facts.now);
            let (is_to_liar, is_in_round) = (
                !facts.is_honest(to),
                facts.hosts[from].machine.serves() < round,
            );
            let whom = match facts.hosts[to].troubles.len() {
                _ if is_to_liar => "liars",
                // Each has one for the time before it first started.
                ..=1 => "honest peers",
                _ => "restarted peers",
            };
            self.sent_bytes
                .entry((*kind, whom, is_in_round))
                .or_default()[from] += bytes.len() as u64;
            if !is_to_liar {
                let is_for_round = is_in_round && lane != Lane::Uploads;
                self.add(
                    if is_for_round {
                        ROUND_BYTES
                    } else {
                        UPLOAD_BYTES
                    },
                    bytes.len() as u64,
                );
            }
        }
    }

    /// Takes an honest authority's step in a round, if it is one of six that owe the document.
    pub fn reached(&mut self, facts: &Facts, host: usize, period: Period, name: &'static str) {
        let cut = facts.plan.cut(period);
        if facts.connected(ALL_HOSTS, &(cut..facts.now)).contains(host) {
            self.raise(name, millis(facts.now.saturating_sub(cut)));
        }
    }

    pub fn event(&mut self, facts: &Facts, host: usize, event: &Event) {
        match event {
            Event::View {
                period,
                view: View::FIRST,
                ..
            } => {
                self.reached(facts, host, *period, "ms from the cut to a quorum of votes");
            }
            Event::Decided { period, view, .. } => {
                self.reached(facts, host, *period, "ms from the cut to a decision");
                self.raise("views that failed", view.0);
            }
            Event::Signed { period, .. } => {
                let signers = self.signers.entry(*period).or_default();
                signers.set(host, true);
                if signers.count() == QUORUM {
                    self.reached(facts, host, *period, SIXTH_SIGNATURE);
                }
            }
            Event::CaughtUp => {
                let process = facts.hosts[host].process.as_ref();
                let started = process.map_or(facts.now, |process| process.started);
                self.raise("ms to catch up", millis(facts.now - started));
            }
            Event::Refused { cause, .. } => {
                let kind = discriminant(cause);
                if !self.offences.iter().any(|seen| discriminant(seen) == kind) {
                    self.offences.push(cause.clone());
                }
            }
            _ => {}
        }
    }

    /// Takes an honest authority's refusal of an upload that was open for this long.
    pub fn refused(&mut self, error: &UploadError, after: Duration) {
        self.add(REFUSALS, (after >= Duration::from_secs(1)).into());
        let mut kinds = self.upload_errors.iter_mut();
        match kinds.find(|(seen, _)| discriminant(seen) == discriminant(error)) {
            Some((_, count)) => *count += 1,
            None => self.upload_errors.push((error.clone(), 1)),
        }
    }

    pub fn get(&self, name: &str) -> u64 {
        self.readings.get(name).copied().unwrap_or(0)
    }

    pub fn readings(&self) -> Readings {
        let mut readings: Readings = (self.readings.iter())
            .map(|(name, value)| ((*name).into(), *value))
            .collect();
        for ((kind, whom, is_in_round), bytes) in &self.sent_bytes {
            let kind: MessageKind = binary::decode(&[*kind]).expect("an honest authority sent it");

            let when = if *is_in_round { "in" } else { "between" };
            // One authority is as good a victim as nine, and far quicker to play.
            let most = bytes.iter().copied().max().unwrap_or(0);
            readings.insert(
                format!("bytes of {kind:?} from one authority to {whom} {when} rounds"),
                most,
            );
        }
        for offence in &self.offences {
            readings.insert(format!("refusals for {}", variant(offence)), 1);
        }
        for (error, count) in &self.upload_errors {
            readings.insert(format!("uploads refused as {}", variant(error)), *count);
        }
        readings
    }
}

pub(crate) fn millis(time: Duration) -> u64 {
    time.as_millis() as u64
}

fn variant(value: &impl Debug) -> String {
    let text = format!("{value:?}");
    text.chars().take_while(char::is_ascii_alphabetic).collect()
}
