//! After a reboot an authority is ready on five answers, and goes on asking until it has six.

use lanternway_protocol::{Message, StoragePlace};

use crate::{catch_up::*, memory::*, relays::*, rig::*};

/// Seat 0 goes back to a snapshot while the other holders of a receipt, seats 4 to 6, are away. It is ready without
/// them. Then something happens, and a lying leader leaves their votes out. The checker judges the receipt.
fn forget_a_stamp(meanwhile: impl FnOnce(&mut Nine, &[usize])) {
    let mut nine = nine();
    let (old, backup) = (nine.newest(0), back_up(&nine, 0));
    nine.split(&[&[0, 4, 5, 6, 7, 8]]);
    nine.receipt(0, &retirement(&nine, 1)).unwrap();
    let [seven, eight] = [7, 8].map(|seat| nine.twin(seat, &old));
    let six = [0, 1, 2, 3, seven, eight];
    nine.split(&[&six]);
    restore(&mut nine, 0, backup, false);
    nine.wait(millis(3000));
    meanwhile(&mut nine, &six);
    nine.split(&[&six]);
    nine.wait_for_document();
    assert!(is_retired(&nine, 1, 1));
}

fn let_one_holder_return(nine: &mut Nine, six: &[usize]) {
    nine.split(&[&[six, &[4]].concat()]);
    nine.wait(millis(3000));
}

#[test]
fn one_holder_that_returns_before_the_cut_gives_it_the_upload_back() {
    for away_ms in [0, 20_000] {
        forget_a_stamp(|nine, six| {
            nine.wait(millis(away_ms));
            let_one_holder_return(nine, six);
        });
    }
}

#[test]
fn a_restart_does_not_end_the_doubt() {
    forget_a_stamp(|nine, six| {
        nine.restart(0);
        nine.wait(millis(3000));
        let_one_holder_return(nine, six);
    });
}

#[test]
fn what_it_got_back_is_counted_so_that_an_older_data_folder_is_noticed() {
    forget_a_stamp(|nine, six| {
        nine.wait(millis(12_000));
        let backup = back_up(nine, 0);
        nine.lose(|_, to, it| to == 0 && matches!(it, Message::Pong { .. }));
        let_one_holder_return(nine, six);
        nine.lose(|_, _, _| false);
        nine.split(&[six]);
        restore(nine, 0, backup, true);
        nine.wait(millis(12_000));
        assert!(nine.hosts[0].awaited.is_some());
        let_one_holder_return(nine, six);
    });
}

/// One that has rebooted, and whose questions the seats up to this one answer.
fn rebooted_beside(last: u8) -> Rig {
    let mut rig = Rig::new();
    rig.script(last + 1..=8, |peer| peer.helps_catch_up = false);
    rig.restart_without(&[StoragePlace::Journal]);
    rig
}

fn questions(rig: &Rig, seat: u8) -> Vec<bool> {
    let is_lost = |message| match message {
        Message::CatchUp { is_lost, .. } => Some(is_lost),
        _ => None,
    };
    rig.sent(seat).into_iter().filter_map(is_lost).collect()
}

/// A peer could otherwise answer first, and then complete a receipt that has the forgotten stamp.
#[test]
fn only_answers_count_that_come_after_its_batches_have_ended_and_hold_stamps_back() {
    let mut rig = rebooted_beside(8);
    rig.wait(millis(9900));
    assert_eq!(questions(&rig, 1), [false]);
    rig.wait(millis(5000));
    assert_eq!(questions(&rig, 1), [false, true]);
}

#[test]
fn it_asks_the_silent_until_six_have_answered_and_no_longer() {
    for (last, goes_on) in [(5, true), (6, false)] {
        let mut rig = rebooted_beside(last);
        rig.wait(millis(12_000));
        rig.forget();
        rig.wait(3 * PERIOD);
        assert_eq!(questions(&rig, 8).len() > 3, goes_on);
        assert_eq!(questions(&rig, 1), []);
        rig.restart();
        assert_eq!(
            rig.records(StoragePlace::Journal, "doubted"),
            goes_on.into()
        );
    }
}

/// It may be a liar, and a vote that names more than can spread would cost the list.
#[test]
fn from_a_sixth_peer_it_takes_a_share_before_each_cut_until_it_has_all() {
    let mut rig = rebooted_beside(5);
    rig.wait(millis(12_000));
    let all = rig.certify_all(&rig.relays(0..8000));
    for is_first in [true, false] {
        let share = 24_000 * (rig.next_cut().since(rig.time()).as_secs() as usize + 1);
        rig.forget();
        rig.wait(RESEND);
        rig.hear(6, holdings(&rig, 6, None, named(&all))).unwrap();
        rig.serve(&[6], &all);
        assert_eq!(
            rig.records(StoragePlace::Journal, "doubted"),
            is_first.into()
        );
        rig.wait_for_cut();
        let named = rig.opened_vote().uploads.len();
        match is_first {
            true => assert!((share / 2..share).contains(&(bytes_of(&all) * named / 8000))),
            false => assert_eq!(named, 8000),
        }
        rig.publish(|_| {});
    }
}

/// A voiding may make them owed again, and their other holders may have lost their disks by then.
#[test]
fn it_also_asks_for_the_listed_uploads_that_it_lacks() {
    for lost in [&[][..], &[StoragePlace::Journal]] {
        let mut rig = Rig::with(|body| list(body, [1]));
        rig.restart_without(lost);
        rig.wait(2 * PING);
        assert_eq!(count!(rig.sent(1), Message::AskReserve(_)), lost.len());
    }
}
