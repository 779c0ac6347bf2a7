//! The other places where a holder gives up an upload or its certificate.

use lanternway_format::{PublicKey, admission::MAX_DATE_ERROR, limits::MAX_RETIRED};

use super::*;
use crate::rig::digest;

const DROPPED: u32 = Entry::IDLE_DOCUMENTS as u32 + 3;

/// Whether it could get a holder's upload listed, or stamped by another.
fn is_a_holders_post(from: usize, message: &Message) -> bool {
    is_a_holders_vote(from, message)
        || is_unknown_to_0_4(message)
        || matches!(message, Message::Hold(_))
}

#[track_caller]
fn leave_and_be_dropped(nine: &mut Nine, relay: u32, revision: u32, watchers: &[usize]) {
    nine.receipt(1, &farewell(nine, relay, revision)).unwrap();
    for _ in 0..DROPPED {
        nine.pass(1);
        show(nine, 1, watchers);
    }
    assert!(
        nine.newest(1)
            .body()
            .find(testing::entry(relay).id())
            .is_none()
    );
}

/// A liar's vote lists the first retirement a document before the second. So only the first is final when both
/// are undone. The holders then lose their disks in turn.
fn undone_beside_an_open_upload(share_a_batch: bool) {
    let mut nine = nine();
    let uploads = [0, 1].map(|relay| retirement(&nine, relay));
    forget(&mut nine, |nine| {
        nine.lose(|_, _, it| matches!(it, Message::Hold(_)));
        assert_eq!(nine.receipt(7, &uploads[0]), None);
        nine.wait_for_document();
        assert!(is_retired(nine, 4, 0));
        nine.lose(|_, _, _| false);
        let tickets = uploads.each_ref().map(|upload| {
            if !share_a_batch {
                nine.wait(secs(1));
            }
            nine.post(8, upload)
        });
        nine.wait_for_document();
        let [first, second] = tickets.map(|it| nine.replies[&it].clone().unwrap().batch);
        assert_eq!(first == second, share_a_batch);
    });
    nine.pass(1);
    nine.lose(|from, _, it| is_a_holders_post(from, it));
    nine.wait(PERIOD / 3);
    nine.split(&[WITH_LIARS]);
    nine.wait_for_document();
    HOLDERS
        .into_iter()
        .for_each(|it| replace_disk(&mut nine, it));
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
fn an_upload_that_shares_a_certificate_is_handed_on() {
    undone_beside_an_open_upload(true);
}

#[test]
#[ignore = "long"]
fn control_each_upload_has_its_own_certificate() {
    undone_beside_an_open_upload(false);
}

/// So many documents lack the uploads, and a hidden one lists them. The holders lose their disks in turn before it is
/// passed over, and meanwhile no document reaches the others.
fn lost_disks_under_a_hidden_document(missed: u64) {
    let (mut nine, uploads) = forgotten_after(0);
    wait_until_holders_lack(&mut nine, missed);
    show(&mut nine, 1, &[7]);
    let parent = nine.newest(1).id();
    nine.hide_losses(7);
    nine.lose(|from, to, it| {
        let is_document = matches!(it, Message::Published { .. } | Message::Body { .. });
        (4..8).contains(&from) && !(4..8).contains(&to) && (is_signature(it) || is_document)
            || matches!(it, Message::Hold(_))
    });
    let hidden = complete_in_private(&mut nine, &uploads);
    nine.split(&[HONEST]);
    for holder in HOLDERS {
        nine.wipe(holder);
        nine.wait(secs(16));
        assert_eq!(nine.hosts[holder].awaited, None);
    }
    assert_eq!(nine.newest(1).id(), parent);
    pass_over(&mut nine, &hidden);
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
#[ignore = "long"]
fn an_old_upload_is_handed_on_until_final() {
    lost_disks_under_a_hidden_document(3);
}

#[test]
fn control_the_upload_is_one_document_younger() {
    lost_disks_under_a_hidden_document(2);
}

/// The holders' chain is undone by one in which a liar has revoked its key. They then lose their disks in turn.
fn undone_by_a_chain_with_a_revocation(is_certified_again: bool) {
    let mut nine = nine();
    let uploads = forget(&mut nine, |nine| {
        let uploads = acknowledged(nine, retirement(nine, 1));
        nine.pass(6);
        if is_certified_again {
            acknowledged(nine, uploads[0].clone());
        }
        nine.pass(1);
        uploads
    });
    revoke_first_key(&mut nine, 10, 8);
    nine.pass(EXPIRED);
    nine.lose(|_, _, it| is_unknown_to_0_4(it));
    nine.split(&[WITH_LIARS]);
    nine.wait_for_document();
    HOLDERS
        .into_iter()
        .for_each(|it| replace_disk(&mut nine, it));
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
#[ignore = "long"]
fn a_revoked_certificate_replaces_no_good_one() {
    undone_by_a_chain_with_a_revocation(true);
}

#[test]
#[ignore = "long"]
fn control_there_is_no_second_certificate() {
    undone_by_a_chain_with_a_revocation(false);
}

/// The relay's clock is nearly two hours behind, and it stops answering. The holders return for one period, in which
/// their votes and certificates are lost. They are back for good 21 documents after the receipt.
fn unreachable_after_a_renewal(is_renewed: bool) -> (Nine, [SignedDescriptor; 1]) {
    let mut nine = nine();
    let uploads = forget(&mut nine, |nine| {
        let upload = crate::rig::first_upload(2, nine.time() - MAX_DATE_ERROR + PERIOD);
        acknowledged(
            nine,
            upload.sign(&nine.net.network, &testing::key("relay", 2)),
        )
    });
    nine.are_relays_up = Some(false);
    nine.pass(7);
    nine.lose(move |from, _, it| {
        is_a_holders_post(from, it) && !(is_renewed && is_unknown_to_0_4(it))
    });
    nine.split(&[WITH_LIARS]);
    nine.wait(PERIOD / 2);
    nine.split(&[OTHERS]);
    nine.pass(EXPIRED);
    (nine, uploads)
}

#[test]
#[ignore = "long"]
fn a_renewal_keeps_the_exemption_from_probes() {
    let (mut nine, uploads) = unreachable_after_a_renewal(true);
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
fn control_there_is_no_earlier_renewal() {
    let (mut nine, uploads) = unreachable_after_a_renewal(false);
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
#[ignore = "long"]
fn control_the_renewed_relay_answers_again() {
    let (mut nine, uploads) = unreachable_after_a_renewal(true);
    nine.split(&[HONEST]);
    nine.pass(EXPIRED);
    nine.are_relays_up = Some(true);
    assert_listed_after_repair(&mut nine, &uploads);
}

/// The annex is full. A listed relay's retirement is late, and its entry is dropped.
fn retired_beside_a_full_annex(watchers: &[usize]) {
    let mut nine = Nine::with(|body| {
        in_production(body);
        let keys = (0..MAX_RETIRED).map(|it| (PublicKey(digest(it).0).id(), 0));
        body.retired = keys.collect();
    });
    nine.wait_for_document();
    let uploads = forget(&mut nine, |nine| acknowledged(nine, retirement(nine, 1)));
    nine.pass(1);
    leave_and_be_dropped(&mut nine, 1, 2, watchers);
    assert_eq!(nine.newest(1).body().retired.len(), MAX_RETIRED);
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
#[ignore = "long"]
fn a_full_annex_loses_no_listed_keys_retirement() {
    retired_beside_a_full_annex(&[]);
}

#[test]
#[ignore = "long"]
fn control_the_holders_see_the_entry_dropped() {
    retired_beside_a_full_annex(&HOLDERS);
}

/// A key that was dropped begins its revisions again, and that upload is late. So many periods on, one is voided.
fn begun_again_before_a_void_period(periods: u32) {
    let mut nine = nine_on_version_6();
    leave_and_be_dropped(&mut nine, 1, 2, &[]);
    let uploads = forget(&mut nine, |nine| {
        acknowledged(nine, descriptor(nine, 1, |_| {}))
    });
    nine.pass(periods);
    let void = nine.newest(1).period().next();
    nine.void(void, void);
    nine.pass(EXPIRED + 2);
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
#[ignore = "long"]
fn a_void_period_revives_no_old_note() {
    begun_again_before_a_void_period(1);
}

#[test]
#[ignore = "long"]
fn control_the_void_period_is_far_from_the_batch() {
    begun_again_before_a_void_period(6);
}

/// The holders have revision 5, and are away until its entry is dropped. The key then begins its revisions again,
/// and that upload is late.
fn begun_again_beside_a_stale_upload(are_holders_told_before: bool) {
    let mut nine = nine_on_version_6();
    nine.receipt(0, &descriptor(&nine, 2, |it| it.revision = 5))
        .unwrap();
    nine.split(&[&[0, 1, 2, 3, 7, 8]]);
    nine.pass(1);
    leave_and_be_dropped(&mut nine, 2, 6, &[]);
    if !are_holders_told_before {
        nine.lose(|_, _, it| is_unknown_to_0_4(it));
    }
    nine.split(&[ALL]);
    nine.pass(2);
    let uploads = forget(&mut nine, |nine| {
        // The holders accept no lower revision, so the liar has seats 1 to 3 accept it.
        nine.lose(|_, to, it| {
            is_unknown_to_0_4(it) || (1..4).contains(&to) && !matches!(it, Message::Admit(_))
        });
        nine.split(&[ALL]);
        acknowledged(nine, descriptor(nine, 2, |_| {}))
    });
    nine.lose(|_, _, _| false);
    nine.pass(EXPIRED);
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
#[ignore = "long"]
fn word_of_an_old_drop_spares_a_new_upload() {
    begun_again_beside_a_stale_upload(false);
}

#[test]
#[ignore = "long"]
fn control_word_of_the_drop_comes_before_the_new_upload() {
    begun_again_beside_a_stale_upload(true);
}

/// A holder loses its disk, and gets the uploads back. All clocks run ahead, and those periods are voided. Then all
/// keys are revoked. Nobody can renew until then.
fn recovered_beside_fast_clocks(is_on_the_fast_clock: bool) {
    let (mut nine, uploads) = forgotten_after(0);
    nine.pass(EXPIRED);
    nine.lose(|_, _, it| is_unknown_to_0_4(it));
    nine.split(&[HONEST]);
    nine.wait_for_document();
    if !is_on_the_fast_clock {
        replace_disk(&mut nine, 4);
    }
    nine.pass(1);
    let first = Period(nine.newest(1).period().0 + 200);
    nine.restart_ahead(200);
    nine.pass(2);
    if is_on_the_fast_clock {
        replace_disk(&mut nine, 4);
    }
    nine.pass(1);
    nine.void(first, nine.newest(1).period());
    nine.pass(6);
    replace_keys(&mut nine, 2);
    nine.pass(6);
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
#[ignore = "long"]
fn a_fast_clock_spoils_no_word() {
    recovered_beside_fast_clocks(true);
}

#[test]
#[ignore = "long"]
fn control_the_disk_is_lost_on_the_true_time() {
    recovered_beside_fast_clocks(false);
}
