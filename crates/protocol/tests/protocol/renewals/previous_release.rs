//! Late uploads that release 0.5.1 left without signatures, or that lie below the first floor. Seats 5 and 6 are the liars.

use lanternway_format::binary;

use super::*;

/// Restarts it with the records that release 0.5.1 would have, which takes these for hearsay.
fn upgrade(rig: &mut Rig, hearsay: &[&Old]) {
    rig.stored
        .retain(|(_, key), _| !key.starts_with("unsigned-"));
    let since = rig.stored.remove(&(Disk, "drops-since".into())).unwrap();
    let since: (u64, u64) = binary::open(&since).unwrap();
    let mut store = |key: String, value: Vec<u8>| rig.stored.insert((Disk, key), value.into());
    store("watch".into(), binary::seal(&(since, since)));
    store("history".into(), binary::seal(&(0u8, 0u8, 0u8)));
    for old in hearsay {
        let key = format!("hearsay-{}", old.descriptor.digest());
        store(key, binary::seal(&old.certificate));
    }
    rig.restart();
    assert!((["watch", "history", "hearsay-"].iter()).all(|it| rig.records(Disk, it) == 0));
}

/// The first list of version 7, as the merge makes it.
fn move_up(rig: &mut Rig) {
    let since = rig.newest().period();
    rig.publish(|body| body.add_left(since, &[]));
}

/// What it says of its word, if it asks to renew this upload after the next document.
fn word(rig: &mut Rig, old: &Old) -> Option<bool> {
    posts(rig, old).then(|| {
        let (digest, period) = (old.descriptor.digest(), old.certificate.batch.header.period);
        rig.sent(1).iter().any(|it| {
            matches!(it, Message::Renew(it) if it.header.descriptors == [digest] && it.held_since == period)
        })
    })
}

#[test]
fn it_gives_its_word_for_what_it_had_stamped_once_all_have_upgraded_and_never_for_hearsay() {
    let mut rig = Rig::new();
    let relays = [1, 2, 3].map(|it| rig.relay(it));
    let [own, hearsay, later] = relays.map(|it| unsigned(expiring(&mut rig, 4, it)));
    stamp(&mut rig, &own);
    stamp(&mut rig, &hearsay);
    upgrade(&mut rig, &[&hearsay]);
    stamp(&mut rig, &later);
    rig.pass(30);
    assert_eq!(word(&mut rig, &own), Some(false));
    move_up(&mut rig);
    rig.restart();
    assert_eq!(
        [&own, &hearsay, &later].map(|it| word(&mut rig, it)),
        [Some(true), None, Some(true)]
    );
}

/// It is cut off as it stamps, and the next list that it gets has revoked so many of the accepting keys.
#[test]
fn it_gives_no_word_for_what_thieves_of_four_revoked_keys_had_it_stamp() {
    for (revoked, expected) in [(3, Some(true)), (4, None)] {
        let mut rig = Rig::new();
        let old = unsigned(expiring_retirement(&mut rig, 6));
        stamp(&mut rig, &old);
        rig.restart();
        for seat in 1..=revoked {
            let key = rig.revoking_key(seat, 2);
            let (identity, certificate) = (rig.identity(seat), key.certificate);
            let revocation = Message::Revocation {
                identity,
                certificate,
            };
            rig.hear(8, revocation).unwrap();
            rig.net.signers[usize::from(seat)] = key;
        }
        rig.pass(30);
        move_up(&mut rig);
        assert_eq!(word(&mut rig, &old), expected);
        assert_eq!(rig.records(Disk, "unsigned-"), 0);
    }
}

#[test]
fn two_liars_with_four_expired_keys_renew_nothing_without_a_third_seats_word() {
    for (expired, is_good) in [(3, true), (4, false)] {
        let mut rig = Rig::new();
        let old = unsigned(expiring_retirement(&mut rig, expired));
        rig.pass(13);
        assert_eq!(
            asked_by(&mut rig, [7], &old),
            [is_good],
            "it may be of 0.5.1"
        );
        move_up(&mut rig);
        assert_eq!(asked_by(&mut rig, [5, 6, 5], &old), [is_good; 3]);
        let without_a_word = ask_as_holder_since(&mut rig, 7, &old, Period(u64::MAX));
        assert_eq!(without_a_word, Ok(is_good));
        assert_eq!(asked_by(&mut rig, [7], &old), [true]);
    }
}

#[test]
fn a_word_counts_only_under_its_own_seats_key_and_not_once_that_is_revoked() {
    let mut rig = Rig::new();
    let old = unsigned(expiring_retirement(&mut rig, 4));
    rig.pass(13);
    move_up(&mut rig);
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
    let first = unsigned(expiring_retirement(&mut rig, 6));
    rig.pass(1);
    let second = unsigned(expiring_retirement(&mut rig, 6));
    assert_ne!(first.descriptor.digest(), second.descriptor.digest());
    rig.pass(13);
    move_up(&mut rig);
    assert_eq!(asked_by(&mut rig, [1, 2], &first), [false; 2]);
    assert_eq!(asked_by(&mut rig, [3], &second), [true]);
}

#[test]
fn its_own_notes_judge_what_lies_below_the_first_floor_until_that_rises() {
    let mut rig = Rig::new();
    let [dropped, late] = [1, 2].map(|it| certified(&rig, rig.relay(it)));
    stamp(&mut rig, &dropped);
    stamp(&mut rig, &late);
    drop_relay(&mut rig, 1);
    upgrade(&mut rig, &[]);
    move_up(&mut rig);
    rig.pass(200);
    rig.restart();
    assert!(posts(&mut rig, &late) && renews(&mut rig, &late));
    assert!(!posts(&mut rig, &dropped) && !renews(&mut rig, &dropped));
    rig.publish(|body| {
        let since = body.left_since().unwrap().next();
        body.unknown_annex_lines.clear();
        body.add_left(since, &[]);
    });
    assert_eq!(rig.records(Disk, "drop"), 0);
    assert!(!renews(&mut rig, &late) && !renews(&mut rig, &dropped));
}

#[test]
fn an_order_back_from_version_7_loses_no_late_upload_and_revives_no_entry() {
    let mut rig = Rig::new();
    move_to_version_7(&mut rig);
    let [dropped, late] = [1, 2].map(|it| certified(&rig, counted(&rig.world, it, |_| {})));
    rig.pass(30);
    rig.publish(|body| {
        let (period, entries) = (body.period, vec![(testing::entry(1).id(), 1)]);
        body.unknown_annex_lines.clear();
        body.add_left(Period(0), &[Left { period, entries }]);
    });
    assert_eq!(rig.records(Disk, "drop"), 0);
    rig.publish(|body| body.unknown_annex_lines.clear());
    for _ in 0..2 {
        assert!(renews(&mut rig, &late) && !renews(&mut rig, &dropped));
        rig.restart();
        rig.publish(|body| body.unknown_annex_lines.clear());
        move_up(&mut rig);
    }
}
