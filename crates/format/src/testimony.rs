//! An authority's signed word on which lists it holds just now.
//!
//! It is signed, so anyone may carry it, and it covers the asker's nonce, so nobody can replay it.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Digest, DocumentId, Endorsement, KeyCertificate, Network, Period, Purpose, Revoked, Seat,
    Signature, Signer, Statement, Timestamp, Trust, binary,
};

/// What an authority says that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// Its clock, in seconds since 1970.
    pub now_s: u64,
    /// Its list of the latest period.
    pub newest: Option<DocumentId>,
    /// The latest of those whose periods have begun.
    pub in_use: Option<DocumentId>,
}

impl Said for Testimony {
    const PURPOSE: Purpose = Purpose::Testimony;

    fn clock(&self) -> Timestamp {
        Timestamp::from_secs(self.now_s)
    }
}

impl Testimony {
    /// No signed one is longer, nor is a [`ToldTime`](crate::ToldTime).
    pub const MAX_BYTES: usize = 512;

    /// The answer to the question with this nonce.
    pub fn sign(self, network: &Network, signer: &Signer, nonce: &Digest) -> Vec<u8> {
        Signed::seal(self, network, signer, nonce)
    }

    /// Reads an answer, if the member in this seat signed it for this nonce.
    ///
    /// Its key may be neither revoked nor expired by the period `live_in`. The signer picks the clock, and
    /// could otherwise pick a time at which a key that it has found was still good.
    pub fn verify(
        bytes: &[u8],
        trust: &Trust,
        seat: Seat,
        nonce: &Digest,
        live_in: Period,
    ) -> Option<Self> {
        Signed::open(bytes, trust, seat, nonce, live_in)
    }
}

/// What an authority says in answer to a nonce.
pub(crate) trait Said: Serialize + DeserializeOwned {
    const PURPOSE: Purpose;

    fn clock(&self) -> Timestamp;

    /// An authority picks its signing key by the round, so that is the period.
    fn statement(&self, network: &Network, nonce: &Digest) -> Statement {
        let round = network.schedule().round_at(self.clock());
        let subject = Digest::of_value(&(nonce, self));
        network.statement(Self::PURPOSE, round.max(Period(1)), subject)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Signed<T> {
    pub said: T,
    certificate: KeyCertificate,
    signature: Signature,
}

impl<T: Said> Signed<T> {
    pub fn seal(said: T, network: &Network, signer: &Signer, nonce: &Digest) -> Vec<u8> {
        binary::seal(&Self {
            signature: signer.key.sign(&said.statement(network, nonce)),
            certificate: signer.certificate,
            said,
        })
    }

    pub fn open(
        bytes: &[u8],
        trust: &Trust,
        seat: Seat,
        nonce: &Digest,
        live_in: Period,
    ) -> Option<T> {
        let Self {
            said,
            certificate,
            signature,
        } = binary::open(bytes).ok()?;
        let endorsement = Endorsement {
            seat,
            certificate,
            signature,
        };
        let (network, epoch) = (trust.network(), trust.committee().epoch());
        let signed = [(said.statement(network, nonce), &endorsement)];
        trust.check(epoch, Revoked::ByNow, signed).ok()?;
        (!certificate.has_expired_by(network.schedule(), live_in)).then_some(said)
    }
}
