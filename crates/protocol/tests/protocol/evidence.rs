//! What an auditor checks.

use lanternway_format::{EndorsementError, Height, Seat};
use lanternway_protocol::{CertificateError, Event, Evidence, EvidenceError};

use crate::rig::*;

/// Six votes, of which the first names an upload.
fn evidence(rig: &Rig) -> Evidence {
    let certificate = rig.certificate(rig.relay(1));
    let mut votes = vec![rig.vote(1, |vote| vote.uploads = vec![upload_of(&certificate)])];
    votes.extend((2..=6).map(|seat| rig.vote(seat, |_| {})));
    Evidence {
        certificates: vec![certificate],
        ..rig.evidence(&votes)
    }
}

fn fault(edit: impl FnOnce(&mut Evidence)) -> Option<EvidenceError> {
    let rig = Rig::voting();
    let mut evidence = evidence(&rig);
    edit(&mut evidence);
    evidence.recompute(&rig.trust, rig.newest.as_deref()).err()
}

#[test]
fn the_evidence_that_it_gives_recomputes_the_document() {
    let mut rig = Rig::voting();
    let (evidence, parent) = (evidence(&rig), rig.newest.clone());
    let document = (evidence.recompute(&rig.trust, parent.as_deref()).unwrap()).document;
    assert_eq!(document.unverified_body().entries.len(), 1);
    assert_eq!(document.unverified_body().votes, evidence.votes_digest());
    rig.hold(&evidence.certificates[0]).unwrap();
    evidence.votes.iter().for_each(|vote| rig.hear_vote(vote));
    (rig.hear_proposal(&rig.proposal(0, document.digest(), &evidence.votes))).unwrap();
    rig.publish(|body| body.clone_from(document.unverified_body()));
    assert_eq!(
        find!(rig.events(), Event::Evidence(given) => &**given),
        Some(&evidence)
    );
}

#[test]
fn evidence_needs_six_different_seats_votes_for_its_period() {
    let no_quorum = Some(EvidenceError::Signature(EndorsementError::NoQuorum(6)));
    assert_eq!(fault(|evidence| evidence.votes.truncate(5)), no_quorum);
    assert_eq!(
        fault(|evidence| evidence.votes[5] = evidence.votes[4].clone()),
        no_quorum
    );
    assert_eq!(
        fault(|evidence| evidence.period.0 += 1),
        Some(EvidenceError::Envelope(Seat(1)))
    );
    assert_eq!(fault(|_| {}), None);
}

#[test]
fn evidence_needs_each_certificate_that_a_vote_names() {
    let id = upload_of(&evidence(&Rig::voting()).certificates[0]);
    assert_eq!(
        fault(|evidence| evidence.certificates.clear()),
        Some(EvidenceError::Missing(id))
    );
}

#[test]
fn the_certificates_in_evidence_are_checked() {
    assert_eq!(
        fault(|evidence| evidence.certificates[0].acceptances.truncate(5)),
        Some(EvidenceError::Certificate(CertificateError::Empty))
    );
}

#[test]
fn evidence_is_recomputed_only_on_its_own_parent() {
    let rig = Rig::voting();
    let refusal = evidence(&rig).recompute(&rig.trust, None).err();
    assert_eq!(refusal, Some(EvidenceError::Parent(Seat(1))));
}

#[test]
fn a_vote_is_held_against_the_revocations_of_its_parent_and_no_later_ones() {
    let mut rig = Rig::voting();
    let (before, parent) = (evidence(&rig), rig.newest.clone());
    rig.publish_revocation(6);
    assert!(before.recompute(&rig.trust, parent.as_deref()).is_ok());
    rig.wait_for_cut();
    assert_eq!(
        (evidence(&rig).recompute(&rig.trust, rig.newest.as_deref())).err(),
        Some(EndorsementError::Revoked(name(6)).into())
    );
}

#[test]
fn a_certificate_proves_an_upload_for_twelve_documents() {
    let rig = Rig::voting();
    for (age, is_proven) in [(12, true), (13, false)] {
        let mut evidence = evidence(&rig);
        evidence.certificates = vec![rig.certificate_at(Height(START - age), rig.relay(1))];
        let refusal = evidence.recompute(&rig.trust, rig.newest.as_deref()).err();
        let missing = EvidenceError::Missing(rig.relay(1).digest());
        assert_eq!(refusal, (!is_proven).then_some(missing));
    }
}

#[test]
fn a_certificate_proves_an_upload_for_two_handovers() {
    let mut rig = Rig::new();
    let certificate = rig.certificate(rig.relay(1));
    for is_honoured in [true, true, false] {
        rig.publish_handover();
        rig.wait_for_cut();
        let naming = |seat| rig.vote(seat, |vote| vote.uploads = vec![upload_of(&certificate)]);
        let evidence = Evidence {
            certificates: vec![certificate.clone()],
            ..rig.evidence(&Vec::from_iter((1..=6).map(naming)))
        };
        let merged = evidence.recompute(&rig.trust, rig.newest.as_deref());
        let entries = merged.map(|merged| merged.document.unverified_body().entries.len());
        let missing = EvidenceError::Missing(upload_of(&certificate));
        assert_eq!(entries, is_honoured.then_some(1).ok_or(missing));
    }
}

#[test]
fn a_signer_gives_the_evidence_though_the_document_never_reaches_it() {
    let mut rig = Rig::voting();
    let document = rig.hear_good_proposal();
    rig.hear(1, rig.decided(document.digest())).unwrap();
    assert_eq!(
        find!(rig.events(), Event::Evidence(given) => given.votes_digest()),
        Some(document.unverified_body().votes)
    );
}

#[test]
fn evidence_with_more_items_than_any_can_have_is_refused_while_it_is_decoded() {
    use lanternway_format::binary::{BinaryError, seal};

    let true_one = evidence(&Rig::voting());
    let decode = |edit: fn(&mut Evidence)| {
        let mut evidence = true_one.clone();
        edit(&mut evidence);
        Evidence::decode(&seal(&evidence))
    };
    assert_eq!(decode(|_| {}).as_ref(), Ok(&true_one));
    let impossible: [fn(&mut Evidence); 3] = [
        |it| it.votes = vec![it.votes[0].clone(); 33],
        |it| it.certificates[0].batch.descriptors.resize(3, "".into()),
        |it| it.certificates[0].acceptances.clear(),
    ];
    for edit in impossible {
        assert_eq!(decode(edit), Err(BinaryError::Content));
    }
    let cut_short = decode(|it| {
        it.certificates[0]
            .batch
            .descriptors
            .resize(1 << 20, "".into())
    });
    assert!(matches!(cut_short, Err(BinaryError::Malformed(_))));
}
