//! Who passes for a guard that was drawn from a map, and has never been contacted.

use std::fs;

use lanternway_format::parts::TENURE_PERIODS;

use super::*;

/// The guards of a client that draws them from the map of period 10.
fn drawn_in(folder: &Path) -> Vec<SocketAddr> {
    guards(&start(&list(10, relays(), true), folder).1)
}

/// The relays, once a stranger has had this address since that period.
fn taken(address: SocketAddr, since: u64) -> Vec<Entry> {
    let mut relays = relays();
    let stranger = at(&mut relays, address);
    stranger.profile.identity = key("stranger", 0).public();
    stranger.state_since(Period(since));
    relays
}

#[test]
fn a_client_of_maps_refuses_a_stranger_at_a_guard_that_it_never_contacted() {
    // It may sleep through the change, and key proofs may be off when it wakes.
    for (period, proves_keys) in [(11, true), (11, false), (2000, true), (2000, false)] {
        let folder = tempfile::tempdir().unwrap();
        let drawn = drawn_in(folder.path());
        for period in [period, period + 1] {
            let later = list(period, taken(drawn[0], 11), proves_keys);
            assert_eq!(guards(&start(&later, folder.path()).1), drawn[1..]);
        }
    }
}

#[test]
fn no_guard_is_kept_for_longer_than_lists_show_a_strangers_coming() {
    let folder = tempfile::tempdir().unwrap();
    let drawn = drawn_in(folder.path());
    let mut relays = relays();
    relays.retain(|it| !drawn.contains(&it.profile.address().unwrap()));
    // Guards that had left would hold every place.
    let later = list(10 + TENURE_PERIODS, relays, true);
    assert_eq!(guards(&start(&later, folder.path()).1).len(), 16);
}

#[test]
fn a_relay_is_drawn_only_from_the_period_that_its_word_names_and_is_then_kept() {
    for (since, count) in [(10, 16), (11, 0)] {
        let (folder, mut relays) = (tempfile::tempdir().unwrap(), relays());
        (relays.iter_mut()).for_each(|it| it.state_since(Period(since)));
        let drawn = guards(&start(&list(10, relays.clone(), true), folder.path()).1);
        assert_eq!(drawn.len(), count);
        let later = guards(&start(&list(11, relays, true), folder.path()).1);
        assert!(later.len() == 16 && later.starts_with(&drawn));
    }
}

#[test]
fn a_guard_that_returns_with_a_new_word_is_taken_only_if_it_had_proved_its_id() {
    let (folder, first) = (tempfile::tempdir().unwrap(), list(10, relays(), true));
    let (client, directory) = start(&first, folder.path());
    let (guard, mut drawn) = (first_hop(&directory), guards(&directory));
    client.keys_of(&guard, &proof(&first, &guard)).unwrap();
    let mut relays = relays();
    for address in &drawn[..2] {
        at(&mut relays, *address).state_since(Period(50));
    }
    let later = list(50, relays, true);
    let (client, directory) = start(&later, folder.path());
    drawn.remove(1);
    assert_eq!(guards(&directory), drawn);
    let guard = first_hop(&directory);
    client.keys_of(&guard, &proof(&later, &guard)).unwrap();
}

#[test]
fn a_twin_that_came_later_is_never_offered() {
    let folder = tempfile::tempdir().unwrap();
    let (drawn, mut relays) = (drawn_in(folder.path()), relays());
    let mut twin = at(&mut taken(drawn[0], 11), drawn[0]).clone();
    twin.weight = 999_999;
    relays.push(twin);
    let (_, directory) = start(&list(11, relays, true), folder.path());
    assert_eq!(guards(&directory), drawn);
    assert_ne!(directory.path(443).unwrap().guard.weight, 999_999);
}

/// That release wrote no such file.
#[test]
fn guards_of_release_0_5_count_as_drawn_from_the_stored_list() {
    let folder = tempfile::tempdir().unwrap();
    let drawn = drawn_in(folder.path());
    fs::remove_file(folder.path().join("guard-periods")).unwrap();
    let later = list(2000, taken(drawn[0], 11), true);
    assert_eq!(guards(&start(&later, folder.path()).1), drawn[1..]);
}

#[test]
fn a_guard_that_release_0_5_drew_just_after_it_came_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let (drawn, mut relays) = (drawn_in(folder.path()), relays());
    at(&mut relays, drawn[0]).state_since(Period(192));
    start(&list(11, relays.clone(), true), folder.path());
    fs::remove_file(folder.path().join("guard-periods")).unwrap();
    for period in [11, 12, 192] {
        let later = list(period, relays.clone(), true);
        assert_eq!(guards(&start(&later, folder.path()).1), drawn);
    }
    let later = list(193, taken(drawn[0], 384), true);
    assert_eq!(guards(&start(&later, folder.path()).1), drawn[1..]);
}

#[test]
fn guards_from_a_void_list_count_as_drawn_from_the_first_true_one() {
    let folder = tempfile::tempdir().unwrap();
    let drawn = guards(&start(&list(500, relays(), true), folder.path()).1);
    // A client whose network file voids a list drops it.
    fs::remove_file(folder.path().join("document-500.map")).unwrap();
    assert_eq!(drawn_in(folder.path()), drawn);
    let later = list(11, taken(drawn[0], 11), true);
    assert_eq!(guards(&start(&later, folder.path()).1), drawn[1..]);
}

#[test]
fn a_guard_of_release_0_5_is_dated_though_a_stranger_waits_at_its_address() {
    let folder = tempfile::tempdir().unwrap();
    let (drawn, mut relays) = (drawn_in(folder.path()), relays());
    let mut waiting = at(&mut taken(drawn[0], 192), drawn[0]).clone();
    waiting.flags -= Flags::RUNNING;
    relays.push(waiting);
    start(&list(11, relays, true), folder.path());
    fs::remove_file(folder.path().join("guard-periods")).unwrap();
    let later = list(400, taken(drawn[0], 192), true);
    assert_eq!(guards(&start(&later, folder.path()).1), drawn[1..]);
}

#[test]
fn a_guard_that_release_0_5_drew_just_after_it_came_is_told_from_a_stranger_after_a_sleep() {
    let folder = tempfile::tempdir().unwrap();
    let (drawn, mut relays) = (drawn_in(folder.path()), relays());
    at(&mut relays, drawn[0]).state_since(Period(192));
    start(&list(11, relays, true), folder.path());
    fs::remove_file(folder.path().join("guard-periods")).unwrap();
    let later = list(2000, taken(drawn[0], 384), true);
    assert_eq!(guards(&start(&later, folder.path()).1), drawn[1..]);
}

/// A save stores the guards before their list.
#[test]
fn a_client_that_has_only_an_earlier_list_than_its_guards_were_drawn_from_keeps_them() {
    let (folder, mut founders) = (tempfile::tempdir().unwrap(), relays());
    (founders.iter_mut()).for_each(|it| it.state_since(Period(10)));
    let drawn = guards(&start(&list(10, founders.clone(), true), folder.path()).1);
    fs::remove_file(folder.path().join("document-10.map")).unwrap();
    start(&list(9, Vec::new(), true), folder.path());
    let later = guards(&start(&list(11, founders, true), folder.path()).1);
    assert_eq!((later.len(), later), (16, drawn));
}
