//! A quorum's promise to list an upload.

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Endorsement, EndorsementError, Epoch, Height, MAX_BATCH_LEAD, Network, Period, Purpose,
    Revoked, Seat, SignedDescriptor, Statement, Trust,
    admission::MAX_DATE_ERROR,
    binary::{self, BinaryError},
};

/// The most descriptors in a batch, so that a `u64` can select among them.
pub const MAX_BATCH_DESCRIPTORS: usize = 64;

/// How many periods from its batch a stamp may be dated, either way. A signing key is judged by the period
/// that it signs for, so without a limit a key that expired years ago would still count, and one liar could put
/// the promise off for years. An honest authority stamps only a batch that is this near its own period.
const MAX_STAMP_DRIFT: u64 = 2 * MAX_BATCH_LEAD;

/// Names the uploads that one authority passes to the others together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHeader {
    /// The committee that certifies it.
    pub epoch: Epoch,
    /// The authority that took the uploads.
    pub origin: Seat,
    /// The next period that the origin was to vote in.
    pub period: Period,
    /// The height of the origin's newest document. The batch's life counts from it.
    pub height: Height,
    /// Each descriptor's digest.
    pub descriptors: Vec<Digest>,
}

impl BatchHeader {
    /// Identifies the batch.
    pub fn digest(&self) -> Digest {
        Digest::of_value(self)
    }

    /// Identifies the descriptors of a batch that `mask` selects, bit 0 being the first.
    pub fn selection(batch: Digest, mask: u64) -> Digest {
        Digest::of_value(&(batch, mask))
    }
}

/// An authority's word that it holds certified uploads durably, and that every vote of its own
/// from a period on will have them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// That period.
    pub from: Period,
    /// Over [`Self::statement`].
    pub endorsement: Endorsement,
}

impl Stamp {
    /// Whether it is for a period long before its batch.
    pub fn is_backdated(&self, batch: &BatchHeader) -> bool {
        self.from.0.saturating_add(MAX_STAMP_DRIFT) < batch.period.0
    }

    /// What a stamp for this [`BatchHeader::selection`] signs.
    pub fn statement(network: &Network, selection: Digest, from: Period) -> Statement {
        network.statement(Purpose::Stamp, from, selection)
    }
}

/// A quorum of stamps. Any quorum of votes includes an honest authority that gave one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The batch that the upload was in.
    pub batch: BatchHeader,
    /// Which of its descriptors are certified.
    pub mask: u64,
    /// In order of seat.
    pub stamps: Vec<Stamp>,
}

impl Receipt {
    /// The largest receipt.
    pub const MAX_BYTES: usize = 16 << 10;

    /// The body of the reply to an upload.
    pub fn to_bytes(&self) -> Vec<u8> {
        binary::seal(self)
    }

    /// Reads a receipt without checking it.
    pub fn parse(bytes: &[u8]) -> Result<Self, ReceiptError> {
        if bytes.len() > Self::MAX_BYTES {
            return Err(ReceiptError::TooLarge);
        }
        Ok(binary::open(bytes)?)
    }

    /// As [`verify`](Self::verify), for one who can't trust the batch's date: whoever forges a receipt picks
    /// a period and a height at which its old keys were still good.
    ///
    /// So the batch may be no older than the descriptor allows, and no key may be among the `revoked`.
    pub fn verify_for(
        &self,
        trust: &Trust,
        descriptor: &SignedDescriptor,
        revoked: Revoked,
    ) -> Result<Period, ReceiptError> {
        self.verify_at(self.batch.height, trust, descriptor, revoked)
    }

    /// As [`verify_for`](Self::verify_for), with this height for the batch's, which may count void documents.
    pub fn verify_at(
        &self,
        height: Height,
        trust: &Trust,
        descriptor: &SignedDescriptor,
        revoked: Revoked,
    ) -> Result<Period, ReceiptError> {
        let listed_from = self.check(height, trust, descriptor.digest())?;
        let first_accepted = descriptor.descriptor().published - MAX_DATE_ERROR;
        let earliest = trust.network().schedule().round_at(first_accepted);
        if self.batch.period.0.saturating_add(MAX_STAMP_DRIFT) < earliest.0 {
            return Err(ReceiptError::EarlyBatch(self.batch.period));
        }
        trust.check(self.batch.epoch, revoked, self.signed(trust.network()))?;
        Ok(listed_from)
    }

    /// Checks that it covers this descriptor, and returns the period from which that is listed.
    /// Its keys are judged by its own batch's date. A relay needs [`verify_for`](Self::verify_for).
    pub fn verify(&self, trust: &Trust, descriptor: Digest) -> Result<Period, ReceiptError> {
        self.check(self.batch.height, trust, descriptor)
    }

    fn check(
        &self,
        height: Height,
        trust: &Trust,
        descriptor: Digest,
    ) -> Result<Period, ReceiptError> {
        if !self.covers(descriptor) {
            return Err(ReceiptError::OtherDescriptor);
        }
        if let Some(early) = self
            .stamps
            .iter()
            .find(|stamp| stamp.is_backdated(&self.batch))
        {
            return Err(ReceiptError::EarlyStamp(early.from));
        }
        let listed_from = self.listed_from();
        if listed_from.0 > self.batch.period.0.saturating_add(MAX_STAMP_DRIFT) {
            return Err(ReceiptError::LateStamp(listed_from));
        }
        let revoked = Revoked::BeforeBatch(height);
        trust.check_quorum(self.batch.epoch, revoked, self.signed(trust.network()))?;
        Ok(listed_from)
    }

    fn signed<'a>(
        &'a self,
        network: &'a Network,
    ) -> impl Iterator<Item = (Statement, &'a Endorsement)> + Clone {
        let selection = BatchHeader::selection(self.batch.digest(), self.mask);
        let statement = move |from| Stamp::statement(network, selection, from);
        (self.stamps.iter()).map(move |stamp| (statement(stamp.from), &stamp.endorsement))
    }

    /// Whether it names this descriptor as certified. Checks no signature.
    pub fn covers(&self, descriptor: Digest) -> bool {
        let mut slots = self.batch.descriptors.iter().zip(0..MAX_BATCH_DESCRIPTORS);
        slots.any(|(digest, bit)| *digest == descriptor && self.mask >> bit & 1 == 1)
    }

    /// The latest stamp's period. Checks no signature.
    pub fn listed_from(&self) -> Period {
        self.stamps
            .iter()
            .map(|stamp| stamp.from)
            .max()
            .unwrap_or_default()
    }
}

/// Why a receipt promises nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum ReceiptError {
    #[error("the receipt is larger than the limit of {} bytes", Receipt::MAX_BYTES)]
    TooLarge,
    #[error("the receipt can't be read: {0}")]
    Malformed(#[from] BinaryError),
    #[error("the receipt is not for this descriptor")]
    OtherDescriptor,
    #[error("it has a stamp for period {0}, which is long before its batch")]
    EarlyStamp(Period),
    #[error("it has a stamp for period {0}, which is long after its batch")]
    LateStamp(Period),
    #[error("its batch is of period {0}, which is long before the descriptor was made")]
    EarlyBatch(Period),
    #[error("the receipt's stamps are not good: {0}")]
    Stamps(#[from] EndorsementError),
}
