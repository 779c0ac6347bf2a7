//! Holders' words stand in for acceptances whose keys no longer count. Seats 5 and 6 are the liars.

use lanternway_format::Document;
use lanternway_protocol::{Action, Input, message::Past};

use super::*;

/// A certificate whose first so many acceptances are by keys that expire in three periods.
fn expiring(rig: &mut Rig, keys: usize, descriptor: SignedDescriptor) -> Old {
    let (signers, until) = (rig.net.signers.clone(), rig.time() + 3 * PERIOD);
    for seat in 1..=keys {
        rig.net.signers[seat] = testing::expiring_signer(&rig.net.identities[seat], until);
    }
    let old = certified(rig, descriptor);
    rig.net.signers = signers;
    old
}

fn expiring_retirement(rig: &mut Rig, keys: usize) -> Old {
    let retirement = with_standing(rig, 1, Standing::Retired).descriptor;
    expiring(rig, keys, retirement)
}

/// Whether it accepts each of these seats' requests.
fn asked_by<const N: usize>(rig: &mut Rig, seats: [u8; N], old: &Old) -> [bool; N] {
    seats.map(|seat| ask_as(rig, seat, old).unwrap())
}

/// Restarts it. A liar gives it this certificate, and its catch-up can't end yet.
fn feed(rig: &mut Rig, old: &Old) {
    rig.script(1..9, |it| it.helps_catch_up = false);
    rig.forget();
    rig.restart();
    let missing = rig.certificate(rig.relay(99));
    for seat in 1..=5 {
        let nonce = find!(rig.sent(seat), Message::CatchUp { nonce, .. } => nonce).unwrap();
        let named = if seat == 5 {
            &old.certificate
        } else {
            &missing
        };
        let (uploads, newest, past) = (vec![dated(named)], None, Past::default());
        rig.hear(
            seat,
            Message::Holdings {
                nonce,
                newest,
                uploads,
                past,
            },
        )
        .unwrap();
    }
    assert!(rig.serve(&[5], std::slice::from_ref(&old.certificate)) > 0);
}

fn catch_up(rig: &mut Rig) {
    rig.script(1..9, |it| it.helps_catch_up = true);
    rig.restart();
}

#[test]
fn two_liars_with_four_expired_keys_renew_nothing_without_a_third_seat() {
    for (expired, is_good) in [(3, true), (4, false)] {
        let mut rig = Rig::new();
        let old = expiring_retirement(&mut rig, expired);
        rig.pass(13);
        assert_eq!(asked_by(&mut rig, [5, 6, 5], &old), [is_good; 3]);
        assert_eq!(asked_by(&mut rig, [7], &old), [true]);
    }
}

#[test]
fn a_word_counts_only_under_its_own_seats_key_and_not_once_that_is_revoked() {
    let mut rig = Rig::new();
    let old = expiring_retirement(&mut rig, 4);
    rig.pass(13);
    let (identity, certificate) = (rig.identity(7), rig.revoking_key(7, 2).certificate);
    rig.hear(
        8,
        Message::Revocation {
            identity,
            certificate,
        },
    )
    .unwrap();
    assert_eq!(asked_by(&mut rig, [7], &old), [false]);
    rig.net.signers[7] = rig.net.signers[5].clone();
    assert!(ask_as(&mut rig, 7, &old).is_err());
    rig.net.signers[7] = rig.revoking_key(7, 2);
    assert_eq!(asked_by(&mut rig, [7], &old), [true]);
}

#[test]
fn holders_of_different_retirements_of_one_key_speak_for_the_same() {
    let mut rig = Rig::new();
    let first = expiring_retirement(&mut rig, 6);
    rig.pass(1);
    let second = expiring_retirement(&mut rig, 6);
    assert_ne!(first.descriptor.digest(), second.descriptor.digest());
    rig.pass(13);
    assert_eq!(asked_by(&mut rig, [1, 2], &first), [false; 2]);
    assert_eq!(asked_by(&mut rig, [3], &second), [true]);
}

#[test]
fn a_false_date_beside_a_stale_holders_word_revives_nothing() {
    let mut rig = Rig::new();
    let descriptor = rig.revision(1, 1);
    let stale = expiring(&mut rig, 4, descriptor.clone());
    drop_relay(&mut rig, 1);
    let redated = expiring(&mut rig, 4, descriptor);
    rig.pass(13);
    assert_eq!(asked_by(&mut rig, [7], &stale), [false]);
    assert_eq!(asked_by(&mut rig, [5, 6], &redated), [false; 2]);
}

#[test]
fn a_false_date_beside_a_true_holders_word_spares_no_probe() {
    let mut rig = Rig::new();
    let descriptor = rig.relay(1);
    let old = expiring(&mut rig, 4, descriptor.clone());
    rig.pass(IDLE);
    let redated = expiring(&mut rig, 4, descriptor);
    rig.pass(13);
    for reachable in [false, true] {
        rig.reachable = Some(reachable);
        assert_eq!(asked_by(&mut rig, [7], &old), [reachable]);
        assert_eq!(asked_by(&mut rig, [5], &redated), [reachable]);
    }
}

#[test]
fn it_speaks_for_what_it_recovered_only_if_that_was_proven_when_it_had_caught_up() {
    for (expired, speaks) in [(3, true), (4, false)] {
        let mut rig = Rig::new();
        let old = expiring_retirement(&mut rig, expired);
        rig.pass(13);
        feed(&mut rig, &old);
        catch_up(&mut rig);
        assert_eq!(posts(&mut rig, &old), speaks);
        rig.restart();
        assert_eq!(posts(&mut rig, &old), speaks);
        assert_eq!(rig.records(Disk, "hearsay-"), usize::from(!speaks));
        rig.pass(170);
        assert_eq!(rig.records(Disk, "hearsay-"), 0);
    }
}

#[test]
fn what_it_recovered_while_that_was_proven_it_speaks_for_ever_after() {
    let mut rig = Rig::new();
    let old = expiring_retirement(&mut rig, 6);
    feed(&mut rig, &old);
    catch_up(&mut rig);
    rig.pass(13);
    rig.restart();
    assert!(posts(&mut rig, &old));
}

#[test]
fn it_forgets_when_it_recovered_an_upload_along_with_the_upload() {
    let mut rig = Rig::new();
    let old = certified(&rig, rig.relay(1));
    feed(&mut rig, &old);
    catch_up(&mut rig);
    rig.publish(|body| list(body, [1]));
    assert_eq!(rig.records(Disk, "settled-"), 1);
    rig.pass(172);
    assert_eq!(rig.records(Disk, "settled-"), 0);
}

#[test]
fn it_does_not_speak_for_what_it_recovered_before_it_heard_of_the_revocations() {
    let mut rig = Rig::new();
    let forged = with_standing(&rig, 1, Standing::Retired);
    rig.pass(13);
    feed(&mut rig, &forged);
    for seat in 1..=4 {
        rig.net.signers[usize::from(seat)] = rig.revoking_key(seat, 2);
        rig.publish_revocation(seat);
    }
    catch_up(&mut rig);
    assert!(!posts(&mut rig, &forged));
}

#[test]
fn it_speaks_for_what_release_0_4_stored_only_if_that_was_proven_at_the_upgrade() {
    for (documents, speaks) in [(1, true), (5, false), (13, false)] {
        let mut rig = Rig::new();
        let old = expiring_retirement(&mut rig, 4);
        stamp(&mut rig, &old);
        rig.pass(documents);
        rig.stored.remove(&(Disk, "watch".into())).unwrap();
        rig.restart();
        rig.pass(13);
        assert_eq!(posts(&mut rig, &old), speaks);
    }
}

#[test]
fn a_false_retirement_that_it_recovers_does_not_replace_a_true_upload() {
    let mut rig = Rig::new();
    let old = certified(&rig, rig.relay(1));
    let forged = expiring_retirement(&mut rig, 4);
    stamp(&mut rig, &old);
    rig.pass(13);
    feed(&mut rig, &forged);
    catch_up(&mut rig);
    rig.pass(1);
    assert!(posts(&mut rig, &old) && !posts(&mut rig, &forged));
}

#[test]
fn three_words_renew_what_only_revoked_keys_accepted() {
    let mut rig = Rig::new();
    let old = with_standing(&rig, 1, Standing::Retired);
    for seat in 1..=6 {
        rig.net.signers[usize::from(seat)] = rig.revoking_key(seat, 2);
        rig.publish_revocation(seat);
    }
    rig.pass(13);
    assert_eq!(asked_by(&mut rig, [1, 2, 3], &old), [false, false, true]);
}

/// It was cut off. This document shows that four keys were revoked so many documents ago, and it has missed 40.
fn rejoin(rig: &mut Rig, revoked_ago: u64) {
    let keys = [1, 2, 3, 4].map(|seat| (usize::from(seat), rig.revoking_key(seat, 2)));
    for (seat, signer) in &keys {
        rig.net.signers[*seat] = signer.clone();
    }
    rig.publish(|body| {
        body.height = body.height.after(40);
        for (seat, signer) in keys {
            let record = &mut body.keys[seat];
            (record.revoked_below, record.revoked_since) = (2, body.height.before(revoked_ago));
            record.certificate = signer.certificate;
        }
    });
}

/// A certificate of the 20th of 40 periods in which it gets no document.
fn made_while_cut_off(rig: &mut Rig, give: fn(&mut Rig, &Old)) -> Old {
    rig.wait(20 * PERIOD);
    let old = with_standing(rig, 1, Standing::Retired);
    give(rig, &old);
    rig.wait(20 * PERIOD);
    old
}

#[test]
fn it_does_not_speak_for_what_it_stamped_after_revocations_that_it_had_missed() {
    for (revoked_ago, speaks) in [(19, true), (30, false)] {
        let mut rig = Rig::new();
        let old = made_while_cut_off(&mut rig, stamp);
        rejoin(&mut rig, revoked_ago);
        // Missed periods make a revocation look later than it was.
        rig.wait(20 * PERIOD);
        assert_eq!(posts(&mut rig, &old), speaks);
    }
}

#[test]
fn the_word_of_a_holder_that_had_missed_the_revocations_is_no_third() {
    for (revoked_ago, is_good) in [(19, true), (30, false)] {
        let mut rig = Rig::new();
        let old = made_while_cut_off(&mut rig, |_, _| {});
        rejoin(&mut rig, revoked_ago);
        assert_eq!(asked_by(&mut rig, [7], &old), [is_good]);
    }
}

#[test]
fn it_does_not_speak_for_what_it_recovered_after_revocations_that_it_had_missed() {
    for (revoked_ago, speaks) in [(19, true), (30, false)] {
        let mut rig = Rig::new();
        let old = with_standing(&rig, 1, Standing::Retired);
        rig.wait(20 * PERIOD);
        feed(&mut rig, &old);
        catch_up(&mut rig);
        let caught_up = rig.round();
        rig.wait(20 * PERIOD);
        rig.restart();
        rejoin(&mut rig, revoked_ago);
        assert_eq!(posts(&mut rig, &old), speaks);
        let said = find!(rig.sent(1), Message::Renew(it) => it.held_since);
        assert_eq!(said, speaks.then_some(caught_up));
    }
}

#[test]
fn a_word_is_judged_by_when_its_holder_got_the_certificate() {
    for (held_for, is_good) in [(30, true), (20, false)] {
        let mut rig = Rig::new();
        let old = with_standing(&rig, 1, Standing::Retired);
        rig.wait(40 * PERIOD);
        rejoin(&mut rig, 30);
        let since = Period(rig.newest().period().0 - held_for);
        assert_eq!(ask_as_holder_since(&mut rig, 7, &old, since), Ok(is_good));
    }
}

#[test]
fn the_word_of_a_holder_that_had_missed_four_handovers_is_no_third() {
    for (held_for, is_good) in [(20, true), (5, false)] {
        let mut rig = Rig::new();
        let old = with_standing(&rig, 1, Standing::Retired);
        for seat in 1..=4 {
            let (index, identity) = (usize::from(seat), testing::key("newcomer", seat.into()));
            let mut handover = rig.handover(rig.newest().period().0 + 1, 0).handover;
            (handover.seat, handover.member) =
                (Seat(seat), testing::member(seat.into(), &identity));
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
        rig.pass(16);
        let since = Period(rig.newest().period().0 - held_for);
        assert_eq!(ask_as_holder_since(&mut rig, 7, &old, since), Ok(is_good));
    }
}

/// Four keys are revoked, and then certify a retirement. Their seats revoke up to this serial, and periods are missed.
/// Returns the forgery, and each document.
fn forged_long_ago(serial: u32, missed: u32) -> (Rig, Old, Vec<Document>) {
    let (mut rig, mut archive) = (Rig::new(), Vec::new());
    let mut pass = |rig: &mut Rig, serial| {
        for seat in 1..=24 {
            if let Some(serial) = Option::filter(serial, |_| seat <= 4) {
                rig.net.signers[usize::from(seat)] = rig.revoking_key(seat, serial);
                rig.publish_revocation(seat);
            } else {
                rig.pass(1);
            }
            archive.push(rig.newest().clone());
        }
    };
    let mut stolen = rig.net.signers.clone();
    pass(&mut rig, Some(2));
    std::mem::swap(&mut rig.net.signers, &mut stolen);
    let forged = with_standing(&rig, 1, Standing::Retired);
    rig.net.signers = stolen;
    rig.wait(missed * PERIOD);
    pass(&mut rig, (serial > 2).then_some(serial));
    (rig, forged, archive)
}

#[test]
fn neither_an_outage_nor_a_second_revocation_hides_when_keys_were_revoked() {
    for (serial, missed) in [(2, 40), (3, 0)] {
        let (mut rig, forged, _) = forged_long_ago(serial, missed);
        rig.restart();
        assert_eq!(asked_by(&mut rig, [7], &forged), [false]);
    }
}

/// It starts without its dates, as after an upgrade from release 0.5, and its archive has so many documents.
fn dates_revocations_from_an_archive_of(documents: usize) {
    for (serial, missed) in [(2, 40), (3, 0)] {
        let (mut rig, forged, archive) = forged_long_ago(serial, missed);
        rig.stored.remove(&(Disk, "history".into())).unwrap();
        rig.forget();
        rig.restart();
        rig.wait(PING);
        for document in archive.into_iter().rev().take(documents) {
            if count!(&rig.actions, Action::Load(period) if *period == document.period()) > 0 {
                rig.give(Input::Archived(document)).unwrap();
            }
        }
        for documents in [0, 168] {
            rig.pass(documents);
            assert_eq!(
                asked_by(&mut rig, [7], &forged),
                [false],
                "it takes a forgery after {documents}"
            );
        }
    }
}

#[test]
fn one_that_missed_when_keys_were_revoked_reads_that_from_its_archive() {
    dates_revocations_from_an_archive_of(168);
}

#[test]
fn one_whose_archive_lacks_when_keys_were_revoked_takes_no_forgery() {
    dates_revocations_from_an_archive_of(20);
}

/// The same, with the signature that this key gives its descriptor.
fn signed_by(rig: &Rig, mut old: Old, key: &str) -> Old {
    let signed =
        (old.descriptor.descriptor().clone()).sign(&rig.net.network, &testing::key(key, 1));
    old.certificate.batch.descriptors[0] = signed.bytes().clone();
    old
}

#[test]
fn only_its_relays_own_signature_stands_in_for_three_words() {
    for (key, is_good) in [("relay", true), ("liar", false)] {
        let mut rig = Rig::new();
        let old = expiring_retirement(&mut rig, 6);
        let old = signed_by(&rig, old, key);
        rig.pass(13);
        assert_eq!(asked_by(&mut rig, [5], &old), [is_good]);
    }
}

#[test]
fn a_false_date_beside_a_relays_signature_revives_nothing_and_spares_no_probe() {
    for (is_dropped, reachable) in [(false, true), (true, true), (false, false)] {
        let mut rig = Rig::new();
        rig.pass(130);
        let descriptor = rig.revision(1, 1);
        if is_dropped {
            drop_relay(&mut rig, 1);
        }
        let redated = expiring(&mut rig, 4, descriptor);
        let redated = signed_by(&rig, redated, "relay");
        rig.pass(13);
        rig.reachable = Some(reachable);
        assert_eq!(
            asked_by(&mut rig, [5], &redated),
            [reachable && !is_dropped]
        );
    }
}

/// Liars can sign any number for addresses that never answer. Were those owed, they would fill the room of whichever
/// origin the false certificate names.
#[test]
fn a_false_certificate_that_it_recovers_is_not_owed_though_its_descriptor_is_well_signed() {
    let mut rig = Rig::new();
    let descriptor = rig.relay(1);
    let old = expiring(&mut rig, 4, descriptor);
    let old = signed_by(&rig, old, "relay");
    rig.pass(13);
    rig.reachable = Some(false);
    feed(&mut rig, &old);
    catch_up(&mut rig);
    assert!(!posts(&mut rig, &old));
}
