//! What a relay or cache uploads.

use std::cmp::Reverse;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Capabilities, Digest, Entry, Extras, Height, MAX_DESCRIPTOR_BYTES, Network, Period, Profile,
    PublicKey, Purpose, SecretKey, Signature, Statement, Timestamp,
    binary::{self, BinaryError},
    descriptor_v1::DescriptorV1,
    keys::verify_all_by_zip_215,
};

/// A signed descriptor's first byte.
const VERSION: u8 = 2;
/// That of one which ends with [`Extras`]. One without any keeps the version that release 0.4 reads.
const EXTRAS_VERSION: u8 = 3;

/// A relay's or cache's account of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descriptor {
    /// What the document shows.
    pub profile: Profile,
    /// When it was made.
    pub published: Timestamp,
    /// Its own figure for its bandwidth or capacity, in kB/s.
    pub bandwidth: u32,
    /// The family key's consent, if the profile names one.
    pub family_proof: Option<Signature>,
}

impl Descriptor {
    /// Puts the relay in the family of this key.
    pub fn join_family(&mut self, network: &Network, family: &SecretKey) {
        self.profile.family = Some(family.public());
        self.family_proof = Some(family.sign(&self.family_statement(network)));
    }

    /// Signs it with the key of `profile.identity`.
    pub fn sign(self, network: &Network, identity: &SecretKey) -> SignedDescriptor {
        self.sign_with(network, |statement| identity.sign(statement))
    }

    /// [`sign`](Self::sign), for a key that is held in another form.
    pub fn sign_with(
        self,
        network: &Network,
        sign: impl FnOnce(&Statement) -> Signature,
    ) -> SignedDescriptor {
        let extras = &self.profile.extras;
        let content = match extras.is_empty() {
            true => binary::encode(&(VERSION, &self)),
            false => binary::encode(&(
                EXTRAS_VERSION,
                &self,
                extras.capabilities(),
                extras.second_key(),
            )),
        };
        let digest = Digest::of(&content);
        let signature = sign(&network.statement(Purpose::Descriptor, Period(0), digest));
        SignedDescriptor {
            descriptor: self,
            bytes: [&content[..], &signature.0].concat().into(),
            digest,
            signature: Some(signature),
        }
    }

    fn family_statement(&self, network: &Network) -> Statement {
        network.statement(Purpose::Family, Period(0), Digest(self.profile.identity.0))
    }
}

/// A descriptor's bytes: a version byte, its binary form, and its signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedDescriptor {
    descriptor: Descriptor,
    bytes: Bytes,
    digest: Digest,
    signature: Option<Signature>,
}

impl SignedDescriptor {
    /// Reads a descriptor without checking its signature.
    pub fn parse(bytes: Bytes) -> Result<Self, DescriptorError> {
        if bytes.len() > MAX_DESCRIPTOR_BYTES {
            return Err(DescriptorError::TooLarge(bytes.len()));
        }
        let (content, signature) = bytes
            .split_last_chunk()
            .ok_or(DescriptorError::TooShort(bytes.len()))?;
        let descriptor = decode(content, Spelling::Unknown, bytes.len())?;
        Ok(Self {
            descriptor,
            digest: Digest::of(content),
            signature: Some(Signature(*signature)),
            bytes,
        })
    }

    /// Reads all but the signature of a descriptor with this digest, as a certificate carries it.
    /// Those who accepted it have checked its signature and its spelling. Its signature is left blank.
    pub fn from_certificate(content: &[u8], digest: Digest) -> Result<Self, DescriptorError> {
        Ok(Self {
            descriptor: decode(content, Spelling::Checked, content.len())?,
            bytes: [content, &[0; size_of::<Signature>()]].concat().into(),
            digest,
            signature: None,
        })
    }

    /// Whether it has a signature, as one [from a certificate](Self::from_certificate) hasn't.
    pub fn has_signature(&self) -> bool {
        self.signature.is_some()
    }

    /// Checks its signature and its family's consent.
    pub fn verify(&self, network: &Network) -> Result<(), DescriptorError> {
        match self.claims(network) {
            Some(claims) if verify_all_by_zip_215(&claims) => Ok(()),
            _ => Err(DescriptorError::Signature),
        }
    }

    /// [`verify`](Self::verify) for many at once, which is faster.
    pub fn verify_each(
        descriptors: &[&Self],
        network: &Network,
    ) -> Vec<Result<(), DescriptorError>> {
        let claims: Option<Vec<_>> = descriptors
            .iter()
            .map(|each| each.claims(network))
            .collect();
        let all_good = claims.is_some_and(|claims| verify_all_by_zip_215(&claims.concat()));
        descriptors
            .iter()
            .map(|each| {
                if all_good {
                    Ok(())
                } else {
                    each.verify(network)
                }
            })
            .collect()
    }

    fn claims(&self, network: &Network) -> Option<Vec<(PublicKey, Statement, Signature)>> {
        let Descriptor {
            profile,
            family_proof,
            ..
        } = &self.descriptor;
        let mut keys = [profile.identity].into_iter().chain(profile.family);
        if keys.any(|key| key.has_small_order()) {
            return None;
        }
        let statement = network.statement(Purpose::Descriptor, Period(0), self.digest);
        let own = (profile.identity, statement, self.signature?);
        match (profile.family, family_proof) {
            (None, None) => Some(vec![own]),
            (Some(family), Some(proof)) => Some(vec![
                own,
                (family, self.descriptor.family_statement(network), *proof),
            ]),
            _ => None,
        }
    }

    /// What it says.
    pub fn descriptor(&self) -> &Descriptor {
        &self.descriptor
    }

    /// What the document will show.
    pub fn profile(&self) -> &Profile {
        &self.descriptor.profile
    }

    /// Whether it is of version 1, the only one that release 0.1 took.
    pub fn is_version_1(&self) -> bool {
        self.bytes[0] == 1
    }

    /// The body of an upload.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The SHA-256 of all but the signature.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Whether an entry has all that the merge would take from it. One of format 1 showed no bandwidth.
    pub fn is_shown_by(&self, entry: &Entry) -> bool {
        let is_from_format_1 = (entry.listed_since, entry.bandwidth) == (Height::ZERO, 0);
        entry.profile == *self.profile()
            && (entry.bandwidth == self.descriptor.bandwidth || is_from_format_1)
    }

    /// Of one key's descriptors, the merge lists the greatest by this: the highest
    /// [rank](Profile::rank), and then the smallest digest.
    pub fn precedence(&self) -> (u64, Reverse<Digest>) {
        (self.profile().rank(), Reverse(self.digest))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Spelling {
    Unknown,
    Checked,
}

fn decode(content: &[u8], spelling: Spelling, bytes: usize) -> Result<Descriptor, DescriptorError> {
    match content {
        [] => Err(DescriptorError::TooShort(bytes)),
        [VERSION, rest @ ..] => decode_exactly(rest, spelling),
        [EXTRAS_VERSION, rest @ ..] => {
            let (mut descriptor, capabilities, key): (Descriptor, Capabilities, _) =
                decode_exactly(rest, spelling)?;
            descriptor.profile.extras = Extras::new(&capabilities, key);
            match descriptor.profile.extras.is_empty() {
                true => Err(DescriptorError::Spelling),
                false => Ok(descriptor),
            }
        }
        [1, rest @ ..] => decode_exactly::<DescriptorV1>(rest, spelling).map(Into::into),
        [version, ..] => Err(DescriptorError::Version(*version)),
    }
}

fn decode_exactly<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    spelling: Spelling,
) -> Result<T, DescriptorError> {
    let value = binary::decode(bytes)?;
    if spelling == Spelling::Unknown && binary::encode(&value) != bytes {
        return Err(DescriptorError::Spelling);
    }
    Ok(value)
}

/// Why bytes are not a signed descriptor.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum DescriptorError {
    #[error("the descriptor has {0} bytes, above the limit of {MAX_DESCRIPTOR_BYTES}")]
    TooLarge(usize),
    #[error("the descriptor has {0} bytes, too few to hold a signature")]
    TooShort(usize),
    #[error("the descriptor has format version {0}, and this release reads 1 to {EXTRAS_VERSION}")]
    Version(u8),
    #[error(
        "the descriptor has format version 1, which is no longer taken; upgrade the agent from release 0.1"
    )]
    Outdated,
    #[error("this network uses merge version {0}, which lists no capabilities or second key")]
    NoExtras(u32),
    #[error("the descriptor can't be read: {0}")]
    Malformed(#[from] BinaryError),
    #[error("the descriptor is not in its one allowed encoding")]
    Spelling,
    #[error("the descriptor's signature or family proof does not verify for this network")]
    Signature,
}
