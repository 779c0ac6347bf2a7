//! How soon a herd is served, when all is calm and past failing or bad caches and floods.

use serde_json::Value;

use crate::{HERD, fault, herd_with, simulate, warm};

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
