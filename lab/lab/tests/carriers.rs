//! The choice between datagrams and streams, with the real client and caches on simulated links.

use std::process::Command;

use serde_json::Value;

fn simulate(line: &str, settings: &[&str]) -> Value {
    let scenario = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scenarios/herd/bad-links.toml"
    );
    let line = format!("clients.speeds = [{{ name = 'it', {line} }}]");
    let own = [
        &line,
        "clients.count = 20",
        "clients.round_trip_ms = [20, 20]",
    ];
    let output = Command::new(env!("CARGO_BIN_EXE_lanternway-lab"))
        .args(["simulate", "--json", scenario])
        .args(own.iter().chain(settings).flat_map(|it| ["--set", it]))
        .output()
        .unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

/// The seconds that cold and warm clients take on this line, and the connections that caches accept for each client.
fn run(line: &str, settings: &[&str]) -> ([f64; 2], f64) {
    let report = simulate(line, settings);
    let waits = &report["periods"][0]["waits"];
    let slowest = |class: &str| {
        assert_eq!(waits[class]["unfinished"], 0, "{waits}");
        waits[class]["max"].as_f64().unwrap()
    };
    let connections = report["caches_work"]["connections"].as_f64().unwrap();
    (
        ["cold", "warm"].map(slowest),
        connections / waits["cold"]["count"].as_f64().unwrap(),
    )
}

const FAR_BEHIND: &str = "clients.behind = [{ periods = [24, 24], share = 1 }]";

#[test]
#[ignore = "long"]
fn a_cold_start_turns_to_streams_where_datagrams_are_throttled() {
    for rate in [12, 60] {
        let line = format!("downlink = 12500, delay_ms = 180, datagram_downlink = {rate}");
        let report = simulate(&line, &["clients.count = 60"]);
        let cold = &report["periods"][0]["waits"]["cold"];
        let figure = |name: &str| cold[name].as_f64().unwrap();
        assert!(
            figure("count") >= 20.0 && figure("unfinished") == 0.0,
            "{cold}"
        );
        assert!(
            figure("max") < 4.0 && figure("bytes_a_client") < 600_000.0,
            "{cold}"
        );
        // A mean could hide a client that fetches the list twice.
        for seed in 1..=4 {
            let seed = format!("run.seed = {seed}");
            let alone = simulate(&line, &["clients.count = 1", "clients.cold = 1.0", &seed]);
            let bytes = &alone["periods"][0]["waits"]["cold"]["bytes_a_client"];
            assert!(bytes.as_f64().unwrap() < 600_000.0, "{seed}: {bytes}");
        }
    }
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "dead flows were waited for")]
fn a_cold_start_takes_under_four_seconds_where_each_flow_dies() {
    let ([cold, _], _) = run("downlink = 1000, delay_ms = 180, flow_cut = 16", &[]);
    assert!(cold < 4.0, "dead flows were waited for");
}

#[test]
#[ignore = "long"]
fn a_slow_line_costs_one_stream_and_a_fast_or_a_far_one_none() {
    for (line, most) in [
        ("downlink = 125, delay_ms = 180", 1.0),
        ("downlink = 1250, delay_ms = 80", 0.0),
        ("downlink = 80, delay_ms = 320", 0.0),
    ] {
        let (_, connections) = run(
            line,
            &["clients.behind = [{ periods = [1, 1], share = 1 }]"],
        );
        assert!(connections <= most, "{line}: {connections}");
    }
}

#[test]
#[ignore = "long"]
fn where_each_flow_dies_short_streams_bring_lists_and_long_deltas() {
    for streams_only in [false, true] {
        let only = format!("clients.streams_only = {streams_only}");
        let line = "downlink = 1000, delay_ms = 180, flow_cut = 16";
        let ([cold, warm], _) = run(line, &[FAR_BEHIND, &only]);
        assert!(cold < 7.0 && warm < 3.0, "{streams_only}: {cold} {warm}");
    }
}

#[test]
#[ignore = "long"]
fn a_cut_is_found_behind_a_queue_that_drops_most_of_a_window() {
    let line =
        "downlink = 87, delay_ms = 100, buffer_ms = 50, flow_cut = 16, loss = { share = 0.01 }";
    let settings = [
        "run.relays = 3000",
        "clients.count = 60",
        "clients.cold = 1.0",
        "clients.round_trip_ms = [10, 30]",
    ];
    let cold = &simulate(line, &settings)["periods"][0]["waits"]["cold"];
    assert!(
        cold["unfinished"] == 0 && cold["max"].as_f64().unwrap() < 20.0,
        "{cold}"
    );
}

#[test]
#[ignore = "long"]
fn a_client_with_only_ipv6_loses_one_lookup() {
    let line = "downlink = 200, delay_ms = 80";
    let (open, _) = run(line, &[]);
    let (translated, _) = run(&format!("{line}, only_ipv6 = true"), &[]);
    for (open, translated) in open.into_iter().zip(translated) {
        assert!(translated < open + 0.25, "{translated} and {open}");
    }
}

/// The second guard was asked while datagrams seemed to be lost, and its answer would bring the delta again.
#[test]
#[ignore = "long"]
fn a_long_delta_comes_once_where_datagrams_are_blocked() {
    let settings = [
        FAR_BEHIND,
        "clients.datagrams_blocked = 1.0",
        "clients.cold = 0.0",
    ];
    let report = simulate("downlink = 200, delay_ms = 180", &settings);
    let warm = &report["periods"][0]["waits"]["warm"];
    let sent = report["link"]["bytes_by_line"].as_object().unwrap();
    let sent_bytes: f64 = sent.values().filter_map(Value::as_f64).sum();
    let read_bytes = warm["bytes_a_client"].as_f64().unwrap() * warm["count"].as_f64().unwrap();
    let waste = sent_bytes / read_bytes;
    assert!((1.0..1.25).contains(&waste), "{waste}");
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "bytes were asked for again")]
fn a_list_comes_once_through_a_proxy_with_a_deep_buffer_that_slows_down() {
    let line = "downlink = 500, delay_ms = 100, buffer_ms = 2000, answers_handshakes = true, \
        change = { after_ms = 700, downlink = 20 }";
    let settings = [
        "clients.count = 8",
        "clients.cold = 1.0",
        "clients.datagrams_blocked = 1.0",
    ];
    let report = simulate(line, &settings);
    let sent_bytes = report["link"]["bytes_by_line"]["it"].as_f64().unwrap();
    let waste = sent_bytes / 8.0 / report["periods"][0]["snapshot_bytes"].as_f64().unwrap();
    assert!(waste < 1.3, "bytes were asked for again: {waste}");
}

#[test]
#[ignore = "long"]
fn a_policers_pauses_are_not_taken_for_cuts_again_and_again() {
    let line = "downlink = 16, delay_ms = 130, policed_burst = 16";
    let (_, connections) = run(line, &["clients.streams_only = true"]);
    assert!(connections < 60.0, "{connections}");
}

#[test]
#[ignore = "long"]
fn streams_that_starve_behind_a_policer_show_a_new_client_to_twelve_servers_at_most() {
    let settings = [
        "run.caches = 10",
        "run.fallbacks = 3",
        "clients.count = 60",
        "clients.cold = 1.0",
        "clients.datagrams_blocked = 1.0",
    ];
    let line = "downlink = 16, delay_ms = 130, policed_burst = 16";
    let with_lines = ["caches.uplinks = [400]", "clients.window = '2s'"];
    for more in [&[][..], &with_lines] {
        let report = simulate(line, &[&settings, more].concat());
        let cold = &report["periods"][0]["waits"]["cold"];
        assert_eq!(cold["unfinished"], 0, "{cold}");
        assert!(cold["most_servers"].as_u64().unwrap() <= 12, "{cold}");
    }
}
