//! After every start: learning what peers hold before it votes or stamps.

use lanternway_format::{DocumentId, Height, Period, testing};
use lanternway_protocol::{
    Event, Input, Message, Offence, UploadError, Waiting,
    message::{Date, Dated, Item},
};

use crate::rig::*;

/// An authority that has just started, and whose catch-up the seats up to this one have answered.
fn answered_by(last: u8) -> Rig {
    let mut rig = Rig::stopped(START, |_| {});
    rig.script(last + 1..=8, |peer| peer.helps_catch_up = false);
    rig.started()
}

fn holdings(rig: &Rig, newest: Option<DocumentId>, uploads: Vec<Dated>) -> Message {
    let nonce = find!(rig.sent(8), Message::CatchUp { nonce } => nonce).unwrap();
    Message::Holdings {
        nonce,
        newest,
        uploads,
    }
}

pub fn invented(number: usize) -> Dated {
    let (descriptor, date) = (digest(number), Date::default());
    Dated { descriptor, date }
}

fn has_caught_up(rig: &Rig) -> bool {
    count!(rig.events(), Event::CaughtUp) == 1
}

#[test]
fn it_catches_up_from_five_peers_and_gives_the_silent_ones_a_grace() {
    assert!(has_caught_up(&answered_by(8)));
    answered_by(7).assert_after(GRACE, has_caught_up);
    let mut rig = answered_by(4);
    rig.wait(PING);
    rig.hear(5, holdings(&rig, None, vec![])).unwrap();
    rig.assert_after(GRACE, has_caught_up);
}

#[test]
fn until_it_has_caught_up_it_neither_votes_nor_accepts_nor_stamps() {
    let mut rig = answered_by(4);
    let relay = rig.relay(1);
    assert_eq!(rig.upload(&relay), Err(UploadError::NotReady));
    assert_eq!(rig.probes(), 0);
    assert!(!rig.accepts(&relay));
    assert_eq!(rig.hold(&rig.certificate(relay)), Ok(None));
    rig.wait_for_cut();
    assert_eq!(
        (rig.has_voted(), rig.waiting()),
        (false, vec![Waiting::CatchingUp])
    );
    rig.script(5..=8, |peer| peer.helps_catch_up = true);
    rig.wait(RESEND);
    assert!(rig.has_voted());
}

#[test]
fn an_answer_to_an_earlier_runs_question_does_not_count() {
    let mut rig = answered_by(4);
    let old = holdings(&rig, None, vec![]);
    rig.restart();
    rig.hear(5, old).unwrap();
    rig.wait(PING);
    assert!(!has_caught_up(&rig));
}

#[test]
fn a_peer_counts_once_its_document_and_then_its_certificates_are_held() {
    let mut rig = Rig::new();
    let [held, lacked] = [1, 2].map(|relay| rig.certificate(rig.relay(relay)));
    rig.hold(&held).unwrap();
    rig.script(5..=8, |peer| peer.helps_catch_up = false);
    rig.restart();
    rig.script(1..=8, |peer| peer.tells_time = false);
    let document = rig.net.sign(rig.child(Period(START + 1)));
    rig.hear(
        5,
        holdings(
            &rig,
            Some(document.id()),
            vec![dated(&held), dated(&lacked)],
        ),
    )
    .unwrap();
    rig.hear(5, body_message(&document)).unwrap();
    assert_eq!(
        rig.fetched(5),
        [
            Item::Body(document.digest()),
            Item::Descriptor(dated(&lacked))
        ]
    );
    rig.wait(GRACE);
    rig.hear(5, Message::Certificate(lacked)).unwrap();
    rig.assert_after(GRACE, has_caught_up);
}

#[test]
fn it_recovers_an_upload_for_as_long_as_the_peer_has_it_and_then_votes_for_it() {
    let mut rig = answered_by(4);
    let [old, young] = [12, 0].map(|age| rig.certificate_at(Height(START - age), rig.relay(1)));
    for (seat, certificate) in [(5, &old), (6, &young)] {
        rig.hear(seat, holdings(&rig, None, vec![dated(certificate)]))
            .unwrap();
    }
    rig.hear(5, Message::Certificate(old)).unwrap();
    rig.hear(6, Message::Certificate(young.clone())).unwrap();
    rig.pass(1);
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().uploads, [upload_of(&young)]);
}

#[test]
fn a_peer_that_names_what_it_does_not_give_delays_it_by_one_view() {
    let period = Period(START + 1);
    for (newest, certificates) in [
        (None, vec![invented(1)]),
        (
            Some(DocumentId {
                period,
                digest: digest(1),
            }),
            vec![],
        ),
    ] {
        let mut rig = answered_by(7);
        rig.hear(8, holdings(&rig, newest, certificates)).unwrap();
        rig.assert_after(VIEW, has_caught_up);
    }
}

#[test]
fn it_asks_the_silent_each_second_and_on_a_new_link_and_the_incomplete_after_two_views() {
    let mut rig = answered_by(1);
    rig.hear(2, holdings(&rig, None, vec![invented(1)]))
        .unwrap();
    let asked = |rig: &Rig| [1, 2, 3].map(|seat| count!(rig.sent(seat), Message::CatchUp { .. }));
    rig.assert_after(RESEND, |rig| asked(rig) == [1, 1, 2]);
    rig.assert_after(2 * VIEW - RESEND, |rig| asked(rig)[1] == 2);
    rig.wait(GRACE);
    rig.give(Input::Connected(rig.identity(3))).unwrap();
    assert_eq!(asked(&rig), [1, 2, 7]);
}

#[test]
pub fn a_peer_names_at_most_two_certificates_for_each_entry_that_a_list_can_have() {
    let mut rig = answered_by(4);
    for (count, outcome) in [
        (500_001, Err(Offence::TooManyCertificates(500_001))),
        (500_000, Ok(())),
    ] {
        let (nonce, newest, certificates) = (0, None, vec![invented(1); count]);
        assert_eq!(
            rig.hear(
                5,
                Message::Holdings {
                    nonce,
                    newest,
                    uploads: certificates
                }
            ),
            outcome
        );
    }
}

#[test]
fn it_fetches_256_uploads_at_a_time_from_each_peer_and_different_ones() {
    let mut rig = answered_by(4);
    for seat in 5..=8 {
        rig.hear(
            seat,
            holdings(&rig, None, (0..8000).map(invented).collect()),
        )
        .unwrap();
    }
    let asked = [5, 6, 7, 8].map(|seat| rig.fetched(seat));
    assert_eq!(asked.each_ref().map(Vec::len), [256; 4]);
    let different = std::collections::BTreeSet::from_iter(asked.concat());
    assert_eq!(different.len(), 4 * 256);
}

#[test]
fn it_names_to_a_peer_the_unlisted_certificates_and_those_of_the_last_three_documents() {
    let mut rig = Rig::with(|body| list(body, 1..=2));
    let held = [(1, 3), (2, 4), (3, 6), (4, 0)]
        .map(|(relay, age)| rig.certificate_at(Height(START - age), rig.relay(relay)));
    for certificate in &held {
        rig.hold(certificate).unwrap();
    }
    rig.hear(1, Message::CatchUp { nonce: 7 }).unwrap();
    let mut certificates = [0, 2, 3].map(|index| dated(&held[index])).to_vec();
    certificates.sort();
    let newest = Some(rig.newest().id());
    assert_eq!(
        rig.sent(1).pop(),
        Some(Message::Holdings {
            nonce: 7,
            newest,
            uploads: certificates
        })
    );
}

#[test]
fn only_a_member_is_told_what_it_holds_and_once_a_grace() {
    let mut rig = Rig::new();
    let question = Message::CatchUp { nonce: 7 };
    rig.forget();
    let (from, bytes) = (testing::key("stranger", 0).public(), question.encode());
    rig.give(Input::Message { from, bytes }).unwrap();
    assert!(rig.actions.is_empty());
    for (wait, answers) in [(INSTANT, 1), (GRACE - INSTANT, 1), (INSTANT, 2)] {
        rig.wait(wait);
        rig.hear(1, question.clone()).unwrap();
        assert_eq!(count!(rig.sent(1), Message::Holdings { .. }), answers);
    }
}

#[test]
fn however_often_a_relay_is_restated_a_peer_is_asked_to_hold_it_once_and_not_once_it_is_final() {
    for (documents, named) in [(0, 1), (2, 0)] {
        let mut rig = Rig::with(|body| list(body, [0]));
        rig.pass(documents);
        let restated = |age| rig.descriptor(0, |it| it.published = it.published - RESEND * age);
        let all: Vec<_> = (0..64).map(restated).collect();
        for lead in 0..3 {
            let mut batch = rig.batch(&all);
            batch.header.height = batch.header.height.after(lead);
            assert!(rig.hold(&rig.certify(batch)).unwrap().is_some());
        }
        rig.hear(2, Message::CatchUp { nonce: 7 }).unwrap();
        let uploads = find!(rig.sent(2), Message::Holdings { uploads, .. } => uploads.len());
        assert_eq!(uploads, Some(named));
    }
}
