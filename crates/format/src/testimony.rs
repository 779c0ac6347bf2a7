//! An authority's signed word on which lists it holds just now.
//!
//! It is signed, so anyone may carry it, and it covers the asker's nonce, so nobody can replay it.

use serde::{Deserialize, Serialize};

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

#[derive(Serialize, Deserialize)]
struct Signed {
    testimony: Testimony,
    certificate: KeyCertificate,
    signature: Signature,
}

impl Testimony {
    /// No signed one is longer.
    pub const MAX_BYTES: usize = 512;

    /// The answer to the question with this nonce.
    pub fn sign(self, network: &Network, signer: &Signer, nonce: &Digest) -> Vec<u8> {
        binary::seal(&Signed {
            testimony: self,
            certificate: signer.certificate,
            signature: signer.key.sign(&self.statement(network, nonce)),
        })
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
        let Signed {
            testimony,
            certificate,
            signature,
        } = binary::open(bytes).ok()?;
        let endorsement = Endorsement {
            seat,
            certificate,
            signature,
        };
        let (network, epoch) = (trust.network(), trust.committee().epoch());
        let signed = [(testimony.statement(network, nonce), &endorsement)];
        trust.check(epoch, Revoked::ByNow, signed).ok()?;
        (!certificate.has_expired_by(network.schedule(), live_in)).then_some(testimony)
    }

    /// An authority picks its signing key by the round, so that is the period.
    fn statement(&self, network: &Network, nonce: &Digest) -> Statement {
        let round = (network.schedule()).round_at(Timestamp::from_secs(self.now_s));
        let subject = Digest::of_value(&(nonce, self));
        network.statement(Purpose::Testimony, round.max(Period(1)), subject)
    }
}
