//! A client in a crowd doesn't add to it. In virtual time, with a round trip of 200 ms.

use std::time::Duration;

use lanternway_download::pace::{Miss, Retries};
use lanternway_download::{Outcome, Witnesses};
use lanternway_format::Period;

use crate::mock::ROUND_TRIP;
use crate::scripted::{AUTHORITY as FIRST_AUTHORITY, NO_QUEUE, SECOND, Stage, cache, holding};
use crate::sim::Conduct::{self, *};
use crate::sim::{AUTHORITY, Net, Run};
use crate::world::{PERIOD, World};

#[test]
fn silent_fallbacks_send_a_poll_to_the_authorities_only_if_it_has_met_no_crowd() {
    let reaches_authorities = |last_fallback, witnesses| {
        let mut net = Net::of(&[[Frozen(99); 4], [Silent, Silent, Silent, last_fallback]].concat());
        (net.listed, net.fallbacks) = ((0..4).collect(), (4..8).collect());
        (net.authorities, net.witnesses) = (Some(Honest), witnesses);
        net.warm(0).seen_by.contains(&AUTHORITY)
    };
    let poll = Witnesses { skip: 0, count: 4 };
    assert!(reaches_authorities(Silent, poll));
    for crowded in [FalselyLined(SECOND), Busy] {
        assert!(!reaches_authorities(crowded, poll), "{crowded:?}");
        assert!(reaches_authorities(crowded, Witnesses::ALL), "{crowded:?}");
    }
}

/// The guards lag, the fallbacks are down, and only the authorities have the next list.
#[tokio::test(start_paused = true)]
async fn clients_that_fetch_ahead_reach_the_authorities_only_after_the_top_and_within_its_period() {
    let stage = Stage::new(PERIOD, 10..14);
    let caches = [0, 1, 2, 3].map(|number| cache(number, true));
    let [old, new] = [100, 101].map(|period| stage.list(period, &caches, 0..9));
    stage.serve(0..4, &holding(&[&old]), NO_QUEUE);
    stage.serve(
        FIRST_AUTHORITY..FIRST_AUTHORITY + 9,
        &holding(&[&old, &new]),
        NO_QUEUE,
    );
    let clients =
        Vec::from_iter((0..30).map(|_| stage.client().holding(old.clone()).build().unwrap()));
    clients
        .iter()
        .for_each(|it| drop(tokio::spawn(it.clone().follow())));
    for (top, held) in [(101, 100), (102, 101)] {
        stage.sleep_until(stage.top_of(top)).await;
        assert!(
            clients
                .iter()
                .all(|it| it.newest_period() == Some(Period(held))),
            "{top}"
        );
    }
}

#[test]
fn clients_whose_witnesses_failed_together_ask_them_all_at_different_times_within_a_period() {
    let world = World::new([]);
    let (schedule, held, top) = (
        world.test.network.schedule(),
        Some(Period(100)),
        world.top_of(101),
    );
    for (fraction, pause) in [(0.0, PERIOD), (0.5, PERIOD * 3 / 4), (1.0, PERIOD / 2)] {
        let mut retries = Retries::default();
        let first = retries.next_try(schedule, held, top);
        retries.handle_miss(schedule, first, Miss::Doubted, top, true, fraction);
        let asks_all = |time| retries.next_try(schedule, held, time).witnesses == Witnesses::ALL;
        assert!(asks_all(top + pause) && !asks_all(top + pause - SECOND));
    }
}

#[test]
fn a_place_with_no_wait_is_taken_while_another_guard_still_has_time_to_answer() {
    let took = |third| Net::of(&[Silent, Silent, third, Silent]).warm(0).took;
    assert_eq!(took(Lined(Duration::ZERO)), took(Honest) + ROUND_TRIP);
}

#[test]
fn the_second_guards_stream_is_ready_when_its_datagram_is_given_up() {
    let run = Net::of(&[Silent, StreamsOnly, Silent, Silent]).warm(0);
    assert!(run.took < 2 * SECOND + ROUND_TRIP, "{:?}", run.took);
}

fn by_streams(conducts: &[Conduct]) -> Run {
    let mut net = Net::of(conducts);
    net.policy.datagrams = false;
    let run = net.warm(0);
    assert_eq!(run.report.outcome, Outcome::Current);
    run
}

#[test]
fn a_refusal_that_tells_of_a_long_line_allows_two_streams_in_twelve_seconds_and_costs_no_more() {
    for liars in 2..=4 {
        let mut conducts = [Honest; 5];
        conducts[..liars].fill(Stalling);
        conducts[0] = Crowded;
        let run = by_streams(&conducts);
        assert_eq!(run.took.as_secs(), 9 + liars as u64);
        // Beside the one that was refused.
        let streams_in = |seconds| {
            run.requests[1..]
                .iter()
                .filter(|it| it.0 < SECOND * seconds)
                .count()
        };
        assert_eq!([6, 12].map(streams_in), [1, 2], "{liars}");
    }
}

#[test]
fn such_a_refusal_costs_no_rest_while_no_other_server_has_the_question() {
    for second in [Honest, Silent, Down, Crowded] {
        let took = by_streams(&[Crowded, second, Honest]).took;
        assert!(took < 2 * SECOND, "{second:?}: {took:?}");
    }
}

#[test]
#[should_panic(expected = "no authority was asked")]
fn a_poll_beside_a_crowd_finds_the_list_that_only_the_authorities_can_give() {
    let mut net = Net::of(&[[Frozen(99); 4], [Busy, Silent, Silent, Silent]].concat());
    (net.fallbacks, net.authorities) = ((4..8).collect(), Some(Honest));
    net.witnesses = Witnesses { skip: 0, count: 4 };
    assert_eq!(
        net.warm(0).report.outcome,
        Outcome::Current,
        "no authority was asked"
    );
}
