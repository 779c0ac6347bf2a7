//! A receipt, as a relay reads and checks it.

#![no_main]

use lanternway_format::Receipt;
use lanternway_fuzz::{OPEN, run::Run};

fn run(input: &[u8]) {
    let Ok(receipt) = Receipt::parse(input) else {
        return;
    };
    assert_eq!(Receipt::parse(&receipt.to_bytes()).as_ref(), Ok(&receipt));
    for descriptor in &receipt.batch.descriptors {
        if receipt.verify(&OPEN.trust(), *descriptor).is_ok() {
            assert!(receipt.stamps.len() >= OPEN.network.founders().quorum());
        }
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let mut receipts = Run::play(0, &mut ()).receipts;
    for stamp in receipts.iter_mut().flat_map(|receipt| &mut receipt.stamps) {
        stamp.endorsement.certificate = OPEN.signers[stamp.endorsement.seat.index()].certificate;
    }
    receipts.iter().map(Receipt::to_bytes).collect()
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("receipt", seeds()), |input: &[u8]| run(input));
