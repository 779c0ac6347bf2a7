//! Deltas and snapshots. A fuzzing build skips their checksum.

#![no_main]

use lanternway_codec::{apply, decode, encode, peek};
use lanternway_fuzz::{DOCUMENTS, check_document};

fn run(input: &[u8]) {
    let Ok(summary) = peek(input) else { return };
    let named = DOCUMENTS
        .iter()
        .find(|base| Some(base.period()) == summary.base);
    let base = named.unwrap_or(&DOCUMENTS[0]);
    match (
        decode(named.map(|base| &**base.body()), input),
        apply(base, input),
    ) {
        (Ok(decoded), Ok(applied)) => {
            assert_eq!(
                (decoded.text(), decoded.digest()),
                (applied.text(), applied.digest())
            );
            assert_eq!(decoded.period(), summary.period);
            check_document(&applied);
        }
        (decoded, applied) => assert!(decoded.is_err() && applied.is_err()),
    }
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let bases = DOCUMENTS
        .iter()
        .map(|base| Some(&**base.body()))
        .chain([None]);
    bases.flat_map(|base| DOCUMENTS.iter().map(move |target| encode(base, target)))
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("delta", seeds()), |input: &[u8]| run(input));
