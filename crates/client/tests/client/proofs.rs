//! Paths and guards where relays prove their keys.

mod strangers;

use std::net::SocketAddr;
use std::path::Path;

use lanternway_client::{
    Builder, ChoiceError, Client, Directory, Family, Hop, LeanEntry, ProofError, Reach, Target,
};
use lanternway_format::testing::{self, TestNetwork, entry, key};
use lanternway_format::{AgeError, Entry, Flags, LeanDocument, Period, Role, Timestamp};

use crate::world::PERIOD;

pub fn network() -> TestNetwork {
    TestNetwork::with(Timestamp::from_secs(60), PERIOD, |file| {
        file.test_network = false
    })
}

/// In a /16 or /32 of its own, and every fourth with IPv6 alone. Nothing connects to it.
fn relay(number: u8) -> Entry {
    let mut relay = entry(number.into());
    relay.flags |= Flags::GUARD | Flags::FAST;
    let ipv4 = format!("127.{number}.0.1:9001").parse().ok();
    let ipv6 = format!("[fd00:{number}::1]:9001").parse().ok();
    let profile = &mut relay.profile;
    (profile.ipv4, profile.ipv6) = match number % 4 {
        0 => (None, ipv6),
        _ => (ipv4, ipv6),
    };
    profile.policy = "accept:443".parse().unwrap();
    relay.second_confirmed = profile.second_address().is_some();
    relay
}

pub fn relays() -> Vec<Entry> {
    let mut relays = Vec::from_iter((10..60).map(relay));
    relays[7].profile.role = Role::Cache;
    relays
}

pub fn list(period: u64, entries: Vec<Entry>, proves_keys: bool) -> LeanDocument {
    let mut body = network().body(Period(period), None, entries);
    if proves_keys {
        testing::prove_keys(&mut body);
    }
    network().sign(body).lean()
}

pub fn holding(list: &LeanDocument) -> Builder {
    let now = list.body().valid_after;
    (Client::builder(network().network)
        .in_memory()
        .clock(move || now))
    .holding(list.clone())
}

pub fn start(list: &LeanDocument, folder: &Path) -> (Client, Directory) {
    let client = holding(list).state_dir(folder).build().unwrap();
    let directory = client.directory().unwrap();
    (client, directory)
}

/// What the running relay at that address would send.
pub fn proof(list: &LeanDocument, target: &Target) -> Vec<u8> {
    let id = listed(list, target).id;
    list.body().key_tree().prove(id).unwrap().to_bytes()
}

fn listed<'a>(list: &'a LeanDocument, target: &Target) -> &'a LeanEntry {
    let is_it = |it: &&LeanEntry| it.is_usable() && it.address() == Some(target.addresses()[0]);
    list.body().relays().find(is_it).unwrap()
}

pub fn first_hop(directory: &Directory) -> Target {
    directory.target(Hop::Guard, directory.path(443).unwrap().guard)
}

/// Where the client goes when it can reach none.
pub fn guards(directory: &Directory) -> Vec<SocketAddr> {
    let (mut ids, mut addresses) = (Vec::new(), Vec::new());
    while let Ok(path) = directory.path_avoiding(&ids, 443) {
        ids.push(path.guard.id);
        addresses.extend(path.guard.address());
    }
    assert_eq!(
        directory.path_avoiding(&ids, 443).err(),
        Some(ChoiceError::NoGuard)
    );
    addresses
}

pub fn at(relays: &mut [Entry], address: SocketAddr) -> &mut Entry {
    (relays
        .iter_mut()
        .find(|it| it.profile.addresses().next() == Some(address)))
    .unwrap()
}

#[test]
fn a_hop_gives_its_key_only_against_its_own_proof_even_if_all_keys_are_held() {
    let (earlier, list) = (list(1, relays()[1..].into(), true), list(2, relays(), true));
    for builder in [holding(&list), holding(&list).whole_lists()] {
        let client = builder.build().unwrap();
        let directory = client.directory().unwrap();
        let [other, ..] = directory.targets(directory.path(443).unwrap());
        for relay in directory.relays().unwrap() {
            assert!(relay.lacks_keys());
            let target = directory.target(Hop::Middle, relay);
            assert_eq!((target.needs_proof(), target.period()), (true, Period(2)));
            let (good, truth) = (proof(&list, &target), listed(&list, &target));
            let keys = client.keys_of(&target, &good).unwrap();
            assert_eq!((keys.id, keys.onion_key), (truth.id, truth.onion_key));

            assert_eq!(
                client.keys_of(&target, &[]),
                Err(ProofError::Missing(Period(2)))
            );
            let mut other_key = good.clone();
            other_key[16] ^= 1;
            let outdated = earlier
                .body()
                .key_tree()
                .prove(truth.id)
                .map(|it| it.to_bytes());
            let lies = [
                other_key,
                proof(&list, &other),
                good[..good.len() - 1].into(),
            ];
            for lie in lies.into_iter().chain(outdated).filter(|it| *it != good) {
                assert!(matches!(
                    client.keys_of(&target, &lie),
                    Err(ProofError::False(_))
                ));
            }
        }
    }
}

#[test]
fn without_the_parameter_a_hop_has_its_listed_key_and_needs_no_proof() {
    let list = list(1, relays(), false);
    let client = holding(&list).build().unwrap();
    let directory = client.directory().unwrap();
    let path = directory.path(443).unwrap();
    let [guard, ..] = directory.targets(path);
    assert!(!guard.needs_proof());
    assert_eq!(path.guard, listed(&list, &guard));
    assert_eq!(
        client.keys_of(&guard, &[]).unwrap().onion_key,
        path.guard.onion_key
    );
}

#[test]
fn a_hop_of_an_expired_list_has_no_key() {
    let old = list(1, relays(), true);
    let target = first_hop(&holding(&old).build().unwrap().directory().unwrap());
    let later = holding(&list(6, relays(), true)).build().unwrap();
    let refusal = later.keys_of(&target, &proof(&old, &target));
    assert!(matches!(
        refusal,
        Err(ProofError::Age(AgeError::Expired { .. }))
    ));
}

#[test]
fn a_list_with_a_false_parts_line_gives_no_key() {
    let mut body = network().body(Period(1), None, relays());
    testing::prove_keys(&mut body);
    body.entries[0].weight += 1;
    let list = network().sign(body).lean();
    let client = holding(&list).build().unwrap();
    let target = first_hop(&client.directory().unwrap());
    let refusal = client.keys_of(&target, &proof(&list, &target));
    assert_eq!(refusal, Err(ProofError::Unlisted(Period(1))));
}

#[test]
fn guards_outlast_restarts_shifting_positions_and_switches_both_ways() {
    for first in [false, true] {
        let (folder, mut relays) = (tempfile::tempdir().unwrap(), relays());
        let drawn = guards(&start(&list(1, relays.clone(), first), folder.path()).1);
        assert_eq!(drawn.len(), 16);
        for (period, proves_keys) in (2..).zip([true, true, true, false, false, true]) {
            relays.push(relay(period));
            let (_, directory) = start(
                &list(period.into(), relays.clone(), proves_keys),
                folder.path(),
            );
            assert_eq!(guards(&directory), drawn, "period {period}");
        }
    }
}

#[test]
fn whoever_takes_a_known_guards_address_is_refused_as_a_first_hop_only() {
    // An id is known from a whole list, or from the first proof.
    for was_map in [false, true] {
        let (folder, mut relays) = (tempfile::tempdir().unwrap(), relays());
        let first = list(1, relays.clone(), was_map);
        let (client, directory) = start(&first, folder.path());
        let (guard, drawn) = (first_hop(&directory), guards(&directory));
        client.keys_of(&guard, &proof(&first, &guard)).unwrap();

        let usurper = key("usurper", 0).public();
        at(&mut relays, drawn[0]).profile.identity = usurper;
        let second = list(2, relays.clone(), true);
        let (client, directory) = start(&second, folder.path());
        let (target, proof) = (first_hop(&directory), proof(&second, &guard));
        assert_eq!(
            client.keys_of(&target, &proof),
            Err(ProofError::OtherGuard(usurper.id()))
        );
        let middle = directory.target(Hop::Middle, directory.path(443).unwrap().guard);
        assert_eq!(client.keys_of(&middle, &proof).unwrap().id, usurper.id());
        assert_eq!(guards(&directory), drawn);

        let (_, directory) = start(&list(3, relays, false), folder.path());
        assert_eq!(guards(&directory), drawn[1..]);
    }
}

#[test]
fn entries_that_only_claim_a_guards_address_do_not_take_its_place() {
    let (folder, mut relays) = (tempfile::tempdir().unwrap(), relays());
    let drawn = guards(&start(&list(1, relays.clone(), true), folder.path()).1);
    for number in 0..20 {
        let mut claimant = at(&mut relays, drawn[0]).clone();
        claimant.profile.identity = key("claimant", number).public();
        (claimant.flags, claimant.weight) = (Flags::VALID, 9999);
        relays.push(claimant);
    }
    let list = list(2, relays, true);
    let (client, directory) = start(&list, folder.path());
    assert_eq!(guards(&directory), drawn);
    let guard = first_hop(&directory);
    assert!(client.keys_of(&guard, &proof(&list, &guard)).is_ok());
}

/// Whoever can open a port on a guard's host can have such an entry `Running`.
#[test]
fn a_heavier_twin_neither_hides_a_guard_nor_leads_its_client_to_another_address() {
    for has_own_address in [false, true] {
        let mut relays = relays();
        relays.retain(|it| it.profile.ipv4.is_some());
        let (folder, first) = (tempfile::tempdir().unwrap(), list(1, relays.clone(), true));
        let before = first_hop(&start(&first, folder.path()).1);
        let id = listed(&first, &before).id;
        let mut twin = at(&mut relays, before.addresses()[0]).clone();
        (twin.profile.identity, twin.weight) = (key("twin", 0).public(), 999_999);
        if has_own_address {
            twin.profile.ipv6 = "[fd00:99::1]:9001".parse().ok();
        }
        relays.push(twin);
        let second = list(2, relays, true);
        let proof = second.body().key_tree().prove(id).unwrap().to_bytes();
        let ((client, directory), mut failed) = (start(&second, folder.path()), Vec::new());
        loop {
            let guard = directory.path_avoiding(&failed, 443).unwrap().guard;
            let target = directory.target(Hop::Guard, guard);
            assert_eq!(target.addresses(), before.addresses());
            match client.keys_of(&target, &proof) {
                Ok(_) => break,
                Err(_) => failed.push(guard.id),
            }
        }
        // That has pinned the true one.
        let twin = second.body().key_tree().prove(key("twin", 0).public().id());
        let refusal = client.keys_of(&first_hop(&directory), &twin.unwrap().to_bytes());
        assert!(refusal.is_err());
    }
}

#[test]
fn claims_to_departed_guards_addresses_cause_no_new_guard() {
    let (folder, mut relays) = (tempfile::tempdir().unwrap(), relays());
    let guards_in = |period, relays| {
        let builder = holding(&list(period, relays, true)).state_dir(folder.path());
        let client = builder.reach(Reach::default().family(Family::Ipv6)).build();
        guards(&client.unwrap().directory().unwrap())
    };
    let drawn = guards_in(1, relays.clone());
    let (departed, staying): (Vec<_>, Vec<_>) = drawn.into_iter().partition(SocketAddr::is_ipv4);
    // Each claimant has only the IPv4 address, which this client can't reach.
    for (address, number) in departed.into_iter().zip(0..) {
        let claimant = at(&mut relays, address);
        claimant.profile.identity = key("claimant", number).public();
        (claimant.flags, claimant.second_confirmed) = (Flags::VALID, false);
    }
    assert_eq!(guards_in(2, relays.clone()), staying);
    relays.retain(|it| it.flags != Flags::VALID);
    assert_eq!(guards_in(3, relays), staying);
}

#[test]
fn guards_that_give_no_proof_or_leave_the_map_cause_no_new_guard() {
    let (folder, mut relays) = (tempfile::tempdir().unwrap(), relays());
    let (client, directory) = start(&list(1, relays.clone(), true), folder.path());
    let drawn = guards(&directory);
    for address in &drawn {
        let guard = directory.target(Hop::Guard, directory.relay_at(*address).unwrap().unwrap());
        assert!(client.keys_of(&guard, &[]).is_err() && client.keys_of(&guard, &[0; 50]).is_err());
    }
    relays.retain(|it| it.profile.addresses().next() != Some(drawn[0]));
    assert_eq!(
        guards(&start(&list(2, relays, true), folder.path()).1),
        drawn[1..]
    );
}

#[test]
fn guards_stored_without_addresses_are_found_in_the_stored_list() {
    let folder = tempfile::tempdir().unwrap();
    let drawn = guards(&start(&list(1, relays(), false), folder.path()).1);
    std::fs::remove_file(folder.path().join("guard-addresses")).unwrap();
    assert_eq!(
        guards(&start(&list(100, relays(), true), folder.path()).1),
        drawn
    );
}

#[test]
fn a_map_client_that_has_lost_its_guards_addresses_draws_others() {
    for was_map in [false, true] {
        let (folder, second) = (tempfile::tempdir().unwrap(), list(2, relays(), true));
        start(&list(1, relays(), was_map), folder.path());
        start(&second, folder.path());
        std::fs::remove_file(folder.path().join("guard-addresses")).unwrap();
        assert_eq!(guards(&start(&second, folder.path()).1).len(), 16);
    }
}

#[test]
fn a_programs_own_guard_is_followed_by_its_address_and_not_its_stand_in() {
    let directory = |list| holding(&list).build().unwrap().directory().unwrap();
    let first = directory(list(1, relays(), true));
    let second = directory(list(2, [vec![relay(4)], relays()].concat(), true));
    let address = "[fd00:12::1]:9001".parse().unwrap();
    let guard = first.relay_at(address).unwrap().unwrap();
    assert_eq!(
        second.path_from(guard, 443).unwrap().guard.address(),
        Some(address)
    );
}

#[test]
#[ignore = "long"]
fn a_map_and_a_whole_list_give_paths_of_one_distribution() {
    const RELAYS: usize = 12;
    let uneven = |number: u8| {
        let mut relay = relay(number);
        relay.weight = 500 + 300 * u32::from(number % 5);
        relay.flags.set(Flags::GUARD, !number.is_multiple_of(3));
        relay.flags.set(Flags::EXIT, number % 3 < 2 && number > 3);
        relay.profile.family = (number < 6).then(|| key("family", (number % 2).into()).public());
        if number > 9 {
            relay.profile.ipv4 = format!("127.9.0.{number}:9001").parse().ok();
        }
        if !relay.flags.contains(Flags::EXIT) {
            relay.profile.policy = "accept:80".parse().unwrap();
        }
        relay
    };
    let [whole, map] = [false, true].map(|proves_keys| {
        let list = list(1, (0..RELAYS as u8).map(uneven).collect(), proves_keys);
        let directory = holding(&list).build().unwrap().directory().unwrap();
        assert_eq!(directory.document().unwrap().map().is_some(), proves_keys);
        let mut counts = std::collections::BTreeMap::<_, f64>::new();
        for _ in 0..200_000 {
            let guard = directory.choose(Hop::Guard, &[]).unwrap();
            let path = directory.path_from(guard, 443).unwrap();
            *counts
                .entry([guard, path.middle, path.exit].map(LeanEntry::address))
                .or_default() += 1.0;
        }
        counts
    });
    assert!(whole.len() > 40 && whole.keys().eq(map.keys()));
    // Pearson's statistic for two samples, which chance takes this far in fewer than one run in a billion.
    let terms = whole
        .values()
        .zip(map.values())
        .map(|(a, b)| (a - b).powi(2) / (a + b));
    assert!(terms.sum::<f64>() < 3.0 * whole.len() as f64);
}
