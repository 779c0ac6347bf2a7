//! An annex's text, under a document that names it.

#![no_main]

use lanternway_format::{Digest, LeanBody, UnverifiedLean};
use lanternway_fuzz::{DOCUMENTS, check_document};

fn run(input: &[u8]) {
    for document in &*DOCUMENTS {
        let body = LeanBody::clone(document.lean().body());
        let lean = UnverifiedLean::new(body, Digest::of(input), Vec::new());
        if let Ok(whole) = lean.with_annex(input) {
            assert_eq!(whole.annex_text(), input);
            check_document(&whole);
        }
    }
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    DOCUMENTS.iter().map(|document| document.annex_text())
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("annex", seeds()), |input: &[u8]| run(input));
