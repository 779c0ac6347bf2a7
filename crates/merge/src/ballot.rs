//! A vote as the merge takes it.

use lanternway_format::{Digest, Handover, Seat};

use crate::Vote;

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

/// The hand-over that takes effect with the merged document.
pub(crate) fn handover<'a>(ballots: &[Ballot<'a>]) -> Option<&'a Handover> {
    (ballots.iter()).find_map(|ballot| ballot.vote.handover.as_ref())
}
