//! Fetching a snapshot in ranges. In virtual time, with a round trip of 200 ms.

use std::time::Duration;

use lanternway_download::machine::MAX_SEEN_BY;
use lanternway_download::{Offence, Outcome, Policy, Witnesses};
use lanternway_format::Period;

use crate::mock::{ROUND_TRIP, address};
use crate::sim::Conduct::{self, *};
use crate::sim::{AUTHORITY, Net, Request, Run, SNAPSHOT_BYTES, by_both_carriers};

const SECOND: Duration = Duration::from_secs(1);
const BLOCK_BYTES: u64 = 14_336;
const BYTES: u64 = SNAPSHOT_BYTES as u64;

/// Twelve hinted caches, and then the fallbacks.
fn net(hinted: Conduct, fallbacks: &[Conduct]) -> Net {
    let mut net = Net::without_guards(&[&[hinted; 12], fallbacks].concat());
    net.fallbacks = (12..12 + fallbacks.len()).collect();
    net
}

#[test]
fn a_cold_start_takes_three_round_trips_or_on_streams_six_and_no_byte_twice() {
    for (pulls, round_trips) in [(true, 3), (false, 6)] {
        let mut net = net(Honest, &[Honest]);
        net.pulls = pulls;
        let run = net.cold(0);
        assert_eq!(
            (run.report.outcome, run.report.wire_bytes, run.report.hedges),
            (Outcome::Current, BYTES, 0)
        );
        assert!(
            run.took < ROUND_TRIP * round_trips + ROUND_TRIP / 2,
            "{:?}",
            run.took
        );
        // The fallback gives the outline, and no more than any hinted cache.
        let asked = run.requests.iter().filter(|to| to.1 == 12).count();
        assert!(asked <= if pulls { 1 } else { 2 });
    }
}

#[test]
fn a_lone_server_with_or_without_a_key_and_a_stock_mirror_give_it_all() {
    by_both_carriers(|| {
        for (conduct, keyed) in [(Honest, true), (Honest, false), (Mirror, false)] {
            let run = Net {
                keyed,
                ..Net::without_guards(&[conduct])
            }
            .cold(0);
            assert_eq!(
                (run.report.outcome, run.report.wire_bytes),
                (Outcome::Current, BYTES),
                "{conduct:?}"
            );
        }
    });
}

#[test]
fn a_failed_or_false_range_alone_is_fetched_again_and_no_honest_cache_is_blamed() {
    by_both_carriers(|| {
        for conduct in [
            Silent,
            Truncated,
            Trickling(1000),
            Stalling,
            Mirror,
            Endless,
            Dripping,
            Busy,
            Corrupt,
            Frozen(99),
        ] {
            let mut net = net(Honest, &[Honest]);
            net.conducts[7] = conduct;
            let run = net.cold(0);
            assert_eq!(run.report.outcome, Outcome::Current, "{conduct:?}");
            // A false range shows only when it is whole, and a trickle is at first taken for a slow link.
            let (most_waste, most_ms) = match conduct {
                Corrupt => (3 * BLOCK_BYTES, 2100),
                Trickling(_) | Dripping => (100_000, 2600),
                _ => (100_000, 2000),
            };
            // The question and eight pulls, or twelve ranges. The fault may cost two more: one to fetch
            // its blocks, and one for the rest of the range that they were in.
            let most_requests = 1 + if net.pulls { 8 } else { 12 } + 2;
            assert!(
                run.report.wire_bytes <= BYTES + most_waste && run.report.requests <= most_requests,
                "{conduct:?}: {:?}",
                (run.report.wire_bytes, run.report.requests)
            );
            assert!(
                run.took.as_millis() < most_ms,
                "{conduct:?} took {:?}",
                run.took
            );
            let faults = &run.report.faults;
            assert!(
                faults.iter().all(|fault| fault.cache == address(7).into()),
                "{faults:?}"
            );
            let is_named =
                (faults.iter()).any(|fault| matches!(fault.offence, Offence::FalseRange));
            // Those three complete a block of other bytes.
            let is_false = matches!(conduct, Corrupt | Dripping | Endless);
            assert_eq!(is_named, is_false, "{conduct:?}");
        }
    });
}

#[test]
fn the_shortest_queues_are_joined_and_no_byte_is_wasted() {
    by_both_carriers(|| {
        for datagrams in [true, false] {
            let mut net = net(Queued(4 * SECOND), &[Queued(4 * SECOND)]);
            net.conducts[4..8].fill(Queued(SECOND));
            net.policy = Policy {
                datagrams,
                ..Policy::DIRECT
            };
            let run = net.cold(0);
            assert_eq!(
                (run.report.outcome, run.report.wire_bytes),
                (Outcome::Current, BYTES)
            );
            assert!(
                run.took < SECOND + ROUND_TRIP * if datagrams { 7 } else { 11 },
                "{:?}",
                run.took
            );
        }
    });
}

#[test]
fn a_hinted_cache_that_restarts_is_pulled_from_when_it_is_back() {
    let mut net = net(Down, &[Full]);
    net.change = Some((3 * SECOND, 0, Honest));
    let run = net.cold(0);
    assert_eq!(
        (run.report.outcome, run.report.wire_bytes),
        (Outcome::Current, BYTES)
    );
    assert!(run.took < 7 * SECOND, "{:?}", run.took);
    // On streams there would be a request for each range.
    let is_later = |it: &&(Duration, usize, Request)| it.0 >= 3 * SECOND && it.1 == 0;
    assert!(run.requests.iter().filter(is_later).count() <= 2);
}

#[test]
fn a_hinted_cache_that_answers_the_survey_late_is_given_more_before_its_turn() {
    let mut net = net(Queued(30 * SECOND), &[Queued(30 * SECOND)]);
    net.conducts[0] = Silent;
    net.change = Some((2 * SECOND, 0, Queued(3 * SECOND)));
    let run = net.cold(0);
    assert_eq!(run.report.outcome, Outcome::Current);
    assert!(run.took < 6 * SECOND, "{:?}", run.took);
}

#[test]
fn a_lone_server_that_stays_down_is_given_up_like_a_silent_one() {
    let mut net = Net::without_guards(&[Honest]);
    net.change = Some((ROUND_TRIP / 2, 0, Down));
    let run = net.cold(0);
    assert_eq!(run.report.outcome, Outcome::Exhausted);
    assert!((10..20).contains(&run.took.as_secs()), "{:?}", run.took);
    assert!(run.report.requests < 20, "{}", run.report.requests);
}

#[test]
fn a_hinted_cache_that_drops_datagrams_is_still_asked_on_a_stream() {
    let run = net(StreamsOnly, &[Full]).cold(0);
    assert_eq!(run.report.outcome, Outcome::Current);
    assert!(run.took < 4 * SECOND, "{:?}", run.took);
}

#[test]
fn when_a_long_promise_is_broken_the_other_queues_are_looked_at_again() {
    by_both_carriers(|| {
        let mut net = net(Queued(30 * SECOND), &[Queued(30 * SECOND)]);
        net.conducts[0] = Overdue(8 * SECOND);
        net.change = Some((5 * SECOND, 3, Honest));
        let run = net.cold(0);
        assert_eq!(
            (run.report.outcome, run.report.wire_bytes),
            (Outcome::Current, BYTES)
        );
        assert!(run.took < 15 * SECOND, "{:?}", run.took);
    });
}

#[test]
fn a_place_is_kept_past_its_promise_while_every_other_line_is_longer() {
    let mut net = net(Queued(40 * SECOND), &[Queued(40 * SECOND)]);
    (net.conducts[0], net.pulls) = (Rushed(20 * SECOND), true);
    let run = net.cold(0);
    assert_eq!(run.report.outcome, Outcome::Current);
    assert!(run.took < 25 * SECOND, "{:?}", run.took);
}

#[test]
fn false_promises_hold_a_client_without_datagrams_for_seconds_if_one_fallback_is_honest() {
    for seed in 0..20 {
        let mut conducts = [60, 10, 10, 10].map(|it| Overdue(it * SECOND)).repeat(4);
        conducts[15] = Honest;
        let mut net = Net::without_guards(&conducts);
        (net.listed, net.fallbacks) = ((0..12).collect(), (12..16).collect());
        (net.authorities, net.policy.datagrams) = (Some(Honest), false);
        let run = net.cold(seed);
        assert_eq!(run.report.outcome, Outcome::Current);
        assert!(run.took < 20 * SECOND, "{seed}: {:?}", run.took);
    }
}

#[test]
fn a_minute_of_refusals_costs_few_requests_and_no_range_twice() {
    by_both_carriers(|| {
        let mut net = Net::without_guards(&[Full; 4]);
        net.change = Some((60 * SECOND, 0, Honest));
        let run = net.cold(0);
        assert_eq!(
            (run.report.outcome, run.report.wire_bytes),
            (Outcome::Current, BYTES)
        );
        assert!(run.report.requests < 100, "{}", run.report.requests);
    });
}

#[test]
#[ignore = "long"]
fn whatever_the_hinted_caches_and_three_fallbacks_do_an_honest_fallback_gives_it_within_seconds() {
    by_both_carriers(|| {
        for bad in [
            Silent,
            Busy,
            Full,
            Corrupt,
            Stalling,
            Trickling(2200),
            Dripping,
            Endless,
            Frozen(97),
            Queued(20 * SECOND),
        ] {
            for seed in 0..8 {
                let run = net(bad, &[bad, bad, bad, Honest]).cold(seed);
                assert_eq!(run.report.outcome, Outcome::Current, "{bad:?}, seed {seed}");
                // A cache that has sent a head may be behind the client's own slow link, so it gets longer.
                let most_s = match bad {
                    Silent | Busy | Endless | Frozen(_) => 5,
                    Stalling | Trickling(_) => 12,
                    _ => 9,
                };
                assert!(
                    run.took < most_s * SECOND,
                    "{bad:?}, seed {seed}, took {:?}",
                    run.took
                );
                assert!(run.seen_by.iter().filter(|cache| **cache < 12).count() < MAX_SEEN_BY);
            }
        }
    });
}

#[test]
fn after_many_dead_fallbacks_an_authority_gives_the_outline_and_hinted_caches_the_rest() {
    by_both_carriers(|| {
        let mut net = net(Queued(2 * SECOND), &[Silent; 12]);
        (net.listed, net.authorities) = ((0..12).collect(), Some(Honest));
        let run = net.cold(0);
        assert_eq!(run.report.outcome, Outcome::Current);
        let mut to_authorities = run.requests.iter().filter(|(_, to, _)| *to == AUTHORITY);
        assert!(to_authorities.all(|(.., request)| !matches!(request, Request::Range(..))));
    });
}

#[test]
fn caches_that_refuse_every_range_are_given_up_within_minutes() {
    let run = Net::without_guards(&[Full; 4]).cold(0);
    assert!(
        run.report.outcome == Outcome::Exhausted && run.took < 300 * SECOND,
        "{:?}",
        run.took
    );
}

#[test]
fn a_poll_by_a_client_with_no_list_hears_more_witnesses_before_it_fetches_a_stale_snapshot() {
    for seed in 0..8 {
        let mut net = net(Frozen(99), &[Frozen(99), Busy, Busy, Honest]);
        net.witnesses = Witnesses { skip: 0, count: 2 };
        assert_eq!(net.cold(seed).report.held, Some(Period(100)), "seed {seed}");
    }
}

#[test]
fn a_frozen_fallback_does_not_hold_a_cold_client_back() {
    by_both_carriers(|| {
        let run = net(Honest, &[Frozen(90)]).cold(0);
        assert_eq!(
            (run.report.held, run.report.wire_bytes),
            (Some(Period(100)), BYTES)
        );
        assert!(run.took <= 10 * ROUND_TRIP, "{:?}", run.took);
    });
}

#[test]
fn accomplices_with_old_snapshots_are_one_source_and_their_periods_are_shown_to_nobody() {
    by_both_carriers(|| {
        for seed in 0..8 {
            let mut net = net(Frozen(97), &[Frozen(97), Honest]);
            net.conducts[..6].fill(Frozen(98));
            net.hints.insert(13, Vec::new());
            let run = net.cold(seed);
            assert_eq!(
                (run.report.held, run.report.wire_bytes),
                (Some(Period(100)), BYTES)
            );
            assert!(run.requests.iter().all(|(.., request)| matches!(
                request,
                Request::Sealed(0) | Request::Outline | Request::Range(..)
            )));
        }
    });
}

#[test]
fn in_an_outage_the_newest_stale_snapshot_is_fetched_once() {
    by_both_carriers(|| {
        let run = net(Frozen(98), &[Frozen(97), Frozen(98), Frozen(98)]).cold(0);
        assert_eq!(
            (run.report.held, run.report.corroborated),
            (Some(Period(98)), true)
        );
        assert_eq!(run.report.wire_bytes, BYTES);
        assert!(
            !net(Frozen(98), &[Frozen(98), Silent])
                .cold(0)
                .report
                .corroborated
        );
    });
}

#[test]
fn a_slow_link_of_the_clients_own_is_not_choked_with_hedges() {
    by_both_carriers(|| {
        for bytes_per_second in [4_000, 12_500, 31_250, 100_000] {
            let mut net = net(Honest, &[Honest; 8]);
            net.downlink = bytes_per_second;
            let run = net.cold(0);
            let least = Duration::from_secs(BYTES) / bytes_per_second + 4 * ROUND_TRIP;
            assert_eq!(run.report.outcome, Outcome::Current, "{bytes_per_second}");
            assert!(
                run.took < least.mul_f64(1.4),
                "{bytes_per_second}: {:?} against {least:?}",
                run.took
            );
            assert!(bytes_per_second < 100_000 || run.seen_by.len() <= MAX_SEEN_BY);
        }
    });
}

#[test]
fn a_slow_link_finishes_its_snapshot_though_a_newer_one_comes_out() {
    by_both_carriers(|| {
        for seed in 0..4 {
            // Whichever fallback is asked first, the others then have another list.
            let mut net = net(Honest, &[Honest, Frozen(101)]);
            net.downlink = 16_000;
            let wire_bytes = net.cold(seed).report.wire_bytes;
            // The rival gets one try: its survey, and a few blocks.
            assert!(wire_bytes < BYTES + 75_000, "seed {seed}: {wire_bytes}");
        }
    });
}

/// As a cache of release 0.4 does, this one knows a snapshot only by the query.
#[tokio::test(start_paused = true)]
async fn a_server_without_the_snapshots_own_path_still_serves_its_ranges() {
    use crate::scripted::{HOUR, NO_QUEUE, Stage, answer, holding, refresh};
    let stage = Stage::new(HOUR, 10..11);
    let (content, now) = (holding(&[&stage.list(100, &[], 0..900)]), stage.now());
    stage.put(10, move |mut call| {
        let content = content.clone();
        async move {
            match call.head.contains("/v1/snapshot/") {
                true => call.reply(404, "", &[]).await,
                false => answer(call, 10, now, content, NO_QUEUE).await,
            }
        }
    });
    assert_eq!(refresh(&stage.client().build().unwrap()).await.0, Some(100));
    let requests = stage.requests.lock().unwrap();
    assert!(requests.last().unwrap().1.contains("/update/0?period=100 "));
}

#[test]
fn slow_streams_that_never_pause_are_used_side_by_side() {
    let mut net = net(Trickling(5000), &[Trickling(5000)]);
    net.policy.datagrams = false;
    let run = net.cold(0);
    // One alone would take 100 s.
    assert!(run.took < 40 * SECOND, "{:?}", run.took);
}

#[test]
fn promises_move_blocks_though_the_clock_runs_while_the_client_decides() {
    let [at_once, later] = [Duration::ZERO, Duration::from_micros(10)].map(|lag| {
        let mut net = net(Queued(4 * SECOND), &[Queued(4 * SECOND)]);
        (net.conducts[0], net.lag) = (Honest, lag);
        net.cold(0).took
    });
    assert!(
        later < 3 * ROUND_TRIP + ROUND_TRIP / 2,
        "{later:?} and {at_once:?}"
    );
}

/// Eight hinted caches and a fallback have lines of these lengths.
fn cold_in_lines(waits_ms: [u64; 9]) -> Run {
    let conducts = waits_ms.map(|it| Queued(Duration::from_millis(it)));
    Net::without_guards(&conducts).cold(0)
}

#[test]
fn a_cache_that_has_served_takes_the_last_block_from_a_line_whose_turn_is_far() {
    for long in [800, 1000, 1200, 1400, 3000] {
        let run = cold_in_lines([100, 100, 100, long, 100, 100, 100, 100, 100]);
        assert_eq!(run.took, 4 * ROUND_TRIP + SECOND / 10, "{long} ms");
    }
}

#[test]
fn a_block_stays_in_a_line_whose_turn_might_cross_its_withdrawal() {
    let run = cold_in_lines([100, 100, 100, 600, 100, 100, 100, 100, 100]);
    assert_eq!(run.took, 3 * ROUND_TRIP + SECOND * 6 / 10);
}

#[test]
fn a_long_line_that_was_left_gets_no_block_from_a_shorter_one() {
    for middle in [300, 400, 500, 600] {
        let run = cold_in_lines([0, middle, middle, 3000, middle, middle, middle, middle, 0]);
        let asked = run.requests.iter().filter(|it| it.1 == 3);
        assert_eq!(asked.count(), 1, "{middle} ms");
    }
}

/// The fallbacks trickle, and only one of them hints at other caches.
#[test]
fn hints_that_come_after_many_witnesses_get_only_the_places_that_are_left() {
    use crate::sim::Conduct::{Honest, Trickling};
    let counts = Vec::from_iter((0..16).map(|seed| {
        let mut net = Net::without_guards(&[&[Trickling(500); 8][..], &[Honest; 14]].concat());
        (net.fallbacks, net.listed) = ((0..8).collect(), (8..22).collect());
        net.hints = (0..7).map(|it| (it, Vec::new())).collect();
        net.cold(seed).seen_by.len()
    }));
    assert!(counts.iter().all(|it| *it <= MAX_SEEN_BY), "{counts:?}");
}
