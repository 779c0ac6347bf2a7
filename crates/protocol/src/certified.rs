//! Upload certificates: checking one, how long it counts, and the form in which it is kept.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternway_format::{
    BatchHeader, Body, DescriptorError, Digest, Endorsement, EndorsementError, Epoch, Format,
    Handover, HandoverError, Height, MAX_BATCH_DESCRIPTORS, MAX_BATCH_LEAD, MAX_DESCRIPTOR_BYTES,
    PublicKey, Revoked, Seat, Signature, SignedDescriptor, Statement, Trust, Voidings, binary,
};

use crate::{
    context::Context,
    message::{Acceptance, Batch, Certificate, Date, Dated},
};

/// What a vote's parent says of the certificates that the vote may rest on.
#[derive(Clone, Default)]
pub(crate) struct Basis {
    height: Height,
    voidings: Voidings,
}

impl Basis {
    pub fn of(parent: Option<&Body>) -> Self {
        parent.map_or_else(Self::default, |parent| Self {
            height: parent.height,
            voidings: parent.voidings.clone(),
        })
    }

    /// The date that counts for a batch, whose height may include void documents.
    pub fn count(&self, batch: Date) -> Date {
        let height = self.voidings.counted_height(batch.period, batch.height);
        Date { height, ..batch }
    }

    /// Whether a certificate of one date lasts as long as a batch of the other would.
    pub fn covers(&self, held: Date, batch: Date) -> bool {
        self.count(held).outlasts(self.count(batch))
    }

    /// Which revocations a batch's acceptances are held against: those that the parent shows, and that
    /// came well before the batch's height.
    ///
    /// Whoever stamped it must name it in every vote until it is listed. If a later revocation made
    /// the others refuse those votes, no six could be merged again, and publication would stop for good.
    fn revoked(&self, batch: Date) -> Revoked {
        let height = self.count(batch).height;
        Revoked::BeforeBatch(height.min(self.height.after(MAX_BATCH_LEAD).next()))
    }
}

/// Descriptors that a quorum accepted, with the proof.
#[derive(Debug)]
pub struct Certified {
    /// The [`BatchHeader::selection`] that a stamp signs.
    pub id: Digest,
    /// The batch's digest.
    pub batch: Digest,
    /// Which of the batch's descriptors a quorum accepted.
    pub mask: u64,
    /// The batch's date.
    pub date: Date,
    /// Those of them that the certificate carries, with blank signatures.
    pub descriptors: Vec<SignedDescriptor>,
    /// Those that it carries, unchecked. They seat a committee that true documents may not know.
    pub(crate) handovers: Vec<Handover>,
    /// With nothing left in it that the acceptances don't cover.
    certificate: Certificate,
}

/// What to do with a descriptor whose format this release doesn't know.
#[derive(Clone, Copy)]
pub(crate) enum LaterFormats {
    Refuse,
    /// It stays in the certificate, where its digest proves it, and isn't among the descriptors.
    Carry,
}

impl Certified {
    /// Checks a certificate's acceptances, against every revocation that `trust` knows of.
    pub fn check(certificate: &Certificate, trust: &Trust) -> Result<Self, CertificateError> {
        let certified = Self::unchecked(certificate, trust.committee().quorum())?;
        certified.verify(trust, Revoked::BeforeBatch(certified.date.height))?;
        Ok(certified)
    }

    /// Checks its acceptances.
    pub(crate) fn verify(&self, trust: &Trust, revoked: Revoked) -> Result<(), CertificateError> {
        let signed = (self.certificate.acceptances.iter()).map(|it| self.signed(trust, it));
        // Release 0.1 checked acceptances by a looser rule. If four authorities had stamped one with
        // a liar's odd signature and the others now refused it, no six votes could be merged again.
        let format = if self.descriptors.iter().all(SignedDescriptor::is_version_1) {
            Format::V1
        } else {
            Format::V2
        };
        // Six acceptances include four honest authorities that each checked the relay themselves.
        // So liars can't list a relay that doesn't exist, or that admission would refuse.
        trust.check_quorum_as(format, self.date.epoch, revoked, signed)?;
        Ok(())
    }

    /// Checks it as the proof of what a vote on this parent names.
    pub(crate) fn verify_on(&self, trust: &Trust, parent: &Basis) -> Result<(), CertificateError> {
        self.verify_as_seated(trust, parent.revoked(self.date))
    }

    /// Those who accepted a descriptor. Its signatures must have been checked.
    pub(crate) fn acceptors(
        &self,
        cx: &Context,
        descriptor: Digest,
    ) -> impl Iterator<Item = (PublicKey, &Endorsement)> {
        let Certificate { batch, acceptances } = &self.certificate;
        let is_named = move |bit| batch.header.descriptors.get(bit) == Some(&descriptor);
        let identity = |seat| seated(&cx.trust, self.date.epoch, &self.handovers, seat);
        (acceptances.iter())
            .filter(move |it| bits(it.mask).any(is_named))
            .filter_map(move |it| Some((identity(it.endorsement.seat)?, &it.endorsement)))
    }

    /// The present members that accepted a descriptor under keys that still count.
    pub(crate) fn speakers(&self, cx: &Context, descriptor: Digest) -> impl Iterator<Item = Seat> {
        let counted = self.acceptors(cx, descriptor).filter(|(identity, it)| {
            cx.committee.seat_of(identity) == Some(it.seat)
                && cx.key_counts(identity, &it.certificate)
        });
        counted.map(|(_, it)| it.seat)
    }

    /// Whether one of those must be honest, so that the relay has signed the descriptor.
    pub(crate) fn proves(&self, cx: &Context, descriptor: Digest) -> bool {
        self.speakers(cx, descriptor)
            .nth(cx.committee.liars())
            .is_some()
    }

    /// The same for as long as its keys were unexpired.
    pub(crate) fn proved_until_expiry(&self, cx: &Context, descriptor: Digest) -> bool {
        let counted = self.acceptors(cx, descriptor).filter(|(identity, it)| {
            cx.committee.seat_of(identity) == Some(it.seat)
                && !cx.is_key_revoked(identity, &it.certificate)
        });
        counted.count() > cx.committee.liars()
    }

    /// The descriptors that it carries.
    pub(crate) fn carried(&self) -> impl Iterator<Item = Dated> {
        self.descriptors.iter().map(|it| self.dated(it))
    }

    pub(crate) fn dated(&self, descriptor: &SignedDescriptor) -> Dated {
        Dated {
            descriptor: descriptor.digest(),
            date: self.date,
        }
    }

    /// Checks its acceptances, in the committee that any hand-overs which it carries have seated.
    pub(crate) fn verify_as_seated(
        &self,
        trust: &Trust,
        revoked: Revoked,
    ) -> Result<(), CertificateError> {
        let (Some(first), Some(last)) = (self.handovers.first(), self.handovers.last()) else {
            return self.verify(trust, revoked);
        };
        // Anywhere else, a hand-over that was approved and then withdrawn must seat nobody.
        if !self.date.may_follow_void(trust.network()) || last.epoch != self.date.epoch {
            return Err(CertificateError::NeedlessHandovers);
        }
        let before = trust.until(first.epoch.previous());
        self.verify(&before.extended(&self.handovers)?, revoked)
    }

    fn signed<'a>(
        &self,
        trust: &Trust,
        acceptance: &'a Acceptance,
    ) -> (Statement, &'a Endorsement) {
        let (period, mask) = (self.date.period, acceptance.mask);
        let statement = Acceptance::statement(trust.network(), period, self.batch, mask);
        (statement, &acceptance.endorsement)
    }

    /// Reads a certificate without checking its signatures, and drops all that they don't cover.
    pub(crate) fn unchecked(
        certificate: &Certificate,
        quorum: usize,
    ) -> Result<Self, CertificateError> {
        Self::read(certificate, quorum, LaterFormats::Refuse)
    }

    /// The same, with a choice for descriptors that only a later release can read.
    pub(crate) fn read(
        certificate: &Certificate,
        quorum: usize,
        later: LaterFormats,
    ) -> Result<Self, CertificateError> {
        let Certificate { batch, acceptances } = certificate;
        let (given, handovers) = batch.split()?;
        check_slots(&batch.header, given)?;
        let mask = accepted_by(quorum, acceptances.iter());
        let mut slots = vec![Bytes::new(); given.len()];
        let mut descriptors = Vec::new();
        for bit in bits(mask) {
            let slot = given.get(bit).ok_or(CertificateError::Shape)?;
            if !slot.is_empty() {
                let digest = batch.header.descriptors[bit];
                slots[bit] = covered_part(slot, digest)?;
                match (
                    SignedDescriptor::from_certificate(&slots[bit], digest),
                    later,
                ) {
                    (Err(DescriptorError::Version(_)), LaterFormats::Carry) => {}
                    (descriptor, _) => descriptors.push(descriptor?),
                }
            }
        }
        if slots.iter().all(Bytes::is_empty) {
            return Err(CertificateError::Empty);
        }
        let (header, digest) = (batch.header.clone(), batch.header.digest());
        Ok(Self {
            id: BatchHeader::selection(digest, mask),
            batch: digest,
            mask,
            date: Date::of(&header),
            descriptors,
            handovers,
            certificate: Certificate {
                batch: Batch {
                    header,
                    descriptors: slots,
                },
                acceptances: acceptances.clone(),
            },
        })
    }

    /// The certificate, with nothing in it that its acceptances don't cover.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// What a peer would have to fetch, to get these of its descriptors.
    pub(crate) fn bytes_of<'a>(
        &self,
        some: impl IntoIterator<Item = &'a SignedDescriptor>,
    ) -> usize {
        let lengths = (some.into_iter()).map(|each| without_signature(each.bytes()).len());
        match lengths.sum() {
            0 => 0,
            carried => carried + self.certificate.overhead_bytes(),
        }
    }

    /// The descriptors that a quorum accepted and that it doesn't carry.
    pub(crate) fn left_out(&self) -> impl Iterator<Item = Dated> {
        let (
            Batch {
                header,
                descriptors,
            },
            date,
        ) = (&self.certificate.batch, self.date);
        let empty = bits(self.mask).filter(|bit| descriptors[*bit].is_empty());
        empty.map(move |bit| Dated {
            descriptor: header.descriptors[bit],
            date,
        })
    }
}

impl Batch {
    /// Its descriptors' slots, and the hand-overs that a certificate has in one slot more.
    fn split(&self) -> Result<(&[Bytes], Vec<Handover>), CertificateError> {
        match self
            .descriptors
            .split_at_checked(self.header.descriptors.len())
        {
            Some((slots, [])) => Ok((slots, Vec::new())),
            Some((slots, [last])) => {
                let handovers = binary::open(last).map_err(|_| CertificateError::Shape)?;
                Ok((slots, handovers))
            }
            _ => Err(CertificateError::Shape),
        }
    }
}

impl Certificate {
    /// The same certificate, carrying the hand-overs that seated its committee, if there are any.
    #[must_use]
    pub fn seated_by(mut self, handovers: &[Handover]) -> Self {
        if !handovers.is_empty() {
            (self.batch.descriptors).push(binary::seal(&handovers).into());
        }
        self
    }

    /// What it takes on a link, besides its descriptors.
    pub(crate) fn overhead_bytes(&self) -> usize {
        let Batch {
            header,
            descriptors,
        } = &self.batch;
        binary::encode(&(header, &self.acceptances)).len() + 2 * descriptors.len()
    }

    /// The same certificate, carrying only these descriptors, and each of them once.
    pub(crate) fn carrying(mut self, mut wanted: BTreeSet<Digest>) -> Self {
        let slots = self.batch.descriptors.iter_mut();
        for (slot, digest) in slots.zip(&self.batch.header.descriptors) {
            if slot.is_empty() || !wanted.remove(digest) {
                *slot = Bytes::new();
            }
        }
        self
    }

    /// The descriptors that it carries in their signed form. Nothing vouches for those signatures.
    pub(crate) fn signed(&self) -> impl Iterator<Item = (Digest, &Bytes)> {
        let slots = (self.batch.header.descriptors.iter().copied()).zip(&self.batch.descriptors);
        slots.filter(|(digest, slot)| Digest::of(&without_signature(slot)) == *digest)
    }

    /// The same certificate, with each descriptor that it carries in its `signed` form, if there is one.
    pub(crate) fn with_signatures<'a>(
        mut self,
        signed: impl Fn(&Digest) -> Option<&'a Bytes>,
    ) -> Self {
        let slots = self.batch.descriptors.iter_mut();
        for (slot, digest) in slots.zip(&self.batch.header.descriptors) {
            if let Some(signed) = signed(digest).filter(|_| !slot.is_empty()) {
                slot.clone_from(signed);
            }
        }
        self
    }

    /// Whether one of its keys was revoked too early for it, as far as this parent tells.
    pub(crate) fn has_revoked_key(&self, trust: &Trust, parent: &Basis) -> bool {
        let header = &self.batch.header;
        let (_, handovers) = self.batch.split().expect("read before");
        let when = parent.revoked(Date::of(header));
        self.acceptances
            .iter()
            .any(|Acceptance { endorsement, .. }| {
                seated(trust, header.epoch, &handovers, endorsement.seat)
                    .is_some_and(|it| trust.is_revoked(&it, &endorsement.certificate, when))
            })
    }
}

/// Who had a seat for a certificate of this epoch, which carries these hand-overs.
fn seated(trust: &Trust, epoch: Epoch, handovers: &[Handover], seat: Seat) -> Option<PublicKey> {
    let base = (handovers.first()).map_or(epoch, |first| first.epoch.previous());
    let seating = handovers.iter().rfind(|it| it.seat == seat);
    let member = (seating.map(|it| &it.member)).or_else(|| trust.committee_at(base)?.member(seat));
    member.map(|it| it.identity)
}

/// A descriptor's bytes without the relay's signature. Acceptances don't cover that, so a certificate
/// doesn't carry it. Four honest authorities checked it when they accepted.
pub(crate) fn without_signature(descriptor: &Bytes) -> Bytes {
    descriptor.slice(..descriptor.len().saturating_sub(size_of::<Signature>()))
}

/// The part of a slot that has this digest. It may also have the relay's signature, for one that may lack that.
pub(crate) fn covered_part(slot: &Bytes, digest: Digest) -> Result<Bytes, CertificateError> {
    let mut parts = [slot.clone(), without_signature(slot)].into_iter();
    (parts.find(|part| Digest::of(part) == digest)).ok_or(CertificateError::Shape)
}

pub(crate) fn check_shape(batch: &Batch) -> Result<(), CertificateError> {
    check_slots(&batch.header, &batch.descriptors)
}

fn check_slots(header: &BatchHeader, descriptors: &[Bytes]) -> Result<(), CertificateError> {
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
    #[error("it carries no descriptor that has a quorum of acceptances")]
    Empty,
    #[error(transparent)]
    Descriptor(#[from] DescriptorError),
    #[error("the batch's acceptances are not good: {0}")]
    Acceptances(#[from] EndorsementError),
    #[error("it carries hand-overs, and is not of their committee or not from void periods")]
    NeedlessHandovers,
    #[error("a hand-over that it carries is not valid: {0}")]
    Handover(#[from] HandoverError),
}
