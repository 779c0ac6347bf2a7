//! The bytes of a vote's keys, hand-overs and settings.
//!
//! Merge versions 4, 5 and 7 have each added a part, which is left out if it and all after it are empty. So a vote that
//! uses nothing new has the bytes that an earlier release reads.

use std::{collections::BTreeSet, fmt};

use lanternway_format::{
    FallbackKeys, FallbackUrl, Handover, KeyCertificate, PublicKey, Seat, VoidPeriods, Voidings,
    Word,
    binary::{self, BinaryError},
};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{SeqAccess, Visitor},
};

use crate::{Contribution, MergeOffer, Settings, VoteError};

/// It comes before that part, so that no padding with zeros reads as a vote against all fallbacks.
const FALLBACKS_MARK: u8 = 7;

/// The part that every vote has. The void periods follow it, then the [`Tail`], and then any fallbacks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub certificate: KeyCertificate,
    pub handover: Option<Handover>,
    pub params: Names<(Word, u32)>,
    pub recommended_versions: Option<Names<Word>>,
    pub recommended_relay_versions: Option<Names<Word>>,
    /// With its time in seconds, so that every value has a spelling in a document.
    pub required_version: Option<(Word, u32)>,
    pub merge: MergeOffer,
    pub sealing_key: Option<PublicKey>,
    pub next_handover: Option<Handover>,
    pub revocations: Vec<(Seat, KeyCertificate)>,
}

/// The part that merge version 5 has added.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tail {
    pub int_params: Names<(Word, Option<i32>)>,
    pub checkpoint_key: Option<PublicKey>,
    pub random: Contribution,
}

/// The part that merge version 7 has added. An empty list is no abstention, so it is written.
pub(crate) type FallbackNames = Option<Names<(FallbackUrl, FallbackKeys)>>;

pub(crate) fn write(
    head: &Head,
    void: &BTreeSet<VoidPeriods>,
    tail: &Tail,
    fallbacks: &FallbackNames,
) -> Vec<u8> {
    if let Some(fallbacks) = fallbacks {
        binary::encode(&(head, void, tail, FALLBACKS_MARK, fallbacks))
    } else if *tail != Tail::default() {
        binary::encode(&(head, void, tail))
    } else if !void.is_empty() {
        binary::encode(&(head, void))
    } else {
        binary::encode(head)
    }
}

/// A last part that is empty is refused, as it is by a release that doesn't know it.
pub(crate) fn read(
    bytes: &[u8],
) -> Result<(Head, BTreeSet<VoidPeriods>, Tail, FallbackNames), VoteError> {
    let (head, after_head) = binary::take(bytes)?;
    if after_head.is_empty() {
        return Ok((head, BTreeSet::new(), Tail::default(), None));
    }
    let (void, after_void) = binary::take::<Names<_>>(after_head)?;
    let (tail, fallbacks) = match after_void {
        [] => ((!void.0.is_empty()).then(Tail::default), None),
        bytes => match binary::take(bytes)? {
            (tail, []) => (Some(tail).filter(|tail| *tail != Tail::default()), None),
            (tail, [FALLBACKS_MARK, rest @ ..]) => (Some(tail), Some(binary::decode(rest)?)),
            _ => (None, None),
        },
    };
    if void.0.len() > Voidings::MAX_RUNS {
        return Err(VoteError::TooMany);
    }
    Ok((
        head,
        void.collect()?,
        tail.ok_or(BinaryError::Content)?,
        fallbacks,
    ))
}

/// A list that keeps one item more than a vote may have, and passes over the rest. Sorting the
/// millions that fit in a vote's bytes would take longer than a view lasts.
#[derive(PartialEq, Serialize)]
pub(crate) struct Names<T>(pub Vec<T>);

impl<T> Default for Names<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Names<T> {
    pub fn collect<C: FromIterator<T>>(self) -> Result<C, VoteError> {
        let fits = self.0.len() <= Settings::MAX_NAMES;
        fits.then(|| self.0.into_iter().collect())
            .ok_or(VoteError::TooMany)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Names<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for Names<T> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(item) = items.next_element()? {
            if self.0.len() <= Settings::MAX_NAMES {
                self.0.push(item);
            }
        }
        Ok(self)
    }
}
