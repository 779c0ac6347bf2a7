//! The floor: the least p99 that a wave's bytes, work, round trips, lines and guards allow. `lab/herd.md` has the method.

mod bound;

use std::collections::BTreeMap;

use lanternway_format::{Period, Schedule, Timestamp};
use lanternway_net::datagram::{DATAGRAM_BYTES, MAX_REPLY_BYTES};
use rand::seq::IndexedRandom as _;

use self::bound::{Class, Need, Pool, least_wait};
use crate::bodies::{self, Body};
use crate::draw::Draw;
use crate::link::DATAGRAM_HEADER_BYTES;
use crate::sim::costs;
use crate::visit::{self, Kind, Visit};
use crate::{Caches, Clients, Shard};

const GUARDS: usize = 4;
/// Bytes on the link for each of a body: a full datagram has 1,200 of those.
const WIRE_FACTOR: f64 = (DATAGRAM_BYTES + DATAGRAM_HEADER_BYTES) as f64 / 1200.0;
/// The sealed answer ahead of a body.
const ANSWER_BYTES: f64 = 100.0;
/// Larger classes are sampled.
const MAX_NEEDS: usize = 10_000;
/// How many sets of the most asked caches are tried as pools.
const POOLS: usize = 10;

/// What one wave asks of the caches, and what they have to send it with.
pub struct Demand<'a> {
    /// The wave's clients.
    pub clients: &'a Clients,
    /// Its caches.
    pub caches: &'a Caches,
    /// How many of the first caches are fallbacks, which anyone may ask.
    pub fallbacks: usize,
    /// The run's seed.
    pub seed: u64,
    /// The network's schedule.
    pub schedule: &'a Schedule,
    /// The wave's period.
    pub period: Period,
    /// As in [`WaveRecord`](crate::WaveRecord).
    pub body_bytes: &'a [(Option<u64>, u64)],
    /// How many entries the list has.
    pub entries: usize,
    /// When the document was published. Nothing can be sent earlier.
    pub published: Timestamp,
    /// Each cache's uplink in kB/s, or 0 unless it is live, from each time on, in order.
    pub uplinks: &'a [(Timestamp, Vec<u32>)],
}

/// The least p99 of each class that has clients, in seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Floor {
    /// Of those that held a list and asked after the top, if the cold ones wait.
    pub warm: Option<f64>,
    /// Of those that held none, while the warm ones stay near their own floor.
    pub cold: Option<f64>,
    /// Of all that held a list, from when a late one is published.
    pub late_list: Option<f64>,
}

/// What caches may be short of. The floor is that of the scarcer.
#[derive(Clone, Copy)]
enum Resource {
    Links,
    /// Each has this share of a core. A need's "bytes" are then seconds of a core.
    Processors(f64),
}

impl Resource {
    /// The least that a body of this length takes of it.
    fn cost(self, bytes: f64) -> f64 {
        let answer = costs::DATAGRAM_IN + costs::AGREEMENT + costs::BURST_OUT;
        match self {
            Self::Links => bytes,
            Self::Processors(_) => {
                (answer + costs::KB_BY_STREAM.mul_f64(bytes / 1000.0)).as_secs_f64()
            }
        }
    }

    /// What a cache with this uplink has of it in a second.
    fn supply(self, uplink_kb_s: u32) -> f64 {
        match self {
            Self::Processors(share) if uplink_kb_s > 0 => share,
            _ => speed(uplink_kb_s),
        }
    }
}

/// A [`Demand`], with what all its clients' needs are worked out from.
struct Survey<'a> {
    demand: &'a Demand<'a>,
    resource: Resource,
    bodies: BTreeMap<Option<u64>, Body>,
    popularity: Vec<f64>,
    /// The first pool that has each cache. Those that are most asked for their speed come first.
    pool_of: Vec<usize>,
}

impl Demand<'_> {
    /// Draws the wave's clients again, and bounds their waits.
    pub fn floor(&self) -> anyhow::Result<Floor> {
        let of_links = self.floor_of(Resource::Links)?;
        let Some(share) = self.caches.cpu else {
            return Ok(of_links);
        };
        let of_processors = self.floor_of(Resource::Processors(share))?;
        let longer =
            |class: fn(&Floor) -> Option<f64>| Some(class(&of_links)?.max(class(&of_processors)?));
        Ok(Floor {
            warm: longer(|it| it.warm),
            cold: longer(|it| it.cold),
            late_list: longer(|it| it.late_list),
        })
    }

    fn floor_of(&self, resource: Resource) -> anyhow::Result<Floor> {
        let survey = Survey::of(self, resource);
        let all = Shard { index: 0, count: 1 };
        let mut visits = visit::draw(
            self.clients,
            &survey.popularity,
            all,
            self.seed,
            self.period.0,
        )?;
        visits.retain(|it| matches!(it.kind, Kind::Light | Kind::Real));
        let class = |is_member: &dyn Fn(&Visit) -> bool, since: Option<Timestamp>| {
            let members = Vec::from_iter(visits.iter().filter(|it| is_member(it)));
            let sample = members
                .iter()
                .step_by(members.len().div_ceil(MAX_NEEDS).max(1));
            let needs = Vec::from_iter(sample.filter_map(|it| survey.need(it, since)));
            let weight = members.len() as f64 / needs.len() as f64;
            (!needs.is_empty()).then_some(Class { needs, weight })
        };
        let warm = class(
            &|it| it.behind.is_some() && !self.clients.fetches_ahead(it),
            None,
        );
        let cold = class(&|it| it.behind.is_none(), None);
        let is_late = self.published > self.top();
        let running = class(&|it| is_late && it.behind.is_some(), Some(self.published));

        let pools = survey.pools();
        let alone = |class: &Option<Class>| Some(least_wait(class.as_ref()?, &[], &pools));
        let warm_s = alone(&warm);
        // Both floors at once are out of reach, and the warm wait is most users'.
        let beside = warm
            .as_ref()
            .zip(warm_s.filter(|it| it.is_finite()).map(|it| 1.2 * it + 0.3));
        Ok(Floor {
            warm: warm_s,
            cold: cold.map(|cold| least_wait(&cold, beside.as_slice(), &pools)),
            late_list: alone(&running),
        })
    }

    fn top(&self) -> Timestamp {
        self.schedule.valid_after(self.period)
    }

    /// After the top.
    fn seconds(&self, time: Timestamp) -> f64 {
        (time.0 as f64 - self.top().0 as f64) / 1000.0
    }

    fn uplinks_at(&self, time: Timestamp) -> &[u32] {
        let changes = self.uplinks.partition_point(|(from, _)| *from <= time);
        &self.uplinks[changes.saturating_sub(1)].1
    }
}

impl<'a> Survey<'a> {
    fn of(demand: &'a Demand<'a>, resource: Resource) -> Self {
        let live = demand.uplinks_at((demand.top() + demand.clients.end()).max(demand.published));
        let popularity = demand.caches.popularity(live.len(), demand.seed);
        let strain = |cache: &usize| popularity[*cache] / f64::from(live[*cache]);
        let mut order = Vec::from_iter(demand.fallbacks.min(live.len())..live.len());
        order.sort_by(|one, other| strain(other).total_cmp(&strain(one)));
        let mut pool_of = vec![0; live.len()];
        for (rank, cache) in order.iter().enumerate() {
            pool_of[*cache] = rank * POOLS / order.len();
        }
        Self {
            demand,
            resource,
            bodies: bodies::by_lag(demand.body_bytes),
            popularity,
            pool_of,
        }
    }

    /// Ever larger sets of caches, each with the fallbacks, and then the mirror.
    fn pools(&self) -> Vec<Pool> {
        let of_caches = |pool| {
            let speed = |(from, uplinks): &(Timestamp, Vec<u32>)| {
                let inside = uplinks.iter().zip(&self.pool_of).filter(|it| *it.1 <= pool);
                (
                    self.demand.seconds(*from),
                    inside.map(|it| self.resource.supply(*it.0)).sum(),
                )
            };
            Pool {
                speeds: self.demand.uplinks.iter().map(speed).collect(),
                first_inner: 0,
            }
        };
        let mirror = Pool {
            speeds: vec![(f64::MIN, speed(self.demand.caches.mirror_uplink))],
            first_inner: POOLS,
        };
        (0..POOLS).map(of_caches).chain([mirror]).collect()
    }

    /// Its wait runs from `since`, or else from when it asks.
    fn need(&self, visit: &Visit, since: Option<Timestamp>) -> Option<Need> {
        let Demand {
            clients,
            seed,
            published,
            ..
        } = *self.demand;
        let body = self.bodies.get(&visit.behind)?;
        let asked = match clients.fetches_ahead(visit) {
            true => self.demand.top(),
            false => visit.true_time(self.demand.top() + visit.after_top),
        };
        let begins = asked.max(published);
        let guards = self.guards(visit, body.is_snapshot);
        let live = self.demand.uplinks_at(begins);
        let first = guards
            .iter()
            .find(|it| live[**it] > 0)
            .unwrap_or(&guards[0]);
        let trip_s = clients
            .round_trip(seed, visit.number, *first as u64 + 1)
            .as_secs_f64();
        let trips = match body {
            // An outline, a first flight, and the rest.
            Body {
                is_snapshot: true, ..
            } => 3.0,
            _ if body.padded_bytes > MAX_REPLY_BYTES as u64 => 2.0,
            // It is called, and then asks.
            _ if asked < published => 1.5,
            _ => 1.0,
        };
        let line = clients.path(seed, visit.number).speed;
        // A policer lets its burst pass at once, which takes that much off the line's time.
        let burst_s =
            line.and_then(|it| Some(f64::from(it.policed_burst?) / f64::from(it.fastest())));
        let bytes = body.padded_bytes as f64 * WIRE_FACTOR + ANSWER_BYTES;
        let line_s = line.map_or(0.0, |it| bytes / speed(it.fastest())) - burst_s.unwrap_or(0.0);
        let cost = self.resource.cost(bytes);
        Some(Need {
            since_s: self.demand.seconds(since.unwrap_or(asked)),
            ready_s: self.demand.seconds(begins) + (trips - 0.5) * trip_s,
            after_s: trip_s / 2.0 + body.via().typical_work(self.demand.entries).as_secs_f64(),
            bytes: cost,
            speed: cost / line_s.max(0.0),
            pool: match (visit.uses_mirror, body.is_snapshot) {
                (true, _) => POOLS,
                // It may follow hints to any cache.
                (_, true) => POOLS - 1,
                _ => guards.iter().map(|it| self.pool_of[*it]).max()?,
            },
        })
    }

    /// They are drawn afresh, in the same shares as the client's own, so that the floor doesn't move with its code.
    fn guards(&self, visit: &Visit, is_cold: bool) -> Vec<usize> {
        let count = self.popularity.len();
        let all = Vec::from_iter(
            0..if is_cold {
                self.demand.fallbacks.min(count)
            } else {
                count
            },
        );
        let rng = &mut Draw::Guards.rng(self.demand.seed, visit.number);
        let drawn =
            all.choose_multiple_weighted(rng, GUARDS.min(all.len()), |it| self.popularity[*it]);
        drawn.expect("shares are above zero").copied().collect()
    }
}

fn speed(kb_per_second: u32) -> f64 {
    f64::from(kb_per_second) * 1000.0
}
