//! Deltas and snapshots. A fuzzing build skips their checksum.

#![no_main]

use lanternway_codec::{apply, decode, decode_lean, encode, encode_lean, lean_part, peek};
use lanternway_fuzz::{DOCUMENTS, check_document, check_lean, format_1};

fn run(input: &[u8]) {
    if let Ok(Some(steps)) = lanternway_codec::split_steps(input) {
        return steps.iter().for_each(|step| run(step));
    }
    let Ok(summary) = peek(input) else { return };
    let named = DOCUMENTS
        .iter()
        .find(|base| Some(base.period()) == summary.base);
    let base = named.unwrap_or(&DOCUMENTS[0]);
    if let Ok(lean) = lean_part(input).and_then(|lean| decode_lean(Some(base), lean)) {
        check_lean(&lean);
    }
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
        // Only one who holds the base's text can take its digest as the parent's.
        (decoded, _) => assert!(decoded.is_err()),
    }
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    let bases = DOCUMENTS
        .iter()
        .map(|base| Some(&**base.body()))
        .chain([None]);
    let deltas = bases.flat_map(|base| DOCUMENTS.iter().map(move |target| encode(base, target)));
    deltas.chain([
        encode(None, &format_1()),
        encode_lean(Some(&DOCUMENTS[0]), &DOCUMENTS[1]),
    ])
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("delta", seeds()), |input: &[u8]| run(input));
