//! What each end of a link presents, and why it may be refused.

use std::sync::Arc;

use lanternway_format::{KeyCertificate, PublicKey, binary};
use rustls::{CertificateError, CommonState, OtherError, pki_types::CertificateDer};
use serde::{Deserialize, Serialize};

/// Who is at the other end of a link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Credential {
    pub identity: PublicKey,
    pub certificate: KeyCertificate,
}

impl Credential {
    /// The credential that a finished handshake proved.
    pub fn of_peer(session: &CommonState) -> Self {
        let presented = session.peer_certificates().and_then(<[_]>::first);
        Self::read(presented.expect("both sides must authenticate")).expect("the handshake read it")
    }

    pub fn read(presented: &CertificateDer<'_>) -> Result<Self, Refusal> {
        binary::open(presented).map_err(|_| Refusal::Malformed)
    }
}

/// Why the other end is not accepted.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("it presented no authority's credential")]
    Malformed,
    #[error("identity {0} is not among this authority's peers")]
    Stranger(PublicKey),
    #[error("its signing key is not certified by its identity key")]
    Uncertified,
    #[error("its signing key, serial {0}, is revoked")]
    Revoked(u32),
    #[error("its signing key has expired, by this authority's clock")]
    Expired,
    #[error("it does not hold its signing key, or belongs to another network")]
    Signature,
}

impl From<Refusal> for rustls::Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            // TLS has alerts for these two, so their owner learns the cause.
            Refusal::Revoked(_) => CertificateError::Revoked.into(),
            Refusal::Expired => CertificateError::Expired.into(),
            _ => Self::Other(OtherError(Arc::new(refusal))),
        }
    }
}
