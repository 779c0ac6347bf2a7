//! The usual check of a server's certificate, which also takes one that is itself a root.
//!
//! `openssl req -x509` marks a self-signed certificate as an authority's. Rustls refuses that from a server, even if the
//! user has named it as a root, while OpenSSL and Go take it.
//!
//! It also takes one that isn't valid *yet*. A client's clock may be far behind, and only a list can show that. Such a
//! certificate proves what it will prove later, and a slow clock lets expired ones pass in any case.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

#[derive(Debug)]
pub(super) struct Verifier {
    usual: Arc<WebPkiServerVerifier>,
    roots: Vec<CertificateDer<'static>>,
}

impl Verifier {
    /// `None` if no root can be read.
    pub fn new(roots: Vec<CertificateDer<'static>>, provider: Arc<CryptoProvider>) -> Option<Self> {
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(roots.iter().cloned());
        let usual = WebPkiServerVerifier::builder_with_provider(store.into(), provider);
        let usual = usual.build().ok()?;
        Some(Self { usual, roots })
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.usual.verify_server_cert(own, chain, name, ocsp, now) {
            // Each step passes the start of one certificate, so this ends.
            Err(Error::InvalidCertificate(CertificateError::NotValidYetContext {
                not_before,
                ..
            })) if not_before > now => self.verify_server_cert(own, chain, name, ocsp, not_before),
            // Its dates have been checked by then.
            Err(Error::InvalidCertificate(CertificateError::Other(cause)))
                if cause.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) =>
            {
                if !self.roots.contains(own) {
                    return Err(CertificateError::UnknownIssuer.into());
                }
                verify_server_name(&own.try_into()?, name).map(|()| ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, own, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, own, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustls::pki_types::pem::PemObject as _;

    use super::*;

    /// For `a.test`, on 2027-01-08 and the 30 days after.
    const SELF_SIGNED: &str = "\
-----BEGIN CERTIFICATE-----
MIIBPzCB8qADAgECAhQUxHA1hNXAdhT5mWHGxtsDPZB21jAFBgMrZXAwDDEKMAgG
A1UEAwwBYTAeFw0yNzAxMDgxNTM4MTBaFw0yNzAyMDcxNTM4MTBaMAwxCjAIBgNV
BAMMAWEwKjAFBgMrZXADIQC4kFIX+PLnd4YpmHvdyF4VjBZsxIYyznHMJUHly7ux
N6NmMGQwHQYDVR0OBBYEFFsGQJjNqU5BQODtI3faveS+L9x7MB8GA1UdIwQYMBaA
FFsGQJjNqU5BQODtI3faveS+L9x7MA8GA1UdEwEB/wQFMAMBAf8wEQYDVR0RBAow
CIIGYS50ZXN0MAUGAytlcANBAGjhJVTNrfRxJ/BN/DHw4hMLMLIjfuGB6icY5Xwz
KzWIqTicMZXmrTaQSVIVI5jO9Tc64PiKccWcEGSwss/w9Qs=
-----END CERTIFICATE-----
";

    #[test]
    fn a_root_that_a_server_shows_as_its_own_may_be_early_but_not_expired() {
        let root = CertificateDer::from_pem_slice(SELF_SIGNED.as_bytes()).unwrap();
        let verifier = Verifier::new(vec![root.clone()], crate::tls::provider()).unwrap();
        let is_taken_at = |seconds| {
            let now = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
            let name = "a.test".try_into().unwrap();
            (verifier.verify_server_cert(&root, &[], &name, &[], now)).is_ok()
        };
        let times = [1_790_000_000, 1_800_000_000, 1_810_000_000];
        assert_eq!(times.map(is_taken_at), [true, true, false]);
        let (other, early) = ("b.test".try_into().unwrap(), Duration::ZERO);
        let early = UnixTime::since_unix_epoch(early);
        assert!((verifier.verify_server_cert(&root, &[], &other, &[], early)).is_err());
    }
}
