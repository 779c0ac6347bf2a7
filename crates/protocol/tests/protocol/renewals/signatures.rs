//! A relay's signature proves its late upload, whatever has become of the accepting keys. Seats 5 and 6 are the liars.

use lanternway_format::binary;
use lanternway_protocol::message::{Dated, Item, Past};

use super::*;

fn on_version_7() -> Rig {
    let mut rig = Rig::new();
    move_to_version_7(&mut rig);
    rig
}

/// The same, with the signature that another key gives its descriptor.
fn forged(rig: &Rig, mut old: Old) -> Old {
    let (descriptor, key) = (old.descriptor.descriptor().clone(), testing::key("liar", 1));
    old.certificate.batch.descriptors[0] = descriptor.sign(&rig.net.network, &key).bytes().clone();
    old
}

fn is_stamped(rig: &mut Rig, old: &Old) -> bool {
    rig.hold(&old.certificate).unwrap().is_some()
}

/// Restarts it, and these seats name a certificate. Its catch-up can't end yet.
fn name(rig: &mut Rig, seats: &[u8], old: &Old) {
    rig.script(1..9, |it| it.helps_catch_up = false);
    rig.forget();
    rig.restart();
    let missing = rig.certificate(rig.relay(99));
    for seat in 1..=5 {
        let nonce = find!(rig.sent(seat), Message::CatchUp { nonce, .. } => nonce).unwrap();
        let named = match seats.contains(&seat) {
            true => &old.certificate,
            false => &missing,
        };
        let (uploads, newest, past) = (vec![dated(named)], None, Past::default());
        let answer = Message::Holdings {
            nonce,
            newest,
            uploads,
            past,
        };
        rig.hear(seat, answer).unwrap();
    }
}

fn give(rig: &mut Rig, seat: u8, old: &Old) -> bool {
    rig.serve(&[seat], std::slice::from_ref(&old.certificate)) > 0
}

fn catch_up(rig: &mut Rig) {
    rig.script(1..9, |it| it.helps_catch_up = true);
    rig.restart();
}

/// A liar gives it this certificate as it catches up.
fn recover(rig: &mut Rig, old: &Old) {
    name(rig, &[5], old);
    assert!(give(rig, 5, old));
    catch_up(rig);
}

#[test]
fn nothing_is_stamped_without_its_relays_signature_from_its_batch_or_its_certificate() {
    let mut rig = on_version_7();
    let [bare, false_one, signed, seen] = [1, 2, 3, 4].map(|it| certified(&rig, rig.relay(it)));
    let false_one = forged(&rig, false_one);
    assert!(!is_stamped(&mut rig, &unsigned(bare)) && !is_stamped(&mut rig, &false_one));
    // It needn't have accepted the upload.
    rig.world.are_relays_up = Some(false);
    assert!(!rig.accepts(&seen.descriptor));
    assert!(is_stamped(&mut rig, &signed) && is_stamped(&mut rig, &unsigned(seen)));
}

#[test]
fn a_renewal_gets_round_that_only_once_its_certificate_is_too_old_for_a_stamp() {
    let mut rig = on_version_7();
    let old = unsigned(certified(&rig, rig.relay(1)));
    for is_old in [false, true] {
        assert_eq!(renews(&mut rig, &old), is_old);
        let new = unsigned(certified(&rig, old.descriptor.clone()));
        assert_eq!(is_stamped(&mut rig, &new), is_old);
        rig.pass(7);
    }
}

#[test]
fn a_batch_that_repeats_a_descriptor_with_a_bad_signature_is_refused() {
    let mut rig = on_version_7();
    let old = certified(&rig, rig.relay(1));
    assert!(rig.accepts(&old.descriptor));
    assert_eq!(rig.offer(&forged(&rig, old).certificate.batch), Ok(0));
}

#[test]
fn a_signature_is_served_for_a_catch_up_and_not_for_a_vote() {
    let mut rig = on_version_7();
    let old = certified(&rig, rig.relay(1));
    stamp(&mut rig, &old);
    let mut served = |item| {
        rig.forget();
        let (items, base) = (vec![item], None);
        rig.hear(2, Message::Fetch { items, base }).unwrap();
        find!(rig.sent(2), Message::Certificate(it) => it.batch.descriptors[0].len()).unwrap()
    };
    let (exact, date) = (dated(&old.certificate), Default::default());
    let lengths = [exact, Dated { date, ..exact }].map(|it| served(Item::Descriptor(it)));
    let whole = old.descriptor.bytes().len();
    assert_eq!(lengths, [whole, whole - 64]);
}

#[test]
fn a_liar_that_is_first_to_give_an_upload_keeps_no_signature_from_it() {
    for is_forged in [false, true] {
        let mut rig = on_version_7();
        let [old, lie] = [(); 2].map(|()| expiring_retirement(&mut rig, 6));
        let lie = if is_forged {
            forged(&rig, lie)
        } else {
            unsigned(lie)
        };
        rig.pass(13);
        name(&mut rig, &[1, 5], &old);
        assert!(give(&mut rig, 1, &lie));
        rig.wait(RESEND);
        assert!(give(&mut rig, 5, &old));
        catch_up(&mut rig);
        assert!(posts(&mut rig, &old));
    }
}

#[test]
fn only_its_relays_own_signature_stands_in_for_keys_that_count() {
    for is_forged in [false, true] {
        let mut rig = on_version_7();
        let old = expiring_retirement(&mut rig, 6);
        let old = if is_forged { forged(&rig, old) } else { old };
        rig.pass(13);
        assert_eq!(asked_by(&mut rig, [5, 6], &old), [!is_forged; 2]);
    }
}

#[test]
#[ignore = "long"]
fn it_posts_what_it_recovered_only_with_a_signature_or_three_keys_that_count() {
    for (expired, is_signed, is_posted) in [(3, false, true), (4, false, false), (6, true, true)] {
        let mut rig = on_version_7();
        if !is_posted {
            // Its record looks like a stamped upload's, but proves nothing.
            rig.world.excuse(&[Check::StampsAreKept]);
        }
        let old = expiring_retirement(&mut rig, expired);
        let old = if is_signed { old } else { unsigned(old) };
        rig.pass(13);
        recover(&mut rig, &old);
        for documents in [0, 170] {
            rig.pass(documents);
            rig.restart();
            assert_eq!(posts(&mut rig, &old), is_posted);
        }
        assert_eq!(rig.records(Disk, "reserve-") > 0, is_posted);
    }
}

#[test]
fn it_posts_no_forgery_that_it_took_before_it_heard_of_the_revocations() {
    for take in [recover, stamp] {
        let mut rig = Rig::new();
        let forgery = unsigned(with_standing(&rig, 1, Standing::Retired));
        take(&mut rig, &forgery);
        // It has been cut off. Had a later list still trusted those keys, they could have had the forgery listed.
        let keys = [1, 2, 3, 4].map(|seat| rig.revoking_key(seat, 2));
        rig.net.signers[1..=4].clone_from_slice(&keys);
        rig.publish(|body| {
            body.height = body.height.after(13);
            for (record, key) in body.keys[1..].iter_mut().zip(keys) {
                (record.revoked_below, record.revoked_since) = (2, body.height);
                record.certificate = key.certificate;
            }
        });
        move_to_version_7(&mut rig);
        assert!(!posts(&mut rig, &forgery));
    }
}

#[test]
fn a_later_upload_under_a_false_certificate_does_not_replace_a_true_one() {
    for is_signed in [false, true] {
        let mut rig = on_version_7();
        let (old, later) = (certified(&rig, rig.relay(1)), rig.revision(1, 2));
        let later = expiring(&mut rig, 4, later);
        let later = if is_signed { later } else { unsigned(later) };
        stamp(&mut rig, &old);
        rig.pass(13);
        recover(&mut rig, &later);
        rig.pass(1);
        assert!(posts(&mut rig, &old));
        assert_eq!(posts(&mut rig, &later), is_signed);
    }
}

#[test]
#[ignore = "long"]
fn a_false_date_beside_a_relays_signature_revives_nothing_and_spares_no_probe() {
    for (is_dropped, reachable) in [(false, true), (true, true), (false, false)] {
        let mut rig = Rig::new();
        rig.pass(130);
        let descriptor = counted(&rig.world, 1, |_| {});
        if is_dropped {
            drop_relay(&mut rig, 1);
        }
        let redated = expiring(&mut rig, 4, descriptor);
        rig.pass(13);
        rig.world.are_relays_up = Some(reachable);
        assert_eq!(
            asked_by(&mut rig, [5], &redated),
            [reachable && !is_dropped]
        );
    }
}

/// Liars can sign any number for addresses that never answer.
#[test]
#[ignore = "long"]
fn it_keeps_a_mebibyte_of_signatures_from_one_peers_false_certificates() {
    let mut rig = on_version_7();
    let (signers, until) = (rig.net.signers.clone(), rig.time() + 3 * PERIOD);
    for seat in 1..=4 {
        rig.net.signers[seat] = testing::expiring_signer(&rig.net.identities[seat], until);
    }
    let relays = rig.relays(1..=6400);
    let all = Vec::from_iter(
        relays
            .chunks(64)
            .map(|it| rig.certify_signed(rig.batch(it))),
    );
    rig.net.signers = signers;
    rig.pass(13);
    rig.script(1..9, |it| it.helps_catch_up = false);
    rig.forget();
    rig.restart_without(&[Disk, Journal]);
    let date = dated(&all[0]).date;
    for seat in 1..=8 {
        let nonce = find!(rig.sent(seat), Message::CatchUp { nonce, .. } => nonce).unwrap();
        let named = relays.iter().filter(|_| seat == 5).map(|it| it.digest());
        let uploads = named.map(|descriptor| Dated { descriptor, date }).collect();
        let (newest, past) = (None, Past::default());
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
    rig.serve(&[5], &all);
    assert!(rig.records(Disk, "certificate-") >= all.len());
    let kept = rig.records(Disk, "signature-") * relays[0].bytes().len();
    assert!((1_000_000..1_100_000).contains(&kept), "{kept}");
}

/// A false one can name any origin.
#[test]
#[ignore = "long"]
fn what_is_owed_under_a_certificate_that_may_be_false_stops_no_origins_stamps() {
    for (expired, is_stopped) in [(3, true), (4, false)] {
        let mut rig = on_version_7();
        let old = expiring_retirement(&mut rig, expired);
        rig.pass(13);
        let lot = binary::seal(&(rig.newest().period(), rig.height(), &old.certificate));
        for copy in 0..=(8 << 20) / lot.len() {
            let name = (Disk, format!("reserve-{copy}"));
            rig.stored.insert(name, lot.clone().into());
        }
        rig.restart();
        let fresh = certified(&rig, rig.relay(2));
        assert_eq!(is_stamped(&mut rig, &fresh), !is_stopped);
    }
}
