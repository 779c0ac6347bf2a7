//! An upload. Whatever is admitted must make an entry that every client can read.

#![no_main]

use bytes::Bytes;
use lanternway_format::{Entry, Flags, Period, SignedDescriptor, admission};
use lanternway_fuzz::{GENESIS, OPEN, check_document, descriptor};

fn run(input: &[u8]) {
    let Ok(signed) = SignedDescriptor::parse(Bytes::copy_from_slice(input)) else {
        return;
    };
    if signed.verify(&OPEN.network).is_ok()
        && admission::check(signed.descriptor(), &OPEN.network, GENESIS).is_ok()
    {
        let entry = Entry {
            flags: Flags::all(),
            weight: signed.descriptor().bandwidth,
            ..Entry::new(signed.profile().clone())
        };
        check_document(&OPEN.sign(OPEN.body(Period(1), None, vec![entry])));
    }
}

fn seeds() -> impl Iterator<Item = Bytes> {
    (0..6).map(|number| descriptor(&OPEN, number).bytes().clone())
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("descriptor", seeds()), |input: &[u8]| run(input));
