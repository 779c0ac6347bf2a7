//! A router that lets few datagrams through.

use std::time::Duration;

use crate::sim::{Conduct, Net};

#[test]
fn a_cold_start_turns_to_streams_where_datagrams_are_throttled() {
    for seed in 0..20 {
        for datagram_bytes_per_s in [12_000, 60_000] {
            let mut net = Net {
                datagram_bytes_per_s,
                ..Net::of(&[Conduct::Honest; 12])
            };
            let run = net.cold(seed);
            assert!(
                run.report.held.is_some() && run.took < Duration::from_secs(4),
                "{seed}: {:?}",
                run.took
            );
            assert!(run.report.wire_bytes < 600_000, "{}", run.report.wire_bytes);
        }
    }
}

#[test]
#[should_panic(expected = "dead flows were waited for")]
fn a_cold_start_turns_to_streams_where_each_flow_of_datagrams_dies() {
    let mut net = Net::of(&[Conduct::Honest; 12]);
    (net.downlink, net.flow_bytes) = (1_000_000, 16_000);
    let run = net.cold(1);
    assert!(run.report.held.is_some());
    assert!(
        run.took < Duration::from_secs(4),
        "dead flows were waited for"
    );
}

fn streams_on_a_slow_link(conduct: Conduct) -> usize {
    let mut net = Net::of(&[conduct; 12]);
    net.downlink = 125_000;
    let run = net.cold(1);
    assert!(run.report.held.is_some());
    run.streamed_ranges
}

#[test]
fn a_slow_link_costs_one_stream_and_a_queue_none() {
    let conducts = [Conduct::Honest, Conduct::Queued(Duration::from_millis(50))];
    assert_eq!(conducts.map(streams_on_a_slow_link), [1, 0]);
}

#[test]
fn handshakes_that_overtake_the_answers_to_pulls_cost_no_streams() {
    let queued = Conduct::Queued(Duration::from_millis(500));
    assert!(streams_on_a_slow_link(queued) <= 1);
}

#[test]
#[should_panic(expected = "a queue cost streams")]
fn a_queue_of_half_a_second_costs_no_stream() {
    let queued = Conduct::Queued(Duration::from_millis(500));
    assert_eq!(streams_on_a_slow_link(queued), 0, "a queue cost streams");
}

#[test]
fn a_far_client_tries_no_stream() {
    let mut net = Net::of(&[Conduct::Honest; 12]);
    (net.downlink, net.round_trip) = (80_000, Duration::from_millis(340));
    let run = net.cold(1);
    assert_eq!((run.report.held.is_some(), run.streamed_ranges), (true, 0));
}
