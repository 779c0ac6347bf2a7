//! A newcomer's introduction, as a client reads and checks it.

#![no_main]

use lanternway_format::{Introduction, Network, Period, PublicKey};
use lanternway_fuzz::{OPEN, handover};

fn run(input: &[u8]) {
    let Some(introduction) = Introduction::parse(input) else {
        return;
    };
    let again = Introduction::parse(&introduction.to_bytes());
    assert_eq!(again.as_ref(), Some(&introduction));
    introduction.is_recent(Period(3));
    let to_a_new_client = introduction.verify(&OPEN.network, &[]);
    let to_one_with_a_list = introduction.verify(&OPEN.network, &[handover(&OPEN)]);
    assert!(to_one_with_a_list.is_none() || to_one_with_a_list == to_a_new_client);
}

fn seeds() -> Vec<Vec<u8>> {
    let (handover, key) = (handover(&OPEN), PublicKey([9; 32]));
    // Only a member at a URL for which the file has a key introduces itself.
    let mut file = OPEN.network.file().clone();
    file.sealing_keys.insert(handover.member.url.clone(), key);
    let network = Network::new(file).unwrap();
    let signer = &OPEN.signers[handover.seat.index()];
    let introduction = Introduction::new(&network, &[handover], signer, key, Period(3)).unwrap();
    assert!(introduction.verify(&OPEN.network, &[]).is_some());
    vec![introduction.to_bytes()]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("introduction", seeds()), |input: &[u8]| run(input));
