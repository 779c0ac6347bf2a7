//! What a false place in a line costs, and whom true lines show a client to.

use std::time::Duration;

use lanternway_download::machine::{Action, Answer, Download, Event};
use lanternway_download::{Guards, Job, Outcome};
use lanternway_format::Period;

use crate::sim::Conduct::{self, *};
use crate::sim::{Comparer, Net, WANTED};

const SECOND: Duration = Duration::from_secs(1);
const LIAR: Conduct = FalselyLined(Duration::from_secs(30));

fn longest_cold_start(fallbacks: &[Conduct]) -> Duration {
    let took = |seed| {
        let mut net = Net::without_guards(fallbacks);
        (net.listed, net.fallbacks) = (Vec::new(), (0..fallbacks.len()).collect());
        net.authorities = Some(Honest);
        let run = net.cold(seed);
        assert_eq!(run.report.outcome, Outcome::Current);
        run.took
    };
    (0..20).map(took).max().unwrap()
}

#[test]
fn a_false_place_among_dead_fallbacks_keeps_no_client_from_the_authorities() {
    for dead in [3, 12] {
        let took = longest_cold_start(&[vec![LIAR], vec![Silent; dead]].concat());
        assert!(took < 15 * SECOND, "{dead} dead: {took:?}");
    }
}

#[test]
fn a_false_place_does_not_keep_a_client_from_a_guard_that_was_busy_for_a_second() {
    let mut net = Net::of(&[LIAR, Busy, Busy, Busy, Busy]);
    net.change = Some((SECOND, 1, Honest));
    let took = net.warm(0).took;
    assert!(took < 15 * SECOND, "{took:?}");
}

#[test]
fn false_places_at_all_guards_and_two_dead_fallbacks_cost_seconds() {
    for seed in 0..20 {
        let mut net = Net::of(&[LIAR, LIAR, LIAR, LIAR, Silent, Silent, Honest]);
        (net.listed, net.fallbacks) = ((0..4).collect(), (4..7).collect());
        let took = net.warm(seed).took;
        assert!(took < 15 * SECOND, "seed {seed}: {took:?}");
    }
}

#[test]
fn true_lines_show_a_cold_client_to_twelve_servers_at_most() {
    let seen_by = [1, 3, 5, 10, 20].map(|seconds| {
        let mut net = Net::without_guards(&[Lined(seconds * SECOND); 48]);
        (net.listed, net.fallbacks) = ((0..40).collect(), (40..48).collect());
        net.cold(0).seen_by.len()
    });
    assert!(seen_by.iter().all(|count| *count <= 12), "{seen_by:?}");
}

#[test]
fn offers_and_refusals_in_turn_add_two_faults_in_all() {
    let (caches, mut guards) = (Net::of(&[Honest]).caches(false), Guards::default());
    let mut download = Download::new(Job::new(&caches, None, Period(WANTED)), &mut guards);
    let Some(Action::Datagram { id, .. }) = download.poll_action() else {
        panic!("it asks by datagram");
    };
    for _ in 0..100 {
        let (wait, round_trip) = (30 * SECOND, SECOND / 10);
        let refusal = Event::Answer(Answer::Busy(Vec::new()));
        for event in [Event::Offered { wait, round_trip }, refusal] {
            download.handle_event(round_trip, id, event, &mut Comparer(&[0]));
        }
    }
    assert_eq!(download.finish().faults.len(), 2);
}

#[test]
fn a_first_guard_that_lures_the_client_into_a_long_line_is_left_at_once() {
    let mut net = Net::of(&[Deferring, Honest]);
    assert_eq!(net.warm(0).took, 2 * net.round_trip);
}

#[test]
#[should_panic(expected = "it waited out a promise")]
fn false_places_at_all_eight_fallbacks_hold_a_new_client_for_under_half_a_minute() {
    let took = longest_cold_start(&[LIAR; 8]);
    assert!(took < 30 * SECOND, "it waited out a promise: {took:?}");
}
