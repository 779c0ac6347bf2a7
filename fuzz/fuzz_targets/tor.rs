//! Tor's consensus and microdescriptors, through the importer. Addresses are only parsed.

#![no_main]

use lanternway_fuzz::check_document;
use lanternway_tor::{Chain, Consensus, Microdescriptors};

fn run(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let (microdescriptors, consensus) = text.split_once('\0').unwrap_or(("", &text));
    let microdescriptors = Microdescriptors::parse(microdescriptors).unwrap_or_default();
    if let Ok(consensus) = Consensus::parse(consensus) {
        check_document(&Chain::new(microdescriptors).push(&consensus));
    }
}

fn seeds() -> [&'static str; 1] {
    ["onion-key
ntor-onion-key XdxpngWW/Rh52hM2C5py6WjWdO8mQ7hfMbJFW1eR6rc
family $0101010101010101010101010101010101010101 $0202020202020202020202020202020202020202
p accept 80,443,8000-8999
id ed25519 QK/XV9JokemUmttFqbA2wSlV0zU7WW47Jy+/jaVQZAo
\0network-status-version 3 microdesc
valid-after 2025-08-10 12:00:00
server-versions 0.4.8.16,0.4.8.17
r one AQEBAQEBAQEBAQEBAQEBAQEBAQE 2038-01-01 00:00:00 192.0.2.1 9001 0
a [2001:db8::1]:443
m first
s Exit Fast HSDir Running Valid
v Tor 0.4.8.17
w Bandwidth=9100 Unmeasured=1
r two AgICAgICAgICAgICAgICAgICAgI 2038-01-01 00:00:00 192.0.2.2 9001 0
m second
s Guard Running Stable Valid
v Tor 0.4.8.16
w Bandwidth=1
directory-footer
bandwidth-weights Wed=7568 Wee=10000 Wgd=1216 Wgg=5655
"]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("tor", seeds()), |input: &[u8]| run(input));
