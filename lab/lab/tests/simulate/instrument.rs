//! That the simulation follows from its seed, and counts what it should.

use std::process::Command;

use serde_json::Value;

use crate::{HERD, fault, herd_with, report, simulate, warm};

/// A few clients with every kind of path, of which some hold lists that no cache keeps.
const VARIED: &str = r#"
run = { quick = true, periods = 1, relays = 600, history = 800, caches = 6, fallbacks = 4 }
caches = { uplinks = [300], popularity = "capacity" }
[clients]
count = 600
cold = 0.1
behind = [{ periods = [1, 12], share = 0.9 }, { periods = [790, 790], share = 0.1 }]
round_trip_ms = [40, 300]
speeds = [{ downlink = 30, share = 0.3 }]
packet_loss = 0.01
datagrams_blocked = 0.2
"#;

#[test]
#[ignore = "long"]
fn the_figures_follow_from_the_seed() {
    let faults = fault("kind = 'bad-cache', how = 'accomplices', caches = { lot = 2 }");
    let scenario = format!("{HERD}clients.packet_loss = 0.01\n{faults}");
    let first = simulate(&scenario, 5);
    assert_eq!(first, simulate(&scenario, 5));
    assert_ne!(first["waits"], simulate(&scenario, 6)["waits"]);
}

#[test]
#[ignore = "long"]
fn the_figures_follow_from_the_seed_when_a_flood_waits_for_one_reply() {
    let flood = "kind = 'flood', caches = 'all', at = 'top-2s', connections = 1000, requests_a_second = 300";
    let scenario = format!("{HERD}{}", fault(flood));
    assert_eq!(simulate(&scenario, 1), simulate(&scenario, 1));
}

#[test]
#[ignore = "long"]
fn a_wave_is_void_if_over_one_client_in_a_hundred_is_started_late() {
    // A client whose clock is ahead by more than the warm-up is due before the generator has begun.
    for (clock_offset, is_void) in [("2s", false), ("4s", true)] {
        let scenario = format!(
            "run = {{ quick = true, periods = 1, relays = 500, warm_up = '3s' }}
            clients = {{ count = 500, cold = 0.0, window = '0s', clock_offset = '{clock_offset}' }}"
        );
        assert_eq!(simulate(&scenario, 1)["void"], is_void, "{clock_offset}");
    }
}

#[test]
fn downloads_that_are_cut_off_are_counted() {
    let scenario = "run = { quick = true, periods = 1, relays = 2000, history = 1 }
        [clients]
        count = 4
        cold = 1.0
        real = 1.0
        round_trip_ms = [50, 50]
        speeds = [{ downlink = 8, share = 1.0 }]
        stopped_every = '2s'
        patience_periods = 0.15";
    let period = simulate(scenario, 1);
    let cold = |figure: &str| period["waits"]["cold"][figure].as_f64().unwrap();
    assert_eq!(cold("unfinished"), 4.0);
    assert!(cold("requests_a_client") >= 5.0, "{period}");
    // In its 9 s the line carries 72 kB.
    assert!(
        (5_000.0..72_000.0).contains(&cold("bytes_a_client")),
        "{period}"
    );
}

#[test]
fn on_idle_links_a_delta_takes_one_round_trip_by_datagram_and_two_by_stream() {
    for (streams_only, round_trips) in [(false, 1.0), (true, 2.0)] {
        let scenario = format!(
            "run = {{ quick = true, periods = 1, relays = 500 }}
            clients = {{ count = 50, cold = 0.0, round_trip_ms = [100, 100], streams_only = {streams_only} }}"
        );
        let wait = simulate(&scenario, 1)["waits"]["warm"]["p99"]
            .as_f64()
            .unwrap();
        assert!((0.0..0.01).contains(&(wait - 0.1 * round_trips)), "{wait}");
    }
}

#[test]
fn one_connection_fills_a_slow_line_whether_that_queues_polices_or_loses() {
    for line in [
        "speeds = [{ downlink = 16, share = 1.0 }]",
        "speeds = [{ downlink = 16, share = 1.0, policed_burst = 8 }]",
        "speeds = [{ downlink = 16, share = 1.0 }], packet_loss = 0.02",
    ] {
        let scenario = format!(
            "run = {{ quick = true, periods = 1, relays = 4000, history = 1 }}
            clients = {{ count = 40, cold = 1.0, one_request = true, round_trip_ms = [30, 250], {line} }}"
        );
        let period = simulate(&scenario, 1);
        let bytes_s = period["snapshot_bytes"].as_f64().unwrap() / 16_000.0;
        let waits = &period["waits"]["cold"];
        let [usual, longest] = ["p50", "max"].map(|key| waits[key].as_f64().unwrap() / bytes_s);
        assert!(
            (1.0..1.2).contains(&usual) && longest < 1.6,
            "{line}: {usual}, {longest}"
        );
    }
}

#[test]
fn a_cache_is_charged_for_its_work_and_takes_that_time_at_its_share_of_a_core() {
    let burst = |cpu: &str| {
        let keys = [
            "run.caches=1",
            "caches.uplinks=[1000000]",
            "clients={count=300,cold=0,window='0s'}",
        ];
        herd_with(&[&keys[..], &["clients.round_trip_ms=[2,2]", cpu]].concat())
    };
    for (key, share) in [("caches.cpu=1", 1.0), ("caches.cpu=0.25", 0.25)] {
        let report = burst(key);
        assert_eq!(report["caches_work"]["agreements"], 300);
        let needs_s = report["caches_work"]["cpu_s"].as_f64().unwrap() / share;
        let wait_s = warm(&report, 0, "max");
        assert!(
            (0.0..0.015).contains(&(wait_s - needs_s)),
            "{wait_s} for {needs_s}"
        );
        let floor_s = warm(&report, 0, "floor");
        assert!(
            (0.9 * needs_s..wait_s).contains(&floor_s),
            "{floor_s} for {needs_s}"
        );
    }
}

#[test]
#[ignore = "long"]
fn only_a_cache_that_is_short_of_time_overflows_its_receive_buffer() {
    let overflowed = |keys| herd_with(keys)["caches_work"]["datagrams_overflowed"].clone();
    let keys = [
        "run.caches=1",
        "clients.patience_periods=0.03",
        "caches.cpu=0.005",
    ];
    assert_eq!(overflowed(&keys[..2]), 0);
    assert_ne!(overflowed(&keys), 0);
}

#[test]
#[ignore = "long"]
fn clients_keep_their_guards_between_periods_unless_paths_are_simple() {
    let silence = "fault=[{period=1,kind='silence',caches={busiest=1},for='3p'}]";
    for (paths, has_learnt) in [
        ("clients.simple_paths=false", true),
        ("clients.simple_paths=true", false),
    ] {
        let report = herd_with(&[
            "run.periods=2",
            "clients={count=1000,cold=0}",
            silence,
            paths,
        ]);
        assert!(warm(&report, 0, "requests_a_client") > 1.2);
        assert_eq!(
            warm(&report, 1, "requests_a_client") < 1.05,
            has_learnt,
            "{paths}"
        );
    }
}

#[test]
fn later_guards_are_as_uneven_as_the_first_unless_paths_are_simple() {
    // Most first guards are the busiest cache, and by the same law most second ones are the next.
    let silence = "fault=[{period=1,kind='silence',caches={busiest=2}}]";
    let requests = |paths| {
        let keys = [
            "caches.popularity={zipf=3}",
            "clients={count=1000,cold=0}",
            silence,
            paths,
        ];
        warm(&herd_with(&keys), 0, "requests_a_client")
    };
    let [uneven, simple] =
        ["clients.simple_paths=false", "clients.simple_paths=true"].map(requests);
    assert!(uneven > simple + 0.5, "{uneven} and {simple}");
}

#[test]
#[ignore = "long"]
fn slices_add_up_to_the_runs_of_their_seeds() {
    let run = |seed, slices| {
        report(
            HERD,
            &["--shrink", "10", "--seed", seed, "--slices", slices],
        )
    };
    let [whole, first, second] = [run("5", "2"), run("5", "1"), run("6", "1")];
    let sent = |report: &Value| report["link"]["sent_bytes"].as_u64().unwrap();
    assert_eq!(sent(&whole), sent(&first) + sent(&second));
    let [count, longest] =
        ["count", "max"].map(|figure| [&whole, &first, &second].map(|it| warm(it, 0, figure)));
    assert_eq!(
        (count[0], longest[0]),
        (count[1] + count[2], longest[1].max(longest[2]))
    );
    assert!(
        whole["periods"][0]["goodput"]["of_uplinks"]
            .as_f64()
            .unwrap()
            < 1.0
    );
}

#[test]
#[ignore = "long"]
fn every_byte_is_accounted_for_and_no_wait_is_under_its_floor() {
    let report = report(VARIED, &[]);
    let (link, period) = (&report["link"], &report["periods"][0]);
    let parts = link["account"].as_object().unwrap();
    let sent = ["sent_bytes", "authorities_sent_bytes"].map(|key| link[key].as_i64().unwrap());
    let bytes = Vec::from_iter(parts.values().map(|it| it.as_i64().unwrap()));
    assert_eq!(bytes.iter().sum::<i64>(), sent[0] + sent[1]);
    assert!(bytes.iter().all(|it| *it > 0), "{parts:?}");
    assert!(parts["unread"].as_i64() < parts["bodies"].as_i64().map(|it| it / 5));
    assert!(period["failed_requests"]["history too short"].is_null());
    for waits in ["warm", "cold"].map(|class| &period["waits"][class]) {
        let figure = |name: &str| waits[name].as_f64().unwrap();
        // The slow line alone takes a second for a snapshot.
        assert!((1.0..figure("p99")).contains(&figure("floor")), "{waits}");
        assert!((1.0..figure("most_servers")).contains(&figure("servers_a_client")));
        let p99 = |kind: &str| waits["p99_by_line"][kind].as_f64().unwrap();
        assert!(
            p99("30 kB/s, no UDP") > figure("floor") && p99("fast") > 0.0,
            "{waits}"
        );
    }
}

#[test]
#[ignore = "long"]
fn clients_of_the_mirror_get_the_list_from_it_alone() {
    let report = report(
        VARIED,
        &["--set", "clients.at_mirror=1", "--set", "clients.count=40"],
    );
    for waits in ["warm", "cold"].map(|class| &report["periods"][0]["waits"][class]) {
        assert_eq!(
            (&waits["unfinished"], &waits["most_servers"]),
            (&0.into(), &1.into())
        );
        assert_eq!(waits["transports"]["plain"], waits["count"]);
    }
}

#[test]
fn links_are_timed_beside_plain_requests_with_the_worst_first() {
    let scenario = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scenarios/herd/bad-links.toml"
    );
    let lines = "clients.speeds = [{ name = 'open', downlink = 100, delay_ms = 500 }, \
        { name = 'proxied', downlink = 100, delay_ms = 500, answers_handshakes = true }, \
        { name = 'dead', downlink = 100, flow_cut = 0 }]";
    let output = Command::new(env!("CARGO_BIN_EXE_lanternway-lab"))
        .args(["links", "--json", "--simulate", "--repeats", "1", scenario])
        .args(["--set", lines, "--set", "run.relays = 1000"])
        .output()
        .unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let races = report["races"].as_array().unwrap();
    assert_eq!(races.len(), 6);
    assert!(races[0]["name"] == "dead" && races[0]["own"]["seconds"].is_null());
    // A handshake, a request and the bytes' time on the line, whoever answers the handshake.
    for race in &races[1..3] {
        let [seconds, bytes] = ["seconds", "bytes"].map(|key| race["plain"][key].as_f64().unwrap());
        assert!(
            (1.0..2.0).contains(&(seconds - bytes / 100_000.0)),
            "{race}"
        );
    }
}
