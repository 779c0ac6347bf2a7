//! How few requests a download makes, when more would not help. In virtual time.

use std::time::Duration;

use lanternway_download::machine::MAX_SEEN_BY;
use lanternway_download::{Guards, Outcome, Witnesses};

use crate::mock::ROUND_TRIP;
use crate::sim::Conduct::*;
use crate::sim::{LARGE_BASE, LONG_BASE, Net, SNAPSHOT_BYTES, by_both_carriers};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn the_guards_and_eight_fallbacks_without_the_period_end_the_search() {
    let mut net = Net::of(&[Frozen(99); 50]);
    net.fallbacks = (10..50).collect();
    let report = net.warm(0).report;
    assert_eq!(
        (report.outcome, report.requests as usize),
        (Outcome::Exhausted, Guards::ACTIVE + Witnesses::ALL.count)
    );
}

#[test]
fn a_spare_connection_is_dropped_unasked_when_the_first_guard_answers() {
    let mut net = Net::of(&[Honest; 2]);
    net.policy.datagrams = false;
    let run = net.warm(0);
    let asked: Vec<_> = run.requests.iter().map(|(_, cache, _)| *cache).collect();
    assert_eq!(
        (asked, run.seen_by, run.took),
        (vec![0], [0, 1].into(), 2 * ROUND_TRIP)
    );
}

#[test]
fn a_long_queue_everywhere_brings_at_most_one_more_request_a_server() {
    by_both_carriers(|| {
        let mut net = Net::without_guards(&[Queued(4 * SECOND); 17]);
        let run = net.cold(0);
        assert_eq!(
            (run.report.outcome, run.report.wire_bytes),
            (Outcome::Current, SNAPSHOT_BYTES as u64)
        );
        assert!(run.requests.len() <= 2 * MAX_SEEN_BY, "{:?}", run.requests);
        assert!(run.took < 4 * SECOND + 7 * ROUND_TRIP, "{:?}", run.took);
    });
}

#[test]
fn nothing_is_asked_twice_on_a_slow_link_and_silence_is_soon_left() {
    by_both_carriers(|| {
        let after_three_seconds = |conduct, downlink| {
            let mut net = Net::without_guards(&[conduct; 17]);
            (net.conducts[16], net.downlink) = (Honest, downlink);
            net.policy.time_limit = 3 * SECOND;
            net.cold(0).report
        };
        assert_eq!(after_three_seconds(Honest, 12_500).hedges, 0);
        let in_silence = after_three_seconds(Stalling, u32::MAX);
        assert_eq!(in_silence.outcome, Outcome::Current);
    });
}

#[test]
fn when_all_sources_slow_down_together_hardly_a_byte_comes_twice() {
    by_both_carriers(|| {
        for falls_ms in (500..1400).step_by(100) {
            let mut net = Net::without_guards(&[Honest; 17]);
            net.downlink = 625_000;
            net.downlink_falls = Some((SECOND * falls_ms / 1000, 25_000));
            let report = net.cold(0).report;
            assert_eq!(
                (report.outcome, report.hedges),
                (Outcome::Current, 0),
                "{falls_ms}"
            );
            let repeated_bytes = report.wire_bytes - SNAPSHOT_BYTES as u64;
            assert!(repeated_bytes < 35_000, "{falls_ms}: {repeated_bytes}");
        }
    });
}

#[test]
fn in_an_outage_a_silent_witness_is_not_asked_again_on_a_stream() {
    let mut net = Net::of(&[Frozen(99), Frozen(99), Frozen(99), Frozen(99), StreamsOnly]);
    net.witnesses = Witnesses { skip: 0, count: 1 };
    let run = net.warm(0);
    assert!(run.knocks.iter().any(|(_, to)| *to == 4));
    assert!(run.requests.iter().all(|(_, to, _)| *to != 4));
}

#[test]
#[ignore = "long"]
fn while_nothing_fails_no_distance_or_speed_shows_a_client_to_more_than_the_bounds() {
    for round_trip_ms in [30, 250, 400, 600, 700, 1000, 1300] {
        for conduct in [Honest, StreamsOnly] {
            for downlink in [16_000, 125_000, u32::MAX] {
                for held in [None, Some(99), Some(LARGE_BASE)] {
                    let mut net = Net::without_guards(&[conduct; 60]);
                    net.fallbacks = net.listed.split_off(40);
                    (net.round_trip, net.downlink) = (SECOND * round_trip_ms / 1000, downlink);
                    let run = net.download(held, 0);
                    let case = format!("{round_trip_ms} ms, {conduct:?}, {downlink}, {held:?}");
                    assert_eq!(run.report.outcome, Outcome::Current, "{case}");
                    assert!(run.seen_by.len() <= MAX_SEEN_BY, "{case}");
                    assert!(
                        held.is_none() || run.seen_by.iter().all(|it| *it < 40),
                        "{case}"
                    );
                }
            }
        }
    }
}

#[test]
fn a_long_delta_whose_start_has_come_is_no_surprise_that_witnesses_must_hear_of() {
    let mut net = Net::of(&[Honest; 12]);
    (net.fallbacks, net.downlink) = (net.listed.split_off(4), 16_000);
    let run = net.download(Some(LONG_BASE), 0);
    assert!(run.seen_by.iter().all(|it| *it < 4), "{:?}", run.seen_by);
}

#[test]
fn a_late_source_is_not_tried_on_a_slow_link_again_and_again() {
    let mut net = Net::without_guards(&[&[Wavering; 15][..], &[Honest]].concat());
    (net.fallbacks, net.downlink) = (net.listed.split_off(12), 12_500);
    let run = net.cold(0);
    assert!(run.requests.len() < 100, "{}", run.requests.len());
}

/// On a real link with a short queue, the first flights are lost and one pull alone is paced far below the link.
#[test]
fn what_a_lossy_link_could_explain_shows_a_cold_client_to_twelve_servers_at_most() {
    let mut net = Net::without_guards(&[Trickling(2500); 28]);
    (net.conducts[0], net.fallbacks) = (Silent, net.listed.split_off(12));
    net.authorities = Some(Honest);
    let run = net.cold(0);
    assert_eq!(run.report.outcome, Outcome::Current);
    assert!(run.seen_by.len() <= MAX_SEEN_BY, "{:?}", run.seen_by);
}
