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

/// A vote whose uploads are given as places in another vote, as far as that has them.
///
/// Most of a long vote names what every vote does, so this is how one authority passes on another's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// The subject of the other vote.
    pub base: Digest,
    /// Its content has the remaining uploads.
    pub brief: Brief,
}

impl Difference {
    /// `None` unless it saves half of the bytes, and gives the vote back. A liar's may be spelled in another way.
    pub fn of(vote: &SignedVote, base: &SignedVote) -> Option<Self> {
        let (brief, named, _) = Brief::of(vote, &uploads_of(base)?)?;
        let is_short = 2 * (brief.vote.content.len() + brief.places.len()) < vote.content.len();
        let difference = Self {
            base: base.signed.claim.subject,
            brief,
        };
        (named > FEW_UPLOADS && is_short && difference.apply(base)? == *vote).then_some(difference)
    }

    /// The whole vote. It is the one that was signed only if its subject shows that.
    pub fn apply(&self, base: &SignedVote) -> Option<SignedVote> {
        self.brief.expand(&uploads_of(base)?)
    }
}

fn uploads_of(vote: &SignedVote) -> Option<Vec<Digest>> {
    Some(binary::open::<VoteParts>(&vote.content).ok()?.uploads)
}

impl Brief {
    /// Also returns how many uploads it names by their places in this list, and how many that lacks.
    fn of(vote: &SignedVote, list: &[Digest]) -> Option<(Self, usize, usize)> {
        let mut parts: VoteParts = binary::open(&vote.content).ok()?;
        let mut left = BTreeSet::from_iter(parts.uploads.drain(..));
        let (count, mut places) = (left.len(), vec![0; list.len().div_ceil(8)]);
        for (place, upload) in list.iter().enumerate() {
            places[place / 8] |= u8::from(left.remove(upload)) << (place % 8);
        }
        parts.uploads.extend(&left);
        let (vote, places) = (with_parts(vote, &parts), places.into());
        Some((Self { vote, places }, count - left.len(), left.len()))
    }

    fn expand(&self, list: &[Digest]) -> Option<SignedVote> {
        (self.places.len() <= list.len().div_ceil(8)).then_some(())?;
        let mut parts: VoteParts = binary::open(&self.vote.content).ok()?;
        for place in self.named() {
            parts.uploads.push(*list.get(place)?);
        }
        parts.uploads.sort_unstable();
        parts.uploads.dedup();
        Some(with_parts(&self.vote, &parts))
    }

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
        let (brief, named, left) = Brief::of(vote, &self.uploads)?;
        (named > FEW_UPLOADS && left == 0).then_some(brief)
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
        self.covers(brief).then(|| brief.expand(&self.uploads))?
    }
}

fn with_parts(vote: &SignedVote, parts: &VoteParts) -> SignedVote {
    SignedVote {
        content: binary::seal(parts).into(),
        ..vote.clone()
    }
}
