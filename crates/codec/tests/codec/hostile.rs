//! Bytes that no honest source sent.

use lanternway_codec::{
    DecodeError, MAX_DELTA_BYTES, decode, decode_annex, decode_lean, encode, encode_annex,
    encode_lean, lean_part,
};
use lanternway_format::{
    Body, Epoch, Flags, Handover, MAX_ENTRIES, ParseError, Period, PublicKey, Seat,
    UnverifiedDocument, testing,
};
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::{arbitrary, pair};

proptest! {
    #![proptest_config(arbitrary::config(300))]

    #[test]
    #[ignore = "long"]
    fn damage_gives_an_error_or_the_same_body(
        (old, new) in arbitrary::pair(),
        damages in vec(any::<(Index, u8)>(), 40),
    ) {
        for base in [None, Some(&**old.unverified_body())] {
            let bytes = encode(base, &new);
            for (place, byte) in &damages {
                let mut damaged = bytes.clone();
                *place.get_mut(&mut damaged) = *byte;
                if let Ok(rebuilt) = decode(base, &damaged) {
                    prop_assert_eq!(rebuilt.unverified_body(), new.unverified_body());
                }
            }
        }
    }
}

#[test]
fn a_delta_cut_anywhere_is_refused_as_cut_short() {
    let (old, new) = pair(20);
    let delta = encode(Some(old.body()), &new);
    for length in 0..delta.len() {
        assert_eq!(
            decode(Some(old.body()), &delta[..length]),
            Err(DecodeError::Truncated),
            "at {length}"
        );
    }
}

#[test]
fn bytes_after_the_signatures_are_refused() {
    let (_, new) = pair(3);
    assert_eq!(
        decode(None, &[encode(None, &new), vec![0]].concat()),
        Err(DecodeError::TrailingBytes)
    );
}

#[test]
fn another_version_is_named() {
    assert_eq!(decode(None, b"<html>"), Err(DecodeError::Version(b'<')));
}

#[test]
fn a_delta_needs_the_base_that_it_names() {
    let (old, new) = pair(3);
    let delta = encode(Some(old.body()), &new);
    let wrong = |held| {
        Err(DecodeError::WrongBase {
            needed: Period(1),
            held,
        })
    };
    assert_eq!(decode(None, &delta), wrong(None));
    assert_eq!(decode(Some(new.body()), &delta), wrong(Some(Period(2))));

    let mut other = Body::clone(old.body());
    other
        .entries
        .iter_mut()
        .for_each(|entry| entry.profile.revision += 1);
    assert_eq!(
        decode(Some(&other), &delta),
        Err(DecodeError::Annex(ParseError::OtherAnnex))
    );
}

#[test]
fn a_delta_past_the_size_limit_is_refused_unread() {
    let zeros = vec![0; MAX_DELTA_BYTES + 1];
    assert_eq!(
        decode(None, &zeros),
        Err(DecodeError::TooLarge(MAX_DELTA_BYTES + 1))
    );
    assert_eq!(decode(None, &zeros[1..]), Err(DecodeError::Version(0)));
}

pub fn crowd(entries: usize, policy: &str) -> UnverifiedDocument {
    let mut entry = testing::entry(0);
    entry.profile.policy = policy.parse().unwrap();
    let numbered = |number: usize| {
        entry.profile.identity = PublicKey::default();
        entry.profile.identity.0[..8].copy_from_slice(&(number as u64).to_be_bytes());
        entry.clone()
    };
    UnverifiedDocument::new(
        Body {
            entries: (0..entries).map(numbered).collect(),
            ..Body::default()
        },
        Vec::new(),
    )
}

#[test]
#[ignore = "long"]
fn the_most_entries_are_rebuilt_and_one_more_is_refused() {
    let (most, more) = (
        crowd(MAX_ENTRIES, "accept:80"),
        crowd(MAX_ENTRIES + 1, "accept:80"),
    );
    assert_eq!(decode(None, &encode(None, &most)).as_ref(), Ok(&most));
    for base in [None, Some(&**most.unverified_body())] {
        assert_eq!(
            decode(base, &encode(base, &more)),
            Err(DecodeError::DocumentTooLarge)
        );
    }
}

#[test]
fn a_long_policy_repeated_past_the_document_limit_is_refused() {
    let ports: Vec<_> = (10_000..10_169).map(|port: u16| port.to_string()).collect();
    let snapshot = encode(None, &crowd(90_000, &format!("accept:{}", ports.join(","))));
    assert_eq!(decode(None, &snapshot), Err(DecodeError::DocumentTooLarge));
}

#[test]
fn two_entries_with_one_identity_are_refused() {
    let body = Body {
        entries: vec![testing::entry(1); 2],
        ..Body::default()
    };
    let snapshot = encode(None, &UnverifiedDocument::new(body, Vec::new()));
    assert_eq!(
        decode(None, &snapshot),
        Err(DecodeError::Invalid("second entry with one id"))
    );
}

#[test]
fn a_field_cannot_swallow_the_signed_lines_after_it() {
    let member = testing::member(0, &testing::key("authority", 0));
    let handover = Handover {
        epoch: Epoch(1),
        from: Period(1),
        seat: Seat(0),
        member,
        approvals: Vec::new(),
    };
    let honest = Body {
        handovers: vec![handover],
        entries: vec![testing::entry(1)],
        ..Body::default()
    };
    let signed = UnverifiedDocument::new(honest.clone(), Vec::new());

    let mut forged = Body {
        entries: Vec::new(),
        ..honest
    };
    let relay_line = str::from_utf8(signed.text())
        .unwrap()
        .lines()
        .last()
        .unwrap();
    forged.handovers[0].member.peer += &format!("\n{relay_line}");
    let forged = UnverifiedDocument::new(forged, Vec::new());
    assert!(
        forged
            .text()
            .ends_with(format!("\n{relay_line}\n").as_bytes())
    );
    assert_eq!(
        decode(None, &encode(None, &forged)),
        Err(DecodeError::Invalid("header"))
    );
}

/// The annex that a cache would send to make a client believe in `edit`.
fn forged_annex(edit: impl FnOnce(&mut Body)) -> Result<UnverifiedDocument, DecodeError> {
    let (_, signed) = pair(3);
    let mut body = Body::clone(signed.body());
    edit(&mut body);
    let forged = UnverifiedDocument::new(body, Vec::new());
    decode_annex(&signed, None, &encode_annex(None, &forged))
}

#[test]
fn an_annex_is_taken_only_if_the_document_names_it() {
    assert!(forged_annex(|_| {}).is_ok());
    let other = Err(DecodeError::Annex(ParseError::OtherAnnex));
    assert_eq!(
        forged_annex(|body| body.entries[1].profile.revision += 1),
        other
    );
    assert_eq!(
        forged_annex(|body| body.entries[1].profile.identity.0[31] ^= 0x80),
        other
    );
}

#[test]
fn a_servers_delta_without_its_annex_is_refused() {
    let (old, new) = pair(3);
    let delta = encode(Some(old.body()), &new);
    assert_eq!(
        decode(Some(old.body()), lean_part(&delta).unwrap()),
        Err(DecodeError::Truncated)
    );
}

#[test]
fn an_unknown_line_of_the_annex_cannot_swallow_a_retired_key() {
    let mut body = Body::clone(pair(3).1.body());
    let id = testing::key("relay", 9).public().id();
    body.retired.insert(id, 5);
    let signed = UnverifiedDocument::new(body.clone(), Vec::new());
    body.retired.clear();
    body.unknown_annex_lines.push(format!("retired {id} 5"));
    let forged = UnverifiedDocument::new(body, Vec::new());
    assert_eq!(forged.text(), signed.text());
    assert_eq!(
        decode(None, &encode(None, &forged)),
        Err(DecodeError::Annex(ParseError::OtherAnnex))
    );
}

#[test]
fn an_unknown_flag_cannot_hide_other_known_ones() {
    let mut body = Body::clone(pair(3).1.body());
    body.entries[0].extension = "Running,Valid,Watchful".parse().unwrap();
    let signed = UnverifiedDocument::new(body.clone(), Vec::new());
    body.entries[0].flags |= Flags::GUARD;
    let forged = UnverifiedDocument::new(body, Vec::new());
    assert_eq!(forged.text(), signed.text());
    for base in [None, Some(&*signed)] {
        let delta = encode_lean(base, &forged);
        assert_eq!(
            decode_lean(base, &delta),
            Err(DecodeError::Invalid("list of flags"))
        );
    }
}
