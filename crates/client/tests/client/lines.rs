//! Waiting in caches' lines. In virtual time, with a round trip of 200 ms.

use std::time::Duration;

use lanternway_download::{Outcome, Way, Witnesses};

use crate::mock::{ROUND_TRIP, address};
use crate::sim::Conduct::*;
use crate::sim::{AUTHORITY, Net};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn one_busy_guard_costs_a_round_trip_and_no_place() {
    let run = Net::of(&[Lined(SECOND / 20), Honest]).warm(0);
    assert_eq!((run.took, run.joined), (2 * ROUND_TRIP, vec![]));
}

#[test]
fn a_guard_that_wants_only_proof_of_the_address_shows_the_client_to_no_other() {
    let run = Net::of(&[Lined(Duration::ZERO), Honest]).warm(0);
    assert_eq!((run.took, run.seen_by), (2 * ROUND_TRIP, [0].into()));
}

#[test]
fn the_shorter_of_two_lines_is_joined() {
    for (waits, shorter) in [([4, 3, 3, 3], 1), ([3, 4, 3, 3], 0)] {
        let run = Net::of(&waits.map(|wait| Lined(wait * SECOND))).warm(0);
        assert_eq!(
            (run.took, run.joined),
            (3 * SECOND + 3 * ROUND_TRIP, vec![shorter])
        );
    }
}

#[test]
fn ten_seconds_in_line_cost_one_place_one_padded_question_and_no_authority() {
    let mut net = Net::of(&[Lined(10 * SECOND); 12]);
    (net.fallbacks, net.authorities) = ((4..7).collect(), Some(Honest));
    let run = net.warm(0);
    assert_eq!(run.report.way, Some(Way::Datagram));
    assert_eq!(
        (run.joined.len(), run.datagrams, run.knocks.len()),
        (1, 6, 5)
    );
    assert!(!run.seen_by.contains(&AUTHORITY));
}

#[test]
fn silence_beside_a_line_opens_no_stream() {
    let run = Net::of(&[Lined(2 * SECOND), Silent, Silent, Silent, Silent]).warm(0);
    assert_eq!(run.report.source, Some(address(0).into()));
    assert_eq!((run.report.requests, run.seen_by.len()), (4, 4));
}

#[test]
fn the_longest_line_costs_one_place_one_padded_question_and_no_stream() {
    for other in [Lined(30 * SECOND), Silent] {
        let run = Net::of(&[Lined(30 * SECOND), other, other, other, other]).warm(0);
        assert_eq!(run.report.way, Some(Way::Datagram));
        assert_eq!(run.joined, [0]);
        assert!((1..5).all(|cache| run.knocks.iter().any(|(_, to)| *to == cache)));
        assert!(!run.requests.iter().any(|(_, to, _)| (1..5).contains(to)));
    }
}

#[test]
fn false_lines_at_the_guards_cost_seconds_whatever_they_promise() {
    // A line of release 0.4 had at most 2 s, which cost 3 s at each liar after the first. Four
    // guards can cost as much by silence.
    for (liars, most) in [(1, 1), (2, 4), (3, 7), (4, 12)] {
        for wait_ms in (0..=30_000).step_by(250) {
            let mut conducts = [Honest; 5];
            conducts[..liars].fill(FalselyLined(SECOND * wait_ms / 1000));
            let run = Net::of(&conducts).warm(0);
            assert_eq!(run.report.outcome, Outcome::Current);
            assert!(
                run.took < most * SECOND,
                "{liars}, {wait_ms}: {:?}",
                run.took
            );
        }
    }
}

#[test]
fn a_false_offer_of_a_short_line_does_not_cost_the_place_in_a_true_one() {
    let (long, short) = (Lined(8 * SECOND), FalselyLined(Duration::ZERO));
    let undisturbed = Net::of(&[long, long, Silent, Silent]).warm(0).took;
    let mut net = Net::of(&[long, long, Silent, Silent]);
    net.change = Some((SECOND, 2, short));
    let run = net.warm(0);
    assert_eq!((run.took, run.joined), (undisturbed, vec![0, 2]));
    // Each that comes before the client has joined puts that off until it is broken.
    let run = Net::of(&[long, long, short, short]).warm(0);
    let broken = Duration::from_millis(425);
    assert_eq!(run.took, 8 * SECOND + 3 * ROUND_TRIP + 2 * broken);
}

#[test]
fn one_denial_does_not_cost_a_place_in_line() {
    let long = Lined(20 * SECOND);
    let mut net = Net::of(&[long, Frozen(99), long, long, long]);
    net.witnesses = Witnesses { skip: 0, count: 2 };
    let run = net.warm(0);
    assert_eq!(run.took, 20 * SECOND + 4 * ROUND_TRIP);
}

#[test]
fn a_line_for_a_list_that_others_deny_does_not_hold_up_the_next_poll() {
    for published in [1, 5, 14, 30].map(|it| it * SECOND) {
        let mut net = Net::of(&[FalselyLined(30 * SECOND), Frozen(99)]);
        (net.witnesses, net.change) = (Witnesses::NONE, Some((published, 1, Honest)));
        let run = net.warm(0);
        assert_eq!(run.report.outcome, Outcome::Current);
        assert!(run.took < published + 5 * SECOND, "{:?}", run.took);
    }
}

#[test]
fn a_line_for_a_list_that_three_others_deny_does_not_hold_up_a_single_refresh() {
    let denier = Frozen(99);
    let run = Net::of(&[FalselyLined(30 * SECOND), denier, denier, denier]).warm(0);
    assert!(run.took < 5 * SECOND, "{:?}", run.took);
}

#[test]
fn the_only_line_on_offer_is_joined_though_the_poll_may_ask_no_other_witness() {
    let mut net = Net::of(&[
        Frozen(99),
        Frozen(99),
        Frozen(99),
        Frozen(99),
        Lined(SECOND),
        Lined(SECOND),
        Lined(SECOND),
    ]);
    (net.fallbacks, net.witnesses) = ((4..7).collect(), Witnesses { skip: 0, count: 1 });
    assert_eq!(net.warm(0).report.outcome, Outcome::Current);
}

#[test]
fn a_guard_that_restarts_is_found_soon_after_though_the_client_has_queued_elsewhere() {
    for down_ms in [1000, 1500, 2000, 2500, 3000] {
        let mut net = Net::of(&[Down, Down, Down, Down, Lined(20 * SECOND)]);
        let down = SECOND * down_ms / 1000;
        net.change = Some((down, 0, Honest));
        let run = net.warm(0);
        assert_eq!(run.report.source, Some(address(0).into()));
        assert!(
            run.took <= down + 4 * ROUND_TRIP,
            "{down:?}: {:?}",
            run.took
        );
    }
}

#[test]
fn knocks_at_a_silent_server_grow_rarer() {
    let run = Net::of(&[Silent]).warm(0);
    let pauses = Vec::from_iter(run.knocks.windows(2).map(|pair| pair[1].0 - pair[0].0));
    assert!(
        pauses.is_sorted() && (5..10).contains(&pauses.len()),
        "{pauses:?}"
    );
}

#[test]
fn a_client_in_a_long_line_hears_its_other_guards_at_once() {
    let long = Lined(8 * SECOND);
    let run = Net::of(&[long, long, long, Lined(5 * SECOND)]).warm(0);
    assert_eq!(
        (run.took, run.joined),
        (5 * SECOND + 3 * ROUND_TRIP, vec![3])
    );
}

#[test]
fn a_silent_server_is_knocked_at_before_any_stream_to_it_opens() {
    let run = Net::of(&[StreamsOnly]).warm(0);
    assert!(run.knocks[0].0 < run.requests[0].0, "{:?}", run.knocks);
}
