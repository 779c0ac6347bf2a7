//! Only a ready authority gives an answer that peers count.

use lanternway_format::{KeyCertificate, Period, Timestamp, testing};
use lanternway_protocol::{
    Action, Event, Input, Message, StoragePlace, Waiting,
    message::{Question, Recall, Report},
};

use crate::{hosts::displace, relays::in_production, rig::*, rounds::ROUND};

/// The answer of this seat to its last ping, while it isn't ready.
pub fn unready_pong(rig: &Rig, seat: u8, recall: Recall) -> Message {
    Message::UnreadyPong {
        nonce: rig.pings_to(seat).pop().unwrap(),
        clock: rig.time(),
        clock_setting: 0,
        newest: None,
        recall,
    }
}

/// Restarts it among peers that tell the time, and don't answer its catch-up.
fn restart_unhelped(rig: &mut Rig, lost: &[StoragePlace]) {
    rig.script(1..=8, |peer| peer.helps_catch_up = false);
    rig.restart_without(lost);
}

fn help(rig: &mut Rig) {
    rig.script(1..=8, |peer| peer.helps_catch_up = true);
    rig.wait(RESEND);
}

/// Shows a running authority that another host held its seat before it started.
fn find_out_that_it_is_lost(rig: &mut Rig) {
    rig.script(1..=8, |peer| peer.helps_catch_up = false);
    let earlier = crate::hosts::tenure(rig, &rig.net.signers[0], rig.time() - PERIOD);
    rig.hear(1, Message::Tenure(earlier)).unwrap();
    assert_eq!(obstacle(rig), Some(Waiting::Lost));
}

fn obstacle(rig: &Rig) -> Option<Waiting> {
    find!(rig.events().rev(), Event::Obstacle(it) => *it).expect("it has said nothing")
}

#[test]
fn until_it_is_ready_it_answers_a_ping_with_what_it_has_kept() {
    for (lost, kept) in [
        (&[][..], Recall::Kept),
        (&[StoragePlace::Disk], Recall::Lost),
    ] {
        let mut rig = Rig::new();
        restart_unhelped(&mut rig, lost);
        rig.hear(1, Message::Ping { nonce: 7 }).unwrap();
        assert_eq!(
            find!(rig.sent(1), Message::UnreadyPong { recall, .. } => recall),
            Some(kept)
        );
        assert_eq!(count!(rig.sent(1), Message::Pong { .. }), 0);
        help(&mut rig);
        assert_eq!(count!(rig.sent(1), Message::Pong { nonce: 7, .. }), 1);
    }
}

#[test]
fn a_peer_that_is_not_ready_is_not_one_of_the_five_that_a_commit_needs() {
    for recall in [Recall::Kept, Recall::Blank, Recall::Lost, Recall::New] {
        let mut rig = Rig::new();
        rig.script(5..=8, |peer| peer.tells_time = false);
        rig.restart();
        rig.hear(5, unready_pong(&rig, 5, recall)).unwrap();
        rig.wait_for_cut();
        rig.hear_votes(1..=5);
        rig.hear_claims(1..=6, PREPARE, digest(1));
        rig.hear(5, unready_pong(&rig, 5, recall)).unwrap();
        assert_eq!((rig.has_voted(), rig.said(COMMIT)), (true, None));

        let again = rig.pong(5, rig.pings_to(5).pop().unwrap());
        rig.forget();
        rig.hear(5, again).unwrap();
        assert_eq!(rig.said(COMMIT), Some(digest(1)));
        assert_eq!(count!(rig.events(), Event::Clock { .. }), 0);
    }
}

#[test]
fn one_that_has_lost_its_disk_in_a_round_agrees_to_nothing_until_it_is_ready() {
    let mut rig = Rig::voting();
    restart_unhelped(&mut rig, &[StoragePlace::Disk]);
    let proposed = rig.hear_good_proposal().digest();
    rig.hear_claims(1..=6, PREPARE, proposed);
    assert_eq!([PREPARE, COMMIT].map(|it| rig.said(it)), [None; 2]);
    help(&mut rig);
    assert_eq!(
        [PREPARE, COMMIT].map(|it| rig.said(it)),
        [Some(proposed); 2]
    );
}

#[test]
fn one_whose_journal_another_host_may_have_outrun_asks_for_no_view() {
    let mut rig = Rig::voting();
    restart_unhelped(&mut rig, &[]);
    rig.hear_requests(1..=3, 1);
    assert!(!rig.has_asked_for_view(1));
    help(&mut rig);
    assert!(rig.has_asked_for_view(1));
}

#[test]
fn one_that_finds_itself_lost_backs_no_stamp() {
    let mut rig = Rig::new();
    let certificate = rig.certificate(rig.relay(1));
    rig.hold(&certificate).unwrap();
    let question = Question {
        selection: id_of(&certificate),
        asked: rig.time(),
    };
    rig.hear(2, Message::AskBacking(question)).unwrap();
    find_out_that_it_is_lost(&mut rig);
    rig.hear(3, Message::AskBacking(question)).unwrap();
    let backings = [2, 3].map(|seat| count!(rig.sent(seat), Message::Backing { .. }));
    assert_eq!(backings, [1, 0]);
}

#[test]
fn one_that_finds_itself_lost_during_a_probe_accepts_nothing() {
    for is_lost in [false, true] {
        let mut rig = Rig::with(in_production);
        rig.world.are_relays_up = None;
        let relay = rig.relay(100);
        let batch = rig.batch(std::slice::from_ref(&relay));
        assert_eq!((rig.offer(&batch), rig.probes()), (Ok(0), 1));
        if is_lost {
            find_out_that_it_is_lost(&mut rig);
        }
        rig.answer_probe(&relay, true);
        assert_eq!(rig.accepted(&batch), u64::from(!is_lost));
        // It judged the upload before it had caught up.
        help(&mut rig);
        assert_eq!(rig.accepted(&batch), u64::from(!is_lost));
    }
}

#[test]
fn between_rounds_it_says_at_once_why_it_would_not_vote() {
    let mut rig = Rig::new();
    assert_eq!(obstacle(&rig), None);
    for (lost, reason) in [
        (&[][..], Waiting::CatchingUp),
        (&[StoragePlace::Disk], Waiting::Lost),
    ] {
        restart_unhelped(&mut rig, lost);
        assert_eq!(obstacle(&rig), Some(reason));
        help(&mut rig);
        assert_eq!(obstacle(&rig), None);
    }
    rig.script(1..=8, |peer| peer.tells_time = false);
    rig.wait(4 * PING);
    assert_eq!(obstacle(&rig), Some(Waiting::Clock));
    displace(&mut rig);
    assert_eq!(obstacle(&rig), Some(Waiting::Displaced));
}

#[test]
fn a_round_that_it_sits_out_is_an_obstacle_until_that_is_published() {
    let mut rig = Rig::voting();
    rig.restart_without(&[StoragePlace::Journal]);
    assert_eq!(obstacle(&rig), Some(Waiting::SittingOut));
    let document = rig.net.sign(rig.child(rig.round()));
    rig.give(Input::Document((*document).clone())).unwrap();
    assert_eq!(obstacle(&rig), None);
    rig.publish_revocation(0);
    assert_eq!(obstacle(&rig), Some(Waiting::Key));
}

#[test]
fn a_key_that_expires_becomes_an_obstacle() {
    let mut rig = Rig::new();
    rig.publish_revocation(0);
    let (identity, last) = (&rig.net.identities[0], Period(ROUND + 1));
    let mut key = testing::signer(identity, 9, 0);
    let span = Timestamp(0)..rig.schedule().valid_until(last);
    key.certificate = KeyCertificate::issue(identity, key.key.public(), 9, 0, span);
    rig.give(Input::NewKey(key)).unwrap();
    rig.wait_until(rig.schedule().cut(last));
    assert_eq!(obstacle(&rig), None);
    rig.wait_until(rig.schedule().cut(last.next()));
    assert_eq!(obstacle(&rig), Some(Waiting::Key));
}

#[test]
fn a_report_goes_from_the_driver_to_each_peers_driver() {
    let mut rig = Rig::new();
    let sent = Report {
        reaches: vec![rig.identity(1)],
        answered_by: Vec::new(),
        can_vote: true,
        newest: rig.round(),
    };
    rig.forget();
    rig.give(Input::Report(sent.clone())).unwrap();
    assert_eq!(count!(&rig.actions, Action::Send { .. }), 8);
    rig.hear(2, rig.sent(1).remove(0)).unwrap();
    let heard = find!(rig.events(), Event::Report { peer, report } => (*peer, report));
    assert_eq!(heard, Some((rig.identity(2), &sent)));
}

#[test]
fn it_reports_its_key_as_soon_as_it_hears_that_it_is_revoked() {
    let mut rig = Rig::new();
    let (identity, next) = (rig.identity(0), rig.revoking_key(0, 2));
    let certificate = next.certificate;
    rig.hear(
        1,
        Message::Revocation {
            identity,
            certificate,
        },
    )
    .unwrap();
    rig.wait(RESEND);
    assert_eq!(obstacle(&rig), Some(Waiting::Key));
    assert_eq!(
        find!(rig.events().rev(), Event::Revoked(it) => it[&identity]),
        Some(2)
    );
    rig.give(lanternway_protocol::Input::NewKey(next)).unwrap();
    rig.wait(RESEND);
    assert_eq!(obstacle(&rig), None);
}
