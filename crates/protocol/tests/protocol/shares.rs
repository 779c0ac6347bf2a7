//! An authority stamps from each origin only what can spread before the cut.

use std::{ops::Range, time::Duration};

use lanternway_format::{Height, Period};
use lanternway_protocol::{Message, message::Certificate};

use crate::rig::*;

/// One origin's share of each second, in a list of up to 8,000 entries.
pub const RATE: usize = 24_000;

/// An authority whose peer in seat 8 never tells of an upload, so that no share is given back.
fn with_one_silent(mut rig: Rig) -> Rig {
    rig.script([8], |peer| peer.tells = false);
    rig
}

/// A certificate for each of these relays. That is the dearest way to prove them.
pub fn certificates(rig: &Rig, relays: Range<u32>) -> Vec<Certificate> {
    (relays.map(|relay| rig.certificate(rig.relay(relay)))).collect()
}

/// Asserts that these certificates come as close to a limit as whole ones can.
#[track_caller]
fn assert_fill(certificates: &[Certificate], limit: usize) {
    let (all, one) = (bytes_of(certificates), bytes_of(&certificates[..1]));
    assert!(all.abs_diff(limit) < one + limit / 100, "{all} of {limit}");
}

/// The peer in this seat asks it to stamp all these at once. Returns how many it stamps at once.
pub fn hold_all(rig: &mut Rig, seat: u8, all: &[Certificate]) -> usize {
    rig.forget();
    let hold = |each: &Certificate| rig.message(seat, &Message::Hold(each.clone()));
    rig.give_all(all.iter().map(hold).collect::<Vec<_>>());
    stamps(rig, seat).len()
}

fn stamps(rig: &Rig, seat: u8) -> Vec<Period> {
    let period = |message| find!([message], Message::Stamp { stamp, .. } => stamp.from);
    rig.sent(seat).into_iter().filter_map(period).collect()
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
    assert!(bytes_of(&all[..at_once + stamps(&rig, 1).len()]) <= RATE + RATE / 2);
}

#[test]
#[ignore = "long"]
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
fn a_restart_gives_an_origin_no_new_share() {
    let mut rig = with_one_silent(Rig::new());
    rig.wait_until(rig.next_cut() - PING);
    for run in 0..3 {
        for relay in 150 * run..150 * run + 150 {
            rig.hold(&rig.certificate(rig.relay(relay))).unwrap();
        }
        rig.stop_for(RESEND);
        rig.restart();
    }
    rig.wait_for_cut();
    let one = bytes_of(&[rig.certificate(rig.relay(0))]);
    let named = rig.opened_vote().uploads.len() * one;
    assert!(named.abs_diff(6 * RATE) < 2 * one, "{named}");
}

#[test]
fn an_origin_is_told_when_6_kb_more_of_its_share_is_free_than_it_can_know() {
    for (count, is_told) in [(5, false), (12, true)] {
        let mut rig = Rig::new();
        let all = certificates(&rig, 0..count);
        hold_all(&mut rig, 1, &all);
        rig.wait(GRACE / 5);
        let used = find!(rig.sent(1), Message::ShareUsed(used) => used);
        assert_eq!(used, is_told.then_some(Duration::ZERO));
    }
}
