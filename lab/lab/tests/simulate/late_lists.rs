//! A list that comes after the top.

use crate::{HERD, fault, herd_with, report, simulate, warm};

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
#[should_panic(expected = "the late list was slow")]
#[ignore = "long"]
fn a_late_list_spreads_in_two_seconds_though_polls_keep_caches_busy() {
    let scenario = include_str!("../../../../scenarios/herd/late-list-on-slow-caches.toml");
    let waits = &report(scenario, &["--seed", "1"])["periods"][1]["waits"]["ahead"];
    let [first_s, last_s] =
        [&waits["quantiles"][0][1], &waits["p99"]].map(|it| it.as_f64().unwrap());
    assert!(
        last_s - first_s < 2.0,
        "the late list was slow: {first_s} to {last_s} s"
    );
}
