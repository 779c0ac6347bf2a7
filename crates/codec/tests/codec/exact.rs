//! What is encoded comes back, and small changes are small.

use lanternway_codec::{
    Summary, apply, decode, decode_annex, decode_lean, encode, encode_annex, encode_lean,
    lean_part, peek,
};
use lanternway_format::{Body, Form, Period, UnverifiedDocument, UnverifiedLean, testing};
use proptest::prelude::*;

use crate::{arbitrary, network, pair};

proptest! {
    #![proptest_config(arbitrary::config(600))]

    #[test]
    fn any_document_is_rebuilt_exactly_from_any_other((old, new) in arbitrary::pair()) {
        for base in [None, Some(&**old.unverified_body()), Some(&**new.unverified_body())] {
            let bytes = encode(base, &new);
            let rebuilt = decode(base, &bytes)?;
            prop_assert_eq!(rebuilt.text(), new.text());
            prop_assert_eq!(rebuilt.unverified_body(), new.unverified_body());
            prop_assert_eq!(peek(&bytes[..22])?, Summary { form: Form::List, period: new.period(), base: base.map(|base| base.period) });
        }
    }

    #[test]
    #[ignore = "long"]
    fn a_client_rebuilds_the_document_from_its_stored_text_and_may_add_the_annex((old, new) in arbitrary::pair()) {
        let stored = UnverifiedLean::parse(old.text())?;
        let rebuilt = decode_lean(Some(&stored), &encode_lean(Some(&old), &new))?;
        prop_assert_eq!(rebuilt.text(), new.text());
        prop_assert_eq!(&**rebuilt.unverified_body(), &new.unverified_body().lean());
        let base = Some(&**old.unverified_body());
        let whole = decode_annex(&rebuilt, base, &encode_annex(base, &new))?;
        prop_assert_eq!(whole.unverified_body(), new.unverified_body());
        let snapshot = encode(None, &new);
        prop_assert_eq!(lean_part(&snapshot)?, encode_lean(None, &new));
    }

    #[test]
    #[ignore = "long"]
    fn copying_unchanged_lines_gives_the_same_text((old, new) in arbitrary::pair()) {
        let rebuilt = apply(&old, &encode(Some(old.unverified_body()), &new))?;
        prop_assert_eq!(rebuilt.text(), new.text());
        let back = apply(&rebuilt, &encode(Some(new.unverified_body()), &old))?;
        prop_assert_eq!(back.text(), old.text());
    }

    #[test]
    #[ignore = "long"]
    fn a_document_read_from_text_gives_the_same_delta((old, new) in arbitrary::pair()) {
        let [old_copy, new_copy] = [&old, &new].map(|document| UnverifiedDocument::parse(document.text(), &document.annex_text()).unwrap());
        prop_assert_eq!(encode(Some(old_copy.unverified_body()), &new_copy), encode(Some(old.unverified_body()), &new));
    }
}

#[test]
fn a_snapshot_ignores_the_document_held() {
    let (old, new) = pair(5);
    assert_eq!(
        decode(Some(old.body()), &encode(None, &new))
            .unwrap()
            .text(),
        new.text()
    );
}

#[test]
fn sources_with_other_signatures_differ_only_in_them() {
    let (_, new) = pair(50);
    let unsigned = encode_lean(None, &new.with_signatures(Vec::new()));
    let shared = &unsigned[..unsigned.len() - 2];
    for seats in [0..9, 3..9] {
        let snapshot = encode_lean(
            None,
            &network().sign_by(Body::clone(new.body()), seats.clone()),
        );
        assert!(snapshot.starts_with(shared));
        assert_eq!(snapshot.len(), unsigned.len() + 64 * seats.len());
    }
}

/// The bytes that a client is sent for this change to a list of 2,000 relays, beyond those for none.
fn cost(prepare: impl Fn(&mut Body), change: impl Fn(&mut Body)) -> usize {
    let mut body = Body::clone(pair(2000).0.body());
    prepare(&mut body);
    let old = UnverifiedDocument::new(body.clone(), Vec::new());
    body.period = Period(2);
    let size = |body: &Body| {
        encode_lean(
            Some(&old),
            &UnverifiedDocument::new(body.clone(), Vec::new()),
        )
        .len()
    };
    let unchanged = size(&body);
    change(&mut body);
    size(&body) - unchanged
}

#[test]
fn what_only_the_annex_shows_costs_clients_nothing() {
    let upload = |body: &mut Body| {
        for entry in &mut body.entries {
            entry.profile.revision += 1;
            entry.profile.nickname = "renamed".parse().unwrap();
            entry.profile.contact = Some("an operator <at> example.org".parse().unwrap());
            entry.profile.ipv6 = Some("[2001:db8::1]:443".parse().unwrap());
        }
    };
    assert_eq!(cost(|_| {}, upload), 0);
}

#[test]
fn a_family_that_loses_its_first_member_is_renamed_for_nothing() {
    let family = Some(testing::key("family", 0).public());
    let join = |body: &mut Body| {
        body.entries
            .iter_mut()
            .step_by(4)
            .for_each(|entry| entry.profile.family = family)
    };
    assert!(cost(join, |body| drop(body.entries.remove(0))) <= 4);
}
