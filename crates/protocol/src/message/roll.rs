//! Votes that name their uploads by one bit each.
//!
//! A vote can't be sent before the cut, and its digests would take seconds to reach eight peers. But
//! its author has told them of each upload as it stamped it, so the vote need only point to those.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternway_format::{Digest, Period, binary};
use lanternway_merge::VoteParts;
use serde::{Deserialize, Serialize};

use super::{SignedVote, Told};

/// A vote with no more uploads than this is sent whole. It is short anyway, and needs no roll.
const FEW_UPLOADS: usize = 64;

/// What stands in a place of which we have not been told. No descriptor has this digest.
const UNTOLD: Digest = Digest([0; 32]);

/// The unlisted uploads that one authority has stamped, in the order in which it told of them.
#[derive(Default)]
pub struct Roll {
    pub(crate) parent: Period,
    pub(crate) uploads: Vec<Digest>,
}

/// A vote whose uploads are given as places in its author's [`Roll`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Brief {
    /// Its content lacks the uploads.
    pub vote: SignedVote,
    /// A bit for each place, from the lowest bit of the first byte.
    pub places: Bytes,
}

impl Brief {
    fn named(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..8 * self.places.len()).filter(|place| self.places[place / 8] >> (place % 8) & 1 == 1)
    }
}

impl Roll {
    /// Writes a stretch into a peer's roll, unless it is of an earlier roll or reaches past `most`
    /// places. Returns whether the peer has started its roll again.
    pub fn note(&mut self, told: &Told, most: usize) -> bool {
        let places = told.first as usize..told.first as usize + told.stamped.len();
        let is_begun = self.uploads.first().is_some_and(|it| *it != UNTOLD);
        // A first place counts whatever its date, or a thief could date its owner's roll far ahead for good.
        let is_repeated = told.first == 0 && (is_begun || told.parent < self.parent);
        let is_anew = told.parent > self.parent || is_repeated;
        if is_anew && told.parent != self.parent {
            (self.parent, self.uploads) = (told.parent, Vec::new());
        }
        if told.parent == self.parent && places.end <= most {
            (self.uploads).resize(self.uploads.len().max(places.end), UNTOLD);
            self.uploads[places].copy_from_slice(&told.stamped);
        }
        is_anew
    }

    /// The uploads that we have been told of.
    pub(crate) fn told(&self) -> impl Iterator<Item = Digest> {
        self.uploads.iter().copied().filter(|it| *it != UNTOLD)
    }

    /// The brief of our own vote, if it is worth sending.
    pub(crate) fn abridge(&self, vote: &SignedVote) -> Option<Brief> {
        let mut parts: VoteParts = binary::open(&vote.content).ok()?;
        let mut left = BTreeSet::from_iter(parts.uploads.drain(..));
        let is_long = left.len() > FEW_UPLOADS;
        let mut places = vec![0; self.uploads.len().div_ceil(8)];
        for (place, upload) in self.uploads.iter().enumerate() {
            places[place / 8] |= u8::from(left.remove(upload)) << (place % 8);
        }
        (is_long && left.is_empty()).then(|| Brief {
            vote: with_parts(vote, &parts),
            places: places.into(),
        })
    }

    /// Whether we have been told of every place that a brief names.
    pub(crate) fn covers(&self, brief: &Brief) -> bool {
        let parent = brief.vote.parent.map_or(Period(0), |parent| parent.period);
        let is_told = |place| self.uploads.get(place).is_some_and(|it| *it != UNTOLD);
        parent == self.parent
            && brief.places.len() <= self.uploads.len().div_ceil(8)
            && brief.named().rev().all(is_told)
    }

    /// The whole vote, if the roll covers it. It is the one that was signed only if our copy of the roll
    /// is right, which its subject shows.
    pub fn expand(&self, brief: &Brief) -> Option<SignedVote> {
        let vote = self.covers(brief).then_some(&brief.vote)?;
        let mut uploads = Vec::from_iter(brief.named().map(|place| self.uploads[place]));
        uploads.sort_unstable();
        let parts = binary::open(&vote.content).ok()?;
        Some(with_parts(vote, &VoteParts { uploads, ..parts }))
    }
}

fn with_parts(vote: &SignedVote, parts: &VoteParts) -> SignedVote {
    SignedVote {
        content: binary::seal(parts).into(),
        ..vote.clone()
    }
}
