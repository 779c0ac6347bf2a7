//! An authority that restarts in mid-round with one stored record changed, and carries on.

#![no_main]

use bytes::Bytes;
use lanternway_fuzz::{
    SEATS,
    run::{Recorder, Run, Tamper},
};
use lanternway_protocol::{StoragePlace, Stored};

/// Records that the run itself doesn't have at the restart.
const OTHERS: [(StoragePlace, &str); 3] = [
    (StoragePlace::Disk, "proof-0"),
    (StoragePlace::Keys, "pledge-1"),
    (StoragePlace::Journal, "body-0"),
];

struct Damage<'a> {
    record: usize,
    content: &'a [u8],
}

fn run(input: &[u8]) {
    if let [seat, record, content @ ..] = input {
        Run::play(
            seat % SEATS,
            &mut Damage {
                record: usize::from(*record),
                content,
            },
        );
    }
}

impl Tamper for Damage<'_> {
    fn restart(&mut self, stored: &mut Stored) {
        let others = OTHERS.map(|(place, key)| (place, key.to_owned()));
        let name = stored
            .keys()
            .chain(&others)
            .cycle()
            .nth(self.record)
            .unwrap()
            .clone();
        stored.insert(name, Bytes::copy_from_slice(self.content));
    }
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    (0..SEATS).flat_map(|seat| {
        let records = (0..).zip(Recorder::of(seat).stored.into_values());
        records.map(move |(record, content)| [&[seat, record], &content[..]].concat())
    })
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("records", seeds()), |input: &[u8]| run(input));
