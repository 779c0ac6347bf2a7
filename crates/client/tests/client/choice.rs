//! Choosing relays for a path.

use std::collections::HashSet;

use lanternway_client::{ChoiceError, Client, Directory, Fingerprint, Hop};
use lanternway_format::testing::{TestNetwork, entry, key};
use lanternway_format::{Entry, Flags, LeanEntry, Period, Role};
use lanternway_net::system_time;

use crate::mock::{Cache, Conduct::Honest};
use crate::world::{PERIOD, World};

const WEB: Hop = Hop::Exit { port: 443 };

/// A relay in a /16 of its own. Nothing connects to it.
fn relay(number: u8, flags: Flags, weight: u32) -> Entry {
    let mut relay = Entry {
        weight,
        second_confirmed: true,
        ..entry(number.into())
    };
    relay.flags |= flags;
    relay.profile.ipv4 = Some(format!("127.{number}.0.1:9001").parse().unwrap());
    relay.profile.policy = "accept:443".parse().unwrap();
    relay
}

fn directory(entries: Vec<Entry>) -> Directory {
    let test = TestNetwork::with(system_time(), PERIOD, |file| file.test_network = false);
    let document = test.sign(test.body(Period(1), None, entries));
    Client::builder(test.network)
        .holding(document)
        .build()
        .unwrap()
        .directory()
        .unwrap()
}

/// How often in 10,000 draws each of the relays numbered from 0 is chosen.
fn tally<const N: usize>(directory: &Directory, hop: Hop, apart_from: &[&LeanEntry]) -> [u32; N] {
    let mut counts = [0u32; N];
    // Ten times as many, so that chance alone never comes near a test's limit.
    for _ in 0..100_000 {
        let chosen = directory.choose(hop, apart_from).unwrap();
        counts[usize::from(chosen.ipv4.unwrap().ip().octets()[1])] += 1;
    }
    counts.map(|count| count.div_ceil(10))
}

#[test]
fn choices_follow_weight_times_the_share_for_the_position() {
    let relays = [
        (Flags::GUARD, 1000),
        (Flags::GUARD, 3000),
        (Flags::empty(), 400),
        (Flags::EXIT, 5000),
    ];
    let directory = directory(
        (0..)
            .zip(relays)
            .map(|(n, (flags, weight))| relay(n, flags, weight))
            .collect(),
    );
    // Guards give 60% of their weight to the first hop, and exits all of theirs to the last.
    for (hop, expected) in [
        (Hop::Guard, [2500, 7500, 0, 0]),
        (Hop::Middle, [2000, 6000, 2000, 0]),
        (WEB, [0, 0, 0, 10_000]),
    ] {
        let counts = tally::<4>(&directory, hop, &[]);
        let close = |(count, expected): (&u32, u32)| count.abs_diff(expected) <= expected / 12;
        assert!(counts.iter().zip(expected).all(close), "{hop}: {counts:?}");
    }
}

#[test]
fn only_running_valid_relays_whose_policy_fits_are_exits() {
    let mut entries: Vec<_> = (0..6).map(|n| relay(n, Flags::EXIT, 1000)).collect();
    entries[1].flags -= Flags::RUNNING;
    entries[2].flags -= Flags::VALID;
    entries[3].flags |= Flags::BAD_EXIT;
    entries[4].profile.policy = "reject:443".parse().unwrap();
    entries[5].profile.role = Role::Cache;
    assert_eq!(
        tally(&directory(entries), WEB, &[]),
        [10_000, 0, 0, 0, 0, 0]
    );
}

#[test]
fn a_family_or_subnet_is_not_used_twice() {
    let mut entries: Vec<_> = (0..5).map(|n| relay(n, Flags::empty(), 1000)).collect();
    entries[0].profile.family = Some(key("family", 0).public());
    entries[0].profile.ipv6 = Some("[2001:db8:1::1]:9001".parse().unwrap());
    entries[1].profile.family = entries[0].profile.family;
    entries[2].profile.ipv4 = Some("127.0.200.7:9001".parse().unwrap());
    entries[3].profile.ipv6 = Some("[2001:db8:2::1]:9001".parse().unwrap());
    let directory = directory(entries);
    let taken = directory
        .relay(key("relay", 0).public().id())
        .unwrap()
        .unwrap();
    assert_eq!(
        tally(&directory, Hop::Middle, &[taken]),
        [0, 0, 0, 0, 10_000]
    );
}

#[test]
fn a_path_has_three_different_relays_and_keeps_its_guard() {
    let directory = directory(
        (0..3)
            .map(|n| relay(n, Flags::GUARD | Flags::EXIT, 1000))
            .collect(),
    );
    let guard = directory.guards().unwrap().next().unwrap();
    for _ in 0..100 {
        let path = directory.path(443).unwrap();
        assert!(path.guard != path.middle && path.middle != path.exit && path.exit != path.guard);
        assert_eq!(path.guard, guard);
    }
    let all: Vec<_> = directory.guards().unwrap().map(|guard| guard.id).collect();
    assert_eq!(
        directory.path_avoiding(&all[..1], 443).unwrap().guard.id,
        all[1]
    );
    assert_eq!(
        directory.path_avoiding(&all, 443).unwrap_err(),
        ChoiceError::NoGuard
    );
    assert_eq!(
        directory.path(25).unwrap_err(),
        ChoiceError::NoRelay(Hop::Exit { port: 25 })
    );
}

#[tokio::test]
async fn a_guard_that_stops_running_is_stood_in_for_by_one_other_and_used_again_when_back() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    // A new process for each period, so that only the state folder remembers.
    let guards_used = async |period: u64, down: Option<Fingerprint>| {
        let mut entries: Vec<_> = (0..200)
            .map(|n| relay(n, Flags::GUARD | Flags::EXIT, 1000))
            .collect();
        for entry in entries.iter_mut().filter(|entry| Some(entry.id()) == down) {
            entry.flags -= Flags::RUNNING;
        }
        let document = world
            .test
            .sign(world.test.body(Period(period), None, entries));
        let cache = Cache::new(&world.only(&document), Honest)
            .listen("127.0.0.1:0")
            .await;
        let client = world.client().state_dir(state.path()).only(cache.into());
        let directory = client.build().unwrap().refresh().await.unwrap().directory;
        let guard = |_| directory.path(443).unwrap().guard.id;
        let guards: HashSet<_> = (0..200).map(guard).collect();
        assert_eq!((directory.period(), guards.len()), (Period(period), 1));
        guards.into_iter().next().unwrap()
    };
    let first = guards_used(97, None).await;
    let second = guards_used(98, Some(first)).await;
    assert_ne!(first, second);
    assert_eq!(guards_used(99, Some(first)).await, second);
    assert_eq!(guards_used(100, None).await, first);
}
