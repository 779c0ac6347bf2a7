//! The key files of relay software that isn't ours. No error quotes a file.

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use ed25519_dalek::hazmat::{self, ExpandedSecretKey};
use ed25519_dalek::pkcs8::DecodePrivateKey as _;
use ed25519_dalek::pkcs8::spki::{Document, ObjectIdentifier, SubjectPublicKeyInfoRef};
use ed25519_dalek::{SigningKey, VerifyingKey};
use lanternway_announce::Identity;
use lanternway_files::config::{self, FileError};
use lanternway_format::{PublicKey, SecretKey, Signature, Statement};

const MAX_KEY_FILE_BYTES: u64 = 64 << 10;
const X25519: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.101.110");

/// Tor pads such a line with zeros to 32 bytes, and the key follows.
const TOR_IDENTITY: &[u8] = b"== ed25519v1-secret: type0 ==";
const TOR_ONION: &[u8] = b"== c25519v1: onion ==";
const TOR_HEADER_BYTES: usize = 32;

/// Reads an Ed25519 secret key: ours, PKCS#8, or Tor's `ed25519_master_id_secret_key`.
pub fn read_identity(path: &Path) -> Result<Arc<dyn Identity>, FileError> {
    let bytes = read(path)?;
    match config::read_key(path) {
        Ok(key) => Ok(Arc::new(key)),
        Err(error) if bytes.starts_with(b"format = ") => Err(error),
        Err(_) => parse_identity(&bytes).map_err(|cause| FileError::new(path, cause)),
    }
}

/// The part of [`read_identity`] that reads other programs' formats.
pub fn parse_identity(bytes: &[u8]) -> Result<Arc<dyn Identity>, &'static str> {
    if let Some(key) = tor_key(bytes, TOR_IDENTITY) {
        let secret = ExpandedSecretKey::from_bytes(key?);
        let public = VerifyingKey::from(&secret);
        return Ok(Arc::new(Expanded { secret, public }));
    }
    let text = String::from_utf8_lossy(bytes);
    let key = match pem_block(&text, "PRIVATE KEY") {
        Some(block) => SigningKey::from_pkcs8_pem(&block)
            .map_err(|_| "its PEM block is damaged, or not an Ed25519 key")?,
        None => SigningKey::from_pkcs8_der(bytes).map_err(|_| not_an_identity(&text))?,
    };
    Ok(Arc::new(SecretKey::from_seed(key.to_bytes())))
}

fn not_an_identity(text: &str) -> &'static str {
    let has = |words: &[&str]| words.iter().any(|word| text.contains(word));
    if has(&["ENCRYPTED", "== Boxed Ed25519 key"]) {
        "the key is encrypted, and the agent must sign with nobody there; give it a decrypted copy"
    } else if has(&["PUBLIC KEY", "== ed25519v1-public"]) {
        "this is a public key, and the agent needs the secret one"
    } else if has(&["RSA PRIVATE KEY"]) {
        "this is an RSA key; the identity is an Ed25519 key, Tor's ed25519_master_id_secret_key"
    } else if has(&["== ed25519v1-secret"]) {
        "this is Tor's signing key, which it replaces monthly; give ed25519_master_id_secret_key"
    } else {
        "not an Ed25519 secret key in PKCS#8, in Tor's format, or of Lanternway's format 1"
    }
}

/// Reads an X25519 public key: PEM, base64, hexadecimal, or from Tor's `secret_onion_key_ntor`.
pub fn read_onion_key(path: &Path) -> Result<PublicKey, FileError> {
    parse_onion_key(&read(path)?).map_err(|cause| FileError::new(path, cause))
}

/// [`read_onion_key`], from a file's content.
pub fn parse_onion_key(bytes: &[u8]) -> Result<PublicKey, &'static str> {
    let text = String::from_utf8_lossy(bytes);
    let key = if let Some(pair) = tor_key(bytes, TOR_ONION) {
        pair?.last_chunk().copied()
    } else if let Some(block) = pem_block(&text, "PUBLIC KEY") {
        Some(x25519_in(&block).ok_or("its PEM block is damaged, or not an X25519 key")?)
    } else if text.contains("PRIVATE KEY") || text.contains("secret") {
        return Err(
            "this is a secret key; give only the public half, as from `openssl pkey -pubout`",
        );
    } else {
        let word = text.trim_start_matches('\u{feff}').trim();
        let word = word.trim_start_matches("ntor-onion-key").trim_start();
        let base64 = word.trim_end_matches('=').parse().map(|PublicKey(key)| key);
        base64
            .ok()
            .or_else(|| hex::decode(word).ok()?.try_into().ok())
    };
    // A file that is being written may still be all zeros.
    key.filter(|key| *key != [0; 32]).map(PublicKey).ok_or(
        "not an X25519 public key in PEM, base64 or hexadecimal, nor Tor's secret_onion_key_ntor",
    )
}

fn read(path: &Path) -> Result<Vec<u8>, FileError> {
    config::read_bytes(path, MAX_KEY_FILE_BYTES).map_err(|mut error| {
        if File::open(path).is_err_and(|error| error.kind() == ErrorKind::PermissionDenied) {
            error.cause +=
                "; run the agent as the user who owns this key, since Tor undoes any other access";
        }
        error
    })
}

fn x25519_in(pem: &str) -> Option<[u8; 32]> {
    let (_, document) = Document::from_pem(pem).ok()?;
    let info: SubjectPublicKeyInfoRef<'_> = document.decode_msg().ok()?;
    let key = info.subject_public_key.as_bytes()?.try_into().ok();
    key.filter(|_| info.algorithm.oid == X25519)
}

/// The 64 bytes after a header of Tor's, if the file starts with it.
fn tor_key<'a>(bytes: &'a [u8], header: &[u8]) -> Option<Result<&'a [u8; 64], &'static str>> {
    let key = bytes
        .get(TOR_HEADER_BYTES..)
        .and_then(|key| key.try_into().ok());
    bytes
        .starts_with(header)
        .then(|| key.ok_or("it starts as a key file of Tor's, but hasn't 96 bytes"))
}

/// The block with this label, without the text around it and the spaces that pasting adds.
fn pem_block(text: &str, label: &str) -> Option<String> {
    let (begin, end) = (
        format!("-----BEGIN {label}-----"),
        format!("-----END {label}-----"),
    );
    let (body, _) = text.split_once(&begin)?.1.split_once(&end)?;
    let lines: Vec<_> = body.split_whitespace().collect();
    Some(format!("{begin}\n{}\n{end}\n", lines.join("\n")))
}

/// Tor stores the hash of a key's seed and not the seed, so this can't become a [`SecretKey`].
struct Expanded {
    secret: ExpandedSecretKey,
    public: VerifyingKey,
}

impl Identity for Expanded {
    fn public(&self) -> PublicKey {
        PublicKey(self.public.to_bytes())
    }

    fn sign(&self, statement: &Statement) -> Signature {
        let message = statement.to_bytes();
        Signature(hazmat::raw_sign::<sha2::Sha512>(&self.secret, &message, &self.public).to_bytes())
    }
}
