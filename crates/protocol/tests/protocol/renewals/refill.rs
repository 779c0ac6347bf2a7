//! What an authority takes from its peers' reserves after a lost disk.

use super::*;

/// Its list has relay 1 in revision 1, and it has asked seat 1 for that.
fn asking() -> Rig {
    let mut rig = Rig::with(|body| list(body, [1]));
    rig.restart_without(&[Disk, Journal]);
    rig.pass(2);
    rig.restart();
    rig.forget();
    rig.wait(10 * RESEND);
    let question = Message::AskReserve(vec![testing::entry(1).id()]);
    assert!(rig.sent(1).contains(&question));
    rig
}

/// It has a hundred keys to ask for, each with a higher revision than the last.
fn lacking_a_hundred() -> Rig {
    let mut rig = Rig::with(|body| {
        list(body, 0..100);
        for (later, entry) in (0..).zip(&mut body.entries) {
            entry.profile.revision += later;
        }
    });
    rig.restart_without(&[Disk, Journal]);
    rig.pass(2);
    rig.restart();
    rig
}

/// What it asks seat 1 for in so many turns. That has nothing.
fn asked_in(rig: &mut Rig, turns: usize) -> Vec<lanternway_format::Fingerprint> {
    let mut asked = Vec::new();
    for _ in 0..turns {
        rig.forget();
        rig.wait(RESEND);
        if let Some(keys) = find!(rig.sent(1), Message::AskReserve(keys) => keys) {
            let (last, certificates) = (*keys.last().unwrap(), Vec::new());
            rig.hear(1, Message::Reserve { last, certificates })
                .unwrap();
            asked.extend(keys);
        }
    }
    asked
}

#[test]
fn it_asks_first_for_the_latest_uploads_and_in_the_end_for_all() {
    let mut rig = lacking_a_hundred();
    let asked = asked_in(&mut rig, 60);
    let listed = rig.newest().body().entries.clone();
    assert!(asked.into_iter().eq(listed.iter().rev().map(|it| it.id())));
}

#[test]
fn it_asks_for_a_key_whose_revision_rises_above_those_that_it_has_asked_for() {
    let mut rig = lacking_a_hundred();
    let (early, id) = (asked_in(&mut rig, 10), rig.newest().body().entries[0].id());
    assert!(!early.is_empty() && !early.contains(&id));
    rig.publish(|body| body.entries[0].profile.revision += 1000);
    assert!(asked_in(&mut rig, 60).contains(&id));
}

/// Returns how many certificates it has afterwards.
fn give(rig: &mut Rig, seat: u8, certificate: Certificate) -> usize {
    let (last, certificates) = (testing::entry(1).id(), vec![certificate]);
    rig.hear(seat, Message::Reserve { last, certificates })
        .unwrap();
    rig.records(Disk, "reserve-")
}

#[test]
fn it_takes_only_the_listed_upload_with_its_signature_and_a_quorums_acceptances() {
    let mut rig = asking();
    let listed = || certified(&rig, rig.relay(1));
    let mut forged = listed().certificate;
    let content = unsigned(listed()).certificate.batch.descriptors.remove(0);
    forged.batch.descriptors[0] = [&content[..], &[7; 64]].concat().into();
    let mut unaccepted = listed().certificate;
    unaccepted.batch.header.origin = Seat(5);
    let twin = rig.profile(1, |it| it.nickname = "twin".parse().unwrap());
    let (good, bare) = (listed().certificate, unsigned(listed()).certificate);
    let [higher, twin] = [rig.revision(1, 2), twin].map(|it| certified(&rig, it).certificate);
    for (seat, bad) in (1..).zip([forged, unaccepted, bare, higher, twin]) {
        assert_eq!(give(&mut rig, seat, bad), 0);
    }
    assert_eq!(give(&mut rig, 1, good.clone()), 0, "it has had its turn");
    assert_eq!(give(&mut rig, 6, good.clone()), 1);
    assert_eq!(give(&mut rig, 7, good), 1);
    rig.wait(2 * RESEND);
    assert_eq!(rig.records(Disk, "refill"), 0);
}
