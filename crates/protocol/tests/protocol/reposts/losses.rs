//! Further faults that must not lose a late upload. Each has a control that leaves out its trigger.

use bytes::Bytes;
use lanternway_format::{
    BatchHeader, Digest, Document, Epoch, Handover, Period, Rank, RankedHandover, Seat, Signer,
    binary,
};
use lanternway_protocol::message::{Acceptance, Batch, Certificate};

use super::*;
use crate::{
    rig::{PING, millis, whole},
    rounds::{is_signature, secs},
};

mod places;

/// Those who publish while the holders are cut off.
const OTHERS: &[usize] = &[0, 1, 2, 3, 9, 10];

/// As [`forgotten_in`], for whatever seat 0, the holders and the liars do meanwhile.
fn forget<T>(nine: &mut Nine, meanwhile: impl FnOnce(&mut Nine) -> T) -> T {
    let (old, backup) = (nine.newest(0), back_up(nine, 0));
    nine.split(&[&[0, 4, 5, 6, 7, 8]]);
    let done = meanwhile(nine);
    assert_eq!([7, 8].map(|seat| nine.twin(seat, &old)), [9, 10]);
    nine.split(&[OTHERS]);
    restore_for_good(nine, 0, backup);
    nine.excuse(Check::AFTER_A_THIRD_FAULT);
    done
}

#[track_caller]
fn acknowledged(nine: &mut Nine, upload: SignedDescriptor) -> [SignedDescriptor; 1] {
    nine.receipt(7, &upload).expect("it gets a receipt");
    [upload]
}

/// Gives these hosts another's newest document.
fn show(nine: &mut Nine, from: usize, hosts: &[usize]) {
    for host in hosts {
        nine.give(*host, Input::Document((*nine.newest(from)).clone()));
    }
    nine.wait(millis(1));
}

/// Waits until the others have made so many documents that the holders lack.
#[track_caller]
fn wait_until_holders_lack(nine: &mut Nine, documents: u64) {
    let height = nine.newest(4).body().height.after(documents);
    while nine.newest(0).body().height < height {
        nine.wait_for_document();
    }
    nine.wait(PING);
    assert_eq!(nine.newest(1).body().height, height);
}

/// All faults end. The honest seven publish for longer than a certificate lives, and each restarts.
#[track_caller]
fn assert_listed_in_the_end(nine: &mut Nine, uploads: &[SignedDescriptor]) {
    assert_eq!(listed(nine, uploads), 0, "it isn't late");
    assert_listed_after_repair(nine, uploads);
}

#[track_caller]
fn assert_listed_after_repair(nine: &mut Nine, uploads: &[SignedDescriptor]) {
    let before = nine.newest(1).body().height;
    nine.lose(|_, _, _| false);
    nine.split(&[HONEST]);
    nine.pass(EXPIRED);
    for host in HONEST {
        nine.restart(*host);
        nine.pass(1);
    }
    nine.pass(2);
    let newest = nine.newest(1);
    assert!(newest.body().height > before.after(20), "the list stalls");
    assert_eq!(newest.body().voters.len(), 7, "not all vote");
    // Nobody votes a new relay valid here, so its entry lasts only 24 documents.
    let since = || (nine.hosts[1].documents.iter()).filter(|it| it.body().height > before);
    let was_listed =
        |upload: &&SignedDescriptor| since().any(|it| it.body().supersedes(upload.profile()));
    assert_eq!(
        uploads.iter().filter(was_listed).count(),
        uploads.len(),
        "an upload is lost"
    );
}

fn content(descriptor: &SignedDescriptor) -> Bytes {
    descriptor.bytes().slice(..descriptor.bytes().len() - 64)
}

/// The first keys of seats 0 to 3, and the liars' own.
fn stolen_keys(nine: &Nine) -> [(u8, Signer); 6] {
    [0, 1, 2, 3, 7, 8].map(|seat| (seat, nine.net.signers[usize::from(seat)].clone()))
}

/// A certificate by these keys, dated now and on the newest document of this host.
fn forge(nine: &Nine, host: usize, keys: &[(u8, Signer)], descriptors: Vec<Bytes>) -> Certificate {
    let network = &nine.net.network;
    let header = BatchHeader {
        epoch: Epoch(0),
        origin: Seat(7),
        period: network.schedule().round_at(nine.time()).next(),
        height: nine.newest(host).body().height,
        descriptors: descriptors.iter().map(|it| Digest::of(it)).collect(),
    };
    let (period, digest) = (header.period, header.digest());
    let batch = Batch {
        header,
        descriptors,
    };
    let mask = whole(&batch);
    let statement = Acceptance::statement(network, period, digest, mask);
    let accept = |(seat, key): &(u8, Signer)| Acceptance {
        mask,
        endorsement: key.endorse(Seat(*seat), &statement),
    };
    let acceptances = keys.iter().map(accept).collect();
    Certificate { batch, acceptances }
}

#[track_caller]
fn have_stamped(nine: &mut Nine, holders: &[usize], certificate: Certificate) {
    let (from, hold) = (nine.net.signers[7].identity, Message::Hold(certificate));
    for &holder in holders {
        let (before, bytes) = (nine.stamps(holder), hold.encode());
        nine.give(holder, Input::Message { from, bytes });
        nine.wait(millis(100));
        assert!(nine.stamps(holder) > before, "it gives no stamp");
    }
}

fn revoke_first_key(nine: &mut Nine, host: usize, seat: usize) {
    let signer = testing::signer(&nine.net.identities[seat], 2, 2);
    nine.hosts[host].signer = signer.clone();
    nine.give(host, Input::NewKey(signer));
}

/// The keys of the first so many seats expire in eight periods.
fn with_expiring_keys(seats: usize) -> Nine {
    let mut nine = nine();
    for seat in 0..seats {
        let signer = testing::expiring_signer(&nine.net.identities[seat], nine.time() + 8 * PERIOD);
        (nine.net.signers[seat], nine.hosts[seat].signer) = (signer.clone(), signer);
        nine.restart(seat);
    }
    nine.wait_for_document();
    nine
}

/// Seat 7 names the uploads in its vote, and shows the document only to the holders. Its signature must reach nobody.
fn complete_in_private(nine: &mut Nine, uploads: &[SignedDescriptor]) -> Document {
    let (parent, limit) = (nine.newest(7).id(), nine.time() + 2 * PERIOD);
    nine.split(&[&[0, 1, 2, 3, 7, 10]]);
    while nine.newest(7).id() == parent && nine.time() < limit {
        nine.wait(millis(10));
    }
    nine.split(&[]);
    show(nine, 7, &HOLDERS);
    let hidden = nine.newest(4);
    assert!((uploads.iter()).all(|it| hidden.body().supersedes(it.profile())));
    hidden
}

fn pass_over(nine: &mut Nine, hidden: &Document) {
    // The other face of seat 7 would sign that document too, so it returns only for the next round.
    nine.split(&[&[0, 1, 2, 3, 10]]);
    nine.wait_until(nine.net.network.schedule().cut(hidden.period().next()));
    nine.split(&[OTHERS]);
    nine.wait(2 * PERIOD + PERIOD / 2);
    let is_rival = |it: &&Document| it.body().parent == hidden.body().parent;
    let rival = nine.hosts[1].documents.iter().find(is_rival).unwrap();
    assert!(rival.period() > hidden.period(), "it isn't passed over");
}

/// After so many documents in the reserve, the uploads are in a document that only the holders are shown.
fn listed_by_a_hidden_document(documents: u64) {
    let (mut nine, uploads) = forgotten_after(0);
    nine.hide_losses(7);
    for documents in [EXPIRED.into(), documents] {
        wait_until_holders_lack(&mut nine, documents);
        show(&mut nine, 1, &[4, 5, 6, 7]);
    }
    // Seat 7 renews them, has nobody else stamp them, and keeps its signature to itself.
    nine.lose(|from, _, it| {
        from == 7
            && (is_signature(it) || matches!(it, Message::Hold(_) | Message::Published { .. }))
    });
    let hidden = complete_in_private(&mut nine, &uploads);
    pass_over(&mut nine, &hidden);
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
#[ignore = "long"]
fn a_hidden_document_deletes_no_old_upload() {
    listed_by_a_hidden_document(168);
}

#[test]
#[ignore = "long"]
fn control_a_hidden_document_that_comes_one_sooner() {
    listed_by_a_hidden_document(167);
}

/// The holders miss so many documents, and the revocation of four keys. They may stamp a forged farewell meanwhile.
fn cut_off_from_revocations(is_forged: bool, documents: u64) {
    // On version 7 they would stamp nothing that its relay hasn't signed.
    let (mut nine, [.., newcomer]) = forgotten_in(nine_on_version_6(), |_| {});
    (0..4).for_each(|seat| revoke_first_key(&mut nine, seat, seat));
    nine.pass(8);
    // A holder stamps only while five peers answer it, so a thief answers for seat 0.
    let thief = nine.twin(0, &nine.newest(4));
    nine.lose(|from, _, it| [7, 8, 11].contains(&from) && it.round_claim().is_some());
    nine.split(&[OTHERS, &[4, 5, 6, 7, 8, thief]]);
    nine.wait(3 * PING);
    if is_forged {
        let farewell = vec![content(&farewell(&nine, 2, 2))];
        let forged = forge(&nine, 4, &stolen_keys(&nine), farewell);
        have_stamped(&mut nine, &HOLDERS, forged);
    }
    nine.split(&[OTHERS]);
    wait_until_holders_lack(&mut nine, documents);
    assert_listed_in_the_end(&mut nine, std::slice::from_ref(&newcomer));
    let newest = nine.newest(1);
    assert!(newcomer.is_shown_by(newest.body().entry(&newcomer.profile().identity).unwrap()));
}

#[test]
#[ignore = "long"]
fn a_forged_farewell_erases_no_upload() {
    cut_off_from_revocations(true, 24);
}

#[test]
#[ignore = "long"]
fn control_no_farewell_is_forged() {
    cut_off_from_revocations(false, 24);
}

#[test]
#[ignore = "long"]
fn control_a_forged_farewell_and_a_return_after_23_documents() {
    cut_off_from_revocations(true, 23);
}

/// Six accept a higher revision, and its origin is gone before it has a receipt. Then all keys expire.
fn revised_without_a_receipt(does_a_holder_stamp: bool) {
    let (mut nine, [.., newcomer]) = forgotten_in(with_expiring_keys(9), |_| {});
    nine.wait(PING);
    // Seat 1 only accepts it.
    fn is_kept_from_seat_1(to: usize, message: &Message) -> bool {
        to == 1 && !matches!(message, Message::Admit(_))
    }
    nine.lose(move |_, to, it| {
        let is_spared = does_a_holder_stamp && to == 4;
        is_kept_from_seat_1(to, it) || !is_spared && matches!(it, Message::Hold(_))
    });
    nine.split(&[&[1, 4, 5, 6, 7, 8]]);
    let (revised, stamps) = (descriptor(&nine, 2, |it| it.revision = 2), nine.stamps(4));
    assert_eq!(nine.receipt(7, &revised), None);
    assert_eq!(nine.stamps(4) > stamps, does_a_holder_stamp);
    nine.lose(|_, _, _| false);
    nine.split(&[OTHERS]);
    nine.pass(2);
    replace_keys(&mut nine, 0);
    nine.pass(EXPIRED);
    assert_listed_in_the_end(&mut nine, &[newcomer]);
}

#[test]
#[ignore = "long"]
fn an_upload_without_a_receipt_displaces_none() {
    revised_without_a_receipt(true);
}

#[test]
#[ignore = "long"]
fn control_no_holder_stamps_the_upload_without_a_receipt() {
    revised_without_a_receipt(false);
}

/// A liar has the uploads under a later date, by four expired keys. The holders lose their disks in turn.
fn recovered_beside_a_forgery(is_the_liar_first: bool) {
    let (mut nine, uploads) = forgotten_in(with_expiring_keys(4), |_| {});
    nine.pass(2);
    let contents = uploads.iter().map(content).collect();
    let mut forged = forge(&nine, 1, &stolen_keys(&nine), contents);
    forged.batch.descriptors = uploads.iter().map(|it| it.bytes().clone()).collect();
    replace_keys(&mut nine, 0);
    nine.pass(EXPIRED);
    let name = (StoragePlace::Disk, "reserve-forged".into());
    let reserved = (
        nine.newest(9).period(),
        nine.newest(9).body().height,
        &forged,
    );
    (nine.hosts[9].stored).insert(name, binary::seal(&reserved).into());
    nine.lose(|_, _, it| is_unknown_to_0_4(it));
    nine.restart(9);
    nine.pass(2);
    nine.split(&[WITH_LIARS]);
    fn is_lost(is_slow: bool, message: &Message) -> bool {
        is_unknown_to_0_4(message) || is_slow && matches!(message, Message::Holdings { .. })
    }
    for holder in HOLDERS {
        nine.wait_for_document();
        nine.lose(move |from, _, it| match is_the_liar_first {
            true => is_lost(HOLDERS.contains(&from), it),
            false => is_lost(from == 9, it),
        });
        nine.wipe(holder);
        nine.wait(secs(2));
        nine.lose(|_, _, it| is_lost(false, it));
        nine.wait(PERIOD / 3);
        assert_eq!(nine.hosts[holder].awaited, None);
        let signature = binary::seal(&forged.acceptances[0].endorsement.signature);
        let has_it = |it: &Bytes| it.windows(32).any(|it| signature.ends_with(it));
        assert!(nine.hosts[holder].stored.values().any(has_it));
    }
    assert_listed_in_the_end(&mut nine, &uploads);
}

#[test]
#[ignore = "long"]
fn a_forgery_hides_no_true_certificate() {
    recovered_beside_a_forgery(true);
}

#[test]
#[ignore = "long"]
fn control_the_true_certificate_comes_before_the_forgery() {
    recovered_beside_a_forgery(false);
}

/// One holder has stamped a forgery by keys that are then revoked. It returns 5 s before a hand-over.
fn renewed_at_a_handover(is_misspelt: bool) {
    let (mut nine, uploads) = forgotten_in(nine_on_version_6(), |_| {});
    let mut bytes = content(&descriptor(&nine, 3, |_| {})).to_vec();
    if is_misspelt {
        // Its first number takes two bytes in place of one.
        bytes.splice(1..2, [bytes[1] | 0x80, 0]);
    }
    // The liars' keys expire, so nobody accepts the renewal, and it stays open.
    let mut keys = stolen_keys(&nine);
    for (seat, key) in &mut keys[4..] {
        let identity = &nine.net.identities[usize::from(*seat)];
        *key = testing::expiring_signer(identity, nine.time() + 8 * PERIOD);
    }
    let forged = forge(&nine, 4, &keys, vec![bytes.into()]);
    nine.split(&[OTHERS, &[4, 7]]);
    have_stamped(&mut nine, &[4], forged);
    nine.split(&[OTHERS]);
    (0..4).for_each(|seat| revoke_first_key(&mut nine, seat, seat));
    nine.pass(EXPIRED);

    let (from, mut member) = (
        Period(nine.newest(1).period().0 + 5),
        testing::member(8, &nine.net.identities[8]),
    );
    member.peer = "127.0.0.1:1000".into();
    let mut ranked = RankedHandover {
        handover: Handover {
            epoch: Epoch(1),
            from,
            seat: Seat(8),
            member,
            approvals: Vec::new(),
        },
        rank: Rank {
            number: 0,
            approvals: Vec::new(),
        },
    };
    for (seat, identity) in (0..6).zip(&nine.net.identities) {
        ranked.approve(nine.net.network.id(), Seat(seat), identity);
    }
    nine.give(0, Input::Handover(ranked));
    nine.wait_until(nine.net.network.schedule().cut(from) - secs(5));
    assert_listed_in_the_end(&mut nine, &uploads);
    assert_eq!(nine.newest(1).body().epoch(), Epoch(1));
}

#[test]
#[ignore = "long"]
fn a_misspelt_renewal_panics_no_holder() {
    renewed_at_a_handover(true);
}

#[test]
#[ignore = "long"]
fn control_a_well_spelt_renewal_at_a_handover() {
    renewed_at_a_handover(false);
}
