//! Stored bytes, which every release must read alike.

use lanternway_codec::{
    DecodeError, apply, decode, decode_held_within, decode_lean, encode, encode_lean,
};
use lanternway_format::{Body, Document, Format, Period, Profile, UnverifiedLean, testing};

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

#[test]
fn the_vector_in_the_specification_is_what_the_codec_does() {
    let page = include_str!("../../../../docs/formats/delta.md");
    let (_, vector) = page.split_once("## Test vector").unwrap();
    let blocks = vector.split("```text\n").skip(1);
    let blocks: Vec<_> = blocks
        .map(|block| block.split("```").next().unwrap())
        .collect();
    let [base, document] =
        [0, 1].map(|index| UnverifiedLean::parse(blocks[index].as_bytes()).unwrap());
    let delta = encode_lean(Some(&base), &document);
    assert_eq!(hex::encode(&delta), blocks[2].replace('\n', ""));
    assert_eq!(
        decode_lean(Some(&base), &delta).unwrap().text(),
        document.text()
    );
}

fn stored_pair() -> (Document, Document) {
    let first = stored_by_release_0_1();
    let (kept, last) = first
        .body()
        .entries
        .split_at(first.body().entries.len() - 20);
    let old = network().sign(network().body(Period(7), None, kept.to_vec()));
    let mut entries = [&kept[5..], last].concat();
    for (entry, other) in entries.iter_mut().step_by(7).zip(last) {
        (entry.flags, entry.weight) = (other.flags, other.weight);
        entry.profile = Profile {
            identity: entry.profile.identity,
            ..other.profile.clone()
        };
    }
    let new = network().sign(network().body(Period(8), Some(&old), entries));
    (old, new)
}

/// The bytes of a fixture. `LANTERNWAY_WRITE_VECTORS=1` first writes it anew.
fn fixture(name: &str, anew: &[u8]) -> Vec<u8> {
    let path = format!("{}/tests/fixtures/{name}.bin", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("LANTERNWAY_WRITE_VECTORS").is_some() {
        std::fs::write(&path, anew).unwrap();
    }
    std::fs::read(&path).unwrap()
}

#[test]
fn a_stored_snapshot_and_delta_give_signed_documents_and_the_same_bytes_again() {
    let (old, new) = stored_pair();
    for (name, base, document) in [
        ("snapshot", None, &old),
        ("delta", Some(&**old.body()), &new),
    ] {
        let stored = fixture(&format!("{name}-v2"), &encode(base, document));
        assert_eq!(
            decode(base, &stored).unwrap().unverified_body(),
            document.body()
        );
        assert!(encode(base, document) == stored, "the {name} has changed");
    }
}

#[test]
fn a_maps_stored_snapshot_and_delta_give_signed_maps_and_the_same_bytes_again() {
    let [old, new] = <[_; 2]>::from(stored_pair()).map(|document| {
        let mut body = Body::clone(document.body());
        testing::prove_keys(&mut body);
        network().sign(body).to_map().unwrap()
    });
    for (name, base, map) in [("snapshot-v3", None, &old), ("delta-v3", Some(&old), &new)] {
        let stored = fixture(name, &encode_lean(base, map));
        assert_eq!(
            decode_held_within(base, &stored, usize::MAX).as_ref(),
            Ok(map)
        );
        assert!(encode_lean(base, map) == stored, "{name} has changed");
    }
}

#[test]
fn the_vector_in_the_specification_of_maps_is_what_the_codec_does() {
    let page = include_str!("../../../../docs/formats/map-delta.md");
    let vector = page.split("```").nth(1).unwrap().replace("text", "");
    let [base, document] = [
        &include_bytes!("../../../../verifier/vectors/false-parts.txt")[..],
        include_bytes!("../../../../verifier/vectors/parts.txt"),
    ]
    .map(|text| {
        UnverifiedLean::parse(text)
            .unwrap()
            .with_signatures(Vec::new())
    });
    let delta = encode_lean(Some(&base), &document.to_map().unwrap());
    assert_eq!(hex::encode(&delta), vector.replace('\n', ""));
    assert_eq!(
        decode_held_within(Some(&base), &delta, usize::MAX),
        Ok(document)
    );
}
