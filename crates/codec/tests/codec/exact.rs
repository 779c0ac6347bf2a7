//! What is encoded comes back, and small changes are small.

use lanternway_codec::{Summary, apply, decode, encode, encode_lean, peek};
use lanternway_format::{Body, Period, UnverifiedDocument};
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
            prop_assert_eq!(peek(&bytes[..22])?, Summary { period: new.period(), base: base.map(|base| base.period) });
        }
    }

    #[test]
    fn copying_unchanged_lines_gives_the_same_text((old, new) in arbitrary::pair()) {
        let rebuilt = apply(&old, &encode(Some(old.unverified_body()), &new))?;
        prop_assert_eq!(rebuilt.text(), new.text());
        let back = apply(&rebuilt, &encode(Some(new.unverified_body()), &old))?;
        prop_assert_eq!(back.text(), old.text());
    }

    #[test]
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
    let shared = &unsigned[..unsigned.len() - 1];
    for seats in [0..9, 3..9] {
        let snapshot = encode_lean(
            None,
            &network().sign_by(Body::clone(new.body()), seats.clone()),
        );
        assert!(snapshot.starts_with(shared));
        assert_eq!(snapshot.len(), unsigned.len() + 65 * seats.len());
    }
}

#[test]
fn an_upload_that_changes_nothing_else_costs_under_two_bytes() {
    let (old, _) = pair(2000);
    let size = |uploads: usize| {
        let mut body = Body {
            period: Period(2),
            ..Body::clone(old.body())
        };
        body.entries
            .iter_mut()
            .step_by(20)
            .take(uploads)
            .for_each(|entry| entry.profile.revision += 1);
        encode(Some(old.body()), &UnverifiedDocument::new(body, Vec::new())).len()
    };
    assert!(
        size(100) < size(0) + 200,
        "{} bytes against {}",
        size(100),
        size(0)
    );
}
