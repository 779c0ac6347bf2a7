//! Whether what was acknowledged or final outlasts the voiding of the documents that showed it.

use lanternway_format::{
    Epoch, Handover, Period, Rank, RankedHandover, Seat, SignedDescriptor, VoidPeriods,
    testing::{self, TestNetwork},
};
use lanternway_protocol::{
    Claim, Input, Message,
    StoragePlace::{Disk, Keys},
    Topic,
};

use crate::{
    relays::*,
    rig::{
        twins::{Host, Nine},
        *,
    },
};

/// All run so many periods ahead, and have made five documents. Returns the first one's period.
fn go_ahead(nine: &mut Nine, periods: u32) -> Period {
    nine.restart_ahead(periods);
    nine.wait_for_document();
    let first = nine.newest(0).period();
    nine.pass(4);
    first
}

/// A retirement and a newcomer get receipts, and become final.
fn promise(nine: &mut Nine) -> [SignedDescriptor; 2] {
    let uploads = [retirement(nine, 1), descriptor(nine, 2, |_| {})];
    for upload in &uploads {
        assert!(nine.upload_to(&[0], upload)[0].is_ok());
    }
    nine.pass(3);
    assert_eq!(shown(nine, &uploads), [true; 2]);
    uploads
}

fn shown(nine: &Nine, uploads: &[SignedDescriptor; 2]) -> [bool; 2] {
    (uploads.each_ref()).map(|it| nine.newest(0).body().supersedes(it.profile()))
}

fn void_from(nine: &mut Nine, first: Period) {
    let last = nine.net.network.schedule().round_at(nine.time());
    nine.void(first, last);
}

/// The period of the first host's next document, which must come within so many periods.
#[track_caller]
fn next_document(nine: &mut Nine, periods: u32) -> Period {
    let before = nine.newest(0).period();
    for _ in 0..4 * periods {
        nine.wait(PERIOD / 4);
        if nine.newest(0).period() > before {
            return nine.newest(0).period();
        }
    }
    panic!("no document follows that of period {before}");
}

#[test]
fn what_was_acknowledged_among_void_periods_is_in_the_next_document() {
    let mut nine = after_a_document();
    let first = go_ahead(&mut nine, 60);
    let uploads = promise(&mut nine);
    nine.restart_ahead(60);
    nine.pass(14);
    void_from(&mut nine, first);
    assert_eq!(shown(&nine, &uploads), [false; 2]);
    nine.restart_ahead(0);
    next_document(&mut nine, 2);
    assert_eq!(shown(&nine, &uploads), [true; 2]);
}

#[test]
fn so_it_is_if_the_first_documents_on_the_wrong_clocks_are_not_void() {
    let mut nine = after_a_document();
    go_ahead(&mut nine, 7);
    let first = nine.newest(0).period().next();
    let uploads = promise(&mut nine);
    void_from(&mut nine, first);
    assert_eq!(shown(&nine, &uploads), [false; 2]);
    next_document(&mut nine, 9);
    assert_eq!(shown(&nine, &uploads), [true; 2]);
}

#[test]
fn so_it_is_if_past_periods_are_voided() {
    let mut nine = after_a_document();
    let first = nine.newest(0).period().next();
    let uploads = promise(&mut nine);
    nine.pass(14);
    void_from(&mut nine, first);
    assert_eq!(shown(&nine, &uploads), [false; 2]);
    next_document(&mut nine, 2);
    assert_eq!(shown(&nine, &uploads), [true; 2]);
}

#[test]
fn so_it_is_if_the_documents_that_list_it_again_are_voided_too() {
    let mut nine = after_a_document();
    let first = go_ahead(&mut nine, 60);
    let uploads = promise(&mut nine);
    void_from(&mut nine, first);
    let first = go_ahead(&mut nine, 30);
    assert_eq!(shown(&nine, &uploads), [true; 2]);
    void_from(&mut nine, first);
    next_document(&mut nine, 2);
    assert_eq!(shown(&nine, &uploads), [true; 2]);
}

/// Seats 7 and 8 lie, and seats 0, 4, 5 and 6 stamp. Those last three are gone before the next document.
fn lost_disk(is_before_the_voiding: bool) {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    let first = go_ahead(&mut nine, 60);
    nine.split(&[&[0, 4, 5, 6, 7, 8]]);
    let uploads = promise(&mut nine);
    nine.split(&[ALL]);
    if is_before_the_voiding {
        nine.wipe(0);
        nine.pass(2);
        assert_eq!(nine.hosts[0].awaited, None);
    }
    void_from(&mut nine, first);
    if !is_before_the_voiding {
        nine.wipe(0);
    }
    let [seven, eight] = [7, 8].map(|seat| nine.twin(seat, &last_true));
    let without_holders = [0, 1, 2, 3, seven, eight];
    nine.split(&[&without_holders]);
    nine.pass(2);
    assert_eq!(nine.newest(0).id(), last_true.id(), "it voted too soon");
    nine.split(&[&without_holders, &[0, 4]]);
    next_document(&mut nine, 2);
    assert_eq!(shown(&nine, &uploads), [true; 2]);
}

#[test]
fn one_that_lost_its_disk_among_the_void_periods_catches_up_again() {
    lost_disk(true);
}

#[test]
fn one_that_loses_its_disk_after_the_voiding_recovers_what_was_acknowledged_among_them() {
    lost_disk(false);
}

#[test]
fn a_revocation_that_only_void_documents_showed_is_in_the_next_though_its_owner_is_gone() {
    let mut nine = after_a_document();
    let first = go_ahead(&mut nine, 60);
    let key = testing::signer(&nine.net.identities[8], 2, 2);
    nine.give(8, Input::NewKey(key));
    nine.pass(3);
    let revoked_below = |nine: &Nine| nine.newest(0).body().keys[8].revoked_below;
    assert_eq!(revoked_below(&nine), 2);
    nine.stop(8);
    void_from(&mut nine, first);
    next_document(&mut nine, 2);
    assert_eq!(revoked_below(&nine), 2);
}

/// Seat 8 is to be handed over in this period. Returns the newcomer's host.
fn approve_handover(nine: &mut Nine, from: u64) -> (usize, Handover) {
    let identity = testing::key("authority", 9);
    let newcomer = nine.add(testing::signer(&identity, 1, 0), None);
    nine.split(&[&[ALL, &[newcomer]].concat()]);
    let handover = Handover {
        epoch: Epoch(1),
        from: Period(from),
        seat: Seat(8),
        member: testing::member(9, &identity),
        approvals: Vec::new(),
    };
    let (number, approvals) = (0, Vec::new());
    let rank = Rank { number, approvals };
    let mut ranked = RankedHandover { handover, rank };
    for (seat, identity) in (0..6).zip(&nine.net.identities) {
        ranked.approve(nine.net.network.id(), Seat(seat), identity);
    }
    for host in [0, newcomer] {
        nine.give(host, Input::Handover(ranked.clone()));
    }
    nine.wait(PING);
    (newcomer, ranked.handover)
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
    for host in 5..9 {
        let (from, bytes) = (nine.net.signers[0].identity, message.encode());
        nine.give(host, Input::Message { from, bytes });
    }
    nine.pass(6);
    let has_pledged = |host: &&Host| host.stored.contains_key(&(Keys, "pledge-1".into()));
    assert_eq!(nine.hosts.iter().filter(has_pledged).count(), 4);
    nine.void(Period(98), Period(100));
    nine.split(&[&[0, 1, 5, 6, 7, 8]]);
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
fn such_a_certificate_needs_five_true_members_and_a_date_among_the_void_periods() {
    let is_taken = |period, strangers: u8| {
        let (first, last) = (Period(100), Period(110));
        let net = TestNetwork::with(GENESIS, PERIOD, |it| {
            it.void.push(VoidPeriods { first, last })
        });
        let mut rig = Rig::stopped_in(net, START, |_| {}).started();
        let relay = [rig.relay(1)];
        let mut batch = rig.batch(&relay);
        (batch.header.epoch, batch.header.period) = (Epoch(1), Period(period));
        let mut certificate = rig.certify(batch);
        for acceptance in &mut certificate.acceptances[..strangers.into()] {
            acceptance.endorsement.certificate = rig.net.signers[8].certificate;
        }
        rig.hear(1, rig.told(0, vec![relay[0].digest()])).unwrap();
        rig.wait(GRACE);
        rig.hear(1, Message::Certificate(certificate)).is_ok() && rig.held_of(&relay) == 1
    };
    assert_eq!(
        [1, 2].map(|strangers| is_taken(105, strangers)),
        [true, false]
    );
    assert_eq!(
        [96, 97, 114, 115].map(|it| is_taken(it, 1)),
        [false, true, true, false]
    );
}

#[test]
fn the_reserve_keeps_only_the_last_upload_of_a_relay() {
    let mut rig = Rig::with(|body| list(body, [1]));
    for revision in 2..6 {
        rig.hold(&rig.certificate(rig.revision(1, revision)))
            .unwrap();
        rig.publish(|body| body.entries[0].profile.revision = revision);
        rig.pass(1);
        assert_eq!(
            (
                rig.records(Disk, "certificate-"),
                rig.records(Disk, "reserve-")
            ),
            (0, 1)
        );
        rig.restart();
    }
}
