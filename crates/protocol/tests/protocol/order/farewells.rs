//! Four honest authorities of release 0.5.1 and two liars acknowledge a restated farewell, unless one of the four knows of a
//! later return. So while they may be left, one of them must know of each return that has a certificate.

use lanternway_format::binary;
use lanternway_protocol::{Action, message::Question};

use super::{losses::lose_disk, *};
use crate::reposts::nine_on_version_6;

/// Seats 0 to 3 stand for that release, and only what they have stored is judged.
#[test]
fn liars_certify_no_return_that_only_upgraded_authorities_know_of() {
    let mut nine = nine_on_version_6();
    let farewell = descriptor(&nine, 0, |it| {
        (it.revision, it.standing) = (2, Standing::Leaving)
    });
    nine.receipt(1, &farewell).unwrap();
    nine.wait_for_document();
    let back = descriptor(&nine, 0, |it| it.revision = 3);
    let batch = batch_of_a_liar(&nine, std::slice::from_ref(&back));
    let (admit, id) = (Message::Admit(batch.clone()), batch.header.digest());
    let record = (StoragePlace::Disk, format!("signature-{}", back.digest()));
    let acceptors = |nine: &Nine| (0..7).filter(|host| nine.has_accepted(*host, id)).count();
    let knowers = |nine: &Nine| count!(&nine.hosts[..4], it if it.stored.contains_key(&record));

    send_as_liar(&mut nine, &[0], &admit);
    lose_disk(&mut nine, 0, &[1, 2, 3, 4, 7, 8]);
    nine.split(&[ALL]);
    send_as_liar(&mut nine, &[4, 5, 6, 8], &admit);
    // The other liar says that it has the return too.
    let other = nine.hosts[8].signer.identity;
    let bytes = Message::Admit(Batch {
        header: lanternway_format::BatchHeader {
            origin: Seat(8),
            ..batch.header
        },
        ..batch
    })
    .encode();
    nine.give(7, Input::Message { from: other, bytes });
    nine.wait(secs(3));
    assert_eq!(knowers(&nine), 0);
    assert_eq!(acceptors(&nine), 3, "a fourth makes a certificate");

    send_as_liar(&mut nine, &[1], &admit);
    nine.wait(secs(2));
    assert_eq!(knowers(&nine), 1);
    assert!(acceptors(&nine) >= 4);
}

#[test]
fn it_accepts_and_seconds_only_what_is_on_its_disk() {
    let mut rig = Rig::with(|body| list(body, [1, 2]));
    let [accepted, unknown] = [1, 2].map(|relay| rig.revision(relay, 2));
    assert!(rig.accepts(&accepted));
    let key = |it: &SignedDescriptor| (it.profile().identity.id(), 2, it.digest());
    let question = Question {
        selection: digest(1),
        asked: rig.time(),
    };
    for (documents_ahead, mask) in [(0, 0b10), (1, 0)] {
        let ask = Message::AskTaken {
            question,
            height: rig.height().after(documents_ahead),
            keys: vec![key(&unknown), key(&accepted)],
        };
        rig.hear(1, ask).unwrap();
        assert_eq!(rig.sent(1).pop(), Some(Message::Taken { question, mask }));
    }
    let after_stores = rig.actions.iter().rev();
    let after_stores = after_stores.take_while(|it| !matches!(it, Action::Store { .. }));
    assert_eq!(count!(after_stores, Action::Send { passes: 0, .. }), 3);
}

/// Whether a lost peer of that release would count it among those that have handed on all.
fn hands_on_all(rig: &mut Rig) -> bool {
    rig.wait(secs(2));
    rig.forget();
    let (asked, is_lost) = (rig.time(), true);
    crate::backups::answer_a_lost_peer(rig);
    rig.hear(2, Message::AskAccepted { asked, is_lost })
        .unwrap();
    let at_once = count!(rig.sent(2), Message::Holdings { .. });
    assert_eq!(at_once, count!(rig.sent(2), Message::AllAccepted { .. }));
    at_once == 1
}

#[test]
fn it_hands_nothing_on_while_what_it_may_have_forgotten_can_be_listed() {
    for was_heir in [false, true] {
        let mut rig = Rig::with(|body| list(body, [1]));
        assert!(hands_on_all(&mut rig));
        if was_heir {
            let heir = (StoragePlace::Disk, "heir".into());
            rig.stored.insert(heir, binary::seal(&GENESIS).into());
        } else {
            rig.restart_without(&[StoragePlace::Disk, StoragePlace::Journal]);
            rig.wait(secs(12));
        }
        rig.restart();
        rig.pass(15);
        rig.restart();
        assert!(!hands_on_all(&mut rig));
        rig.pass(1);
        assert!(hands_on_all(&mut rig));
    }
}
