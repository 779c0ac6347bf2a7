//! A newcomer's word on its sealing key, for a client that has only the key of its leaver.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Endorsement, Handover, Member, Network, Period, PublicKey, Purpose, Revoked,
    STALE_PERIODS, Signer, Statement, Trust, binary,
};

/// The hand-overs by which quorums gave a seat to an authority, and its signature on its sealing key.
///
/// It proves itself to whoever has the network file, so the path can't use one to choose a client's key.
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

    /// The authority and its sealing key, if all signatures are good and it was made about `now`.
    ///
    /// An older one could name a key that has since been stolen and replaced.
    pub fn verify(&self, network: &Arc<Network>, now: Period) -> Option<(&Member, PublicKey)> {
        let seating = self.handovers.last()?;
        let is_recent = self.period.0.abs_diff(now.0) <= STALE_PERIODS.into();
        (is_recent && seating.seat == self.endorsement.seat).then_some(())?;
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
