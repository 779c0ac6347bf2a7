//! Uploads spread between rounds, so that no vote can make a round wait for long.

use std::time::Duration;

use lanternway_format::{Digest, Height, Seat};
use lanternway_protocol::{
    Message, StoragePlace,
    message::{Certificate, SignedVote, Told},
};

use crate::{
    rig::*,
    shares::{RATE, certificates, hold_all},
};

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
        (bytes_of(&all[..served - 512])..bytes_of(&all[..served])).contains(&share),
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
    assert_eq!((rig.fetched(1).len(), serve(&mut rig, 2, &all)), (512, 1));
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
    assert!(bytes_of(&all) < 2 * RATE * 50);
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
fn a_peers_share_has_room_for_certificates_that_are_asked_for_in_pieces() {
    let mut rig = Rig::new();
    let relays = rig.relays(0..4000);
    let all: Vec<_> = (relays.chunks(47).map(|it| rig.certify(rig.batch(it)))).collect();
    let just_enough = Duration::from_millis((1000 * bytes_of(&all) / (2 * RATE)) as u64);
    rig.wait_until(rig.next_cut() - just_enough);
    let stamped = relays.iter().map(|it| it.digest()).collect();
    rig.hear(5, rig.told(0, stamped)).unwrap();
    rig.wait(GRACE);

    rig.serve(&[5], &all);
    assert_eq!(rig.held_of(&relays), 4000);
}

#[test]
fn the_uploads_that_a_vote_names_are_fetched_in_order_of_certificate() {
    let mut rig = Rig::voting();
    let relays = rig.relays(0..8000);
    let all = rig.certify_all(&relays);
    let mut uploads = Vec::from_iter(relays.iter().map(|it| it.digest()));
    for (first, some) in (0..).step_by(4000).zip(uploads.chunks(4000)) {
        rig.hear(5, rig.told(first, some.to_vec())).unwrap();
    }
    uploads.sort();
    rig.hear_vote(&rig.vote(5, |vote| vote.uploads = uploads));
    let fetched = rig.serve(&[5], &all);
    assert!(fetched < bytes_of(&all) * 11 / 10, "{fetched}");
    assert_eq!(rig.held_of(&relays), 8000);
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

/// Seat 6's answer comes after `delay`. It must be asked for a copy of what seat 5 owes just this long after seat 5 was.
fn assert_copy_after(delay: impl FnOnce(&mut Rig), copy_after: Duration) {
    let mut rig = Rig::new();
    let [first, second] = [0, 1].map(|it| [rig.certify(rig.batch(&[rig.relay(it)]))]);
    tell(&mut rig, 6, &first);
    rig.wait(GRACE);
    delay(&mut rig);
    serve(&mut rig, 6, &first);
    tell(&mut rig, 5, &second);
    rig.wait(INSTANT);
    rig.hear(6, rig.told(1, digests(&second))).unwrap();
    let item = rig.item(upload_of(&second[0]));
    let is_asked = |rig: &Rig| [5, 6].map(|seat| rig.fetched(seat).contains(&item));
    rig.wait(GRACE + copy_after - 2 * INSTANT);
    assert_eq!(is_asked(&rig), [true, false]);
    rig.wait(INSTANT);
    assert_eq!(is_asked(&rig), [true, true]);
}

#[test]
fn its_own_pause_is_not_taken_for_a_peers_slowness() {
    assert_copy_after(|rig| rig.pause(PERIOD / 3), GRACE / 2);
}

#[test]
fn a_peer_whose_answers_are_slow_is_asked_for_a_copy_only_after_twice_their_time() {
    let slow = GRACE + millis(400);
    for (took, copy_after) in [(GRACE, GRACE / 2), (slow, 2 * slow)] {
        let mut rig = Rig::new();
        let [first, second] = [0, 1].map(|it| [rig.certify(rig.batch(&[rig.relay(it)]))]);
        tell(&mut rig, 6, &first);
        rig.wait(took);
        tell(&mut rig, 5, &second);
        rig.wait(INSTANT);
        rig.hear(6, rig.told(1, digests(&second))).unwrap();
        // What a peer tells of is asked for a grace later.
        rig.wait(GRACE - INSTANT);
        serve(&mut rig, 6, &first);
        let item = rig.item(upload_of(&second[0]));
        let is_asked = |rig: &Rig| [5, 6].map(|seat| rig.fetched(seat).contains(&item));
        rig.wait(copy_after - INSTANT);
        assert_eq!(is_asked(&rig), [true, false]);
        rig.wait(INSTANT);
        assert_eq!(is_asked(&rig), [true, true]);
    }
}

#[test]
fn one_very_slow_answer_holds_copies_back_for_four_views_at_most() {
    let mut rig = Rig::new();
    let [first, second] = [0, 1].map(|it| [rig.certify(rig.batch(&[rig.relay(it)]))]);
    tell(&mut rig, 6, &first);
    // It asks again after 1, 3 and 7 s, and next after 15 s.
    rig.wait(15 * RESEND);
    serve(&mut rig, 6, &first);
    tell(&mut rig, 5, &second);
    rig.wait(INSTANT);
    rig.hear(6, rig.told(1, digests(&second))).unwrap();
    rig.wait(GRACE + 4 * VIEW);
    assert!(rig.fetched(6).contains(&rig.item(upload_of(&second[0]))));
}

#[test]
fn a_liar_that_tells_first_cannot_make_it_ask_an_honest_peer_for_each_upload_apart() {
    let mut rig = Rig::new();
    let relays = rig.relays(0..4000);
    let (all, digests) = (
        rig.certify_all(&relays),
        Vec::from_iter(relays.iter().map(|it| it.digest())),
    );
    assert!(
        bytes_of(&all) < 2 * RATE * 16,
        "they fit the two liars' shares"
    );
    rig.wait_until(rig.next_cut() - RESEND * 15 - millis(256));
    for slot in 0..64 {
        let one_of_each = Vec::from_iter((0..8).map(|lot| digests[64 * lot + slot]));
        rig.hear(8, rig.told(8 * slot as u32, one_of_each)).unwrap();
        rig.wait(millis(4));
    }
    rig.hear(5, rig.told(0, digests)).unwrap();
    rig.wait(2 * GRACE);
    while rig.time() + RESEND < rig.next_cut() {
        rig.serve(&[5], &all);
        rig.forget();
        rig.wait(RESEND);
    }
    assert_eq!(rig.held_of(&relays), 4000);
}

#[test]
fn a_peer_whose_share_is_spent_is_not_asked_for_everything_again_after_each_answer() {
    let mut rig = Rig::voting();
    let all = certificates(&rig, 0..512);
    tell(&mut rig, 5, &all);
    rig.wait(GRACE);
    for certificate in all {
        rig.hear(5, Message::Certificate(certificate)).unwrap();
        rig.wait(millis(3));
    }
    assert_eq!(rig.fetched(5).len(), 512);
}

/// One liar has 7,680 uploads stamped in rows of 64, and the other has them stamped again, a period later, in columns.
#[test]
fn uploads_are_served_from_the_certificates_in_whose_order_they_were_told() {
    let mut rig = Rig::with(|body| list(body, 0..8000));
    rig.script([8], |peer| peer.tells = false);
    rig.pass(1);
    let uploads = Vec::from_iter((0..7680).map(|relay| rig.revision(relay, 2)));
    let rows = rig.certify_all(&uploads);
    let columns = Vec::from_iter((0..120).map(|column| {
        let mut batch = rig.batch(&Vec::from_iter(
            uploads.iter().skip(column).step_by(120).cloned(),
        ));
        batch.header.period = batch.header.period.next();
        rig.certify(batch)
    }));
    assert_eq!(hold_all(&mut rig, 1, &rows), 120);
    assert_eq!(hold_all(&mut rig, 2, &columns), 120);
    // A peer asks in the order of the roll, for half a window at a time.
    let mut fetched = 0;
    for some in uploads.chunks(256) {
        let items = Vec::from_iter(some.iter().map(|it| rig.item(it.digest())));
        fetched += rig
            .fetch(items)
            .unwrap()
            .iter()
            .map(|it| it.encode().len())
            .sum::<usize>();
    }
    assert_eq!(fetched, bytes_of(&rows));
}
