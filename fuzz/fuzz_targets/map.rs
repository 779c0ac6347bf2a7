//! Deltas and snapshots of maps. A fuzzing build skips their checksum.

#![no_main]

use std::sync::LazyLock;

use lanternway_codec::{decode_held_within, encode_lean, peek};
use lanternway_format::{Body, UnverifiedLean, testing};
use lanternway_fuzz::{DOCUMENTS, OPEN};

/// A few bytes can describe many entries, and long runs find little.
const LIMIT_BYTES: usize = 1 << 16;

static MAPS: LazyLock<[UnverifiedLean; 3]> = LazyLock::new(|| {
    DOCUMENTS.each_ref().map(|document| {
        let mut body = Body::clone(document.body());
        testing::prove_keys(&mut body);
        OPEN.sign(body).to_map().unwrap()
    })
});

fn run(input: &[u8]) {
    let Ok(summary) = peek(input) else { return };
    let base = MAPS.iter().find(|it| Some(it.period()) == summary.base);
    let Ok(document) = decode_held_within(base, input, LIMIT_BYTES) else {
        return;
    };
    let Some(map) = document.map() else { return };
    if let Some(signed) = MAPS.iter().find(|it| it.digest() == document.digest()) {
        let signed = signed.map().unwrap();
        assert_eq!((&**map, map.keys_root()), (&**signed, signed.keys_root()));
    }
    for (position, entry) in map.entries().read_all().enumerate() {
        assert_eq!(map.position(entry.id), Some(position));
    }
    for base in [None, Some(&MAPS[1]), Some(&document)] {
        let again = decode_held_within(base, &encode_lean(base, &document), usize::MAX);
        assert_eq!(again.unwrap().map(), Some(map));
    }
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let bases = MAPS.iter().map(Some).chain([None]);
    bases.flat_map(|base| MAPS.iter().map(move |target| encode_lean(base, target)))
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("map", seeds()), |input: &[u8]| run(input));
