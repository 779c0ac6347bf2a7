//! Key files as Tor 0.4.9 and OpenSSL 3 wrote them, with the public keys that those print. The
//! keys guard nothing.

use std::path::{Path, PathBuf};

use lanternway_format::{Digest, Period, Purpose, Statement};
use lanternway_relay::keys::{parse_identity, parse_onion_key, read_identity, read_onion_key};

const TOR_IDENTITY: &str = "20E3BByUTJY0ftcP5IVFwbyVVry47CP7Mkhjab7fyjM";
const TOR_ONION: &str = "OtNBvm84OF+UEtc2W7+rKmEVxN6dIkLu+o5v+aD3jhI";
const PEM_IDENTITY: &str = "1AS/VJ7j2z0YIMkQvpEvrWepCnWgHsgVOFZFjz3X77M";
const PEM_ONION: &str = "JVDArjREs/OouTvf/VGbTW+53zC8rXJ0Y8suAwvipmU";

fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures")
        .join(name)
}

fn as_pasted(name: &str) -> [String; 4] {
    let text = std::fs::read_to_string(fixture(name)).unwrap();
    [
        format!("\u{feff}{}", text.replace('\n', "\r\n")),
        format!("my relay's key\n\n{text}\n\n"),
        text.replace('\n', "  \n    "),
        text.trim_end().into(),
    ]
}

#[test]
fn an_existing_identity_keeps_its_public_key_and_signs() {
    let statement = Statement {
        purpose: Purpose::Probe,
        network: Digest([1; 32]),
        period: Period(0),
        subject: Digest([2; 32]),
    };
    for (name, public) in [
        ("ed25519_master_id_secret_key", TOR_IDENTITY),
        ("identity.pem", PEM_IDENTITY),
    ] {
        let key = read_identity(&fixture(name)).unwrap();
        assert_eq!(key.public().to_string(), public);
        assert!(key.public().verify(&statement, &key.sign(&statement)));
    }
    for text in as_pasted("identity.pem") {
        assert_eq!(
            parse_identity(text.as_bytes())
                .unwrap()
                .public()
                .to_string(),
            PEM_IDENTITY
        );
    }
}

#[test]
fn an_onion_key_reads_alike_in_each_spelling() {
    let key = read_onion_key(&fixture("onion.pub.pem")).unwrap();
    assert_eq!(key.to_string(), PEM_ONION);
    let words = [
        format!("{key}=\r\n"),
        format!("ntor-onion-key {key}\n"),
        hex::encode_upper(key.0),
    ];
    for text in words.into_iter().chain(as_pasted("onion.pub.pem")) {
        assert_eq!(parse_onion_key(text.as_bytes()), Ok(key), "{text}");
    }
    assert_eq!(
        read_onion_key(&fixture("secret_onion_key_ntor"))
            .unwrap()
            .to_string(),
        TOR_ONION
    );
}

#[test]
fn the_wrong_file_is_named_for_what_it_is() {
    for (name, cause) in [
        ("ed25519_master_id_public_key", "is a public key"),
        ("ed25519_signing_secret_key", "Tor's signing key"),
        ("onion.pem", "not an Ed25519 key"),
        ("secret_onion_key_ntor", "not an Ed25519 secret key"),
    ] {
        let error = read_identity(&fixture(name)).err().unwrap();
        assert!(error.cause.contains(cause), "{error}");
    }
    let tor = std::fs::read(fixture("ed25519_master_id_secret_key")).unwrap();
    assert!(
        parse_identity(&tor[..95])
            .err()
            .unwrap()
            .contains("96 bytes")
    );
    let encrypted = b"-----BEGIN ENCRYPTED PRIVATE KEY-----\n";
    assert!(
        parse_identity(encrypted)
            .err()
            .unwrap()
            .contains("encrypted")
    );
    // Announcing a secret would publish it.
    for name in ["onion.pem", "identity.pem", "ed25519_master_id_secret_key"] {
        assert!(
            read_onion_key(&fixture(name))
                .unwrap_err()
                .cause
                .contains("is a secret key")
        );
    }
    for bytes in [&b""[..], &[7; 32], &[b'0'; 64]] {
        assert!(parse_onion_key(bytes).is_err());
    }
}

#[test]
fn a_damaged_identity_of_our_own_is_called_damaged() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let secret = "07".repeat(32);
    let text = format!("format = 1\nsecret = '{secret}'\nchecksum = '00000000'\n");
    std::fs::write(&file, text).unwrap();
    let cause = read_identity(file.path()).err().unwrap().cause;
    assert!(cause.starts_with("it is damaged"), "{cause}");
}
