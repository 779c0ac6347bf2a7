//! Whether one holder goes on asking for a renewal. An expired upload that no holder asks for is lost.

use lanternway_format::Extras;

use super::*;

/// Four of its acceptors hand over after it has stamped an upload.
fn asks_after_four_handovers(are_overdue: bool) {
    let mut rig = Rig::new();
    rig.pass(10);
    let old = with_standing(&rig, 1, Standing::Retired);
    stamp(&mut rig, &old);
    for seat in 1..=4 {
        let (index, identity) = (usize::from(seat), testing::key("newcomer", seat.into()));
        let from = match are_overdue {
            true => START + u64::from(seat),
            false => rig.newest().period().0 + 1,
        };
        let mut handover = rig.handover(from, 0).handover;
        (handover.seat, handover.member) = (Seat(seat), testing::member(seat.into(), &identity));
        handover.approvals.clear();
        let handover = rig.approved(handover, 0).handover;
        rig.net.signers[index] = testing::signer(&identity, 1, 0);
        rig.net.identities[index] = identity;
        let certificate = rig.net.signers[index].certificate;
        rig.publish(|body| {
            body.handovers.push(handover);
            body.keys[index].certificate = certificate;
        });
    }
    rig.pass(13);
    assert!(posts(&mut rig, &old), "it has given the upload up");
}

#[test]
fn overdue_handovers_silence_no_holder() {
    asks_after_four_handovers(true);
}

#[test]
fn control_the_handovers_are_on_time() {
    asks_after_four_handovers(false);
}

/// An upload with extras expires under this merge version. Then the network takes extras again.
fn renewed_after_merge_version(version: u32) {
    let mut rig = Rig::with(|body| body.merge_version = Extras::MERGE_VERSION);
    let extras = Extras::new(&"udp".parse().unwrap(), None);
    let old = certified(&rig, rig.profile(1, |it| it.extras = extras));
    stamp(&mut rig, &old);
    rig.publish(|body| body.merge_version = version);
    rig.pass(200);
    assert_eq!(renews(&mut rig, &old), version == Extras::MERGE_VERSION);
    rig.publish(|body| body.merge_version = Extras::MERGE_VERSION);
    assert!(posts(&mut rig, &old), "it has given the upload up");
    assert!(renews(&mut rig, &old));
}

#[test]
#[ignore = "long"]
fn extras_outlast_merge_version_4() {
    renewed_after_merge_version(4);
}

#[test]
fn control_the_merge_version_stays() {
    renewed_after_merge_version(Extras::MERGE_VERSION);
}

fn is_renewed_once_it_has_expired(descriptor: fn(&Rig) -> SignedDescriptor) {
    let mut rig = Rig::new();
    let old = certified(&rig, descriptor(&rig));
    stamp(&mut rig, &old);
    move_to_version_7(&mut rig);
    rig.pass(12);
    assert!(posts(&mut rig, &old), "it has given the upload up");
    assert!(renews(&mut rig, &old));
}

#[test]
fn version_1_is_posted() {
    is_renewed_once_it_has_expired(|_| version_1());
}

#[test]
fn control_version_2_is_posted() {
    is_renewed_once_it_has_expired(|rig| rig.relay(1));
}

/// It stamps an upload, and then so many bytes of later ones. None is listed for 168 documents after they expire.
fn keeps_beside_overdue_bytes(bytes: usize) {
    let mut rig = Rig::new();
    let old = with_standing(&rig, 0, Standing::Retired);
    stamp(&mut rig, &old);
    rig.pass(1);
    let (mut relays, mut stamped) = (1.., 0);
    while stamped < bytes {
        let retire = |relay| rig.profile(relay, |it| it.standing = Standing::Retired);
        let later = rig.certify_all(&Vec::from_iter(relays.by_ref().take(64).map(retire)));
        rig.hold(&later[0]).unwrap().unwrap();
        stamped += bytes_of(&later);
        rig.wait(RESEND);
    }
    for missed in [13, 168] {
        rig.publish(|body| body.height = body.height.after(missed));
    }
    // A period is too short to post them all, so this looks for its bytes on the disk.
    let content = &old.certificate.batch.descriptors[0];
    let mut reserve = (rig.stored.iter()).filter(|((_, key), _)| key.starts_with("reserve-"));
    let is_kept = reserve.any(|(_, value)| value.windows(content.len()).any(|it| it == content));
    assert!(is_kept, "it has given the upload up");
    // Past its bound, their origin gets no more stamps, except for a renewal.
    for (origin, upload, is_stamped) in [
        (1, rig.relay(1 << 20), bytes < 8 << 20),
        (2, rig.relay(1 << 20), true),
        (1, old.descriptor, true),
    ] {
        let mut batch = rig.batch(&[upload]);
        batch.header.origin = Seat(origin);
        assert_eq!(rig.hold(&rig.certify(batch)).unwrap().is_some(), is_stamped);
    }
}

#[test]
#[ignore = "long"]
fn overdue_uploads_push_out_none() {
    keeps_beside_overdue_bytes(33 << 20);
}

#[test]
#[ignore = "long"]
fn control_31_mib_are_overdue() {
    keeps_beside_overdue_bytes(31 << 20);
}

#[test]
#[ignore = "long"]
fn an_origin_of_which_7_mib_are_overdue_still_gets_stamps() {
    keeps_beside_overdue_bytes(7 << 20);
}
