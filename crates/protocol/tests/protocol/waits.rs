//! The ways out of an authority's waits, with six honest authorities and the rest silent.

use lanternway_format::{Epoch, Period, Purpose, testing};
use lanternway_protocol::{
    Input, Message,
    StoragePlace::{Disk, Journal},
    Topic, View, Waiting,
};

use crate::{pledges::voted_in, rig::*, rounds::*};

/// Seats 3 to 5 would lead the first three views.
const SIX: &[usize] = &[0, 1, 2, 6, 7, 8];

type Kind = fn(&Message) -> bool;

fn is_claim(message: &Message, purpose: Purpose) -> bool {
    matches!(message, Message::Claim(it) if it.claim.purpose() == purpose)
}

/// Each step of a round, and everything.
const STEPS: [(&str, Kind); 8] = [
    ("votes", |it| {
        matches!(it, Message::Vote(_) | Message::VoteInBrief(_))
    }),
    ("requests", |it| {
        matches!(it, Message::ViewChange(_) | Message::NewView(_))
    }),
    ("readiness", |it| matches!(it, Message::Ready(_))),
    ("proposals", |it| matches!(it, Message::Propose(_))),
    ("prepares", |it| is_claim(it, Purpose::Prepare)),
    ("commits", |it| {
        is_claim(it, Purpose::Commit) || matches!(it, Message::Decided(_))
    }),
    ("signatures", |it| {
        is_signature(it) || matches!(it, Message::Published { .. } | Message::Body { .. })
    }),
    ("everything", |_| true),
];

/// These seats get no message of a step until the deadline, and nothing tells anybody when that ends.
fn after_losing_each_step(deaf: &'static [usize], then: impl Fn(&mut Nine)) {
    for (name, is_lost) in STEPS {
        let mut nine = Nine::without(&[3, 4, 5], |_| 0);
        nine.wait_until(nine.cut(ROUND) - INSTANT);
        nine.connect(move |_, to, it| !(deaf.contains(&to) && is_lost(it)));
        nine.wait(DEADLINE);
        let is_waiting = nine.served_after(SIX, ROUND).is_none();
        assert!(is_waiting || deaf != SIX, "{name}");
        nine.connect(|_, _, _| true);
        then(&mut nine);
        nine.wait(2 * DEADLINE);
        assert!(nine.served_after(SIX, ROUND).is_some(), "{name}");
    }
}

#[test]
#[ignore = "long"]
fn a_round_ends_though_every_message_of_one_step_was_lost() {
    for deaf in [SIX, &[0], &[0, 1, 6]] {
        after_losing_each_step(deaf, |_| {});
    }
}

#[test]
#[ignore = "long"]
fn a_round_ends_though_all_six_restart_while_they_wait_at_one_step() {
    for deaf in [SIX, &[0], &[0, 1, 6]] {
        after_losing_each_step(deaf, |nine| {
            for seat in SIX {
                nine.start(*seat);
            }
        });
    }
}

#[test]
fn the_next_cut_ends_a_round_that_all_six_have_forgotten_at_one_step() {
    for (name, is_lost) in STEPS {
        let mut nine = Nine::without(&[3, 4, 5], |_| 0);
        nine.connect(move |_, _, it| !is_lost(it));
        nine.wait_until(nine.cut(ROUND) + DEADLINE);
        nine.connect(|_, _, _| true);
        for seat in SIX {
            (nine.hosts[*seat].stored).retain(|(place, _), _| *place != Journal);
            nine.start(*seat);
        }
        nine.wait_until(nine.cut(ROUND + 1) + DEADLINE);
        assert!(nine.served_after(SIX, ROUND + 1).is_some(), "{name}");
    }
}

#[test]
fn one_that_had_heard_no_peer_for_three_pings_votes_once_one_answers() {
    let mut rig = Rig::new();
    rig.script(1..=8, |peer| peer.tells_time = false);
    rig.wait_for_cut();
    assert!(!rig.has_voted());
    rig.script([1], |peer| peer.tells_time = true);
    rig.wait(RESEND);
    assert!(rig.has_voted());
}

#[test]
fn one_without_a_good_key_votes_in_the_open_round_once_it_is_given_one() {
    let mut rig = Rig::new();
    rig.publish_revocation(0);
    rig.wait_until(rig.schedule().cut(Period(ROUND + 1)));
    assert_eq!(rig.waiting().last(), Some(&Waiting::Key));
    let key = testing::signer(&rig.net.identities[0], 9, 0);
    rig.give(Input::NewKey(key)).unwrap();
    assert!(rig.has_voted());
}

#[test]
fn a_member_of_a_later_committee_that_loses_only_its_disk_in_a_round_goes_on_in_it() {
    let mut rig = Rig::new();
    (0..2).for_each(|_| rig.publish_handover());
    rig.wait_until(rig.schedule().cut(rig.newest().period().next()));
    assert_eq!(voted_in(&rig), Some(Epoch(2)));
    let parent = rig.newest.take().unwrap();
    rig.restart_without(&[Disk]);
    rig.give(Input::Document((*parent).clone())).unwrap();
    // Its own vote is the sixth, which starts the first view's time.
    rig.hear_votes(1..=5);
    rig.wait(2 * VIEW);
    assert!(rig.said(Topic::ViewChange(View(1))).is_some());
}
