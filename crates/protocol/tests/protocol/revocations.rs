//! Signing keys, and which signatures a revocation takes away.

use lanternway_format::{
    EndorsementError, Handover, Height, KeyCertificate, Period, Seat, Signer, Timestamp, testing,
};
use lanternway_protocol::{
    CertificateError, EvidenceError, Input, Message, Offence, StoragePlace, Topic, Waiting,
};

use crate::{
    handovers::{hear_confirmations, hear_releases},
    rig::*,
    votes::verdict,
};

fn revocation(rig: &Rig, seat: u8, serial: u32) -> Message {
    Message::Revocation {
        identity: rig.identity(seat),
        certificate: rig.revoking_key(seat, serial).certificate,
    }
}

fn revoked(seat: u8) -> Result<(), Offence> {
    Err(EndorsementError::Revoked(name(seat)).into())
}

#[test]
fn any_seats_revocation_is_carried_and_passed_on_until_a_document_has_it() {
    let mut rig = Rig::new();
    rig.hear(1, revocation(&rig, 8, 2)).unwrap();
    rig.give(Input::Connected(rig.identity(3))).unwrap();
    assert!(rig.sent(3).contains(&revocation(&rig, 8, 2)));
    for is_recorded in [false, false, true] {
        if is_recorded {
            rig.publish_revocation(8);
        }
        rig.wait_for_cut();
        let carried = (!is_recorded).then_some((Seat(8), rig.revoking_key(8, 2).certificate));
        assert_eq!(rig.opened_vote().revocations, carried.as_slice());
        assert_eq!(rig.sent(2).contains(&revocation(&rig, 8, 2)), !is_recorded);
    }
}

#[test]
fn the_revocation_that_revokes_the_most_is_carried() {
    let mut rig = Rig::new();
    for serial in [2, 4, 3] {
        rig.hear(1, revocation(&rig, 8, serial)).unwrap();
    }
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().revocations[0].1.serial, 4);
}

#[test]
fn its_operators_revocation_goes_to_peers_at_once() {
    let mut rig = Rig::new();
    let (identity, certificate) = (rig.identity(8), rig.revoking_key(8, 2).certificate);
    rig.give(Input::Revocation {
        identity,
        certificate,
    })
    .unwrap();
    rig.give(Input::NewKey(rig.revoking_key(0, 2))).unwrap();
    assert!(
        [0, 8]
            .iter()
            .all(|seat| rig.sent(1).contains(&revocation(&rig, *seat, 2)))
    );
}

#[test]
fn its_operators_revocation_of_a_newcomers_key_is_carried_once_that_has_its_seat() {
    let mut rig = Rig::new();
    let newcomer = testing::key("newcomer", 0);
    let (identity, certificate) = (
        newcomer.public(),
        testing::signer(&newcomer, 2, 2).certificate,
    );
    rig.give(Input::Revocation {
        identity,
        certificate,
    })
    .unwrap();
    let handover = Handover {
        member: testing::member(9, &newcomer),
        approvals: Vec::new(),
        ..rig.handover(START + 1, 0).handover
    };
    let handover = rig.approved(handover, 0).handover;
    hear_confirmations(&mut rig, &handover, 1..=5);
    hear_releases(&mut rig, &handover, 1..=5, START + 1);
    rig.wait_for_cut();
    rig.trust = rig.trust.extended(&[handover]).unwrap();
    assert_eq!(rig.opened_vote().revocations, [(Seat(8), certificate)]);
}

#[test]
fn the_key_that_it_starts_with_revokes_too() {
    let mut rig = Rig::new();
    rig.start_as(rig.revoking_key(0, 2)).unwrap();
    assert!(rig.sent(1).contains(&revocation(&rig, 0, 2)));
}

#[test]
pub fn a_revocation_needs_the_identity_keys_signature() {
    let mut rig = Rig::new();
    let (identity, certificate) = (rig.identity(8), rig.revoking_key(7, 2).certificate);
    let refusal = Err(Offence::ForgedRevocation(identity));
    assert_eq!(
        rig.hear(
            1,
            Message::Revocation {
                identity,
                certificate
            }
        ),
        refusal
    );
    assert_eq!(
        rig.give(Input::Revocation {
            identity,
            certificate
        }),
        refusal
    );
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().revocations, []);

    let carrying = |seat| verdict(|_, vote| vote.revocations = vec![(Seat(seat), certificate)]);
    let refusal = Err(EvidenceError::ForgedRevocation(Seat(1)).into());
    assert_eq!([7, 8, 9].map(carrying), [Ok(()), refusal.clone(), refusal]);
}

#[test]
fn a_strangers_revocation_is_not_even_checked() {
    let mut rig = Rig::new();
    let identity = testing::key("stranger", 0).public();
    let certificate = rig.revoking_key(7, 2).certificate;
    assert_eq!(
        rig.hear(
            1,
            Message::Revocation {
                identity,
                certificate
            }
        ),
        Ok(())
    );
}

#[test]
pub fn it_takes_only_its_own_authoritys_signing_keys() {
    let mut rig = Rig::new();
    assert_eq!(
        rig.give(Input::NewKey(rig.revoking_key(1, 3))),
        Err(Offence::ForeignKey)
    );
    assert_eq!(rig.give(Input::NewKey(rig.revoking_key(0, 2))), Ok(()));
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().certificate.serial, 2);
}

#[test]
fn it_signs_with_the_highest_serial_that_is_good_for_the_period() {
    let mut rig = Rig::new();
    let identity = rig.net.identities[0].clone();
    let late = testing::signer(&identity, 9, 0);
    let span = rig.schedule().valid_after(Period(START + 2))..Timestamp(u64::MAX);
    let certificate = KeyCertificate::issue(&identity, late.key.public(), 9, 0, span);
    let keys = [
        Signer {
            certificate,
            ..late
        },
        testing::signer(&identity, 3, 0),
        testing::signer(&identity, 2, 0),
    ];
    rig.give_all(keys.map(Input::NewKey));
    for serial in [3, 9] {
        rig.wait_for_cut();
        assert_eq!(rig.opened_vote().certificate.serial, serial);
    }
}

#[test]
fn with_only_a_revoked_key_it_signs_nothing_and_says_so() {
    let mut rig = Rig::new();
    rig.publish_revocation(0);
    rig.wait_for_cut();
    assert_eq!(
        (rig.has_voted(), rig.waiting()),
        (false, vec![Waiting::Key])
    );
    rig.give(Input::NewKey(rig.revoking_key(0, 2))).unwrap();
    assert!(rig.has_voted());
}

#[test]
fn a_revoked_key_counts_for_batches_up_to_three_above_its_revocation_whenever_they_are_seen() {
    for documents in [1, 5] {
        let mut rig = Rig::new();
        rig.publish_revocation(6);
        let since = rig.height();
        rig.pass(documents);
        let [spared, void] = [3, 4].map(|lead| rig.certificate_at(since.after(lead), rig.relay(1)));
        let refusal = CertificateError::Acceptances(EndorsementError::Revoked(name(6)));
        assert_eq!(rig.hold(&void), Err(refusal.into()));
        assert!(rig.hold(&spared).unwrap().is_some());
    }
}

#[test]
fn no_later_revocation_makes_peers_refuse_what_it_has_stamped() {
    let mut rig = Rig::new();
    let certificate = rig.certificate_at(Height(START + 3), rig.relay(1));
    assert!(rig.hold(&certificate).unwrap().is_some());
    rig.publish_revocation(6);
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().uploads, [upload_of(&certificate)]);

    let mut peer = Rig::new();
    peer.publish_revocation(6);
    peer.wait_for_cut();
    let mut votes = peer.hear_votes(1..=5);
    votes.insert(0, rig.own_vote().unwrap());
    let mut evidence = peer.evidence(&votes);
    evidence.certificates.push(certificate);
    assert!(
        evidence
            .recompute(&peer.trust, peer.newest.as_deref())
            .is_ok()
    );
}

#[test]
fn it_drops_a_certificate_that_a_rival_chains_earlier_revocation_voids() {
    for (since, kept) in [(START - 1, 0), (START, 1)] {
        let mut rig = Rig::new();
        rig.hold(&rig.certificate_at(Height(START + 3), rig.relay(1)))
            .unwrap();
        let certificate = rig.revoking_key(6, 2).certificate;
        rig.publish(|body| {
            body.keys[6].certificate = certificate;
            (body.keys[6].revoked_below, body.keys[6].revoked_since) = (2, Height(since))
        });
        assert_eq!(rig.records(StoragePlace::Disk, "certificate-"), kept);
    }
}

#[test]
fn after_a_gap_it_stamps_nothing_that_a_rival_chains_revocation_could_void() {
    let mut rig = Rig::new();
    rig.wait_for_cut();
    rig.wait_for_cut();
    rig.publish(|body| body.final_before_gap = Some(Height(START - 1)));
    let [spared, void] =
        [3, 4].map(|lead| rig.certificate_at(Height(START + lead), rig.relay(lead as u32)));
    let is_stamped = [&spared, &void].map(|it| rig.hold(it).unwrap().is_some());
    let certificate = rig.revoking_key(6, 2).certificate;
    rig.publish(|body| {
        (body.keys[6].certificate, body.final_before_gap) = (certificate, None);
        (body.keys[6].revoked_below, body.keys[6].revoked_since) = (2, Height(START))
    });
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().uploads, [upload_of(&spared)]);
    assert_eq!(is_stamped, [true, false]);
}

#[test]
fn a_later_revocation_does_not_revive_an_earlier_key() {
    let mut rig = Rig::new();
    rig.publish_revocation(6);
    rig.pass(4);
    rig.wait_for_cut();
    let second = vec![(Seat(6), rig.revoking_key(6, 3).certificate)];
    let votes =
        [1, 2, 3, 4, 5, 7].map(|seat| rig.vote(seat, |vote| vote.revocations = second.clone()));
    let merged = rig.merge(&votes);
    rig.publish(|body| body.clone_from(merged.unverified_body()));
    assert_eq!(rig.trust.revoked_below(&rig.identity(6)), 3);
    let refusal = CertificateError::Acceptances(EndorsementError::Revoked(name(6)));
    assert_eq!(
        rig.hold(&rig.certificate(rig.relay(1))),
        Err(refusal.into())
    );
}

#[test]
fn a_revoked_key_stops_speaking_at_once_and_counts_in_what_peers_gathered_until_that_is_final() {
    for (documents, gathered) in [(0, Ok(())), (1, revoked(6))] {
        let mut rig = Rig::new();
        rig.publish_revocation(6);
        rig.pass(documents);
        rig.wait_for_cut();
        let claim = |rig: &Rig, topic| Message::Claim(rig.sign(6, rig.claim(topic, digest(1))));
        let (parent, older) = (rig.newest().period(), Period(START));
        assert_eq!(rig.hear(6, claim(&rig, PREPARE)), revoked(6));
        assert_eq!(rig.hear(6, claim(&rig, Topic::Vote { parent })), revoked(6));
        assert_eq!(
            rig.hear(1, claim(&rig, Topic::Vote { parent: older })),
            gathered
        );
        assert_eq!(
            rig.hear(1, Message::NewView(rig.new_view(1, None))),
            gathered
        );
        assert_eq!(rig.hear(1, rig.decided(digest(1))), gathered);
    }
}

#[test]
fn an_origin_takes_no_acceptance_or_stamp_by_a_revoked_key() {
    let mut rig = Rig::new();
    rig.publish_revocation(1);
    let receipt = rig.upload(&rig.relay(1)).unwrap();
    assert!(
        receipt
            .stamps
            .iter()
            .all(|stamp| stamp.endorsement.seat != Seat(1))
    );
    let certificate = find!(rig.sent(2), Message::Hold(certificate) => certificate).unwrap();
    assert!(
        certificate
            .acceptances
            .iter()
            .all(|each| each.endorsement.seat != Seat(1))
    );
}
