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

/// The guards lag, and three fallbacks are silent. The fourth is given.
fn beside_silent_fallbacks(last_fallback: Conduct) -> Net {
    let mut net = Net::of(&[[Frozen(99); 4], [Silent, Silent, Silent, last_fallback]].concat());
    (net.listed, net.fallbacks) = ((0..4).collect(), (4..8).collect());
    (net.authorities, net.witnesses) = (Some(Honest), Witnesses { skip: 0, count: 4 });
    net
}

#[test]
fn fallbacks_that_a_crowd_silences_for_seconds_send_no_poll_to_the_authorities() {
    for last_fallback in [Silent, Frozen(99), FalselyLined(SECOND), Busy] {
        let mut net = beside_silent_fallbacks(last_fallback);
        net.change = Some((5 * SECOND, 4, Honest));
        let run = net.warm(0);
        assert_eq!(run.report.outcome, Outcome::Current, "{last_fallback:?}");
        assert!(!run.seen_by.contains(&AUTHORITY), "{last_fallback:?}");
    }
}

#[test]
fn a_poll_beside_a_crowd_finds_the_list_that_only_the_authorities_can_give() {
    for last_fallback in [Silent, Frozen(99), FalselyLined(SECOND), Busy] {
        let run = beside_silent_fallbacks(last_fallback).warm(0);
        assert_eq!(run.report.outcome, Outcome::Current, "{last_fallback:?}");
        assert!(run.took < 15 * SECOND, "{last_fallback:?}: {:?}", run.took);
    }
}

/// Three fallbacks promise falsely, as all the guards do, or the guards lag. The fourth fallback is given.
fn beside_false_promises(last_fallback: Conduct) -> impl Iterator<Item = Net> {
    let liar = FalselyLined(ROUND_TRIP);
    let clients = [Witnesses::ALL, Witnesses { skip: 0, count: 2 }];
    let cases = [liar, Frozen(99)].map(|guard| clients.map(|it| (guard, it)));
    cases.into_iter().flatten().map(move |(guard, witnesses)| {
        let mut net = Net::of(&[[guard; 4], [liar, liar, liar, last_fallback]].concat());
        (net.listed, net.fallbacks) = ((0..4).collect(), (4..8).collect());
        (net.authorities, net.witnesses) = (Some(Honest), witnesses);
        net
    })
}

#[test]
fn false_promises_send_no_client_to_the_authorities_while_a_fallback_has_a_line_of_seconds() {
    for (case, mut net) in beside_false_promises(Lined(4 * SECOND)).enumerate() {
        for run in (0..4).map(|seed| net.warm(seed)) {
            assert_eq!(run.report.outcome, Outcome::Current, "{case}");
            assert!(!run.seen_by.contains(&AUTHORITY), "{case}");
        }
    }
}

#[test]
fn fallbacks_that_all_promise_falsely_share_one_term_before_the_authorities() {
    for wait in [Duration::ZERO, SECOND, 30 * SECOND] {
        for (case, mut net) in beside_false_promises(FalselyLined(wait)).enumerate() {
            let run = net.warm(0);
            assert_eq!(run.report.outcome, Outcome::Current, "{case}, {wait:?}");
            assert!(run.took < 25 * SECOND, "{case}, {wait:?}: {:?}", run.took);
        }
    }
}

/// The guards lag, the fallbacks are down, and only the authorities have the next list.
#[tokio::test(start_paused = true)]
async fn clients_that_fetch_ahead_get_the_list_from_the_authorities_by_its_top() {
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
    stage.sleep_until(stage.top_of(101)).await;
    assert!(
        clients
            .iter()
            .all(|it| it.newest_period() == Some(Period(101)))
    );
}

/// Nobody has the next list, and the fallbacks are down.
#[tokio::test(start_paused = true)]
async fn an_outage_sends_each_client_to_four_authorities_a_period_and_not_all_at_once() {
    let stage = Stage::new(PERIOD, 10..14);
    let old = stage.list(100, &[0, 1, 2, 3].map(|it| cache(it, true)), 0..9);
    for servers in [0..4, FIRST_AUTHORITY..FIRST_AUTHORITY + 9] {
        stage.serve(servers, &holding(&[&old]), NO_QUEUE);
    }
    let clients = (0..100).map(|_| stage.client().holding(old.clone()).build().unwrap());
    clients.for_each(|it| drop(tokio::spawn(it.follow())));
    let mut each_second = Vec::new();
    for second in 0..150 {
        stage.sleep_until(stage.top_of(100) + second * SECOND).await;
        let dialled = std::mem::take(&mut *stage.dialled.lock().unwrap());
        each_second.push(dialled.iter().filter(|it| **it >= FIRST_AUTHORITY).count());
    }
    assert_eq!(
        each_second.iter().sum::<usize>(),
        2 * 4 * 100,
        "{each_second:?}"
    );
    assert!(each_second.iter().all(|it| *it < 200), "{each_second:?}");
}

#[test]
fn a_client_that_has_asked_all_its_witnesses_asks_none_again_for_a_period() {
    let world = World::new([]);
    let (schedule, held, top) = (
        world.test.network.schedule(),
        Some(Period(100)),
        world.top_of(101),
    );
    let mut net = beside_silent_fallbacks(Down);
    net.authorities = Some(Frozen(99));
    let (mut retries, miss) = (Retries::default(), Miss::of(&net.warm(0).report));
    let first = retries.next_try(schedule, held, top);
    retries.handle_miss(schedule, first, miss, top, true, 0.5);
    let asks_any = |time| retries.next_try(schedule, held, time).witnesses.count > 0;
    assert!(!asks_any(top + SECOND) && !asks_any(top + PERIOD - SECOND) && asks_any(top + PERIOD));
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

#[test]
fn liars_cost_less_each_the_more_there_are() {
    let took = |liars| {
        let mut conducts = [Honest; 8];
        conducts[..liars].fill(Corrupt);
        let mut net = Net::of(&conducts);
        (net.listed, net.fallbacks) = ((0..4).collect(), (4..8).collect());
        net.warm(0).took
    };
    assert_eq!(
        [1, 2, 3, 4].map(took),
        [2, 3, 3, 4].map(|it| it * ROUND_TRIP)
    );
}

#[test]
fn a_promise_keeps_no_client_from_its_next_guard() {
    for wait_ms in [0, 100, 300, 1000, 30_000] {
        let liar = FalselyLined(Duration::from_millis(wait_ms));
        let took = Net::of(&[liar, Honest]).warm(0).took;
        assert!(took <= 4 * ROUND_TRIP, "{wait_ms} ms: {took:?}");
    }
}

#[test]
fn a_running_client_that_has_caught_up_waits_for_no_silent_server_to_ask_anew() {
    let mut net = Net::of(&[Frozen(99), Silent, Silent, Silent, Frozen(99)]);
    net.witnesses = Witnesses { skip: 0, count: 2 };
    let run = net.download(Some(97), 0);
    assert_eq!(Miss::of(&run.report), Miss::Advanced);
    assert!(run.took < 2 * SECOND, "{:?}", run.took);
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
