//! What one authority knows of each key, and what it therefore refuses.

use lanternway_format::{Height, PublicKey, Seat, SignedDescriptor, Standing, testing};
use lanternway_protocol::{Input, StoragePlace::Disk, UploadError};

use crate::{
    admission::{NEWCOMER_BYTES, set},
    relays::{ALL, after_a_document, descriptor, retirement},
    rig::*,
    senders::{address, new_key},
};

pub fn with_standing(rig: &Rig, revision: u32, standing: Standing) -> SignedDescriptor {
    rig.profile(1, |it| (it.revision, it.standing) = (revision, standing))
}

fn twin(rig: &Rig, revision: u32) -> SignedDescriptor {
    rig.profile(1, |it| {
        (it.revision, it.onion_key) = (revision, PublicKey([99; 32]))
    })
}

fn taken(known: u32) -> Option<UploadError> {
    Some(UploadError::Revision { known: nth(known) })
}

#[test]
fn what_is_listed_gets_no_new_receipt_while_a_higher_revision_waits() {
    let mut rig = Rig::with(|body| list(body, [1]));
    rig.upload(&new_key(&rig, 1, 2)).unwrap();
    let undone = rig.relay(1);
    assert!(!rig.accepts(&undone));
    assert_eq!(rig.upload(&undone).err(), taken(2));
}

#[test]
fn an_unused_revision_below_one_that_waits_is_refused_and_a_repeat_is_not() {
    let mut rig = Rig::new();
    let [first, unused, third] = [1, 2, 3].map(|revision| new_key(&rig, 1, revision));
    let refusals = [&first, &third, &unused, &first].map(|each| rig.upload(each).err());
    assert_eq!(refusals, [None, None, taken(3), None]);
}

#[test]
fn a_revision_that_others_certified_is_taken_at_once_and_goes_before_our_own_acceptance() {
    for has_accepted_another in [false, true] {
        let mut rig = Rig::with(|body| list(body, [1]));
        let (certified, other) = (new_key(&rig, 1, 2), twin(&rig, 2));
        assert!(!has_accepted_another || rig.accepts(&other));
        rig.hold(&rig.certificate(certified.clone())).unwrap();
        assert_eq!(rig.upload(&other).err(), taken(2));
        assert_eq!(rig.upload(&certified).err(), None);
    }
}

#[test]
fn an_upload_that_another_overtakes_is_refused_at_once_and_when_it_is_repeated() {
    for (revision, refusal) in [(2, None), (3, taken(3)), (4, taken(4))] {
        let mut rig = Rig::with(|body| list(body, [1]));
        rig.script(1..=8, |peer| peer.accepts = false);
        let own = new_key(&rig, 1, 3);
        let first = rig.post([&own])[0];
        rig.wait(millis(100));
        rig.hold(&rig.certificate(twin(&rig, revision))).unwrap();
        let mut replies = vec![rig.world.replies.remove(&first)];
        let second = rig.post([&own])[0];
        replies.push(rig.world.replies.remove(&second));
        assert_eq!(replies, vec![refusal.map(Err); 2]);
    }
}

#[test]
fn a_repeat_is_refused_as_soon_as_a_document_lists_a_higher_revision() {
    for (revision, refusal) in [(2, None), (3, taken(3))] {
        let mut rig = Rig::with(|body| list(body, [1]));
        let own = rig.revision(1, 2);
        rig.hold(&rig.certificate(own.clone())).unwrap();
        rig.script(1..=8, |peer| peer.accepts = false);
        rig.wait_for_cut();
        let ticket = rig.post([&own])[0];
        rig.publish(|body| body.entries[0].profile.revision = nth(revision));
        assert_eq!(rig.world.replies.remove(&ticket), refusal.map(Err));
    }
}

#[test]
fn a_liar_that_has_saved_up_a_relays_revisions_keeps_it_out_only_until_they_are_used_up() {
    let mut rig = Rig::with(|body| list(body, [1]));
    let saved = Vec::from_iter((2..34).map(|revision| rig.revision(1, revision)));
    let refusals = [(); 3].map(|()| {
        rig.offer(&rig.batch(&saved)).unwrap();
        let refusal = rig.upload(&rig.revision(1, 34)).err();
        rig.pass(1);
        refusal
    });
    let too_often = Some(UploadError::TooOften);
    assert_eq!(refusals, [too_often.clone(), too_often, None]);
}

#[test]
fn what_is_accepted_is_stored_with_its_signature_and_forgotten_with_its_certificates() {
    let mut rig = Rig::with(|body| list(body, [1]));
    assert!(rig.accepts(&new_key(&rig, 1, 2)));
    for (documents, records) in [(12, 1), (1, 0)] {
        rig.pass(documents);
        assert_eq!(rig.records(Disk, "signature-"), records);
    }
}

#[test]
fn a_stored_descriptor_that_lacks_its_digest_is_named_at_the_start() {
    let mut rig = Rig::with(|body| list(body, [1]));
    let upload = new_key(&rig, 1, 2);
    assert!(rig.accepts(&upload));
    let name = (Disk, format!("signature-{}", upload.digest()));
    let mut damaged = rig.stored[&name].to_vec();
    let first_byte = damaged.len() - upload.bytes().len();
    damaged[first_byte + 10] ^= 1;
    rig.stored.insert(name.clone(), damaged.into());
    let refusal = rig.start_as(rig.signer.clone()).unwrap_err();
    assert!(refusal.to_string().contains(&name.1), "{refusal}");
}

#[test]
fn a_key_is_retired_by_a_stamp_and_not_by_an_acceptance() {
    let mut rig = Rig::with(|body| list(body, [1]));
    let retirement = with_standing(&rig, 1, Standing::Retired);
    assert!(rig.accepts(&retirement));
    assert_eq!(rig.upload(&rig.revision(1, 2)).err(), None);
    rig.hold(&rig.certificate(retirement)).unwrap().unwrap();
    let steps: [fn(&mut Rig); 3] = [|_| {}, |rig| rig.pass(1), Rig::restart];
    for step in steps {
        step(&mut rig);
        assert_eq!(
            rig.upload(&rig.revision(1, 3)).err(),
            Some(UploadError::Retired)
        );
    }
}

#[test]
fn an_origin_takes_its_charge_back_only_if_its_acceptance_never_left() {
    for is_passed_on_by_a_peer in [false, true] {
        let mut rig = Rig::with(|body| {
            list(body, [0]);
            set(body, "narrow-burst-bytes", 2 * NEWCOMER_BYTES);
        });
        rig.script(1..=8, |peer| peer.accepts = false);
        let relay = rig.relay(1);
        rig.post([&relay]);
        assert!(!is_passed_on_by_a_peer || rig.accepts(&relay));
        rig.wait(millis(11_000));
        rig.script(1..=8, |peer| peer.accepts = true);
        assert_eq!(rig.upload(&rig.relay(2)).is_err(), is_passed_on_by_a_peer);
        // If it was taken back, it must be paid for again, and the other has the room now.
        assert_eq!(rig.upload(&relay).is_ok(), is_passed_on_by_a_peer);
    }
}

#[test]
fn a_probe_that_fails_for_one_origin_ends_no_other_origins_wait() {
    let mut rig = Rig::new();
    rig.world.are_relays_up = None;
    let relay = rig.relay(1);
    let mut batches = [0; 2].map(|_| rig.batch(std::slice::from_ref(&relay)));
    batches[1].header.origin = Seat(2);
    for batch in &batches {
        assert_eq!((rig.offer(batch), rig.probes()), (Ok(0), 1));
    }
    let ticket = rig.post([&relay])[0];
    rig.answer_probe(&relay, false);
    rig.answer_probe(&relay, true);
    rig.wait(millis(100));
    assert_eq!(batches.map(|batch| rig.accepted(&batch)), [0, 1]);
    assert!(rig.world.replies[&ticket].is_ok());
}

#[test]
fn a_listed_key_has_one_probe_of_its_own_which_only_its_signature_takes() {
    let mut rig = Rig::with(|body| list(body, [1]));
    (rig.world.are_relays_up, rig.sender) = (None, address(0, 1));
    rig.post(&rig.relays(100..130));
    let elsewhere = testing::entry(99).profile.ipv4;
    let moved = |revision| rig.profile(1, |it| (it.revision, it.ipv4) = (revision, elsewhere));
    let forged = (moved(2).descriptor().clone()).sign(&rig.net.network, &testing::key("thief", 0));
    let tickets = rig.post(&[forged, moved(2), moved(3)]);
    let refusals = Vec::from_iter(
        tickets
            .iter()
            .map(|it| rig.world.replies.get(it)?.clone().err()),
    );
    assert!(matches!(
        refusals[..],
        [
            Some(UploadError::Descriptor(_)),
            None,
            Some(UploadError::Share("probes"))
        ]
    ));
}

#[test]
fn a_restart_before_the_first_document_forgets_no_revision_and_no_retirement() {
    let mut rig = Rig::stopped(START, |_| {});
    let uploads = [
        rig.relay(1),
        rig.profile(2, |it| it.standing = Standing::Retired),
    ];
    let certificates = uploads.map(|upload| rig.certificate_at(Height::ZERO, upload));
    rig.newest = None;
    let restart = |rig: &mut Rig| {
        rig.restart();
        rig.give(Input::FallbacksChecked).unwrap();
    };
    restart(&mut rig);
    for certificate in &certificates {
        rig.hold(certificate).unwrap().unwrap();
    }
    restart(&mut rig);
    assert_eq!(rig.upload(&twin(&rig, 1)).err(), taken(1));
    assert_eq!(rig.upload(&rig.relay(2)).err(), Some(UploadError::Retired));
}

#[test]
fn what_it_recovers_as_it_catches_up_is_taken_at_once() {
    let mut nine = after_a_document();
    nine.split(&[&ALL[..6]]);
    let onion = |nine: &Nine, byte| {
        descriptor(nine, 0, |it| {
            (it.revision, it.onion_key) = (2, PublicKey([byte; 32]))
        })
    };
    for upload in [onion(&nine, 1), retirement(&nine, 1)] {
        nine.receipt(0, &upload).unwrap();
    }
    nine.restart(8);
    nine.split(&[ALL]);
    let newest = nine.newest(0).period();
    nine.wait(millis(12_000));
    let later = [onion(&nine, 2), descriptor(&nine, 1, |it| it.revision = 2)];
    let refusals = later.map(|upload| nine.upload_to(&[8], &upload).remove(0).err());
    assert_eq!(nine.newest(8).period(), newest, "no document has told it");
    assert_eq!(refusals, [taken(2), Some(UploadError::Retired)]);
}
