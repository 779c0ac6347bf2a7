//! Authorities of release 0.5.1 get the answers that they wait for, and their records open.

use bytes::Bytes;
use lanternway_format::{Digest, Height, Period, binary};
use lanternway_protocol::message::{Accepted, Authorship, ChoicePage, ChoicesWanted, Question};

use super::*;

#[test]
fn each_of_its_questions_on_acceptances_and_dates_gets_the_answer_that_ends_its_wait() {
    let mut rig = Rig::with(|body| list(body, [1]));
    let (asked, height) = (rig.time(), rig.height());
    let question = Question {
        selection: digest(1),
        asked,
    };
    let wanted = ChoicesWanted {
        question,
        after: None,
        needs_all: true,
    };
    let keys = vec![(testing::entry(1).id(), 1, digest(2))];
    for (question, answer) in [
        (
            Message::AskTaken {
                question,
                height,
                keys,
            },
            Message::Taken { question, mask: 1 },
        ),
        (
            Message::AskAccepted {
                asked,
                is_lost: true,
            },
            Message::AllAccepted {
                asked,
                newest: Period(START),
                accepted: Vec::new(),
                is_whole: true,
            },
        ),
        (
            Message::AskChoices(wanted),
            Message::Choices(ChoicePage {
                wanted,
                choices: Vec::new(),
                next: None,
                is_whole: true,
            }),
        ),
    ] {
        rig.forget();
        rig.hear(1, question).unwrap();
        rig.hear(1, answer.clone()).unwrap();
        assert_eq!(rig.sent(1), [answer]);
    }
}

#[test]
fn its_answer_to_a_catch_up_counts_whatever_acceptances_come_with_it() {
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
            accepted: (seat == 1).then(|| vec![signed(&rig.revision(1, 900))]),
        };
        rig.hear(seat, answer).unwrap();
    }
    rig.wait(PING);
    assert!(rig.upload(&rig.revision(1, 2)).is_ok());
}

fn signed(descriptor: &SignedDescriptor) -> Accepted {
    Accepted {
        height: Height(START),
        authorship: Authorship::Signed(descriptor.bytes().clone()),
    }
}

#[test]
fn the_signatures_in_its_records_are_kept_and_the_rest_is_deleted() {
    let mut rig = Rig::stopped(START, |_| {});
    let (accepted, retirement) = (
        rig.revision(1, 5),
        rig.profile(2, |it| it.standing = Standing::Retired),
    );
    let key = (testing::entry(1).id(), 5_u32, accepted.digest());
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
            Err(UploadError::Revision { known: 5 })
        );
    }
    rig.pass(13);
    assert_eq!(rig.records(StoragePlace::Disk, "signature-"), 0);
}

/// Otherwise six of that release could acknowledge a restated farewell, which a return that liars had kept then undid.
#[test]
fn after_a_lost_disk_it_is_handed_the_highest_unlisted_revision_that_was_accepted() {
    let mut rig = Rig::with(|body| list(body, [1, 2]));
    let uploads = [(1, 2), (1, 3), (2, 1)].map(|(relay, it)| rig.revision(relay, it));
    for upload in &uploads {
        let batch = rig.batch(std::slice::from_ref(upload));
        rig.hear(1, Message::Admit(batch.clone())).unwrap();
        assert_eq!(rig.accepted(&batch), 1);
    }
    rig.restart();
    rig.forget();
    let (asked, is_lost) = (rig.time(), true);
    let catch_up = Message::CatchUp {
        nonce: 1,
        tenure: None,
        is_lost,
    };
    rig.hear(2, catch_up).unwrap();
    let left_out = count!(
        rig.sent(2),
        Message::HoldingsAndAccepted { accepted: None, .. }
    );
    assert_eq!(left_out, 1, "it would not ask");
    rig.forget();
    for _ in 0..2 {
        rig.hear(2, Message::AskAccepted { asked, is_lost })
            .unwrap();
    }
    let answer = Message::AllAccepted {
        asked,
        newest: Period(START),
        accepted: vec![signed(&uploads[1])],
        is_whole: true,
    };
    assert_eq!(rig.sent(2), [answer]);
}
