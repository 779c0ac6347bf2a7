//! Whole handshakes, in each version of TLS, with servers that show true and false certificates.

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    date_time_ymd,
};
use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::TlsAcceptor;

use super::*;

const HOST: &str = "a.test";

type Holder = CertifiedIssuer<'static, KeyPair>;
type Edit = fn(&mut CertificateParams);

fn params(name: &str, edit: Edit) -> CertificateParams {
    let mut params = CertificateParams::new([name.into()]).unwrap();
    edit(&mut params);
    params
}

/// As `openssl req -x509` makes it.
fn root(name: &str, edit: Edit) -> Holder {
    let mut params = params(name, edit);
    be_an_authority(&mut params);
    Holder::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

fn signed(issuer: &Holder, name: &str, edit: Edit) -> Holder {
    Holder::signed_by(params(name, edit), KeyPair::generate().unwrap(), issuer).unwrap()
}

fn be_an_authority(params: &mut CertificateParams) {
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
}

/// `refusal` is a part of the error, if there must be one.
async fn check(trusted: &Holder, chain: &[&Holder], signer: &Holder, refusal: Option<&str>) {
    let roots = Roots::from_pem(trusted.pem().as_bytes()).unwrap();
    let key = PrivatePkcs8KeyDer::from(signer.key().serialize_der());
    let key = provider()
        .key_provider
        .load_private_key(key.into())
        .unwrap();
    let shown = CertifiedKey::new(chain.iter().map(|it| it.der().clone()).collect(), key);
    for version in rustls::ALL_VERSIONS {
        let server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[version])
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(shown.clone())));
        let (near, far) = tokio::io::duplex(1 << 16);
        let accept = TlsAcceptor::from(Arc::new(server)).accept(far);
        let (outcome, _) = tokio::join!(roots.secure(Box::new(near), HOST), accept);
        match (outcome.err().map(|it| it.to_string()), refusal) {
            (Some(error), Some(part)) => assert!(error.contains(part), "{version:?}: {error}"),
            (error, refusal) => assert_eq!(error.as_deref(), refusal, "{version:?}"),
        }
    }
}

#[tokio::test]
async fn a_root_that_is_shown_needs_its_name_and_dates_as_any_certificate_does() {
    let cases: [(_, Edit, _); 6] = [
        (HOST, |_| {}, None),
        ("b.test", |_| {}, Some("not valid for name")),
        ("127.0.0.1", |_| {}, Some("not valid for name")),
        (
            HOST,
            |it| it.subject_alt_names.clear(),
            Some("not valid for name"),
        ),
        (
            HOST,
            |it| it.not_after = date_time_ymd(2000, 1, 1),
            Some("expired"),
        ),
        (
            HOST,
            |it| it.not_before = date_time_ymd(3000, 1, 1),
            Some("not valid yet"),
        ),
    ];
    for (name, edit, refusal) in cases {
        let (own, issuer) = (root(name, edit), root(HOST, |_| {}));
        check(&own, &[&own], &own, refusal).await;
        let leaf = signed(&issuer, name, edit);
        check(&issuer, &[&leaf, &issuer], &leaf, refusal).await;
    }
}

#[tokio::test]
async fn a_copy_of_a_certificate_is_worth_nothing_without_its_key() {
    let [trusted, thief] = [(); 2].map(|()| root(HOST, |_| {}));
    for shown in [&trusted, &signed(&trusted, HOST, |_| {})] {
        check(&trusted, &[shown, &thief], &thief, Some("BadSignature")).await;
    }
}

#[tokio::test]
async fn no_other_certificate_gains_by_the_exception_for_roots() {
    let [trusted, lookalike] = [(); 2].map(|()| root(HOST, |_| {}));
    let (middle, leaf) = (
        signed(&trusted, HOST, be_an_authority),
        signed(&trusted, "b.test", |_| {}),
    );
    let for_clients: Edit = |it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    for chain in [
        [&lookalike, &trusted],
        [&middle, &trusted],
        [&signed(&lookalike, HOST, |_| {}), &lookalike],
        [&signed(&leaf, HOST, |_| {}), &leaf],
        [&signed(&trusted, HOST, for_clients), &trusted],
    ] {
        check(&trusted, &chain, chain[0], Some("certificate is refused")).await;
    }
    let below = signed(&middle, HOST, |_| {});
    check(&trusted, &[&below, &middle], &below, None).await;
}
