//! How an authority finds out that it is lost, and what it then waits for.

mod fallbacks;
pub mod newcomers;

use lanternway_format::{Document, testing};
use lanternway_protocol::{COPIED_KEY, Input, Message, StoragePlace, Stored, UploadError};
use lanternway_world::{Backup, Disk, Restart};

use crate::{relays::*, rig::*};

const RECORDS_OF_0_4: [&str; 4] = ["memory", "marker", "witnessed", "registered"];

pub fn nine() -> Nine {
    let mut nine = Nine::with(in_production);
    nine.wait_for_document();
    nine
}

fn shows_it(document: &Document) -> bool {
    (document.body().retired).contains_key(&testing::entry(1).id())
}

/// Whether these publish within two periods.
pub fn publish(nine: &mut Nine, hosts: &[usize]) -> bool {
    let before = nine.newest(hosts[hosts.len() - 1]).period();
    nine.split(&[hosts]);
    nine.pass(2);
    nine.newest(hosts[hosts.len() - 1]).period() > before
}

pub fn back_up(nine: &Nine, host: usize) -> Backup {
    nine.hosts[host].back_up()
}

pub fn restore(nine: &mut Nine, host: usize, backup: Backup, keeps_keys: bool) {
    let disk = if keeps_keys {
        Disk::Old
    } else {
        Disk::Snapshot
    };
    nine.hosts[host].lose(Restart::reboot(disk), backup);
    nine.restart(host);
}

/// Puts back a snapshot, after which the host asks nobody again. So it is if its sixth peer has gone back to one too.
pub fn restore_for_good(nine: &mut Nine, host: usize, backup: Backup) {
    restore(nine, host, backup, false);
    nine.wait(millis(1));
    let doubt = (StoragePlace::Journal, "doubted".into());
    nine.hosts[host].stored.remove(&doubt).unwrap();
    nine.restart(host);
}

/// Seats 7 and 8 lie. Returns whether a document lacks the upload after the stamper is restored.
fn restored_beside_liars(keeps_keys: bool, edit: fn(&mut Stored)) -> bool {
    let mut nine = nine();
    let (old, mut backup) = (nine.newest(0), back_up(&nine, 0));
    edit(&mut backup.stored);
    nine.split(&[&[0, 4, 5, 6, 7, 8]]);
    nine.receipt(4, &retirement(&nine, 1)).unwrap();
    let [seven, eight] = [7, 8].map(|seat| nine.twin(seat, &old));
    nine.split(&[&[0, 1, 2, 3, seven, eight]]);
    restore(&mut nine, 0, backup, keeps_keys);
    // The caller judges that.
    nine.excuse(&[Check::ReceiptHonoured]);
    nine.pass(2);
    let is_lacking = nine.newest(1).period() > old.period() && !shows_it(&nine.newest(1));
    assert_eq!(
        nine.breaches.contains_key(&Check::ReceiptHonoured),
        is_lacking
    );
    is_lacking
}

#[test]
fn the_marker_exposes_a_backup_of_the_same_period() {
    assert!(!restored_beside_liars(true, |_| {}));
}

fn remove_marker(stored: &mut Stored) {
    stored.remove(&(StoragePlace::Keys, "marker".into()));
}

pub fn mark_as_copy(stored: &mut Stored) {
    stored.insert((StoragePlace::Disk, COPIED_KEY.into()), Default::default());
}

#[test]
fn both_folders_that_are_copied_back_from_the_same_period_break_no_receipt() {
    assert!(!restored_beside_liars(false, mark_as_copy));
}

#[test]
fn a_backup_of_both_folders_that_left_the_marker_out_breaks_no_receipt() {
    let without_marker = |stored: &mut Stored| stored.retain(|(_, key), _| key != "marker");
    assert!(!restored_beside_liars(false, without_marker));
}

pub fn of_0_3(stored: &mut Stored) {
    stored.retain(|(_, key), _| !RECORDS_OF_0_4.contains(&&key[..]));
}

/// Leaves each host as release 0.3 would, stopped or cut off.
pub fn before_the_upgrade() -> Nine {
    let mut nine = nine();
    nine.split(&[]);
    for host in 0..9 {
        of_0_3(&mut nine.hosts[host].stored);
    }
    (1..9).for_each(|host| nine.stop(host));
    nine
}

#[test]
fn a_backup_that_release_0_3_made_breaks_no_receipt() {
    assert!(
        !restored_beside_liars(false, of_0_3),
        "a document lacks the upload"
    );
}

#[test]
fn a_power_cut_between_the_first_count_and_its_marker_is_no_loss() {
    let mut nine = before_the_upgrade();
    (0..9).for_each(|host| nine.restart(host));
    nine.wait(RESEND);
    let before = back_up(&nine, 0).stored;
    nine.split(&[&ALL[..6]]);
    nine.wait(millis(3000));
    let stored = &mut nine.hosts[0].stored;
    stored.retain(|(place, _), _| *place == StoragePlace::Disk);
    stored.extend(before.into_iter().filter(|it| it.0.0 == StoragePlace::Keys));
    nine.restart(0);
    assert!(publish(&mut nine, &ALL[..6]));
}

#[test]
fn a_missing_marker_is_no_loss_beside_a_journal_that_fits() {
    let mut nine = nine();
    nine.split(&[&ALL[..6]]);
    remove_marker(&mut nine.hosts[0].stored);
    nine.restart(0);
    assert!(publish(&mut nine, &ALL[..6]));
}

/// A limit: if a snapshot of the disk goes back to after its last vote, the authority has signed nothing since
/// that these peers hold. It can't tell the restore from a reboot. The upload is then [listed late](crate::reposts).
#[test]
#[should_panic(expected = "a document lacks the upload")]
fn a_whole_disk_restore_of_the_same_period_beside_two_liars_breaks_no_receipt() {
    assert!(
        !restored_beside_liars(false, |_| {}),
        "a document lacks the upload"
    );
}

#[test]
#[ignore = "long"]
fn peers_expose_a_whole_disk_restore_however_long_it_was_away() {
    for away in [0, 1, 5] {
        let mut nine = nine();
        let backup = back_up(&nine, 0);
        nine.pass(3);
        nine.split(&[&ALL[1..]]);
        nine.pass(away);
        nine.wait(millis(5000));
        nine.split(&[&ALL[..6]]);
        // What they have witnessed outlasts their restarts.
        (1..6).for_each(|host| nine.restart(host));
        restore(&mut nine, 0, backup, false);
        assert_waits_for_a_sixth_peer(&mut nine);
    }
}

#[test]
#[ignore = "long"]
fn the_journal_exposes_a_restore_of_both_folders_even_within_the_period() {
    for periods in [0, 3] {
        let mut nine = nine();
        let Backup {
            stored: mut old,
            documents,
        } = back_up(&nine, 0);
        nine.receipt(0, &retirement(&nine, 1)).unwrap();
        nine.pass(periods);
        nine.split(&[&ALL[..6]]);
        let own = &mut nine.hosts[0];
        (own.stored).retain(|(place, _), _| *place == StoragePlace::Journal);
        old.append(&mut own.stored);
        (own.stored, own.documents) = (old, documents);
        nine.restart(0);
        assert_waits_for_a_sixth_peer(&mut nine);
    }
}

/// Seat 0 is lost, and seats 1 to 5 are its only peers.
#[track_caller]
pub fn assert_waits_for_a_sixth_peer(nine: &mut Nine) {
    assert!(!publish(nine, &ALL[..6]));
    nine.split(&[&ALL[..7]]);
    nine.wait(millis(1500));
    assert!(publish(nine, &ALL[..6]));
}

#[test]
fn the_operator_can_have_it_go_on_with_five_peers_but_only_once() {
    let mut nine = nine();
    for _ in 0..2 {
        nine.split(&[&ALL[..6]]);
        nine.give(0, Input::GoOnWithoutPeers);
        nine.wait(RESEND);
        nine.wipe(0);
        assert!(!publish(&mut nine, &ALL[..6]));
        nine.give(0, Input::GoOnWithoutPeers);
        assert!(publish(&mut nine, &ALL[..6]));
    }
}

#[test]
fn the_order_to_go_on_holds_though_it_finds_out_only_later_that_it_is_lost() {
    let mut nine = nine();
    nine.split(&[&ALL[1..6]]);
    nine.hosts[0].stored.clear();
    nine.wipe(0);
    nine.give(0, Input::GoOnWithoutPeers);
    nine.wait(RESEND);
    assert!(publish(&mut nine, &ALL[..6]));
}

#[test]
fn once_it_has_caught_up_a_restart_needs_five_peers_again() {
    let mut nine = nine();
    nine.wipe(0);
    nine.wait(millis(2000));
    nine.split(&[&ALL[..6]]);
    nine.restart(0);
    assert!(publish(&mut nine, &ALL[..6]));
}

/// A power cut can come between a vote's own records and its count.
#[test]
fn votes_that_are_stored_and_not_counted_are_no_loss() {
    let mut nine = nine();
    let mut before = nine.hosts[0].stored.clone();
    before.retain(|(_, key), _| RECORDS_OF_0_4.contains(&&key[..]));
    nine.pass(3);
    nine.split(&[&ALL[..6]]);
    nine.hosts[0].stored.extend(before);
    nine.restart(0);
    assert!(publish(&mut nine, &ALL[..6]));
}

#[test]
fn an_empty_folder_without_a_marker_is_lost_and_stays_so_until_a_sixth_peer_returns() {
    let mut nine = nine();
    nine.split(&[&ALL[..6]]);
    nine.hosts[0].stored.clear();
    nine.wipe(0);
    assert!(!publish(&mut nine, &ALL[..6]));
    nine.restart(0);
    assert_waits_for_a_sixth_peer(&mut nine);
}

#[test]
fn a_lost_archive_is_a_loss_only_until_a_document_comes() {
    let mut nine = nine();
    nine.pass(1);
    nine.lose(|_, to, it| to == 0 && matches!(it, Message::Body { .. }));
    nine.split(&[&ALL[..6]]);
    nine.hosts[0].documents.clear();
    nine.restart(0);
    assert!(!publish(&mut nine, &ALL[..6]));
    nine.restart(0);
    assert!(!publish(&mut nine, &ALL[..6]));
    nine.lose(|_, _, _| false);
    assert!(publish(&mut nine, &ALL[..6]));
}

#[test]
fn an_older_document_does_not_make_up_for_a_lost_archive() {
    let mut nine = nine();
    nine.split(&[&[0, 4, 5, 6, 7, 8]]);
    nine.pass(2);
    let old = nine.newest(1);
    let [seven, eight] = [7, 8].map(|seat| nine.twin(seat, &old));
    nine.hosts[0].documents.clear();
    nine.restart(0);
    assert!(!publish(&mut nine, &[0, seven, eight, 1, 2, 3]));
    assert_eq!(nine.newest(0).id(), old.id());
}

#[test]
fn two_of_seven_that_long_lack_their_documents_keep_their_stamps_and_go_on() {
    let mut nine = nine();
    nine.pass(1);
    nine.split(&[&[0, 1, 5, 6, 7, 8]]);
    nine.receipt(0, &retirement(&nine, 1)).unwrap();
    nine.lose(|_, _, it| matches!(it, Message::Body { .. }));
    nine.split(&[&ALL[..7]]);
    for host in [0, 1] {
        nine.hosts[host].documents.clear();
        nine.restart(host);
    }
    nine.pass(2);
    nine.lose(|_, _, _| false);
    assert!(publish(&mut nine, &ALL[..7]));
    assert!(shows_it(&nine.newest(2)));
}

/// Seats 0 to 5 stamp. Only three of them vote afterwards, and their disks have since been emptied.
#[test]
#[ignore = "long"]
fn nine_that_all_start_as_lost_from_release_0_3_keep_their_receipts() {
    let mut nine = nine();
    nine.split(&[&ALL[..6]]);
    nine.receipt(0, &retirement(&nine, 1)).unwrap();
    nine.split(&[]);
    for host in 0..9 {
        of_0_3(&mut nine.hosts[host].stored);
        mark_as_copy(&mut nine.hosts[host].stored);
        nine.restart(host);
    }
    (3..6).for_each(|host| nine.wipe(host));
    assert!(!publish(&mut nine, &ALL[..8]));
    nine.lose(|from, _, message| from < 3 && message.round_claim().is_some());
    assert!(publish(&mut nine, ALL));
    assert!(shows_it(&nine.newest(8)));
}

fn founded_by_six() -> Nine {
    let mut nine = nine();
    nine.split(&[&ALL[..6]]);
    nine.forget_history();
    for host in 0..9 {
        nine.hosts[host].stored.clear();
        nine.wipe(host);
    }
    (0..6).for_each(|host| nine.give(host, Input::Found));
    nine.pass(2);
    nine
}

#[test]
fn six_found_a_network() {
    assert!(!founded_by_six().hosts[5].documents.is_empty());
}

#[test]
fn late_founders_are_lost_until_they_have_heard_six_peers() {
    let mut nine = founded_by_six();
    assert!(!publish(&mut nine, &[6, 7, 8, 1, 2, 3, 4, 5]));
    assert!(publish(&mut nine, ALL));
    assert!(publish(&mut nine, &[6, 7, 8, 3, 4, 5]));
}

#[test]
fn five_that_are_lost_recover_once_all_nine_are_up() {
    let mut nine = nine();
    nine.split(&[&ALL[..8]]);
    (0..5).for_each(|host| nine.wipe(host));
    assert!(!publish(&mut nine, &ALL[..8]));
    assert!(publish(&mut nine, ALL));
}

#[test]
#[ignore = "long"]
fn two_lost_disks_beside_two_silent_peers_wait_until_one_operator_goes_on() {
    let mut nine = nine();
    nine.split(&[&ALL[..7]]);
    (0..2).for_each(|host| nine.wipe(host));
    nine.pass(20);
    assert!(!publish(&mut nine, &ALL[..7]));
    nine.give(0, Input::GoOnWithoutPeers);
    assert!(publish(&mut nine, &ALL[..7]));
    assert!(publish(&mut nine, &ALL[1..7]));
}

/// Seats 7 and 8 lie. Seat 0 stamps and is wiped, and seats 5 and 6 get their `Hold` only at the origin's
/// last repetition, 4.5 s after the upload. Seat 0 has asked them by then, so they hold their stamps back.
#[test]
fn a_stamp_from_just_before_a_loss_breaks_no_receipt() {
    let mut nine = nine();
    let old = nine.newest(0);
    let [seven, eight] = [7, 8].map(|seat| nine.twin(seat, &old));
    nine.lose(|_, to, message| matches!(message, Message::Hold(_)) && [5, 6].contains(&to));
    nine.split(&[&[0, 4, 5, 6, 7, 8], &[1, 2, 3, seven, eight]]);
    let ticket = nine.post(4, &retirement(&nine, 1));
    nine.wait(millis(500));
    nine.split(&[&[0, 1, 2, 3, 5, 6, seven, eight]]);
    nine.wipe(0);
    nine.wait(millis(3000));
    nine.lose(|_, _, _| false);
    nine.split(&[&[4, 5, 6, 7, 8], &[0, 1, 2, 3, seven, eight]]);
    nine.wait(millis(3000));
    nine.pass(2);
    assert_eq!(nine.replies[&ticket], Err(UploadError::NoQuorum));
    assert_eq!(
        nine.newest(1).period(),
        old.period(),
        "it counted answers from while its batch was open"
    );
    nine.split(&[&[0, 1, 2, 3, seven, eight], &[0, 5]]);
    nine.pass(2);
    assert!(nine.newest(1).period() > old.period() && shows_it(&nine.newest(1)));
}

#[test]
fn a_loss_that_was_dated_by_a_clock_far_ahead_holds_stamps_back_no_longer_than_another() {
    let mut nine = nine();
    let reboot = |nine: &mut Nine, periods| {
        for host in &mut nine.hosts {
            (host.stored).retain(|(place, _), _| *place != StoragePlace::Journal);
        }
        nine.restart_ahead(periods);
    };
    nine.split(&[&[0, 1]]);
    reboot(&mut nine, 100);
    nine.wipe(0);
    nine.wait(millis(2000));
    reboot(&mut nine, 0);
    nine.split(&[ALL]);
    nine.pass(8);
    nine.lose(|_, _, message| matches!(message, Message::AskBacking(_)));
    nine.split(&[&ALL[..6]]);
    assert!(nine.receipt(2, &retirement(&nine, 1)).is_some());
}
