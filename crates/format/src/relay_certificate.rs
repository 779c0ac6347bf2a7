//! The certificate by which a relay's identity key stays offline.
//!
//! Whoever steals the signing key that it names must not be able to do anything that the identity key can't undo.
//! So that key retires nothing, and has a last revision. The highest revision wins, so one upload above that shuts
//! the thief out, and no document or authority has to remember a revocation.

use std::{ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Network, Period, PublicKey, Purpose, Signature, Statement, Timestamp, binary, revision,
};

/// An identity key's word that another key may sign its descriptors and answer its probes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayCertificate {
    /// The signing key.
    pub key: PublicKey,
    /// The highest revision that it may sign.
    pub last_revision: u32,
    /// The first instant at which the key no longer counts.
    pub expires: Timestamp,
    /// The identity key's, on the [`statement`](Self::statement).
    pub signature: Signature,
}

impl RelayCertificate {
    /// How far ahead one may expire. An offline machine's clock may be years fast.
    pub const MAX_LIFE: Duration = Duration::from_secs(400 * 86_400);

    /// The first merge version under which authorities take a signing key for a relay that isn't listed. Those of
    /// release 0.6 take none at all under the earlier ones.
    pub const MERGE_VERSION: u32 = 7;

    /// The revisions that belong to a key which is made `now`, and to no earlier one. The key may sign lower ones too.
    ///
    /// They lie beyond the time at which any earlier key expires, so `remembered`, which is the last revision of the
    /// latest key, matters only if that was made within 18 hours. They do so whatever the network's lead, since the
    /// offline machine knows neither of later voidings nor of undone ones.
    pub fn revisions_after(now: Timestamp, remembered: u32) -> RangeInclusive<u32> {
        let above = revision::at(now + revision::MAX_LEAD + Self::MAX_LIFE).max(remembered);
        above.saturating_add(1)..=above.saturating_add(1 << 16)
    }

    /// Certifies `key` with the identity key that `sign` holds.
    pub fn issue(
        network: &Network,
        key: PublicKey,
        last_revision: u32,
        expires: Timestamp,
        sign: impl FnOnce(&Statement) -> Signature,
    ) -> Self {
        let mut certificate = Self {
            key,
            last_revision,
            expires,
            signature: Signature([0; 64]),
        };
        certificate.signature = sign(&certificate.statement(network));
        certificate
    }

    /// What the identity key signs.
    pub fn statement(&self, network: &Network) -> Statement {
        let subject = Digest::of_value(&(self.key, self.last_revision, self.expires));
        network.statement(Purpose::RelayCertificate, Period(0), subject)
    }

    /// The signing key, if it speaks for this identity now.
    pub fn verify(
        &self,
        network: &Network,
        identity: &PublicKey,
        now: Timestamp,
    ) -> Result<PublicKey, RelayCertificateError> {
        if !identity.verify(&self.statement(network), &self.signature) {
            return Err(RelayCertificateError::Signature);
        }
        self.check_time(now).map(|()| self.key)
    }

    /// Checks that it counts at this time.
    pub fn check_time(&self, time: Timestamp) -> Result<(), RelayCertificateError> {
        match self.expires.since(time) {
            Duration::ZERO => Err(RelayCertificateError::Expired(self.expires)),
            left if left > Self::MAX_LIFE => Err(RelayCertificateError::TooLong(self.expires)),
            _ => Ok(()),
        }
    }

    /// Its binary form in hexadecimal, as an answer to a probe carries it.
    pub fn to_hex(&self) -> String {
        hex::encode(binary::encode(self))
    }

    /// Reads what [`to_hex`](Self::to_hex) wrote.
    pub fn from_hex(text: &[u8]) -> Option<Self> {
        binary::decode(&hex::decode(text).ok()?).ok()
    }
}

/// Why a signing key doesn't speak for a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum RelayCertificateError {
    #[error("the signing key's certificate is not signed by the relay's identity key")]
    Signature,
    #[error("the signing key expired at {0}; make a new one with `lanternway relay-keys renew`")]
    Expired(Timestamp),
    #[error(
        "the signing key expires at {0}, over 400 days from now; check the clock of the machine that made it"
    )]
    TooLong(Timestamp),
    #[error("only the identity key can retire a relay or make it a cache, and a signing key can't")]
    NeedsIdentity,
    #[error(
        "a later signing key has replaced this one, or its revisions are used up; make a new one with `lanternway relay-keys renew`"
    )]
    Superseded,
    #[error(
        "this network uses merge version {0}, which takes signing keys only for listed relays; run the agent with the identity key until it moves on"
    )]
    NotTaken(u32),
}
