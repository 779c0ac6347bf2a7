//! Votes, and the pure function that merges them into a document's body.
//!
//! With `m` votes a majority is more than `m / 2`: always more than the liars, and never more
//! than the honest voters. So liars can neither make a change nor, against the agreed honest
//! voters, prevent one.

#![warn(missing_docs)]

mod addresses;
pub mod budget;
mod entries;
mod founding;
mod head;
mod header;
mod hits;
mod keys;
mod left;
mod position;
mod quiet;
mod random;
mod retired;
mod tally;
mod tenure;
mod versions;
mod voidings;
mod vote;
mod weight;

use std::borrow::Cow;

use lanternway_format::{
    Body, Digest, Entry, Height, MAX_BATCH_LEAD, Network, Period, Seat, SignedDescriptor,
    UnverifiedDocument,
};

pub use entries::{carried_flags, is_exit};
pub use position::{position_totals, position_weights};
pub use quiet::QuietVotes;
pub use random::{Contribution, Draw, Elements};
pub use tally::sanctions;
pub use tenure::record_tenure;
pub use versions::{
    MERGE_VERSION, MergeFunction, MergeOffer, Merges, UnknownVersion, Version, plan_after,
};
pub use voidings::{may_name_void, void_to_name};
pub use vote::{
    Newcomer, Opinion, Place, Revisions, Settings, Vote, VoteError, VoteParts, continues, place,
};
pub use weight::round_weight;

/// For how many documents a certified upload can be merged. Fewer than
/// [`Entry::IDLE_DOCUMENTS`], so that an old one can't
/// revive a relay that was dropped.
pub const CERTIFICATE_DOCUMENTS: u64 = 12;

/// Whether an upload certified at one height is too old to merge into a parent of the other.
pub fn is_expired(certified_at: Height, parent_height: Height) -> bool {
    parent_height > certified_at.after(CERTIFICATE_DOCUMENTS)
}

/// An entry that has been idle for this many documents may be dropped while an upload that is certified now
/// can still be merged. Its batch may be dated [`MAX_BATCH_LEAD`] ahead, and the last document that can list
/// it is the child of the last parent that allows it.
const LONG_IDLE_DOCUMENTS: u64 =
    Entry::IDLE_DOCUMENTS - (MAX_BATCH_LEAD + CERTIFICATE_DOCUMENTS + 1);

/// Whether an entry of the document of this height is sure to be listed for as long as an upload
/// that is certified now can be merged.
pub fn outlasts_a_certificate(entry: &Entry, height: Height) -> bool {
    (entry.idle_since).is_none_or(|since| height.since(since) < LONG_IDLE_DOCUMENTS)
}

/// One authority's vote.
#[derive(Clone, Copy, Debug)]
pub struct Ballot<'a> {
    /// Who voted.
    pub seat: Seat,
    /// What it signed.
    pub digest: Digest,
    /// Made on the merge's parent.
    pub vote: &'a Vote,
}

/// Merges votes and the uploads that they name into their common parent. Neither the order of
/// the ballots nor that of the uploads matters. These are the rules of [`MERGE_VERSION`]; an authority
/// goes through [`Merges`], which chooses the version.
pub fn merge<'a>(
    network: &Network,
    period: Period,
    parent: Option<&UnverifiedDocument>,
    ballots: &[Ballot<'_>],
    uploads: impl IntoIterator<Item = &'a SignedDescriptor>,
) -> Body {
    merge_by(Version::NEWEST, network, period, parent, ballots, uploads)
}

/// As [`merge`], by the rules of any version that this release has.
pub fn merge_by<'a>(
    version: Version,
    network: &Network,
    period: Period,
    parent: Option<&UnverifiedDocument>,
    ballots: &[Ballot<'_>],
    uploads: impl IntoIterator<Item = &'a SignedDescriptor>,
) -> Body {
    committed(draft(version, network, period, parent, ballots, uploads))
}

/// Ends a body with its `parts` line, if its version has one. That covers the header, so it must come last of all.
fn committed(mut body: Body) -> Body {
    if Version::of(&body) >= Version::V5 {
        body.commit_to_parts();
    }
    body
}

fn draft<'a>(
    version: Version,
    network: &Network,
    period: Period,
    parent: Option<&UnverifiedDocument>,
    ballots: &[Ballot<'_>],
    uploads: impl IntoIterator<Item = &'a SignedDescriptor>,
) -> Body {
    let mut ballots = ballots.to_vec();
    ballots.sort_by_key(|ballot| ballot.seat);
    let nothing = Body::default();
    let mut old = Cow::Borrowed(parent.map_or(&nothing, |parent| parent.unverified_body()));
    if version == Version::V3 && old.founding_height.is_some() {
        // The network has been ordered back, and release 0.3 can't read that line.
        old.to_mut().founding_height = None;
    }
    let mut body = header::merge(version, network, period, &old, &ballots);
    body.parent = parent.map(UnverifiedDocument::id);
    entries::merge(version, network, &old, &mut body, &ballots, uploads);
    if version >= Version::V4 {
        // Any other document shows its parent to be final, and a line would cost every delta bytes.
        let follows_a_gap = parent.is_some() && !body.follows_at_once();
        body.final_before_gap = follows_a_gap.then(|| old.final_height());
        founding::record(version, network, &old, &mut body);
        body.voidings = voidings::merge(&old, &ballots);
    }
    if version >= Version::V5 {
        body.continue_log(parent);
        random::merge(network, parent, &old, &mut body, &ballots);
        let known = old.checkpoint_keys();
        body.add_checkpoint_keys(&keys::stated(network, &old, &ballots, known, |it| {
            it.vote.settings.checkpoint_key
        }));
    }
    if version >= Version::V7 {
        record_tenure(network, &old, &mut body);
        left::merge(&old, &mut body);
    }
    body.position_weights = position_weights(&body.entries);
    body
}
