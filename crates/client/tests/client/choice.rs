//! Choosing relays for a path.

use std::collections::HashSet;

use lanternway_client::{ChoiceError, Client, Directory, Family, Fingerprint, Hop, Reach, Route};
use lanternway_format::testing::{TestNetwork, entry, key};
use lanternway_format::{Entry, Flags, LeanEntry, Period, Role};
use lanternway_net::system_time;

use crate::mock::{Cache, Conduct::Honest};
use crate::scripted::{HOUR, Stage};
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
    if flags.contains(Flags::EXIT) {
        relay.profile.policy = "accept:443".parse().unwrap();
    }
    relay
}

fn directory(entries: Vec<Entry>) -> Directory {
    client(entries).directory().unwrap()
}

fn client(entries: Vec<Entry>) -> Client {
    // With short periods, the list would expire during the draws of a slow machine.
    let test = TestNetwork::with(system_time(), 60 * PERIOD, |file| file.test_network = false);
    let document = test.sign(test.body(Period(1), None, entries));
    Client::builder(test.network)
        .in_memory()
        .holding(document)
        .build()
        .unwrap()
}

fn with_ipv6(mut relay: Entry, keeps_ipv4: bool) -> Entry {
    let number = relay.profile.ipv4.unwrap().ip().octets()[1];
    relay.profile.ipv6 = Some(format!("[fd00:{number}::1]:443").parse().unwrap());
    relay.profile.ipv4 = relay.profile.ipv4.filter(|_| keeps_ipv4);
    relay
}

fn many_guards() -> Vec<Entry> {
    (0..200)
        .map(|n| relay(n, Flags::GUARD | Flags::EXIT, 1000))
        .collect()
}

/// The guards that a client goes through when it can reach none.
fn guards_tried(directory: &Directory) -> Vec<Fingerprint> {
    let mut tried = Vec::new();
    loop {
        match directory.path_avoiding(&tried, 443) {
            Ok(path) => tried.push(path.guard.id),
            Err(error) => {
                assert_eq!(error, ChoiceError::NoGuard);
                return tried;
            }
        }
    }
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
    let own = directory.relay(all[2]).unwrap().unwrap();
    assert_eq!(directory.path_from(own, 443).unwrap().guard.id, all[2]);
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

#[tokio::test]
async fn a_client_that_reaches_no_guard_tries_sixteen_and_the_same_after_a_restart() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let document = world
        .test
        .sign(world.test.body(Period(100), None, many_guards()));
    let run = async || {
        let client = world
            .client()
            .state_dir(state.path())
            .holding(document.clone());
        let client = client.build().unwrap();
        client.set_reach(Reach::default()).await.unwrap();
        guards_tried(&client.directory().unwrap())
    };
    let tried = run().await;
    assert_eq!(HashSet::<_>::from_iter(&tried).len(), 16);
    assert_eq!(run().await, tried);
}

#[tokio::test]
async fn guards_are_within_reach_and_the_old_ones_return_with_the_old_reach() {
    let mut entries = many_guards();
    for entry in &mut entries[..20] {
        *entry = with_ipv6(entry.clone(), true);
    }
    let client = client(entries);
    let at_home = guards_tried(&client.directory().unwrap());
    let narrow = [
        Reach::default().family(Family::Ipv6),
        Reach::default().ports([80, 443]),
    ];
    for reach in narrow {
        client.set_reach(reach).await.unwrap();
        let directory = client.directory().unwrap();
        let has_ipv6 = |id: &_| directory.relay(*id).unwrap().unwrap().ipv6.is_some();
        let tried = guards_tried(&directory);
        assert!(tried.len() == 16 && tried.iter().all(has_ipv6));
    }
    client.set_reach(Reach::default()).await.unwrap();
    assert_eq!(guards_tried(&client.directory().unwrap()), at_home);
}

#[test]
fn each_hop_has_an_address_family_in_common_with_the_next() {
    let ipv6_only = |n, flags| with_ipv6(relay(n, flags, 1000), false);
    let mut entries = vec![
        relay(0, Flags::GUARD, 1000),
        relay(1, Flags::empty(), 1000),
        relay(2, Flags::EXIT, 1000),
        ipv6_only(3, Flags::empty()),
        ipv6_only(4, Flags::EXIT),
    ];
    let unbridged = directory(entries.clone());
    for _ in 0..200 {
        let path = unbridged.path(443).unwrap();
        assert!(path.middle.ipv4.is_some() && path.exit.ipv4.is_some());
    }
    let to_ipv6 = Route::to(443).exiting_by(Family::Ipv6);
    assert_eq!(
        unbridged.path_for(to_ipv6).unwrap_err(),
        ChoiceError::NoRelay(Hop::Middle)
    );

    entries[1] = with_ipv6(entries[1].clone(), true);
    let bridged = directory(entries);
    let path = bridged.path_for(to_ipv6).unwrap();
    assert!(path.middle.addresses().count() == 2 && path.exit.ipv6.is_some());
}

#[test]
fn a_relay_that_is_not_fast_is_used_only_where_no_fast_one_fits() {
    let mut entries: Vec<_> = (0..2).map(|n| relay(n, Flags::EXIT, 1000)).collect();
    entries[0].flags |= Flags::FAST;
    entries[1].flags -= Flags::FAST;
    entries[1].profile.policy = "accept:22,443".parse().unwrap();
    let directory = directory(entries);
    assert_eq!(tally(&directory, WEB, &[]), [10_000, 0]);
    assert_eq!(tally(&directory, Hop::Exit { port: 22 }, &[]), [0, 10_000]);
}

#[test]
fn a_stable_path_has_only_stable_relays() {
    let mut entries = many_guards();
    for (n, entry) in entries.iter_mut().enumerate() {
        entry.flags.set(Flags::STABLE, n % 8 > 0);
    }
    let directory = directory(entries);
    for _ in 0..200 {
        let path = directory.path_for(Route::to(443).stable()).unwrap();
        let hops = [path.guard, path.middle, path.exit];
        assert!(hops.iter().all(|hop| hop.flags.contains(Flags::STABLE)));
    }
}

#[test]
fn a_relay_without_the_exit_flag_exits_to_the_ports_of_its_policy() {
    let mut entries = vec![relay(0, Flags::empty(), 1000), relay(1, Flags::EXIT, 1000)];
    entries[0].profile.policy = "accept:22,6667".parse().unwrap();
    entries[1].profile.policy = "accept:22,80,443".parse().unwrap();
    let directory = directory(entries);
    assert_eq!(
        tally(&directory, Hop::Exit { port: 6667 }, &[]),
        [10_000, 0]
    );
    let [unflagged, _] = tally(&directory, Hop::Exit { port: 22 }, &[]);
    assert!((4500..5500).contains(&unflagged), "{unflagged}");
}

#[test]
fn a_bad_exit_gains_no_position() {
    // Exits are scarce, so until it is caught the last relay is nothing but an exit.
    let flags = [
        Flags::GUARD,
        Flags::GUARD,
        Flags::empty(),
        Flags::EXIT,
        Flags::GUARD | Flags::EXIT,
    ];
    let weights = [5000, 5000, 5000, 1000, 1000];
    let mut entries: Vec<_> = (0..)
        .zip(flags)
        .zip(weights)
        .map(|((n, f), w)| relay(n, f, w))
        .collect();
    entries[4].flags |= Flags::BAD_EXIT;
    let directory = directory(entries);
    for hop in [Hop::Guard, Hop::Middle, WEB] {
        assert_eq!(tally::<5>(&directory, hop, &[])[4], 0, "{hop}");
    }
}

/// The program keeps its own guard, as `docs/embedding.md` describes.
#[tokio::test(start_paused = true)]
async fn a_path_from_a_kept_guard_does_not_start_at_a_bad_exit() {
    let stage = Stage::new(HOUR, 0..0);
    for is_bad in [false, true] {
        let mut relays = Vec::from_iter((0..9).map(entry));
        for relay in &mut relays {
            relay.flags = Flags::all() - Flags::BAD_EXIT;
            relay.profile.policy = "accept:443".parse().unwrap();
        }
        relays[0].flags.set(Flags::BAD_EXIT, is_bad);
        let client = stage.client().holding(stage.list(100, &relays, 0..0));
        let directory = client.build().unwrap().directory().unwrap();
        let kept = directory.relay(relays[0].id()).unwrap();
        let path = kept.and_then(|guard| directory.path_from(guard, 443).ok());
        assert_eq!(path.is_some(), !is_bad);
    }
}

#[test]
#[ignore = "long"]
fn fast_relays_follow_their_weights_whether_most_fit_or_almost_none() {
    // Nothing, a third, and almost all of the draws then end in a search of the whole list.
    for unfit_weight in [0, 40_000, 10_000_000] {
        let weight = |number: u8| u32::from(number % 3);
        let mut entries =
            Vec::from_iter((0..200).map(|n| relay(n, Flags::EXIT | Flags::FAST, weight(n))));
        entries.push(relay(200, Flags::FAST, unfit_weight));
        entries.push(relay(201, Flags::EXIT, 1000));
        let counts = tally::<200>(&directory(entries), WEB, &[]);
        for (number, count) in (0..).zip(counts) {
            assert!(
                count.abs_diff(50 * weight(number)) <= 16 * weight(number),
                "{counts:?}"
            );
        }
    }
}

#[test]
fn a_path_has_the_capabilities_that_it_requires_and_no_new_guard() {
    let mut entries = many_guards();
    for (entry, names) in entries
        .iter_mut()
        .zip(["flow", "flow,udp", "flow.2,udp", "flow"].iter().cycle())
    {
        entry.profile.extras = lanternway_format::Extras::new(&names.parse().unwrap(), None);
    }
    let directory = directory(entries);
    let [flow, udp, other] = ["flow", "udp", "flo"].map(|it| it.parse().unwrap());
    let (route, guards) = (Route::to(443), guards_tried(&directory));
    for _ in 0..100 {
        let path = directory
            .path_for(route.requiring(&flow).exit_requiring(&udp))
            .unwrap();
        assert!(path.exit.capabilities().eq(["flow", "udp"]));
        for hop in [path.guard, path.middle] {
            assert_eq!(hop.capabilities().next(), Some("flow"));
        }
        assert!(guards.contains(&path.guard.id));
    }
    let refusal = |route| directory.path_for(route).unwrap_err();
    assert_eq!(refusal(route.requiring(&other)), ChoiceError::NoGuard);
    assert_eq!(
        refusal(route.exit_requiring(&other)),
        ChoiceError::NoRelay(WEB)
    );
}

/// A known issue: the only other answer would be to refuse the path.
#[test]
#[should_panic(expected = "it draws 100 of 100 paths")]
fn a_relay_draws_no_more_paths_by_claiming_a_rare_capability() {
    let udp = "udp".parse().unwrap();
    let mut claimant = relay(200, Flags::EXIT, 1);
    claimant.profile.extras = lanternway_format::Extras::new(&udp, None);
    let (id, mut entries) = (claimant.id(), many_guards());
    entries.push(claimant);
    let directory = directory(entries);
    let paths = (0..100).flat_map(|_| directory.path_for(Route::to(443).exit_requiring(&udp)));
    let drawn = paths.filter(|it| it.exit.id == id).count();
    assert!(drawn < 50, "it draws {drawn} of 100 paths");
}
