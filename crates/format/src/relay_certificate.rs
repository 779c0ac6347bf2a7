//! The certificate by which a relay's identity key stays offline.
//!
//! Whoever steals the signing key that it names must not be able to do anything that the identity key can't undo.
//! So that key retires nothing, and signs only a range of revisions. The highest revision wins, so one upload under
//! a later certificate shuts the thief out, and no document or authority has to remember a revocation.

use std::{ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Network, Period, Profile, PublicKey, Purpose, Role, Signature, Standing, Statement,
    Timestamp, binary,
};

/// An identity key's word that another key may sign its descriptors and answer its probes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayCertificate {
    /// The signing key.
    pub key: PublicKey,
    /// Higher is later. It sets the key's [`revisions`](Self::revisions).
    pub serial: u16,
    /// The first instant at which the key no longer counts.
    pub expires: Timestamp,
    /// The identity key's, on the [`statement`](Self::statement).
    pub signature: Signature,
}

impl RelayCertificate {
    /// How far ahead one may expire. An offline machine's clock may be years fast.
    pub const MAX_LIFE: Duration = Duration::from_secs(400 * 86_400);

    /// Certifies `key` with the identity key that `sign` holds.
    pub fn issue(
        network: &Network,
        key: PublicKey,
        serial: u16,
        expires: Timestamp,
        sign: impl FnOnce(&Statement) -> Signature,
    ) -> Self {
        let mut certificate = Self {
            key,
            serial,
            expires,
            signature: Signature([0; 64]),
        };
        certificate.signature = sign(&certificate.statement(network));
        certificate
    }

    /// What the identity key signs.
    pub fn statement(&self, network: &Network) -> Statement {
        let subject = Digest::of_value(&(self.key, self.serial, self.expires));
        network.statement(Purpose::RelayCertificate, Period(0), subject)
    }

    /// The revisions that no earlier certificate reaches, and this one does.
    pub fn revisions(&self) -> RangeInclusive<u32> {
        let first = u32::from(self.serial) << u16::BITS;
        first..=first + u32::from(u16::MAX)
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

    /// Checks that its key may say this.
    pub fn check_profile(&self, profile: &Profile) -> Result<(), RelayCertificateError> {
        // A spell as a cache would cost the relay its age.
        if profile.standing == Standing::Retired || profile.role != Role::Relay {
            return Err(RelayCertificateError::NeedsIdentity);
        }
        match profile.revision <= *self.revisions().end() {
            true => Ok(()),
            false => Err(RelayCertificateError::Superseded),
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
        "this network uses merge version {0}, which takes no signing keys; run the agent with the identity key until it moves on"
    )]
    NotTaken(u32),
}
