//! Pauses and starts that leave the running authorities with no clock that they can trust.

use std::time::Duration;

use lanternway_world::{Backup, Disk, Restart};

use crate::{rig::*, rounds::DEADLINE};

const PAUSE: Duration = PERIOD.saturating_mul(2);

/// Starts a seat again, without its journal if it reboots.
fn start_again(nine: &mut Nine, seat: usize, reboots: bool) {
    let disk = Disk::Kept;
    nine.hosts[seat].lose(Restart { reboots, disk }, Backup::default());
    nine.start(seat);
}

/// So many seats run. Seat 0 is paused, and all its peers restart or reboot as the pause ends.
fn paused_while_peers_start(running: usize, reboots: bool) -> Nine {
    let mut nine = Nine::without(&Vec::from_iter(running..9), |_| 0);
    nine.wait(PERIOD);
    assert_eq!(nine.newest_periods()[0], START + 1);
    (1..running).for_each(|seat| nine.stop(seat));
    nine.pause(0, PAUSE);
    (1..running).for_each(|seat| start_again(&mut nine, seat, reboots));
    nine.heal();
    nine
}

/// The first six seats serve the fifth period from now by its deadline.
#[track_caller]
fn assert_six_are_on_time(nine: &mut Nine) {
    let period = nine.schedule().round_at(nine.time()).0 + 5;
    nine.wait_until(nine.cut(period) + DEADLINE);
    assert_eq!(
        nine.newest_periods()[..6],
        [period; 6],
        "the six lack the current list"
    );
}

#[test]
fn one_of_the_last_six_goes_on_after_a_pause_at_whose_end_its_peers_all_restarted() {
    assert_six_are_on_time(&mut paused_while_peers_start(6, false));
}

/// A limit: its peers were off throughout, so the paused authority sees just what it does in the next test, where it must not follow.
/// No round opens before its clock has reached the cut, so every list is late by the pause.
#[test]
#[should_panic(expected = "the six lack the current list")]
fn one_of_the_last_six_goes_on_after_a_pause_at_whose_end_its_peers_all_rebooted() {
    assert_six_are_on_time(&mut paused_while_peers_start(6, true));
}

#[test]
#[ignore = "long"]
fn five_that_start_under_a_bad_time_server_do_not_take_the_sixth_with_them() {
    for reboots in [false, true] {
        let mut nine = Nine::without(&[6, 7, 8], |_| 0);
        nine.wait(PERIOD);
        (0..6).for_each(|seat| nine.hosts[seat].clock_ahead_ms = PAUSE.as_millis() as i64);
        (1..6).for_each(|seat| start_again(&mut nine, seat, reboots));
        nine.heal();
        nine.wait(5 * PERIOD);
        let round = nine.schedule().round_at(nine.time()).0;
        assert!(nine.newest_periods().iter().all(|it| *it <= round));
    }
}

/// Seat 0 is paused while its five peers run. As it wakes they go down for a while, and all six clocks are stepped.
fn paused_before_peers_reboot(pause: Duration, downtime: Duration, step: Duration) -> Nine {
    let mut nine = Nine::without(&[6, 7, 8], |_| 0);
    nine.wait(PERIOD);
    nine.pause(0, pause);
    (1..6).for_each(|seat| nine.stop(seat));
    nine.wait(downtime);
    (0..6).for_each(|seat| nine.hosts[seat].clock_ahead_ms = step.as_millis() as i64);
    (1..6).for_each(|seat| start_again(&mut nine, seat, true));
    nine.heal();
    nine
}

#[test]
fn one_of_the_last_six_follows_peers_that_ran_through_its_pause_and_then_rebooted() {
    let zero = Duration::ZERO;
    for (pause, downtime) in [
        (3 * PERIOD, zero),
        (3 * PERIOD, PERIOD / 2),
        (PERIOD / 3, zero),
    ] {
        assert_six_are_on_time(&mut paused_before_peers_reboot(pause, downtime, zero));
    }
}

#[test]
fn it_also_follows_peers_that_restarted_early_in_its_pause() {
    assert_follows_peers_that_restart_in_its_pause(false);
}

#[test]
fn it_follows_such_peers_though_their_last_runs_never_heard_the_three_that_are_down() {
    assert_follows_peers_that_restart_in_its_pause(true);
}

fn assert_follows_peers_that_restart_in_its_pause(have_restarted_before: bool) {
    let mut nine = Nine::without(&[], |_| 0);
    nine.wait(PERIOD);
    (6..9).for_each(|seat| nine.stop(seat));
    nine.wait(PERIOD);
    if have_restarted_before {
        (1..6).for_each(|seat| start_again(&mut nine, seat, false));
        nine.heal();
        nine.wait(4 * PERIOD);
    }
    let paused = nine.hosts[0].node.take();
    (1..6).for_each(|seat| start_again(&mut nine, seat, false));
    nine.heal();
    nine.hosts[0].node = paused;
    nine.pause(0, 3 * PERIOD);
    (1..6).for_each(|seat| start_again(&mut nine, seat, true));
    nine.heal();
    assert_six_are_on_time(&mut nine);
}

#[test]
fn a_pause_lets_no_bad_time_server_take_it_a_period_ahead() {
    let mut nine = paused_before_peers_reboot(3 * PERIOD, Duration::ZERO, PERIOD);
    nine.wait(5 * PERIOD);
    let round = nine.schedule().round_at(nine.time()).0;
    assert!(nine.newest_periods().iter().all(|it| *it <= round));
}

#[test]
fn five_that_reboot_under_a_bad_time_server_in_an_outage_do_not_take_the_sixth_with_them() {
    let mut nine = Nine::without(&[6, 7, 8], |_| 0);
    nine.connect(|_, _, _| false);
    nine.wait(2 * PERIOD);
    (0..6).for_each(|seat| nine.hosts[seat].clock_ahead_ms = PERIOD.as_millis() as i64);
    (1..6).for_each(|seat| start_again(&mut nine, seat, true));
    nine.heal();
    nine.wait(5 * PERIOD);
    let round = nine.schedule().round_at(nine.time()).0;
    assert!(nine.newest_periods().iter().all(|it| *it <= round));
}

#[test]
fn control_it_goes_on_after_that_pause_once_it_is_restarted() {
    let mut nine = paused_while_peers_start(6, true);
    nine.wait(2 * PERIOD);
    start_again(&mut nine, 0, false);
    assert_six_are_on_time(&mut nine);
}

#[test]
fn control_it_goes_on_after_that_pause_once_six_others_have_published() {
    let mut nine = paused_while_peers_start(7, true);
    nine.wait(2 * PERIOD);
    nine.stop(6);
    assert_six_are_on_time(&mut nine);
}

/// Six reboot with clocks this far ahead and run for a while. They then reboot with the right time.
fn booted_ahead(lead: Duration) -> Nine {
    let mut nine = Nine::without(&[6, 7, 8], |_| 0);
    for lead in [lead, Duration::ZERO] {
        for seat in 0..6 {
            nine.hosts[seat].clock_ahead_ms = lead.as_millis() as i64;
            start_again(&mut nine, seat, true);
        }
        nine.heal();
        nine.wait(2 * PERIOD);
    }
    nine
}

/// A limit: they see the same as after an outage of that length, where they must publish.
#[test]
#[should_panic(expected = "the six lack the current list")]
fn six_that_booted_far_ahead_publish_again_once_their_clocks_are_right() {
    assert_six_are_on_time(&mut booted_ahead(20 * PERIOD));
}

#[test]
fn control_six_that_booted_twice_with_right_clocks_publish() {
    assert_six_are_on_time(&mut booted_ahead(Duration::ZERO));
}
