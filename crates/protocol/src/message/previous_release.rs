//! What only release 0.5.1 asks for, and [is told](crate::uploads::previous_release::order).

use bytes::Bytes;
use lanternway_format::{Digest, Fingerprint, Height, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Certificate, Question};

/// A descriptor that the sender has accepted, or was handed as such.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// No batch in which it was accepted has a greater height.
    pub height: Height,
    /// The descriptor itself.
    pub authorship: Authorship,
}

/// A descriptor, with what shows that its relay made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authorship {
    /// As it was uploaded.
    Signed(Bytes),
    /// The certificate from which it was renewed.
    Certified(Box<Certificate>),
}

/// Which page of a peer's dates is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChoicesWanted {
    /// The same for every page.
    pub question: Question,
    /// What the page before gave as [`next`](ChoicePage::next).
    pub after: Option<(Fingerprint, u32, Digest)>,
    /// Whether a peer that lacks dates itself is to stay silent.
    pub needs_all: bool,
}

/// A page of an authority's dates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChoicePage {
    /// What it answers.
    pub wanted: ChoicesWanted,
    /// Uploads, each after the time by which it was signed, and the greatest height of its batches. That time is before
    /// its own date if its relay's clock was fast.
    pub choices: Vec<(Timestamp, Height, Bytes)>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<(Fingerprint, u32, Digest)>,
    /// Otherwise the sender still awaits dates itself.
    pub is_whole: bool,
}
