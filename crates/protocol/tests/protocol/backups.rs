//! What a data folder from a backup must lack for its authority to count as lost.

use lanternway_format::Period;
use lanternway_protocol::{Action, Event, Message, StoragePlace};

use crate::rig::*;

/// Puts back a data folder from before something happens. Returns whether the authority finds that it is lost.
fn misses(reboots: bool, happening: fn(&mut Rig)) -> bool {
    misses_after(|_| {}, reboots, happening)
}

fn misses_after(earlier: fn(&mut Rig), reboots: bool, happening: fn(&mut Rig)) -> bool {
    let mut rig = Rig::with(|body| list(body, [1]));
    earlier(&mut rig);
    let mut backup = rig.stored.clone();
    backup.retain(|(place, _), _| *place == StoragePlace::Disk);
    happening(&mut rig);
    rig.stored
        .retain(|(place, _), _| *place != StoragePlace::Disk);
    rig.stored.append(&mut backup);
    rig.restart_without(&[StoragePlace::Journal][..reboots.into()]);
    count!(&rig.actions, Action::Event(Event::Lost(_))) > 0
}

pub fn answer_a_lost_peer(rig: &mut Rig) {
    let (nonce, tenure, is_lost) = (7, None, true);
    let question = Message::CatchUp {
        nonce,
        tenure,
        is_lost,
    };
    rig.hear(2, question).unwrap();
}

#[test]
fn a_backup_that_lacks_only_a_stamp_or_word_of_a_loss_is_noticed() {
    for reboots in [false, true] {
        assert!(!misses(reboots, |rig| rig.wait(RESEND)));
        assert!(misses(reboots, |rig| {
            rig.hold(&rig.certificate(rig.revision(1, 2)))
                .unwrap()
                .unwrap();
        }));
        assert!(misses(reboots, answer_a_lost_peer));
    }
}

#[test]
fn one_that_lacks_only_an_acceptance_is_no_loss() {
    let accept = |rig: &mut Rig| assert!(rig.accepts(&rig.revision(1, 2)));
    let move_up = |rig: &mut Rig| rig.publish(|body| body.add_left(Period(0), &[]));
    for reboots in [false, true] {
        assert!(!misses(reboots, accept));
        assert!(!misses_after(move_up, reboots, accept));
    }
}

#[test]
fn a_backup_that_lacks_only_the_number_of_a_peers_new_host_is_noticed() {
    let answer_a_new_host = |rig: &mut Rig| {
        let question = Message::CatchUp {
            nonce: 7,
            tenure: Some(crate::hosts::tenure(rig, &rig.net.signers[3], rig.time())),
            is_lost: true,
        };
        rig.hear(3, question).unwrap();
    };
    for reboots in [false, true] {
        assert!(misses_after(answer_a_lost_peer, reboots, answer_a_new_host));
    }
}
