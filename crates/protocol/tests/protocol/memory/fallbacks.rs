//! When those that are lost wait for the fallbacks, which may have a newer document than any of them.

use lanternway_format::Document;
use lanternway_protocol::Input;

use super::{back_up, nine, publish, restore};
use crate::{relays::*, rig::*};

/// So many come back on disks of three periods ago, and the rest were cut off since. A fallback is silent.
/// Returns the newest document, which only that fallback has.
fn all_come_back_old(restored: usize) -> (Nine, Document) {
    let mut nine = nine();
    let backups = Vec::from_iter((0..9).map(|host| back_up(&nine, host)));
    nine.split(&[&ALL[..restored]]);
    nine.pass(3);
    let newest = nine.newest(0);
    nine.are_fallbacks_silent = true;
    nine.split(&[ALL]);
    for (host, backup) in backups.into_iter().enumerate().take(restored) {
        restore(&mut nine, host, backup, true);
    }
    assert!(!publish(&mut nine, ALL), "the newest list is passed over");
    (nine, newest)
}

#[test]
#[ignore = "long"]
fn authorities_that_all_come_back_old_build_on_the_list_of_a_fallback_that_was_silent() {
    for restored in [9, 6] {
        let (mut nine, newest) = all_come_back_old(restored);
        nine.restart(1);
        nine.give(0, Input::Document((*newest).clone()));
        nine.wait(PING + RESEND);
        (0..9).for_each(|host| nine.give(host, Input::FallbacksChecked));
        assert!(publish(&mut nine, ALL));
        let parents = nine.hosts[8].documents.iter().map(|it| it.body().parent);
        assert!(Vec::from_iter(parents).contains(&Some(newest.id())));
    }
}

#[test]
#[ignore = "long"]
fn a_backup_that_is_restored_after_all_started_empty_waits_for_a_silent_fallback() {
    let mut nine = nine();
    let backup = back_up(&nine, 0);
    nine.pass(3);
    let newest = nine.newest(0);
    nine.are_fallbacks_silent = true;
    (0..9).for_each(|host| nine.wipe(host));
    nine.pass(2);
    restore(&mut nine, 0, backup, true);
    nine.pass(2);
    assert!(!publish(&mut nine, ALL), "the newest list is passed over");
    nine.give(0, Input::Document((*newest).clone()));
    nine.wait(PING + RESEND);
    (0..9).for_each(|host| nine.give(host, Input::FallbacksChecked));
    assert!(publish(&mut nine, ALL));
    let parents = nine.hosts[8].documents.iter().map(|it| it.body().parent);
    assert!(Vec::from_iter(parents).contains(&Some(newest.id())));
}

#[test]
#[ignore = "long"]
fn six_operators_can_go_on_without_that_fallback_and_the_rest_follow() {
    let (mut nine, _) = all_come_back_old(9);
    // The order gives up what only the fallback holds.
    nine.excuse(&[Check::FinalStays]);
    (0..6).for_each(|host| nine.give(host, Input::GoOnWithoutPeers));
    assert!(publish(&mut nine, ALL));
    assert!(publish(&mut nine, &ALL[3..]));
}

#[test]
fn three_that_are_lost_wait_for_no_fallback() {
    let mut nine = nine();
    nine.split(&[]);
    nine.pass(2);
    nine.are_fallbacks_silent = true;
    (0..3).for_each(|host| nine.wipe(host));
    nine.split(&[ALL]);
    nine.wait(millis(3000));
    assert!(publish(&mut nine, &ALL[..6]));
}
