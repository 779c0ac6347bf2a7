//! What each period's round took, from a history.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Digest, Period, Schedule, Timestamp};
use lanternway_herd::WaveRecord;
use lanternway_protocol::View;
use serde::{Deserialize, Serialize};

use super::clients::Outcome;
use super::figures::{Spread, Uploads};
use super::history::History;
use crate::record::{Event, Line, Traffic};
use crate::stage::Stage;

/// Times are seconds after the cut, and are missing where the thing never happened.
#[derive(Serialize)]
pub struct Round {
    pub round: u32,
    pub period: Period,
    /// Each kind of fault in this period, with how many nodes had it.
    pub faults: BTreeMap<String, usize>,
    /// Until a quorum's signatures had left their signers.
    pub signed_s: Option<f64>,
    /// Until each honest authority's protocol published the document.
    pub published_s: Option<Spread>,
    /// Until the first honest authority served the document.
    pub first_served_s: Option<f64>,
    /// Until the last did, of those that did before the next cut and had no fault, if any had none.
    pub last_served_s: Option<f64>,
    /// From then until the deadline.
    pub margin_s: Option<f64>,
    /// Honest authorities that served it before the next cut.
    pub served_by: usize,
    pub signatures: Option<usize>,
    /// The merge version that made the document.
    pub merge: Option<u32>,
    /// Distinct files among what honest authorities and caches served for it.
    pub files: usize,
    pub view: Option<View>,
    /// From the quorum's last signature until 99% of the caches with no fault served it.
    pub fan_out_s: Option<f64>,
    pub relays: Option<usize>,
    pub delta_bytes: Option<usize>,
    pub snapshot_bytes: Option<usize>,
    /// Over the honest authorities, what each sent all its peers, by class.
    pub peer_bytes: BTreeMap<Traffic, Spread>,
    /// Uploads sent in this period that every authority had refused or failed at least once.
    pub uploads_refused: usize,
    pub uploads: Uploads,
    #[serde(flatten)]
    pub clients: Outcome,
    #[serde(skip)]
    pub wave: WaveRecord,
}

/// One fault on one node.
struct Span<'a> {
    node: &'a str,
    kind: String,
    is_lie: bool,
    from: Timestamp,
    until: Timestamp,
}

pub fn rounds(history: &History) -> anyhow::Result<Vec<Round>> {
    let mut by_period = BTreeMap::<Period, Vec<&Line>>::new();
    let mut spans = BTreeMap::new();
    for line in &history.lines {
        match &line.event {
            Event::Signature { period, .. }
            | Event::Served { period, .. }
            | Event::Published { period, .. }
            | Event::Decided { period, .. }
            | Event::Sizes { period, .. }
            | Event::Traffic { period, .. }
            | Event::FillerWave { period, .. }
            | Event::Wave { period, .. } => by_period.entry(*period).or_default().push(line),
            Event::Fault { id, kind, details } => {
                let is_lie = kind == "lie";
                let kind = details
                    .get("how")
                    .and_then(|how| how.as_str())
                    .unwrap_or(kind)
                    .to_owned();
                spans.entry((&line.node, id)).or_insert(Span {
                    node: &line.node,
                    kind,
                    is_lie,
                    from: line.time_ms,
                    until: Timestamp(u64::MAX),
                });
            }
            Event::Recovered { id } => spans
                .get_mut(&(&line.node, id))
                .into_iter()
                .for_each(|span| span.until = line.time_ms),
            _ => {}
        }
    }
    let spans: Vec<Span> = spans.into_values().collect();
    let round = |round| {
        summarise(
            history,
            round,
            by_period
                .get(&history.stage.period(round))
                .map_or(&[], Vec::as_slice),
            &spans,
        )
    };
    history.stage.scenario.rounds().map(round).collect()
}

/// What the honest nodes' events say of one period.
#[derive(Default)]
struct Tally<'a> {
    signers: BTreeMap<Digest, BTreeSet<&'a str>>,
    signed: Option<Timestamp>,
    published: FirstTimes<'a>,
    authorities: FirstTimes<'a>,
    caches: FirstTimes<'a>,
    signatures: Option<usize>,
    merge: Option<u32>,
    files: BTreeSet<Digest>,
    view: Option<View>,
    relays: Option<usize>,
    delta_bytes: Option<usize>,
    snapshot_bytes: Option<usize>,
    traffic: BTreeMap<Traffic, BTreeMap<&'a str, u64>>,
    wave: WaveRecord,
}

type FirstTimes<'a> = BTreeMap<&'a str, Timestamp>;

impl<'a> Tally<'a> {
    fn add(&mut self, history: &History, line: &'a Line) -> anyhow::Result<()> {
        let (node, time) = (line.node.as_str(), line.time_ms);
        match &line.event {
            Event::Signature { digest, line, .. } => {
                let seats = self.signers.entry(*digest).or_default();
                seats.extend(line.split(' ').nth(1));
                if seats.len() >= history.stage.network.founders().quorum() {
                    self.signed.get_or_insert(time);
                }
            }
            _ if history.liars.contains(node) => {}
            Event::Served {
                signatures, file, ..
            } => {
                let servers = if is_authority(node) {
                    &mut self.authorities
                } else {
                    &mut self.caches
                };
                servers.entry(node).or_insert(time);
                self.signatures.get_or_insert(signatures.lines().count());
                self.files.insert(*file);
            }
            Event::Published { merge, .. } => {
                self.merge = Some(*merge);
                self.published.entry(node).or_insert(time);
            }
            Event::Decided { view, .. } => self.view = self.view.or(Some(*view)),
            Event::Sizes {
                relays,
                delta_bytes,
                snapshot_bytes,
                ..
            } => {
                self.relays = Some(*relays);
                self.delta_bytes = self.delta_bytes.or(*delta_bytes);
                self.snapshot_bytes = self.snapshot_bytes.or(*snapshot_bytes);
            }
            Event::Traffic { class, bytes, .. } => {
                let senders = self.traffic.entry(*class).or_default();
                *senders.entry(node).or_default() += bytes;
            }
            Event::Wave { record, .. } | Event::FillerWave { record, .. } => {
                self.wave.merge(&WaveRecord::deserialize(record)?)
            }
            _ => {}
        }
        Ok(())
    }

    fn last_served(&self, hindered: &BTreeSet<&str>) -> Option<Timestamp> {
        let well = self
            .authorities
            .iter()
            .filter(|(node, _)| !hindered.contains(*node));
        well.map(|(_, time)| time)
            .max()
            .or(self.authorities.values().max())
            .copied()
    }

    fn fan_out(&self, stage: &Stage, hindered: &BTreeSet<&str>) -> Option<f64> {
        let signed = self.signed?;
        let names = stage.prepared.caches().iter().map(|cache| &*cache.name);
        let served = names
            .filter(|name| !hindered.contains(name))
            .map(|name| self.caches.get(name));
        let waits = served.map(|time| time.map_or(f64::INFINITY, |time| seconds(signed, *time)));
        Some(Spread::of(waits)?.p99).filter(|wait| wait.is_finite())
    }
}

fn summarise(
    history: &History,
    round: u32,
    lines: &[&Line],
    spans: &[Span],
) -> anyhow::Result<Round> {
    let (schedule, period) = (history.stage.schedule(), history.stage.period(round));
    let mut tally = Tally::default();
    lines.iter().try_for_each(|line| tally.add(history, line))?;
    let hindering = spans.iter().filter(|span| span.hinders(schedule, period));
    let hindered = hindering.map(|span| span.node).collect();
    let mut faults = BTreeMap::<&str, BTreeSet<&str>>::new();
    for span in spans
        .iter()
        .filter(|span| span.belongs_to(schedule, period))
    {
        faults.entry(&span.kind).or_default().insert(span.node);
    }
    let after_cut = |time: &Timestamp| seconds(schedule.cut(period), *time);
    let last_served = tally.last_served(&hindered);
    let published = match round <= history.stage.scenario.run.last_prebuilt() {
        true => Some(schedule.cut(period)),
        false => tally.authorities.values().min().copied(),
    };
    let uploads = Uploads::of(
        history,
        history.stage.begin(round)..history.stage.begin(round + 1),
    );
    // What was seen served is the list's, which map clients don't fetch.
    let holds_lists =
        history.stage.scenario.settings(round).clients.holds == lanternway_format::Form::List;
    let needed = |behind| {
        let size = tally.wave.body_bytes.iter().find(|(lag, _)| *lag == behind);
        size.map(|(_, bytes)| *bytes as usize)
    };
    let spread = |(class, sent): (&Traffic, &BTreeMap<_, u64>)| {
        Some((
            *class,
            Spread::of(sent.values().map(|bytes| *bytes as f64))?,
        ))
    };
    Ok(Round {
        round,
        period,
        faults: faults
            .into_iter()
            .map(|(kind, nodes)| (kind.into(), nodes.len()))
            .collect(),
        signed_s: tally.signed.as_ref().map(after_cut),
        published_s: Spread::of(tally.published.values().map(after_cut)),
        first_served_s: tally.authorities.values().min().map(after_cut),
        last_served_s: last_served.as_ref().map(after_cut),
        margin_s: last_served.map(|time| seconds(time, schedule.deadline(period))),
        served_by: tally.authorities.len(),
        signatures: tally.signatures,
        merge: tally.merge,
        files: tally.files.len(),
        view: tally.view,
        fan_out_s: tally.fan_out(&history.stage, &hindered),
        relays: tally.relays,
        delta_bytes: tally
            .delta_bytes
            .filter(|_| holds_lists)
            .or(needed(Some(1))),
        snapshot_bytes: tally
            .snapshot_bytes
            .filter(|_| holds_lists)
            .or(needed(None)),
        peer_bytes: tally.traffic.iter().filter_map(spread).collect(),
        uploads_refused: uploads.failed_once,
        uploads,
        clients: Outcome::new(&[(&history.stage, &tally.wave)], round, published)?,
        wave: tally.wave,
    })
}

impl Span<'_> {
    /// Whether a scenario would put it in this period.
    fn belongs_to(&self, schedule: &Schedule, period: Period) -> bool {
        let from = if is_authority(self.node) && !self.is_lie {
            schedule.valid_after(period.previous())
        } else {
            schedule.cut(period)
        };
        self.from < from + schedule.length && (self.from >= from || self.outlasts(from, schedule))
    }

    /// Whether it could keep its node from serving the period's document on time.
    fn hinders(&self, schedule: &Schedule, period: Period) -> bool {
        !matches!(&*self.kind, "flood" | "renew-key")
            && self.from < schedule.deadline(period)
            && self.outlasts(schedule.cut(period), schedule)
    }

    /// A fault that ends at some moment is recorded a few milliseconds after it.
    fn outlasts(&self, time: Timestamp, schedule: &Schedule) -> bool {
        self.until > time + schedule.length / 100
    }
}

fn is_authority(node: &str) -> bool {
    node.starts_with("authority")
}

fn seconds(from: Timestamp, to: Timestamp) -> f64 {
    (to.0 as f64 - from.0 as f64) / 1000.0
}
