//! Once an upload has a receipt, no other descriptor of its revision is listed, though acceptors lose disks or seats.

use std::ops::RangeInclusive;

use lanternway_format::{Epoch, Handover, Seat, SignedDescriptor, Standing, testing};
use lanternway_protocol::{
    Action, Event, Input, Message, PeerVersion, StoragePlace, UploadError,
    message::{Accepted, Authorship, Batch},
};

use crate::{
    founders::start_on_a_new_host,
    relays::*,
    rig::{twins::Nine, *},
    rounds::secs,
};

mod earlier_choices;
mod recollection;

/// Seats 7 and 8 lie. With seat 0, they make a quorum beside seats 1 to 3, and another beside seats 4 to 6.
const NEAR: &[usize] = &[0, 1, 2, 3, 7, 8];

/// A change and a farewell of one revision. The merge prefers the change.
fn twins(nine: &Nine) -> [SignedDescriptor; 2] {
    let farewell = descriptor(nine, 0, |it| {
        (it.revision, it.standing) = (2, Standing::Leaving)
    });
    let change = |number| {
        let nickname = format!("changed{number}").parse().unwrap();
        descriptor(nine, 0, |it| (it.revision, it.nickname) = (2, nickname))
    };
    let change = (0..999)
        .map(change)
        .find(|it| it.digest() < farewell.digest());
    [change.unwrap(), farewell]
}

fn batch_of_a_liar(nine: &Nine, upload: &SignedDescriptor) -> Batch {
    let (mut batch, newest) = (
        Rig::new().batch(std::slice::from_ref(upload)),
        nine.newest(4),
    );
    (batch.header.period, batch.header.height) = (newest.period().next(), newest.body().height);
    batch.header.origin = Seat(7);
    batch
}

fn send_as_liar(nine: &mut Nine, hosts: &[usize], message: &Message) {
    for host in hosts {
        let (from, bytes) = (nine.hosts[7].signer.identity, message.encode());
        nine.give(*host, Input::Message { from, bytes });
    }
    nine.wait(RESEND);
}

fn offer(nine: &mut Nine, hosts: &[usize], batch: &Batch) {
    send_as_liar(nine, hosts, &Message::Admit(batch.clone()));
}

/// Whether the liars have the four honest acceptances that they need for a certificate.
fn is_certified(nine: &Nine, batch: &Batch) -> bool {
    count!(&nine.hosts, host if host.accepted.contains(&batch.header.digest())) >= 4
}

#[track_caller]
fn lose_disk(nine: &mut Nine, host: usize, helpers: &[usize]) {
    nine.split(&[&[&[host], helpers].concat()]);
    nine.wipe(host);
    nine.wait(secs(12));
    assert_eq!(nine.hosts[host].awaited, None);
}

fn gets_receipt(nine: &mut Nine, side: &[usize], upload: &SignedDescriptor) -> bool {
    nine.split(&[side]);
    nine.upload_to(&[1], upload)[0].is_ok()
}

#[test]
fn three_acceptors_that_lose_their_disks_in_turn_still_refuse_a_twin() {
    let mut nine = after_a_document();
    let [change, farewell] = twins(&nine);
    nine.split(&[&ALL[..6]]);
    nine.is_lost = |from, _, it| from == 0 && !matches!(it, Message::Admit(_));
    assert_eq!(nine.receipt(0, &change), None);
    for host in 1..=3 {
        lose_disk(&mut nine, host, &ALL[1..]);
    }
    assert_eq!(nine.receipt(6, &farewell), None);
    let refusal = Err(UploadError::Revision { known: 2 });
    assert_eq!(nine.upload_to(&[1], &farewell), [refusal]);
    let next = descriptor(&nine, 0, |it| it.revision = 3);
    assert!(nine.receipt(6, &next).is_some());
}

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

#[test]
fn a_backup_that_lacks_only_an_acceptance_or_word_of_a_loss_is_noticed() {
    for reboots in [false, true] {
        assert!(!misses(reboots, |rig| rig.wait(RESEND)));
        assert!(misses(reboots, |rig| assert!(
            rig.accepts(&rig.revision(1, 2))
        )));
        assert!(misses(reboots, |rig| assert!(rig.accepts(&rig.relay(1)))));
        assert!(misses(reboots, |rig| assert!(rig.accepts(&rig.relay(2)))));
        assert!(misses(reboots, answer_a_lost_peer));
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

#[test]
fn an_acceptance_leaves_only_after_the_marker_that_counts_it() {
    for relay in [1, 2] {
        let mut rig = Rig::with(|body| list(body, [1]));
        assert!(rig.accepts(&rig.revision(relay, 2)));
        let is_marker = |it: &Action| {
            matches!(
                it,
                Action::Store {
                    place: StoragePlace::Keys,
                    ..
                }
            )
        };
        rig.actions
            .truncate(rig.actions.iter().position(is_marker).unwrap());
        assert_eq!(count!(rig.sent(1), Message::Accept { .. }), 0);
    }
}

#[test]
fn a_certificate_that_liars_keep_bars_a_twin_after_a_lost_disk_and_a_restart() {
    let mut nine = after_a_document();
    let [change, farewell] = twins(&nine);
    let batch = batch_of_a_liar(&nine, &change);
    offer(&mut nine, &[0, 4, 5, 6], &batch);
    assert!(is_certified(&nine, &batch));
    nine.restart(4);
    nine.wait(secs(2));
    lose_disk(&mut nine, 0, &[1, 2, 3, 4, 7, 8]);
    nine.split(&[NEAR]);
    nine.restart(0);
    nine.wait(secs(2));
    assert!(!gets_receipt(&mut nine, NEAR, &farewell));
}

#[test]
fn it_does_so_once_all_its_honest_acceptors_have_lost_their_disks() {
    let mut nine = after_a_document();
    let [change, farewell] = twins(&nine);
    let batch = batch_of_a_liar(&nine, &change);
    offer(&mut nine, &[0, 4, 5, 6], &batch);
    for (host, helper) in [(0, 4), (4, 0), (5, 4), (6, 5), (0, 6)] {
        lose_disk(&mut nine, host, &[1, 2, 3, helper, 7, 8]);
    }
    assert!(!gets_receipt(&mut nine, NEAR, &farewell));
}

#[test]
fn it_does_so_though_the_twin_is_handed_on_too_and_a_higher_revision_hides_it() {
    for is_hidden in [false, true] {
        for (kept, other) in [(0, 1), (1, 0)] {
            let mut nine = after_a_document();
            let (twins, higher) = (twins(&nine), descriptor(&nine, 0, |it| it.revision = 3));
            let batches =
                [&twins[kept], &twins[other], &higher].map(|it| batch_of_a_liar(&nine, it));
            offer(&mut nine, &[0, 4, 5, 6], &batches[0]);
            offer(&mut nine, &[1], &batches[1]);
            offer(&mut nine, &[4][..is_hidden.into()], &batches[2]);
            lose_disk(&mut nine, 0, &[1, 2, 3, 4, 7, 8]);
            assert!(!gets_receipt(&mut nine, NEAR, &twins[other]));
        }
    }
}

/// All accept more than comes with a catch-up, and nobody can hand that on yet.
fn pile_up_acceptances(nine: &mut Nine) {
    nine.is_lost = |_, _, it| matches!(it, Message::Accept { .. } | Message::AllAccepted { .. });
    for relay in 1..150 {
        nine.post(7, &descriptor(nine, relay << 16, |_| {}));
    }
    nine.wait(secs(10));
}

#[test]
fn four_that_await_each_others_acceptances_go_on_once_all_have_answered() {
    let mut nine = after_a_document();
    pile_up_acceptances(&mut nine);
    for host in 0..4 {
        lose_disk(&mut nine, host, ALL);
    }
    nine.is_lost = |_, _, _| false;
    for (side, revision, goes_on) in [(&ALL[..8], 2, false), (ALL, 3, true)] {
        nine.split(&[side]);
        nine.pass(1);
        let next = descriptor(&nine, 0, |it| it.revision = revision);
        assert_eq!(gets_receipt(&mut nine, side, &next), goes_on);
    }
}

#[test]
fn one_that_awaits_acceptances_says_so_until_a_sixth_gives_them_or_its_operator_gives_up() {
    for gives_up in [false, true] {
        let mut nine = after_a_document();
        pile_up_acceptances(&mut nine);
        lose_disk(&mut nine, 0, &ALL[..7]);
        assert_eq!(nine.hosts[0].inherits_from, 8);
        nine.split(&[&ALL[..6]]);
        nine.is_lost = |_, _, _| false;
        nine.restart(0);
        nine.pass(1);
        assert_eq!(nine.hosts[0].inherits_from, 3);
        match gives_up {
            true => nine.give(0, Input::GoOnWithoutPeers),
            false => nine.split(&[&ALL[..7]]),
        }
        nine.pass(1);
        assert_eq!(nine.hosts[0].inherits_from, 0);
        let next = descriptor(&nine, 0, |it| it.revision = 2);
        assert!(gets_receipt(&mut nine, &ALL[..6], &next));
    }
}

#[test]
fn an_upload_that_found_no_quorum_gets_its_receipt_after_its_acceptors_lost_their_disks() {
    let mut nine = after_a_document();
    let [earlier, upload] =
        [2, 3].map(|revision| descriptor(&nine, 0, |it| it.revision = revision));
    nine.is_lost = |_, _, it| matches!(it, Message::Accept { .. });
    assert_eq!([&earlier, &upload].map(|it| nine.receipt(0, it)), [None; 2]);
    nine.is_lost = |_, _, _| false;
    for host in 0..4 {
        lose_disk(&mut nine, host, ALL);
    }
    assert!(gets_receipt(&mut nine, NEAR, &upload));
}

#[test]
fn one_that_has_much_to_inherit_votes_first_and_accepts_once_any_six_have_given_it() {
    let mut nine = after_a_document();
    let [change, farewell] = twins(&nine);
    let batch = batch_of_a_liar(&nine, &change);
    offer(&mut nine, &[0, 4, 5, 6], &batch);
    pile_up_acceptances(&mut nine);
    lose_disk(&mut nine, 0, &[1, 2, 3, 4, 7, 8]);
    nine.restart(0);
    nine.is_lost = |from, _, it| from > 6 && matches!(it, Message::AllAccepted { .. });
    assert!(crate::memory::publish(&mut nine, NEAR));
    assert!(!gets_receipt(&mut nine, NEAR, &farewell));
    nine.split(&[ALL]);
    nine.pass(1);
    assert!(!gets_receipt(&mut nine, NEAR, &farewell));
    let next = descriptor(&nine, 0, |it| it.revision = 3);
    assert!(gets_receipt(&mut nine, NEAR, &next));
}

#[test]
fn a_forgotten_acceptance_that_a_liar_keeps_makes_no_certificate_after_the_recovery() {
    let mut nine = after_a_document();
    let [change, farewell] = twins(&nine);
    let batch = batch_of_a_liar(&nine, &change);
    offer(&mut nine, &[0], &batch);
    lose_disk(&mut nine, 0, &[1, 2, 3, 4, 7, 8]);
    assert!(gets_receipt(&mut nine, NEAR, &farewell));
    // The liars' other faces back the change, and the far three hear nothing of the farewell.
    let [seven, eight] = [7, 8].map(|seat| nine.twin(seat, &nine.newest(4)));
    nine.is_lost = |_, to, it| !NEAR.contains(&to) && matches!(it, Message::Certificate(_));
    nine.split(&[&[0, 1, 2, 3, 4, 5, 6, seven, eight]]);
    for _ in 0..3 {
        offer(&mut nine, &[0, 1, 2, 3, 4, 5, 6, eight], &batch);
    }
    assert!(!is_certified(&nine, &batch));
    assert!(nine.hosts[5].accepted.contains(&batch.header.digest()));
}

/// The liars hide from seat 0 that it has run before. Seat 4 is the seventh holder that a first receipt needs.
#[test]
fn a_founder_on_a_new_host_helps_no_twin_to_a_receipt() {
    let mut nine = crate::memory::nine();
    nine.split(&[]);
    nine.wait(RESEND);
    (0..9).for_each(|host| start_on_a_new_host(&mut nine, host));
    nine.split(&[&[0, 4, 5, 6, 7, 8]]);
    nine.wait(secs(5));
    let [change, farewell] = twins(&nine);
    nine.is_lost = |_, _, it| matches!(it, Message::Accept { .. });
    nine.post(7, &change);
    nine.wait(secs(2));
    assert!(
        [0, 4, 5, 6]
            .iter()
            .all(|it| !nine.hosts[*it].accepted.is_empty())
    );
    nine.is_lost = |_, _, _| false;
    nine.split(&[NEAR]);
    for host in [0, 7, 8] {
        start_on_a_new_host(&mut nine, host);
    }
    nine.wait(secs(5));
    nine.post(1, &farewell);
    nine.wait(secs(2));
    nine.split(&[NEAR, &[1, 2, 3, 4, 5, 7, 8]]);
    let replies = nine.upload_to(&[1], &farewell);
    assert!(replies.iter().all(|it| it.is_err()), "a twin has a receipt");
}

/// The cost of the rule above: a stamp covers a whole batch.
#[test]
#[should_panic(expected = "another relay has no receipt")]
fn twins_cost_no_other_relay_its_receipt_in_the_founding() {
    for has_twin in [false, true] {
        let mut nine = crate::memory::nine();
        nine.split(&[]);
        nine.wait(RESEND);
        (0..9).for_each(|host| start_on_a_new_host(&mut nine, host));
        nine.split(&[ALL]);
        nine.wait(secs(5));
        let [change, farewell] = twins(&nine);
        nine.split(&[&[0, 1, 2]]);
        if has_twin {
            nine.post(0, &farewell);
        }
        nine.wait(secs(1));
        nine.is_lost = |from, _, it| from == 0 && matches!(it, Message::Admit { .. });
        nine.split(&[ALL]);
        let others = [5, 6].map(|relay| descriptor(&nine, relay, |_| {}));
        // The first begins a batch, and the next two wait for the one after it.
        nine.post(4, &others[0]);
        nine.post(4, &change);
        let has_receipt = nine.receipt(4, &others[1]).is_some();
        assert!(has_receipt || has_twin, "the control has failed");
        assert!(has_receipt, "another relay has no receipt");
    }
}

/// Returns the host that takes seat 0 in the third period after the start.
fn announce_a_newcomer(nine: &mut Nine) -> usize {
    let (rig, identity) = (Rig::new(), testing::key("newcomer", 0));
    let handover = Handover {
        seat: Seat(0),
        member: testing::member(9, &identity),
        approvals: Vec::new(),
        ..rig.handover(START + 3, 0).handover
    };
    let newcomer = nine.add(testing::signer(&identity, 1, 0), Some(nine.newest(0)));
    nine.split(&[&[ALL, &[newcomer]].concat()]);
    for host in [1, newcomer] {
        nine.give(host, Input::Handover(rig.approved(handover.clone(), 0)));
    }
    newcomer
}

#[test]
fn a_newcomer_refuses_the_twin_of_what_its_leaver_accepted() {
    let mut nine = Nine::with(in_production);
    let newcomer = announce_a_newcomer(&mut nine);
    let [change, farewell] = twins(&nine);
    let batch = batch_of_a_liar(&nine, &change);
    offer(&mut nine, &[0, 4, 5, 6], &batch);
    assert!(is_certified(&nine, &batch));
    nine.pass(4);
    assert_eq!(nine.newest(newcomer).body().epoch(), Epoch(1));
    let side = [newcomer, 1, 2, 3, 7, 8];
    assert!(!gets_receipt(&mut nine, &side, &farewell));
    let next = descriptor(&nine, 0, |it| it.revision = 3);
    assert!(gets_receipt(&mut nine, &side, &next));
}

/// It loses its disk, and seat 8 says that it has accepted these.
fn recover_beside(rig: &mut Rig, height: u64, all: impl IntoIterator<Item = Authorship>) {
    let height = lanternway_format::Height(height);
    let all = all.into_iter();
    let accepted = all.map(|authorship| Accepted { height, authorship });
    recover_from(rig, 8..=8, Some(accepted.collect()));
}

fn recover_from(rig: &mut Rig, seats: RangeInclusive<u8>, accepted: Option<Vec<Accepted>>) {
    rig.script(seats.clone(), |peer| peer.helps_catch_up = false);
    rig.restart_without(&[StoragePlace::Disk, StoragePlace::Journal]);
    for seat in seats {
        let nonce = find!(rig.sent(seat).iter().rev(), Message::CatchUp { nonce, .. } => *nonce);
        let answer = Message::HoldingsAndAccepted {
            nonce: nonce.unwrap(),
            newest: None,
            uploads: Vec::new(),
            past: Default::default(),
            accepted: accepted.clone(),
        };
        _ = rig.hear(seat, answer);
    }
    rig.wait(3 * PING);
}

#[test]
fn a_revision_that_a_peer_hands_on_counts_only_if_its_relay_is_known_to_have_signed_it() {
    let signed = |it: &SignedDescriptor| Authorship::Signed(it.bytes().clone());
    let rig = Rig::new();
    let high = rig.revision(1, 900);
    let forged = (high.descriptor().clone()).sign(&rig.net.network, &testing::key("liar", 0));
    let certificate = rig.certificate(high.clone());
    let mut false_certificate = certificate.clone();
    false_certificate.acceptances[5].endorsement.seat = Seat(7);
    for (authorship, counts) in [
        (signed(&high), true),
        (signed(&forged), false),
        (Authorship::Certified(certificate.into()), true),
        (Authorship::Certified(false_certificate.into()), false),
    ] {
        let mut rig = Rig::new();
        recover_beside(&mut rig, START, [authorship]);
        assert_eq!(rig.accepts(&rig.revision(1, 2)), !counts);
        assert!(rig.accepts(&rig.revision(1, 901)));
    }
}

#[test]
fn what_is_handed_on_expires_whatever_height_it_claims() {
    for (documents, is_free) in [(15, false), (16, true)] {
        let mut rig = Rig::new();
        let high = Authorship::Signed(rig.revision(1, 900).bytes().clone());
        recover_beside(&mut rig, u64::MAX, [high]);
        rig.pass(documents);
        assert_eq!(rig.records(StoragePlace::Disk, "authorship-") == 0, is_free);
        assert_eq!(rig.accepts(&rig.revision(1, 2)), is_free);
    }
}

/// What it answers an heir, once it has inherited so many keys that aren't listed.
fn answer_after_inheriting(keys: u32, question: &Message) -> Option<Message> {
    let mut rig = Rig::new();
    let all = rig.relays(0..keys).into_iter();
    recover_beside(
        &mut rig,
        START,
        all.map(|it| Authorship::Signed(it.bytes().clone())),
    );
    rig.hear(2, question.clone()).unwrap();
    find!(rig.sent(2), it @ Message::AllAccepted { .. } => it)
}

/// It has lost its disk, and no peer's acceptances came with the catch-up. Returns its question for them too.
fn awaiting_acceptances() -> (Rig, Message) {
    let mut rig = Rig::new();
    recover_from(&mut rig, 1..=8, None);
    rig.wait_for_cut();
    rig.pass(1);
    rig.wait(RESEND);
    let question = find!(rig.sent(1), it @ Message::AskAccepted { .. } => it);
    (rig, question.unwrap())
}

/// Three of the last key's four honest acceptors have lost their disks, and now the fourth does.
#[test]
fn an_heir_refuses_the_twin_of_every_new_key_though_liars_handed_its_peers_thousands() {
    for (keys, waits) in [(100, false), (7000, true)] {
        let (mut rig, question) = awaiting_acceptances();
        let answers = [keys, 0].map(|it| answer_after_inheriting(it, &question));
        for seat in 1..=8 {
            if let Some(answer) = &answers[usize::from(seat > 3)] {
                rig.hear(seat, answer.clone()).unwrap();
            }
        }
        rig.wait(RESEND);
        assert!(!rig.accepts(&rig.relay(keys - 1)), "it accepts a twin");
        assert_eq!(rig.accepts(&rig.relay(keys)), !waits);
        rig.pass(15);
        assert!(rig.accepts(&rig.relay(keys + 1)));
    }
}

#[test]
fn one_that_has_inherited_too_much_to_hand_on_does_not_count_among_the_six() {
    let (_, question) = awaiting_acceptances();
    let handed_on = [100, 7000].map(|keys| {
        let answer = answer_after_inheriting(keys, &question);
        find!(answer, Message::AllAccepted { accepted, is_whole: true, .. } => accepted.len())
    });
    assert_eq!(handed_on, [Some(100), None]);
}

/// What a peer hands on of a renewal that rested on holders' words. Liars with the expired keys could make it too.
fn under_expired_keys(rig: &mut Rig, upload: SignedDescriptor) -> Authorship {
    let (signers, until) = (rig.net.signers.clone(), rig.time() + 3 * PERIOD);
    for seat in 1..=6 {
        rig.net.signers[seat] = testing::expiring_signer(&rig.net.identities[seat], until);
    }
    let old = rig.certificate(upload);
    rig.net.signers = signers;
    rig.pass(13);
    Authorship::Certified(old.into())
}

#[test]
fn an_heir_refuses_the_twin_of_a_renewal_whose_accepting_keys_have_expired() {
    let mut rig = Rig::new();
    let upload = rig.revision(1, 2);
    let renewed = under_expired_keys(&mut rig, upload);
    recover_beside(&mut rig, u64::MAX, [renewed]);
    assert!(!rig.accepts(&rig.revision(1, 2)), "it accepts a twin");
    rig.restart_without(&[]);
    rig.wait(RESEND);
    assert!(!rig.accepts(&rig.revision(1, 2)), "a restart forgets it");
    answer_a_lost_peer(&mut rig);
    let handed_on = find!(rig.sent(2), Message::HoldingsAndAccepted { accepted, .. } => accepted);
    assert_eq!(handed_on.flatten().unwrap().len(), 1);
}

#[test]
fn a_revision_under_expired_keys_only_delays_its_relay_and_is_never_named_to_it() {
    let mut rig = Rig::new();
    let upload = rig.revision(1, u32::MAX);
    let forged = under_expired_keys(&mut rig, upload);
    recover_beside(&mut rig, u64::MAX, [forged]);
    for _ in 0..2 {
        let refusal = rig.upload(&rig.revision(1, 2)).err();
        assert_eq!(refusal, Some(UploadError::NotReady));
        rig.restart_without(&[]);
        rig.wait(RESEND);
    }
    assert!(rig.accepts(&rig.relay(2)));
    rig.pass(16);
    assert!(rig.accepts(&rig.revision(1, 2)));
}

#[test]
fn a_signature_is_kept_only_until_its_revision_is_final() {
    let mut rig = Rig::new();
    assert!(rig.accepts(&rig.relay(1)));
    rig.publish(|body| list(body, [1]));
    assert_eq!(rig.records(StoragePlace::Disk, "authorship-"), 1);
    rig.pass(1);
    assert_eq!(rig.records(StoragePlace::Disk, "authorship-"), 0);
}

fn answer_a_lost_peer(rig: &mut Rig) {
    let (nonce, tenure, is_lost) = (7, None, true);
    let question = Message::CatchUp {
        nonce,
        tenure,
        is_lost,
    };
    rig.hear(2, question).unwrap();
}

/// It has answered a lost peer, and holds its acceptance of a batch back. Returns that, and its question.
fn holding_back(rig: &mut Rig) -> (Batch, Message) {
    answer_a_lost_peer(rig);
    rig.script(1..=8, |peer| peer.accepts = false);
    let batch = rig.batch(&rig.relays(1..=2));
    assert_eq!(rig.offer(&batch), Ok(0));
    let question = find!(rig.sent(3).into_iter().rev(), it @ Message::AskTaken { .. } => it);
    (batch, question.unwrap())
}

#[test]
fn an_acceptance_that_is_held_back_needs_five_peers_that_answer_its_question_in_time() {
    for (wait, earlier, mask, accepted) in [
        (secs(10) - INSTANT, 0, 0b11, 0b11),
        (secs(10), 0, 0b11, 0),
        (INSTANT, 1, 0b11, 0),
        (INSTANT, 0, 0b10, 0b10),
    ] {
        let mut rig = Rig::new();
        let (batch, asked) = holding_back(&mut rig);
        let mut question = find!([asked], Message::AskTaken { question, .. } => question).unwrap();
        for seat in [1, 2, 3, 4, 4] {
            let mask = u64::MAX;
            rig.hear(seat, Message::Taken { question, mask }).unwrap();
        }
        rig.wait(wait);
        question.asked.0 -= earlier;
        rig.hear(5, Message::Taken { question, mask }).unwrap();
        rig.wait(RESEND);
        assert_eq!(rig.accepted(&batch), accepted);
    }
}

#[test]
fn peers_of_every_release_back_an_acceptance_if_they_have_taken_its_revision() {
    for version in PeerVersion::ALL {
        let (mut rig, mut peer) = (Rig::new(), Rig::new());
        let (batch, question) = holding_back(&mut rig);
        assert!(peer.accepts(&peer.relay(2)));
        let question = Message::decode(&version.translate(&question.encode()).unwrap());
        peer.forget();
        peer.hear(3, question.unwrap()).unwrap();
        let answer = peer.sent(3).remove(0);
        assert!(version.reads((&answer).into()));
        (1..=5).for_each(|seat| rig.hear(seat, answer.clone()).unwrap());
        rig.wait(RESEND);
        assert_eq!(rig.accepted(&batch), 0b10, "{version:?}");
    }
}

#[test]
fn a_peer_backs_no_batch_that_would_outlast_its_own_note() {
    let (mut rig, mut peer) = (Rig::new(), Rig::new());
    let (batch, asked) = holding_back(&mut rig);
    peer.offer(&batch).unwrap();
    for (ahead, backed) in [(0, 0b11), (1, 0)] {
        let mut asked = asked.clone();
        find!([&mut asked], Message::AskTaken { height, .. } => height.0 += ahead).unwrap();
        peer.forget();
        peer.hear(3, asked).unwrap();
        assert_eq!(
            find!(peer.sent(3), Message::Taken { mask, .. } => mask),
            Some(backed)
        );
    }
}
