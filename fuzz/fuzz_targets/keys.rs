//! Other programs' key files, and a proxy's URL.

#![no_main]

use lanternway_net::Socks5;
use lanternway_relay::keys::{parse_identity, parse_onion_key};

fn run(input: &[u8]) {
    let identity = parse_identity(input);
    // No secret identity is ever announced as an onion key.
    assert!(
        identity.is_err()
            || parse_onion_key(input).is_err()
            || input.windows(10).any(|words| words == b"PUBLIC KEY")
    );
    let _ = parse_onion_key(input);
    let _ = String::from_utf8_lossy(input).parse::<Socks5>();
}

fn seeds() -> [&'static [u8]; 5] {
    [
        include_bytes!("../../crates/relay/tests/fixtures/identity.pem"),
        include_bytes!("../../crates/relay/tests/fixtures/onion.pub.pem"),
        include_bytes!("../../crates/relay/tests/fixtures/ed25519_master_id_secret_key"),
        include_bytes!("../../crates/relay/tests/fixtures/secret_onion_key_ntor"),
        b"socks5h://app:p%40ss@[::1]:9050/",
    ]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("keys", seeds()), |input: &[u8]| run(input));
