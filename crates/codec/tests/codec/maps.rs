//! Deltas and snapshots of maps.

use lanternway_codec::{
    DecodeError, decode, decode_annex, decode_held_within, decode_lean, decode_map_head,
    encode_lean, peek, signatures_offset,
};
use lanternway_format::{
    AnyDocument, Body, Flags, Form, MAX_ENTRIES, Period, PublicKey, UnverifiedDocument,
    UnverifiedLean,
    parts::{HeldMap, Map},
};
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::{arbitrary, hostile::crowd, network, pair};

/// The document with a `log` and a `parts` line.
fn committed(document: &UnverifiedDocument) -> UnverifiedLean {
    edited(document, |body| body.continue_log(Some(document)))
}

fn edited(document: &UnverifiedDocument, edit: impl FnOnce(&mut Body)) -> UnverifiedLean {
    let mut body = Body::clone(document.unverified_body());
    edit(&mut body);
    body.commit_to_parts();
    UnverifiedDocument::new(body, document.signatures().into()).to_lean()
}

fn map(document: &UnverifiedDocument) -> UnverifiedLean {
    committed(document).to_map().unwrap()
}

fn held(base: Option<&UnverifiedLean>, bytes: &[u8]) -> Result<UnverifiedLean, DecodeError> {
    decode_held_within(base, bytes, usize::MAX)
}

proptest! {
    #![proptest_config(arbitrary::config(600))]

    #[test]
    #[ignore = "long"]
    fn any_map_is_rebuilt_exactly_from_any_map_or_list((old, new) in arbitrary::pair()) {
        let (list, old_map, new) = (committed(&old), map(&old), map(&new));
        for base in [None, Some(&old_map), Some(&new), Some(&*old)] {
            let bytes = encode_lean(base, &new);
            let rebuilt = held(base, &bytes)?;
            prop_assert_eq!(&rebuilt, &new);
            prop_assert_eq!(rebuilt.map(), new.map());
            prop_assert_eq!(peek(&bytes[..22])?.form, Form::Map);
        }
        prop_assert_eq!(encode_lean(Some(&list), &new), encode_lean(Some(&old_map), &new));
    }

    #[test]
    #[ignore = "long"]
    fn lists_that_share_their_entries_give_the_same_deltas((old, new) in arbitrary::pair()) {
        let (old, new) = (committed(&old), committed(&new));
        let delta = encode_lean(Some(&old), &new);
        let shared = held(Some(&old), &delta)?;
        prop_assert_eq!(encode_lean(Some(&old), &shared), delta);
        prop_assert_eq!(encode_lean(Some(&shared), &old), encode_lean(Some(&new), &old));
    }

    #[test]
    #[ignore = "long"]
    fn damage_gives_an_error_or_the_same_map(
        (old, new) in arbitrary::pair(),
        damages in vec(any::<(Index, u8)>(), 20),
    ) {
        let (old, new) = (map(&old), map(&new));
        for base in [None, Some(&old)] {
            let bytes = encode_lean(base, &new);
            for (place, byte) in &damages {
                let mut damaged = bytes.clone();
                *place.get_mut(&mut damaged) = *byte;
                if let Ok(rebuilt) = decode_held_within(base, &damaged, 1 << 20) {
                    prop_assert_eq!(rebuilt.map(), new.map());
                }
            }
        }
    }
}

#[test]
fn a_new_client_verifies_a_maps_snapshot_and_then_its_delta() {
    let (old, new) = pair(30);
    let [old, new] = [old, new].map(|document| {
        let mut body = Body::clone(document.body());
        body.commit_to_parts();
        network().sign(body).lean()
    });
    let sent = |base, list: &UnverifiedLean| encode_lean(base, &list.to_map().unwrap());
    let first = held(None, &sent(None, &old)).unwrap();
    let second = held(Some(&first), &sent(Some(&old), &new)).unwrap();
    for (map, list) in [(first, &old), (second, &new)] {
        assert_eq!(network().trust().verify(map).unwrap().id(), list.id());
    }
}

#[test]
fn one_who_needs_the_list_refuses_a_map() {
    let (_, new) = pair(3);
    let snapshot = encode_lean(None, &map(&new));
    assert_eq!(decode_lean(None, &snapshot), Err(DecodeError::OnlyMap));
    assert_eq!(decode(None, &snapshot), Err(DecodeError::OnlyMap));
    assert!(decode_annex(&new, None, &snapshot).is_err());
}

#[test]
fn a_map_is_no_base_for_a_list() {
    let (old, new) = pair(3);
    let (list, old) = (committed(&old), map(&old));
    let delta = encode_lean(Some(&list), &new);
    assert_eq!(held(Some(&old), &delta), Err(DecodeError::BaseIsMap));
    assert_eq!(held(Some(&list), &delta).unwrap().text(), new.text());
    let snapshot = encode_lean(Some(&old), &new);
    assert_eq!(held(Some(&old), &snapshot).unwrap().text(), new.text());
}

#[test]
fn a_maps_delta_that_is_cut_lengthened_or_from_another_base_is_refused() {
    let (old, new) = pair(20);
    let (old, new) = (map(&old), map(&new));
    let delta = encode_lean(Some(&old), &new);
    for length in 0..delta.len() {
        let cut = held(Some(&old), &delta[..length]);
        assert_eq!(cut, Err(DecodeError::Truncated), "at {length}");
    }
    let longer = [&delta[..], &[0]].concat();
    assert_eq!(held(Some(&old), &longer), Err(DecodeError::TrailingBytes));
    let wrong = DecodeError::WrongBase {
        needed: Period(1),
        held: Some(Period(2)),
    };
    assert_eq!(held(Some(&new), &delta), Err(wrong));
}

#[test]
#[ignore = "long"]
fn the_most_entries_are_rebuilt_and_one_more_is_refused() {
    let [most, more] = [0, 1].map(|more| map(&crowd(MAX_ENTRIES + more, "accept:80")));
    let snapshot = encode_lean(None, &most);
    assert_eq!(held(None, &snapshot).as_ref(), Ok(&most));
    let refused = Err(DecodeError::DocumentTooLarge);
    assert_eq!(decode_held_within(None, &snapshot, 1 << 20), refused);
    for base in [None, Some(&most)] {
        assert_eq!(held(base, &encode_lean(base, &more)), refused);
    }
}

#[test]
fn a_signed_head_gives_only_its_own_entries_and_bounds_the_number_of_false_ones() {
    let signed = map(&crowd(1000, "accept:80"));
    let ties = signed.map().unwrap().ties();
    let checksum = |map: &UnverifiedLean| map.digest().0[..4].to_vec();
    for (entries, refusal) in [
        (1001, DecodeError::Mismatch),
        (2000, DecodeError::Invalid("number of entries")),
    ] {
        let entry = signed.entries().lend(0).clone();
        let others = Map::new(signed.unverified_body().map_header(), vec![entry; entries]);
        let others = HeldMap::new(others.unwrap(), ties.keys, ties.midstate.clone());
        let hash = others.ties().map;
        let forged = UnverifiedLean::from_map(others, Vec::new());
        let mut bytes = encode_lean(None, &forged);
        let mut replace = |own: &[u8], signed: &[u8]| {
            let at = bytes.windows(own.len()).position(|it| it == own).unwrap();
            bytes[at..][..own.len()].copy_from_slice(signed);
        };
        replace(&checksum(&forged), &checksum(&signed));
        replace(&hash.0, &ties.map.0);
        let head = decode_map_head(None, &bytes).unwrap().unwrap();
        assert_eq!(head.digest(), signed.digest());
        assert_eq!(held(None, &bytes), Err(refusal));
    }
}

#[test]
fn a_list_of_the_shortest_lines_has_no_more_entries_than_its_length_allows() {
    let list = edited(&crowd(2000, "accept:1"), |body| {
        for entry in &mut body.entries {
            (entry.flags, entry.weight, entry.profile.ipv4) = (Flags::empty(), 0, None);
            entry.profile.version = "0".parse().unwrap();
        }
    });
    let map = list.to_map().unwrap();
    assert!(map.map().unwrap().ties().most_entries() < 2010);
    assert_eq!(held(None, &encode_lean(None, &map)), Ok(map));
}

#[test]
fn a_long_policy_counts_towards_the_limit_once_however_many_relays_have_it() {
    let ports: Vec<_> = (10_000..10_160).map(|port: u16| port.to_string()).collect();
    let policy = |first: usize| format!("accept:{first},{}", ports.join(","));
    let alike = crowd(2000, &policy(1));
    let distinct = edited(&alike, |body| {
        for (entry, first) in body.entries.iter_mut().zip(1..) {
            entry.profile.policy = policy(first).parse().unwrap();
        }
    });
    let read = |map| decode_held_within(None, &encode_lean(None, &map), 1 << 20).map(drop);
    assert_eq!(read(map(&alike)), Ok(()));
    assert_eq!(
        read(distinct.to_map().unwrap()),
        Err(DecodeError::DocumentTooLarge)
    );
}

#[test]
fn an_unknown_flag_cannot_hide_other_known_ones() {
    let (_, list) = pair(3);
    let [signed, forged] = [Flags::empty(), Flags::GUARD].map(|hidden| {
        let list = edited(&list, |body| {
            body.entries[0].extension = "Running,Valid,Watchful".parse().unwrap();
            body.entries[0].flags |= hidden;
        });
        list.to_map().unwrap()
    });
    assert_eq!(forged.digest(), signed.digest());
    for base in [None, Some(&signed)] {
        let refused = Err(DecodeError::Invalid("list of flags"));
        assert_eq!(held(base, &encode_lean(base, &forged)), refused);
    }
}

#[test]
fn new_keys_cost_a_map_nothing() {
    let (old, new) = pair(2000);
    let rekeyed = edited(&new, |body| {
        (body.entries.iter_mut()).for_each(|entry| entry.profile.onion_key = PublicKey([9; 32]));
    });
    let [same, rekeyed] = [edited(&new, |_| {}), rekeyed]
        .map(|list| encode_lean(Some(&old), &list.to_map().unwrap()).len());
    assert_eq!(same, rekeyed);
}

#[test]
fn sources_with_other_signatures_differ_only_in_them() {
    let nine = map(&pair(50).1);
    let six = nine.with_signatures(nine.signatures()[3..].into());
    let [nine, six] = [nine, six].map(|map| encode_lean(None, &map));
    assert_eq!(nine.len(), six.len() + 3 * 64);
    assert!(nine.starts_with(&six[..signatures_offset(&six).unwrap()]));
}
