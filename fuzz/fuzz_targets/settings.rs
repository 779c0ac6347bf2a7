//! The TOML files: network, hand-over, public file, keys, and the daemons' configuration.

#![no_main]

use lanternway_files::{
    config, founding,
    keyring::{self, Keyring},
};
use lanternway_format::{Network, Period};
use lanternway_fuzz::{GENESIS, OPEN, handover, scratch_file};

fn run(input: &[u8]) {
    let path = &scratch_file("keys/signing-1.key", input);
    if let Ok(network) = lanternway_files::read_network(path) {
        let again = config::parse_toml(&network.file().to_toml()).expect("it reads what it writes");
        assert_eq!(Network::new(again).as_ref(), Ok(&network));
        let schedule = network.schedule();
        for period in [
            Period(0),
            Period(1),
            schedule.round_at(GENESIS),
            Period(u64::MAX),
        ] {
            let _ = (schedule.cut(period), schedule.check_usable(period, GENESIS));
        }
    }
    if let Ok(handover) = keyring::read_handover(path, &OPEN.network).map(|ranked| ranked.handover)
        && OPEN
            .trust()
            .extended(std::slice::from_ref(&handover))
            .is_ok()
    {
        assert_eq!(handover.to_string().parse().as_ref(), Ok(&handover));
    }
    let _ = founding::read_public(path);
    let _ = config::read_key(path);
    let _ = keyring::CertificateFile::read(path);
    let _ = Keyring::new(path.parent().unwrap()).find_signer();
    let _ = lanternway_authority::Config::load(path);
    let _ = lanternway_cache::Config::load(path);
}

fn seeds() -> [String; 7] {
    [
        OPEN.network.file().to_toml(),
        keyring::handover_text(&OPEN.network, &handover(&OPEN).into()),
        founding::public_text(
            &OPEN.network.founders().members()[0],
            Some(Default::default()),
        ),
        include_str!("../../crates/lanternway/tests/fixtures/operator-v1/identity.key").into(),
        include_str!(
            "../../crates/lanternway/tests/fixtures/operator-v1/keys/signing-1799109214.key"
        )
        .into(),
        CACHE.into(),
        AUTHORITY.into(),
    ]
}

const CACHE: &str = r#"network = "n"
keys = "k"
data_dir = "d"
listen = "127.0.0.1:1"
nickname = "cache"
capacity = 100
"#;

const AUTHORITY: &str = r#"network = "n"
keys = "k"
data_dir = "d"
listen = "[::1]:1"
peer_listen = "localhost:2"
reject = ["192.0.2.0/24", "2001:db8::/32", "XdxpngWW/Rh52hM2C5py6WjWdO8mQ7hfMbJFW1eR6rc"]
recommended_versions = ["0.1.0"]
params = { max-per-ipv4 = 4 }
"#;

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("settings", seeds()), |input: &[u8]| run(input));
