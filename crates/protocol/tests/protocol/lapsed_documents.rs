//! A document whose keys have expired may be true, or forged to bring back a hand-over that was withdrawn.

use lanternway_format::{Period, UnverifiedDocument};
use lanternway_protocol::{Input, Message, Offence, message::Recall};

use crate::{phases::unready_pong, rig::*, stale_keys::key_until};

#[test]
pub fn it_learns_of_a_handover_from_expired_keys_only_if_three_peers_hold_their_document() {
    let mut rig = Rig::new();
    let handover = rig.handover(5, 0).handover;
    rig.newest = None;
    rig.script(1..=8, |peer| peer.tells_time = false);
    rig.restart();
    let mut net = rig.net.clone();
    net.signers = Vec::from_iter((0..9).map(|seat| key_until(&rig, seat, 5)));
    let mut body = net.body(Period(5), None, Vec::new());
    body.handovers.push(handover);
    let old = net.sign_by(body, 1..7);
    for seat in 1..=3 {
        let (id, signatures) = (old.id(), old.signatures().to_vec());
        rig.hear(seat, Message::Published { id, signatures })
            .unwrap();
        assert_eq!(rig.give(Input::Document(old.clone())).is_ok(), seat == 3);
        assert_eq!(rig.newest.is_some(), seat == 3);
    }
}

/// It has no document, and so many peers answer that they have none. Returns a lapsed one with a hand-over.
fn beside_a_lapsed_document(level: u8, knows_rival: bool) -> (Rig, UnverifiedDocument) {
    beside_one_of_rank(0, level, knows_rival)
}

fn beside_one_of_rank(rank: u64, level: u8, knows_rival: bool) -> (Rig, UnverifiedDocument) {
    let mut rig = Rig::new();
    let (handover, rival) = (rig.handover(5, rank).handover, rig.handover(1000, 1));
    if knows_rival {
        rig.give(Input::Handover(rival)).unwrap();
    }
    rig.newest = None;
    rig.script(1..=8, |peer| peer.tells_time = false);
    rig.script(1..=level, |peer| peer.tells_time = true);
    rig.restart();
    let mut net = rig.net.clone();
    net.signers = Vec::from_iter((0..9).map(|seat| key_until(&rig, seat, 5)));
    let mut body = net.body(Period(5), None, Vec::new());
    body.handovers.push(handover);
    (rig, net.sign_by(body, 1..7))
}

#[test]
fn it_learns_of_one_that_nobody_holds_if_three_peers_have_nothing_newer_or_five_beside_a_rival() {
    for (level, knows_rival, is_taken) in [
        (3, false, true),
        (2, false, false),
        (5, true, true),
        (4, true, false),
    ] {
        let (mut rig, old) = beside_a_lapsed_document(level, knows_rival);
        let outcome = rig.give(Input::Document(old));
        assert_eq!(rig.newest.is_some(), is_taken, "{level}, {knows_rival}");
        assert_eq!(outcome.is_ok(), is_taken);
    }
}

#[test]
fn a_lost_peer_is_not_one_of_three_that_have_nothing_newer() {
    for recall in [Recall::Kept, Recall::Blank, Recall::Lost, Recall::New] {
        let (mut rig, old) = beside_a_lapsed_document(2, false);
        rig.hear(3, unready_pong(&rig, 3, recall)).unwrap();
        assert_eq!(
            rig.give(Input::Document(old)).is_err(),
            recall.is_lost(),
            "{recall:?}"
        );
    }
}

/// It knows a rival of rank 1, and reaches four peers. Two hold the document, and give its hand-over this rank
/// when they are asked. The sixth is the newcomer, to which it has no link until it takes the document.
fn takes_it_among_the_last_six(rank: u64) -> bool {
    let (mut rig, old) = beside_one_of_rank(rank, 4, true);
    for seat in 1..=2 {
        let (id, signatures) = (old.id(), old.signatures().to_vec());
        rig.hear(seat, Message::Published { id, signatures })
            .unwrap();
    }
    assert!(rig.give(Input::Document(old)).is_err());
    rig.wait(PING);
    let ranked = rig.handover(5, rank);
    if (rig.sent(1)).contains(&Message::Doubt(ranked.handover.clone())) {
        rig.hear(1, Message::Approved(ranked)).unwrap();
    }
    rig.newest.is_some()
}

#[test]
fn one_that_missed_a_replacement_takes_a_lapsed_document_among_the_last_six() {
    assert!(takes_it_among_the_last_six(2), "it waits");
}

/// A limit. It sees just what two liars could show it if the replacement had come in time.
#[test]
#[should_panic(expected = "it waits")]
fn one_whose_replacement_came_too_late_takes_a_lapsed_document_among_the_last_six() {
    assert!(takes_it_among_the_last_six(0), "it waits");
}

#[test]
fn it_gives_the_rank_of_a_handover_that_has_started_to_a_peer_that_doubts_it() {
    let mut rig = Rig::new();
    let [ranked, other] = [START + 1, 1000].map(|from| rig.handover(from, 2));
    rig.give(Input::Handover(ranked.clone())).unwrap();
    let mut body = rig.child(Period(START + 1));
    body.handovers.push(ranked.handover.clone());
    rig.give(Input::Document(rig.net.sign_by(body, 1..7)))
        .unwrap();
    rig.restart();
    for (doubted, is_given) in [(&other, false), (&ranked, true)] {
        rig.forget();
        rig.hear(1, Message::Doubt(doubted.handover.clone()))
            .unwrap();
        let answer = Message::Approved(ranked.clone());
        assert_eq!(rig.sent(1).contains(&answer), is_given);
    }
}

#[test]
fn liars_that_pass_on_a_withdrawn_handover_first_do_not_make_it_take_a_forged_document() {
    let (mut rig, forged) = beside_a_lapsed_document(2, false);
    let withdrawn = rig.handover(5, 0);
    let newcomer = withdrawn.handover.member.identity;
    rig.hear(1, Message::Approved(withdrawn)).unwrap();
    let (id, signatures) = (forged.id(), forged.signatures().to_vec());
    let bytes = Message::Published { id, signatures }.encode();
    for from in [rig.identity(1), rig.identity(2), newcomer] {
        let bytes = bytes.clone();
        rig.give(Input::Message { from, bytes }).unwrap();
    }
    assert!(rig.give(Input::Document(forged)).is_err());
    assert!(rig.newest.is_none());
}

#[test]
fn it_does_not_vote_beside_a_doubted_document_and_takes_it_from_three_holders() {
    let (mut rig, _) = beside_a_lapsed_document(8, true);
    let mut net = rig.net.clone();
    net.signers = Vec::from_iter((0..9).map(|seat| key_until(&rig, seat, 5)));
    let mut body = net.body(Period(5), None, Vec::new());
    body.handovers.push(rig.handover(5, 0).handover);
    let old = net.sign_by(body, 1..7);
    // It has caught up. Then four peers fall silent for so long that their answers no longer count.
    rig.script(5..=8, |peer| peer.tells_time = false);
    rig.wait(rig.schedule().length * 2);
    assert!(rig.give(Input::Document(old.clone())).is_err());
    rig.give(Input::FallbacksChecked).unwrap();
    rig.forget();
    rig.wait_for_cut();
    assert_eq!(
        rig.waiting().last(),
        Some(&lanternway_protocol::Waiting::NoDocument)
    );
    for seat in 1..=3 {
        let (id, signatures) = (old.id(), old.signatures().to_vec());
        rig.hear(seat, Message::Published { id, signatures })
            .unwrap();
        assert_eq!(rig.newest.is_some(), seat == 3);
    }
}

#[test]
fn it_does_not_vote_on_an_older_document_beside_a_doubted_one() {
    for is_shown in [false, true] {
        let mut rig = Rig::stopped(3, |_| {}).started();
        rig.give(Input::Handover(rig.handover(1000, 1))).unwrap();
        rig.script(5..=8, |peer| peer.tells_time = false);
        rig.wait(rig.schedule().length * 5);
        let mut net = rig.net.clone();
        net.signers = Vec::from_iter((0..9).map(|seat| key_until(&rig, seat, 5)));
        let mut body = net.body(Period(5), None, Vec::new());
        body.handovers.push(rig.handover(5, 0).handover);
        if is_shown {
            let outcome = rig.give(Input::Document(net.sign_by(body, 1..7)));
            assert_eq!(outcome, Err(Offence::LapsedDocument(Period(5))));
        }
        rig.forget();
        rig.wait_for_cut();
        assert_eq!(rig.has_voted(), !is_shown);
    }
}

#[test]
fn it_keeps_a_doubted_document_and_takes_it_once_it_is_backed() {
    let (mut rig, old) = beside_a_lapsed_document(4, true);
    assert!(rig.give(Input::Document(old.clone())).is_err());
    rig.script(1..=8, |peer| peer.tells_time = true);
    rig.wait_for_cut();
    assert_eq!(rig.newest().id(), old.id());
}
