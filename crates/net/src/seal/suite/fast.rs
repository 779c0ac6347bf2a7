//! With AWS-LC, which picks its code by the processor. `small` says what each function is for.
//!
//! HPKE's key schedule is spelled out here. The libraries that offer it take a server's secret as
//! bytes, and so work out its public key again for every question. See
//! journal/speed/a-cache-that-does-more-with-one-core.md.

use aws_lc_rs::aead::{self, Aad, CHACHA20_POLY1305, LessSafeKey, UnboundKey};
use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};

use super::{FIXED_LENGTHS, Key, Nonce, Opener, QUESTION_LABEL, REPLY_LABEL, Sealer, Tag};

type Hkdf = hkdf::Hkdf<sha2::Sha256>;

/// What precedes each label in DHKEM(X25519, HKDF-SHA256): section 4.1 of RFC 9180.
const KEM: &[u8] = b"HPKE-v1KEM\x00\x20";
/// The same for that with HKDF-SHA256 and ChaCha20-Poly1305: section 5.1.
const SUITE: &[u8] = b"HPKE-v1HPKE\x00\x20\x00\x01\x00\x03";
const MODE_BASE: u8 = 0;

pub fn agree(server: &Key) -> Option<Sealer> {
    let client = Party::new(&crate::seal::random_bytes(), QUESTION_LABEL);
    let keys = client.sending_to(server, REPLY_LABEL)?;
    let ephemeral = client.public;
    Some(Box::new(move |&(mut ask)| {
        let tag = seal_record(&keys.key, keys.nonce, &mut ask);
        let question = [&ephemeral[..], &ask, &tag].concat();
        (question.try_into().expect(FIXED_LENGTHS), keys.exported)
    }))
}

pub fn opener(secret: &Key) -> Opener {
    let server = Party::new(secret, QUESTION_LABEL);
    Box::new(move |question| {
        let (ephemeral, sealed) = question.split_first_chunk()?;
        let (&(mut ask), tag) = sealed.split_first_chunk()?;
        let keys = server.receiving_from(ephemeral, REPLY_LABEL)?;
        let is_true = open_record(&keys.key, keys.nonce, tag.try_into().ok()?, &mut ask);
        is_true.then_some((ask, keys.exported))
    })
}

pub fn derive(salt: &[u8], exported: &Key) -> (Key, Nonce) {
    let (mut key, mut nonce) = (Key::default(), Nonce::default());
    let extracted = Hkdf::new(Some(salt), exported);
    extracted.expand(b"key", &mut key).expect(FIXED_LENGTHS);
    extracted.expand(b"nonce", &mut nonce).expect(FIXED_LENGTHS);
    (key, nonce)
}

pub fn seal_record(key: &Key, nonce: Nonce, record: &mut [u8]) -> Tag {
    let nonce = aead::Nonce::assume_unique_for_key(nonce);
    let tag = cipher(key).seal_in_place_separate_tag(nonce, Aad::empty(), record);
    Tag::try_from(tag.expect(FIXED_LENGTHS).as_ref()).expect(FIXED_LENGTHS)
}

#[must_use]
pub fn open_record(key: &Key, nonce: Nonce, tag: Tag, record: &mut [u8]) -> bool {
    let nonce = aead::Nonce::assume_unique_for_key(nonce);
    (cipher(key).open_in_place_separate_tag(nonce, Aad::empty(), &tag, record)).is_ok()
}

fn cipher(key: &Key) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect(FIXED_LENGTHS))
}

/// One end of HPKE's base mode, with all that doesn't depend on the other end.
struct Party {
    secret: PrivateKey,
    public: Key,
    /// The RFC's `key_schedule_context`.
    context: Vec<u8>,
}

/// What both ends arrive at: the key and nonce of the one message, and an exported secret.
struct Keys {
    key: Key,
    nonce: Nonce,
    exported: Key,
}

impl Party {
    fn new(secret: &Key, info: &[u8]) -> Self {
        let secret = PrivateKey::from_private_key(&X25519, secret).expect(FIXED_LENGTHS);
        let public = secret.compute_public_key().expect(FIXED_LENGTHS);
        let hash = |label: &[u8], of| Hkdf::extract(None, &[SUITE, label, of].concat()).0;
        let (psk_id_hash, info_hash) = (hash(b"psk_id_hash", &[]), hash(b"info_hash", info));
        Self {
            secret,
            public: public.as_ref().try_into().expect(FIXED_LENGTHS),
            context: [&[MODE_BASE], &psk_id_hash[..], &info_hash[..]].concat(),
        }
    }

    fn sending_to(&self, server: &Key, export_label: &[u8]) -> Option<Keys> {
        let shared = self.shared_secret(server, [self.public, *server])?;
        Some(self.key_schedule(&shared, export_label))
    }

    fn receiving_from(&self, ephemeral: &Key, export_label: &[u8]) -> Option<Keys> {
        let shared = self.shared_secret(ephemeral, [*ephemeral, self.public])?;
        Some(self.key_schedule(&shared, export_label))
    }

    /// `None` if the agreement gives all zeros, which the library refuses.
    fn shared_secret(&self, other: &Key, kem_context: [Key; 2]) -> Option<Key> {
        let other = UnparsedPublicKey::new(&X25519, other);
        let extract = |agreed: &[u8]| Ok(Hkdf::new(None, &[KEM, b"eae_prk", agreed].concat()));
        let extracted = agreement::agree(&self.secret, other, (), extract).ok()?;
        let context = kem_context.as_flattened();
        Some(expand(&extracted, KEM, b"shared_secret", context))
    }

    fn key_schedule(&self, shared: &Key, export_label: &[u8]) -> Keys {
        let secret = Hkdf::new(Some(shared), &[SUITE, b"secret"].concat());
        let exporter: Key = expand(&secret, SUITE, b"exp", &self.context);
        let exporter = Hkdf::from_prk(&exporter).expect(FIXED_LENGTHS);
        Keys {
            key: expand(&secret, SUITE, b"key", &self.context),
            nonce: expand(&secret, SUITE, b"base_nonce", &self.context),
            exported: expand(&exporter, SUITE, b"sec", export_label),
        }
    }
}

/// The RFC's `LabeledExpand`.
fn expand<const N: usize>(from: &Hkdf, prefix: &[u8], label: &[u8], info: &[u8]) -> [u8; N] {
    let (mut out, length) = ([0; N], (N as u16).to_be_bytes());
    (from.expand_multi_info(&[&length, prefix, label, info], &mut out)).expect(FIXED_LENGTHS);
    out
}

#[cfg(test)]
#[test]
fn both_ends_reach_the_keys_of_appendix_a_2_1_of_rfc_9180() {
    let party = |secret| {
        let secret = hex::decode(secret).unwrap().try_into().unwrap();
        Party::new(&secret, b"Ode on a Grecian Urn")
    };
    let client = party("f4ec9b33b792c372c1d2c2063507b684ef925b8c75a42dbcbf57d63ccd381600");
    let server = party("8057991eef8f1f1af18f4a9491d16a1ce333f695d4db8e38da75975c4478e0fb");
    for keys in [
        client.sending_to(&server.public, b"TestContext").unwrap(),
        (server.receiving_from(&client.public, b"TestContext")).unwrap(),
    ] {
        assert_eq!(
            [&keys.key[..], &keys.nonce, &keys.exported].map(hex::encode),
            [
                "ad2744de8e17f4ebba575b3f5f5a8fa1f69c2a07f6e7500bc60ca6e3e3ec1c91",
                "5c4d98150661b848853b547f",
                "5acb09211139c43b3090489a9da433e8a30ee7188ba8b0a9a1ccf0c229283e53",
            ]
        );
    }
    assert!(server.receiving_from(&[0; 32], b"TestContext").is_none());
}
