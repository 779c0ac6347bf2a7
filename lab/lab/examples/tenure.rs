//! What the words `since=` add to snapshots and deltas, of maps and of whole lists.
//!
//! It takes `RELAYS`, for the churn of `scenarios/ten-times-steady.toml`, or Tor consensuses in order of time, for
//! which the variable `MICRODESCRIPTORS` can name a file.
//! Neither has six months of history. So a share of the first list's relays get a time of coming by lot, each apart from
//! its neighbours, which is the dearest case.

use std::{collections::HashMap, path::Path, time::Duration};

use lanternway_codec::encode_lean;
use lanternway_format::{
    Body, Period, Timestamp, UnverifiedLean,
    parts::TENURE_PERIODS,
    testing::{self, TestNetwork},
};
use lanternway_merge::round_weight;
use lanternway_testnet::swarm::{Addressing, Churn, Population};
use lanternway_tor::{Chain, Consensus, Microdescriptors};

/// Each case's name, how many in 256 of the first list's relays are recent, and what times are rounded to.
const CASES: [(&str, Option<(u16, u64)>); 4] = [
    ("no words", None),
    ("half recent", Some((128, 192))),
    ("all recent", Some((256, 192))),
    ("half, exact", Some((128, 1))),
];

fn main() -> anyhow::Result<()> {
    let test = TestNetwork::new(Timestamp::from_secs(1 << 30), Duration::from_secs(3600));
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let bodies = match arguments.first().map_or(Ok(8000), |it| it.parse()) {
        Ok(relays) => made_up(&test, relays),
        Err(_) => {
            let named = std::env::var("MICRODESCRIPTORS").ok();
            let loaded = named.map(|it| Microdescriptors::load(it.as_ref()));
            let mut chain = Chain::new(loaded.transpose()?.unwrap_or_default());
            let import = |path| Ok(Body::clone(chain.push(&Consensus::load(path)?).body()));
            (arguments.iter().map(Path::new).map(import)).collect::<anyhow::Result<_>>()?
        }
    };
    let newest = bodies.last().expect("one at least");
    println!("{} entries; bytes as map/list", newest.entries.len());
    for (name, case) in CASES {
        let lists = marked(&test, &bodies, case);
        let (new, earlier) = lists.split_last().expect("one at least");
        print!("{name:12}");
        for old in [None].into_iter().chain(earlier.iter().rev().map(Some)) {
            let bytes = |old, new| encode_lean(old, new).len();
            let (old_map, map) = (old.and_then(UnverifiedLean::to_map), new.to_map());
            let lag = old.map_or("cold".into(), |it| {
                format!("lag {}", new.period().0 - it.period().0)
            });
            let of_map = bytes(old_map.as_ref(), map.as_ref().expect("it has its parts"));
            print!("  {lag}: {of_map}/{}", bytes(old, new));
        }
        println!();
    }
    Ok(())
}

/// Lists that are 48, 12, 1 and 0 periods old. The oldest words expire between the first two.
fn made_up(test: &TestNetwork, relays: usize) -> Vec<Body> {
    let churn = Churn {
        leave: 0.006,
        join: 0.0015,
        come_back: 0.0045,
        key: 0.006,
        flag: 0.005,
        weight: 0.14,
        ..Churn::default()
    };
    let mut population = Population::new(relays, [1; 32], Addressing::unserved());
    let step = |age: u64| {
        population.step(&churn);
        [48, 12, 1, 0].contains(&age).then(|| {
            let mut body = test.body(Period(100_150 - age), None, population.entries());
            (body.entries.iter_mut()).for_each(|it| it.weight = round_weight(it.weight));
            body
        })
    };
    (0..=48).rev().filter_map(step).collect()
}

fn marked(test: &TestNetwork, bodies: &[Body], case: Option<(u16, u64)>) -> Vec<UnverifiedLean> {
    let mut came = HashMap::new();
    let mark = |(index, body): (usize, &Body)| {
        let (mut body, period) = (body.clone(), body.period.0);
        let earlier = std::mem::take(&mut came);
        for entry in &mut body.entries {
            entry.extension = Default::default();
            let Some((share, step)) = case else { continue };
            let [.., lot, high, low] = entry.id().0;
            let ago = u64::from(u16::from_be_bytes([high, low])) % TENURE_PERIODS;
            let first = match (index, u16::from(lot) < share) {
                (0, true) => period - ago,
                (0, false) => 0,
                _ => period,
            };
            let place = (entry.id(), entry.profile.address());
            let since = *earlier.get(&place).unwrap_or(&first.next_multiple_of(step));
            came.insert(place, since);
            if period < since + TENURE_PERIODS {
                entry.state_since(Period(since));
            }
        }
        testing::prove_keys(&mut body);
        UnverifiedLean::clone(&test.sign_by(body, 0..9))
    };
    bodies.iter().enumerate().map(mark).collect()
}
