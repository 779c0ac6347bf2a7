//! The bound on a round, at its worst: 8,000 relays, 10 Mbit/s, round trips of up to 280 ms, two liars
//! and one authority down. A run fails if any of the six serves a document after its deadline.

use lanternway_sim::search::Script;

/// Every listed relay uploads, at one of the authorities, before the second round.
const ALL_UPLOAD: &str = "[[moves]]\nmove = 'upload'\nkeys = 'listed'\nopen = 1000\nis_split = true\nspan.from_ms = 20000";

/// How many views fail in the worst round. Seat 2 leads the first round, and seat 3 the second.
fn failed_views(rounds: u8, liars: [u8; 2], down: u8, more: &str) -> u64 {
    let network = format!(
        "relays = 8000\nrounds = {rounds}\nlatency_ms = 140\nliars = {liars:?}\ndown = [{down}]"
    );
    let script = format!("{network}\n[[moves]]\nmove = 'lie'\nlie = 'bulky-vote'\n{more}");
    let script: Script = toml::from_str(&script).unwrap();
    let outcome = script.plan().play(false, None);
    assert!(!outcome.is_cut_short, "{script}");
    if let Err(failure) = &outcome.result {
        panic!("{failure}\n{script}");
    }
    outcome.readings["views that failed"]
}

#[test]
fn three_bad_leaders_cost_three_views() {
    assert_eq!(failed_views(1, [2, 3], 4, ""), 3);
}

#[test]
fn the_longest_votes_cost_no_honest_view() {
    assert_eq!(failed_views(1, [0, 1], 8, ""), 0);
}

#[test]
fn three_bad_leaders_fit_before_the_deadline_though_every_relay_uploads() {
    assert_eq!(failed_views(2, [3, 4], 5, ALL_UPLOAD), 3);
}

#[test]
fn junk_that_fills_all_three_of_each_liars_lanes_costs_no_view() {
    let junk = ["Ping", "Told", "Holdings"].map(|kind| {
        let edits = "edits = [{ path = '', change = 'set', by = [200000, 1, 0] }]";
        format!("[[moves]]\nmove = 'send'\nspan.from_ms = -2000\non.every = 500\nkind = '{kind}'\ncopies = 5\n{edits}\n")
    });
    assert_eq!(failed_views(1, [2, 3], 4, &junk.concat()), 3);
}
