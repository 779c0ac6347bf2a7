//! A newcomer's word on its sealing key, for a client that has only the key of its leaver.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Endorsement, Handover, Member, Network, Period, PublicKey, Purpose, Revoked,
    STALE_PERIODS, Signer, Statement, Trust, binary,
};

/// The hand-overs by which quorums gave a seat to an authority, and its signature on its sealing key.
///
/// Whoever has the network file can check it, so the path needs the keys of an approved member to make one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    /// From the first, up to the one that seated the signer.
    handovers: Vec<Handover>,
    period: Period,
    sealing_key: PublicKey,
    endorsement: Endorsement,
}

impl Introduction {
    /// Room for [`Handover::MAX_EPOCH`] hand-overs.
    pub const MAX_BYTES: usize = 3 << 19;

    /// Introduces `signer`, if one of a document's `handovers` gave it a URL for which the network file
    /// has a sealing key.
    pub fn new(
        network: &Network,
        handovers: &[Handover],
        signer: &Signer,
        sealing_key: PublicKey,
        period: Period,
    ) -> Option<Self> {
        let last = (handovers.iter()).rposition(|it| it.member.identity == signer.identity)?;
        network.sealing_key(&handovers[last].member.url)?;
        let statement = statement(network, period, &sealing_key);
        Some(Self {
            handovers: handovers[..=last].to_vec(),
            period,
            sealing_key,
            endorsement: signer.endorse(handovers[last].seat, &statement),
        })
    }

    /// Its one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        binary::seal(self)
    }

    /// Reads one without checking it.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        binary::open(bytes).ok()
    }

    /// The period in which it was made.
    pub fn period(&self) -> Period {
        self.period
    }

    /// Whether it was made about `now`. An older one could name a key that has since been stolen and replaced.
    pub fn is_recent(&self, now: Period) -> bool {
        self.period.0.abs_diff(now.0) <= STALE_PERIODS.into()
    }

    /// The authority and its sealing key, if all signatures are good and its hand-over has begun.
    ///
    /// Approvals don't show that a hand-over took place, or that its member is still there. So it must
    /// agree with those that the reader's newest document has `recorded`.
    pub fn verify(
        &self,
        network: &Arc<Network>,
        recorded: &[Handover],
    ) -> Option<(&Member, PublicKey)> {
        let seating = self.handovers.last()?;
        // A document comes out in the period before its own.
        let has_begun = seating.from.0 <= self.period.0.saturating_add(1);
        let agrees = (self.handovers.iter().zip(recorded)).all(|(a, b)| a.digest() == b.digest());
        let mut later = recorded.iter().skip(self.handovers.len());
        let has_left = later
            .any(|it| it.seat == seating.seat && it.member.identity != seating.member.identity);
        (has_begun && agrees && !has_left && seating.seat == self.endorsement.seat).then_some(())?;
        let trust = Trust::new(network.clone())
            .extended_as_recorded(&self.handovers)
            .ok()?;
        let signed = [(
            statement(network, self.period, &self.sealing_key),
            &self.endorsement,
        )];
        trust.check(seating.epoch, Revoked::Ignored, signed).ok()?;
        Some((&seating.member, self.sealing_key))
    }
}

fn statement(network: &Network, period: Period, sealing_key: &PublicKey) -> Statement {
    network.statement(Purpose::Introduction, period, Digest::of(&sealing_key.0))
}
