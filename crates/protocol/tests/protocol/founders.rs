//! Which hosts with empty folders found the network, and what their receipts outlast.

use lanternway_format::{Period, testing};
use lanternway_protocol::{Event, Input, Loss, Message, UploadError};

use crate::{memory::of_0_3, relays::*, rig::*};

/// Those that are left when the last holders of an upload, seats 3 to 5, are cut off.
const OTHERS: &[usize] = &[0, 1, 2, 6, 7, 8];

/// With its keys as they were first made.
pub fn start_on_a_new_host(nine: &mut Nine, host: usize) {
    nine.hosts[host].stored.clear();
    nine.wipe(host);
}

/// Nine start for the first time long after genesis, and none reaches another yet.
fn late() -> Nine {
    let mut nine = crate::memory::nine();
    nine.split(&[]);
    nine.wait(RESEND);
    nine.forget_history();
    (0..9).for_each(|host| start_on_a_new_host(&mut nine, host));
    nine
}

/// The same, where each has its operator's order. No round is about to open.
fn told_to_found() -> Nine {
    let mut nine = late();
    (0..9).for_each(|host| nine.give(host, Input::Found));
    nine
}

fn meet(nine: &mut Nine, hosts: &[usize]) {
    nine.split(&[hosts]);
    nine.wait(millis(5000));
}

fn refusal(nine: &mut Nine, relay: u32) -> Option<UploadError> {
    let upload = retirement(nine, relay);
    nine.upload_to(&[3], &upload).remove(0).err()
}

fn has_published(nine: &Nine) -> bool {
    nine.hosts.iter().any(|it| !it.documents.is_empty())
}

fn is_in_first_document(nine: &Nine, host: usize) -> bool {
    let retired = &nine.hosts[host].documents[0].body().retired;
    retired.contains_key(&testing::entry(1).id())
}

#[test]
#[ignore = "long"]
fn four_founders_on_new_hosts_break_no_receipt() {
    for (up, new) in [(6, 3), (7, 3), (7, 4), (9, 6)] {
        let mut nine = told_to_found();
        meet(&mut nine, &ALL[..up]);
        assert_eq!(refusal(&mut nine, 1), None);
        assert!(!has_published(&nine));
        nine.split(&[OTHERS]);
        (OTHERS[..new].iter()).for_each(|host| start_on_a_new_host(&mut nine, *host));
        nine.pass(2);
        assert!(!has_published(&nine), "{new} of {up}");
        nine.split(&[ALL]);
        nine.pass(2);
        assert!(is_in_first_document(&nine, 8), "it lacks the upload");
    }
}

#[test]
#[ignore = "long"]
fn three_founders_on_new_hosts_and_three_that_never_started_begin_no_second_chain() {
    let mut nine = told_to_found();
    meet(&mut nine, &ALL[..6]);
    nine.wait_for_document();
    assert_eq!(refusal(&mut nine, 1), None);
    nine.split(&[OTHERS]);
    (0..3).for_each(|host| start_on_a_new_host(&mut nine, host));
    nine.pass(3);
    assert!(nine.hosts[8].documents.is_empty());
    nine.split(&[ALL]);
    nine.pass(2);
    assert!((nine.newest(8).body().retired).contains_key(&testing::entry(1).id()));
}

#[test]
fn six_that_start_before_genesis_publish_at_genesis_and_then_give_receipts() {
    let mut nine = Nine::before_genesis();
    meet(&mut nine, &ALL[..6]);
    assert_eq!(refusal(&mut nine, 1), Some(UploadError::Founding));
    nine.wait_for_document();
    assert_eq!(nine.newest(0).period(), Period(1));
    assert!(is_in_first_document(&nine, 0));
    assert_eq!(refusal(&mut nine, 2), None);
}

/// Otherwise the questions would go on, and take thin links from the first round.
#[test]
fn a_stamp_that_was_held_back_until_genesis_needs_no_more_answers() {
    let mut nine = Nine::before_genesis();
    meet(&mut nine, ALL);
    nine.lose(|_, _, message| matches!(message, Message::AskBacking(_)));
    // Its origin's next repeat, which would be stamped at once, comes 2.5 s after genesis.
    nine.wait_until(GENESIS - millis(3500));
    let ticket = nine.post(3, &retirement(&nine, 1));
    nine.wait_until(GENESIS - millis(100));
    assert!(!nine.replies.contains_key(&ticket));
    nine.wait_until(GENESIS + millis(500));
    assert!(nine.replies.get(&ticket).is_some_and(Result::is_ok));
}

/// So many founders meet before genesis and are sent an upload. Then some of the [`OTHERS`] start on new hosts, still
/// before genesis, and those six publish. Returns whether the upload got a receipt.
fn replace_before_genesis(up: usize, new: usize) -> (Nine, bool) {
    let mut nine = Nine::before_genesis();
    meet(&mut nine, &ALL[..up]);
    let has_receipt = refusal(&mut nine, 1).is_none();
    if new == OTHERS.len() {
        // A whole quorum then remembers nothing.
        nine.excuse(&[Check::ReceiptHonoured]);
    }
    nine.split(&[OTHERS]);
    (OTHERS[..new].iter()).for_each(|host| start_on_a_new_host(&mut nine, *host));
    nine.wait_for_document();
    assert_eq!(nine.newest(8).period(), Period(1));
    (nine, has_receipt)
}

#[test]
fn five_founders_on_new_hosts_before_genesis_break_no_receipt() {
    for (up, new) in [(7, 4), (8, 5), (9, 4), (9, 5)] {
        let (nine, has_receipt) = replace_before_genesis(up, new);
        assert!(!has_receipt || is_in_first_document(&nine, 8), "{up}");
        assert_eq!(has_receipt, up == 9);
    }
}

/// A proven limit: these six see just what six founders see while three are down, and those must publish.
#[test]
#[should_panic(expected = "it lacks the upload")]
fn six_founders_on_new_hosts_before_genesis_break_no_receipt() {
    let (mut nine, has_receipt) = replace_before_genesis(9, 6);
    assert!(has_receipt);
    nine.split(&[ALL]);
    nine.pass(2);
    let retired = nine.newest(8).body().retired.clone();
    assert!(retired.contains_key(&testing::entry(1).id()), "it is lost");
    assert!(is_in_first_document(&nine, 8), "it lacks the upload");
}

#[test]
#[ignore = "long"]
fn late_founders_need_no_order_if_all_nine_are_up_and_otherwise_six_orders() {
    for (up, told, publishes) in [(9, 0, true), (8, 0, false), (8, 5, false), (6, 6, true)] {
        let mut nine = late();
        (0..told).for_each(|host| nine.give(host, Input::Found));
        nine.split(&[&ALL[..up]]);
        nine.pass(2);
        assert_eq!(has_published(&nine), publishes, "{told} of {up}");
    }
}

#[test]
fn founders_that_start_after_genesis_publish_beside_a_dead_fallback() {
    let mut nine = late();
    nine.wait(RESEND);
    nine.are_fallbacks_silent = true;
    (0..9).for_each(|host| start_on_a_new_host(&mut nine, host));
    nine.split(&[ALL]);
    nine.pass(3);
    assert!(!has_published(&nine), "they may all have lost their hosts");
    (0..6).for_each(|host| nine.give(host, Input::Found));
    nine.pass(2);
    assert!(nine.hosts.iter().all(|it| !it.documents.is_empty()));
}

#[test]
fn neither_order_is_in_the_folders_for_a_later_run() {
    for mut nine in [told_to_found(), Nine::before_genesis()] {
        nine.pass(2);
        (0..9).for_each(|host| nine.restart(host));
        nine.split(&[&ALL[..6]]);
        nine.pass(2);
        assert!(!has_published(&nine));
        (0..6).for_each(|host| nine.give(host, Input::Found));
        nine.pass(2);
        assert!(has_published(&nine));
    }
}

#[test]
fn an_order_makes_no_founder_of_a_host_whose_marker_shows_that_it_has_run() {
    let mut nine = told_to_found();
    meet(&mut nine, &ALL[..6]);
    assert_eq!(refusal(&mut nine, 1), None);
    nine.split(&[OTHERS]);
    for host in 0..3 {
        nine.wipe(host);
        nine.give(host, Input::Found);
    }
    nine.pass(2);
    assert!(!has_published(&nine));
}

#[test]
fn an_upgrade_with_three_down_for_longer_than_the_archive_reaches_costs_no_receipt() {
    let mut nine = told_to_found();
    meet(&mut nine, ALL);
    nine.wait_for_document();
    (6..9).for_each(|host| nine.stop(host));
    nine.split(&[&ALL[..6]]);
    nine.pass(3);
    for host in 0..6 {
        of_0_3(&mut nine.hosts[host].stored);
        (nine.hosts[host].documents).retain(|it| it.body().voters.len() == 6);
        nine.restart(host);
    }
    nine.wait(millis(5000));
    assert_eq!(refusal(&mut nine, 2), None);
}

#[test]
fn a_clock_that_is_slow_enough_to_be_before_genesis_makes_no_founder() {
    let mut rig = Rig::stopped(1, |_| {});
    (rig.newest, rig.clock_ahead_ms) = (None, -30_000);
    rig.restart();
    rig.wait(2 * PERIOD);
    assert_eq!(count!(rig.events(), Event::Lost(Loss::Late)), 1);
}
