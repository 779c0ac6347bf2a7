//! A client in a crowd doesn't add to it. In virtual time, with a round trip of 200 ms.

use std::time::Duration;

use lanternway_download::pace::{Miss, Retries};
use lanternway_download::{Fault, Offence, Outcome, Witnesses};
use lanternway_format::{Period, Schedule};

use crate::mock::ROUND_TRIP;
use crate::scripted::{
    AUTHORITY as FIRST_AUTHORITY, HOUR, NO_QUEUE, SECOND, Stage, cache, holding,
};
use crate::sim::Conduct::{self, *};
use crate::sim::{AUTHORITY, MIDDLING_BASE, Net, Run};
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
#[ignore = "long"]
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
    let caches = net.caches(true);
    let first = retries.next_try(schedule, &caches, held, top);
    retries.handle_miss(schedule, first, miss, top, true, 0.5);
    let mut asks_any = |time| {
        retries
            .next_try(schedule, &caches, held, time)
            .witnesses
            .count
            > 0
    };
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

/// Forty caches and four fallbacks, so that one question from every client takes those 5 s.
fn with_scarce_witnesses(guards: Conduct, fallbacks: [Conduct; 4]) -> Net {
    let mut net = Net::of(&[&[guards; 4][..], &fallbacks, &[Honest; 32]].concat());
    (net.fallbacks, net.authorities) = ((4..8).collect(), Some(Frozen(99)));
    net.witnesses = Witnesses { skip: 0, count: 2 };
    net
}

#[test]
fn a_line_at_scarce_witnesses_sends_no_poll_to_more_of_them() {
    for time_to_top in [None, Some(2 * SECOND)] {
        let mut net = with_scarce_witnesses(Frozen(99), [Lined(4 * SECOND); 4]);
        net.time_to_top = time_to_top;
        let run = net.warm(0);
        assert_eq!(run.report.outcome, Outcome::Current);
        let witnesses = run.seen_by.iter().filter(|it| **it >= 4);
        assert_eq!(witnesses.count(), 2, "{time_to_top:?}");
    }
}

#[test]
fn one_denial_among_bad_guards_makes_no_client_wait_for_turns() {
    for bad in [Busy, Corrupt, FalselyLined(SECOND)] {
        for seed in 0..8 {
            let mut net = with_scarce_witnesses(bad, [Frozen(99), Silent, Silent, Honest]);
            net.conducts[0] = Frozen(99);
            let run = net.warm(seed);
            assert_eq!(run.report.outcome, Outcome::Current, "{bad:?}, {seed}");
            assert!(run.took < 9 * SECOND, "{bad:?}, {seed}: {:?}", run.took);
        }
    }
}

#[test]
fn a_try_that_began_before_the_deadline_still_asks_scarce_witnesses_by_the_top() {
    let mut net = with_scarce_witnesses(Frozen(99), [Honest; 4]);
    net.conducts[0] = FalselyLined(30 * SECOND);
    (net.witnesses, net.time_to_top) = (Witnesses::NONE, Some(10 * SECOND));
    let run = net.warm(0);
    assert_eq!(run.report.outcome, Outcome::Current);
    assert!(run.took < 10 * SECOND, "{:?}", run.took);
}

#[test]
fn scarce_witnesses_are_not_spared_unless_the_list_is_denied_and_dead_ones_are_replaced() {
    for (guards, others, most_s) in [
        (Down, Silent, 5),
        (Frozen(99), Down, 15),
        (Frozen(99), Silent, 15),
    ] {
        for seed in 0..8 {
            let run = with_scarce_witnesses(guards, [others, others, others, Honest]).warm(seed);
            assert_eq!(run.report.outcome, Outcome::Current);
            assert!(
                run.took < most_s * SECOND,
                "{guards:?}, {others:?}: {:?}",
                run.took
            );
        }
    }
}

#[test]
fn polls_of_one_scarce_witness_each_get_past_two_fallbacks_that_lag_and_two_that_are_down() {
    for seed in 0..24 {
        let mut net = with_scarce_witnesses(Frozen(99), [Down, Down, Frozen(99), Frozen(99)]);
        net.authorities = Some(Honest);
        let has_list = (0..4).any(|skip| {
            net.witnesses = Witnesses { skip, count: 1 };
            net.warm(seed).report.outcome == Outcome::Current
        });
        assert!(has_list, "{seed}");
    }
}

#[test]
fn the_witnesses_of_a_large_network_are_asked_no_faster_than_they_answer_and_each_in_its_turn() {
    let world = World::new([]);
    let (schedule, top) = (world.test.network.schedule(), world.top_of(101));
    // The seconds at which each of the eight is asked, by a client that tries each second.
    let turns = |listed| {
        let mut net = Net::of(&vec![Honest; listed]);
        net.fallbacks = (0..4).collect();
        let (caches, mut retries, mut turns) = (net.caches(true), Retries::default(), Vec::new());
        for second in 0..600 {
            let now = top + second * SECOND;
            let attempt = retries.next_try(schedule, &caches, Some(Period(100)), now);
            let Witnesses { skip, count } = attempt.witnesses;
            assert!(count == 0 || skip == turns.len() % 8);
            turns.extend(std::iter::repeat_n(second, count));
            retries.handle_miss(schedule, attempt, Miss::Denied, now, true, 0.5);
        }
        turns[..9].to_vec()
    };
    assert_eq!(turns(20), [0, 0, 1, 1, 2, 2, 3, 3, 60]);
    assert_eq!(turns(40), [0, 0, 5, 10, 15, 20, 25, 30, 60]);
    assert_eq!(turns(200), [0, 25, 50, 75, 100, 125, 150, 175, 200]);
    assert_eq!(turns(2000), [0, 60, 120, 180, 240, 300, 360, 420, 480]);
}

/// Polls are then 90 s apart, and a turn takes 25.
#[test]
fn with_hourly_periods_a_witness_is_asked_at_its_turn_and_sooner_without_a_usable_list() {
    let mut net = Net::of(&[Honest; 200]);
    net.fallbacks = (0..4).collect();
    let (caches, stage) = (net.caches(true), Stage::new(HOUR, 0..4));
    let schedule = Schedule {
        genesis: stage.top_of(1),
        length: HOUR,
    };
    // One who wakes later has missed some turns, or all.
    for (has_usable, woken_s, seconds) in [
        (true, 0, 175..176),
        (false, 0, 4..17),
        (true, 100, 75..76),
        (true, 900, 0..1),
    ] {
        let (woken, mut retries) = (stage.top_of(101) + woken_s * SECOND, Retries::default());
        let mut now = woken;
        loop {
            let attempt = retries.next_try(&schedule, &caches, Some(Period(100)), now);
            if attempt.witnesses.skip + attempt.witnesses.count == Witnesses::ALL.count {
                break;
            }
            now = retries.handle_miss(&schedule, attempt, Miss::Denied, now, has_usable, 0.5);
        }
        let took = now.since(woken);
        assert!(seconds.contains(&took.as_secs()), "{has_usable}: {took:?}");
    }
}

fn assert_nobody_is_called_wrong(run: &Run, what: impl std::fmt::Debug) {
    let is_wrong = |it: &&Fault| matches!(it.offence, Offence::WrongRange);
    let wrong = Vec::from_iter(run.report.faults.iter().filter(is_wrong));
    assert!(wrong.is_empty(), "{what:?}: {wrong:?}");
}

#[test]
fn a_stale_delta_that_came_whole_by_datagram_is_read_and_costs_no_guard_its_name() {
    let run = Net::of(&[Frozen(99); 5]).download(Some(MIDDLING_BASE), 0);
    assert_nobody_is_called_wrong(&run, ());
    assert_eq!(run.report.held, Some(Period(99)));
}

#[test]
#[ignore = "long"]
fn a_witness_that_gets_the_late_list_while_it_sends_the_stale_one_is_not_blamed() {
    for (downlink, seconds) in [20_000, 50_000]
        .into_iter()
        .flat_map(|it| (0..24).map(move |s| (it, s)))
    {
        let mut net = Net::without_guards(&[Frozen(99); 3]);
        (net.fallbacks, net.listed, net.downlink) = ((0..3).collect(), Vec::new(), downlink);
        net.change = Some((seconds * SECOND, 0, Honest));
        for seed in 0..3 {
            assert_nobody_is_called_wrong(&net.cold(seed), (downlink, seconds, seed));
        }
    }
}
