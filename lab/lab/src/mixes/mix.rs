//! One mix of load, with every part of it drawn by lot.

use std::fmt;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Each has a mean of 12,500 kB/s.
const UPLINKS: [&[u32]; 4] = [
    &[12_500],
    &[6_250, 18_750],
    &[2_500, 5_000, 12_500, 30_000],
    &[1_250, 1_250, 5_000, 5_000, 50_000],
];
const CACHES: u32 = 40;
const BAD_CACHES: [&str; 14] = [
    "inflated-capacity",
    "dawdling",
    "accomplices",
    "always-busy",
    "false-range",
    "stale",
    "corrupt",
    "truncated",
    "trickling",
    "five-signatures",
    "expanding",
    "false-hints",
    "silent",
    "false-promises",
];
const LONGEST_LAG: u32 = 24;

/// What is drawn, each by itself, so that a search can change one and keep the rest.
const TRAITS: [fn(&mut StdRng) -> Trait; 14] = [
    churn, lags, cold, size, arrival, popularity, uplinks, paths, lines, clocks, bad_caches,
    outage, flood, cpu,
];

#[derive(Clone)]
pub struct Mix {
    seed: u64,
    traits: Vec<Trait>,
}

/// One part of a mix, in words and as a scenario's keys or its faults.
#[derive(Clone, Default)]
struct Trait {
    summary: String,
    keys: String,
    faults: String,
    /// The clients are as many as the product of these.
    scale: Option<f64>,
}

impl Mix {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let traits = TRAITS.iter().map(|draw| draw(rng)).collect();
        Self { seed, traits }
    }

    /// The same, with one trait drawn anew.
    pub fn changed(&self, rng: &mut StdRng) -> Self {
        loop {
            let (mut mix, index) = (self.clone(), rng.random_range(..TRAITS.len()));
            mix.traits[index] = TRAITS[index](rng);
            if mix.traits[index].summary != self.traits[index].summary {
                return mix;
            }
        }
    }

    pub fn scenario(&self) -> String {
        let count: f64 = self.traits.iter().filter_map(|each| each.scale).product();
        let fixed = format!(
            "# {self}\nrun.seed = {}\nrun.quick = true\nrun.warm_up = \"12s\"\nrun.periods = 1\nrun.caches = {CACHES}\n\
             run.fallbacks = 4\nclients.count = {count:.0}\nclients.patience_periods = 2\n",
            self.seed
        );
        let keys = self.traits.iter().map(|each| &*each.keys);
        let faults = self.traits.iter().map(|each| &*each.faults);
        std::iter::once(&*fixed).chain(keys).chain(faults).collect()
    }
}

impl fmt::Display for Mix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = self.traits.iter().map(|each| &*each.summary);
        let said: Vec<_> = all.filter(|summary| !summary.is_empty()).collect();
        f.write_str(&said.join(", "))
    }
}

fn keys(summary: String, keys: String) -> Trait {
    Trait {
        summary,
        keys: keys + "\n",
        ..Trait::default()
    }
}

/// From Tor's quietest hours to those of 2021, and now and then a wave of new relays.
fn churn(rng: &mut StdRng) -> Trait {
    let (weight, key) = (rng.random_range(0.02..0.18), rng.random_range(0.001..0.004));
    let join = match rng.random_bool(0.2) {
        true => rng.random_range(0.01..0.05),
        false => 0.0008,
    };
    let usual = format!("weight = {weight:.3}, key = {key:.4}");
    keys(
        format!("weights {weight:.2}, join {join:.3}"),
        format!(
            "run.history_churn = {{ {usual} }}\nrelays.churn = {{ {usual}, join = {join:.4} }}"
        ),
    )
}

fn lags(rng: &mut StdRng) -> Trait {
    let (share, longest) = (
        rng.random_range(0.02..0.4),
        rng.random_range(4..=LONGEST_LAG),
    );
    keys(
        format!("{share:.2} lag to {longest}"),
        format!(
            "run.history = {longest}\nclients.behind = [{{ periods = [1, 1], share = {:.2} }}, \
             {{ periods = [2, {longest}], share = {share:.2} }}]",
            1.0 - share
        ),
    )
}

fn cold(rng: &mut StdRng) -> Trait {
    let share = rng.random_range(0.005..0.04);
    keys(
        format!("cold {share:.3}"),
        format!("clients.cold = {share:.3}"),
    )
}

fn size(rng: &mut StdRng) -> Trait {
    let count = rng.random_range(8..=20) * 10_000;
    Trait {
        summary: format!("{count} clients"),
        scale: Some(count.into()),
        ..Trait::default()
    }
}

fn arrival(rng: &mut StdRng) -> Trait {
    let (shape, window) = (
        pick(&["uniform", "falling", "peaked"], rng),
        rng.random_range(3..=12),
    );
    keys(
        format!("{shape} in {window} s"),
        format!("clients.arrival = \"{shape}\"\nclients.window = \"{window}s\""),
    )
}

fn popularity(rng: &mut StdRng) -> Trait {
    let popularity = match rng.random_range(0..4) {
        0 => "\"capacity\"".to_owned(),
        1 => format!("{{ zipf = {:.2} }}", rng.random_range(0.5..1.1)),
        _ => format!("{{ log-normal = {:.1} }}", rng.random_range(2.0..12.0)),
    };
    keys(
        popularity.clone(),
        format!("caches.popularity = {popularity}"),
    )
}

fn uplinks(rng: &mut StdRng) -> Trait {
    let (uplinks, advertised) = (pick(&UPLINKS, rng), pick(&[1.0, 1.0, 1.0, 1.5], rng));
    keys(
        format!("uplinks {uplinks:?} x{advertised}"),
        format!("caches.uplinks = {uplinks:?}\ncaches.advertised = {advertised:?}"),
    )
}

fn paths(rng: &mut StdRng) -> Trait {
    let (loss, blocked) = (
        pick(&[0.0, 0.0, 0.001, 0.005], rng),
        pick(&[0.0, 0.0, 0.05, 0.3], rng),
    );
    keys(
        format!("loss {loss}, blocked {blocked}"),
        format!("clients.packet_loss = {loss:?}\nclients.datagrams_blocked = {blocked:?}"),
    )
}

/// Fast and near, phones, or far away with some behind a policer.
fn lines(rng: &mut StdRng) -> Trait {
    let phones = "{ downlink = 200, share = 0.1 }, { downlink = 900, share = 0.3 }";
    let slow =
        "{ downlink = 64, share = 0.1, policed_burst = 16 }, { downlink = 125, share = 0.4 }";
    let (name, round_trip, speeds) = pick(
        &[
            ("fast lines", [30, 250], ""),
            ("fast lines", [30, 250], ""),
            ("phones", [40, 300], phones),
            ("phones", [40, 300], phones),
            ("far and slow lines", [200, 900], slow),
        ],
        rng,
    );
    keys(
        name.into(),
        format!("clients.round_trip_ms = {round_trip:?}\nclients.speeds = [{speeds}]"),
    )
}

/// Within the warm-up, or clients would be due before their generator has begun.
fn clocks(rng: &mut StdRng) -> Trait {
    pick(&[None, None, Some(2), Some(10)], rng).map_or_else(Trait::default, |offset| {
        keys(
            format!("clocks off by {offset} s"),
            format!("clients.clock_offset = \"{offset}s\""),
        )
    })
}

/// Up to two thirds, of up to four kinds. Each leaves the honest ones less to share, and sends them more of
/// the clients that have no honest guard, so the herd shrinks by the square of what is left.
fn bad_caches(rng: &mut StdRng) -> Trait {
    let count = pick(&[0, 0, 4, CACHES / 3, CACHES * 2 / 3, CACHES * 2 / 3], rng);
    let kinds = Vec::from_iter((0..rng.random_range(1..=4)).map(|_| pick(&BAD_CACHES, rng)));
    if count == 0 {
        return Trait::default();
    }
    let bad = |(how, index): (&&str, u32)| {
        let lot = (count + index) / kinds.len() as u32;
        let keys = format!("how = \"{how}\"\ncaches = {{ lot = {lot} }}");
        fault("bad-cache", &keys)
    };
    Trait {
        summary: format!("{count} bad: {}", kinds.join(" ")),
        faults: kinds.iter().zip(0..).map(bad).collect(),
        scale: Some((1.0 - f64::from(count) / f64::from(CACHES)).powi(2)),
        ..Trait::default()
    }
}

/// At the busiest caches only, since each flood costs a simulation as much as a herd does.
fn flood(rng: &mut StdRng) -> Trait {
    let floods = [
        ("forged junk", "datagrams_a_second = 1000\nforged = true"),
        ("joins", "joins_a_second = 500"),
        ("connections", "connections = 500\nrequests_a_second = 200"),
    ];
    let (name, load) = pick(&floods, rng);
    if rng.random_bool(0.75) {
        return Trait::default();
    }
    let when = "at = \"top-1s\"\nfor = \"20s\"";
    Trait {
        summary: format!("flood of {name}"),
        faults: fault(
            "flood",
            &format!("caches = {{ busiest = 4 }}\n{load}\nvaried = true\n{when}"),
        ),
        ..Trait::default()
    }
}

fn outage(rng: &mut StdRng) -> Trait {
    let Some((kind, length)) = pick(
        &[
            None,
            None,
            None,
            Some(("silence", "3p")),
            Some(("kill", "3p")),
            Some(("restart", "2s")),
        ],
        rng,
    ) else {
        return Trait::default();
    };
    let (which, share) = (pick(&["lot", "busiest"], rng), rng.random_range(0.03..0.35));
    let at_ms = rng.random_range(0..3000);
    let when = format!("at = \"top+{at_ms}ms\"\nfor = \"{length}\"");
    Trait {
        summary: format!("{kind} {which} {share:.2} at {at_ms} ms"),
        faults: fault(
            kind,
            &format!("caches = {{ {which} = {share:.2} }}\n{when}"),
        ),
        ..Trait::default()
    }
}

/// Down to where the mean cache is about as short of processor time as of bandwidth.
fn cpu(rng: &mut StdRng) -> Trait {
    let share = pick(&[None, Some(1.0), Some(0.5), Some(0.25)], rng);
    share.map_or_else(Trait::default, |share| {
        keys(format!("cpu {share}"), format!("caches.cpu = {share:?}"))
    })
}

fn fault(kind: &str, keys: &str) -> String {
    format!("\n[[fault]]\nperiod = 1\nkind = \"{kind}\"\n{keys}\n")
}

fn pick<T: Copy>(choices: &[T], rng: &mut StdRng) -> T {
    *choices.choose(rng).expect("there is a choice")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn every_mix_is_a_scenario_and_follows_from_its_seed() {
        for seed in 0..200 {
            let scenario = Mix::draw(seed).scenario();
            Scenario::parse(&scenario).unwrap();
            assert_eq!(scenario, Mix::draw(seed).scenario());
            assert_ne!(Mix::draw(seed).to_string(), Mix::draw(seed + 1).to_string());
        }
    }

    #[test]
    fn a_change_alters_exactly_one_trait() {
        let rng = &mut StdRng::seed_from_u64(1);
        for seed in 0..50 {
            let mix = Mix::draw(seed);
            let changed = mix.changed(rng);
            let pairs = mix.traits.iter().zip(&changed.traits);
            assert_eq!(
                pairs
                    .filter(|(old, new)| old.summary != new.summary)
                    .count(),
                1
            );
            Scenario::parse(&changed.scenario()).unwrap();
        }
    }
}
