//! What a relay or cache uploads.

mod v1;

use std::{cmp::Reverse, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Capabilities, Digest, Entry, Extras, Height, MAX_DESCRIPTOR_BYTES, Network, Period, Profile,
    PublicKey, Purpose, RelayCertificate, RelayCertificateError, Role, SecretKey, Signature,
    Standing, Statement, Timestamp,
    binary::{self, BinaryError},
    keys::verify_all_by_zip_215,
    revision::time_of,
};
use v1::DescriptorV1;

/// A signed descriptor's first byte.
const VERSION: u8 = 2;
/// That of one which ends with [`Extras`]. One without any keeps the version that release 0.4 reads.
const EXTRAS_VERSION: u8 = 3;
/// That of one which a signing key signs, and which ends with any extras and that key's certificate.
const CERTIFIED_VERSION: u8 = 4;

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
        self.family_proof =
            Some(family.sign(&Self::family_statement(network, self.profile.identity)));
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
        self.sign_under(network, None, sign)
    }

    /// [`sign_with`](Self::sign_with) the key of `certificate`, if there is one.
    pub fn sign_under(
        self,
        network: &Network,
        certificate: Option<RelayCertificate>,
        sign: impl FnOnce(&Statement) -> Signature,
    ) -> SignedDescriptor {
        let extras = &self.profile.extras;
        let spelled = || (extras.capabilities(), extras.second_key());
        let content = match certificate {
            Some(certificate) => {
                binary::encode(&(CERTIFIED_VERSION, &self, spelled(), certificate))
            }
            None if extras.is_empty() => binary::encode(&(VERSION, &self)),
            None => binary::encode(&(EXTRAS_VERSION, &self, spelled())),
        };
        let digest = Digest::of(&content);
        let signature = sign(&network.statement(Purpose::Descriptor, Period(0), digest));
        SignedDescriptor {
            descriptor: self,
            bytes: [&content[..], &signature.0].concat().into(),
            digest,
            signature: Some(signature),
            certificate: certificate.map(Box::new),
        }
    }

    /// What a family key signs to admit the relay of this identity.
    pub fn family_statement(network: &Network, identity: PublicKey) -> Statement {
        network.statement(Purpose::Family, Period(0), Digest(identity.0))
    }
}

/// A descriptor's bytes: a version byte, its binary form, and its signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedDescriptor {
    descriptor: Descriptor,
    bytes: Bytes,
    digest: Digest,
    signature: Option<Signature>,
    certificate: Option<Box<RelayCertificate>>,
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
        let (descriptor, certificate) = decode(content, Spelling::Unknown, bytes.len())?;
        Ok(Self {
            certificate,
            descriptor,
            digest: Digest::of(content),
            signature: Some(Signature(*signature)),
            bytes,
        })
    }

    /// Reads all but the signature of a descriptor with this digest, as a certificate carries it.
    /// Those who accepted it have checked its signature and its spelling. Its signature is left blank.
    pub fn from_certificate(content: &[u8], digest: Digest) -> Result<Self, DescriptorError> {
        let (descriptor, certificate) = decode(content, Spelling::Checked, content.len())?;
        Ok(Self {
            descriptor,
            certificate,
            bytes: [content, &[0; size_of::<Signature>()]].concat().into(),
            digest,
            signature: None,
        })
    }

    /// Whether it has a signature, as one [from a certificate](Self::from_certificate) hasn't.
    pub fn has_signature(&self) -> bool {
        self.signature.is_some()
    }

    /// Checks its signature, its family's consent, and who signed any [certificate](Self::certificate).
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
        let signer = self.certificate().map_or(profile.identity, |it| it.key);
        let statement = network.statement(Purpose::Descriptor, Period(0), self.digest);
        let mut claims = vec![(signer, statement, self.signature?)];
        claims.extend(
            (self.certificate()).map(|it| (profile.identity, it.statement(network), it.signature)),
        );
        match (profile.family, family_proof) {
            (None, None) => {}
            (Some(family), Some(proof)) => {
                let statement = Descriptor::family_statement(network, profile.identity);
                claims.push((family, statement, *proof));
            }
            _ => return None,
        }
        (!claims.iter().any(|(key, ..)| key.has_small_order())).then_some(claims)
    }

    /// That of the key which signed it, if that isn't the identity key.
    pub fn certificate(&self) -> Option<&RelayCertificate> {
        self.certificate.as_deref()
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

fn decode(
    content: &[u8],
    spelling: Spelling,
    bytes: usize,
) -> Result<(Descriptor, Option<Box<RelayCertificate>>), DescriptorError> {
    let joined = |(mut descriptor, capabilities, key): (Descriptor, Capabilities, _)| {
        descriptor.profile.extras = Extras::new(&capabilities, key);
        descriptor
    };
    match content {
        [] => Err(DescriptorError::TooShort(bytes)),
        [VERSION, rest @ ..] => Ok((decode_exactly(rest, spelling)?, None)),
        [EXTRAS_VERSION, rest @ ..] => {
            let descriptor = joined(decode_exactly(rest, spelling)?);
            match descriptor.profile.extras.is_empty() {
                true => Err(DescriptorError::Spelling),
                false => Ok((descriptor, None)),
            }
        }
        [CERTIFIED_VERSION, rest @ ..] => {
            let (parts, certificate): (_, Box<RelayCertificate>) = decode_exactly(rest, spelling)?;
            let descriptor = joined(parts);
            // It is refused here, since many paths take a good signature as the relay's own word.
            certificate.check_descriptor(&descriptor)?;
            Ok((descriptor, Some(certificate)))
        }
        [1, rest @ ..] => Ok((decode_exactly::<DescriptorV1>(rest, spelling)?.into(), None)),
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
    #[error(
        "the descriptor has format version {0}, and this release reads 1 to {CERTIFIED_VERSION}"
    )]
    Version(u8),
    #[error(
        "the descriptor has format version 1, which is no longer taken; upgrade the agent from release 0.1"
    )]
    Outdated,
    #[error(
        "the descriptor's revision is a counter, which is no longer taken; upgrade the agent to release 0.6 or later"
    )]
    Counter,
    #[error("this network uses merge version {0}, which lists no capabilities or second key")]
    NoExtras(u32),
    #[error(transparent)]
    Certificate(#[from] RelayCertificateError),
    #[error("the descriptor can't be read: {0}")]
    Malformed(#[from] BinaryError),
    #[error("the descriptor is not in its one allowed encoding")]
    Spelling,
    #[error("the descriptor's signature or family proof does not verify for this network")]
    Signature,
}

impl RelayCertificate {
    /// Checks that its key may say this. That depends on no clock, so all who read the descriptor agree.
    pub fn check_descriptor(&self, descriptor: &Descriptor) -> Result<(), RelayCertificateError> {
        let profile = &descriptor.profile;
        // A spell as a cache would cost the relay its age.
        if profile.standing == Standing::Retired || profile.role != Role::Relay {
            return Err(RelayCertificateError::NeedsIdentity);
        }
        if profile.revision > self.last_revision {
            return Err(RelayCertificateError::Superseded);
        }
        self.check_time(descriptor.published)
    }
}

/// When a descriptor was signed, by the authorities' clocks, unless its revision is a counter.
///
/// Its revision has some part of the greatest [`lead`](crate::revision::lead) that they may have told, and its date shows which.
pub fn signed_at(lead: Duration, descriptor: &Descriptor) -> Option<Timestamp> {
    let latest = time_of(descriptor.profile.revision)?;
    Some(descriptor.published.clamp(latest - lead, latest))
}
