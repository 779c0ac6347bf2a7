//! Receipts from before seven seats have had a document, when a founder can't know that it has run before.

use lanternway_format::{KeyCertificate, Period, Seat, testing};
use lanternway_protocol::{Event, Input, Message, UploadError};

use crate::{
    memory::of_0_3,
    relays::*,
    rig::{twins::Nine, *},
};

pub fn start_on_a_new_host(nine: &mut Nine, host: usize) {
    nine.hosts[host].stored.clear();
    nine.wipe(host);
}

/// So many founders are up, and no round is about to open. Returns whether they give a receipt.
fn upload_to_founders(up: usize) -> (Nine, bool) {
    let mut nine = crate::memory::nine();
    nine.split(&[]);
    nine.wait(RESEND);
    (0..9).for_each(|host| start_on_a_new_host(&mut nine, host));
    nine.split(&[&ALL[..up]]);
    nine.wait(millis(5000));
    let has_receipt = nine.receipt(3, &retirement(&nine, 1)).is_some();
    assert!(nine.hosts[3].documents.is_empty());
    (nine, has_receipt)
}

fn is_in_first_document(nine: &Nine, host: usize) -> bool {
    let retired = &nine.hosts[host].documents[0].body().retired;
    retired.contains_key(&testing::entry(1).id())
}

#[test]
fn three_founders_on_new_hosts_break_no_receipt() {
    for up in [6, 7] {
        let (mut nine, has_receipt) = upload_to_founders(up);
        nine.split(&[&[0, 1, 2, 6, 7, 8]]);
        (0..3).for_each(|host| start_on_a_new_host(&mut nine, host));
        nine.pass(2);
        assert!(
            !has_receipt || is_in_first_document(&nine, 8),
            "the first document lacks the upload"
        );
        assert_eq!(has_receipt, up == 7);
    }
}

fn refusal(nine: &mut Nine, relay: u32) -> Option<UploadError> {
    let upload = retirement(nine, relay);
    nine.upload_to(&[3], &upload).remove(0).err()
}

/// So many have made the first document, a moment ago.
fn founded_by(up: usize) -> Nine {
    let (mut nine, _) = upload_to_founders(up);
    nine.wait_for_document();
    nine
}

fn leave_six(nine: &mut Nine) {
    (6..9).for_each(|host| nine.stop(host));
    nine.split(&[&ALL[..6]]);
}

fn restart_six(nine: &mut Nine) {
    (0..6).for_each(|host| nine.restart(host));
    nine.wait(millis(5000));
}

#[test]
fn six_founders_list_uploads_and_give_receipts_once_a_seventh_has_had_a_document() {
    let mut nine = founded_by(6);
    assert!(is_in_first_document(&nine, 0));
    assert_eq!(refusal(&mut nine, 2), Some(UploadError::Founding(7)));
    nine.pass(2);
    let retired = &nine.newest(0).body().retired.clone();
    assert!(retired.contains_key(&testing::entry(2).id()));
    restart_six(&mut nine);
    assert_eq!(refusal(&mut nine, 3), Some(UploadError::Founding(7)));

    nine.split(&[&ALL[..7]]);
    nine.wait(millis(5000));
    leave_six(&mut nine);
    assert_eq!(refusal(&mut nine, 4), None);
}

#[test]
fn three_founders_on_new_hosts_beside_three_that_never_started_break_no_receipt() {
    for up in [6, 7] {
        let mut nine = founded_by(up);
        let first = nine.hosts[3].documents[0].body().period;
        leave_six(&mut nine);
        let has_receipt = refusal(&mut nine, 2).is_none();
        nine.split(&[&[0, 1, 2, 6, 7, 8]]);
        (0..3).for_each(|host| start_on_a_new_host(&mut nine, host));
        (6..9).for_each(|host| nine.restart(host));
        nine.pass(2);
        let mut bodies = nine.hosts[8].documents.iter().map(|it| it.body());
        let id = testing::entry(2).id();
        assert!(
            !has_receipt || bodies.all(|it| it.period <= first || it.retired.contains_key(&id)),
            "they found the network again without the upload"
        );
        assert_eq!(has_receipt, up == 7);
    }
}

#[test]
fn founders_that_voted_for_the_first_document_and_never_got_it_do_not_count() {
    let (mut nine, _) = upload_to_founders(9);
    nine.is_lost = |_, to, message| {
        let is_early = matches!(
            message,
            Message::Ping { .. } | Message::Pong { .. } | Message::UnreadyPong { .. }
        );
        to >= 6 && !is_early && !matches!(message, Message::Vote(_))
    };
    nine.wait_for_document();
    leave_six(&mut nine);
    assert!(nine.newest(0).body().voters.len() > 6 && nine.hosts[6].documents.is_empty());
    assert_eq!(refusal(&mut nine, 2), Some(UploadError::Founding(7)));
}

#[test]
fn a_restart_of_the_last_six_after_the_first_document_costs_no_receipt() {
    let mut nine = founded_by(9);
    leave_six(&mut nine);
    restart_six(&mut nine);
    assert_eq!(refusal(&mut nine, 2), None);
}

#[test]
fn an_upgrade_with_three_down_costs_no_receipt_if_an_old_document_shows_a_seventh() {
    for (up, expected) in [(6, Some(UploadError::Founding(7))), (7, None)] {
        let mut nine = founded_by(up);
        nine.wait_for_document();
        leave_six(&mut nine);
        nine.pass(3);
        (0..6).for_each(|host| of_0_3(&mut nine.hosts[host].stored));
        restart_six(&mut nine);
        assert_eq!(refusal(&mut nine, 2), expected);
    }
}

/// A known issue: what these six hold is just what they would if the others had only voted for the first document.
#[test]
#[should_panic(expected = "Founding(7)")]
fn an_upgrade_with_three_down_for_longer_than_the_archive_reaches_costs_no_receipt() {
    let mut nine = founded_by(9);
    nine.wait_for_document();
    leave_six(&mut nine);
    nine.pass(3);
    for host in &mut nine.hosts[..6] {
        of_0_3(&mut host.stored);
        host.documents.retain(|it| it.body().voters.len() == 6);
    }
    restart_six(&mut nine);
    assert_eq!(refusal(&mut nine, 2), None);
}

#[test]
fn a_seventh_that_was_counted_by_a_void_document_is_found_again_in_the_archive() {
    let mut nine = founded_by(7);
    nine.wait_for_document();
    leave_six(&mut nine);
    nine.pass(2);
    let last_true = nine.newest(0).period();
    nine.restart(6);
    nine.split(&[&ALL[..7]]);
    nine.restart_ahead(10);
    nine.pass(3);
    assert_eq!(nine.newest(0).body().voters.len(), 7);
    leave_six(&mut nine);
    (0..6).for_each(|host| of_0_3(&mut nine.hosts[host].stored));
    restart_six(&mut nine);
    nine.void(last_true.next(), Period(last_true.0 + 20));
    nine.pass(22);
    assert_eq!(refusal(&mut nine, 2), None);
}

#[test]
fn a_seventh_that_had_only_void_documents_does_not_count() {
    let mut nine = founded_by(6);
    let last_true = nine.newest(0).period();
    nine.restart_ahead(10);
    nine.pass(2);
    nine.split(&[&ALL[..7]]);
    nine.pass(2);
    leave_six(&mut nine);
    assert_eq!(refusal(&mut nine, 2), None);
    nine.void(last_true.next(), Period(last_true.0 + 20));
    nine.pass(22);
    assert_eq!(refusal(&mut nine, 3), Some(UploadError::Founding(7)));
}

/// An authority whose only document has the votes of the first six, and keys that begin in this period.
fn with_six_voters(keys_from: u64) -> Rig {
    let mut rig = Rig::stopped(START, |_| {});
    let mut body = (**rig.newest().body()).clone();
    body.voters = (0..6).map(Seat).collect();
    let from = rig.schedule().valid_after(Period(keys_from));
    let (key, identity) = (body.keys[6].certificate.key, &rig.net.identities[6]);
    body.keys[6].certificate = KeyCertificate::issue(identity, key, 1, 0, from..from + 99 * PERIOD);
    rig.newest = Some(rig.net.sign(body));
    rig.script(6..=8, |peer| peer.stamps = false);
    rig.started()
}

fn gives_receipt(mut rig: Rig) -> bool {
    let ticket = rig.post([&rig.relay(1)])[0];
    rig.wait(millis(10_000));
    rig.replies[&ticket].is_ok()
}

#[test]
fn a_listed_key_that_began_after_the_first_document_shows_a_seventh() {
    assert_eq!(
        [1, 2].map(with_six_voters).map(gives_receipt),
        [false, true]
    );
}

#[test]
fn it_takes_the_word_of_three_peers_that_seven_have_had_a_document_and_not_that_of_two() {
    let has_receipt = |peers: u8| {
        let mut rig = with_six_voters(1);
        for seat in 1..=peers {
            let (period, is_founded) = (Period(START), true);
            (rig.hear(seat, Message::HasDocument { period, is_founded })).unwrap();
        }
        gives_receipt(rig)
    };
    assert_eq!([2, 3].map(has_receipt), [false, true]);
}

#[test]
fn its_operator_is_told_when_receipts_wait_for_a_seventh_and_when_that_ends() {
    let mut rig = with_six_voters(1);
    rig.wait(millis(1000));
    let (period, is_founded) = (Period(START), false);
    (rig.hear(6, Message::HasDocument { period, is_founded })).unwrap();
    rig.wait(millis(1000));
    let told = rig.events().filter_map(|event| match event {
        Event::Founding(holders) => Some(*holders),
        _ => None,
    });
    assert_eq!(Vec::from_iter(told), [Some(7), None]);
}

#[test]
fn one_that_never_met_the_seventh_learns_of_it_from_its_peers() {
    let mut nine = founded_by(6);
    nine.split(&[&[1, 2, 3, 4, 5, 6]]);
    nine.wait(millis(5000));
    leave_six(&mut nine);
    assert_eq!(refusal(&mut nine, 2), None);
}

/// A known issue: these six can't tell that the other three have ever started.
#[test]
#[should_panic(expected = "lacks the upload")]
fn four_founders_on_new_hosts_break_no_receipt() {
    let (mut nine, has_receipt) = upload_to_founders(7);
    assert!(has_receipt);
    nine.split(&[&[0, 1, 2, 6, 7, 8]]);
    for host in [0, 1, 2, 6] {
        start_on_a_new_host(&mut nine, host);
    }
    nine.pass(2);
    assert!(is_in_first_document(&nine, 8), "it lacks the upload");
}

/// See "Late founders beside a dead fallback" in docs/promises.md.
#[test]
#[should_panic(expected = "they waited for the fallback")]
fn founders_that_start_after_genesis_publish_beside_a_dead_fallback() {
    let mut nine = crate::memory::nine();
    nine.split(&[]);
    nine.wait(RESEND);
    nine.are_fallbacks_silent = true;
    (0..9).for_each(|host| start_on_a_new_host(&mut nine, host));
    nine.split(&[ALL]);
    nine.pass(3);
    let has_published = |nine: &Nine| nine.hosts.iter().any(|it| !it.documents.is_empty());
    let went_on = has_published(&nine);
    (0..9).for_each(|host| nine.give(host, Input::FallbacksChecked));
    nine.pass(2);
    assert!(has_published(&nine), "something else holds them up");
    assert!(went_on, "they waited for the fallback");
}
