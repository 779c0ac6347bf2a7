//! Crowds that are too much for the caches' links or processors.

use std::process::Command;

use serde_json::Value;

use crate::{herd_with, report, warm};

/// How many of 45,000 clients give up, if each cache has this share of a core.
fn give_up_in_a_lasting_overload(cpu: f64) -> f64 {
    let output = Command::new(env!("CARGO_BIN_EXE_lanternway-lab"))
        .args([
            "simulate",
            "--json",
            "--seed",
            "1",
            "--set",
            &format!("caches.cpu={cpu}"),
        ])
        .arg("../../scenarios/herd/lasting-overload.toml")
        .output()
        .unwrap();
    warm(
        &serde_json::from_slice(&output.stdout).unwrap(),
        0,
        "unfinished",
    )
}

/// The report on `three-times-the-links`, shrunk this many times and with these keys set.
fn overfull_links(shrink: &str, keys: &[&str]) -> Value {
    let scenario = include_str!("../../../../scenarios/herd/three-times-the-links.toml");
    let mut options = vec!["--seed", "1", "--shrink", shrink];
    options.extend(keys.iter().flat_map(|key| ["--set", key]));
    report(scenario, &options)
}

#[test]
#[should_panic(expected = "the authorities' link was full")]
#[ignore = "long"]
fn a_crowd_leaves_the_authorities_room_for_uploads() {
    let link = &overfull_links("24", &["clients.datagrams_blocked=0.5"])["link"];
    let [sent, dropped] = ["authorities_sent_bytes", "authorities_dropped_bytes"]
        .map(|it| link[it].as_u64().unwrap());
    assert!(
        dropped < sent / 10,
        "the authorities' link was full: {link}"
    );
}

#[test]
#[ignore = "long"]
fn caches_that_state_twice_their_links_soon_stop_overflowing_them() {
    let report = herd_with(&["caches.advertised=2.0", "clients.cold=0.05"]);
    let link = |figure: &str| report["link"][figure].as_f64().unwrap();
    // Without the gauge it is a fifth.
    assert!(
        link("dropped_bytes") < link("sent_bytes") / 10.0,
        "{report}"
    );
}

#[test]
#[ignore = "long"]
fn an_overload_of_streams_does_not_multiply_its_connections() {
    let report = herd_with(&[
        "clients.streams_only=true",
        "clients.cold=0.0",
        "caches.uplinks=[400]",
    ]);
    // Without backing off there are ten, and without rests over four.
    assert!(warm(&report, 0, "requests_a_client") < 3.5, "{report}");
}

#[test]
#[ignore = "long"]
fn all_are_served_when_clients_come_at_three_times_what_the_links_carry() {
    let report = overfull_links("6", &[]);
    assert_eq!(warm(&report, 0, "unfinished"), 0.0, "{report}");
    let floors = warm(&report, 0, "p99") / warm(&report, 0, "floor");
    assert!(floors < 1.6, "{floors} floors");
}

#[test]
#[ignore = "long"]
fn caches_that_are_short_of_processor_time_still_serve_half_of_a_crowd() {
    let gave_up = give_up_in_a_lasting_overload(0.06);
    assert!(gave_up < 22_500.0, "service collapsed: {gave_up} gave up");
}

#[test]
#[ignore = "long"]
fn caches_with_a_tenth_of_a_core_serve_nine_tenths_of_a_crowd() {
    let gave_up = give_up_in_a_lasting_overload(0.1);
    assert!(gave_up < 4_500.0, "too many gave up: {gave_up}");
}

#[test]
#[should_panic(expected = "some gave up")]
#[ignore = "long"]
fn nobody_gives_up_in_a_lasting_overload() {
    assert_eq!(give_up_in_a_lasting_overload(1.0), 0.0, "some gave up");
}

#[test]
#[should_panic(expected = "some had no list")]
#[ignore = "long"]
fn a_crowd_without_datagrams_is_served_at_three_times_what_the_links_carry() {
    let report = overfull_links("24", &["clients.datagrams_blocked=1"]);
    // With a door that stays wide it is over a thousand.
    assert!(warm(&report, 0, "unfinished") < 200.0, "service collapsed");
    assert_eq!(warm(&report, 0, "unfinished"), 0.0, "some had no list");
}

#[test]
#[should_panic(expected = "some had no list")]
#[ignore = "long"]
fn all_are_served_when_clients_come_at_ten_times_what_the_links_carry() {
    let keys = [
        "clients.count=180000",
        "clients.window='8s'",
        "clients.patience_periods=2.3",
    ];
    let report = overfull_links("60", &keys);
    let floor_s = warm(&report, 0, "floor");
    assert!(2.0 * floor_s < 2.3 * 60.0, "too impatient for {floor_s} s");
    // If clients leave their caches for the authorities, it is over a thousand.
    assert!(warm(&report, 0, "unfinished") < 200.0, "service collapsed");
    assert_eq!(warm(&report, 0, "unfinished"), 0.0, "some had no list");
}

#[test]
#[should_panic(expected = "the crowd was served slowly")]
#[ignore = "long"]
fn caches_with_a_sixteenth_of_a_core_serve_a_crowd_in_twice_the_floor() {
    let scenario = include_str!("../../../../scenarios/herd/lasting-overload.toml");
    let options = [
        ["--seed", "1"],
        ["--shrink", "12"],
        ["--set", "caches.cpu=0.0625"],
        ["--set", "clients.patience_periods=1"],
    ];
    let report = report(scenario, options.as_flattened());
    let floors = warm(&report, 0, "p99") / warm(&report, 0, "floor");
    assert!(floors < 2.0, "the crowd was served slowly: {floors} floors");
}

#[test]
#[ignore = "long"]
fn nobody_goes_without_when_a_third_of_the_caches_fail_and_deltas_overfill_the_rest() {
    let scenario = include_str!("../../../../scenarios/herd/third-fails-far-behind.toml");
    let waits = &report(scenario, &["--shrink", "10"])["periods"][0]["waits"];
    for class in ["warm", "cold"] {
        assert_eq!(waits[class]["unfinished"], 0, "{waits}");
    }
}
