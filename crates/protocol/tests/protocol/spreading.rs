//! Uploads spread between rounds, within shares, so that no vote can make a round wait for long.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use lanternway_format::{Digest, Height, Period, Seat};
use lanternway_protocol::{
    Message, StoragePlace, Topic, View,
    message::{Batch, Certificate, Item, SignedVote, Told},
};

use crate::rig::*;

/// One origin's share of each second, in a list of up to 8,000 entries.
const RATE: usize = 24_000;

/// The most that an honest vote names and has yet to spread.
const UNSPREAD: usize = 96_000;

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
fn told(rig: &Rig) -> Told {
    let mut all = Told::default();
    for message in rig.sent(7) {
        if let Message::Told(told) = message {
            all.stamped.extend(told.stamped);
            all.fetched.extend(told.fetched);
        }
    }
    all
}

fn digests(all: &[Certificate]) -> Vec<Digest> {
    all.iter().map(upload_of).collect()
}

fn tell(rig: &mut Rig, seat: u8, stamped: &[Certificate], fetched: &[Certificate]) {
    let told = Told {
        stamped: digests(stamped),
        fetched: digests(fetched),
        ..Told::default()
    };
    rig.hear(seat, Message::Told(told)).unwrap();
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

/// An authority that leads the first view of the next round.
fn next_leader() -> Rig {
    Rig::stopped(26, |_| {}).started()
}

fn proposed(rig: &Rig) -> Option<Vec<u8>> {
    let seats =
        |votes: Vec<lanternway_protocol::Signed>| votes.iter().map(|it| it.seat().0).collect();
    find!(rig.sent(1), Message::Propose(proposal) => seats(proposal.votes))
}

#[test]
fn it_tells_its_peers_what_it_has_stamped_and_again_after_each_document_and_start() {
    let mut rig = Rig::new();
    let all = certificates(&rig, 0..2);
    hold_all(&mut rig, 1, &all);
    rig.assert_after(GRACE / 5, |rig| told(rig).stamped == digests(&all));
    rig.forget();
    rig.publish(|body| list(body, [0]));
    assert_eq!(told(&rig).stamped, digests(&all[1..]));
    rig.restart();
    assert_eq!(told(&rig).stamped, digests(&all[1..]));
}

#[test]
fn what_a_peer_has_stamped_is_fetched_and_told_on_and_kept_but_not_voted_for() {
    let mut rig = Rig::new();
    let all = certificates(&rig, 0..2);
    tell(&mut rig, 1, &all[..1], &all[1..]);
    rig.assert_after(GRACE, |rig| rig.fetched(1).len() == 2);
    serve(&mut rig, 1, &all);
    rig.wait(GRACE);
    let fetched = digests(&all[..1]);
    assert_eq!(
        told(&rig),
        Told {
            fetched,
            ..Told::default()
        }
    );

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
fn a_peer_has_twice_an_origins_share_told_on_and_six_times_fetched() {
    for is_stamped in [true, false] {
        let mut rig = Rig::voting();
        let all = certificates(&rig, 0..600);
        let (stamped, fetched) = all.split_at(if is_stamped { 600 } else { 0 });
        tell(&mut rig, 1, stamped, fetched);
        rig.wait(GRACE);
        let served = serve(&mut rig, 1, &all);
        rig.wait(GRACE / 5);
        if is_stamped {
            assert_fill(&all[..told(&rig).fetched.len()], 2 * RATE + 2 * RATE / 10);
        }
        // Beyond the share comes at most what was asked for at once.
        assert!(bytes(&all[..served - 256]) <= 6 * RATE, "{served}");
    }
}

#[test]
fn a_peer_that_tells_of_what_does_not_exist_holds_up_no_other() {
    let mut rig = Rig::new();
    let all = certificates(&rig, 0..300);
    tell(&mut rig, 1, &all[1..], &[]);
    tell(&mut rig, 2, &all[..1], &[]);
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
fn a_leader_leaves_out_a_vote_that_names_more_than_96_kb_that_it_has_not_spread() {
    for is_heavy in [false, true] {
        let mut rig = next_leader();
        rig.wait_for_cut();
        let all = certificates(&rig, 0..100);
        let fit = UNSPREAD / bytes(&all[..1]);
        let named = &all[..if is_heavy { fit + 1 } else { fit }];
        rig.hear_vote(&vote_naming(&rig, 8, named));
        assert_eq!(serve(&mut rig, 8, named), named.len());
        rig.hear_votes(1..=7);
        rig.wait(GRACE);
        assert_eq!(proposed(&rig).unwrap().contains(&8), !is_heavy);
    }
}

#[test]
fn a_leader_takes_a_vote_that_names_any_amount_of_what_was_told_in_time() {
    let mut rig = next_leader();
    let all = certificates(&rig, 0..300);
    tell(&mut rig, 8, &all, &[]);
    rig.wait(GRACE);
    serve(&mut rig, 8, &all);
    rig.wait_for_cut();
    rig.hear_vote(&vote_naming(&rig, 8, &all));
    rig.hear_votes(1..=7);
    assert_eq!(proposed(&rig).unwrap().len(), 9);
}

#[test]
fn a_leader_leaves_out_a_vote_that_is_longer_than_its_uploads_need() {
    let mut rig = next_leader();
    rig.wait_for_cut();
    let padded = rig.vote(8, |vote| {
        pad(vote, 4000);
    });
    rig.hear_vote(&padded);
    rig.hear_votes(1..=7);
    rig.wait(GRACE);
    assert_eq!(proposed(&rig), Some(Vec::from_iter(0..=7)));
}

#[test]
fn two_views_after_the_cut_the_lightest_heavy_vote_makes_up_six() {
    let mut rig = next_leader();
    rig.wait_for_cut();
    let all = certificates(&rig, 0..250);
    for (seat, named) in [(7, &all[..150]), (8, &all[150..])] {
        rig.hear_vote(&vote_naming(&rig, seat, named));
        serve(&mut rig, seat, named);
    }
    rig.hear_votes(1..=4);
    rig.assert_after(2 * VIEW + GRACE, |rig| {
        rig.said(Topic::Proposal(View::FIRST)).is_some()
    });
    assert_eq!(proposed(&rig), Some(vec![0, 1, 2, 3, 4, 8]));
}

#[test]
fn once_six_votes_are_complete_a_heavy_one_has_nothing_more_fetched_unless_it_is_proposed() {
    let mut rig = Rig::voting();
    let mut votes = rig.hear_votes(1..=5);
    votes.push(rig.vote(8, |vote| {
        vote.uploads = (0..1201).map(digest).collect();
        vote.uploads.sort();
    }));
    rig.hear_vote(&votes[5]);
    rig.wait(RESEND);
    assert_eq!(rig.fetched(8), []);
    rig.hear_proposal(&rig.proposal(0, digest(0), &votes))
        .unwrap();
    assert_eq!(count!(rig.fetched(3), Item::Descriptor(_)), 1024);
}

#[test]
fn a_two_faced_vote_does_not_take_the_place_of_a_heavy_one_that_is_needed() {
    let mut rig = next_leader();
    rig.wait_for_cut();
    let named = certificates(&rig, 0..100);
    rig.hear_votes(8..=8);
    rig.hear_vote(&rig.vote(8, |vote| vote.uploads = vec![digest(1)]));
    rig.hear_votes(1..=4);
    rig.hear_vote(&vote_naming(&rig, 5, &named));
    serve(&mut rig, 5, &named);
    rig.wait(2 * VIEW + GRACE);
    assert_eq!(proposed(&rig), Some(vec![0, 1, 2, 3, 4, 5]));
}

#[test]
fn dear_certificates_from_a_liar_do_not_make_an_honest_vote_heavy() {
    let mut rig = next_leader();
    let relays = rig.relays(0..128);
    let dear: Vec<_> = (relays.iter().cloned().map(|it| rig.certificate(it))).collect();
    let cheap: Vec<_> = (relays.chunks(64).map(|it| rig.certify(rig.batch(it)))).collect();
    assert!(bytes(&cheap) < 2 * RATE);
    tell(&mut rig, 8, &[], &dear);
    rig.wait(GRACE);
    serve(&mut rig, 8, &dear);
    rig.wait_for_cut();
    rig.hear_votes(1..=4);
    rig.hear_vote(&vote_naming(&rig, 5, &dear));
    tell(&mut rig, 5, &dear, &[]);
    rig.wait(GRACE);
    for certificate in cheap {
        rig.hear(5, Message::Certificate(certificate)).unwrap();
    }
    rig.wait(2 * GRACE);
    assert_eq!(proposed(&rig), Some(vec![0, 1, 2, 3, 4, 5]));
}

#[test]
fn a_void_certificate_is_not_told_on_and_does_not_keep_a_good_one_from_being_fetched() {
    let mut rig = Rig::new();
    rig.publish_revocation(1);
    rig.pass(4);
    let void = certificates(&rig, 0..1);
    tell(&mut rig, 1, &void, &[]);
    rig.wait(GRACE);
    serve(&mut rig, 1, &void);
    tell(&mut rig, 2, &void, &[]);
    rig.wait(2 * GRACE);
    assert_eq!((told(&rig).fetched, rig.fetched(2).len()), (vec![], 1));
}

#[test]
fn what_a_document_made_it_drop_is_not_told_afterwards() {
    let mut rig = Rig::voting();
    let all = certificates(&rig, 0..1);
    tell(&mut rig, 1, &all, &[]);
    rig.wait(GRACE);
    serve(&mut rig, 1, &all);
    rig.publish(|body| list(body, [0]));
    rig.wait(GRACE);
    assert_eq!(told(&rig), Told::default());
}

#[test]
fn all_that_a_peer_has_stamped_within_the_liars_shares_is_fetched() {
    let mut rig = Rig::new();
    rig.pass(1);
    let batch = |at: u32| rig.certify(rig.batch(&rig.relays(at * 64..at * 64 + 64)));
    let all: Vec<_> = (0..130).map(batch).collect();
    assert!(bytes(&all) < 2 * RATE * 50);
    for certificate in &all {
        let stamped = certificate.batch.header.descriptors.clone();
        let told = Told {
            stamped,
            ..Told::default()
        };
        rig.hear(1, Message::Told(told)).unwrap();
    }
    rig.wait(GRACE);
    assert_eq!(serve(&mut rig, 1, &all), all.len());
}

#[test]
fn a_vote_that_names_what_the_parent_lists_is_heavy_as_peers_have_dropped_that() {
    let mut rig = Rig::stopped(25, |_| {}).started();
    let all = certificates(&rig, 0..300);
    hold_all(&mut rig, 8, &all);
    rig.publish(|body| list(body, 0..300));
    rig.wait_for_cut();
    rig.hear_vote(&vote_naming(&rig, 8, &all));
    rig.hear_votes(1..=7);
    rig.wait(GRACE);
    assert_eq!(proposed(&rig), Some(Vec::from_iter(0..=7)));
}

#[test]
fn a_vote_has_no_room_for_newcomers_on_account_of_relays_that_have_not_moved() {
    let mut rig = Rig::stopped(26, |body| list(body, 0..3000)).started();
    let revised: Vec<_> = (0..3000).map(|relay| rig.revision(relay, 9)).collect();
    let all: Vec<_> = (revised.chunks(64).map(|it| rig.certify(rig.batch(it)))).collect();
    hold_all(&mut rig, 1, &all);
    rig.wait_for_cut();
    let padded = rig.vote(8, |vote| {
        vote.uploads = revised.iter().map(|it| it.digest()).collect();
        vote.uploads.sort();
        pad(vote, 8000);
    });
    rig.hear_vote(&padded);
    rig.hear_votes(1..=7);
    rig.wait(GRACE);
    assert_eq!(proposed(&rig), Some(Vec::from_iter(0..=7)));
}

#[test]
fn after_a_document_it_asks_its_peers_to_tell_anew_and_answers_them_once_a_second() {
    let mut rig = Rig::new();
    rig.script(1..=8, |peer| peer.tells = false);
    let all = certificates(&rig, 0..1);
    hold_all(&mut rig, 1, &all);
    rig.publish(|_| {});
    let ask = find!(rig.sent(7), Message::Told(told) if told.asks_anew => told).unwrap();
    rig.forget();
    for _ in 0..3 {
        rig.hear(7, Message::Told(ask.clone())).unwrap();
    }
    assert_eq!(told(&rig).stamped, digests(&all));
    rig.assert_after(RESEND, |rig| told(rig).stamped.len() == 2);
}

#[test]
fn one_upload_that_a_peer_never_gives_holds_up_none_of_its_others() {
    let mut rig = Rig::new();
    let all = certificates(&rig, 0..300);
    tell(&mut rig, 1, &all, &[]);
    rig.wait(GRACE);
    assert_eq!(serve(&mut rig, 1, &all[1..]), 299);
}

#[test]
fn what_is_listed_already_is_not_told_of() {
    let mut rig = Rig::with(|body| list(body, [0]));
    let all = certificates(&rig, 0..2);
    hold_all(&mut rig, 1, &all);
    rig.wait(GRACE);
    assert_eq!(told(&rig).stamped, digests(&all[1..]));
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
fn a_peer_pays_once_for_a_certificate_that_is_asked_for_in_pieces() {
    let mut rig = Rig::new();
    let relays = rig.relays(0..4000);
    let all: Vec<_> = (relays.chunks(47).map(|it| rig.certify(rig.batch(it)))).collect();
    let just_enough = Duration::from_millis((1000 * bytes(&all) / (2 * RATE)) as u64);
    rig.wait_until(rig.next_cut() - just_enough);
    let stamped = relays.iter().map(|it| it.digest()).collect();
    let news = Told {
        stamped,
        ..Told::default()
    };
    rig.hear(5, Message::Told(news)).unwrap();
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
    rig.wait(GRACE);
    assert_eq!(told(&rig).fetched.len(), 4000);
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
fn a_document_drops_the_certificates_that_two_liars_gave_in_turn_for_one_upload() {
    let mut rig = Rig::new();
    let (relay, mut turns) = (rig.relay(0), 0);
    for (other, seat) in (1..=20).zip([7, 8].into_iter().cycle()) {
        let another = rig.certify(rig.batch(&[relay.clone(), rig.relay(other)]));
        let [told, untold] = [vec![relay.digest()], vec![]].map(|stamped| {
            let is_anew = true;
            Message::Told(Told {
                is_anew,
                stamped,
                ..Told::default()
            })
        });
        rig.forget();
        rig.hear(seat, told).unwrap();
        rig.wait(GRACE);
        turns += rig.fetched(seat).len();
        let answers = [Message::Certificate(another), untold];
        rig.give_all(answers.map(|message| rig.message(seat, &message)));
    }
    assert_eq!(rig.records(StoragePlace::Disk, "fetched-"), turns);
    rig.pass(1);
    assert_eq!(rig.records(StoragePlace::Disk, "fetched-"), 1);
}
