//! Release 0.6's answers count, and the records of release 0.5.1 open.

use bytes::Bytes;
use lanternway_format::{Digest, Height, binary};

use super::*;

#[test]
fn an_answer_to_a_catch_up_counts_though_it_speaks_of_acceptances() {
    let mut rig = Rig::with(|body| list(body, [1]));
    rig.script(1..=8, |peer| peer.helps_catch_up = false);
    rig.restart_without(&[StoragePlace::Disk, StoragePlace::Journal]);
    rig.wait(secs(11));
    assert_eq!(rig.upload(&rig.revision(1, 2)), Err(UploadError::NotReady));
    for seat in 1..=8 {
        let nonce = find!(rig.sent(seat).iter().rev(), Message::CatchUp { nonce, .. } => *nonce);
        let answer = Message::HoldingsAndAccepted {
            nonce: nonce.unwrap(),
            newest: None,
            uploads: Vec::new(),
            past: Default::default(),
            accepted: None,
        };
        rig.hear(seat, answer).unwrap();
    }
    rig.wait(PING);
    assert!(rig.upload(&rig.revision(1, 2)).is_ok());
}

#[test]
fn an_acceptance_that_it_holds_back_after_a_loss_is_seconded() {
    let mut rig = Rig::new();
    let (selection, asked) = (digest(1), rig.time());
    let question = lanternway_protocol::message::Question { selection, asked };
    let ask = Message::AskTaken {
        question,
        height: rig.height(),
        keys: vec![(testing::entry(1).id(), nth(1), digest(2))],
    };
    rig.forget();
    rig.hear(1, ask).unwrap();
    let mask = u64::MAX;
    assert_eq!(rig.sent(1), [Message::Taken { question, mask }]);
}

/// A height, and the first variant of an enum.
fn signed(descriptor: &SignedDescriptor) -> (Height, u32, Bytes) {
    (Height(START), 0, descriptor.bytes().clone())
}

#[test]
fn the_signatures_in_old_records_are_kept_and_the_rest_is_deleted() {
    let mut rig = Rig::stopped(START, |_| {});
    let (accepted, retirement) = (
        rig.revision(1, 5),
        rig.profile(2, |it| it.standing = Standing::Retired),
    );
    let key = (testing::entry(1).id(), nth(5), accepted.digest());
    let records = [
        (
            "authorship-1",
            binary::seal(&(key, signed(&accepted), false, true)),
        ),
        (
            "retirement-2",
            binary::seal(&(retirement.digest(), Height(START), retirement.bytes())),
        ),
        ("accepted-1", binary::seal(&(key, Height(START)))),
        ("choice-1", binary::seal(&key)),
        ("recollection", binary::seal(&GENESIS)),
        ("heir", binary::seal(&GENESIS)),
        ("forgotten", binary::seal(&Height(START))),
    ];
    for (name, value) in records.clone() {
        rig.stored
            .insert((StoragePlace::Disk, name.into()), value.into());
    }
    for _ in 0..2 {
        rig.restart();
        assert!(
            records
                .iter()
                .all(|it| rig.records(StoragePlace::Disk, it.0) == 0)
        );
        for upload in [&accepted, &retirement] {
            let record =
                &rig.stored[&(StoragePlace::Disk, format!("signature-{}", upload.digest()))];
            let (_, _, bytes): (Digest, Height, Bytes) = binary::open(record).unwrap();
            assert_eq!(bytes, upload.bytes());
        }
        assert_eq!(
            rig.upload(&rig.revision(1, 4)),
            Err(UploadError::Revision { known: nth(5) })
        );
    }
    rig.pass(13);
    assert_eq!(rig.records(StoragePlace::Disk, "signature-"), 0);
}
