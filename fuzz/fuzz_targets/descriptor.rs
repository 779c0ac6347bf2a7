//! An upload. Whatever is admitted must make an entry that every client can read.

#![no_main]

use bytes::Bytes;
use lanternway_format::{Entry, Flags, Period, RelayCertificate, SignedDescriptor, admission};
use lanternway_fuzz::{GENESIS, OPEN, check_document, descriptor, open_key};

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

fn under_signing_key(number: u8) -> SignedDescriptor {
    let (identity, key) = (open_key("relay", number), open_key("relay signing", number));
    let expires = GENESIS + RelayCertificate::MAX_LIFE;
    let certificate =
        RelayCertificate::issue(&OPEN.network, key.public(), u32::MAX, expires, |it| {
            identity.sign(it)
        });
    let descriptor = descriptor(&OPEN, number).descriptor().clone();
    descriptor.sign_under(&OPEN.network, Some(certificate), |it| key.sign(it))
}

fn seeds() -> impl Iterator<Item = Bytes> {
    (0..6)
        .flat_map(|number| [descriptor(&OPEN, number), under_signing_key(number)])
        .map(|signed| signed.bytes().clone())
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("descriptor", seeds()), |input: &[u8]| run(input));
