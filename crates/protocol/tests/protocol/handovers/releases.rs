//! From which period a member leaves the old committee.

use std::time::Duration;

use lanternway_format::Epoch;
use lanternway_protocol::{
    Claim, Message, Offence,
    StoragePlace::{Disk, Journal},
    Topic::{self, Release},
    Waiting,
};

use super::*;
use crate::rounds::DEADLINE;

#[test]
fn by_itself_it_pledges_no_round_that_opens_within_three_skews() {
    assert_eq!(released(&pledged(3 * SKEW + INSTANT).0), Some(ROUND));
    assert_eq!(released(&pledged(3 * SKEW).0), Some(ROUND + 1));
}

fn hear_cuts(rig: &mut Rig, seats: RangeInclusive<u8>) {
    seats.for_each(|seat| rig.hear(seat, Message::Cut(Period(ROUND))).unwrap());
}

#[test]
fn each_release_of_a_round_gives_it_a_grace_longer_to_follow() {
    for (releases, (cuts, start)) in (1..=4).flat_map(|it| [(it, (4, SKEW)), (it, (5, RESEND))]) {
        let time = start + u32::from(releases) * GRACE;
        for (wait, period) in [(time - INSTANT, ROUND), (time, ROUND + 1)] {
            let (mut rig, handover) = pledged(3 * SKEW);
            // A release of a later round doesn't count, and one of an earlier round does.
            hear_releases(&mut rig, &handover, 5..=8, ROUND + 1);
            rig.wait(3 * SKEW + RESEND);
            hear_cuts(&mut rig, 1..=cuts);
            rig.wait(wait - RESEND);
            hear_releases(&mut rig, &handover, 1..=releases, ROUND - 1);
            // Four leave the old committee no quorum, so it follows them even after its vote.
            let expected = if releases == 4 { ROUND } else { period };
            assert_eq!(released(&rig), Some(expected), "{releases} after {wait:?}");
            assert_eq!(rig.has_voted(), releases == 4 && period > ROUND);
        }
    }
}

#[test]
fn it_repeats_that_the_cut_has_come_if_three_say_so_within_a_skew_of_its_own() {
    for (early, seats, repeats) in [
        (SKEW, 3, true),
        (SKEW, 2, false),
        (SKEW + INSTANT, 8, false),
    ] {
        let mut rig = Rig::new();
        rig.wait_until(rig.next_cut() - early);
        hear_cuts(&mut rig, 1..=seats);
        assert_eq!(rig.sent(1).contains(&Message::Cut(Period(ROUND))), repeats);
    }
}

#[test]
fn the_old_committee_votes_two_skews_late_in_a_period_whose_handover_has_not_started() {
    let mut rig = Rig::new();
    let handover = rig.handover(ROUND + 1, 0).handover;
    publish_naming(&mut rig, &handover);
    rig.wait_for_cut();
    assert!(rig.has_voted(), "only this round can make the naming final");
    rig.wait_for_cut();
    rig.assert_after(2 * SKEW, Rig::has_voted);
    rig.pass(1);
    rig.wait_for_cut();
    rig.assert_after(2 * SKEW, Rig::has_voted);
}

fn commit(rig: &mut Rig) {
    rig.hear_votes(1..=5);
    rig.hear_claims(1..=6, PREPARE, digest(1));
    assert!(rig.said(COMMIT).is_some());
}

#[test]
fn it_never_pledges_a_round_that_it_has_committed_in_or_sits_out() {
    for lost in [None, Some(&[][..]), Some(&[Disk]), Some(&[Journal])] {
        let (mut rig, handover) = pledged(Duration::ZERO);
        commit(&mut rig);
        lost.inspect(|lost| rig.restart_without(lost));
        hear_releases(&mut rig, &handover, 1..=5, ROUND);
        rig.wait(DEADLINE + PING);
        assert_eq!(released(&rig), Some(ROUND + 1));
    }
}

#[test]
fn it_says_no_more_in_a_round_that_it_has_left_after_its_vote() {
    let (mut rig, handover) = pledged(Duration::ZERO);
    rig.hear_votes(1..=5);
    hear_releases(&mut rig, &handover, 1..=4, ROUND);
    assert_eq!((rig.has_voted(), released(&rig)), (true, Some(ROUND)));
    rig.hear_claims(1..=6, PREPARE, digest(1));
    assert_eq!(rig.said(COMMIT), None);
}

/// Lets this much time pass, in which its peers join each of its requests for another view.
fn change_views_for(rig: &mut Rig, time: Duration) {
    let (end, mut view) = (rig.time() + time, 1);
    while rig.time() < end {
        rig.wait(GRACE.min(end.since(rig.time())));
        if rig.has_asked_for_view(view) {
            rig.hear_requests(1..=6, view);
            view += 1;
        }
    }
}

#[test]
fn it_follows_fewer_than_four_releases_once_six_others_should_have_voted_or_decided() {
    let (voted, decided) = (SKEW + VIEW, 6 * VIEW);
    // It asks for the second view two views after the cut.
    let asked = 2 * VIEW - 2 * SKEW + SKEW + 2 * VIEW;
    for (releases, voters, changes_views, time) in [
        (3, 8, true, decided),
        (2, 7, true, decided),
        (2, 7, false, asked),
        (2, 6, false, voted),
        (1, 5, false, voted),
    ] {
        let (mut rig, handover) = pledged(Duration::ZERO);
        rig.hear_votes(1..=voters);
        rig.wait(2 * SKEW);
        hear_releases(&mut rig, &handover, 1..=releases, ROUND);
        match changes_views {
            true => change_views_for(&mut rig, time - INSTANT),
            false => rig.wait(time - INSTANT),
        }
        assert_eq!(released(&rig), Some(ROUND + 1), "{releases} {voters}");
        rig.wait(RESEND);
        assert_eq!(released(&rig), Some(ROUND), "{releases} {voters}");
    }
}

#[test]
fn it_leaves_no_open_round_that_nobody_has_released() {
    let (mut rig, _) = pledged(Duration::ZERO);
    rig.wait(PERIOD - SKEW);
    assert_eq!(released(&rig), Some(ROUND + 1));
}

#[test]
fn it_keeps_its_pledge_even_after_losing_its_disk() {
    let (mut rig, _) = pledged(PERIOD / 4);
    rig.restart_without(&[Disk, Journal]);
    assert_eq!(released(&rig), Some(ROUND));
    rig.wait_for_cut();
    rig.hear(1, rig.decided(digest(1))).unwrap();
    assert_eq!((rig.has_voted(), rig.said(Topic::Document)), (false, None));
    assert_eq!(rig.waiting(), [Waiting::NotSeated]);
}

#[test]
fn a_pledge_that_release_0_1_stored_outlasts_a_later_approval() {
    let (mut rig, handover) = pledged(PERIOD / 4);
    // That release stored no confirmation beside its pledge.
    let records = rig.stored.len();
    rig.stored
        .retain(|(_, key), _| !key.starts_with("confirmed-"));
    assert_eq!(rig.stored.len(), records - 1);
    rig.restart_without(&[Disk, Journal]);
    let later = rig.handover(ROUND, 1);
    let superseded = Offence::HandoverSuperseded { epoch: Epoch(1) };
    assert_eq!(install(&mut rig, &later), Err(superseded));
    assert_eq!(own(&rig, Release).unwrap().subject, handover.digest());
    hear_releases(&mut rig, &handover, 1..=5, ROUND);
    rig.wait_for_cut();
    assert!(rig.has_voted());
}

#[test]
fn after_a_restart_it_releases_the_period_that_it_pledged_though_that_has_passed() {
    let (mut rig, _) = pledged(PERIOD / 4);
    rig.stop_for(2 * PERIOD);
    rig.restart_without(&[Journal]);
    assert_eq!(released(&rig), Some(ROUND));
}

#[test]
fn its_journal_keeps_it_from_releasing_a_round_that_it_committed_in_before_the_committee_changed() {
    let mut rig = Rig::voting();
    commit(&mut rig);
    let handover = rig.handover(ROUND, 0).handover;
    // Without catching up it casts no second vote, and the journal's round is the new committee's.
    rig.script(1..=8, |peer| peer.helps_catch_up = false);
    rig.restart();
    hear_confirmations(&mut rig, &handover, 1..=5);
    hear_releases(&mut rig, &handover, 1..=6, ROUND);
    let commit = Claim {
        epoch: Epoch(1),
        ..rig.claim(COMMIT, digest(1))
    };
    rig.hear(1, Message::Decided(rig.quorum(1..=6, commit)))
        .unwrap();
    rig.restart_without(&[Disk]);
    hear_releases(&mut rig, &handover, 1..=6, ROUND);
    assert_eq!(released(&rig), Some(ROUND + 1));
}
