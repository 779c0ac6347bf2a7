//! How long a certificate lasts whose height may count void documents.

use lanternway_format::{Height, Period, VoidPeriods};
use lanternway_protocol::{Evidence, EvidenceError, Message, message::Certificate};

use super::{go_ahead, next_document, void_from};
use crate::{relays::*, rig::*};

/// Thirty periods that begin three after the rig's next round, so that its own batches are beside them.
const VOID: VoidPeriods = VoidPeriods {
    first: Period(START + 4),
    last: Period(START + 33),
};

/// Its document says that the voiding was so many documents ago.
fn voided(void: VoidPeriods, age: u64) -> Rig {
    Rig::with(|body| body.voidings.0 = [(void, Height(START - age))].into())
}

fn certificate(rig: &Rig, period: u64, height: u64) -> Certificate {
    let mut batch = rig.batch(&[rig.relay(1)]);
    (batch.header.period, batch.header.height) = (Period(period), Height(height));
    rig.certify(batch)
}

/// Whether a liar's vote can rest on it. An auditor and an authority must agree on that.
fn proves(mut rig: Rig, period: u64, height: u64) -> bool {
    let certificate = certificate(&rig, period, height);
    rig.wait_for_cut();
    let mut votes = vec![rig.vote(1, |vote| vote.uploads = vec![upload_of(&certificate)])];
    votes.extend((2..=6).map(|seat| rig.vote(seat, |_| {})));
    let evidence = Evidence {
        certificates: vec![certificate.clone()],
        ..rig.evidence(&votes)
    };
    let refusal = evidence.recompute(&rig.trust, rig.newest.as_deref()).err();
    let missing = EvidenceError::Missing(upload_of(&certificate));
    assert!(refusal.as_ref().is_none_or(|it| *it == missing));

    votes.iter().for_each(|vote| rig.hear_vote(vote));
    rig.wait(GRACE);
    rig.hear(1, Message::Certificate(certificate)).unwrap();
    rig.wait(GRACE);
    let sent = rig.sent(rig.leader(0));
    let ready = find!(sent.iter().rev(), Message::Ready(ready) => ready).unwrap();
    assert_eq!(
        ready.votes.contains(&votes[0].signed.claim),
        refusal.is_none()
    );
    refusal.is_none()
}

#[test]
fn a_certificate_from_void_periods_proves_an_upload_for_twelve_documents_from_the_voiding() {
    let proven = [12, 13].map(|age| proves(voided(VOID, age), START + 30, START + 10));
    assert_eq!(proven, [true, false]);
}

#[test]
fn one_that_is_later_or_higher_than_void_documents_could_make_it_has_its_own_life() {
    let by_period = [37, 38].map(|it| proves(voided(VOID, 13), START + it, START + 10));
    assert_eq!(by_period, [false, true]);
    let by_height = [23, 24].map(|it| proves(voided(VOID, 13), START + 30, START + it));
    assert_eq!(by_height, [false, true]);
}

#[test]
fn a_batch_that_could_pass_for_a_void_one_is_stamped_only_for_six_documents_from_the_voiding() {
    let is_stamped = |void, age| {
        let mut rig = voided(void, age);
        rig.hold(&rig.certificate(rig.relay(1))).unwrap().is_some()
    };
    assert_eq!([6, 7].map(|age| is_stamped(VOID, age)), [true, false]);
    let short = VoidPeriods {
        last: VOID.first,
        ..VOID
    };
    assert_eq!([7, 8].map(|age| is_stamped(short, age)), [false, true]);
}

#[test]
fn a_revocation_since_the_voiding_spares_a_certificate_from_void_periods() {
    let mut rig = voided(VOID, 0);
    rig.publish_revocation(6);
    let certificate = certificate(&rig, START + 30, START + 10);
    rig.wait_for_cut();
    let naming = |seat| rig.vote(seat, |vote| vote.uploads = vec![upload_of(&certificate)]);
    let evidence = Evidence {
        certificates: vec![certificate.clone()],
        ..rig.evidence(&[1, 2, 3, 4, 5, 7].map(naming))
    };
    assert!(
        evidence
            .recompute(&rig.trust, rig.newest.as_deref())
            .is_ok()
    );
}

#[test]
fn a_vote_on_a_parent_of_merge_version_3_names_no_void_periods() {
    let mut rig = Rig::with(|body| body.merge_version = 3);
    rig.wait_for_cut();
    let vote = rig.vote(1, |vote| vote.settings.void = [VOID].into());
    let refusal = vote.open(&rig.trust, rig.newest.as_deref()).err();
    assert_eq!(refusal, Some(EvidenceError::Envelope(vote.signed.seat())));
}

#[test]
fn documents_record_a_voiding_until_its_batches_have_expired_and_receipts_go_on_with_three_down() {
    let mut nine = after_a_document();
    // This one moves to merge version 4.
    nine.wait_for_document();
    let since = nine.newest(0).body().height.next();
    let first = go_ahead(&mut nine, 12);
    void_from(&mut nine, first);
    let void = nine.net.network.file().void[0];
    nine.split(&[&ALL[..6]]);
    while next_document(&mut nine, 8).0 <= void.last.0 + 17 {
        assert_eq!(nine.newest(0).body().voidings.0, [(void, since)].into());
        if nine.newest(0).period().0 + 4 < first.0 || nine.newest(0).period() >= void.last_batch() {
            let upload = descriptor(&nine, 1, |it| {
                it.revision = nine.newest(0).period().0 as u32
            });
            assert!(nine.receipt(0, &upload).is_some());
        }
    }
    assert!(nine.newest(0).body().voidings.0.is_empty());
}
