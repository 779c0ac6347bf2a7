//! Whose clock opens a round, and which jumps of the system clock are believed.

use lanternway_format::{Period, Timestamp};
use lanternway_protocol::{Event, Input, Message, StoragePlace::Journal, Waiting};

use crate::{restarts::first_round, rig::*};

const DAY_MS: i64 = 86_400_000;
const ROUND: Period = Period(START + 1);

/// An authority with a journal that has just started, with its clock this far ahead.
fn restarted(own_ms: i64, script: impl FnOnce(&mut Rig)) -> Rig {
    let mut rig = Rig::new();
    rig.clock_ahead_ms = own_ms;
    script(&mut rig);
    rig.restart();
    rig
}

/// Its answer to a ping: how far ahead its time is, and the setting of its clock.
fn told(rig: &mut Rig) -> (i64, u64) {
    rig.hear(8, Message::Ping { nonce: 0 }).unwrap();
    let pong = find!(rig.sent(8).into_iter().rev(), Message::Pong { clock, clock_setting, .. } => (clock, clock_setting));
    let (Timestamp(clock), setting) = pong.unwrap();
    (clock as i64 - rig.time().0 as i64, setting)
}

fn pings(rig: &Rig) -> Vec<u64> {
    rig.pings_to(1)
}

#[test]
fn it_votes_only_once_five_peers_have_told_the_time() {
    let mut rig = restarted(0, |rig| rig.script(5..=8, |peer| peer.tells_time = false));
    rig.wait_for_cut();
    assert_eq!(
        (rig.has_voted(), rig.waiting()),
        (false, vec![Waiting::Clock])
    );
    rig.script([5], |peer| peer.tells_time = true);
    rig.wait(RESEND);
    assert!(rig.has_voted());
}

#[test]
fn a_clock_that_is_ahead_is_held_until_five_peers_are_within_a_grace_of_the_cut() {
    // A peer's clock is known to the millisecond, and is taken at its earliest.
    for (fellows, early) in [(4, GRACE - INSTANT), (5, millis(10_000))] {
        let mut rig = restarted(10_000, |rig| {
            rig.script(1..=fellows, |peer| peer.clock_ahead_ms = 10_000)
        });
        rig.assert_after((rig.next_cut() - early).since(rig.time()), Rig::has_voted);
    }
}

#[test]
fn while_its_peers_clocks_hold_it_back_it_asks_for_them_every_second() {
    let mut rig = restarted(10_000, |rig| {
        rig.script(1..=4, |peer| peer.clock_ahead_ms = 10_000)
    });
    rig.wait_until(rig.next_cut() - PING);
    rig.forget();
    rig.assert_after(RESEND, |rig| !pings(rig).is_empty());
}

#[test]
fn cut_off_from_its_peers_it_gives_one_reason_for_not_voting_and_none_before_genesis() {
    let mut rig = Rig::voting();
    let missed = rig.net.sign(rig.child(rig.round()));
    rig.wait_for_cut();
    rig.newest = Some(missed);
    rig.script(1..=8, |peer| {
        (peer.tells_time, peer.helps_catch_up) = (false, false)
    });
    for (ahead_ms, reasons) in [(0, vec![Waiting::Clock]), (-DAY_MS, vec![])] {
        rig.clock_ahead_ms = ahead_ms;
        rig.restart();
        rig.wait(PING);
        assert_eq!(rig.waiting(), reasons);
    }
}

#[test]
fn peers_clocks_never_make_it_vote_before_its_own_cut() {
    let mut rig = restarted(0, |rig| {
        rig.script(1..=8, |peer| peer.clock_ahead_ms = DAY_MS)
    });
    rig.assert_after(rig.next_cut().since(rig.time()), Rig::has_voted);
}

#[test]
fn clocks_are_compared_every_five_seconds_and_every_second_while_something_is_wrong() {
    type Trouble = fn(&mut Rig);
    let troubles: [(Trouble, _); 5] = [
        (|_| {}, PING),
        (|rig| rig.clock_ahead_ms = DAY_MS, RESEND),
        (
            |rig| rig.script(1..=8, |peer| peer.clock_ahead_ms = DAY_MS),
            RESEND,
        ),
        (
            |rig| *rig = restarted(0, |rig| rig.script(1..=8, |peer| peer.tells_time = false)),
            RESEND,
        ),
        (|rig| *rig = restarted(0, |rig| rig.wait(PING)), PING),
    ];
    for (trouble, interval) in troubles {
        let mut rig = Rig::new();
        trouble(&mut rig);
        rig.wait(3 * PING);
        rig.forget();
        rig.assert_after(interval, |rig| !pings(rig).is_empty());
    }
}

#[test]
fn an_answer_counts_only_for_one_of_its_last_32_pings() {
    let mut rig = restarted(0, |rig| rig.script(1..=8, |peer| peer.tells_time = false));
    rig.wait(32 * RESEND);
    let nonces = pings(&rig);
    for (nonce, heard) in [(0, 0), (nonces[0], 0), (nonces[1], 1)] {
        rig.hear(1, rig.pong(1, nonce)).unwrap();
        assert_eq!(count!(rig.events(), Event::Clock { .. }), heard);
    }
}

#[test]
fn a_slow_answer_bounds_a_peers_clock_and_a_quick_one_narrows_that_for_good() {
    let mut rig = restarted(0, |rig| {
        rig.script([1], |peer| {
            (peer.tells_time, peer.clock_ahead_ms) = (false, 700)
        })
    });
    for (delay, expected_ms) in [(400, 900), (0, 700), (400, 700)] {
        let nonce = pings(&rig).pop().unwrap();
        rig.wait(millis(delay));
        rig.forget();
        rig.hear(1, rig.pong(1, nonce)).unwrap();
        let heard = find!(rig.events(), Event::Clock { offset_ms, round_trip, .. } => (*offset_ms, *round_trip));
        assert_eq!(heard, Some((expected_ms, millis(delay))));
        rig.wait(PING - millis(delay));
    }
}

#[test]
fn it_reports_a_clock_that_is_surely_more_than_a_skew_from_the_median_and_then_its_return() {
    for (ahead_ms, is_wrong) in [(2001, false), (2002, true), (-2001, false), (-2002, true)] {
        let mut rig = restarted(ahead_ms, |rig| {
            rig.script(1..=2, |peer| peer.clock_ahead_ms = ahead_ms)
        });
        rig.wait(2 * PING);
        let reports = |rig: &Rig| count!(rig.events(), Event::WrongClock { offset_ms } if *offset_ms == ahead_ms);
        assert_eq!(
            (reports(&rig), count!(rig.events(), Event::RightClock)),
            (is_wrong.into(), 0)
        );
        rig.set_all_clocks(ahead_ms);
        rig.wait(2 * PING);
        assert_eq!(
            (reports(&rig), count!(rig.events(), Event::RightClock)),
            (is_wrong.into(), is_wrong.into())
        );
    }
}

#[test]
fn a_jump_of_more_than_a_skew_is_reported_and_no_jump_is_followed_on_its_own_word() {
    let mut rig = Rig::new();
    for (jump_ms, reported) in [
        (2000, None),
        (2001, Some(2001)),
        (4001, None),
        (4002, Some(4002)),
        (-DAY_MS, Some(-DAY_MS)),
    ] {
        rig.forget();
        rig.clock_ahead_ms = jump_ms;
        assert_eq!(told(&mut rig).0, 0);
        let report = find!(rig.events(), Event::ClockJumped { by_ms, time } => (*by_ms, *time));
        assert_eq!(report, reported.map(|by_ms| (by_ms, rig.time())));
    }
    rig.clock_ahead_ms = 0;
    rig.wait(PING);
    assert_eq!(
        count!(
            rig.events(),
            Event::JumpEnded {
                is_confirmed: false
            }
        ),
        1
    );
}

#[test]
fn it_votes_on_time_when_every_clock_jumps_together() {
    let mut rig = Rig::new();
    rig.set_all_clocks(DAY_MS);
    rig.assert_after(rig.next_cut().since(rig.time()), Rig::has_voted);
    assert_eq!(rig.own_vote().unwrap().signed.claim.period, ROUND);
}

#[test]
fn a_jump_is_followed_when_three_peers_had_that_time_all_along_and_not_two() {
    for (witnesses, is_followed) in [(2, false), (3, true)] {
        let mut rig = restarted(-DAY_MS, |rig| {
            rig.script(witnesses + 1..=8, |peer| peer.clock_ahead_ms = -DAY_MS)
        });
        let before = told(&mut rig);
        rig.clock_ahead_ms = 0;
        let after = told(&mut rig);
        assert_eq!(
            (after.0 == 0, after.1 != before.1),
            (is_followed, is_followed)
        );
        assert_eq!(
            count!(rig.events(), Event::JumpEnded { is_confirmed: true }),
            is_followed.into()
        );
    }
}

#[test]
fn a_witness_is_within_a_skew_of_the_new_time_and_not_of_the_old() {
    for (jump_ms, peers_ms, is_followed) in [
        (10_000, 12_001, true),
        (10_000, 12_002, false),
        (10_000, 7999, true),
        (10_000, 7998, false),
        (2500, 2001, false),
        (2500, 2002, true),
        (250, 2002, false),
        (251, 2002, true),
    ] {
        let mut rig = restarted(0, |rig| {
            rig.script(1..=8, |peer| peer.clock_ahead_ms = peers_ms)
        });
        rig.wait(PERIOD);
        rig.clock_ahead_ms = jump_ms;
        assert_eq!(
            told(&mut rig).0 == jump_ms,
            is_followed,
            "{jump_ms} {peers_ms}"
        );
    }
}

#[test]
fn peers_that_were_set_to_the_new_time_are_no_witnesses_but_those_that_ran_on_are() {
    for (step_ms, is_set, is_followed) in [
        (DAY_MS, true, false),
        (DAY_MS, false, true),
        (253, true, false),
        (252, true, true),
    ] {
        let mut rig = restarted(0, |rig| {
            rig.script(1..=8, |peer| peer.clock_ahead_ms = 5000)
        });
        match is_set {
            true => rig.set_peers_clocks(1..=8, 5000 + step_ms),
            false => rig.script(1..=8, |peer| peer.clock_ahead_ms += step_ms),
        }
        rig.wait(PERIOD);
        rig.clock_ahead_ms = 5000 + step_ms;
        assert_eq!(told(&mut rig).0 != 0, is_followed, "{step_ms} {is_set}");
    }
}

#[test]
fn peers_that_started_after_it_are_no_witnesses_against_a_time_that_three_have_shared() {
    for steps_first in [true, false] {
        for (fellows, is_later, is_followed) in
            [(3, true, false), (2, true, true), (5, false, true)]
        {
            let mut rig = Rig::new();
            rig.set_peers_clocks(6..=8, DAY_MS);
            rig.stop_for(PING);
            rig.script(fellows + 1..=8, |peer| peer.tells_time = false);
            rig.restart();
            rig.wait(PERIOD);
            if steps_first {
                rig.clock_ahead_ms = DAY_MS;
            }
            if is_later {
                rig.set_peers_clocks(6..=8, DAY_MS);
            }
            rig.script(6..=8, |peer| peer.tells_time = true);
            rig.wait(PERIOD);
            rig.clock_ahead_ms = DAY_MS;
            assert_eq!(told(&mut rig).0 != 0, is_followed, "{fellows} {is_later}");
        }
    }
}

#[test]
fn after_a_pause_it_follows_its_system_clock_though_its_peers_restarted_meanwhile() {
    const PAUSE_MS: i64 = 120_000;
    for (age_ms, is_followed) in [(60_000, true), (7001, true), (7000, false)] {
        let mut rig = Rig::new();
        rig.wait(PING - INSTANT);
        // To one whose monotonic clock stood still, every other clock seems to have jumped.
        rig.set_peers_clocks(1..=8, PAUSE_MS);
        rig.script(1..=8, |peer| peer.clock_setting -= age_ms - 1);
        rig.wait(INSTANT);
        rig.clock_ahead_ms = PAUSE_MS;
        assert_eq!(told(&mut rig).0 == PAUSE_MS, is_followed, "{age_ms}");
    }
}

#[test]
fn a_restart_tells_a_new_setting_only_once_its_clock_has_moved_by_an_eighth_of_a_skew() {
    let mut rig = Rig::new();
    let (_, first) = told(&mut rig);
    for (ahead_ms, is_new) in [(0, false), (250, false), (-250, false), (-251, true)] {
        rig.stop_for(PING);
        rig.clock_ahead_ms = ahead_ms;
        rig.restart();
        assert_eq!(told(&mut rig).1 != first, is_new, "{ahead_ms}");
    }
}

#[test]
fn the_setting_of_a_step_that_it_has_followed_outlasts_a_restart() {
    let mut rig = restarted(-DAY_MS, |_| {});
    rig.clock_ahead_ms = 0;
    let followed = told(&mut rig);
    rig.stop_for(PING);
    rig.restart();
    assert_eq!((told(&mut rig), followed.0), (followed, 0));
}

#[test]
fn a_step_that_no_peer_can_confirm_is_followed_once_a_document_of_the_new_time_comes() {
    for (period, is_followed) in [(START + 2, false), (START + 10, true), (START + 11, false)] {
        let mut rig = Rig::new();
        rig.set_all_clocks(600_000);
        rig.wait(PING);
        let document = rig.net.sign(rig.child(Period(period)));
        rig.give(Input::Document((*document).clone())).unwrap();
        assert_eq!(told(&mut rig).0 != 0, is_followed, "{period}");
    }
}

#[test]
fn a_slow_first_answer_does_not_hide_that_a_peer_was_set() {
    let mut rig = Rig::new();
    rig.script(1..=8, |peer| peer.tells_time = false);
    rig.wait(PERIOD);
    rig.set_peers_clocks(1..=8, 4000);
    let answer = |seat| rig.pong(seat, rig.pings_to(seat).pop().unwrap());
    let answers = Vec::from_iter((1..=8).map(|seat| rig.message(seat, &answer(seat))));
    rig.wait(PING);
    rig.give_all(answers);
    rig.script(1..=8, |peer| peer.tells_time = true);
    rig.wait(PING);
    rig.clock_ahead_ms = 4000;
    assert_eq!(told(&mut rig).0, 0);
}

#[test]
fn a_start_far_ahead_that_was_corrected_excuses_no_long_step_forward() {
    let mut rig = restarted(DAY_MS, |_| {});
    for ahead_ms in [0, DAY_MS / 2] {
        rig.clock_ahead_ms = ahead_ms;
        assert_eq!(told(&mut rig).0, 0);
    }
}

#[test]
fn a_peer_that_was_set_is_a_witness_again_once_it_has_agreed_with_us() {
    let mut rig = Rig::new();
    for ahead_ms in [DAY_MS, 0] {
        rig.set_peers_clocks(1..=8, ahead_ms);
        rig.wait(PING);
    }
    rig.script(1..=8, |peer| peer.clock_ahead_ms = DAY_MS);
    rig.wait(PING);
    rig.clock_ahead_ms = DAY_MS;
    assert_eq!(told(&mut rig).0, DAY_MS);
}

#[test]
fn having_followed_a_wrong_jump_it_returns_with_any_three_peers() {
    for (back_ms, peers, told_ms) in [(0, 3, 0), (0, 2, -DAY_MS), (DAY_MS, 8, -DAY_MS)] {
        let mut rig = Rig::new();
        rig.script(1..=8, |peer| peer.clock_ahead_ms = -DAY_MS);
        rig.wait(PING);
        rig.clock_ahead_ms = -DAY_MS;
        assert_eq!(told(&mut rig).0, -DAY_MS);
        rig.wait(PING);
        rig.set_peers_clocks(1..=peers, back_ms);
        rig.wait(PING);
        rig.clock_ahead_ms = back_ms;
        assert_eq!(told(&mut rig).0, told_ms, "{back_ms} {peers}");
    }
}

/// An authority that has just rebooted this long before a cut, by the true time.
fn rebooted(early_ms: u64, own_ms: i64, script: impl FnOnce(&mut Rig)) -> Rig {
    let mut rig = Rig::new();
    rig.wait_until(rig.next_cut() - millis(early_ms));
    rig.clock_ahead_ms = own_ms;
    script(&mut rig);
    rig.restart_without(&[Journal]);
    rig
}

#[test]
fn a_reboot_counts_from_the_later_of_its_own_clock_and_the_median_of_its_peers() {
    for (own_ms, peers_ahead, first) in
        [(0, 3, ROUND), (0, 4, ROUND.next()), (1500, 0, ROUND.next())]
    {
        let mut rig = rebooted(3500, own_ms, |rig| {
            rig.script(1..=peers_ahead, |peer| peer.clock_ahead_ms = 1500)
        });
        if first != ROUND {
            rig.wait(GRACE - INSTANT);
            rig.give_all([]);
            assert_eq!(first_round(&rig), None, "a better reading may come");
            rig.wait(RESEND);
        }
        assert_eq!(first_round(&rig), Some(first));
    }
}

#[test]
fn after_a_reboot_with_a_wrong_clock_it_waits_until_the_round_in_dispute_is_over() {
    let mut rig = rebooted(20_000, 30_000, |_| {});
    rig.wait_until(rig.schedule().cut(ROUND.next()) - INSTANT);
    assert_eq!(first_round(&rig), None);
    rig.wait(RESEND + INSTANT);
    assert_eq!(first_round(&rig), Some(ROUND.next()));
    assert!(rig.has_voted());
}

#[test]
fn after_a_reboot_it_gives_up_no_round_on_answers_that_took_over_half_a_skew() {
    for (delay_ms, first) in [(998, Some(ROUND.next())), (999, None)] {
        let mut rig = rebooted(3000, 0, |rig| {
            rig.script(1..=8, |peer| peer.tells_time = false)
        });
        rig.wait(millis(delay_ms));
        rig.give_all(Vec::from_iter((1..=8).map(|seat| {
            rig.message(seat, &rig.pong(seat, rig.pings_to(seat)[0]))
        })));
        assert_eq!(first_round(&rig), first);
    }
}

#[test]
fn a_step_forward_of_less_than_a_period_is_followed_in_the_period_after_a_restart() {
    for (since_restart, steps_ms, ahead_ms) in [
        (PERIOD - INSTANT, &[59_999][..], 59_999),
        (PERIOD, &[10_000], 0),
        (INSTANT, &[60_000], 0),
        (INSTANT, &[-10_000], 0),
        (INSTANT, &[40_000, 80_000], 40_000),
    ] {
        let mut rig = restarted(0, |_| {});
        rig.wait(since_restart);
        let step = |to_ms: &i64| {
            rig.clock_ahead_ms = *to_ms;
            told(&mut rig).0
        };
        let told: Vec<_> = steps_ms.iter().map(step).collect();
        assert_eq!(told.last(), Some(&ahead_ms), "{steps_ms:?}");
    }
}

#[test]
fn a_return_is_to_within_a_skew_of_one_of_the_last_eight_times_that_it_left() {
    for (jumps, back_ms, is_return) in [(8, 2000, true), (8, 2001, false), (9, 0, false)] {
        let mut rig = Rig::new();
        for ahead_ms in (1..=jumps).map(|jump| -jump * DAY_MS) {
            rig.script(1..=8, |peer| peer.clock_ahead_ms = ahead_ms);
            rig.wait(PING);
            rig.clock_ahead_ms = ahead_ms;
            assert_eq!(told(&mut rig).0, ahead_ms);
        }
        rig.set_peers_clocks(1..=8, back_ms);
        rig.wait(PING);
        rig.clock_ahead_ms = back_ms;
        assert_eq!(told(&mut rig).0 == back_ms, is_return);
    }
}

/// It reboots on a clock that is a day ahead, and so does seat 1. Seats 2 and 3 lie, and tell the same time.
/// The other five tell the true time, and these of them answer at once. Then its clock is set right.
fn rebooted_a_day_ahead(prompt: std::ops::RangeInclusive<u8>) {
    let mut rig = Rig::new();
    rig.clock_ahead_ms = DAY_MS;
    rig.script(1..=3, |peer| peer.clock_ahead_ms = DAY_MS);
    rig.script(4..=8, |peer| peer.tells_time = false);
    rig.script(prompt, |peer| peer.tells_time = true);
    rig.restart_without(&[Journal]);
    rig.script(4..=8, |peer| peer.tells_time = true);
    rig.wait(2 * PING);

    rig.set_all_clocks(0);
    rig.restart_without(&[Journal]);
    rig.wait(10 * PERIOD);
    rig.wait_for_cut();
    assert!(rig.has_voted(), "ten periods later: {:?}", rig.waiting());
}

#[test]
fn it_votes_again_once_the_clock_that_it_rebooted_on_is_set_right() {
    rebooted_a_day_ahead(4..=5);
}

#[test]
fn it_votes_again_if_most_of_the_first_answers_were_right() {
    rebooted_a_day_ahead(4..=7);
}

/// What it tells agents, in whole seconds ahead, if only these peers answer, with their clocks so far ahead.
fn told_to_agents(own_s: i64, peers_s: &[i64]) -> Option<i64> {
    let rig = restarted(1000 * own_s, |rig| {
        for (seat, peer) in rig.peers.iter_mut().enumerate().skip(1) {
            let ahead_s = peers_s.get(seat - 1);
            peer.tells_time = ahead_s.is_some();
            peer.clock_ahead_ms = 1000 * ahead_s.unwrap_or(&0);
        }
    });
    (rig.told_ahead_ms()).map(|ms| (ms + 500).div_euclid(1000))
}

#[test]
fn agents_are_told_the_time_once_five_peers_have_told_theirs() {
    assert_eq!(told_to_agents(0, &[0; 4]), None);
    assert_eq!(told_to_agents(0, &[0; 5]), Some(0));
}

#[test]
fn agents_are_told_the_right_time_beside_two_liars_and_one_wrong_clock() {
    for wrong in [-3600, -10, 10, 3600] {
        let three = [wrong, wrong, wrong, 0, 0, 0, 0, 0];
        assert_eq!(told_to_agents(0, &three), Some(0));
        assert_eq!(
            told_to_agents(wrong, &[&three[1..], &[0]].concat()),
            Some(0)
        );
        // Any two of the last six may be wrong.
        assert_eq!(told_to_agents(0, &three[1..6]), Some(0));
        assert_eq!(told_to_agents(wrong, &three[2..7]), Some(0));
    }
}

#[test]
fn agents_are_told_no_time_while_the_middle_clocks_differ_by_over_a_period() {
    for (wrong, told) in [(59, Some(0)), (-59, Some(0)), (61, None), (-61, None)] {
        let four = [wrong, wrong, wrong, wrong, 0, 0, 0, 0];
        assert_eq!(told_to_agents(0, &four), told);
    }
    assert_eq!(
        told_to_agents(3600, &[3600, 3600, 3600, 3600, 0, 0, 0, 0]),
        None
    );
}

#[test]
fn agents_are_told_no_time_by_clocks_in_two_halves_that_are_over_a_skew_apart() {
    for (wrong, told) in [(1, Some(0)), (-1, Some(0)), (3, None), (-3, None)] {
        assert_eq!(told_to_agents(0, &[wrong, wrong, wrong, 0, 0]), told);
    }
}

#[test]
fn agents_are_told_no_time_while_a_round_has_been_used_ahead_of_it() {
    let mut rig = restarted(300_000, |rig| rig.set_peers_clocks(1..=8, 300_000));
    rig.wait(PERIOD);
    assert_eq!(
        (rig.has_voted(), rig.told_ahead_ms()),
        (true, Some(300_000))
    );
    rig.set_all_clocks(0);
    rig.restart();
    rig.wait(3 * PERIOD);
    assert_eq!(rig.told_ahead_ms(), None);
    rig.wait(2 * PERIOD);
    assert_eq!(rig.told_ahead_ms(), Some(0));
}
