//! An upload certificate that has been checked.

use bytes::Bytes;
use lanternway_format::{
    BatchHeader, DescriptorError, Digest, EndorsementError, Epoch, Format, Height, KeyCertificate,
    MAX_BATCH_DESCRIPTORS, MAX_DESCRIPTOR_BYTES, Revoked, Seat, SignedDescriptor, Trust, binary,
};
use lanternway_merge::Upload;

use crate::message::{Acceptance, Batch, Certificate};

/// How many hand-overs a certificate outlives.
///
/// An authority that has left may not guard its keys, so each hand-over can add one to the keys
/// that liars hold. After two, a certificate still needs two honest acceptances. Two are also
/// enough: a committee hands over only once one of its documents is final, and that lists the
/// upload.
const EPOCHS_OF_LIFE: u32 = 2;

/// Descriptors that a quorum accepted, with the proof.
#[derive(Debug)]
pub struct Certified {
    /// The [`BatchHeader::selection`] by which votes and stamps name it.
    pub id: Digest,
    /// The batch's digest.
    pub batch: Digest,
    /// Which of the batch's descriptors are certified.
    pub mask: u64,
    /// The batch's epoch.
    pub epoch: Epoch,
    /// The batch's height.
    pub height: Height,
    /// The certified descriptors.
    pub descriptors: Vec<SignedDescriptor>,
    /// The sealed [`Certificate`].
    pub sealed: Bytes,
    /// The keys that accepted it.
    keys: Vec<(Seat, KeyCertificate)>,
}

impl Certified {
    /// Checks a certificate's acceptances.
    pub fn check(certificate: &Certificate, trust: &Trust) -> Result<Self, CertificateError> {
        Self::unchecked(certificate, trust.committee().quorum())?.checked(certificate, trust)
    }

    /// Checks the acceptances of the certificate that this was made from.
    pub(crate) fn checked(
        self,
        certificate: &Certificate,
        trust: &Trust,
    ) -> Result<Self, CertificateError> {
        // Its life goes by its height and its keys by its period. If the two could be far apart,
        // keys that expired long ago could certify an upload today.
        if certificate.batch.header.is_backdated() {
            return Err(CertificateError::Backdated);
        }
        let period = certificate.batch.header.period;
        let signed = certificate.acceptances.iter().map(|acceptance| {
            (
                Acceptance::statement(trust.network(), period, self.batch, acceptance.mask),
                &acceptance.endorsement,
            )
        });
        // Release 0.1 checked acceptances by a looser rule. If four authorities had stamped one with
        // a liar's odd signature and the others now refused it, no six votes could be merged again.
        let format = if self.descriptors.iter().all(SignedDescriptor::is_version_1) {
            Format::V1
        } else {
            Format::V2
        };
        // Six acceptances include four honest authorities that each checked the relay themselves.
        // So liars can't list a relay that doesn't exist, or that admission would refuse.
        trust.check_quorum_as(format, self.epoch, self.revocations(), signed)?;
        Ok(self)
    }

    /// For a certificate whose signatures were checked before.
    pub(crate) fn unchecked(
        certificate: &Certificate,
        quorum: usize,
    ) -> Result<Self, CertificateError> {
        let Batch {
            header,
            descriptors,
        } = &certificate.batch;
        check_shape(&certificate.batch)?;
        let (batch, mask) = (
            header.digest(),
            accepted_by(quorum, certificate.acceptances.iter()),
        );
        let parse = |index: usize| {
            let descriptor = SignedDescriptor::parse(
                descriptors
                    .get(index)
                    .ok_or(CertificateError::Shape)?
                    .clone(),
            )?;
            // Acceptances sign only the header, so each descriptor must be the one that it names.
            Some(descriptor)
                .filter(|parsed| parsed.digest() == header.descriptors[index])
                .ok_or(CertificateError::Shape)
        };
        if mask == 0 {
            return Err(CertificateError::Empty);
        }
        Ok(Self {
            id: BatchHeader::selection(batch, mask),
            batch,
            mask,
            epoch: header.epoch,
            height: header.height,
            descriptors: bits(mask).map(parse).collect::<Result<_, _>>()?,
            sealed: binary::seal(certificate).into(),
            keys: (certificate.acceptances.iter())
                .map(|each| (each.endorsement.seat, each.endorsement.certificate))
                .collect(),
        })
    }

    /// The certificate that it was made from.
    pub fn certificate(&self) -> Certificate {
        binary::open(&self.sealed).expect("sealed here")
    }

    /// Whether [`Self::check`] would now refuse it for a revoked key.
    pub(crate) fn has_revoked_key(&self, trust: &Trust) -> bool {
        self.keys.iter().any(|(seat, key)| {
            let member =
                (trust.committee_at(self.epoch)).and_then(|committee| committee.member(*seat));
            member.is_some_and(|member| trust.is_revoked(&member.identity, key, self.revocations()))
        })
    }

    /// Which revocations its acceptances are held against: only those well before the batch's
    /// height.
    ///
    /// Whoever stamped it must name it in every vote until it is listed. If a later revocation made
    /// the others refuse those votes, no six could be merged again, and publication would stop for
    /// good.
    fn revocations(&self) -> Revoked {
        Revoked::BeforeBatch(self.height)
    }

    /// Whether the committee of this epoch honours it.
    pub fn is_honoured_in(&self, epoch: Epoch) -> bool {
        epoch.0 <= self.epoch.0.saturating_add(EPOCHS_OF_LIFE)
    }

    /// Its descriptors, as the merge takes them.
    pub fn uploads(&self) -> impl Iterator<Item = Upload<'_>> {
        self.descriptors.iter().map(|descriptor| Upload {
            height: self.height,
            descriptor,
        })
    }
}

pub(crate) fn check_shape(
    Batch {
        header,
        descriptors,
    }: &Batch,
) -> Result<(), CertificateError> {
    let fits = descriptors.len() == header.descriptors.len()
        && descriptors.len() <= MAX_BATCH_DESCRIPTORS
        && descriptors
            .iter()
            .all(|descriptor| descriptor.len() <= MAX_DESCRIPTOR_BYTES);
    fits.then_some(()).ok_or(CertificateError::Shape)
}

/// The descriptors that at least `quorum` of the acceptances have.
pub(crate) fn accepted_by<'a>(
    quorum: usize,
    acceptances: impl Iterator<Item = &'a Acceptance> + Clone,
) -> u64 {
    let any = acceptances
        .clone()
        .fold(0, |any, acceptance| any | acceptance.mask);
    let enough = |bit: &usize| {
        acceptances
            .clone()
            .filter(|acceptance| acceptance.mask >> bit & 1 == 1)
            .count()
            >= quorum
    };
    bits(any)
        .filter(enough)
        .fold(0, |mask, bit| mask | 1 << bit)
}

/// The positions of a mask's set bits.
pub(crate) fn bits(mask: u64) -> impl Iterator<Item = usize> {
    (0..(u64::BITS - mask.leading_zeros()) as usize).filter(move |bit| mask >> bit & 1 == 1)
}

/// Why a batch or certificate is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message explains itself")]
pub enum CertificateError {
    #[error("the batch is too large, or its descriptors are not those that its header names")]
    Shape,
    #[error("the batch's period is too early for its height")]
    Backdated,
    #[error("no descriptor of the batch has a quorum of acceptances")]
    Empty,
    #[error(transparent)]
    Descriptor(#[from] DescriptorError),
    #[error("the batch's acceptances are not good: {0}")]
    Acceptances(#[from] EndorsementError),
}
