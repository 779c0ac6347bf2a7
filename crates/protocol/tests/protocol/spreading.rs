//! Uploads spread between rounds, within shares, so that no vote can make a round wait for long.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use lanternway_format::{Digest, Height, Period, Seat, SignedDescriptor};
use lanternway_protocol::{
    Message, StoragePlace,
    message::{Batch, Certificate, SignedVote, Told},
};

use crate::rig::*;

/// One origin's share of each second, in a list of up to 8,000 entries.
const RATE: usize = 24_000;

/// An authority whose peer in seat 8 never tells of an upload, so that no share is given back.
fn with_one_silent(mut rig: Rig) -> Rig {
    rig.script([8], |peer| peer.tells = false);
    rig
}

/// A certificate for each of these relays. That is the dearest way to prove them.
fn certificates(rig: &Rig, relays: Range<u32>) -> Vec<Certificate> {
    (relays.map(|relay| rig.certificate(rig.relay(relay)))).collect()
}

fn bytes(certificates: &[Certificate]) -> usize {
    let bytes = |each: &Certificate| Message::Certificate(each.clone()).encode().len();
    certificates.iter().map(bytes).sum()
}

/// Asserts that these certificates come as close to a limit as whole ones can.
#[track_caller]
fn assert_fill(certificates: &[Certificate], limit: usize) {
    let (all, one) = (bytes(certificates), bytes(&certificates[..1]));
    assert!(all.abs_diff(limit) < one + limit / 100, "{all} of {limit}");
}

/// The peer in this seat asks it to stamp all these at once. Returns how many it stamps at once.
fn hold_all(rig: &mut Rig, seat: u8, all: &[Certificate]) -> usize {
    rig.forget();
    let hold = |each: &Certificate| rig.message(seat, &Message::Hold(each.clone()));
    rig.give_all(all.iter().map(hold).collect::<Vec<_>>());
    stamps(rig, seat).len()
}

fn stamps(rig: &Rig, seat: u8) -> Vec<Period> {
    let period = |message| find!([message], Message::Stamp { stamp, .. } => stamp.from);
    rig.sent(seat).into_iter().filter_map(period).collect()
}

/// All that it has told seat 7 of.
fn told(rig: &Rig) -> Vec<Digest> {
    let stamped = |message| find!([message], Message::Told(told) => told.stamped);
    (rig.sent(7).into_iter().filter_map(stamped).flatten()).collect()
}

fn tell(rig: &mut Rig, seat: u8, all: &[Certificate]) {
    rig.hear(seat, rig.told(0, digests(all))).unwrap();
}

fn digests(all: &[Certificate]) -> Vec<Digest> {
    all.iter().map(upload_of).collect()
}

/// The peer in this seat answers each request for one of these, until no more come. Returns how many did.
fn serve(rig: &mut Rig, seat: u8, all: &[Certificate]) -> usize {
    let mut served = vec![false; all.len()];
    loop {
        let asked = rig.fetched(seat);
        let is_due = |at: &usize| !served[*at] && asked.contains(&rig.item(upload_of(&all[*at])));
        let due: Vec<_> = (0..all.len()).filter(is_due).collect();
        if due.is_empty() {
            return served.into_iter().filter(|served| *served).count();
        }
        due.iter().for_each(|at| served[*at] = true);
        let answer = |at: &usize| rig.message(seat, &Message::Certificate(all[*at].clone()));
        rig.give_all(due.iter().map(answer).collect::<Vec<_>>());
    }
}

fn vote_naming(rig: &Rig, seat: u8, all: &[Certificate]) -> SignedVote {
    rig.vote(seat, |vote| {
        vote.uploads = digests(all);
        vote.uploads.sort();
    })
}

#[test]
fn it_tells_its_peers_what_it_has_stamped_and_again_after_each_document_and_start() {
    let mut rig = Rig::new();
    let all = certificates(&rig, 0..2);
    hold_all(&mut rig, 1, &all);
    rig.assert_after(GRACE / 5, |rig| told(rig) == digests(&all));
    rig.forget();
    rig.publish(|body| list(body, [0]));
    assert_eq!(told(&rig), digests(&all[1..]));
    rig.restart();
    assert_eq!(told(&rig), digests(&all[1..]));
}

#[test]
fn what_a_peer_has_stamped_is_fetched_and_kept_but_neither_told_of_nor_voted_for() {
    let mut rig = Rig::new();
    let all = certificates(&rig, 0..2);
    tell(&mut rig, 1, &all);
    rig.assert_after(GRACE, |rig| rig.fetched(1).len() == 2);
    serve(&mut rig, 1, &all);
    rig.wait(GRACE);
    assert_eq!(told(&rig), []);

    rig.pass(1);
    rig.restart();
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().uploads, []);
    rig.hear_vote(&vote_naming(&rig, 1, &all));
    assert_eq!(rig.fetched(1), []);
    let answers = rig.fetch([rig.item(upload_of(&all[1]))]);
    assert_eq!(answers, Ok(vec![Message::Certificate(all[1].clone())]));
    rig.publish(|body| list(body, 0..2));
    assert_eq!(rig.records(StoragePlace::Disk, "fetched-"), 0);
}

#[test]
fn an_origins_share_shrinks_as_the_cut_nears_and_the_rest_is_stamped_for_the_next_period() {
    for seconds in [4, 2, 0] {
        let mut rig = with_one_silent(Rig::new());
        let all = certificates(&rig, 0..120);
        let left = Duration::from_secs(seconds) + INSTANT;
        rig.wait_until(rig.next_cut() - left);
        let stamped = hold_all(&mut rig, 1, &all);
        assert_fill(&all[..stamped], RATE * (seconds as usize + 1));
        rig.wait(left);
        assert_eq!(rig.opened_vote().uploads.len(), stamped);
        rig.publish(|_| {});
        let mut expected = vec![Period(START + 1); stamped];
        expected.resize(all.len(), Period(START + 2));
        assert_eq!(stamps(&rig, 1), expected);
    }
}

#[test]
fn while_a_round_runs_each_origin_has_its_least_share_and_none_can_spend_anothers() {
    let mut rig = with_one_silent(Rig::voting());
    let all = certificates(&rig, 0..120);
    for (seat, its) in (1..).zip(all.chunks(60)) {
        let stamped = hold_all(&mut rig, seat, its);
        assert_fill(&its[..stamped], RATE);
    }
    rig.wait(2 * GRACE);
    assert_fill(&all[60..][..stamps(&rig, 2).len()], 2 * RATE);
}

#[test]
fn a_share_is_given_back_once_every_peer_holds_what_took_it() {
    let mut rig = Rig::voting();
    let all = certificates(&rig, 0..120);
    let at_once = hold_all(&mut rig, 1, &all);
    rig.wait(2 * GRACE);
    assert_fill(&all[..at_once], RATE);
    assert_eq!(stamps(&rig, 1).len(), 120);
}

#[test]
fn a_forged_certificate_is_not_stored_if_a_document_drops_the_true_one_while_it_waits() {
    let mut rig = with_one_silent(Rig::with(|body| list(body, [999])));
    let good = rig.certificate(rig.relay(999));
    let mut forged = good.clone();
    forged.acceptances[0].endorsement.signature.0[0] ^= 1;
    rig.hold(&good).unwrap();
    rig.wait_for_cut();
    let mut all = certificates(&rig, 0..40);
    all.push(forged);
    assert!(hold_all(&mut rig, 1, &all) < 40);
    let document = rig.net.sign_by(rig.child(rig.round()), 0..9);
    rig.give_all([lanternway_protocol::Input::Document(document)]);
    assert_eq!(
        count!(rig.events(), lanternway_protocol::Event::Refused { .. }),
        1
    );
    assert_eq!(rig.fetch([rig.item(upload_of(&good))]), Ok(vec![]));
}

#[test]
fn two_mebibytes_of_an_origins_certificates_wait_for_its_share() {
    let mut rig = Rig::voting();
    let batch = |at: u32| rig.certify(rig.batch(&rig.relays(at * 64..at * 64 + 64)));
    let all: Vec<_> = (0..220).map(batch).collect();
    hold_all(&mut rig, 1, &all);
    rig.publish(|_| {});
    rig.wait(PING);
    assert_fill(&all[..stamps(&rig, 1).len()], 2 << 20);
}

#[test]
fn a_peer_has_four_times_an_origins_share_fetched_from_it() {
    let mut rig = Rig::new();
    let all = certificates(&rig, 0..2000);
    rig.wait_until(rig.next_cut() - RESEND * 10 - GRACE);
    tell(&mut rig, 1, &all);
    rig.wait(GRACE);
    let served = serve(&mut rig, 1, &all);
    // Beyond the share comes at most what was asked for at once.
    let share = 4 * RATE * 11;
    assert!(
        (bytes(&all[..served - 256])..bytes(&all[..served])).contains(&share),
        "{served}"
    );
}

#[test]
fn what_a_document_makes_it_drop_is_fetched_again_if_a_peer_that_is_ahead_has_told_of_it() {
    let mut rig = Rig::voting();
    let [older, newer] = [5, 6].map(|revision| rig.certificate(rig.revision(1, revision)));
    hold_all(&mut rig, 2, &[older.clone(), newer]);
    let (parent, first, stamped) = (rig.round(), 0, vec![upload_of(&older)]);
    rig.hear(
        1,
        Message::Told(Told {
            parent,
            first,
            stamped,
        }),
    )
    .unwrap();
    rig.publish(|_| {});
    rig.wait(GRACE);
    assert_eq!(rig.fetched(1), [rig.item(upload_of(&older))]);
}

#[test]
fn a_peer_that_tells_of_what_does_not_exist_holds_up_no_other() {
    let mut rig = Rig::new();
    let all = certificates(&rig, 0..600);
    tell(&mut rig, 1, &all[1..]);
    tell(&mut rig, 2, &all[..1]);
    rig.wait(GRACE);
    assert_eq!((rig.fetched(1).len(), serve(&mut rig, 2, &all)), (256, 1));
}

#[test]
fn any_good_certificate_proves_an_upload_and_a_bad_one_refutes_nothing() {
    let mut rig = Rig::voting();
    let good = rig.certificate(rig.relay(1));
    let expired = rig.certificate_at(Height(START - 13), rig.relay(1));
    let mut forged = good.clone();
    forged.acceptances[0].endorsement.signature.0[0] ^= 1;
    let mut batch = rig.batch(&rig.relays([2, 1]));
    batch.header.origin = Seat(4);
    let another = rig.certify(batch);

    let mut votes = rig.hear_votes(1..=5);
    votes.push(vote_naming(&rig, 6, std::slice::from_ref(&good)));
    let mut evidence = rig.evidence(&votes);
    evidence.certificates.push(good);
    let merged = evidence.recompute(&rig.trust, rig.newest.as_deref());
    let digest = merged.unwrap().document.digest();
    rig.hear_vote(&votes[5]);
    rig.hear_proposal(&rig.proposal(0, digest, &votes)).unwrap();
    rig.hear(6, Message::Certificate(expired)).unwrap();
    assert!(rig.hear(6, Message::Certificate(forged)).is_err());
    rig.wait(GRACE / 2);
    assert_eq!(rig.said(PREPARE), None);
    rig.hear(3, Message::Certificate(another)).unwrap();
    assert_eq!(rig.said(PREPARE), Some(digest));
}

#[test]
fn a_void_certificate_does_not_keep_a_good_one_from_being_fetched() {
    let mut rig = Rig::new();
    rig.publish_revocation(1);
    rig.pass(4);
    let void = certificates(&rig, 0..1);
    tell(&mut rig, 1, &void);
    rig.wait(GRACE);
    serve(&mut rig, 1, &void);
    tell(&mut rig, 2, &void);
    rig.wait(2 * GRACE);
    assert_eq!(rig.fetched(2).len(), 1);
}

#[test]
fn all_that_a_peer_has_stamped_within_the_liars_shares_is_fetched() {
    let mut rig = Rig::new();
    rig.pass(1);
    let batch = |at: u32| rig.certify(rig.batch(&rig.relays(at * 64..at * 64 + 64)));
    let all: Vec<_> = (0..130).map(batch).collect();
    assert!(bytes(&all) < 2 * RATE * 50);
    for (first, certificate) in (0..).step_by(64).zip(&all) {
        let told = rig.told(first, certificate.batch.header.descriptors.clone());
        rig.hear(1, told).unwrap();
    }
    rig.wait(GRACE);
    assert_eq!(serve(&mut rig, 1, &all), all.len());
}

#[test]
fn one_upload_that_a_peer_never_gives_holds_up_none_of_its_others() {
    let mut rig = Rig::new();
    let all = certificates(&rig, 0..600);
    tell(&mut rig, 1, &all);
    rig.wait(GRACE);
    assert_eq!(serve(&mut rig, 1, &all[1..]), 599);
}

#[test]
fn what_is_listed_already_is_not_told_of() {
    let mut rig = Rig::with(|body| list(body, [0]));
    let all = certificates(&rig, 0..2);
    hold_all(&mut rig, 1, &all);
    rig.wait(GRACE);
    assert_eq!(told(&rig), digests(&all[1..]));
}

#[test]
fn what_a_document_leaves_unlisted_takes_its_origins_share_again() {
    let mut rig = with_one_silent(Rig::voting());
    rig.publish(|_| {});
    let all = certificates(&rig, 0..2000);
    let (first, second) = all.split_at(1000);
    assert_eq!(hold_all(&mut rig, 1, first), 1000);
    rig.publish(|_| {});
    let stamped = hold_all(&mut rig, 1, second);
    assert_fill(&all[..1000 + stamped], 61 * RATE);
}

#[test]
fn a_share_is_not_given_back_for_what_a_peer_had_to_fetch() {
    let mut rig = Rig::voting();
    let all = certificates(&rig, 0..120);
    let at_once = hold_all(&mut rig, 1, &all);
    let items: Vec<_> = (all.iter().map(|it| rig.item(upload_of(it)))).collect();
    assert_eq!(rig.fetch(items).unwrap().len(), at_once);
    rig.wait(GRACE);
    assert!(bytes(&all[..at_once + stamps(&rig, 1).len()]) <= RATE + RATE / 2);
}

#[test]
fn a_peers_share_has_room_for_certificates_that_are_asked_for_in_pieces() {
    let mut rig = Rig::new();
    let relays = rig.relays(0..4000);
    let all: Vec<_> = (relays.chunks(47).map(|it| rig.certify(rig.batch(it)))).collect();
    let just_enough = Duration::from_millis((1000 * bytes(&all) / (2 * RATE)) as u64);
    rig.wait_until(rig.next_cut() - just_enough);
    let stamped = relays.iter().map(|it| it.digest()).collect();
    rig.hear(5, rig.told(0, stamped)).unwrap();
    rig.wait(GRACE);

    // As an honest peer does, it answers each request with a part of each certificate.
    let mut answers = VecDeque::new();
    loop {
        let asked = BTreeSet::from_iter(rig.fetched(5));
        rig.forget();
        for mut part in all.iter().cloned() {
            let Batch {
                header,
                descriptors,
            } = &mut part.batch;
            for (slot, digest) in descriptors.iter_mut().zip(&header.descriptors) {
                slot.truncate(slot.len() * usize::from(asked.contains(&rig.item(*digest))));
            }
            let is_asked = descriptors.iter().any(|slot| !slot.is_empty());
            answers.extend(is_asked.then_some(part));
        }
        let Some(part) = answers.pop_front() else {
            break;
        };
        rig.hear(5, Message::Certificate(part)).unwrap();
    }
    let held =
        |it: &[_]| Vec::from_iter(it.iter().map(|it: &SignedDescriptor| rig.item(it.digest())));
    for items in Vec::from_iter(relays.chunks(47).map(held)) {
        let asked = items.len();
        let carried = |message| find!([message], Message::Certificate(it) => it.batch.descriptors);
        let slots = rig
            .fetch(items)
            .unwrap()
            .into_iter()
            .filter_map(carried)
            .flatten();
        assert_eq!(slots.filter(|slot| !slot.is_empty()).count(), asked);
    }
}

#[test]
fn an_origin_has_no_more_listed_uploads_stamped_between_documents_than_its_quota() {
    let mut rig = Rig::with(|body| list(body, [0]));
    let restated = |age| rig.descriptor(0, |it| it.published = it.published - RESEND * age);
    let all: Vec<_> = (0..1024).map(restated).collect();
    let mut stamped = 0;
    for (height, period) in (0..7).flat_map(|height| (0..7).map(move |period| (height, period))) {
        for some in all.chunks(64) {
            let mut batch = rig.batch(some);
            batch.header.height = Height(START - 3 + height);
            batch.header.period = Period(START - 2 + period);
            stamped += 64 * usize::from(rig.hold(&rig.certify(batch)).unwrap().is_some());
        }
    }
    assert_eq!(stamped, 32_768);
    rig.pass(1);
    assert!(rig.hold(&rig.certificate(rig.relay(0))).unwrap().is_some());
}

#[test]
fn an_upload_is_fetched_once_whoever_tells_of_it_and_however_often() {
    let mut rig = Rig::new();
    let relay = rig.relay(0);
    for (other, seat) in (1..=20).zip([7, 8].into_iter().cycle()) {
        let another = rig.certify(rig.batch(&[relay.clone(), rig.relay(other)]));
        rig.hear(seat, rig.told(0, vec![relay.digest()])).unwrap();
        rig.wait(GRACE);
        rig.hear(seat, Message::Certificate(another)).unwrap();
    }
    assert_eq!(rig.records(StoragePlace::Disk, "fetched-"), 1);
}
