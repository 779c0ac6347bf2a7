//! A next version of the merge, which exists only to rehearse upgrades.

use lanternway_format::{
    Body, Flags, Network, Period, SignedDescriptor, UnknownLine, UnverifiedDocument,
};
use lanternway_merge::{Ballot, MERGE_VERSION, Merges, merge};

/// One above the product's.
pub const NEXT_MERGE_VERSION: u32 = MERGE_VERSION + 1;

/// The versions of an authority that has been upgraded.
pub fn upgraded_merges() -> Merges {
    Merges::default().with(NEXT_MERGE_VERSION, next_merge)
}

/// Adds a line, a flag and an entry field that caches and clients don't know, and must carry.
fn next_merge(
    network: &Network,
    period: Period,
    parent: Option<&UnverifiedDocument>,
    ballots: &[Ballot<'_>],
    uploads: &[&SignedDescriptor],
) -> Body {
    let mut body = merge(network, period, parent, ballots, uploads.iter().copied());
    body.unknown_lines = vec![UnknownLine {
        after: 8,
        text: format!("votes-merged {}", ballots.len()),
    }];
    for entry in body
        .entries
        .iter_mut()
        .filter(|entry| entry.flags.contains(Flags::FAST))
    {
        let words = format!(
            "{},Wide digits={}",
            entry.flags,
            entry.weight.to_string().len()
        );
        entry.extension = words.parse().expect("a flag and a word");
    }
    body
}
