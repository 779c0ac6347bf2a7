//! A next version of the merge, which exists only to rehearse upgrades.

use lanternway_format::{Body, Network, Period, UnverifiedDocument};
use lanternway_merge::{Ballot, MERGE_VERSION, Merges, Upload, merge};

/// One above the product's.
pub const NEXT_MERGE_VERSION: u32 = MERGE_VERSION + 1;

/// The versions of an authority that has been upgraded.
pub fn upgraded_merges() -> Merges {
    Merges::default().with(NEXT_MERGE_VERSION, next_merge)
}

/// Differs in every document, so that an authority which runs the wrong version can't agree.
fn next_merge(
    network: &Network,
    period: Period,
    parent: Option<&UnverifiedDocument>,
    ballots: &[Ballot<'_>],
    uploads: &[Upload<'_>],
) -> Body {
    let mut body = merge(network, period, parent, ballots, uploads.iter().copied());
    body.position_weights.guard_as_guard = body.position_weights.guard_as_guard.saturating_sub(1);
    body
}
