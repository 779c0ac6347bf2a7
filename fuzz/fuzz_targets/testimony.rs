//! An authority's word on its lists or the time, as an agent reads and checks it.

#![no_main]

use lanternway_format::{Digest, DocumentId, Period, Seat, Testimony, Timestamp, ToldTime};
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
const TOLD: ToldTime = ToldTime {
    time: Timestamp(1000 * SAID.now_s),
    lead_s: 0,
    in_use: Period(0),
};

fn read_time(input: &[u8]) -> Option<ToldTime> {
    let _any = ToldTime::unverified_in_use(input);
    ToldTime::verify(input, &CLOSED.trust(), Seat(0), &NONCE, Period(3))
}

fn read(input: &[u8]) -> Option<Testimony> {
    Testimony::verify(input, &CLOSED.trust(), Seat(0), &NONCE, Period(3))
}

fn seeds() -> Vec<Vec<u8>> {
    let answer = SAID.sign(&CLOSED.network, &CLOSED.signers[0], &NONCE);
    assert_eq!(read(&answer), Some(SAID));
    let time = TOLD.sign(&CLOSED.network, &CLOSED.signers[0], &NONCE);
    assert_eq!(read_time(&time), Some(TOLD));
    vec![answer, time]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("testimony", seeds()), |input: &[u8]| {
    assert!(read(input).is_none_or(|it| it == SAID));
    assert!(read_time(input).is_none_or(|it| it == TOLD));
});
