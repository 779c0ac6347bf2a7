//! One shard's clients, drawn from the scenario and started on time whatever the servers do.

use std::time::Duration;

use lanternway_format::Timestamp;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::{Arrival, Clients, Histogram, draw::Draw};

/// One of several processes that share a wave's clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Which, from 0.
    pub index: usize,
    /// Of how many.
    pub count: usize,
}

/// One client's part in one wave. It doesn't depend on how many shards there are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Visit {
    pub number: u64,
    pub kind: Kind,
    /// When it asks, after the top of the period by its own clock, unless it fetches ahead.
    pub after_top: Duration,
    /// How far its clock is ahead of the true one.
    pub clock_ahead_ms: i64,
    /// How many periods old its list is; `None` if it has none.
    pub behind: Option<u64>,
    pub first_choice: FirstChoice,
    pub uses_mirror: bool,
    /// Whether it asks as curl would.
    pub one_request: bool,
    /// Seeds the choices that the client's own code makes.
    pub seed: u64,
    /// From 0 to 1: its place among the clients that fetch ahead.
    pub ahead_fraction: f64,
}

impl Visit {
    /// What this client's clock reads when the true one reads `time`.
    pub fn own_time(&self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.saturating_add_signed(self.clock_ahead_ms))
    }

    /// When this client's clock reads `time`.
    pub fn true_time(&self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.saturating_add_signed(-self.clock_ahead_ms))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Compares its bytes with a reply that its shard has verified.
    Light,
    /// The real client.
    Real,
    Aborts,
    ReadsSlowly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FirstChoice {
    /// A cache: on simple paths, the one with this index. A cold client chooses a fallback itself.
    Cache(usize),
    Authority,
}

/// The visits of `shard` in the wave of `period`.
pub(crate) fn draw(
    clients: &Clients,
    popularity: &[f64],
    shard: Shard,
    seed: u64,
    period: u64,
) -> anyhow::Result<Vec<Visit>> {
    let caches = WeightedIndex::new(popularity)?;
    let bars = WeightedIndex::new(clients.behind.iter().map(|bar| bar.share))?;
    let most_offset_ms = clients.clock_offset.as_millis() as i64;
    let visit = |number: u64| {
        let rng = &mut Draw::Visit.rng(seed, (period << 32) + number);
        let [least, most] = clients.behind[bars.sample(rng)].periods;
        let line = clients.path(seed, number).speed;
        let cold = line.and_then(|it| it.cold).unwrap_or(clients.cold);
        let mut visit = Visit {
            number,
            kind: draw_kind(clients, rng),
            after_top: clients.start + clients.window.mul_f64(draw_arrival(clients.arrival, rng)),
            clock_ahead_ms: rng.random_range(-most_offset_ms..=most_offset_ms),
            behind: (!rng.random_bool(cold)).then(|| rng.random_range(least..=most)),
            first_choice: match rng.random_bool(clients.at_authorities) {
                true => FirstChoice::Authority,
                false => FirstChoice::Cache(caches.sample(rng)),
            },
            uses_mirror: false,
            one_request: (line.and_then(|it| it.one_request)).unwrap_or(clients.one_request),
            seed: rng.random(),
            ahead_fraction: rng.random(),
        };
        if let Some(second) = clients.second_herd
            && rng.random_bool(second.share)
        {
            visit.after_top += second.after;
        }
        if visit.kind == Kind::Light && rng.random_bool(clients.at_mirror) {
            (visit.kind, visit.uses_mirror) = (Kind::Real, true);
        }
        visit
    };
    let numbers = clients.first_number..clients.first_number + clients.count;
    let numbers = numbers.filter(|number| *number as usize % shard.count == shard.index);
    let mut visits: Vec<Visit> = numbers.map(visit).collect();

    // Counted out in each class, so that neither has fewer real clients than the scenario says.
    for cold in [false, true] {
        let in_class =
            |visit: &&mut Visit| visit.kind == Kind::Light && visit.behind.is_none() == cold;
        for visit in visits
            .iter_mut()
            .filter(in_class)
            .step_by((1.0 / clients.real) as usize)
        {
            visit.kind = Kind::Real;
        }
    }
    Ok(visits)
}

fn draw_kind(clients: &Clients, rng: &mut impl Rng) -> Kind {
    match rng.random::<f64>() {
        lot if lot < clients.aborts => Kind::Aborts,
        lot if lot < clients.aborts + clients.slow_readers => Kind::ReadsSlowly,
        _ => Kind::Light,
    }
}

/// A place in the window, from 0 to 1.
fn draw_arrival(arrival: Arrival, rng: &mut impl Rng) -> f64 {
    let (one, other): (f64, f64) = rng.random();
    match arrival {
        Arrival::Uniform => one,
        Arrival::Falling => one.min(other),
        Arrival::Peaked => (one + other) / 2.0,
    }
}

/// Starts each item's task at its instant and waits for them all. Returns how late each began.
pub(crate) async fn open_loop<T, F>(
    mut items: Vec<(Instant, T)>,
    start: impl Fn(Instant, T) -> F,
) -> anyhow::Result<Histogram>
where
    F: Future<Output = ()> + Send + 'static,
{
    items.sort_by_key(|(due, _)| *due);
    let mut lateness = Histogram::default();
    let mut tasks = JoinSet::new();
    for (due, item) in items {
        if due > Instant::now() {
            tokio::time::sleep_until(due).await;
        }
        let task = Box::pin(start(due, item));
        tasks.spawn(async move {
            let late = due.elapsed();
            task.await;
            late
        });
        while let Some(late) = tasks.try_join_next() {
            lateness.record(Some(late?));
        }
    }
    while let Some(late) = tasks.join_next().await {
        lateness.record(Some(late?));
    }
    Ok(lateness)
}

impl Clients {
    pub(crate) fn fetches_ahead(&self, visit: &Visit) -> bool {
        self.fetch_ahead && visit.behind == Some(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn herd(shard: Shard) -> Vec<Visit> {
        let clients = Clients {
            count: 50_000,
            ..Clients::default()
        };
        draw(&clients, &[0.8, 0.2], shard, 1, 20).unwrap()
    }

    #[test]
    fn the_default_mix_is_the_herd() {
        let visits = herd(Shard { index: 0, count: 1 });
        let share = |test: &dyn Fn(&Visit) -> bool| {
            visits.iter().filter(|visit| test(visit)).count() as f64 / visits.len() as f64
        };
        for (got, expected) in [
            (share(&|visit| visit.behind.is_none()), 0.02),
            (share(&|visit| visit.behind == Some(1)), 0.90),
            (share(&|visit| matches!(visit.behind, Some(2..=12))), 0.08),
            (share(&|visit| visit.after_top.as_secs() == 0), 0.2),
            (
                share(&|visit| visit.first_choice == FirstChoice::Cache(0)),
                0.8,
            ),
        ] {
            assert!((got / expected - 1.0).abs() < 0.1, "{got} for {expected}");
        }
        assert_eq!(share(&|visit| visit.after_top.as_secs() < 5), 1.0);
        assert!((0.002..0.0021).contains(&share(&|visit| visit.kind == Kind::Real)));
        assert!(share(&|visit| visit.kind == Kind::Real && visit.behind.is_none()) > 0.0);
    }

    #[test]
    fn shards_divide_the_same_clients_among_themselves() {
        let seeds = |count| {
            let visits = (0..count).flat_map(|index| herd(Shard { index, count }));
            let mut seeds: Vec<_> = visits.map(|visit| (visit.number, visit.seed)).collect();
            seeds.sort();
            seeds
        };
        assert_eq!(seeds(1), seeds(7));
    }
}
