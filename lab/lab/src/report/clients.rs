//! What a period's clients saw, beside what the links allowed.

use std::collections::BTreeMap;

use lanternway_format::Timestamp;
use lanternway_herd::floor::{Demand, Floor};
use lanternway_herd::{Class, Histogram, WaveRecord};
use serde::Serialize;

use super::figures::Spread;
use crate::layout::Role;
use crate::plan::{self, Start};
use crate::scenario::Kind;
use crate::stage::Stage;

/// Enough to draw the waits.
const QUANTILES: [f64; 19] = [
    0.01, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.85, 0.9, 0.93, 0.95, 0.97, 0.98, 0.99,
    0.995, 0.999,
];
/// Goodput is averaged until this share of the bytes has come, since stragglers fill no link.
const BULK: f64 = 0.95;

/// A wave whose generator was later than this at p99 measures the generator.
pub const MAX_LATENESS_S: f64 = 0.1;

/// One class of clients. A wait that never ended is infinite, which JSON shows as null.
#[derive(Serialize)]
pub struct Waits {
    #[serde(flatten)]
    pub seconds: Spread,
    pub unfinished: u64,
    /// Pairs of a share of the class, and the seconds within which that share had finished.
    pub quantiles: Vec<(f64, f64)>,
    /// The least p99 that the links allow.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub floor: Option<f64>,
    #[serde(flatten)]
    pub cost: Option<Cost>,
}

#[derive(Serialize)]
pub struct Cost {
    pub requests_a_client: f64,
    pub bytes_a_client: f64,
    /// The real client's processor time, which was added to the waits of light ones.
    pub added_s_a_client: f64,
    /// How many servers saw a client, on average.
    pub servers_a_client: f64,
    pub most_servers: usize,
    /// The p99 of each kind of line.
    pub p99_by_line: BTreeMap<String, f64>,
    /// The mean wait of each kind.
    pub mean_by_line: BTreeMap<String, f64>,
    /// How many of each kind never finished.
    pub unfinished_by_line: BTreeMap<String, u64>,
    /// How many clients finished over each.
    pub transports: BTreeMap<String, u64>,
}

/// The bytes that ended up in clients' documents.
#[derive(Serialize)]
pub struct Goodput {
    /// By the second after the top in which they had come. The first has those fetched ahead too.
    pub bytes_each_second: Vec<u64>,
    /// The mean until the bulk had come, as a share of the best second.
    pub of_peak: f64,
    /// The same mean, as a share of the live uplinks.
    pub of_uplinks: f64,
}

/// One period's clients.
#[derive(Serialize)]
pub struct Outcome {
    pub waits: BTreeMap<&'static str, Waits>,
    /// Whether the generator or the link was so late that the waits count for nothing.
    pub void: bool,
    pub goodput: Option<Goodput>,
    /// Requests that came to nothing, by cause.
    pub failed_requests: BTreeMap<String, u64>,
    /// From a list published after its top until 99% of the clients that held an older one used it.
    pub late_list_s: Option<f64>,
    /// The least that the links allow for that.
    pub late_list_floor_s: Option<f64>,
    /// What each hop of a map client's circuit sends it. No wait includes that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_proof_bytes: Option<u64>,
}

impl Outcome {
    /// Of one network's wave, or of those of its `slices`. `published` is when the period's document
    /// was first served, if it was.
    pub fn new(
        slices: &[(&Stage, &WaveRecord)],
        round: u32,
        published: Option<Timestamp>,
    ) -> anyhow::Result<Self> {
        let wave: &WaveRecord = &slices.iter().map(|(_, wave)| *wave).sum();
        let top = slices[0].0.begin(round + 1);
        let (mut floors, mut goodput) = (Vec::new(), None);
        if let Some(published) = published.filter(|_| !wave.body_bytes.is_empty()) {
            let mut all_uplinks = Vec::new();
            for (stage, wave) in slices {
                let (settings, uplinks) =
                    (stage.scenario.settings(round), live_uplinks(stage, round)?);
                let demand = Demand {
                    clients: &settings.clients,
                    caches: &settings.caches,
                    fallbacks: stage.scenario.run.fallbacks,
                    entries: wave.entries,
                    seed: stage.layout.seed,
                    schedule: stage.schedule(),
                    period: stage.period(round),
                    body_bytes: &wave.body_bytes,
                    published,
                    uplinks: &uplinks,
                };
                floors.push(demand.floor()?);
                let sum =
                    |(from, each): (_, Vec<u32>)| (from, each.into_iter().map(u64::from).sum());
                all_uplinks.push(Vec::from_iter(uplinks.into_iter().map(sum)));
            }
            goodput = Goodput::of(&wave.goodput_bytes, top, &all_uplinks);
        }
        let mean = |of_class: fn(&Floor) -> Option<f64>| {
            let each = Vec::from_iter(floors.iter().filter_map(of_class));
            (!each.is_empty()).then(|| each.iter().sum::<f64>() / each.len() as f64)
        };
        let floor = Floor {
            warm: mean(|it| it.warm),
            cold: mean(|it| it.cold),
            late_list: mean(|it| it.late_list),
        };
        let mut running = wave.warm.finished_at.clone();
        running.merge(&wave.ahead.finished_at);
        let late = published.filter(|published| *published > top && running.count() > 0);
        Ok(Self {
            waits: Waits::by_class(wave, floor),
            void: wave.lateness.quantile(0.99) > MAX_LATENESS_S,
            goodput,
            key_proof_bytes: wave.key_proof_bytes,
            failed_requests: wave.faults.clone(),
            late_list_floor_s: floor.late_list,
            late_list_s: late.map(|late| running.quantile(0.99) - late.since(top).as_secs_f64()),
        })
    }
}

impl Waits {
    pub fn by_class(wave: &WaveRecord, floor: Floor) -> BTreeMap<&'static str, Self> {
        let of_class = |(name, class): (&'static str, &Class)| {
            let floor = match name {
                "warm" => floor.warm,
                "cold" => floor.cold,
                _ => None,
            };
            let (servers_a_client, most_servers) = class.servers_seen();
            let by_line = class.waits_by_line.iter();
            let clients = class.waits.count() as f64;
            let cost = Cost {
                requests_a_client: class.requests as f64 / clients,
                bytes_a_client: class.wire_bytes as f64 / clients,
                added_s_a_client: class.added_work.as_secs_f64() / clients,
                servers_a_client,
                most_servers,
                mean_by_line: (by_line.clone())
                    .map(|(kind, waits)| (kind.clone(), waits.mean()))
                    .collect(),
                unfinished_by_line: (by_line.clone())
                    .map(|(kind, waits)| (kind.clone(), waits.unfinished()))
                    .collect(),
                p99_by_line: by_line
                    .map(|(kind, waits)| (kind.clone(), waits.quantile(0.99)))
                    .collect(),
                transports: class.transports.clone(),
            };
            (
                name,
                Self {
                    floor,
                    cost: Some(cost),
                    ..Self::of(&class.waits)
                },
            )
        };
        let lateness = Some(&wave.lateness).filter(|lateness| lateness.count() > 0);
        let lateness = lateness.map(|lateness| ("generator_lateness", Self::of(lateness)));
        wave.classes().map(of_class).chain(lateness).collect()
    }

    pub fn of(waits: &Histogram) -> Self {
        Self {
            seconds: Spread {
                count: waits.count() as usize,
                p50: waits.quantile(0.5),
                p99: waits.quantile(0.99),
                max: waits.quantile(1.0),
            },
            unfinished: waits.unfinished(),
            quantiles: QUANTILES.map(|share| (share, waits.quantile(share))).into(),
            floor: None,
            cost: None,
        }
    }
}

impl Goodput {
    fn of(each_second: &[u64], top: Timestamp, uplinks: &[Vec<(Timestamp, u64)>]) -> Option<Self> {
        let bulk = each_second.iter().sum::<u64>() as f64 * BULK;
        let first = each_second.iter().position(|bytes| *bytes > 0)?;
        let (mut seconds, mut delivered, mut offered) = (0.0, 0.0, 0.0);
        for (second, bytes) in (0..).zip(each_second).skip(first) {
            let middle = Timestamp(top.0 + second * 1000 + 500);
            let live = uplinks
                .iter()
                .map(|slice| Some(slice.iter().rfind(|(from, _)| *from <= middle)?.1));
            let live = live.sum::<Option<u64>>()?;
            seconds += 1.0;
            delivered += *bytes as f64;
            offered += live as f64 * 1000.0;
            if delivered >= bulk {
                break;
            }
        }
        Some(Self {
            bytes_each_second: each_second.to_vec(),
            of_peak: delivered / seconds / *each_second.iter().max()? as f64,
            of_uplinks: delivered / offered,
        })
    }
}

/// Each cache's uplink in kB/s, or 0 if it can serve no client, from each time on.
fn live_uplinks(stage: &Stage, round: u32) -> anyhow::Result<Vec<(Timestamp, Vec<u32>)>> {
    let mut outages = Vec::new();
    for episode in plan::episodes(stage)? {
        let is_useless = match episode.kind {
            Kind::BadCache { how } => !how.serves_deltas(),
            Kind::Pause {} | Kind::Silence {} => true,
            ref kind => kind.kills(),
        };
        if let (Role::Cache(index), Start::At(start), true) =
            (episode.role, episode.start, is_useless)
        {
            outages.push((index, start..episode.end.time(start)));
        }
    }
    let mut times: Vec<_> = outages
        .iter()
        .flat_map(|(_, span)| [span.start, span.end])
        .collect();
    times.push(Timestamp(0));
    times.sort();
    times.dedup();
    let (caches, count) = (
        &stage.scenario.settings(round).caches,
        stage.scenario.run.caches,
    );
    let uplinks: Vec<u32> = (0..count)
        .map(|index| caches.uplink(index, count, stage.layout.seed))
        .collect();
    let at = |time: Timestamp| {
        let mut live = uplinks.clone();
        for (index, _) in outages.iter().filter(|(_, span)| span.contains(&time)) {
            live[*index] = 0;
        }
        (time, live)
    };
    Ok(times.into_iter().map(at).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn goodput_leaves_out_the_wait_for_a_late_list_and_the_stragglers() {
        let each_second = [0, 0, 8000, 4000, 6000, 100, 0, 100];
        let goodput = Goodput::of(&each_second, Timestamp(0), &[vec![(Timestamp(0), 10)]]).unwrap();
        assert_eq!((goodput.of_peak, goodput.of_uplinks), (0.75, 0.6));
    }
}
