//! A seat that has lost its disk, or has changed hands, learns from its peers when each relay signed what is listed.

use lanternway_format::{Height, Timestamp};
use lanternway_protocol::message::{ChoicePage, ChoicesWanted};

use super::*;
use crate::renewals::{certified, renews};

/// It has recovered from a lost disk, and no peer has given its dates. Returns an upload from before that too.
fn awaiting_dates() -> (Rig, SignedDescriptor) {
    let mut rig = Rig::with(|body| list(body, [1]));
    let old = rig.revision(1, 5);
    rig.wait(secs(1));
    rig.script(1..=8, |peer| peer.gives_dates = false);
    rig.restart_without(&[StoragePlace::Disk, StoragePlace::Journal]);
    rig.wait(RESEND);
    (rig, old)
}

fn wanted(rig: &Rig, seat: u8) -> ChoicesWanted {
    find!(rig.sent(seat).into_iter().rev(), Message::AskChoices(it) => it).unwrap()
}

fn last_page(
    wanted: ChoicesWanted,
    is_whole: bool,
    choices: &[(Timestamp, &SignedDescriptor)],
) -> Message {
    Message::Choices(ChoicePage {
        wanted,
        choices: choices
            .iter()
            .map(|it| (it.0, Height(u64::MAX), it.1.bytes().clone()))
            .collect(),
        next: None,
        is_whole,
    })
}

fn answer(rig: &mut Rig, seats: impl IntoIterator<Item = u8>, is_whole: bool) {
    for seat in seats {
        rig.hear(seat, last_page(wanted(rig, seat), is_whole, &[]))
            .unwrap();
    }
}

#[test]
fn only_what_was_signed_before_the_recovery_waits_for_six_peers_dates_also_after_a_restart() {
    let (mut rig, old) = awaiting_dates();
    rig.restart_without(&[]);
    rig.wait(RESEND);
    answer(&mut rig, 1..=5, true);
    let sixth = last_page(wanted(&rig, 6), true, &[]);
    assert!(!rig.accepts(&old));
    rig.hear(6, sixth).unwrap();
    assert!(rig.accepts(&old));

    let (mut rig, _) = awaiting_dates();
    assert!(rig.accepts(&rig.revision(1, 5)));
}

#[test]
fn a_peer_that_lacks_dates_itself_counts_once_it_has_them_or_all_have_answered() {
    for (seat, is_whole) in [(6, true), (8, false)] {
        let (mut rig, old) = awaiting_dates();
        answer(&mut rig, 1..=5, true);
        answer(&mut rig, 6..=7, false);
        rig.wait(4 * RESEND);
        assert!(wanted(&rig, 6).needs_all);
        let last = last_page(wanted(&rig, seat), is_whole, &[]);
        assert!(!rig.accepts(&old));
        rig.hear(seat, last).unwrap();
        assert!(rig.accepts(&old));
    }
}

#[test]
fn one_that_awaits_dates_says_so_and_is_silent_to_a_peer_that_needs_all() {
    for (needs_all, said) in [(false, Some(false)), (true, None)] {
        let (mut rig, _) = awaiting_dates();
        let question = ChoicesWanted {
            needs_all,
            ..wanted(&rig, 1)
        };
        rig.hear(1, Message::AskChoices(question)).unwrap();
        assert_eq!(
            find!(rig.sent(1), Message::Choices(it) => it.is_whole),
            said
        );
    }
}

#[test]
fn an_answer_to_an_earlier_recovery_does_not_count() {
    let (mut rig, old) = awaiting_dates();
    answer(&mut rig, 1..=5, true);
    let mut earlier = wanted(&rig, 6);
    earlier.question.asked = old.descriptor().published;
    rig.hear(6, last_page(earlier, true, &[])).unwrap();
    assert!(!rig.accepts(&old));
}

#[test]
fn its_operator_can_have_it_go_on_without_the_dates() {
    let (mut rig, old) = awaiting_dates();
    rig.give(Input::GoOnWithoutPeers).unwrap();
    assert!(rig.accepts(&old));
}

#[test]
fn a_date_counts_only_as_far_as_its_relay_has_signed_it_for_what_is_listed() {
    for (revision, signer, signed_after_s, bars) in [
        (1, "relay", 1, true),
        (1, "relay", 0, false),
        (1, "relay", 3 * 3600, false),
        (1, "liar", 1, false),
        (2, "relay", 1, false),
    ] {
        let (mut rig, old) = awaiting_dates();
        let mut told = rig.revision(1, revision).descriptor().clone();
        let now = std::mem::replace(
            &mut told.published,
            old.descriptor().published + secs(signed_after_s),
        );
        let told = told.sign(&rig.net.network, &testing::key(signer, 1));
        _ = rig.hear(1, last_page(wanted(&rig, 1), true, &[(now, &told)]));
        answer(&mut rig, 2..=6, true);
        assert_eq!(rig.accepts(&old), !bars);
    }
}

#[test]
fn a_newcomer_gets_every_page_and_shows_the_date_that_an_upload_must_reach() {
    let mut nine = Nine::with(|body| list(body, 0..150));
    let refused = Vec::from_iter((0..150).map(|it| descriptor(&nine, it, |it| it.revision = 5)));
    nine.wait(secs(1));
    let (chosen, signed_by) = (
        Vec::from_iter((0..150).map(|it| descriptor(&nine, it, |_| {}))),
        nine.time(),
    );
    for upload in &chosen {
        nine.post(1, upload);
    }
    nine.wait(secs(10));
    let newcomer = announce_a_newcomer(&mut nine);
    nine.pass(4);
    for (refused, chosen) in refused.iter().zip(&chosen) {
        let (known, proof) = (1, Some(chosen.bytes().clone()));
        let refusal = Err(UploadError::Predates {
            known,
            signed_by,
            proof,
        });
        assert_eq!(nine.upload_to(&[newcomer], refused), [refusal]);
    }
    let mut next = refused[0].descriptor().clone();
    next.published = signed_by;
    let next = next.sign(&nine.net.network, &testing::key("relay", 0));
    assert!(nine.upload_to(&[newcomer], &next)[0].is_ok());
}

/// Seats 1 to 3 never see the restatement, and seat 0 forgets it.
#[test]
fn liars_certify_no_earlier_choice_by_gathering_a_restatements_acceptances_around_a_loss() {
    let mut nine = after_a_document();
    let refused = descriptor(&nine, 0, |it| it.revision = 5);
    nine.wait(secs(1));
    let chosen = batch_of_a_liar(&nine, &descriptor(&nine, 0, |_| {}));
    offer(&mut nine, &[0], &chosen);
    lose_disk(&mut nine, 0, ALL);
    offer(&mut nine, &[4, 5, 6], &chosen);
    nine.pass(7);
    let refused = batch_of_a_liar(&nine, &refused);
    offer(&mut nine, &ALL[..7], &refused);
    assert!(
        !(is_certified(&nine, &chosen) && is_certified(&nine, &refused)),
        "both are certified"
    );
}

#[test]
fn a_restatement_gets_its_receipt_after_a_loss() {
    let mut nine = after_a_document();
    lose_disk(&mut nine, 0, ALL);
    let same = descriptor(&nine, 0, |_| {});
    assert!(gets_receipt(&mut nine, NEAR, &same));
}

/// A proven limit: a right clock would have signed the same bytes before a choice that only the silent three remember.
#[test]
#[should_panic(expected = "it waits")]
fn a_slow_relay_gets_a_receipt_from_the_last_six_though_one_awaits_dates() {
    let (mut rig, _) = awaiting_dates();
    answer(&mut rig, 1..=5, true);
    let slow = rig.descriptor(1, |it| {
        (it.profile.revision, it.published) = (2, it.published - secs(600))
    });
    assert!(rig.upload(&slow).is_ok(), "it waits");
}

#[test]
fn it_seconds_a_restatement_for_as_long_as_peers_accept_its_batch() {
    for (documents, seconded) in [(3, 1), (4, 0)] {
        let [mut rig, mut peer] = [(); 2].map(|()| Rig::with(|body| list(body, [1])));
        let (batch, question) = holding_back(&mut rig);
        peer.offer(&batch).unwrap();
        peer.pass(documents);
        peer.hear(3, question).unwrap();
        assert_eq!(
            find!(peer.sent(3), Message::Taken { mask, .. } => mask & 1),
            Some(seconded)
        );
    }
}

/// Whether it renews revision 2, once seat 1 has said that a revision 1 of the same date came at this height.
fn renews_after_word_of(height: u64) -> bool {
    let mut rig = Rig::with(|body| list(body, [1]));
    let (listed, late) = (rig.relay(1), certified(&rig, rig.revision(1, 2)));
    rig.pass(6);
    rig.script(1..=8, |peer| peer.gives_dates = false);
    rig.restart_without(&[StoragePlace::Disk, StoragePlace::Journal]);
    rig.wait(RESEND);
    let told = [(listed.descriptor().published, &listed)];
    let mut page = last_page(wanted(&rig, 1), true, &told);
    find!([&mut page], Message::Choices(it) => it.choices[0].1 = Height(height)).unwrap();
    rig.hear(1, page).unwrap();
    answer(&mut rig, 2..=6, true);
    rig.pass(7);
    renews(&mut rig, &late)
}

#[test]
fn a_date_that_is_handed_on_keeps_the_height_at_which_it_came() {
    assert_eq!([START, START + 6].map(renews_after_word_of), [true, false]);
}

/// A proven limit: the only honest acceptor in reach would say the same of a later upload that has a receipt.
#[test]
#[should_panic(expected = "it is barred")]
fn a_late_upload_with_its_predecessors_date_is_renewed_though_a_liar_says_that_this_came_later() {
    assert!(renews_after_word_of(u64::MAX), "it is barred");
}
