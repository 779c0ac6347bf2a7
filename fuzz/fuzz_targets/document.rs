//! The text of a document, or of its map.

#![no_main]

use lanternway_format::UnverifiedLean;
use lanternway_fuzz::{DOCUMENTS, OPEN, check_lean, format_1};

fn run(input: &[u8]) {
    let Ok(document) = UnverifiedLean::parse_held(input) else {
        return;
    };
    assert_eq!(document.text(), input);
    if document.map().is_none() {
        check_lean(&document);
    }
    let mut trust = OPEN.trust();
    if let Ok(document) = trust.verify(document) {
        trust.learn(&document);
        document.body().relay_advice(&"0.1".parse().unwrap());
    }
}

fn seeds() -> impl Iterator<Item = impl AsRef<[u8]>> {
    let texts = DOCUMENTS.iter().map(|document| document.text().clone());
    let map = include_bytes!("../../verifier/vectors/parts-map.txt");
    texts.chain([format_1().text().clone(), map[..].into()])
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("document", seeds()), |input: &[u8]| run(input));
