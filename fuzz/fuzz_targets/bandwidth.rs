//! A scanner's bandwidth file.

#![no_main]

use lanternway_fuzz::GENESIS;
use lanternway_judge::BandwidthFile;

fn run(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let parsed = BandwidthFile::parse(&text);
    if !text.contains('\r') {
        assert_eq!(BandwidthFile::parse(&text.replace('\n', "\r\n")), parsed);
    }
    let _ = parsed.map(|file| file.is_fresh(GENESIS));
}

fn seeds() -> [String; 2] {
    let relay = "bw=760 master_key_ed25519=XdxpngWW/Rh52hM2C5py6WjWdO8mQ7hfMbJFW1eR6rc node_id=$68";
    [
        format!("1700000000\n{relay}\n"),
        format!("1700000000\nversion=1.4.0\n=====\n{relay} vote=0\n{relay}\nbw=1 node_id=$69\n"),
    ]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("bandwidth", seeds()), |input: &[u8]| run(input));
