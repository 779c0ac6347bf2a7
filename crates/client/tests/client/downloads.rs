//! Asking for a delta: ways, refusals and bad caches. In virtual time, with a round trip of 200 ms.

use std::time::Duration;

use lanternway_download::{Outcome, Policy, Way, Witnesses};
use lanternway_net::Endpoint;

use crate::mock::{ROUND_TRIP, address};
use crate::sim::Conduct::*;
use crate::sim::{
    AUTHORITY, DELTA_BYTES, HUGE_BASE, LARGE_BASE, Net, Request, by_both_carriers, update,
};

const SECOND: Duration = Duration::from_secs(1);

fn streams_only(net: Net) -> Net {
    Net {
        policy: Policy {
            datagrams: false,
            ..Policy::DIRECT
        },
        ..net
    }
}

#[test]
fn a_warm_refresh_is_one_request_to_one_guard_and_one_round_trip() {
    let run = Net::of(&[Honest; 9]).warm(0);
    assert_eq!(
        (run.report.outcome, run.report.way),
        (Outcome::Current, Some(Way::Datagram))
    );
    assert_eq!(
        (run.report.requests, run.report.wire_bytes),
        (1, DELTA_BYTES as u64)
    );
    assert_eq!((run.took, run.seen_by), (ROUND_TRIP, [0].into()));
}

#[test]
fn a_refusal_costs_one_round_trip_by_datagram_and_on_streams() {
    assert_eq!(Net::of(&[Busy, Honest]).warm(0).took, 2 * ROUND_TRIP);
    let run = streams_only(Net::of(&[Busy, Honest])).warm(0);
    assert_eq!(
        (run.took, run.report.way, run.datagrams),
        (3 * ROUND_TRIP, Some(Way::Stream), 0)
    );
}

#[test]
fn without_keys_requests_are_plain_and_with_keys_never() {
    let run = Net {
        keyed: false,
        ..Net::of(&[Honest; 2])
    }
    .warm(0);
    assert_eq!((run.report.way, run.datagrams), (Some(Way::Plain), 0));
    for conduct in [
        Busy,
        Silent,
        Corrupt,
        Truncated,
        StreamsOnly,
        ForgedBusy,
        Frozen(99),
    ] {
        let run = Net::of(&[conduct; 5]).warm(0);
        let mut to_caches = run.requests.iter().filter(|(_, cache, _)| *cache < 5);
        assert!(
            to_caches.all(|(.., request)| matches!(request, Request::Sealed(99))),
            "{conduct:?}"
        );
    }
}

#[test]
fn a_client_whose_datagrams_are_dropped_waits_one_patience_and_notices_at_once_when_they_pass() {
    let mut net = Net::of(&[StreamsOnly; 5]);
    let runs: Vec<_> = (0..25).map(|seed| net.warm(seed)).collect();
    let wait = Policy::DIRECT.patience + 2 * ROUND_TRIP;
    // Every visit looks the same, the first too, so no guard can count them.
    assert!(
        runs.iter()
            .all(|run| (run.took, run.datagrams) == (wait, 2))
    );
    net.conducts.fill(Honest);
    assert_eq!(net.warm(0).report.way, Some(Way::Datagram));
    assert_eq!(net.warm(1).report.requests, 1);
}

#[test]
fn forged_refusals_of_every_datagram_end_in_a_stream() {
    for count in [1, 9] {
        let run = Net::of(&vec![ForgedBusy; count]).warm(0);
        assert_eq!(
            (run.report.outcome, run.report.way),
            (Outcome::Current, Some(Way::Stream))
        );
        assert!(run.took < 2 * SECOND, "{:?}", run.took);
    }
}

#[test]
fn each_kind_of_bad_guard_is_left_within_about_a_second_and_asked_second_from_then_on() {
    by_both_carriers(|| {
        for conduct in [
            Silent,
            Corrupt,
            Truncated,
            Trickling(500),
            Stalling,
            Endless,
            Dripping,
            Frozen(99),
            Frozen(97),
        ] {
            for mut net in [
                Net::of(&[conduct, Honest]),
                streams_only(Net::of(&[conduct, Honest])),
            ] {
                let run = net.warm(0);
                assert_eq!(run.report.source, Some(address(1).into()), "{conduct:?}");
                assert!(run.took < SECOND, "{conduct:?} took {:?}", run.took);
                let mut blamed = run.report.faults.iter().map(|fault| &fault.cache);
                assert!(
                    blamed.all(|cache| *cache == Endpoint::from(address(0))),
                    "{conduct:?}"
                );
                assert_eq!(net.warm(1).report.requests, 1, "{conduct:?}");
            }
        }
    });
}

#[test]
fn whatever_all_listed_caches_do_an_honest_fallback_is_reached_within_seconds() {
    by_both_carriers(|| {
        for conduct in [
            Busy,
            Silent,
            Corrupt,
            Truncated,
            Trickling(100),
            Stalling,
            Endless,
            Dripping,
            Frozen(99),
            Queued(20 * SECOND),
            Full,
        ] {
            for held in [99, LARGE_BASE] {
                let mut conducts = [conduct; 30];
                conducts[29] = Honest;
                for mut net in [Net::of(&conducts), streams_only(Net::of(&conducts))] {
                    let run = net.download(Some(held), 0);
                    assert_eq!(
                        run.report.outcome,
                        Outcome::Current,
                        "{conduct:?} from {held}"
                    );
                    // Silent guards can't be told from a long path, on which no witness is to be asked.
                    let given_up = Policy::DIRECT.patience + Policy::DIRECT.silence_limit;
                    let limit = match conduct {
                        Silent => given_up + 2 * SECOND,
                        _ => 7 * SECOND,
                    };
                    assert!(
                        run.took < limit,
                        "{conduct:?} from {held} took {:?}",
                        run.took
                    );
                }
            }
        }
    });
}

#[test]
fn a_cache_that_offers_a_list_before_there_is_one_does_not_hide_the_true_one() {
    by_both_carriers(|| {
        let mut net = Net::of(&[Dripping, Frozen(99)]);
        (net.witnesses, net.change) = (Witnesses::NONE, Some((10 * SECOND, 1, Honest)));
        let run = net.warm(0);
        assert!(
            run.report.outcome == Outcome::Current && run.took < 15 * SECOND,
            "{:?}",
            run.took
        );
    });
}

#[test]
fn a_slow_cache_still_wins_when_no_other_is_better() {
    let run = Net::of(&[Trickling(700), Silent, Silent, Silent, Silent]).warm(0);
    assert_eq!(run.report.source, Some(address(0).into()));
}

#[test]
fn tries_are_bounded_when_every_cache_is_bad() {
    by_both_carriers(|| {
        for conduct in [Busy, Silent, Corrupt, Truncated, Stalling] {
            for held in [Some(99), None] {
                let run = Net::without_guards(&[conduct; 100]).download(held, 0);
                assert_eq!(run.report.outcome, Outcome::Exhausted, "{conduct:?}");
                let asked = |is_authority| {
                    let to = run.requests.iter().map(|(_, to, _)| *to == AUTHORITY);
                    to.filter(|it| *it == is_authority).count()
                };
                // Four guards, the fallback and twelve retries. A cold client whose every request
                // brings a block before it is cut short goes on, with a request for each of the 35.
                let most = if (held, conduct) == (None, Truncated) {
                    1 + 35
                } else {
                    17
                };
                assert!(asked(false) <= most, "{conduct:?}: {}", asked(false));
                // The nine authorities are down, and none is asked twice.
                assert!(asked(true) <= 9, "{conduct:?}: {}", asked(true));
                assert!(run.took < 60 * SECOND, "{conduct:?} took {:?}", run.took);
            }
        }
    });
}

#[test]
fn general_overload_is_met_with_growing_pauses_and_costs_the_authorities_three_late_requests() {
    let mut net = Net::of(&[Busy; 3]);
    (net.fallbacks, net.authorities) = ((0..3).collect(), Some(Busy));
    let mut requests = net.warm(0).requests;
    let first_authority = requests.iter().position(|(_, to, _)| *to == AUTHORITY);
    // Two of them may lie, so the third is the first whose refusal is believed.
    assert_eq!(requests.split_off(first_authority.unwrap()).len(), 3);
    let [.., (before, ..), (last, ..)] = requests[..] else {
        panic!()
    };
    assert!(last - before >= ROUND_TRIP + SECOND && requests.len() >= 15 && last > 10 * SECOND);
}

#[test]
fn a_general_overload_that_ends_within_nine_seconds_spares_the_authorities() {
    by_both_carriers(|| {
        for (seconds, seed) in (1..=9).zip(0..) {
            let mut net = Net::of(&[Busy; 3]);
            (net.fallbacks, net.authorities) = ((0..3).collect(), Some(Honest));
            net.change = Some((seconds * SECOND, seed as usize % 3, Honest));
            let run = net.warm(seed);
            assert_eq!(run.report.outcome, Outcome::Current, "{seconds} s");
            assert!(!run.seen_by.contains(&AUTHORITY), "{seconds} s");
        }
    });
}

#[test]
fn a_longer_overload_costs_authorities_that_have_room_one_request() {
    by_both_carriers(|| {
        let mut net = Net::of(&[Busy; 3]);
        (net.fallbacks, net.authorities) = ((0..3).collect(), Some(Honest));
        let run = net.warm(0);
        let to_authorities = run.requests.iter().filter(|(_, to, _)| *to == AUTHORITY);
        assert_eq!(
            (run.report.outcome, to_authorities.count()),
            (Outcome::Current, 1)
        );
    });
}

#[test]
fn long_queues_at_the_caches_send_no_client_to_the_authorities() {
    by_both_carriers(|| {
        let mut net = Net::of(&[Queued(20 * SECOND); 12]);
        (net.fallbacks, net.authorities) = ((9..12).collect(), Some(Honest));
        for held in [None, Some(LARGE_BASE)] {
            let run = net.download(held, 0);
            assert!(run.report.outcome == Outcome::Current && !run.seen_by.contains(&AUTHORITY));
        }
    });
}

#[test]
fn busy_guards_are_asked_again_before_the_client_has_gone_round_all_the_fallbacks() {
    let mut net = Net::of(&[Busy; 44]);
    (net.fallbacks, net.change) = ((4..44).collect(), Some((SECOND, 0, Honest)));
    let run = net.warm(0);
    assert_eq!(
        (run.report.outcome, run.seen_by.len()),
        (Outcome::Current, 7)
    );
}

#[test]
fn a_client_two_seconds_away_is_seen_by_no_witness() {
    let mut net = Net::of(&[Honest; 5]);
    net.round_trip = 2 * SECOND;
    assert_eq!(net.warm(0).seen_by, (0..4).collect());
}

#[test]
fn the_last_guard_is_asked_after_two_seconds_when_the_others_are_silent() {
    let run = Net::of(&[Silent, Silent, Silent, Honest, Silent]).warm(0);
    let wait = 6 * Policy::DIRECT.patience;
    assert_eq!(run.took, wait + ROUND_TRIP);
    // Until then the client may merely be far away.
    let mut early = run.requests.iter().filter(|(time, ..)| *time < wait);
    assert!(early.all(|(_, to, _)| *to < 2));
}

#[test]
fn silent_servers_are_not_waited_out_when_three_others_have_nothing_newer() {
    let run = Net::of(&[Silent, Frozen(99), Silent, Frozen(99), Frozen(99)]).warm(0);
    assert!(
        run.report.outcome == Outcome::Exhausted && run.took < 3 * SECOND,
        "{:?}",
        run.took
    );
    // Two may both be lying.
    let run = Net::of(&[Silent, Frozen(99), Silent, Frozen(99)]).warm(0);
    let limit = Policy::DIRECT.silence_limit;
    assert!(
        (limit..limit + SECOND).contains(&run.took),
        "{:?}",
        run.took
    );
}

#[test]
fn a_long_delta_comes_once_from_the_guard_with_the_shortest_queue() {
    by_both_carriers(|| {
        let queues = [8, 6, 2, 7, 9].map(|seconds| Queued(seconds * SECOND));
        for mut net in [Net::of(&queues), streams_only(Net::of(&queues))] {
            let run = net.download(Some(LARGE_BASE), 0);
            assert_eq!(
                (run.report.source, run.report.wire_bytes),
                (Some(address(2).into()), 130_000)
            );
            assert!(run.took < 2 * SECOND + 8 * ROUND_TRIP, "{:?}", run.took);
        }
    });
}

#[test]
fn the_other_guards_tell_their_queues_while_the_first_is_connected_to() {
    by_both_carriers(|| {
        let mut net = Net::of(&[Queued(4 * SECOND), Queued(SECOND), Honest, Queued(SECOND)]);
        // One period behind, so the delta's size comes as a surprise.
        net.wanted = LARGE_BASE + 1;
        let run = net.warm(0);
        assert_eq!(run.report.source, Some(address(2).into()));
        assert!(run.report.requests <= 2 * 4, "{}", run.report.requests);
        // A body without blocks needs a connection of its own.
        let round_trips = if net.pulls { 6 } else { 7 };
        assert!(
            run.took <= ROUND_TRIP * round_trips + ROUND_TRIP / 2,
            "{:?}",
            run.took
        );
    });
}

#[test]
fn a_long_queue_at_every_cache_is_waited_out_with_no_byte_twice_and_shown_to_four_witnesses() {
    by_both_carriers(|| {
        let mut net = Net::of(&[Queued(50 * SECOND); 12]);
        net.fallbacks = (4..12).collect();
        let run = net.download(Some(LARGE_BASE), 0);
        assert_eq!(
            (run.report.outcome, run.report.wire_bytes, run.seen_by.len()),
            (Outcome::Current, 130_000, 8)
        );
        assert!(run.took <= 50 * SECOND + 6 * ROUND_TRIP, "{:?}", run.took);
        // Each is asked a question and for some blocks, and the first to send is asked for the rest.
        assert!(run.report.requests <= 2 * 8 + 1, "{}", run.report.requests);
    });
}

#[test]
fn while_every_cache_is_full_a_witness_is_asked_again_far_less_often_than_a_guard() {
    by_both_carriers(|| {
        let mut net = Net::of(&[Full; 5]);
        net.change = Some((60 * SECOND, 0, Honest));
        let run = net.download(Some(LARGE_BASE), 0);
        assert_eq!(run.report.outcome, Outcome::Current);
        let asked = |cache| run.requests.iter().filter(|to| to.1 == cache).count();
        assert!(asked(4) <= 5 && asked(1) >= 10, "{:?}", [1, 4].map(asked));
    });
}

#[test]
fn an_endless_delta_is_not_read_while_another_cache_may_do_better() {
    by_both_carriers(|| {
        // The lie is within the size limit of a client that holds either.
        for held_bytes in [2_400_000, 32 << 20] {
            let mut net = Net::of(&[Endless, Endless, Endless, Honest]);
            net.held_bytes = held_bytes;
            let run = net.warm(0);
            assert_eq!(
                (run.report.outcome, run.report.wire_bytes),
                (Outcome::Current, DELTA_BYTES as u64)
            );
        }
    });
}

#[test]
fn a_huge_delta_that_every_cache_offers_is_read_once() {
    by_both_carriers(|| {
        let run = Net::of(&[Honest; 10]).download(Some(HUGE_BASE), 0);
        assert_eq!(
            (run.report.outcome, run.report.wire_bytes),
            (Outcome::Current, update(HUGE_BASE, 100).len() as u64)
        );
    });
}

#[test]
fn without_datagrams_a_guard_that_restarts_is_found_again() {
    let mut net = Net::of(&[Down, Down, Down, Down, Silent]);
    net.change = Some((2 * SECOND, 0, StreamsOnly));
    let run = net.warm(0);
    assert_eq!(run.report.source, Some(address(0).into()));
    assert!(run.took < 4 * SECOND, "{:?}", run.took);
}
