//! All caches lie but one fallback: a quarter in one way, and the rest in another. In virtual time.

use lanternway_download::Outcome;

use crate::scripted::SECOND;
use crate::sim::Conduct::{self, *};
use crate::sim::{LARGE_BASE, Net};

#[derive(Clone, Copy, PartialEq)]
enum By {
    Datagrams,
    Streams,
}

fn assert_within(most_s: u32, held: Option<u64>, by: By, first: Conduct, others: Conduct) {
    for seed in 0..4 {
        let mut conducts = [first, others, others, others].repeat(4);
        conducts[15] = Honest;
        let mut net = match held {
            Some(_) => Net::of(&conducts),
            None => Net::without_guards(&conducts),
        };
        (net.listed, net.fallbacks) = ((0..12).collect(), (12..16).collect());
        (net.authorities, net.policy.datagrams) = (Some(Honest), by == By::Datagrams);
        let run = net.download(held, seed);
        assert_eq!(run.report.outcome, Outcome::Current);
        assert!(
            run.took < most_s * SECOND,
            "seed {seed}: they held it for {:?}",
            run.took
        );
    }
}

#[test]
fn a_false_crowd_and_false_promises_hold_a_short_delta_for_seconds() {
    assert_within(18, Some(99), By::Streams, Crowded, Luring(10 * SECOND));
}

#[test]
fn a_false_crowd_does_not_hold_a_snapshot() {
    assert_within(6, None, By::Streams, Crowded, Overdue(10 * SECOND));
}

#[test]
fn guards_that_describe_a_delta_and_withhold_it_leave_no_client_to_a_trickler() {
    for others in [Full, Stalling] {
        assert_within(20, Some(LARGE_BASE), By::Datagrams, Trickling(2000), others);
    }
}

#[test]
fn an_honest_source_is_found_among_tricklers_that_have_begun_its_block() {
    assert_within(12, None, By::Datagrams, Busy, Trickling(5000));
}

#[test]
fn caches_that_were_caught_lying_do_not_keep_a_cold_client_from_more_witnesses() {
    assert_within(12, None, By::Streams, Overdue(60 * SECOND), Endless);
}

#[test]
fn false_promises_hold_a_client_without_datagrams_for_under_half_a_minute() {
    let luring = Luring(6 * SECOND);
    assert_within(30, Some(99), By::Streams, luring, luring);
}

#[test]
fn tricklers_among_false_promises_hold_a_cold_client_for_under_half_a_minute() {
    assert_within(
        30,
        None,
        By::Datagrams,
        Trickling(5000),
        Luring(30 * SECOND),
    );
}

#[test]
fn fallbacks_that_take_turns_to_promise_hold_a_cold_client_for_well_under_a_minute() {
    for seed in 0..8 {
        let mut conducts = [Overdue(5 * SECOND); 28];
        conducts[27] = Honest;
        let mut net = Net::without_guards(&conducts);
        net.fallbacks = net.listed.split_off(20);
        let took = net.cold(seed).took;
        assert!(took < 45 * SECOND, "seed {seed}: {took:?}");
    }
}

#[test]
#[should_panic(expected = "the liars held the client")]
fn four_fallbacks_that_claim_a_minutes_line_hold_a_cold_client_for_under_half_a_minute() {
    let mut net = Net::of(&[vec![Overdue(60 * SECOND); 4], vec![Honest]].concat());
    (net.listed, net.fallbacks) = ((0..4).collect(), (0..5).collect());
    let took = net.cold(0).took;
    assert!(took < 30 * SECOND, "the liars held the client: {took:?}");
}

#[test]
#[should_panic(expected = "they held it")]
fn caches_that_all_send_slowly_hold_a_cold_client_without_datagrams_for_seconds() {
    let mut net = Net::without_guards(&[Trickling(4000); 22]);
    (net.fallbacks, net.authorities) = (net.listed.split_off(14), Some(Honest));
    (net.policy.datagrams, net.pulls) = (false, false);
    let took = net.cold(0).took;
    assert!(took < 10 * SECOND, "they held it for {took:?}");
}
