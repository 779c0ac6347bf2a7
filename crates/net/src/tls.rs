//! TLS to a mirror, over any [`Transport`](crate::Transport).

mod verifier;

use std::io;
use std::sync::{Arc, OnceLock};

use lanternway_format::Timestamp;
use rustls::CertificateError::ExpiredContext;
use rustls::ClientConfig;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject as _;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::time_provider::TimeProvider;
use tokio_rustls::TlsConnector;

use self::verifier::Verifier;
use crate::Stream;

/// The certificate authorities by which a mirror is recognised.
///
/// By default they are the system's, or those that `SSL_CERT_FILE` or `SSL_CERT_DIR` names, and are read when first needed.
/// A list is verified whoever sends it, so they only keep the path from reading and spoiling a download.
#[derive(Clone, Debug, Default)]
pub struct Roots(OnceLock<Arc<ClientConfig>>);

impl Roots {
    /// The certificates in this text, and no others.
    pub fn from_pem(pem: &[u8]) -> io::Result<Self> {
        let config = config(certificates_in(pem)?);
        let none = || io::Error::other("it has no certificate in PEM form");
        Ok(Self(config.ok_or_else(none)?.into()))
    }

    pub(crate) async fn secure(
        &self,
        stream: Box<dyn Stream>,
        host: &str,
        now: Timestamp,
    ) -> io::Result<Box<dyn Stream>> {
        let config = match self.0.get() {
            Some(config) => config,
            None => system_config().map(|config| self.0.get_or_init(|| config))?,
        };
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let mut config = ClientConfig::clone(config);
        config.time_provider = Arc::new(Moment(now));
        let secured = TlsConnector::from(Arc::new(config))
            .connect(name, stream)
            .await;
        Ok(Box::new(secured.map_err(explain)?))
    }
}

/// The client's time, which its program may have corrected where the system's is wrong.
#[derive(Debug)]
struct Moment(Timestamp);

impl TimeProvider for Moment {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(self.0.since(Timestamp(0))))
    }
}

fn certificates_in(pem: &[u8]) -> io::Result<Vec<CertificateDer<'static>>> {
    let pem = pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(pem);
    let certificates: Result<_, _> = CertificateDer::pem_slice_iter(pem).collect();
    certificates.map_err(io::Error::other)
}

/// A phone keeps its roots where only its own languages can read them, so Mozilla's are built in.
#[cfg(any(target_os = "android", target_os = "ios"))]
fn system_config() -> io::Result<Arc<ClientConfig>> {
    Ok(config(webpki_root_certs::TLS_SERVER_ROOT_CERTS.into()).expect("they are certificates"))
}

#[cfg(not(any(target_os = "android", target_os = "ios")))]
fn system_config() -> io::Result<Arc<ClientConfig>> {
    let mut found = rustls_native_certs::load_native_certs();
    // That passes over a certificate that follows a byte-order mark.
    let named = std::env::var_os("SSL_CERT_FILE").and_then(|path| std::fs::read(path).ok());
    (found.certs).extend(certificates_in(&named.unwrap_or_default()).unwrap_or_default());
    // Windows fetches most roots only when its own verifier needs them.
    #[cfg(windows)]
    if ["SSL_CERT_FILE", "SSL_CERT_DIR"].map(std::env::var_os) == [None, None] {
        (found.certs).extend_from_slice(webpki_root_certs::TLS_SERVER_ROOT_CERTS);
    }
    config(found.certs).ok_or_else(|| {
        let cause = found.errors.first().map(|it| format!(" ({it})"));
        io::Error::other(format!(
            "no root certificate was found{}; install the system's, or name a PEM file in SSL_CERT_FILE",
            cause.unwrap_or_default()
        ))
    })
}

/// `None` if no certificate can be read.
fn config(certificates: Vec<CertificateDer<'static>>) -> Option<Arc<ClientConfig>> {
    let verifier = Verifier::new(certificates, provider())?;
    let mut config = ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("the provider has suites for each")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    // A ticket would let the mirror link visits from different addresses or circuits.
    config.resumption = Resumption::disabled();
    config.alpn_protocols = vec![b"http/1.1".into()];
    Some(config.into())
}

#[allow(
    deprecated,
    reason = "ring lacks post-quantum secrecy, but the files are public, and their lengths tell them apart"
)]
fn provider() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

fn explain(error: io::Error) -> io::Error {
    let meaning = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(ExpiredContext { .. })) => {
            "its TLS certificate is refused as expired, so the mirror must renew it, unless this machine's clock is ahead"
        }
        Some(rustls::Error::InvalidCertificate(_)) => {
            "its TLS certificate is refused, so someone else may have answered"
        }
        Some(rustls::Error::InvalidMessage(_)) => "what answered doesn't speak TLS",
        _ => "the TLS handshake failed",
    };
    io::Error::new(error.kind(), format!("{meaning} ({error})"))
}
