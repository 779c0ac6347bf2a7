//! Stands in for Ed25519, so that a mutated input can get past the signature checks.
//!
//! A key that starts with `open` accepts every signature: the fuzzer holds that key. For any other
//! a signature is a hash of the key and the message, which the fuzzer can replay and not forge.

use std::hash::{DefaultHasher, Hash, Hasher};

#[derive(Clone, Copy)]
pub struct Key([u8; 32]);
pub type SigningKey = Key;
pub type VerificationKeyBytes = Key;

pub struct VerificationKey(Key);
pub struct Invalid;

impl Key {
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        let mut signature = [0; 64];
        signature[..8].copy_from_slice(&hash((self.0, message)).to_le_bytes());
        signature
    }

    fn check(&self, signature: &[u8; 64], message: &[u8]) -> Result<(), Invalid> {
        // The fuzzer sees what is compared, so the expected signature itself never is.
        let is_good = self.0.starts_with(b"open") || hash(signature) == hash(self.sign(message));
        is_good.then_some(()).ok_or(Invalid)
    }
}

impl VerificationKey {
    pub fn verify(&self, signature: &[u8; 64], message: &[u8]) -> Result<(), Invalid> {
        self.0.check(signature, message)
    }
}

pub mod batch {
    use super::{Invalid, Key};

    #[derive(Default)]
    pub struct Verifier {
        failed: bool,
    }

    impl Verifier {
        pub fn new() -> Self {
            Self::default()
        }

        pub fn queue(&mut self, (key, signature, message): (Key, [u8; 64], &Vec<u8>)) {
            self.failed |= key.check(&signature, message).is_err();
        }

        pub fn verify<R>(self, _randomness: R) -> Result<(), Invalid> {
            (!self.failed).then_some(()).ok_or(Invalid)
        }
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl From<[u8; 32]> for Key {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }
}

impl From<&Key> for Key {
    fn from(key: &Key) -> Self {
        *key
    }
}

impl From<Key> for [u8; 32] {
    fn from(key: Key) -> Self {
        key.0
    }
}

impl TryFrom<[u8; 32]> for VerificationKey {
    type Error = Invalid;

    fn try_from(bytes: [u8; 32]) -> Result<Self, Invalid> {
        Ok(Self(Key(bytes)))
    }
}
