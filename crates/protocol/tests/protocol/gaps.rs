//! Receipts while no document has been final for long, since each follows a missed period.

use lanternway_protocol::UploadError;

use crate::rig::*;

/// Its newest documents are one that followed at once, and so many that each follow a gap.
fn after_gaps(gaps: u64) -> Rig {
    let mut rig = Rig::new();
    rig.wait_for_cut();
    rig.wait_for_cut();
    rig.publish(|body| body.final_before_gap = Some(body.height.before(1 + gaps)));
    rig
}

#[test]
fn a_batch_is_dated_lower_after_four_to_six_gaps_and_an_upload_is_refused_after_seven() {
    let lag = |gaps| {
        let mut rig = after_gaps(gaps);
        let receipt = rig.upload(&rig.relay(1))?;
        Ok(rig.height().since(receipt.batch.height))
    };
    assert_eq!(
        [3, 4, 6, 7].map(lag),
        [Ok(0), Ok(1), Ok(3), Err(UploadError::Gaps)]
    );
}

#[test]
fn a_receipt_after_six_gaps_outlasts_the_earliest_revocation_that_a_rival_can_bring() {
    let mut rig = after_gaps(6);
    let last_final = rig.newest().body().final_height();
    let relay = rig.relay(1);
    rig.upload(&relay).unwrap();
    let certificate = rig.revoking_key(1, 2).certificate;
    rig.publish(|body| {
        (body.keys[1].certificate, body.final_before_gap) = (certificate, None);
        (body.keys[1].revoked_below, body.keys[1].revoked_since) = (2, last_final.next());
    });
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().uploads, [relay.digest()]);
}

/// A known issue: no height is then both near enough for peers, and low enough to outlast such a revocation.
#[test]
#[should_panic(expected = "Gaps")]
fn an_upload_gets_a_receipt_after_seven_lists_that_each_follow_a_gap() {
    let mut rig = after_gaps(7);
    rig.upload(&rig.relay(1)).unwrap();
}
