//! Whether holders keep an upload whose committee no true document knows.

use lanternway_format::Epoch;
use lanternway_protocol::StoragePlace::Keys;

use super::{handovers::approve_handover, *};
use crate::memory::{back_up, restore};

/// Seats 3 and 4 lie, and seat 0 goes back to a snapshot. After the voiding, the holders are cut off until the
/// certificates have expired. The clocks were 300 periods ahead, and seat 8 is to be handed over after `due`.
fn expired_after_a_voiding(due: u64) {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    let (newcomer, _) = approve_handover(&mut nine, START + due);
    let first = go_ahead(&mut nine, 300);
    assert_eq!(nine.newest(0).body().epoch(), Epoch((due < 300).into()));
    let backup = back_up(&nine, 0);
    nine.split(&[&[0, 3, 4, 5, 6, 7]]);
    let uploads = [retirement(&nine, 1), descriptor(&nine, 2, |_| {})];
    for upload in &uploads {
        assert!(nine.upload_to(&[3], upload)[0].is_ok());
    }
    nine.split(&[]);
    restore(&mut nine, 0, backup, false);
    nine.excuse(Check::AFTER_A_THIRD_FAULT);
    void_from(&mut nine, first);
    let [three, four] = [3, 4].map(|seat| nine.twin(seat, &last_true));
    nine.split(&[&[0, 1, 2, three, four, 8, newcomer]]);
    nine.pass(18);
    assert!(nine.newest(0).body().height > last_true.body().height.after(14));
    assert_eq!(shown(&nine, &uploads), [false; 2]);

    // This takes too few documents for an entry to be listed and dropped again.
    let honest = [0, 1, 2, 5, 6, 7, 8];
    nine.split(&[&honest]);
    nine.pass(14);
    for host in honest {
        nine.restart(host);
        nine.pass(1);
    }
    nine.pass(2);
    assert_eq!(nine.newest(0).body().voters.len(), 7, "not all vote");
    assert_eq!(shown(&nine, &uploads), [true; 2], "an upload is lost");
}

#[test]
#[ignore = "long"]
fn a_void_committees_upload_is_no_forgery() {
    expired_after_a_voiding(290);
}

#[test]
#[ignore = "long"]
fn control_the_voiding_undoes_no_handover() {
    expired_after_a_voiding(400);
}

/// Seats 3 and 4 lie. At the voiding, the four honest holders keep their data, and their key folders go back to backups.
fn started_after_a_voiding(do_backups_predate_the_handover: bool) {
    // It is still held after no document, and in the reserve after three.
    let is_listed = [0, 3].map(|documents| {
        let mut nine = after_a_document();
        let holders = [0, 5, 6, 7];
        let back_up_all = |nine: &Nine| holders.map(|host| back_up(nine, host).stored);
        let mut backups = back_up_all(&nine);
        let (newcomer, _) = approve_handover(&mut nine, START + 50);
        let first = go_ahead(&mut nine, 60);
        assert_eq!(nine.newest(0).body().epoch(), Epoch(1));
        if !do_backups_predate_the_handover {
            backups = back_up_all(&nine);
        }
        nine.split(&[&[0, 3, 4, 5, 6, 7]]);
        assert!(nine.upload_to(&[3], &retirement(&nine, 1))[0].is_ok());
        nine.pass(documents);
        nine.split(&[]);
        for (host, backup) in holders.into_iter().zip(backups) {
            let stored = &mut nine.hosts[host].stored;
            stored.retain(|(place, _), _| *place != Keys);
            stored.extend(backup.into_iter().filter(|((place, _), _)| *place == Keys));
        }
        void_from(&mut nine, first);
        let [three, four] = [3, 4].map(|seat| nine.twin(seat, &nine.newest(1)));
        nine.split(&[&[0, 1, 2, three, four, 5, 6, 7, 8, newcomer]]);
        next_document(&mut nine, 4);
        nine.pass(14);
        assert_eq!(nine.newest(0).body().voters.len(), 9, "not all vote");
        is_retired(&nine, 0, 1)
    });
    assert_eq!(is_listed, [true; 2], "an upload is lost");
}

#[test]
#[ignore = "long"]
fn a_start_keeps_an_unknown_committees_upload() {
    started_after_a_voiding(true);
}

#[test]
#[ignore = "long"]
fn control_the_holders_know_the_committee() {
    started_after_a_voiding(false);
}

#[test]
fn a_listed_upload_outlasts_a_voiding_though_all_have_lost_their_disks_in_turn() {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    let first = go_ahead(&mut nine, 60);
    let uploads = promise(&mut nine);
    for host in 0..9 {
        nine.wipe(host);
        nine.pass(2);
        // Its archive gets that back from the other servers.
        nine.hosts[host].documents.insert(0, last_true.clone());
    }
    void_from(&mut nine, first);
    assert_eq!(shown(&nine, &uploads), [false; 2]);
    next_document(&mut nine, 2);
    assert_eq!(shown(&nine, &uploads), [true; 2], "an upload is lost");
}

/// Each disk is lost as soon as the last authority that lost one has caught up, which is before its refill.
#[test]
#[should_panic(expected = "an upload is lost")]
fn so_it_does_if_they_have_lost_them_faster_than_a_refill() {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    let first = go_ahead(&mut nine, 60);
    let uploads = promise(&mut nine);
    // As if the refill were busy with thousands of other keys.
    nine.lose(|_, _, message| matches!(message, Message::Reserve { .. }));
    for host in 0..9 {
        nine.wipe(host);
        nine.pass(2);
        nine.hosts[host].documents.insert(0, last_true.clone());
    }
    nine.lose(|_, _, _| false);
    nine.excuse(&[Check::ReceiptHonoured]);
    void_from(&mut nine, first);
    next_document(&mut nine, 2);
    assert_eq!(shown(&nine, &uploads), [true; 2], "an upload is lost");
}
