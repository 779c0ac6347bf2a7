//! An upload with a receipt gives way to no higher revision that its relay had signed before it.

use lanternway_format::Timestamp;

use super::*;

fn revision(nine: &Nine, revision: u32) -> SignedDescriptor {
    descriptor(nine, 0, |it| it.revision = revision)
}

fn listed_revision(nine: &Nine) -> u32 {
    let (newest, relay) = (nine.newest(1), testing::entry(0).id());
    newest.body().find(relay).unwrap().profile.revision
}

#[track_caller]
fn assert_predates_revision_2(nine: &mut Nine, upload: &SignedDescriptor) {
    let replies = nine.upload_to(&[1], upload);
    assert!(
        matches!(replies[..], [Err(UploadError::Predates { known: 2, .. })]),
        "{replies:?}"
    );
}

/// Revision 5 gets a certificate as its origin is cut off. Another machine then gets a receipt for this revision.
fn outlasts_a_renewal(chosen: u32, meanwhile: fn(&mut Nine)) {
    outlasts_a_renewal_dated(|now| now, chosen, meanwhile);
}

fn outlasts_a_renewal_dated(
    clock: fn(Timestamp) -> Timestamp,
    chosen: u32,
    meanwhile: fn(&mut Nine),
) {
    let mut nine = after_a_document();
    let revision = |nine: &Nine, number| {
        let mut it = testing::descriptor(0, clock(nine.time()));
        it.profile.revision = number;
        it.sign(&nine.net.network, &testing::key("relay", 0))
    };
    nine.is_lost = |from, _, it| from == 0 && !matches!(it, Message::Admit(_));
    assert_eq!(nine.receipt(0, &revision(&nine, 5)), None);
    nine.split(&[&ALL[1..]]);
    nine.is_lost = |_, _, _| false;
    nine.pass(14);
    nine.receipt(1, &revision(&nine, chosen)).unwrap();
    nine.pass(2);
    meanwhile(&mut nine);
    nine.split(&[ALL]);
    nine.pass(3);
    assert_eq!(listed_revision(&nine), chosen, "it is displaced");
    nine.receipt(1, &revision(&nine, 6)).unwrap();
}

#[test]
fn a_refused_upload_whose_origin_returns_displaces_no_later_one() {
    outlasts_a_renewal(2, |_| {});
}

#[test]
fn nor_if_both_clocks_are_fast_or_so_slow_that_both_sign_the_same_least_date() {
    for clock in [|now| now + secs(3600), |_| GENESIS] {
        outlasts_a_renewal_dated(clock, 2, |_| {});
        outlasts_a_renewal_dated(clock, 2, |nine| {
            (1..=5).for_each(|host| lose_disk(nine, host, &ALL[1..]))
        });
    }
}

#[test]
fn nor_one_that_restates_what_is_listed() {
    outlasts_a_renewal(1, |_| {});
}

#[test]
fn nor_once_the_later_ones_certificate_has_expired_and_all_have_restarted() {
    outlasts_a_renewal(2, |nine| {
        nine.pass(14);
        (0..9).for_each(|host| nine.restart(host));
    });
}

#[test]
fn a_refused_upload_displaces_no_later_one_after_five_lost_disks() {
    outlasts_a_renewal(2, |nine| {
        (1..=5).for_each(|host| lose_disk(nine, host, &ALL[1..]))
    });
}

#[test]
fn nor_once_its_certificate_has_expired_and_every_acceptor_has_lost_its_disk_twice() {
    for chosen in [1, 2] {
        outlasts_a_renewal(chosen, |nine| {
            nine.pass(14);
            for host in (1..9).chain(1..9) {
                lose_disk(nine, host, &ALL[1..]);
                nine.pass(1);
            }
        });
    }
}

#[test]
fn nor_while_those_that_lost_their_disks_still_wait_for_the_dates() {
    outlasts_a_renewal(2, |nine| {
        nine.is_lost = |_, _, it| matches!(it, Message::Choices(_));
        (1..=5).for_each(|host| lose_disk(nine, host, &ALL[1..]))
    });
}

#[test]
fn a_refused_upload_that_anyone_posts_again_displaces_no_later_one() {
    for documents in [0, 2] {
        let mut nine = after_a_document();
        let refused = revision(&nine, 5);
        nine.wait(secs(1));
        let chosen = revision(&nine, 2);
        assert!(gets_receipt(&mut nine, ALL, &chosen));
        nine.pass(documents);
        assert_predates_revision_2(&mut nine, &refused);
    }
}

#[test]
fn nor_does_it_if_all_lose_their_disks_in_turn_before_the_later_one_is_final() {
    let mut nine = after_a_document();
    let refused = revision(&nine, 5);
    nine.wait(secs(1));
    nine.receipt(1, &revision(&nine, 2)).unwrap();
    nine.is_lost = |_, _, it| it.round_claim().is_some();
    (0..9).for_each(|host| lose_disk(&mut nine, host, ALL));
    assert_predates_revision_2(&mut nine, &refused);
}

#[test]
fn liars_certify_none_between_a_later_ones_acceptances_and_its_stamps_though_a_disk_is_lost() {
    let mut nine = after_a_document();
    let refused = revision(&nine, 5);
    nine.wait(secs(1));
    let chosen = batch_of_a_liar(&nine, &revision(&nine, 2));
    offer(&mut nine, &[0, 4, 5, 6], &chosen);
    assert!(is_certified(&nine, &chosen));
    lose_disk(&mut nine, 0, ALL);
    // Until then acceptances are held back.
    nine.pass(7);
    let refused = batch_of_a_liar(&nine, &refused);
    offer(&mut nine, &ALL[..7], &refused);
    assert!(!is_certified(&nine, &refused));
}

#[test]
fn a_date_from_a_fast_clock_bars_nothing_that_is_signed_after_it_first_came() {
    let mut rig = Rig::with(|body| list(body, [1]));
    let ahead = rig.descriptor(1, |it| {
        (it.profile.revision, it.published) = (2, it.published + secs(3600))
    });
    assert!(rig.accepts(&ahead));
    let next = rig.revision(1, 3);
    rig.wait(secs(1));
    assert!(rig.accepts(&ahead));
    assert!(rig.accepts(&next));
}

#[test]
fn a_date_is_kept_while_its_descriptor_is_listed_or_may_yet_be() {
    let mut rig = Rig::new();
    let earlier = [1, 2].map(|relay| rig.revision(relay, 5));
    rig.wait(secs(1));
    assert!([1, 2].iter().all(|it| rig.accepts(&rig.relay(*it))));
    rig.publish(|body| list(body, [1]));
    for (documents, is_free) in [(11, false), (1, true)] {
        rig.pass(documents);
        let kept = rig.records(StoragePlace::Disk, "choice-");
        assert_eq!(kept, 2 - usize::from(is_free));
        assert_eq!(
            earlier.each_ref().map(|it| rig.accepts(it)),
            [false, is_free]
        );
    }
}

#[test]
fn a_date_from_a_fast_clock_hides_no_later_restatement() {
    let mut rig = Rig::with(|body| list(body, [1]));
    assert!(rig.accepts(&rig.descriptor(1, |it| it.published = it.published + secs(3600))));
    let refused = rig.revision(1, 5);
    rig.wait(secs(1));
    assert!(rig.accepts(&rig.relay(1)));
    assert!(!rig.accepts(&refused));
}

#[test]
fn a_start_on_a_slow_clock_erases_no_date() {
    let mut nine = after_a_document();
    nine.restart_ahead(60);
    nine.wait_for_document();
    let refused = revision(&nine, 5);
    nine.wait(secs(1));
    nine.receipt(1, &revision(&nine, 2)).unwrap();
    nine.restart_ahead(0);
    nine.wait(secs(1));
    nine.restart_ahead(60);
    nine.pass(2);
    assert_predates_revision_2(&mut nine, &refused);
}

/// A proven limit: a right clock would have signed the same bytes two seconds later, and those must be taken.
#[test]
#[should_panic(expected = "it is displaced")]
fn a_refused_upload_from_a_fast_clock_displaces_no_later_one() {
    let mut rig = Rig::with(|body| list(body, [1]));
    let refused = rig.descriptor(1, |it| {
        (it.profile.revision, it.published) = (5, it.published + secs(2))
    });
    rig.wait(secs(1));
    rig.upload(&rig.revision(1, 2)).unwrap();
    rig.wait(secs(1));
    assert!(!rig.accepts(&refused), "it is displaced");
}

/// A known issue: an agent of release 0.5 whose fast clock was set back would sign the same bytes.
#[test]
#[should_panic(expected = "it is displaced")]
fn a_refused_upload_that_is_posted_again_displaces_no_later_one_if_both_clocks_are_fast() {
    let mut rig = Rig::with(|body| list(body, [1]));
    let fast = |rig: &Rig, revision| {
        rig.descriptor(1, |it| {
            (it.profile.revision, it.published) = (revision, it.published + secs(3600))
        })
    };
    let refused = fast(&rig, 5);
    rig.wait(secs(1));
    rig.upload(&fast(&rig, 2)).unwrap();
    assert!(!rig.accepts(&refused), "it is displaced");
}

/// A slow relay signs revision 3 with the date of its listed revision 2. Only seat 0 holds the certificate until that
/// has expired. Meanwhile five others lose their disks in turn.
#[test]
fn a_late_upload_with_its_predecessors_date_is_renewed_after_lost_disks() {
    for losses in [0, 5] {
        let mut nine = after_a_document();
        let [listed, late] = [2, 3].map(|it| revision(&nine, it));
        nine.receipt(1, &listed).unwrap();
        nine.pass(2);
        nine.is_lost = |from, _, it| from == 0 && !matches!(it, Message::Admit(_));
        assert_eq!(nine.receipt(0, &late), None);
        nine.split(&[&ALL[1..]]);
        nine.is_lost = |_, _, _| false;
        nine.pass(16);
        (1..=losses).for_each(|host| lose_disk(&mut nine, host, &ALL[1..]));
        nine.split(&[ALL]);
        nine.pass(4);
        assert_eq!(listed_revision(&nine), 3, "after {losses} lost disks");
    }
}
