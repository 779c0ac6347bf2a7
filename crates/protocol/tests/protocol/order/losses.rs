//! The order holds though authorities lose their disks or seats, and they need only their stamps back for that.

use lanternway_format::{Epoch, Handover};

use super::*;

#[track_caller]
pub(super) fn lose_disk(nine: &mut Nine, host: usize, helpers: &[usize]) {
    nine.split(&[&[&[host], helpers].concat()]);
    nine.wipe(host);
    nine.wait(secs(12));
    assert_eq!(nine.hosts[host].awaited, None);
}

fn gets_receipt(nine: &mut Nine, side: &[usize], upload: &SignedDescriptor) -> bool {
    nine.split(&[side]);
    nine.upload_to(&[1], upload)[0].is_ok()
}

/// Returns the host that takes seat 0 in the third period after the start.
fn announce_a_newcomer(nine: &mut Nine) -> usize {
    let (rig, identity) = (Rig::new(), testing::key("newcomer", 0));
    let handover = Handover {
        seat: Seat(0),
        member: testing::member(9, &identity),
        approvals: Vec::new(),
        ..rig.handover(START + 3, 0).handover
    };
    let newcomer = nine.add(testing::signer(&identity, 1, 0), Some(nine.newest(0)));
    nine.split(&[&[ALL, &[newcomer]].concat()]);
    for host in [1, newcomer] {
        nine.give(host, Input::Handover(rig.approved(handover.clone(), 0)));
    }
    newcomer
}

fn revision(nine: &Nine, revision: u32) -> SignedDescriptor {
    descriptor(nine, 0, |it| it.revision = revision)
}

/// An upload gets a certificate as its origin is cut off. Another machine then gets a receipt for its own.
fn outlasts_a_renewal(clock: fn(Timestamp) -> Timestamp, meanwhile: fn(&mut Nine)) {
    let mut nine = after_a_document();
    let signed = |nine: &Nine| {
        let mut it = testing::descriptor(0, clock(nine.time()));
        it.profile.revision = revision::at(nine.time());
        it.sign(&nine.net.network, &testing::key("relay", 0))
    };
    let refused = signed(&nine);
    strand(&mut nine, &refused);
    let chosen = signed(&nine);
    nine.receipt(1, &chosen).unwrap();
    nine.pass(2);
    meanwhile(&mut nine);
    nine.split(&[ALL]);
    nine.pass(3);
    assert!(is_shown(&nine, &chosen), "it is displaced");
    nine.receipt(1, &signed(&nine)).unwrap();
}

#[test]
#[ignore = "long"]
fn a_refused_upload_whose_origin_returns_displaces_no_later_one_on_any_clock() {
    for clock in [|now| now, |now| now + secs(3600), |_| GENESIS] {
        outlasts_a_renewal(clock, |_| {});
        outlasts_a_renewal(clock, |nine| {
            (1..=5).for_each(|host| lose_disk(nine, host, &ALL[1..]))
        });
    }
}

#[test]
#[ignore = "long"]
fn nor_once_the_later_ones_certificate_has_expired_and_all_have_restarted() {
    outlasts_a_renewal(
        |now| now,
        |nine| {
            nine.pass(14);
            (0..9).for_each(|host| nine.restart(host));
        },
    );
}

#[test]
#[ignore = "long"]
fn nor_once_every_acceptor_has_lost_its_disk_twice() {
    outlasts_a_renewal(
        |now| now,
        |nine| {
            nine.pass(14);
            for host in (1..9).chain(1..9) {
                lose_disk(nine, host, &ALL[1..]);
                nine.pass(1);
            }
        },
    );
}

/// The liars gather acceptances for an upload, and one of those is forgotten. The relay then gets a receipt for its
/// farewell from the other side, and they have the upload stamped before any document lists that.
fn outlasts_a_kept_certificate(
    mut nine: Nine,
    kept: SignedDescriptor,
    leave: fn(&mut Nine) -> SignedDescriptor,
) {
    let batch = batch_of_a_liar(&nine, &[kept]);
    send_as_liar(&mut nine, &[0, 4, 5, 6], &Message::Admit(batch.clone()));
    lose_disk(&mut nine, 0, &[1, 2, 3, 4, 7, 8]);
    nine.split(&[NEAR]);
    let farewell = leave(&mut nine);
    have_stamped(&mut nine, &ALL[..7], batch);
    nine.split(&[ALL]);
    for _ in 0..3 {
        nine.wait_for_document();
        assert!(is_shown(&nine, &farewell), "it is displaced");
    }
}

#[test]
fn a_certificate_that_liars_keep_displaces_no_later_upload_after_a_lost_disk() {
    let nine = after_a_document();
    let kept = named(&nine, 0, "kept");
    outlasts_a_kept_certificate(nine, kept, |nine| {
        let farewell = farewell(nine, 0);
        nine.receipt(1, &farewell).unwrap();
        farewell
    });
}

/// Its return got no receipt. It leaves again by restating the listed farewell, and signs above any conflict.
#[test]
fn nor_a_second_farewell_that_restates_the_first() {
    fn leaving(nine: &Nine, revision: u32) -> SignedDescriptor {
        descriptor(nine, 0, |it| {
            (it.revision, it.standing) = (revision, Standing::Leaving)
        })
    }
    let mut nine = after_a_document();
    nine.receipt(1, &leaving(&nine, 2)).unwrap();
    nine.wait_for_document();
    let kept = revision(&nine, 3);
    outlasts_a_kept_certificate(nine, kept, |nine| {
        nine.are_relays_up = Some(false);
        let mut farewell = leaving(nine, 2);
        if let [Err(UploadError::Revision { known })] = nine.upload_to(&[1], &farewell)[..] {
            farewell = leaving(nine, known + 1);
        }
        nine.receipt(1, &farewell).unwrap();
        farewell
    });
}

/// Nobody lies. Only its origin has the certificate, and is back before the cut, so the votes name both uploads.
#[test]
fn a_certificate_that_its_origin_keeps_displaces_no_later_upload_after_three_lost_disks() {
    let mut nine = after_a_document();
    let (height, refused) = (nine.newest(0).body().height, named(&nine, 0, "refused"));
    nine.split(&[&ALL[..6]]);
    nine.lose(|from, _, it| from == 0 && !matches!(it, Message::Admit(_)));
    assert_eq!(nine.receipt(0, &refused), None);
    let has_it = |(_, key): &(StoragePlace, String)| key.starts_with("certificate-");
    let holders = (nine.hosts.iter()).map(|it| it.stored.keys().any(has_it));
    assert!(holders.eq((0..9).map(|host| host == 0)));
    nine.lose(|_, _, it| it.round_claim().is_some());
    (1..=3).for_each(|host| lose_disk(&mut nine, host, &ALL[1..]));
    let farewell = farewell(&nine, 0);
    assert!(gets_receipt(&mut nine, &[1, 2, 3, 6, 7, 8], &farewell));
    assert_eq!(nine.newest(1).body().height, height);
    nine.lose(|_, _, _| false);
    nine.split(&[ALL]);
    for _ in 0..3 {
        nine.wait_for_document();
        assert!(is_shown(&nine, &farewell), "it is displaced");
    }
}

/// The next command may be told a time that is up to a skew earlier, and must not get a receipt for that.
#[track_caller]
fn assert_only_a_higher_revision_follows(nine: &mut Nine, side: &[usize], known: u32) {
    nine.split(&[side]);
    for too_low in [known - 1, known] {
        let next = revision(nine, too_low);
        assert_eq!(
            nine.upload_to(&side[..1], &next),
            [Err(UploadError::Revision { known })]
        );
        assert!(!gets_receipt(nine, side, &next));
    }
    let next = revision(nine, known + 1);
    assert!(gets_receipt(nine, side, &next));
}

#[test]
fn an_unlisted_receipt_bars_an_equal_or_lower_revision_though_all_lose_their_disks_in_turn() {
    let mut nine = after_a_document();
    let acknowledged = named(&nine, 0, "acknowledged");
    nine.receipt(1, &acknowledged).unwrap();
    nine.lose(|_, _, it| it.round_claim().is_some());
    (0..9).for_each(|host| lose_disk(&mut nine, host, ALL));
    nine.restart(0);
    nine.wait(secs(2));
    assert!(!is_shown(&nine, &acknowledged));
    assert_only_a_higher_revision_follows(&mut nine, NEAR, acknowledged.profile().revision);
}

#[test]
fn it_does_so_at_a_newcomer_whose_leaver_stamped_it() {
    let mut nine = Nine::with(in_production);
    let newcomer = announce_a_newcomer(&mut nine);
    (0..2).for_each(|_| nine.wait_for_document());
    let acknowledged = named(&nine, 0, "acknowledged");
    nine.receipt(0, &acknowledged).unwrap();
    nine.lose(|_, _, it| it.round_claim().is_some());
    nine.pass(2);
    assert!(!is_shown(&nine, &acknowledged));
    let side = [newcomer, 1, 2, 3, 7, 8];
    assert_only_a_higher_revision_follows(&mut nine, &side, acknowledged.profile().revision);
    nine.lose(|_, _, _| false);
    nine.pass(2);
    assert_eq!(nine.newest(newcomer).body().epoch(), Epoch(1));
}

#[test]
fn an_upload_that_found_no_quorum_gets_its_receipt_after_its_acceptors_lost_their_disks() {
    let mut nine = after_a_document();
    let [earlier, upload] =
        [2, 3].map(|revision| descriptor(&nine, 0, |it| it.revision = revision));
    nine.lose(|_, _, it| matches!(it, Message::Accept { .. }));
    assert_eq!([&earlier, &upload].map(|it| nine.receipt(0, it)), [None; 2]);
    nine.lose(|_, _, _| false);
    for host in 0..4 {
        lose_disk(&mut nine, host, ALL);
    }
    assert!(gets_receipt(&mut nine, NEAR, &upload));
}

#[test]
fn a_restatement_gets_its_receipt_after_a_loss() {
    let mut nine = after_a_document();
    lose_disk(&mut nine, 0, ALL);
    let same = descriptor(&nine, 0, |_| {});
    assert!(gets_receipt(&mut nine, NEAR, &same));
}

/// A slow relay counts, and signs revision 3 with the date of its listed revision 2.
#[test]
#[ignore = "long"]
fn a_late_upload_with_its_predecessors_date_is_renewed_after_lost_disks() {
    for losses in [0, 5] {
        let mut nine = after_a_document();
        let [listed, late] = [2, 3].map(|it| revision(&nine, it));
        nine.receipt(1, &listed).unwrap();
        nine.pass(2);
        strand(&mut nine, &late);
        nine.pass(2);
        (1..=losses).for_each(|host| lose_disk(&mut nine, host, &ALL[1..]));
        // Anyone may post the predecessor again.
        nine.receipt(1, &listed).unwrap();
        nine.split(&[ALL]);
        nine.pass(4);
        assert!(is_shown(&nine, &late), "after {losses} lost disks");
    }
}
