//! The model against what Tor's consensuses of 2025 show.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use std::time::Duration;

use lanternway_format::testing::TestNetwork;
use lanternway_format::{Entry, Period, PublicKey, Timestamp};
use lanternway_testnet::swarm::{Addressing, Churn, Population, Scanner};

const SIZE: usize = 8000;

type List = BTreeMap<PublicKey, Entry>;

fn population(seed: u8) -> Population {
    Population::new(SIZE, [seed; 32], Addressing::unserved())
}

fn running(population: &Population) -> List {
    let entries = population.entries().into_iter().filter(Entry::is_usable);
    entries
        .map(|entry| (entry.profile.identity, entry))
        .collect()
}

#[track_caller]
fn assert_within(what: &str, value: usize, range: RangeInclusive<usize>) {
    assert!(
        range.contains(&value),
        "{what} is {value}, outside {range:?}"
    );
}

#[test]
fn a_seed_gives_one_population_and_one_future() {
    let after_a_step = |seed| {
        let mut population = population(seed);
        (population.step(&Churn::default()), population.entries())
    };
    assert!(after_a_step(1) == after_a_step(1));
    assert!(after_a_step(1) != after_a_step(2));
}

#[test]
fn relays_are_as_varied_as_real_ones() {
    let entries = population(1).entries();
    let distinct =
        |field: fn(&Entry) -> String| entries.iter().map(field).collect::<BTreeSet<_>>().len();
    assert_within(
        "nicknames",
        distinct(|entry| entry.profile.nickname.to_string()),
        6000..=7500,
    );
    assert_within(
        "policies",
        distinct(|entry| entry.profile.policy.to_string()),
        230..=350,
    );
    assert_within(
        "families",
        distinct(|entry| format!("{:?}", entry.profile.family)),
        600..=1000,
    );
    assert_within(
        "IPv6",
        entries
            .iter()
            .filter(|entry| entry.profile.ipv6.is_some())
            .count(),
        3000..=5000,
    );

    let mut weights: Vec<usize> = entries.iter().map(|entry| entry.weight as usize).collect();
    weights.sort_unstable();
    assert_within("p10", weights[SIZE / 10], 300..=450);
    assert_within("the median", weights[SIZE / 2], 10_000..=12_000);
    assert_within("p90", weights[SIZE * 9 / 10], 58_000..=66_000);
}

#[test]
fn probes_can_only_reach_loopback() {
    for entry in population(1).entries() {
        let address = entry.profile.ipv4.expect("authorities probe IPv4 first");
        assert!(
            matches!(address.ip().octets(), [127, ..128, _, _]),
            "{address}"
        );
        assert!(
            entry
                .profile
                .ipv6
                .is_none_or(|address| address.ip().is_unique_local())
        );
    }
}

#[test]
#[ignore = "long"]
fn churn_follows_tors_over_an_hour_and_a_day() {
    let mut population = population(1);
    let mut uploads = 0;
    let lists: Vec<_> = (0..120)
        .map(|_| {
            uploads += population.step(&Churn::default()).len();
            running(&population)
        })
        .collect();
    let mean = |lag: usize, counts: &dyn Fn(Option<&Entry>, &Entry) -> bool| {
        let pairs = lists[24..].iter().zip(&lists[24 + lag..]);
        let count = |(old, new): (&List, &List)| {
            new.iter()
                .filter(|(key, entry)| counts(old.get(key), entry))
                .count()
        };
        pairs.clone().map(count).sum::<usize>() / pairs.len()
    };
    let joined = |old: Option<&Entry>, _: &Entry| old.is_none();
    let reweighed =
        |old: Option<&Entry>, new: &Entry| old.is_some_and(|old| old.weight != new.weight);
    assert_within("uploads an hour", uploads / lists.len(), 400..=520);
    assert_within("joins an hour", mean(1, &joined), 23..=35);
    assert_within("joins a day", mean(24, &joined), 110..=220);
    assert_within("weights an hour", mean(1, &reweighed), 280..=320);
    assert_within("weights a day", mean(24, &reweighed), 4200..=4900);
    assert_within("relays at the end", lists[119].len(), 7800..=8200);
}

#[test]
fn a_scanners_error_is_its_own_and_lasts_until_the_weight_changes() {
    let scanner = |name: &str| Scanner {
        authority: name.into(),
        noise: 0.1,
    };
    let population = population(1);
    let relays = population
        .relays()
        .iter()
        .filter(|relay| relay.weight > 1000);
    let squares: Vec<f64> = relays
        .map(|relay| {
            (f64::from(scanner("a").measure(relay)) / f64::from(relay.weight) - 1.0).powi(2)
        })
        .collect();
    let deviation = (squares.iter().sum::<f64>() / squares.len() as f64).sqrt();
    assert!((0.095..0.105).contains(&deviation), "{deviation}");

    let file = |name| scanner(name).file(population.relays(), Default::default());
    assert!(file("a") == file("a"));
    assert!(file("a") != file("b"));
}

/// Tor's relays of 2025 take about 53 bytes each without policies and families.
#[test]
fn a_list_of_them_is_no_easier_to_compress_than_a_real_one() {
    let network = TestNetwork::new(Timestamp::from_secs(1 << 30), Duration::from_secs(60));
    let mut population = population(1);
    let mut documents = (1..).map(|period| {
        population.step(&Churn::default());
        network.sign(network.body(Period(period), None, population.entries()))
    });
    let (old, new) = (documents.nth(30).unwrap(), documents.next().unwrap());
    let snapshot = lanternway_codec::encode_lean(None, &new).len();
    let delta = lanternway_codec::encode_lean(Some(&old), &new).len();
    println!("{snapshot} {delta} {}", new.body().entries.len());
    assert_within(
        "bytes a relay",
        snapshot / new.body().entries.len(),
        57..=66,
    );
}
