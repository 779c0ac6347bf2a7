//! A repeated upload of a key that has since been retired or dropped, at an origin that has missed that.

use lanternway_protocol::{Message, UploadError};

use crate::{relays::*, rig::*};

#[test]
fn an_origin_that_is_cut_off_repeats_no_receipt_of_a_key_that_is_now_retired() {
    for periods in [0, 2] {
        let mut nine = after_a_document();
        let upload = descriptor(&nine, 1, |_| {});
        nine.receipt(0, &upload).unwrap();
        nine.split(&[&ALL[1..]]);
        nine.receipt(1, &retirement(&nine, 1)).unwrap();
        nine.pass(periods);
        assert_eq!(nine.upload_to(&[0], &upload), [Err(UploadError::NoQuorum)]);
    }
}

#[test]
fn one_that_has_missed_only_the_retirement_hears_of_it_from_its_peers() {
    let mut nine = after_a_document();
    let upload = descriptor(&nine, 1, |_| {});
    nine.receipt(0, &upload).unwrap();
    nine.lose(|_, to, message| to == 0 && matches!(message, Message::Hold(_)));
    nine.receipt(1, &retirement(&nine, 1)).unwrap();
    assert_eq!(nine.upload_to(&[0], &upload), [Err(UploadError::Retired)]);
}

#[test]
fn a_repeat_needs_five_peers_and_two_cannot_refuse_it() {
    let outcome = |deniers: u8, others: u8| {
        let mut rig = Rig::new();
        let relay = rig.relay(1);
        rig.upload(&relay).unwrap();
        rig.script(1..=8, |peer| peer.accepts = false);
        let ticket = rig.post([&relay])[0];
        let (asked, keys) =
            find!(rig.sent(1), Message::AskRetired { asked, keys } => (asked, keys)).unwrap();
        for seat in 1..=deniers + others {
            let keys = keys[..usize::from(seat <= deniers)].to_vec();
            rig.hear(seat, Message::Retired { asked, keys }).unwrap();
        }
        rig.wait(millis(10_000));
        rig.world.replies[&ticket].clone().err()
    };
    assert_eq!(outcome(2, 5), None);
    assert_eq!(outcome(2, 4), Some(UploadError::NoQuorum));
    assert_eq!(outcome(3, 0), Some(UploadError::Retired));
}

#[test]
fn an_origin_that_was_away_repeats_no_receipt_of_an_entry_that_has_been_dropped() {
    for has_the_document in [true, false] {
        let mut rig = Rig::new();
        let relay = rig.relay(1);
        let first = rig.upload(&relay).unwrap();
        match has_the_document {
            true => rig.publish(|body| body.height = body.height.after(26)),
            false => rig.wait(27 * PERIOD),
        }
        assert_ne!(rig.upload(&relay).unwrap().batch, first.batch);
    }
}
