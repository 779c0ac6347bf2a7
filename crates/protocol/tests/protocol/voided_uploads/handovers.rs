//! The uploads of a committee that only void documents seated.

use lanternway_format::{
    Digest, Document, Epoch, Handover, Period, Rank, RankedHandover, Seat, SignedDescriptor,
    VoidPeriods,
    testing::{self, TestNetwork},
};
use lanternway_protocol::{
    Claim, Event, Input, Loss, Message, StoragePlace::Keys, Topic, message::Voided,
};

use super::{go_ahead, next_document, promise, shown, void_from};
use crate::{relays::*, rig::*};

/// Seat 8 is to be handed over in this period. Returns the newcomer's host.
pub(super) fn approve_handover(nine: &mut Nine, from: u64) -> (usize, Handover) {
    approve_nth_handover(nine, 1, from)
}

/// The first is of seat 8, the next of seat 7, and so on.
fn approve_nth_handover(nine: &mut Nine, epoch: u8, from: u64) -> (usize, Handover) {
    let identity = testing::key("authority", (8 + epoch).into());
    let newcomer = nine.add(testing::signer(&identity, 1, 0), None);
    nine.split(&[&Vec::from_iter(0..=newcomer)]);
    let handover = Handover {
        epoch: Epoch(epoch.into()),
        from: Period(from),
        seat: Seat(9 - epoch),
        member: testing::member((8 + epoch).into(), &identity),
        approvals: Vec::new(),
    };
    (newcomer, install(nine, &[0, newcomer], handover))
}

pub(super) fn install(nine: &mut Nine, hosts: &[usize], handover: Handover) -> Handover {
    let (number, approvals) = (0, Vec::new());
    let rank = Rank { number, approvals };
    let mut ranked = RankedHandover { handover, rank };
    for (seat, identity) in (0..6).zip(&nine.net.identities) {
        ranked.approve(nine.net.network.id(), Seat(seat), identity);
    }
    for host in hosts {
        nine.give(*host, Input::Handover(ranked.clone()));
    }
    nine.wait(PING);
    ranked.handover
}

#[test]
fn a_newcomer_that_was_seated_only_in_void_periods_catches_up_when_it_is_truly_seated() {
    let mut nine = after_a_document();
    let from = START + 16;
    let (newcomer, _) = approve_handover(&mut nine, from);
    let first = go_ahead(&mut nine, 60);
    nine.pass(1);
    assert_eq!(nine.newest(0).body().epoch(), Epoch(1));
    assert_eq!(nine.hosts[newcomer].awaited, None);
    void_from(&mut nine, first);
    // Five peers would do for one that has kept its memory.
    nine.split(&[ALL, &[0, 1, 2, 3, 4, newcomer]]);
    nine.wait_until(nine.net.network.schedule().cut(Period(from + 2)));
    assert_eq!(nine.newest(0).body().epoch(), Epoch(1));
    assert_eq!(nine.hosts[newcomer].awaited, Some(1));
    nine.split(&[&[ALL, &[newcomer]].concat()]);
    nine.pass(2);
    assert!(nine.newest(0).body().voters.contains(&Seat(8)));
}

#[test]
fn publication_resumes_though_four_pledged_on_the_true_time_and_restart_after_the_date() {
    let mut nine = after_a_document();
    let (_, handover) = approve_handover(&mut nine, START + 4);
    // Others have confirmed it on void documents. These four see none, and no true one is made.
    nine.split(&[]);
    let confirmation = |seat: u8| {
        let claim = Claim {
            topic: Topic::Confirmation,
            epoch: Epoch(0),
            period: Period(100),
            subject: handover.digest(),
        };
        claim.sign(
            &nine.net.network,
            &nine.net.signers[usize::from(seat)],
            Seat(seat),
        )
    };
    let message = Message::Handover {
        confirmations: (0..6).map(confirmation).collect(),
        releases: Vec::new(),
        handover,
    };
    for host in 4..8 {
        let (from, bytes) = (nine.net.signers[0].identity, message.encode());
        nine.give(host, Input::Message { from, bytes });
    }
    nine.pass(6);
    let has_pledged = |host: &&Host| host.stored.contains_key(&(Keys, "pledge-1".into()));
    assert_eq!(nine.hosts.iter().filter(has_pledged).count(), 4);
    nine.void(Period(98), Period(100));
    // The newcomer may have stamped with seats 1 to 3 and two liars, so its leaver can't be the sixth.
    let last_true = nine.newest(0).id();
    nine.split(&[&[0, 4, 5, 6, 7, 8]]);
    nine.pass(2);
    assert_eq!(nine.newest(0).id(), last_true);
    nine.split(&[&[0, 1, 4, 5, 6, 7]]);
    next_document(&mut nine, 2);
}

#[test]
fn what_a_committee_acknowledged_that_only_void_documents_seated_is_in_the_next_document() {
    let mut nine = after_a_document();
    let (newcomer, _) = approve_handover(&mut nine, START + 50);
    let first = go_ahead(&mut nine, 60);
    assert_eq!(nine.newest(0).body().epoch(), Epoch(1));
    nine.split(&[&[0, 1, 2, 3, 4, newcomer]]);
    let uploads = promise(&mut nine);
    void_from(&mut nine, first);
    // Three of these must fetch the certificates, and check them.
    nine.split(&[&[0, 1, 2, 5, 6, 7]]);
    next_document(&mut nine, 2);
    assert_eq!(nine.newest(0).body().epoch(), Epoch(0));
    assert_eq!(shown(&nine, &uploads), [true; 2]);
}

#[test]
#[ignore = "long"]
fn so_it_is_if_its_holders_lose_their_disks_one_by_one_and_periods_are_voided_again() {
    let mut nine = after_a_document();
    let (newcomer, _) = approve_handover(&mut nine, START + 50);
    let first = go_ahead(&mut nine, 60);
    nine.split(&[&[0, 1, 2, 3, 4, newcomer]]);
    let uploads = promise(&mut nine);
    void_from(&mut nine, first);
    nine.lose(|_, _, message| matches!(message, Message::Propose(_)));
    nine.split(&[ALL]);
    for holder in 0..5 {
        nine.pass(1);
        nine.wipe(holder);
    }
    nine.pass(1);
    assert_eq!(shown(&nine, &uploads), [false; 2]);
    nine.lose(|_, _, _| false);
    let first = go_ahead(&mut nine, 20);
    assert_eq!(shown(&nine, &uploads), [true; 2]);
    void_from(&mut nine, first);
    next_document(&mut nine, 2);
    assert_eq!(shown(&nine, &uploads), [true; 2]);
}

/// Hands over so many seats, one after another. The newcomers' hosts follow the founders'.
pub(super) fn hand_over(nine: &mut Nine, seats: u8) {
    for epoch in 1..=seats {
        let from = nine.newest(0).period().0 + 3;
        let (newcomer, _) = approve_nth_handover(nine, epoch, from);
        nine.give(newcomer, Input::Document((*nine.newest(0)).clone()));
        nine.pass(7);
        assert_eq!(nine.newest(0).body().epoch(), Epoch(epoch.into()));
    }
}

/// Only these hosts stamp a retirement.
pub(super) fn retire_among(nine: &mut Nine, stampers: &[usize]) -> SignedDescriptor {
    nine.split(&[stampers]);
    let upload = retirement(nine, 1);
    assert!(nine.upload_to(&stampers[..1], &upload)[0].is_ok());
    upload
}

/// Seats 3 and 4 lie, and hide their stamps. With these others they must make no document that lacks the
/// retirement, and must make one that has it once the `holder` is back.
pub(super) fn assert_retired_beside_liars(
    nine: &mut Nine,
    last_true: &Document,
    others: &[usize],
    holder: usize,
) {
    let mut side = others.to_vec();
    side.extend([3, 4].map(|seat| nine.twin(seat, last_true)));
    nine.split(&[&side]);
    nine.pass(3);
    assert!(
        nine.newest(0).id() == last_true.id() || is_retired(nine, 0, 1),
        "a document lacks the upload"
    );
    side.push(holder);
    nine.split(&[&side]);
    next_document(nine, 3);
    assert!(is_retired(nine, 0, 1));
}

#[test]
fn two_liars_break_no_receipt_that_a_void_newcomer_stamped() {
    for restarts in [false, true] {
        let mut nine = after_a_document();
        let last_true = nine.newest(0);
        let (newcomer, _) = approve_handover(&mut nine, START + 50);
        let first = go_ahead(&mut nine, 60);
        assert_eq!(nine.newest(0).body().epoch(), Epoch(1));
        retire_among(&mut nine, &[3, 4, 5, 6, 7, newcomer]);
        void_from(&mut nine, first);
        if restarts {
            nine.wait(PING);
            nine.restart(8);
        }
        assert_retired_beside_liars(&mut nine, &last_true, &[0, 1, 2, 8], 5);
    }
}

#[test]
fn nor_if_the_leaver_was_down_throughout_and_few_know_of_the_handover() {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    [1, 2, 8].into_iter().for_each(|host| nine.stop(host));
    let (newcomer, _) = approve_handover(&mut nine, START + 50);
    let first = go_ahead(&mut nine, 60);
    nine.pass(2);
    assert_eq!(nine.newest(0).body().epoch(), Epoch(1));
    retire_among(&mut nine, &[3, 4, 5, 6, 7, newcomer]);
    void_from(&mut nine, first);
    // It hears of that in the answers to its own catch-up.
    nine.lose(|_, _, message| matches!(message, Message::Voided(_)));
    nine.split(&[&[0, 1, 2, 8]]);
    [1, 2, 8].into_iter().for_each(|host| nine.restart(host));
    nine.wait(PING);
    assert!(nine.hosts[8].awaited.is_some());
    assert_retired_beside_liars(&mut nine, &last_true, &[0, 1, 2, 8], 5);
}

/// Seat 5 is a holder that has lost its disk, and the leaver would be the sixth of its peers.
#[test]
fn a_leaver_that_has_not_heard_of_its_void_handover_helps_nobody_to_catch_up() {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    nine.stop(8);
    let (newcomer, _) = approve_handover(&mut nine, START + 50);
    let first = go_ahead(&mut nine, 60);
    retire_among(&mut nine, &[3, 4, 5, 6, 7, newcomer]);
    void_from(&mut nine, first);
    nine.wipe(5);
    nine.restart(8);
    nine.lose(|from, to, message| {
        let tells = matches!(
            message,
            Message::Holdings { .. } | Message::HoldingsAndAccepted { .. } | Message::Voided(_)
        );
        tells && to == 8 && from < 9
    });
    assert_retired_beside_liars(&mut nine, &last_true, &[0, 1, 2, 5, 8], 6);
}

#[test]
#[ignore = "long"]
fn nor_do_they_break_one_that_three_void_newcomers_stamped() {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    let first = go_ahead(&mut nine, 60);
    hand_over(&mut nine, 3);
    retire_among(&mut nine, &[3, 4, 5, 9, 10, 11]);
    void_from(&mut nine, first);
    assert_retired_beside_liars(&mut nine, &last_true, &[0, 1, 2, 6, 7, 8], 5);
}

#[test]
#[ignore = "long"]
fn a_certificate_that_is_three_void_handovers_on_stops_no_publication() {
    // It is still held after no document, and in the reserve after three.
    for documents in [0, 3] {
        let mut nine = after_a_document();
        let first = go_ahead(&mut nine, 60);
        hand_over(&mut nine, 3);
        retire_among(&mut nine, &[0, 1, 2, 3, 4, 9, 10, 11]);
        nine.pass(documents);
        void_from(&mut nine, first);
        nine.split(&[ALL]);
        next_document(&mut nine, 2);
        assert!(is_retired(&nine, 0, 1));
    }
}

#[test]
fn a_leaver_makes_up_for_a_void_handover_only_once() {
    let mut nine = after_a_document();
    approve_handover(&mut nine, START + 50);
    let first = go_ahead(&mut nine, 60);
    void_from(&mut nine, first);
    next_document(&mut nine, 2);
    nine.split(&[&[0, 1, 2, 3, 4, 8]]);
    [0, 8].into_iter().for_each(|host| nine.restart(host));
    next_document(&mut nine, 2);
}

#[test]
fn a_member_that_only_moved_among_void_periods_has_nothing_to_make_up_for() {
    let mut nine = after_a_document();
    let mut member = testing::member(8, &nine.net.identities[8]);
    member.peer = "127.0.0.1:1000".into();
    let handover = Handover {
        epoch: Epoch(1),
        from: Period(START + 50),
        seat: Seat(8),
        member,
        approvals: Vec::new(),
    };
    install(&mut nine, &[0], handover);
    let first = go_ahead(&mut nine, 60);
    assert_eq!(nine.newest(0).body().epoch(), Epoch(1));
    nine.split(&[&[0, 1, 2, 3, 4, 8]]);
    void_from(&mut nine, first);
    next_document(&mut nine, 2);
}

pub(super) fn with_void(first: u64, last: u64) -> Rig {
    let (first, last) = (Period(first), Period(last));
    let net = TestNetwork::with(GENESIS, PERIOD, |it| {
        it.void.push(VoidPeriods { first, last })
    });
    Rig::stopped_in(net, START, |_| {}).started()
}

#[test]
fn a_leaver_is_lost_on_a_peers_word_only_for_an_approved_handover_that_a_voiding_can_have_undone() {
    let is_lost = |from, edit: fn(&mut Voided)| {
        let mut rig = with_void(100, 110);
        let handover = Handover {
            seat: Seat(0),
            member: testing::member(9, &testing::key("authority", 9)),
            ..rig.handover(from, 0).handover
        };
        let approvals = Vec::new();
        let handover = rig
            .approved(
                Handover {
                    approvals,
                    ..handover
                },
                0,
            )
            .handover;
        let mut told = Voided {
            periods: Digest::of_value(&rig.net.network.file().void),
            undone: vec![handover],
            pending: None,
        };
        edit(&mut told);
        rig.hear(1, Message::Voided(told)).unwrap();
        find!(rig.events(), Event::Lost(Loss::Voided) => ()).is_some()
    };
    assert!(is_lost(90, |_| {}));
    assert!(!is_lost(200, |_| {}));
    assert!(!is_lost(90, |it| it.undone[0].approvals.truncate(5)));
    assert!(!is_lost(90, |it| it.pending = it.undone.pop().map(Box::new)));
    // This peer has pledged, and has yet to get the new network file.
    assert!(is_lost(90, |it| {
        (it.periods, it.pending) = (Digest::default(), it.undone.pop().map(Box::new))
    }));
}

/// Whether it takes as a vote's proof a certificate of this date, with so many acceptances that are no member's.
fn takes(rig: Rig, epoch: u32, period: u64, strangers: usize) -> bool {
    takes_with(rig, (epoch, period), strangers, &[])
}

fn takes_with(
    mut rig: Rig,
    (epoch, period): (u32, u64),
    strangers: usize,
    handovers: &[Handover],
) -> bool {
    let relay = [rig.relay(1)];
    let mut batch = rig.batch(&relay);
    (batch.header.epoch, batch.header.period) = (Epoch(epoch), Period(period));
    let mut certificate = rig.certify(batch).seated_by(handovers);
    for acceptance in &mut certificate.acceptances[..strangers] {
        acceptance.endorsement.certificate = rig.net.signers[8].certificate;
    }
    rig.hear(1, rig.told(0, vec![relay[0].digest()])).unwrap();
    rig.wait(GRACE);
    rig.hear(1, Message::Certificate(certificate)).is_ok() && rig.held_of(&relay) > 0
}

fn handed_over(mut rig: Rig) -> Rig {
    rig.publish_handover();
    rig
}

#[test]
fn a_network_that_was_never_voided_takes_no_certificate_with_fewer_than_six_acceptances() {
    assert!(takes(handed_over(Rig::new()), 1, START + 2, 0));
    for (epoch, strangers) in (0..4).flat_map(|epoch| [(epoch, 1), (epoch, 2)]) {
        assert!(!takes(Rig::new(), epoch, START + 2, strangers));
        assert!(!takes(handed_over(Rig::new()), epoch, START + 2, strangers));
    }
}

#[test]
fn a_true_committee_needs_six_acceptances_beside_void_periods() {
    let rig = || handed_over(with_void(START + 4, START + 4));
    assert!(takes(rig(), 1, START + 2, 0));
    assert!(
        !takes(rig(), 1, START + 2, 1),
        "five acceptances prove an upload"
    );
}

#[test]
fn a_void_committee_needs_six_acceptances_its_approved_handover_and_a_date_among_the_void_periods()
{
    let rig = || with_void(100, 110);
    let approved = [rig().handover(90, 0).handover];
    let mut unapproved = approved.clone();
    unapproved[0].approvals.pop();
    let is_taken = |date, strangers, handovers| takes_with(rig(), date, strangers, handovers);
    assert!(is_taken((1, 105), 0, &approved));
    assert!(!is_taken((1, 105), 1, &approved));
    assert!(!is_taken((1, 105), 0, &unapproved));
    assert!(!is_taken((1, 105), 0, &[]));
    assert!(!is_taken((0, 105), 0, &approved));
    assert_eq!(
        [96, 97, 114, 115].map(|it| is_taken((1, it), 0, &approved)),
        [false, true, true, false]
    );
}
