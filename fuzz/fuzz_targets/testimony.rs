//! An authority's word on its lists, as an agent reads and checks it.

#![no_main]

use lanternway_format::{Digest, DocumentId, Period, Seat, Testimony};
use lanternway_fuzz::CLOSED;

const NONCE: Digest = Digest([7; 32]);
const SAID: Testimony = Testimony {
    now_s: 1_800_000_000,
    newest: Some(DocumentId {
        period: Period(3),
        digest: Digest([9; 32]),
    }),
    in_use: None,
};

fn read(input: &[u8]) -> Option<Testimony> {
    Testimony::verify(input, &CLOSED.trust(), Seat(0), &NONCE, Period(3))
}

fn seeds() -> Vec<Vec<u8>> {
    let answer = SAID.sign(&CLOSED.network, &CLOSED.signers[0], &NONCE);
    assert_eq!(read(&answer), Some(SAID));
    vec![answer]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("testimony", seeds()), |input: &[u8]| {
    assert!(read(input).is_none_or(|it| it == SAID));
});
