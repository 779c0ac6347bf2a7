//! Clients on slow, policed or lossy paths.

use serde_json::Value;

use crate::{fault, report, simulate};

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
