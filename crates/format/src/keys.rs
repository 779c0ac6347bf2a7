//! Digests, Ed25519 keys, and the one shape that every signed message has.
//!
//! Ed25519 libraries disagree on signatures that only a dishonest signer makes. Whatever an
//! authority signs is held to a rule that a stock library can follow: see [`PublicKey::verify`].

use std::{cmp::Ordering, fmt, str::FromStr};

use base64_simd::STANDARD_NO_PAD as BASE64;
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use getrandom::{
    SysRng,
    rand_core::{Rng as _, UnwrapErr},
};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer, de::Error as _, ser::SerializeTuple as _,
};
use sha2::{Digest as _, Sha256};

use crate::{FieldError, Period, binary, work::Work};

/// What a key signs: the line `lanternway PURPOSE v1`, the network's identity, the period as
/// eight big-endian bytes, and a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Statement {
    /// Keeps a signature made for one use from serving another.
    pub purpose: Purpose,
    /// [`Network::id`](crate::Network::id).
    pub network: Digest,
    /// Zero for statements that belong to no period.
    pub period: Period,
    /// The digest of what is stated.
    pub subject: Digest,
}

impl Statement {
    /// The exact bytes that are signed.
    pub fn to_bytes(&self) -> Vec<u8> {
        [
            b"lanternway ",
            self.purpose.label().as_bytes(),
            b" v1\n",
            &self.network.0,
            &self.period.0.to_be_bytes(),
            &self.subject.0,
        ]
        .concat()
    }
}

/// Every use of a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Purpose {
    /// An authority signs a document's body.
    Document,
    /// An identity key certifies a signing key.
    KeyCertificate,
    /// An identity key approves a hand-over.
    Handover,
    /// An authority leaves the committee that a hand-over ends.
    Release,
    /// A relay or cache describes itself.
    Descriptor,
    /// A family key admits a relay.
    Family,
    /// A relay or cache answers a probe.
    Probe,
    /// An authority accepts descriptors of a batch.
    Acceptance,
    /// An authority holds a certified batch.
    Stamp,
    /// An authority votes.
    Vote,
    /// A leader proposes a document.
    Proposal,
    /// An authority has checked a proposal.
    Prepare,
    /// An authority has seen a quorum prepare.
    Commit,
    /// An authority asks for another leader.
    ViewChange,
    /// An authority ties a peer connection to its signing key.
    Link,
    /// An identity key approves a change of the merge's version.
    MergeOrder,
    /// An identity key ranks a hand-over above those that it approved before.
    HandoverRank,
    /// An authority knows that no other hand-over can take this one's place.
    Confirmation,
    /// An authority has made a proposal's merge itself.
    Vouch,
    /// A host takes an authority's seat over from any other host.
    Tenure,
    /// An authority that came by a hand-over names its sealing key.
    Introduction,
    /// An authority tells an agent which lists it holds.
    Testimony,
    /// An authority says that it held a certificate while its keys still proved it.
    Renewal,
    /// An authority tells the time.
    Time,
    /// A relay's identity key certifies a signing key.
    RelayCertificate,
    /// An authority shows a cache that a probe or a test download is its own.
    Pass,
}

impl Purpose {
    /// The word in the signed bytes.
    pub fn label(self) -> &'static str {
        match self {
            Self::Document => "document",
            Self::KeyCertificate => "key-certificate",
            Self::Handover => "handover",
            Self::Release => "release",
            Self::Descriptor => "descriptor",
            Self::Family => "family",
            Self::Probe => "probe",
            Self::Acceptance => "acceptance",
            Self::Stamp => "stamp",
            Self::Vote => "vote",
            Self::Proposal => "proposal",
            Self::Prepare => "prepare",
            Self::Commit => "commit",
            Self::ViewChange => "view-change",
            Self::Link => "link",
            Self::MergeOrder => "merge-order",
            Self::HandoverRank => "handover-rank",
            Self::Confirmation => "confirmation",
            Self::Vouch => "vouch",
            Self::Tenure => "tenure",
            Self::Introduction => "introduction",
            Self::Testimony => "testimony",
            Self::Renewal => "renewal",
            Self::Time => "time",
            Self::RelayCertificate => "relay-certificate",
            Self::Pass => "pass",
        }
    }
}

/// An Ed25519 secret key. Its `Debug` form shows only the public half.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// A new key from the operating system's randomness.
    pub fn generate() -> Self {
        let mut seed = [0; 32];
        UnwrapErr(SysRng).fill_bytes(&mut seed);
        Self::from_seed(seed)
    }

    /// The key with this RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    /// The secret itself, for storage.
    pub fn expose_seed(&self) -> [u8; 32] {
        self.0.into()
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.0).into())
    }

    /// Signs a statement.
    pub fn sign(&self, statement: &Statement) -> Signature {
        Work::Signing.count(1);
        Signature(self.0.sign(&statement.to_bytes()).into())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(for {})", self.public())
    }
}

/// A 32-byte public key, spelled in unpadded base64.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    /// The name that documents give this key.
    #[inline]
    pub fn id(&self) -> Fingerprint {
        Fingerprint(*self.0.first_chunk().expect("a key is longer than its id"))
    }

    /// Whether it is one of the few points for which anybody can sign by ZIP 215, with no secret.
    pub(crate) fn has_small_order(&self) -> bool {
        ed25519_dalek::VerifyingKey::from_bytes(&self.0).is_ok_and(|key| key.is_weak())
    }

    /// Whether this key signed the statement: by the equation without the cofactor, with neither
    /// the key nor the signature's point of small order. Under a looser rule, one liar could sign a
    /// document that this code takes and other verifiers refuse.
    #[must_use]
    #[allow(unexpected_cfgs, reason = "cargo-fuzz sets `fuzzing`")]
    pub fn verify(&self, statement: &Statement, signature: &Signature) -> bool {
        Work::Check.count(1);
        if cfg!(fuzzing) {
            // Only that library has a stand-in.
            return verify_all_by_zip_215(&[(*self, *statement, *signature)]);
        }
        ed25519_dalek::VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(&statement.to_bytes(), &signature.0.into()))
            .is_ok()
    }
}

/// The first 16 bytes of a key, spelled in unpadded base64. Keys and fingerprints sort alike.
///
/// To sign under another's fingerprint takes about 2^128 tries. A key's own maker can easily make a
/// second with its fingerprint (the negated key), so whatever counts relays must count fingerprints.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Fingerprint(pub [u8; 16]);

/// Whether every signature is good by ZIP 215, the one rule under which a batch gets the verdicts
/// that its signatures get alone. Several cost about half as much each as one.
///
/// It is the rule of descriptors, which only authorities check, and of documents of format 1.
#[must_use]
pub(crate) fn verify_all_by_zip_215(items: &[(PublicKey, Statement, Signature)]) -> bool {
    match items.len() {
        1 => Work::Check.count(1),
        many => Work::BatchedCheck.count(many),
    }
    if let [(key, statement, signature)] = items {
        return VerificationKey::try_from(key.0)
            .and_then(|key| key.verify(&signature.0.into(), &statement.to_bytes()))
            .is_ok();
    }
    let mut verifier = batch::Verifier::new();
    for (key, statement, signature) in items {
        let key = VerificationKeyBytes::from(key.0);
        verifier.queue((key, signature.0.into(), &statement.to_bytes()));
    }
    verifier.verify(UnwrapErr(SysRng)).is_ok()
}

/// Whether each signature is good by the rule of ZIP 215. If all are, that takes less than half the
/// time of checking them one by one.
pub fn verify_each_by_zip_215(items: &[(PublicKey, Statement, Signature)]) -> Vec<bool> {
    let are_all_good = items.is_empty() || verify_all_by_zip_215(items);
    let is_good = |item| are_all_good || verify_all_by_zip_215(std::slice::from_ref(item));
    items.iter().map(is_good).collect()
}

/// An Ed25519 signature, spelled in unpadded base64.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Signature(pub [u8; 64]);

/// A SHA-256 digest, spelled in hexadecimal.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// The digest of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Work::HashedByte.count(bytes.len());
        Self(Sha256::digest(bytes).into())
    }

    /// The digest of a value's [`binary`] form.
    pub fn of_value(value: &impl Serialize) -> Self {
        Self::of(&binary::encode(value))
    }
}

/// A SHA-256 digest, spelled in unpadded base64. Deltas carry a line that release 0.4 has no model for as text,
/// and this is 21 bytes shorter there than a [`Digest`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Hash256(pub [u8; 32]);

impl Hash256 {
    /// The hash of these pieces, joined.
    #[inline]
    pub fn of_pieces<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut hasher = Sha256::new();
        for piece in pieces {
            Work::HashedByte.count(piece.len());
            hasher.update(piece);
        }
        Self(hasher.finalize().into())
    }
}

/// The order of the bytes, without a call to `memcmp` for each comparison.
macro_rules! ordered {
    ($($type:ident),*) => {$(
        impl Ord for $type {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                for (own, other) in self.0.as_chunks().0.iter().zip(other.0.as_chunks().0) {
                    if own != other {
                        return u128::from_be_bytes(*own).cmp(&u128::from_be_bytes(*other));
                    }
                }
                Ordering::Equal
            }
        }

        impl PartialOrd for $type {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }
    )*};
}

ordered!(PublicKey, Fingerprint, Digest);

/// Text in files and JSON, raw bytes in binary forms.
macro_rules! spelled {
    ($type:ident, $what:literal, $encode:expr, $decode:expr) => {
        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&$encode(self.0))
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $type {
            type Err = FieldError;

            fn from_str(text: &str) -> Result<Self, FieldError> {
                $decode(text)
                    .ok()
                    .and_then(|bytes| bytes.try_into().ok())
                    .map(Self)
                    .ok_or_else(|| FieldError::new($what, text))
            }
        }

        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    let mut bytes = serializer.serialize_tuple(self.0.len())?;
                    self.0
                        .iter()
                        .try_for_each(|byte| bytes.serialize_element(byte))?;
                    bytes.end()
                }
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    let text = String::deserialize(deserializer)?;
                    text.parse().map_err(D::Error::custom)
                } else {
                    // Serde reads no array of more than 32 items.
                    let rows = <[[u8; 16]; size_of::<$type>() / 16]>::deserialize(deserializer)?;
                    Ok(Self(std::array::from_fn(|at| rows.as_flattened()[at])))
                }
            }
        }
    };
}

spelled!(
    PublicKey,
    "a key (43 base64 characters)",
    |b| BASE64.encode_to_string(b),
    |t| BASE64.decode_to_vec(t)
);
spelled!(
    Fingerprint,
    "an id (22 base64 characters)",
    |b| BASE64.encode_to_string(b),
    |t| BASE64.decode_to_vec(t)
);
spelled!(
    Signature,
    "a signature (86 base64 characters)",
    |b| BASE64.encode_to_string(b),
    |t| BASE64.decode_to_vec(t)
);
spelled!(
    Digest,
    "a digest (64 hexadecimal digits)",
    hex::encode,
    hex::decode
);
spelled!(
    Hash256,
    "a hash (43 base64 characters)",
    |b| BASE64.encode_to_string(b),
    |t| BASE64.decode_to_vec(t)
);
