//! What an authority does when its driver says that the links are full.

use std::{ops::Range, time::Duration};

use lanternway_protocol::{
    Action, Input, Lane, Message, Pace, Slowest, UploadError, message::Report,
};

use crate::{rig::*, senders::unanswered};

pub const CALM: Duration = Duration::ZERO;
pub const FULL: Duration = Duration::from_secs(1);

pub fn report(rig: &mut Rig, room_bytes: usize, wait: Duration) {
    let pace = Pace {
        is_thin: false,
        room_bytes,
        slowest: Slowest::UNHINDERED,
        wait,
    };
    rig.give(Input::Pace(pace)).unwrap();
}

/// Reports the same again and again, as a driver does.
pub fn keep_reporting(rig: &mut Rig, room_bytes: usize, wait: Duration, time: Duration) {
    let end = rig.time() + time;
    while rig.time() < end {
        report(rig, room_bytes, wait);
        rig.wait(Pace::INTERVAL);
    }
}

pub fn post(rig: &mut Rig, relays: Range<u32>) -> Vec<u64> {
    rig.post(&Vec::from_iter(relays.map(|it| rig.revision(it, 2))))
}

pub fn passed_on(rig: &Rig) -> usize {
    let all = rig.batches().into_iter().flat_map(|it| it.descriptors);
    std::collections::BTreeSet::from_iter(all).len()
}

#[test]
fn a_batch_takes_up_the_links_window_until_it_has_its_receipts() {
    for (are_answered, expected) in [(false, 10), (true, 30)] {
        let mut rig = unanswered(30);
        rig.script(1..=8, |peer| peer.accepts = are_answered);
        let window = (0..10).map(|it| rig.revision(it, 2).bytes().len()).sum();
        report(&mut rig, window, CALM);
        post(&mut rig, 0..30);
        keep_reporting(&mut rig, window, CALM, RESEND);
        assert_eq!(passed_on(&rig), expected);
    }
}

#[test]
fn uploads_that_wait_for_silent_relays_take_up_the_window_only_on_full_links() {
    for (wait, expected) in [(CALM, 3), (FULL, 1)] {
        let mut rig = unanswered(1);
        report(&mut rig, 100, wait);
        rig.post(&rig.relays(1..4));
        keep_reporting(&mut rig, 100, wait, RESEND);
        assert_eq!(passed_on(&rig), expected);
    }
}

#[test]
fn an_upload_whose_sender_has_hung_up_is_not_passed_on() {
    let mut rig = unanswered(2);
    report(&mut rig, 0, CALM);
    let ticket = post(&mut rig, 0..2)[0];
    rig.give(Input::HungUp { ticket }).unwrap();
    keep_reporting(&mut rig, 10_000, CALM, RESEND);
    assert_eq!(passed_on(&rig), 1);
    assert_eq!(rig.world.replies[&ticket], Err(UploadError::NoQuorum));
}

#[test]
fn an_upload_with_too_little_time_left_for_full_links_is_not_passed_on() {
    for (queued_ms, wait, expected) in [(5900, FULL, 1), (6000, FULL, 0), (9900, CALM, 1)] {
        let mut rig = unanswered(1);
        report(&mut rig, 0, wait);
        post(&mut rig, 0..1);
        rig.wait(millis(queued_ms));
        report(&mut rig, 10_000, wait);
        assert_eq!(passed_on(&rig), expected);
    }
}

#[test]
fn nor_is_one_that_has_less_time_than_the_last_batch_took() {
    let mut rig = Rig::with(|body| list(body, 0..2));
    rig.script(1..=8, |peer| peer.stamps = false);
    post(&mut rig, 0..1);
    rig.wait(2 * PING);
    report(&mut rig, 0, CALM);
    let ticket = post(&mut rig, 1..2)[0];
    rig.assert_after(2 * RESEND, |rig| rig.world.replies.contains_key(&ticket));
}

#[test]
fn a_copy_waits_for_each_other_origin_once_and_only_on_full_links() {
    let mut rig = unanswered(2);
    let [first, second] = [0, 1].map(|it| rig.revision(it, 2));
    assert!(rig.accepts(&first) && rig.accepts(&second));
    rig.post([&first]);
    assert_eq!(passed_on(&rig), 1);
    keep_reporting(&mut rig, 10_000, FULL, 8 * RESEND);
    assert!(rig.accepts(&second));
    rig.post([&second]);
    keep_reporting(&mut rig, 10_000, FULL, RESEND + GRACE);
    assert_eq!(passed_on(&rig), 0);
    keep_reporting(&mut rig, 10_000, FULL, RESEND);
    assert_eq!(passed_on(&rig), 1);
}

#[test]
fn a_batch_is_sent_again_only_after_its_time_on_the_links() {
    let mut rig = unanswered(1);
    report(&mut rig, 10_000, FULL);
    post(&mut rig, 0..1);
    rig.assert_after(millis(1500) + 4 * FULL, |rig| rig.batches().len() == 2);
}

#[test]
fn full_links_are_left_to_the_round_from_before_its_cut_to_its_document_or_deadline() {
    for is_published in [true, false] {
        let mut rig = unanswered(2);
        rig.wait_until(rig.next_cut() - PING);
        report(&mut rig, 10_000, FULL);
        post(&mut rig, 0..1);
        keep_reporting(&mut rig, 10_000, CALM, PING + RESEND);
        keep_reporting(&mut rig, 10_000, FULL, 13 * RESEND);
        post(&mut rig, 1..2);
        assert_eq!(passed_on(&rig), 0);
        match is_published {
            true => rig.pass(1),
            false => rig.wait(RESEND),
        }
        report(&mut rig, 10_000, FULL);
        assert_eq!(passed_on(&rig), 1);
    }
}

#[test]
fn links_that_are_not_full_carry_uploads_during_a_round() {
    let mut rig = unanswered(1);
    rig.wait_for_cut();
    report(&mut rig, 10_000, CALM);
    post(&mut rig, 0..1);
    assert_eq!(passed_on(&rig), 1);
}

#[test]
fn on_full_links_an_origins_own_copy_is_awaited_for_longer_but_not_near_the_cut() {
    for (before_cut, wait) in [(4 * PING, 4 * FULL), (2 * RESEND, GRACE)] {
        let mut rig = Rig::new();
        rig.wait_until(rig.next_cut() - before_cut);
        report(&mut rig, 0, FULL);
        rig.hear(2, rig.told(0, vec![digest(1)])).unwrap();
        rig.assert_after(GRACE + wait, |rig| !rig.fetched(2).is_empty());
    }
}

#[test]
fn a_leader_that_has_voted_gets_a_view_more_only_on_links_too_thin_for_the_bound() {
    for (wait_ms, first_voter, views) in [(1500, 3, 1), (1501, 3, 2), (1501, 4, 1)] {
        let mut rig = Rig::voting();
        assert_eq!(rig.leader(0), 3);
        report(&mut rig, 0, millis(wait_ms));
        rig.wait(VIEW);
        report(&mut rig, 0, CALM);
        rig.hear_votes(first_voter..=8);
        rig.assert_after(views * VIEW, |rig| rig.has_asked_for_view(1));
    }
}

#[test]
fn on_full_links_backing_is_asked_for_later_and_less_often() {
    let mut rig = unanswered(1);
    rig.script(1..=8, |peer| peer.stamps = false);
    let (nonce, tenure, is_lost) = (1, None, true);
    rig.hear(
        8,
        Message::CatchUp {
            nonce,
            tenure,
            is_lost,
        },
    )
    .unwrap();
    report(&mut rig, 0, FULL);
    rig.hold(&rig.certificate(rig.revision(0, 2))).unwrap();
    for (wait, times) in [(FULL, 1), (millis(125) + 2 * FULL, 2)] {
        rig.assert_after(wait, |rig| {
            count!(rig.sent(2), Message::AskBacking(_)) == times
        });
    }
}

#[test]
fn on_full_links_stamps_gather_for_longer_before_peers_are_told() {
    for (wait, gathering_ms) in [(CALM, 100), (FULL, 900)] {
        let mut rig = unanswered(1);
        rig.wait_until(rig.next_cut() - 4 * PING);
        report(&mut rig, 0, wait);
        rig.hold(&rig.certificate(rig.revision(0, 2))).unwrap();
        rig.assert_after(millis(gathering_ms), |rig| {
            count!(rig.sent(2), Message::Told(_)) == 1
        });
    }
}

#[test]
fn a_report_for_peers_status_gives_way_to_the_round() {
    let mut rig = Rig::new();
    rig.forget();
    let report = Report {
        reaches: Vec::new(),
        answered_by: Vec::new(),
        can_vote: true,
        newest: rig.round(),
    };
    rig.give(Input::Report(report)).unwrap();
    assert_eq!(
        count!(
            &rig.actions,
            Action::Send {
                lane: Lane::Uploads,
                ..
            }
        ),
        8
    );
}

/// The quorum's links are calm.
fn report_slowest(rig: &mut Rig, room_bytes: usize, is_thin: bool) {
    let slowest = Slowest {
        room_bytes,
        is_thin,
    };
    let pace = Pace {
        is_thin: false,
        room_bytes: 100_000,
        slowest,
        wait: CALM,
    };
    rig.give(Input::Pace(pace)).unwrap();
}

#[test]
fn peers_outside_the_quorum_slow_uploads_down_but_can_not_stop_them() {
    let mut rig = Rig::with(|body| list(body, 0..100));
    report(&mut rig, 0, CALM);
    post(&mut rig, 0..100);
    let turn = 1500 / rig.revision(0, 2).bytes().len();
    for _ in 0..80 {
        report_slowest(&mut rig, 0, false);
        rig.wait(Pace::INTERVAL);
    }
    assert!((2 * turn..=2 * turn + 2).contains(&passed_on(&rig)));
}

#[test]
fn links_that_were_thin_are_left_to_the_next_round_though_they_look_calm() {
    for (was_thin, expected) in [(false, 1), (true, 0)] {
        let mut rig = unanswered(1);
        report_slowest(&mut rig, 10_000, was_thin);
        rig.wait_until(rig.next_cut() - PING);
        report_slowest(&mut rig, 10_000, false);
        post(&mut rig, 0..1);
        assert_eq!(passed_on(&rig), expected);
    }
}

#[test]
fn a_late_round_has_thin_links_for_half_a_period() {
    for (after_cut, expected) in [(PERIOD / 2 - RESEND, 0), (PERIOD / 2, 1)] {
        let mut rig = unanswered(1);
        rig.wait_until(rig.next_cut() + after_cut);
        report_slowest(&mut rig, 10_000, true);
        post(&mut rig, 0..1);
        assert_eq!(passed_on(&rig), expected);
    }
}

/// What it may pass on while so many of its peers' links are thin and full.
fn room_beside_thin_links(count: usize) -> usize {
    let link = |is_thin: bool| {
        let room_bytes = if is_thin { 0 } else { 100_000 };
        Pace {
            is_thin: false,
            room_bytes,
            slowest: Slowest {
                room_bytes,
                is_thin,
            },
            wait: CALM,
        }
    };
    let links = (0..8).map(|it| link(it < count)).collect();
    Pace::of(links, 5, 2, CALM).slowest.room_bytes
}

#[test]
fn three_thin_links_are_kept_level() {
    assert_eq!([0, 3].map(room_beside_thin_links), [100_000, 0]);
}

/// A limit: they may be liars, so uploads don't wait for them, and they may serve a list late.
#[test]
#[should_panic(expected = "they fall behind")]
fn two_thin_links_are_kept_level() {
    assert_eq!(room_beside_thin_links(2), 0, "they fall behind");
}

#[test]
fn a_round_gives_a_thin_link_more_time_only_if_no_quorum_can_do_without_it() {
    let link = |room_bytes, is_thin| Pace {
        room_bytes,
        slowest: Slowest {
            room_bytes,
            is_thin,
        },
        wait: CALM,
        is_thin,
    };
    let (thin, sound, dead) = (link(0, true), link(100_000, false), link(usize::MAX, false));
    for (last, views) in [(sound, 1), (dead, 2)] {
        let links = vec![thin, thin, dead, sound, sound, sound, sound, last];
        let mut rig = Rig::voting();
        rig.wait(2 * VIEW);
        (rig.give(Input::Pace(Pace::of(links, 5, 2, CALM)))).unwrap();
        rig.hear_votes(1..=8);
        rig.assert_after(views * VIEW, |rig| rig.has_asked_for_view(1));
    }
}

#[test]
fn it_gives_a_leader_whose_proposal_it_has_prepared_one_view_more_only_beside_a_thin_link() {
    for (is_thin, views) in [(false, 2), (true, 3)] {
        let mut rig = Rig::voting();
        rig.wait(2 * VIEW);
        let pace = Pace {
            room_bytes: 0,
            slowest: Slowest::UNHINDERED,
            wait: 4 * GRACE,
            is_thin,
        };
        rig.give(Input::Pace(pace)).unwrap();
        rig.hear_good_proposal();
        rig.assert_after(views * VIEW, |rig| rig.has_asked_for_view(1));
    }
}
