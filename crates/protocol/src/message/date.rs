//! The date of a batch, from which its certificate's life is counted.

use lanternway_format::{BatchHeader, Body, Digest, Epoch, Height, Network, Period};
use lanternway_merge::CERTIFICATE_DOCUMENTS;
use serde::{Deserialize, Serialize};

/// How many hand-overs a certificate outlives.
///
/// An authority that has left may not guard its keys, so each hand-over can add one to the keys
/// that liars hold. After two, a certificate still needs two honest acceptances. Two are also
/// enough: a committee hands over only once one of its documents is final, and that lists the
/// upload.
const EPOCHS_OF_LIFE: u32 = 2;

/// When a batch was made. Its certificate's life is counted from each of the three.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in a batch's header")]
pub struct Date {
    pub epoch: Epoch,
    pub height: Height,
    pub period: Period,
}

impl Date {
    /// The date of this batch.
    pub fn of(header: &BatchHeader) -> Self {
        Self {
            epoch: header.epoch,
            height: header.height,
            period: header.period,
        }
    }

    /// The oldest date that proves an upload in a vote on this parent, cast in this epoch.
    ///
    /// The height keeps an old upload from bringing back a relay that was dropped. The period keeps
    /// keys that expired long ago from certifying anything today, since a key is judged by the
    /// period that it signs for. Both are the parent's, so nothing expires during an outage.
    pub fn oldest_on(parent: Option<&Body>, epoch: Epoch) -> Self {
        let (height, period) = parent.map_or_else(Default::default, |it| (it.height, it.period));
        Self {
            epoch: Epoch(epoch.0.saturating_sub(EPOCHS_OF_LIFE)),
            height: height.before(CERTIFICATE_DOCUMENTS),
            period: Period(period.0.saturating_sub(CERTIFICATE_DOCUMENTS)),
        }
    }

    /// Whether its batch may have been made on top of a document that is now void. Its height and epoch then
    /// count that document, and can be ahead of the true ones.
    pub(crate) fn may_follow_void(self, network: &Network) -> bool {
        (network.file().void.iter()).any(|void| void.may_have_dated(self.period))
    }

    /// Whether it is in no way older than the other.
    pub fn outlasts(self, other: Self) -> bool {
        self.epoch >= other.epoch && self.height >= other.height && self.period >= other.period
    }
}

/// A descriptor, to be proved by a certificate that [outlasts](Date::outlasts) a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dated {
    /// The descriptor's digest.
    pub descriptor: Digest,
    /// The oldest that will do.
    pub date: Date,
}

impl Dated {
    /// In order, from the first to the last that this could satisfy. Not all between need be.
    pub(crate) fn and_older(self) -> std::ops::RangeInclusive<Self> {
        let date = Date::default();
        Self { date, ..self }..=self
    }
}
