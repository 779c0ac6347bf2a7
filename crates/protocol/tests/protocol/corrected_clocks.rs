//! An authority that started on a wrong clock keeps no reading of it once it is right.

use lanternway_protocol::{Event, Input};

use crate::{
    full_links::{CALM, FULL, keep_reporting, passed_on, post, report},
    hosts::displace,
    rig::*,
};

const DAY_MS: i64 = 86_400_000;

fn on_a_fast_clock() -> Rig {
    let mut rig = Rig::with(|body| list(body, 0..2));
    rig.clock_ahead_ms = DAY_MS;
    rig.started()
}

fn correct(rig: &mut Rig) {
    rig.clock_ahead_ms = 0;
    rig.wait(2 * PING);
    let ended = find!(rig.events(), Event::JumpEnded { is_confirmed } => *is_confirmed);
    assert_eq!(ended, Some(true));
}

#[test]
fn links_that_were_full_by_a_fast_clock_are_left_only_to_true_rounds() {
    let mut rig = on_a_fast_clock();
    rig.wait_for_cut();
    report(&mut rig, 10_000, FULL);
    correct(&mut rig);
    report(&mut rig, 10_000, CALM);
    post(&mut rig, 0..1);
    assert_eq!(passed_on(&rig), 1);

    rig.wait_until(rig.next_cut() - PING);
    rig.forget();
    report(&mut rig, 10_000, FULL);
    post(&mut rig, 1..2);
    keep_reporting(&mut rig, 10_000, CALM, RESEND);
    assert_eq!(passed_on(&rig), 0);
}

#[test]
fn a_host_that_started_on_a_fast_clock_gives_way_to_a_later_one() {
    let mut rig = on_a_fast_clock();
    correct(&mut rig);
    displace(&mut rig);
    assert_eq!(count!(rig.events(), Event::Displaced), 1);
}

#[test]
fn a_start_that_only_a_slow_clock_put_before_genesis_waits_for_the_fallbacks() {
    let mut rig = Rig::stopped(START, |_| {});
    (rig.newest, rig.clock_ahead_ms) = (None, -DAY_MS);
    rig.restart();
    correct(&mut rig);
    rig.wait_for_cut();
    assert!(!rig.has_voted());
    rig.give(Input::FallbacksChecked).unwrap();
    assert!(rig.has_voted());
}

#[test]
fn a_new_network_waits_for_no_fallback() {
    let mut rig = Rig::stopped(1, |_| {});
    rig.newest = None;
    // By these clocks, the next cut is genesis.
    rig.set_all_clocks(-(rig.next_cut().since(GENESIS).as_millis() as i64));
    rig.restart();
    rig.wait_for_cut();
    assert_eq!(rig.own_vote().unwrap().parent, None);
}
