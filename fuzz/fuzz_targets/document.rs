//! A document's text, which is also all that a client's state file holds.

#![no_main]

use lanternway_format::UnverifiedDocument;
use lanternway_fuzz::{DOCUMENTS, OPEN, check_document};

fn run(input: &[u8]) {
    let Ok(document) = UnverifiedDocument::parse(input) else {
        return;
    };
    assert_eq!(document.text(), input);
    check_document(&document);
    let mut trust = OPEN.trust();
    if let Ok(document) = trust.verify(document) {
        trust.learn(&document);
        lanternway_merge::position_weights(&document.body().entries);
    }
}

fn seeds() -> impl Iterator<Item = impl AsRef<[u8]>> {
    DOCUMENTS.iter().map(|document| document.text())
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("document", seeds()), |input: &[u8]| run(input));
