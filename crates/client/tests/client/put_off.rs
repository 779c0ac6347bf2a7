//! A client that servers put off sends less, and liars and forgers gain little by that. In virtual time.

use std::time::Duration;

use lanternway_download::{Outcome, Way};

use crate::scripted::SECOND;
use crate::sim::Conduct::{self, *};
use crate::sim::{AUTHORITY, Net, Run};

const LIAR: Conduct = FalselyLined(Duration::from_secs(30));

/// The first four are the guards, and the others fallbacks.
fn net(guards: [Conduct; 4], fallbacks: &[Conduct]) -> Net {
    let mut net = Net::of(&[&guards, fallbacks].concat());
    (net.listed, net.fallbacks) = ((0..4).collect(), (4..net.conducts.len()).collect());
    net
}

/// What the client has done when this many seconds have passed.
fn for_seconds(seconds: u32, mut net: Net) -> Run {
    net.policy.time_limit = seconds * SECOND;
    net.warm(0)
}

/// The longest that a download takes, wherever the honest fallback comes in its order.
fn longest(guards: [Conduct; 4], fallbacks: &[Conduct]) -> Duration {
    let took = |seed| {
        let run = net(guards, fallbacks).warm(seed);
        assert_eq!(run.report.outcome, Outcome::Current, "seed {seed}");
        run.took
    };
    (0..30).map(took).max().unwrap()
}

#[test]
fn a_client_with_a_place_asks_more_rarely_the_longer_it_has_waited() {
    let lined = Lined(30 * SECOND);
    for others in [lined, Crowded] {
        let run = net([lined; 4], &[others; 20]).warm(0);
        assert_eq!(run.report.way, Some(Way::Datagram));
        assert!(run.report.requests <= 13, "{:?}", run.report.requests);
    }
}

#[test]
fn a_client_without_datagrams_slows_down_as_others_do() {
    for datagrams in [true, false] {
        let mut net = net([Crowded; 4], &[Crowded; 40]);
        net.policy.datagrams = datagrams;
        let requests = for_seconds(120, net).report.requests;
        assert!(requests < 32, "{datagrams}: {requests}");
    }
}

#[test]
fn a_client_with_a_place_opens_one_stream_to_each_that_refuses() {
    let run = net([Lined(15 * SECOND), Busy, Busy, Busy], &[Busy; 3]).warm(0);
    let streams = run.report.requests as usize - run.datagrams;
    assert_eq!(streams, 6);
}

#[test]
fn a_crowd_asks_one_authority_in_ten_seconds() {
    let lined = Lined(30 * SECOND);
    for authorities in [lined, Silent] {
        let mut net = net([lined; 4], &[lined; 3]);
        net.authorities = Some(authorities);
        let run = for_seconds(30, net);
        assert!(run.seen_by.contains(&AUTHORITY));
        assert!(run.report.requests <= 7 + 2, "{:?}", run.report.requests);
    }
}

#[test]
fn three_liars_of_which_two_are_fallbacks_hold_no_client_until_its_turn() {
    for others in [Silent, Busy, Down] {
        let took = longest([LIAR, others, others, others], &[LIAR, LIAR, Honest]);
        assert!(took < 8 * SECOND, "{others:?}: {took:?}");
    }
}

#[test]
fn each_further_liar_adds_a_fifth_to_the_wait_at_most() {
    for wait in [1, 3, 10, 30].map(|it| it * SECOND) {
        let liar = FalselyLined(wait);
        for count in 0..8 {
            let took = longest([liar; 4], &[vec![liar; count], vec![Honest]].concat());
            let most = (12 * SECOND).mul_f64(1.2_f64.powi(count as i32));
            assert!(took < most, "{wait:?}, {count}: {took:?}");
        }
    }
}

#[test]
fn liars_make_only_as_many_dead_servers_costly_as_there_are_of_them() {
    let took = longest([LIAR; 4], &[vec![Silent; 20], vec![Honest]].concat());
    // What they cost a client that never pauses.
    assert!(took <= SECOND * 41 / 2, "{took:?}");
}

#[test]
fn forged_refusals_cost_three_seconds_however_many_fallbacks_there_are() {
    for count in [1, 3, 40] {
        let took = longest([ForgedBusy; 4], &vec![ForgedBusy; count]);
        assert!(took < 3 * SECOND, "{count}: {took:?}");
    }
}

#[test]
fn a_false_place_beside_forged_refusals_costs_seconds() {
    let took = longest([LIAR, ForgedBusy, ForgedBusy, ForgedBusy], &[ForgedBusy; 8]);
    assert!(took < 5 * SECOND, "{took:?}");
}

#[test]
fn true_refusals_at_the_guards_leave_a_stream_for_the_forged_ones() {
    let took = longest([Crowded; 4], &[ForgedBusy; 4]);
    assert!(took < 12 * SECOND, "{took:?}");
}

#[test]
fn servers_that_connect_and_say_nothing_get_no_more_padding() {
    let run = for_seconds(9, net([Swamped; 4], &[Swamped; 3]));
    assert!(run.datagrams > 2);
    assert_eq!(run.padded, 2);
}

#[test]
fn a_forged_refusal_is_tried_on_a_stream_however_long_others_have_put_the_client_off() {
    for (guards, limits_s) in [
        ([LIAR, Busy, Busy, ForgedBusy], [8; 3]),
        ([Busy; 4], [20, 30, 110]),
    ] {
        // With ten true refusals among them, the retries run out first.
        for (busy, most_s) in [0, 4, 10].into_iter().zip(limits_s) {
            let took = longest(guards, &[vec![Busy; busy], vec![ForgedBusy; 8]].concat());
            assert!(took < most_s * SECOND, "{guards:?}, {busy}: {took:?}");
        }
    }
}

#[test]
fn servers_that_refuse_and_tell_of_no_line_are_no_crowd() {
    let took = |seed| {
        let mut net = net([Busy; 4], &[[Busy; 5].as_slice(), &[Down; 3]].concat());
        (net.authorities, net.silent_authorities) = (Some(Honest), 3);
        let run = net.warm(seed);
        assert_eq!(run.report.outcome, Outcome::Current, "seed {seed}");
        run.took
    };
    let longest = (0..200).map(took).max().unwrap();
    // What they cost a client that never pauses.
    assert!(longest < 40 * SECOND, "{longest:?}");
}

#[test]
fn refusals_make_no_crowd_of_a_few_false_lines() {
    let took = longest([LIAR; 4], &[vec![Busy; 7], vec![Honest]].concat());
    assert!(took < 25 * SECOND, "{took:?}");
}

#[test]
fn false_places_beside_many_refusals_hold_no_client_for_long() {
    let took = longest([LIAR; 4], &[vec![Busy; 7], vec![Honest]].concat());
    // Twice what they cost a client that never pauses.
    assert!(took < 20 * SECOND, "the liars held the client: {took:?}");
}

#[test]
fn false_places_at_some_fallbacks_hold_a_new_client_no_longer_than_refusals_at_all() {
    // Release 0.6 takes 14 s beside five liars. If all eight lie, one must first break its promise.
    for (liars, most_s) in [(1, 24), (2, 24), (4, 24), (5, 14), (7, 24), (8, 45)] {
        let fallbacks = [vec![LIAR; liars], vec![Busy; 8 - liars]].concat();
        for seed in 0..10 {
            let mut net = Net::without_guards(&fallbacks);
            (net.listed, net.fallbacks) = (Vec::new(), (0..8).collect());
            net.authorities = Some(Honest);
            let run = net.cold(seed);
            assert_eq!(run.report.outcome, Outcome::Current);
            assert!(run.took < most_s * SECOND, "{liars}: {:?}", run.took);
        }
    }
}

#[test]
fn places_that_the_path_forges_at_every_server_only_delay_the_list() {
    for forged in [0, 1, 3, 30, 60].map(|it| ForgedLine(it * SECOND)) {
        for fallbacks in [1, 8] {
            let took = longest([forged; 4], &vec![forged; fallbacks]);
            assert!(took < 37 * SECOND, "{forged:?}: {took:?}");
        }
        let alone = Net::of(&[forged]).cold(0);
        assert_eq!(alone.report.outcome, Outcome::Current, "{forged:?}");
    }
}

#[test]
fn forged_places_only_delay_the_list_though_any_one_server_takes_no_stream() {
    for forged in [3, 30, 60].map(|it| ForgedLine(it * SECOND)) {
        for (dead, conduct) in (0..12).flat_map(|it| [(it, Down), (it, Silent)]) {
            let mut net = net([forged; 4], &[forged; 8]);
            (net.authorities, net.change) = (Some(forged), Some((34 * SECOND, dead, conduct)));
            let outcome = for_seconds(60, net).report.outcome;
            assert_eq!(outcome, Outcome::Current, "{forged:?}, {dead} {conduct:?}");
        }
    }
}

#[test]
#[should_panic(expected = "the forger kept the list away")]
fn forged_places_keep_the_list_from_no_waking_of_half_a_minute() {
    let forged = ForgedLine(30 * SECOND);
    let outcome = for_seconds(30, net([forged; 4], &[forged])).report.outcome;
    assert_eq!(outcome, Outcome::Current, "the forger kept the list away");
}

#[test]
fn a_lagging_witness_lets_no_forged_word_stand() {
    for forged in [ForgedBusy, ForgedLine(SECOND), ForgedLine(30 * SECOND)] {
        for lagging in 1..=3 {
            let fallbacks = [vec![Frozen(99); lagging], vec![forged; 3]].concat();
            longest([Busy, Busy, forged, forged], &fallbacks);
        }
    }
}

#[test]
fn a_client_that_waits_for_the_authorities_goes_back_to_its_caches() {
    for (guard, authorities) in [
        (Silent, FalselyLined(60 * SECOND)),
        (Silent, Swamped),
        (Crowded, FalselyLined(60 * SECOND)),
    ] {
        let mut net = net([guard, LIAR, Silent, Silent], &[LIAR]);
        net.authorities = Some(authorities);
        net.change = Some((15 * SECOND, 0, Honest));
        let run = net.warm(0);
        assert_eq!(run.report.outcome, Outcome::Current, "{guard:?}");
        assert!(run.took < 60 * SECOND, "{guard:?}: {:?}", run.took);
    }
}

#[test]
fn a_reply_that_comes_long_after_its_turn_is_still_taken() {
    let run = net([Slipping(20 * SECOND), LIAR, LIAR, LIAR], &[LIAR]).warm(0);
    assert_eq!(run.report.way, Some(Way::Datagram));
    assert!(run.took < 21 * SECOND, "{:?}", run.took);
}
