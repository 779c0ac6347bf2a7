//! The codec through its public API.

mod arbitrary;
mod exact;
mod flapping;
mod hostile;
mod maps;
mod steps;
mod vectors;

use std::time::Duration;

use lanternway_format::{Document, Period, Timestamp, testing};

fn network() -> testing::TestNetwork {
    testing::TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60))
}

/// Two successive documents of this many relays: one leaves, one joins, and one changes its weight.
fn pair(relays: u32) -> (Document, Document) {
    let network = network();
    let old =
        network.sign(network.body(Period(1), None, (0..relays).map(testing::entry).collect()));
    let mut entries: Vec<_> = (1..=relays).map(testing::entry).collect();
    entries[0].weight = 1230;
    let new = network.sign(network.body(Period(2), Some(&old), entries));
    (old, new)
}
