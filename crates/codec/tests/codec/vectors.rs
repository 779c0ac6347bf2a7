//! Bytes of version 1, which every release must read and write alike.

use lanternway_codec::{apply, decode, encode};
use lanternway_format::{Digest, UnverifiedDocument};

use crate::network;

#[test]
fn the_vector_in_the_specification_is_what_the_codec_does() {
    let page = include_str!("../../../../docs/formats/delta.md");
    let (_, vector) = page.split_once("## Test vector").unwrap();
    let blocks: Vec<_> = vector
        .split("```text\n")
        .skip(1)
        .map(|block| block.split("```").next().unwrap())
        .collect();
    let [base, document] =
        [0, 1].map(|index| UnverifiedDocument::parse(blocks[index].as_bytes()).unwrap());
    let delta = hex::decode(blocks[2].replace('\n', "")).unwrap();
    assert_eq!(apply(&base, &delta).unwrap().text(), document.text());
    assert_eq!(encode(Some(base.unverified_body()), &document), delta);
}

#[test]
fn a_stored_snapshot_and_delta_give_signed_documents_and_the_same_bytes_again() {
    let (snapshot, delta) = (
        include_bytes!("../fixtures/snapshot-v1.bin"),
        include_bytes!("../fixtures/delta-v1.bin"),
    );
    let trust = network().trust();
    let old = trust.verify(decode(None, snapshot).unwrap()).unwrap();
    let new = trust.verify(apply(&old, delta).unwrap()).unwrap();
    assert_eq!(
        Digest::of(new.text()).to_string(),
        "e4a9b160498bc5ada3884938180ee620ec6c1925265ce6255823b30f4e1ebd01"
    );
    assert_eq!(encode(None, &old), snapshot);
    assert_eq!(encode(Some(old.body()), &new), delta);
}
