//! Stored bytes, which every release must read alike.

use lanternway_codec::{DecodeError, apply, decode, decode_lean, encode, encode_lean};
use lanternway_format::{Body, Document, Format, Period, UnverifiedLean};

use crate::network;

fn stored_by_release_0_1() -> Document {
    let snapshot = include_bytes!("../fixtures/snapshot-v1.bin");
    network()
        .trust()
        .verify(decode(None, snapshot).unwrap())
        .unwrap()
}

#[test]
fn a_snapshot_of_version_1_gives_a_signed_document_that_still_travels() {
    let old = stored_by_release_0_1();
    assert!(old.text().starts_with(b"lanternway-directory 1\n"));
    assert_eq!(
        decode(None, &encode(Some(old.body()), &old))
            .unwrap()
            .unverified_body(),
        old.body()
    );
    assert_eq!(
        decode_lean(None, &encode_lean(None, &old)).unwrap().text(),
        old.text()
    );
    let delta = include_bytes!("../fixtures/delta-v1.bin");
    assert_eq!(apply(&old, delta), Err(DecodeError::OldDelta));
}

#[test]
fn a_document_of_format_1_is_a_base_for_the_first_of_format_2() {
    let old = stored_by_release_0_1();
    let new = network().sign(network().body(
        Period(old.period().0 + 1),
        Some(&old),
        old.body().entries.clone(),
    ));
    assert_eq!(new.body().format, Format::V2);
    let rebuilt = apply(&old, &encode(Some(old.body()), &new)).unwrap();
    assert_eq!(
        Body::clone(rebuilt.unverified_body()).entries,
        old.body().entries
    );

    let stored = UnverifiedLean::parse(old.text()).unwrap();
    let delta = encode_lean(Some(&old), &new);
    assert!(delta.len() < 1000, "{} bytes", delta.len());
    assert_eq!(
        decode_lean(Some(&stored), &delta).unwrap().text(),
        new.text()
    );
}
