//! A scenario's faults, resolved to nodes and times. Every host works out the same plan.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use lanternway_format::{Period, Timestamp};
use lanternway_herd::BadCache;
use lanternway_herd::bad_cache::Misconduct;
use lanternway_net::seal::Hint;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::layout::{self, Role};
use crate::scenario::{Fault, Kind, Moment, Pick, Step};
use crate::stage::Stage;

/// One fault on one node in one round.
#[derive(Clone, Debug)]
pub struct Episode {
    pub id: usize,
    pub role: Role,
    pub round: u32,
    pub kind: Kind,
    /// The seats at the other end of the links that it spoils.
    pub peers: Vec<usize>,
    pub by_hand: bool,
    pub start: Start,
    pub end: End,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    At(Timestamp),
    /// This long after the node reaches the step, if it does.
    Step(Period, Step, Duration),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    At(Timestamp),
    After(Duration),
}

impl End {
    pub fn time(self, started: Timestamp) -> Timestamp {
        match self {
            Self::At(time) => time,
            Self::After(length) => started + length,
        }
    }
}

pub fn episodes(stage: &Stage) -> anyhow::Result<Vec<Episode>> {
    let mut rng = StdRng::seed_from_u64(stage.layout.seed);
    let mut episodes: Vec<Episode> = Vec::new();
    for (number, fault) in (1..).zip(&stage.scenario.faults) {
        let (pick, role, count): (_, fn(usize) -> Role, _) =
            match (&fault.authorities, &fault.caches) {
                (Some(pick), _) => (pick, Role::Authority, stage.scenario.run.authorities),
                (_, pick) => (
                    pick.as_ref().expect("checked when read"),
                    Role::Cache,
                    stage.scenario.run.caches,
                ),
            };
        // A liar counts as one throughout, so a lot that fell on it would add no fault.
        let overlaps = |other: &&Episode| {
            fault.period.contains(other.round) || matches!(other.kind, Kind::Lie { .. })
        };
        let taken: BTreeSet<Role> = episodes
            .iter()
            .filter(overlaps)
            .map(|other| other.role)
            .collect();
        let mut lot: Vec<usize> = (0..count).collect();
        lot.shuffle(&mut rng);
        lot.sort_by_key(|index| taken.contains(&role(*index)));

        for round in stage
            .scenario
            .rounds()
            .filter(|round| fault.period.contains(*round))
        {
            let picked = choose(stage, pick, round, &lot);
            let rest: Vec<usize> = lot
                .iter()
                .copied()
                .filter(|index| !picked.contains(index))
                .collect();
            let (start, end) = span(stage, fault, round);
            if let (Start::At(start), End::At(end)) = (start, end) {
                ensure!(start <= end, "fault {number} ends before it starts");
            }
            for index in &picked {
                let mut peers = match (&fault.kind, fault.kind.peers()) {
                    (_, Some(Pick::Lot(amount))) => {
                        rest.iter().copied().take(amount.of(count)).collect()
                    }
                    (_, Some(pick)) => choose(stage, pick, round, &lot),
                    (Kind::Partition { .. }, None) => rest.clone(),
                    (_, None) => lot.clone(),
                };
                peers.retain(|peer| peer != index);
                peers.sort_unstable();
                let (id, kind, by_hand) = (episodes.len() + 1, fault.kind.clone(), fault.by_hand);
                episodes.push(Episode {
                    id,
                    role: role(*index),
                    round,
                    kind,
                    peers,
                    by_hand,
                    start,
                    end,
                });
            }
        }
    }
    Ok(episodes)
}

/// The roles that ever have a fault of which `test` is true.
pub fn ever(episodes: &[Episode], test: impl Fn(&Kind) -> bool) -> BTreeSet<Role> {
    episodes
        .iter()
        .filter(|episode| test(&episode.kind))
        .map(|episode| episode.role)
        .collect()
}

/// What each of a cache's `episodes` as a bad cache has it do.
pub fn misconduct(
    stage: &Stage,
    episodes: &[Episode],
) -> anyhow::Result<HashMap<usize, Arc<Misconduct>>> {
    let mut by_id = HashMap::new();
    for episode in episodes {
        let Kind::BadCache { how } = episode.kind else {
            continue;
        };
        let mut accomplices = Vec::new();
        for other in self::episodes(stage)? {
            if let Role::Cache(index) = other.role
                && (other.round, &other.kind) == (episode.round, &episode.kind)
            {
                let cache = &stage.prepared.caches()[index];
                let (address, key) = (
                    layout::resolve(&cache.url)?.into(),
                    cache.sealing_key()?.public(),
                );
                accomplices.push(Hint {
                    address,
                    second: None,
                    key: Some(key),
                });
            }
        }
        // Accomplices serve a list as old as the history allows, up to the oldest that is usable.
        let age = match how {
            BadCache::Accomplices => (stage.scenario.run.history + episode.round - 1).clamp(1, 3),
            _ => 1,
        };
        let old_period = stage.period(episode.round).0 - u64::from(age);
        by_id.insert(
            episode.id,
            Arc::new(Misconduct {
                how,
                old_period,
                accomplices,
            }),
        );
    }
    Ok(by_id)
}

/// `lot` is every index, in the order in which they are drawn.
fn choose(stage: &Stage, pick: &Pick, round: u32, lot: &[usize]) -> Vec<usize> {
    let all = lot.len();
    let leader = |view: usize| {
        lanternway_protocol::leader(
            stage.network.founders(),
            stage.period(round),
            lanternway_protocol::View(view as u64),
        )
        .index()
    };
    match pick {
        Pick::All => (0..all).collect(),
        Pick::Numbers(numbers) => numbers.iter().map(|number| number - 1).collect(),
        Pick::Lot(amount) => lot[..amount.of(all)].to_vec(),
        Pick::Leaders(count) => (0..*count).map(leader).collect(),
        Pick::Followers(count) => (all - count..all).map(leader).collect(),
        Pick::Busiest(amount) => {
            let shares = stage
                .scenario
                .settings(round)
                .caches
                .popularity(all, stage.layout.seed);
            let mut order = lot.to_vec();
            order.sort_by(|a, b| shares[*b].total_cmp(&shares[*a]));
            order[..amount.of(all)].to_vec()
        }
    }
}

fn span(stage: &Stage, fault: &Fault, round: u32) -> (Start, End) {
    // A period's clients come after its top, and a liar's round lasts until the next cut.
    let from_cut = fault.caches.is_some() || matches!(fault.kind, Kind::Lie { .. });
    let at = fault
        .at
        .unwrap_or(if from_cut { Moment::CUT } else { Moment::BEGIN });
    let (schedule, earliest) = (stage.schedule(), stage.time(round, at));
    let start = match at.step() {
        Some(step) => Start::Step(stage.period(round), step, stage.duration(at.offset)),
        None => Start::At(earliest),
    };
    let end = match (fault.until, fault.length) {
        (Some(until), _) => End::At(stage.time(round, until)),
        (_, Some(length)) => End::After(stage.duration(length)),
        _ if fault.kind.is_instant() => End::After(Duration::ZERO),
        _ if from_cut => End::At(schedule.cut(schedule.round_at(earliest).next())),
        _ => End::At(schedule.valid_until(schedule.period_at(earliest))),
    };
    (start, end)
}

/// Each cut and top, and the start and end of each fault that is caused by hand, in seconds after
/// the start of the run.
pub fn timetable(stage: &Stage) -> anyhow::Result<Vec<(f64, String)>> {
    let mut times = vec![(
        stage.end().max(stage.last_client()),
        "the hosts stop".to_owned(),
    )];
    for round in stage.scenario.rounds() {
        times.push((
            stage.time(round, Moment::CUT),
            format!("cut of period {round}"),
        ));
        times.push((stage.begin(round + 1), format!("top of period {round}")));
    }
    for episode in episodes(stage)?.iter().filter(|episode| episode.by_hand) {
        let Start::At(start) = episode.start else {
            continue;
        };
        let host = stage
            .layout
            .hosts
            .iter()
            .position(|host| host.roles.contains(&episode.role))
            .unwrap_or_default();
        let what = format!("{:?} on {}, host {host}", episode.kind, episode.role.name());
        times.extend([
            (start, format!("start {what}")),
            (episode.end.time(start), format!("end {what}")),
        ]);
    }
    times.sort();
    Ok(times
        .into_iter()
        .map(|(time, what)| (time.since(stage.launch.start).as_secs_f64(), what))
        .collect())
}
