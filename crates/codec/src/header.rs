//! All of a body but its entries, as changes to the base's.

use lanternway_format::{
    Body, Digest, DocumentId, Endorsement, Period, PositionWeights, Timestamp, UnverifiedDocument,
    binary,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    DecodeError,
    adaptive::{Bit, Number},
    coder::Coder,
};

/// The most parameters, versions, hand-overs, keys or voters.
const MAX_ITEMS: u64 = 4096;

/// The largest of them, a hand-over with 32 approvals and two long addresses, takes under 3,000.
const MAX_ITEM_BYTES: u64 = 4096;

/// Codes the header of `new`, which is for `period`, and returns it as a body with no entries.
pub(crate) fn code(
    coder: &mut impl Coder,
    old: &Body,
    period: Period,
    new: &Body,
) -> Result<Body, DecodeError> {
    let mut header = Header {
        coder,
        same: Bit::NEW,
        number: Number::NEW,
    };
    let periods = period.0.wrapping_sub(old.period.0);
    let length = old.valid_until.0.wrapping_sub(old.valid_after.0);
    let network = header.item(Some(&old.network), Some(&new.network))?;
    let valid_after = header.near(
        old.valid_after.0.wrapping_add(periods.wrapping_mul(length)),
        new.valid_after.0,
    );
    let valid_until = header.near(valid_after.wrapping_add(length), new.valid_until.0);
    Ok(Body {
        network,
        period,
        valid_after: Timestamp(valid_after),
        valid_until: Timestamp(valid_until),
        height: header.near(old.height.wrapping_add(periods), new.height),
        parent: header.parent(period, new.parent),
        merge_version: header.near(old.merge_version.into(), new.merge_version.into()) as u32,
        voters: header.list(old.voters.iter().copied(), new.voters.iter().copied())?,
        votes: Digest(header.coder.raw(&new.votes.0)),
        params: header.list(old.params.clone(), new.params.clone())?,
        recommended_versions: header.list(
            old.recommended_versions.clone(),
            new.recommended_versions.clone(),
        )?,
        position_weights: header.position_weights(old.position_weights, new.position_weights),
        handovers: header.list(old.handovers.clone(), new.handovers.clone())?,
        keys: header.list(old.keys.clone(), new.keys.clone())?,
        earlier_revocations: Vec::new(),
        next_handover: None,
        merge_plan: None,
        retired: Default::default(),
        entries: Vec::new(),
    })
}

/// Refuses a header that its own text would not give back, such as one with a line break in an address. Signatures
/// cover the text, so they would pass for fields that the authorities never signed.
pub(crate) fn check_spelling(header: &Body, signatures: &[Endorsement]) -> Result<(), DecodeError> {
    let written = UnverifiedDocument::new(header.clone(), signatures.to_vec());
    match UnverifiedDocument::parse(written.text()) {
        Ok(read) if **read.unverified_body() == *header => Ok(()),
        _ => Err(DecodeError::Invalid("header")),
    }
}

struct Header<'a, C> {
    coder: &'a mut C,
    same: Bit,
    number: Number,
}

impl<C: Coder> Header<'_, C> {
    fn near(&mut self, guess: u64, value: u64) -> u64 {
        self.number.code_near(self.coder, guess, value)
    }

    fn parent(&mut self, period: Period, parent: Option<DocumentId>) -> Option<DocumentId> {
        if !self.same.code(self.coder, parent.is_some()) {
            return None;
        }
        let (parent_period, digest) =
            parent.map_or_else(Default::default, |parent| (parent.period, parent.digest));
        let period = Period(self.near(period.0.wrapping_sub(1), parent_period.0));
        Some(DocumentId {
            period,
            digest: Digest(self.coder.raw(&digest.0)),
        })
    }

    fn position_weights(&mut self, old: PositionWeights, new: PositionWeights) -> PositionWeights {
        let mut share = |old: u16, new: u16| self.near(old.into(), new.into()) as u16;
        PositionWeights {
            guard_as_guard: share(old.guard_as_guard, new.guard_as_guard),
            exit_as_exit: share(old.exit_as_exit, new.exit_as_exit),
            both_as_guard: share(old.both_as_guard, new.both_as_guard),
            both_as_exit: share(old.both_as_exit, new.both_as_exit),
        }
    }

    fn list<T: Clone + PartialEq + Serialize + DeserializeOwned, List: FromIterator<T>>(
        &mut self,
        old: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
        new: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
    ) -> Result<List, DecodeError> {
        let (mut old, mut new) = (old.into_iter(), new.into_iter());
        let count = self.near(old.len() as u64, new.len() as u64);
        if count > MAX_ITEMS {
            return Err(DecodeError::Invalid("number of header lines"));
        }
        (0..count)
            .map(|_| self.item(old.next().as_ref(), new.next().as_ref()))
            .collect()
    }

    /// These change rarely, so one that does travels whole.
    fn item<T: Clone + PartialEq + Serialize + DeserializeOwned>(
        &mut self,
        old: Option<&T>,
        new: Option<&T>,
    ) -> Result<T, DecodeError> {
        if let Some(old) = old
            && self.same.code(self.coder, Some(old) == new)
        {
            return Ok(old.clone());
        }
        let mut bytes = new.map(binary::encode).unwrap_or_default();
        let length = self.number.code(self.coder, bytes.len() as u64);
        if length > MAX_ITEM_BYTES {
            return Err(DecodeError::Invalid("length of a header line"));
        }
        bytes.resize(length as usize, 0);
        for byte in &mut bytes {
            [*byte] = self.coder.raw(&[*byte]);
        }
        self.coder.check()?;
        binary::decode(&bytes).map_err(|_| DecodeError::Invalid("header line"))
    }
}
