//! The steps of one merge, in order.

use std::borrow::Cow;

use lanternway_format::{Body, Network, Period, SignedDescriptor, UnverifiedDocument};

use crate::{
    Ballot, Version, entries, founding, header, keys, left, position_weights, random, record_tenure,
};

/// Merges votes and the uploads that they name into their common parent. Neither the order of
/// the ballots nor that of the uploads matters. These are the rules of [`MERGE_VERSION`](crate::MERGE_VERSION); an authority
/// goes through [`Merges`](crate::Merges), which chooses the version.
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
pub(crate) fn committed(mut body: Body) -> Body {
    if Version::of(&body) >= Version::V5 {
        body.commit_to_parts();
    }
    body
}

pub(crate) fn draft<'a>(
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
        body.voidings = header::voidings(&old, &ballots);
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
        if version >= Version::V8 {
            crate::voidings::remember(&old, &mut body);
        }
        left::merge(version, network, &old, &mut body);
    }
    body.position_weights = position_weights(&body.entries);
    body
}
