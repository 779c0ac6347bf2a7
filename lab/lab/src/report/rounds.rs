//! What each period's round took, from a history.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Digest, Period, Timestamp};
use lanternway_herd::WaveRecord;
use serde::Serialize;

use super::figures::{Spread, Waits};
use super::history::History;
use crate::record::{Event, Line, Traffic};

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
    /// Distinct files among what honest authorities and caches served for it.
    pub files: usize,
    pub view: Option<u32>,
    /// From the quorum's last signature until 99% of the caches with no fault served it.
    pub fan_out_s: Option<f64>,
    pub relays: Option<usize>,
    pub delta_bytes: Option<usize>,
    pub snapshot_bytes: Option<usize>,
    /// Over the honest authorities, what each sent all its peers, by class.
    pub peer_bytes: BTreeMap<Traffic, Spread>,
    pub waits: BTreeMap<&'static str, Waits>,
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

fn summarise(
    history: &History,
    round: u32,
    lines: &[&Line],
    spans: &[Span],
) -> anyhow::Result<Round> {
    let (schedule, period) = (history.stage.schedule(), history.stage.period(round));
    let (cut, top) = (schedule.cut(period), schedule.valid_after(period));
    // A fault that starts or ends with a period is recorded a few milliseconds after it.
    let slack = schedule.length / 100;
    let in_round = |span: &&Span| {
        let is_by_cut = !span.node.starts_with("authority") || span.is_lie;
        let from = if is_by_cut {
            cut
        } else {
            top - schedule.length
        };
        span.from < from + schedule.length && (span.from >= from || span.until > from + slack)
    };
    let mut faults = BTreeMap::<String, BTreeSet<&str>>::new();
    for span in spans.iter().filter(in_round) {
        faults
            .entry(span.kind.clone())
            .or_default()
            .insert(span.node);
    }
    let hindered: BTreeSet<&str> = spans
        .iter()
        .filter(|span| span.from < schedule.deadline(period) && span.until > cut + slack)
        .filter(|span| !matches!(&*span.kind, "flood" | "renew-key"))
        .map(|span| span.node)
        .collect();

    let mut signers = BTreeMap::<Digest, BTreeSet<&str>>::new();
    let (mut authorities, mut caches) = (
        BTreeMap::<&str, Timestamp>::new(),
        BTreeMap::<&str, Timestamp>::new(),
    );
    let mut traffic = BTreeMap::<Traffic, BTreeMap<&str, u64>>::new();
    let (mut signed, mut signatures, mut view, mut files, mut wave) =
        (None, None, None, BTreeSet::new(), WaveRecord::default());
    let mut published = BTreeMap::new();
    let mut sizes = (None, None, None);
    for Line {
        time_ms,
        node,
        event,
    } in lines
    {
        let is_honest = !history.liars.contains(node);
        match event {
            Event::Signature { digest, line, .. } => {
                let seats = signers.entry(*digest).or_default();
                seats.extend(line.split(' ').nth(1));
                if seats.len() >= history.stage.network.founders().quorum() {
                    signed.get_or_insert(*time_ms);
                }
            }
            Event::Served {
                signatures: block,
                file,
                ..
            } if is_honest => {
                if node.starts_with("cache") {
                    &mut caches
                } else {
                    &mut authorities
                }
                .entry(node)
                .or_insert(*time_ms);
                signatures.get_or_insert(block.lines().count());
                files.insert(file);
            }
            Event::Published { .. } if is_honest => drop(published.entry(node).or_insert(*time_ms)),
            Event::Decided { view: decided, .. } if is_honest => drop(view.get_or_insert(*decided)),
            Event::Sizes {
                relays,
                delta_bytes,
                snapshot_bytes,
                ..
            } => {
                sizes = (
                    Some(*relays),
                    delta_bytes.or(sizes.1),
                    snapshot_bytes.or(sizes.2),
                )
            }
            Event::Traffic { class, bytes, .. } if is_honest => {
                *traffic.entry(*class).or_default().entry(node).or_default() += bytes
            }
            Event::Wave { record, .. } => wave.merge(&serde_json::from_value(record.clone())?),
            _ => {}
        }
    }

    let seconds = |from: Timestamp, to: Timestamp| (to.0 as f64 - from.0 as f64) / 1000.0;
    let last = authorities
        .iter()
        .filter(|(node, _)| !hindered.contains(*node))
        .map(|(_, time)| *time)
        .max()
        .or(authorities.values().max().copied());
    let well = history
        .stage
        .prepared
        .caches()
        .iter()
        .filter(|cache| !hindered.contains(&*cache.name));
    let fan_out = signed.and_then(|signed| {
        Spread::of(well.map(|cache| {
            caches
                .get(&*cache.name)
                .map_or(f64::INFINITY, |time| seconds(signed, *time))
        }))
    });
    Ok(Round {
        round,
        period,
        faults: faults
            .into_iter()
            .map(|(kind, nodes)| (kind, nodes.len()))
            .collect(),
        signed_s: signed.map(|time| seconds(cut, time)),
        published_s: Spread::of(published.into_values().map(|time| seconds(cut, time))),
        first_served_s: authorities.values().min().map(|time| seconds(cut, *time)),
        last_served_s: last.map(|time| seconds(cut, time)),
        margin_s: last.map(|time| seconds(time, schedule.deadline(period))),
        served_by: authorities.len(),
        signatures,
        files: files.len(),
        view,
        fan_out_s: fan_out
            .map(|spread| spread.p99)
            .filter(|seconds| seconds.is_finite()),
        relays: sizes.0,
        delta_bytes: sizes.1,
        snapshot_bytes: sizes.2,
        peer_bytes: traffic
            .into_iter()
            .filter_map(|(class, sent)| {
                Some((
                    class,
                    Spread::of(sent.into_values().map(|bytes| bytes as f64))?,
                ))
            })
            .collect(),
        waits: Waits::by_class(&wave),
        wave,
    })
}
