//! TLS 1.3 in which each side proves that it holds an authority's certified signing key.
//!
//! In place of an X.509 chain a side presents a [`Credential`], and it signs the handshake under
//! [`Purpose::Link`], so that the signature serves no other purpose and no other network.

use std::sync::Arc;

use lanternway_format::{
    Digest, Network, Period, Purpose, Signature, Signer, Statement, Timestamp, binary,
};
use lanternway_net::Clock;
use lanternway_protocol::PeerVersion;
use rustls::{
    ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, NamedGroup, ServerConfig,
    SignatureAlgorithm, SignatureScheme,
    client::{
        ResolvesClientCert, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        ClientHello, ResolvesServerCert,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{self, CertifiedKey},
};
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{
    credential::{Credential, Refusal},
    roster::Roster,
};

/// A record is readable only when all of it has come, so one that fits a packet shows a slow link's progress.
const RECORD_BYTES: usize = 1350;

/// Both halves of TLS. They follow changes to the roster and the signing key.
pub fn endpoints(
    network: Arc<Network>,
    signer: watch::Receiver<Signer>,
    roster: watch::Receiver<Roster>,
    clock: Clock,
) -> (TlsConnector, TlsAcceptor) {
    let keys = Arc::new(Keys {
        clock,
        network,
        signer,
        roster,
    });
    #[allow(
        deprecated,
        reason = "ring lacks post-quantum secrecy, but peers exchange nothing secret"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    // A listener picks P-384 if that is offered. It is dear, and after a partition all lanes shake hands at once.
    let mut offered = (*provider).clone();
    (offered.kx_groups).retain(|it| it.name() == NamedGroup::X25519);
    let versions = [&rustls::version::TLS13];

    // A resumed session would skip the check for revocation.
    let mut client = ClientConfig::builder_with_provider(offered.into())
        .with_protocol_versions(&versions)
        .expect("ring has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(keys.clone())
        .with_client_cert_resolver(keys.clone());
    client.resumption = Resumption::disabled();
    client.alpn_protocols = PeerVersion::ALL.map(alpn).into();
    client.max_fragment_size = Some(RECORD_BYTES);

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&versions)
        .expect("ring has TLS 1.3")
        .with_client_cert_verifier(keys.clone())
        .with_cert_resolver(keys);
    server.send_tls13_tickets = 0;
    server.alpn_protocols = PeerVersion::ALL.map(alpn).into();

    (Arc::new(client).into(), Arc::new(server).into())
}

/// The newest version that both ends of a finished handshake know.
pub fn agreed_version(session: &CommonState) -> Option<PeerVersion> {
    let agreed = session.alpn_protocol()?;
    PeerVersion::ALL.into_iter().find(|it| alpn(*it) == agreed)
}

fn alpn(version: PeerVersion) -> Vec<u8> {
    format!("lanternway-peer/{}", version as u8).into()
}

#[derive(Debug)]
struct Keys {
    clock: Clock,
    network: Arc<Network>,
    signer: watch::Receiver<Signer>,
    roster: watch::Receiver<Roster>,
}

impl Keys {
    fn own(&self) -> Arc<CertifiedKey> {
        let signer = self.signer.borrow().clone();
        let credential = binary::seal(&Credential {
            identity: signer.identity,
            certificate: signer.certificate,
        });
        let key = OwnKey {
            network: self.network.clone(),
            signer,
        };
        Arc::new(CertifiedKey::new(vec![credential.into()], Arc::new(key)))
    }

    fn check_credential(&self, presented: &CertificateDer<'_>) -> Result<(), Refusal> {
        let credential = Credential::read(presented)?;
        self.roster.borrow().check(&credential)?;
        if !credential.certificate.is_from(&credential.identity) {
            return Err(Refusal::Uncertified);
        }
        // A key still signs for the period in which it expires.
        let until = Timestamp::from_secs(credential.certificate.until);
        // An authority that started far ahead needs its peers to confirm the corrected system clock.
        #[allow(clippy::disallowed_methods, reason = "both times are wanted")]
        let now = self.clock.now().min(lanternway_net::system_time());
        if now > until + self.network.schedule().length {
            return Err(Refusal::Expired);
        }
        Ok(())
    }

    fn check_signature(
        &self,
        transcript: &[u8],
        presented: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let key = Credential::read(presented)?.certificate.key;
        let signature = signed.signature().try_into().map(Signature);
        let statement = statement(&self.network, transcript);
        if signature.is_ok_and(|signature| key.verify(&statement, &signature)) {
            Ok(HandshakeSignatureValid::assertion())
        } else {
            Err(Refusal::Signature.into())
        }
    }
}

fn statement(network: &Network, transcript: &[u8]) -> Statement {
    network.statement(Purpose::Link, Period(0), Digest::of(transcript))
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            transcript: &[u8],
            presented: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self.check_signature(transcript, presented, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for Keys {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.check_credential(presented)?;
        Ok(ServerCertVerified::assertion())
    }

    handshake_signatures!();
}

impl ClientCertVerifier for Keys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.check_credential(presented)?;
        Ok(ClientCertVerified::assertion())
    }

    handshake_signatures!();
}

impl ResolvesClientCert for Keys {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.own())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ResolvesServerCert for Keys {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.own())
    }
}

#[derive(Clone, Debug)]
struct OwnKey {
    network: Arc<Network>,
    signer: Signer,
}

impl sign::SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn sign::Signer>> {
        let agreed = offered.contains(&SignatureScheme::ED25519);
        agreed.then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl sign::Signer for OwnKey {
    fn sign(&self, transcript: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let statement = statement(&self.network, transcript);
        Ok(self.signer.key.sign(&statement).0.into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}
