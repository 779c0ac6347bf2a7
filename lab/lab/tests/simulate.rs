//! The simulation of the herd, on loads that take a second or two each.

use std::process::Command;

use serde_json::Value;

/// A fiftieth of the herd through a fiftieth of its caches, with a short list. The limits
/// below were set on simple paths.
const HERD: &str = r#"
run = { quick = true, periods = 1, relays = 2000, caches = 8, fallbacks = 4 }
caches = { uplinks = [2000], popularity = { log-normal = 3 } }
clients.count = 10_000
clients.round_trip_ms = [30, 250]
clients.simple_paths = true
"#;

fn simulate(scenario: &str, seed: u64) -> Value {
    report(scenario, &["--seed", &seed.to_string()])["periods"][0].clone()
}

/// The report on the herd, with these keys set.
fn herd_with(keys: &[&str]) -> Value {
    report(
        HERD,
        &Vec::from_iter(keys.iter().flat_map(|key| ["--set", key])),
    )
}

fn warm(report: &Value, period: usize, figure: &str) -> f64 {
    report["periods"][period]["waits"]["warm"][figure]
        .as_f64()
        .unwrap()
}

fn report(scenario: &str, options: &[&str]) -> Value {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, scenario).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_lanternway-lab"))
        .args(["simulate", "--json"])
        .args(options)
        .arg(file.path())
        .output()
        .unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(output.status.success(), "{report}");
    report
}

/// Under each load every client must finish, and the warm and the cold p99 be within these seconds.
/// The limits are about a sixth over what the product takes, so that a change which costs more shows.
fn assert_within(loads: &[(String, f64, f64)]) {
    let misses = |(load, warm_s, cold_s): &(String, f64, f64)| {
        let waits = &simulate(&format!("{HERD}{load}"), 1)["waits"];
        let is_within = |class: &str, most: f64| {
            waits[class]["unfinished"] == 0 && waits[class]["p99"].as_f64().unwrap() <= most
        };
        let (warm, cold) = (&waits["warm"]["p99"], &waits["cold"]["p99"]);
        (!is_within("warm", *warm_s) || !is_within("cold", *cold_s))
            .then(|| format!("{warm} s and {cold} s, or some never, in {load}"))
    };
    let misses: Vec<_> = std::thread::scope(|scope| {
        let runs = loads.iter().map(|load| scope.spawn(move || misses(load)));
        let runs: Vec<_> = runs.collect();
        runs.into_iter()
            .flat_map(|run| run.join().unwrap())
            .collect()
    });
    assert!(misses.is_empty(), "{misses:#?}");
}

fn fault(keys: &str) -> String {
    format!("fault = [{{ period = 1, {keys} }}]")
}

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
#[ignore = "long"]
fn a_calm_herd_is_served_within_its_targets() {
    let shared = "clients.shared_addresses = { count = 10, share = 0.5 }";
    assert_within(&[
        (String::new(), 0.3, 1.0),
        ("clients.streams_only = true".into(), 0.6, 1.8),
        (shared.into(), 0.3, 1.0),
    ]);
}

#[test]
#[ignore = "long"]
fn padding_brings_no_collapse_on_true_paths() {
    let popular = ["caches.popularity={log-normal=5}"];
    let tenfold = [
        "caches={uplinks=[400],popularity='uniform'}",
        "clients.cold=0",
    ];
    for (keys, most_s) in [(&popular[..], 1.2), (&tenfold, 8.0)] {
        let report = herd_with(
            &[
                keys,
                &[
                    "clients.simple_paths=false",
                    "run.relays=8000",
                    "run.seed=1",
                ],
            ]
            .concat(),
        );
        let wait_s = warm(&report, 0, "p99");
        assert!(
            warm(&report, 0, "unfinished") == 0.0 && wait_s <= most_s,
            "{wait_s} s in {keys:?}"
        );
    }
}

#[test]
#[ignore = "long"]
fn a_herd_gets_past_caches_that_go_silent_die_or_restart() {
    let busiest = |kind| {
        fault(&format!(
            "kind = '{kind}', caches = {{ busiest = 1 }}, at = 'top+2s'"
        ))
    };
    assert_within(&[
        (busiest("silence"), 0.65, 1.3),
        (busiest("kill"), 0.65, 1.3),
        (busiest("restart"), 0.6, 1.3),
    ]);
}

#[test]
#[ignore = "long"]
fn a_herd_gets_past_every_kind_of_bad_cache() {
    assert_past_every_bad_cache("list");
}

#[test]
#[ignore = "long"]
fn a_herd_of_map_clients_gets_past_every_kind_of_bad_cache() {
    assert_past_every_bad_cache("map");
}

fn assert_past_every_bad_cache(form: &str) {
    let bad = |how| {
        let fault = fault(&format!("kind = 'bad-cache', how = '{how}', caches = [1]"));
        format!("clients.holds = '{form}'\n{fault}")
    };
    assert_within(&[
        (bad("stale"), 0.55, 1.2),
        (bad("corrupt"), 0.55, 1.2),
        (bad("truncated"), 0.65, 2.1),
        (bad("trickling"), 1.05, 2.1),
        (bad("five-signatures"), 0.65, 4.3),
        (bad("expanding"), 0.7, 1.4),
        (bad("inflated-capacity"), 0.3, 1.0),
        (bad("false-hints"), 0.55, 1.7),
        (bad("silent"), 0.65, 1.5),
        (bad("dawdling"), 0.55, 1.9),
        (bad("accomplices"), 0.55, 1.2),
        (bad("always-busy"), 0.55, 1.2),
        (bad("false-promises"), 1.6, 2.3),
        (bad("false-range"), 0.3, 1.2),
    ]);
}

#[test]
#[ignore = "long"]
fn a_herd_is_served_through_floods() {
    let flood = |keys| {
        fault(&format!(
            "kind = 'flood', caches = 'all', at = 'top-2s', varied = true, {keys}"
        ))
    };
    let one_range = "connections = 1000, requests_a_second = 300, datagrams_a_second = 100";
    assert_within(&[
        (flood(one_range), 0.3, 1.0),
        (flood("joins_a_second = 2000"), 0.44, 1.0),
        (flood("datagrams_a_second = 2000, forged = true"), 0.75, 2.4),
    ]);
}

#[test]
#[should_panic(expected = "the flood slowed new clients")]
#[ignore = "long"]
fn a_flood_from_one_range_keeps_to_that_limit_in_another_order_of_arrivals() {
    let flood = "kind = 'flood', caches = 'all', at = 'top-2s', varied = true, \
        connections = 1000, requests_a_second = 300, datagrams_a_second = 100";
    let cold = &simulate(&format!("{HERD}{}", fault(flood)), 7)["waits"]["cold"];
    let wait_s = cold["p99"].as_f64().unwrap();
    assert!(wait_s <= 1.0, "the flood slowed new clients: {wait_s} s");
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
fn running_clients_use_a_late_list_within_three_seconds() {
    let outage =
        fault("kind = 'partition', authorities = [1, 3, 5, 7], at = 'cut', until = 'top+19s'");
    let period = simulate(&format!("{HERD}clients.fetch_ahead = true\n{outage}"), 1);
    assert!(period["waits"]["ahead"]["p50"].as_f64().unwrap() > 20.0);
    assert!(
        period["late_list_s"].as_f64().unwrap() < 3.0,
        "{}",
        period["late_list_s"]
    );
}

#[test]
#[ignore = "long"]
fn a_crowd_that_waits_for_a_late_list_swamps_neither_caches_nor_authorities() {
    let report = herd_with(&[
        "run.period='30s'",
        "caches.cpu=0.04",
        "clients={count=3000,cold=0,fetch_ahead=true,patience_periods=1.5,round_trip_ms=[30,250]}",
        "fault=[{period=1,kind='partition',authorities=[1,3,5,7],at='cut',until='top+9s'}]",
    ]);
    let figure = |path| report.pointer(path).unwrap().as_f64().unwrap();
    // If silence made clients ask for more, these would be 2 MB and 21,000.
    assert!(figure("/link/authorities_sent_bytes") < 1e6, "{report}");
    assert!(figure("/caches_work/connections") < 3000.0, "{report}");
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
fn map_clients_all_finish_on_a_fraction_of_the_bytes() {
    let [list, map] = ["list", "map"].map(|form| {
        herd_with(&[&format!("clients.holds='{form}'"), "clients.count=2000"])["periods"][0].clone()
    });
    for (class, times) in [("warm", 1.2), ("cold", 4.0)] {
        let bytes = |period: &Value| period["waits"][class]["bytes_a_client"].as_f64().unwrap();
        assert_eq!(map["waits"][class]["unfinished"], 0);
        assert!(bytes(&map) * times < bytes(&list), "{map} {list}");
    }
    assert_eq!(map["failed_requests"]["wrong"], Value::Null);
    assert!(map["key_proof_bytes"].as_u64() > Some(400) && list["key_proof_bytes"].is_null());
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
fn clients_go_back_to_pulls_if_a_policers_burst_has_won_streams_their_trial() {
    const POLICED: &str = "
run = { quick = true, periods = 1, relays = 8000, caches = 12, fallbacks = 4 }
[clients]
count = 100
cold = 1.0
patience_periods = 2
round_trip_ms = [30, 250]
speeds = [{ downlink = 32, share = 1.0, policed_burst = 32 }]
";
    let waits = &simulate(POLICED, 2)["waits"]["cold"];
    assert!(waits["max"].as_f64().unwrap() < 23.0, "{waits}");
}

/// Clients whose deltas are a full flight of datagrams and half as much again.
const SLEEPERS: &str = "
run = { quick = true, periods = 1, relays = 8000, caches = 4, history = 24 }
caches.popularity = 'uniform'
clients.count = 200
clients.cold = 0.0
clients.window = '2s'
clients.behind = [{ periods = [13, 24], share = 1 }]
clients.round_trip_ms = [30, 250]
";

#[test]
#[ignore = "long"]
fn a_cache_that_dies_after_the_start_of_a_delta_is_not_waited_for() {
    let silence = fault("kind = 'silence', caches = [1], at = 'top+1s'");
    let waits = &simulate(&format!("{SLEEPERS}{silence}"), 1)["waits"]["warm"];
    assert!(waits["max"].as_f64().unwrap() < 2.5, "{waits}");
}

#[test]
#[ignore = "long"]
fn a_slow_client_asks_nobody_else_while_its_answer_is_coming() {
    let slow = "clients.speeds = [{ downlink = 30, share = 1 }]";
    let period = simulate(&format!("{SLEEPERS}{slow}"), 1);
    assert_eq!(period["failed_requests"]["hedged"], Value::Null, "{period}");
    assert_eq!(period["waits"]["warm"]["unfinished"], 0);
}

#[test]
#[ignore = "long"]
fn one_lost_fragment_costs_a_distant_client_one_round_trip() {
    let keys = [
        "clients.packet_loss=0.005",
        "clients.round_trip_ms=[280,280]",
        "run.relays=16000",
    ];
    let report = report(SLEEPERS, keys.map(|key| ["--set", key]).as_flattened());
    let p95 = &report["periods"][0]["waits"]["warm"]["quantiles"][13];
    // Two round trips bring the delta, and the third repairs it.
    assert!(
        p95[0] == 0.95 && p95[1].as_f64().unwrap() < 4.0 * 0.28,
        "{p95}"
    );
}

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

#[test]
fn clients_of_a_list_that_has_just_come_wait_for_its_deltas_to_be_built() {
    let scenario = r#"
run = { quick = true, periods = 2, relays = 4000, caches = 4, fallbacks = 4 }
caches.cpu = 0.002
clients = { count = 0, cold = 0.0, behind = [{ periods = [1, 12], share = 1 }], window = "5s" }
[[change]]
period = 2
clients.count = 20
"#;
    let late = r#"[[fault]]
period = 2
kind = "partition"
authorities = [1, 3, 5, 7, 9]
at = "cut-2s"
until = "top-1s"
"#;
    let [on_time_s, late_s] =
        ["", late].map(|fault| warm(&report(&format!("{scenario}{fault}"), &[]), 1, "max"));
    assert!(late_s > on_time_s + 2.0, "{on_time_s} and {late_s} s");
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

/// The report on `three-times-the-links`, shrunk this many times and with these keys set.
fn overfull_links(shrink: &str, keys: &[&str]) -> Value {
    let scenario = include_str!("../../../scenarios/herd/three-times-the-links.toml");
    let mut options = vec!["--seed", "1", "--shrink", shrink];
    options.extend(keys.iter().flat_map(|key| ["--set", key]));
    report(scenario, &options)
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
    let scenario = include_str!("../../../scenarios/herd/lasting-overload.toml");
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
#[should_panic(expected = "the late list was slow")]
#[ignore = "long"]
fn a_late_list_spreads_in_two_seconds_though_polls_keep_caches_busy() {
    let scenario = include_str!("../../../scenarios/herd/late-list-on-slow-caches.toml");
    let waits = &report(scenario, &["--seed", "1"])["periods"][1]["waits"]["ahead"];
    let [first_s, last_s] =
        [&waits["quantiles"][0][1], &waits["p99"]].map(|it| it.as_f64().unwrap());
    assert!(
        last_s - first_s < 2.0,
        "the late list was slow: {first_s} to {last_s} s"
    );
}

#[test]
#[ignore = "long"]
fn nobody_goes_without_when_a_third_of_the_caches_fail_and_deltas_overfill_the_rest() {
    let scenario = include_str!("../../../scenarios/herd/third-fails-far-behind.toml");
    let waits = &report(scenario, &["--shrink", "10"])["periods"][0]["waits"];
    for class in ["warm", "cold"] {
        assert_eq!(waits[class]["unfinished"], 0, "{waits}");
    }
}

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
