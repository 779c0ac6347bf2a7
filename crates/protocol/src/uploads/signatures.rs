//! The descriptors that an authority has accepted, stamped or recovered, as their relays signed them, for as long as
//! their certificates live.
//!
//! A signature proves a [late](super::reposter) upload once the keys that accepted it no longer count. So nothing is
//! stamped without it, a peer that catches up is given it, and it goes into the [reserve](super::reserve).

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_format::{
    Digest, Height, PublicKey, SignedDescriptor,
    binary::{self, BinaryError},
};
use lanternway_merge::is_expired;

use super::Holdings;
use crate::{
    Certified, Stored,
    certified::covered_part,
    context::Context,
    effects::Effects,
    message::Certificate,
    records::{self, Record, SIGNATURE, StartError},
};

/// How much we take from one peer, after each start, under certificates that old keys may have forged. A liar can sign any
/// number of descriptors that never pass a probe, and with its signature each would stay owed.
const MAX_UNPROVEN_BYTES: usize = 1 << 20;

pub(crate) struct Signatures {
    /// Each with the greatest height of its batches. It is the end of its record, whose memory the driver shares.
    kept: BTreeMap<Digest, (Height, Bytes)>,
    unproven_bytes: BTreeMap<PublicKey, usize>,
}

impl Signatures {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        let read = |(record, sealed): (Record, &Bytes)| {
            let (digest, height, signed): (Digest, Height, Bytes) =
                binary::open(sealed).map_err(|cause| record.clone().unreadable(cause))?;
            // It takes the place of a descriptor in certificates, which are not checked again.
            covered_part(&signed, digest).map_err(|_| record.unreadable(BinaryError::Content))?;
            Ok((digest, (height, end_of(sealed, signed.len()))))
        };
        Ok(Self {
            kept: records::all_of(stored, SIGNATURE)
                .map(read)
                .collect::<Result<_, _>>()?,
            unproven_bytes: BTreeMap::new(),
        })
    }

    pub fn get(&self, descriptor: &Digest) -> Option<&Bytes> {
        self.kept.get(descriptor).map(|(_, signed)| signed)
    }

    pub fn keep(&mut self, effects: &mut Effects, descriptor: &SignedDescriptor, height: Height) {
        self.keep_checked(effects, descriptor.digest(), descriptor.bytes(), height);
    }

    pub fn keep_checked(
        &mut self,
        effects: &mut Effects,
        digest: Digest,
        signed: &Bytes,
        height: Height,
    ) {
        if self.kept.get(&digest).is_none_or(|it| it.0 < height) {
            let sealed = Bytes::from(binary::seal(&(digest, height, signed)));
            self.kept
                .insert(digest, (height, end_of(&sealed, signed.len())));
            effects.store_sealed(SIGNATURE.of(digest), sealed);
        }
    }

    /// Keeps the good signatures that a certificate carries, of the uploads that we `want` and have none for.
    pub fn keep_carried(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        certificate: &Certificate,
        mut wants: impl FnMut(&Digest, usize) -> bool,
    ) {
        let new = (certificate.signed())
            .filter(|(digest, signed)| self.get(digest).is_none() && wants(digest, signed.len()));
        let new =
            Vec::from_iter(new.filter_map(|(_, it)| SignedDescriptor::parse(it.clone()).ok()));
        let verdicts = SignedDescriptor::verify_each(&Vec::from_iter(&new), cx.network());
        for (descriptor, _) in new.iter().zip(verdicts).filter(|(_, it)| it.is_ok()) {
            self.keep(effects, descriptor, cx.height());
        }
    }

    /// The same for what we have recovered from a peer.
    pub fn keep_recovered(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        (certificate, certified): (&Certificate, &Certified),
        recovered: &[&SignedDescriptor],
    ) {
        let mut taken = self.unproven_bytes.get(&from).copied().unwrap_or_default();
        self.keep_carried(cx, effects, certificate, |digest, bytes| {
            recovered.iter().any(|it| it.digest() == *digest)
                && (certified.proves(cx, *digest) || {
                    taken += bytes;
                    taken <= MAX_UNPROVEN_BYTES
                })
        });
        self.unproven_bytes.insert(from, taken);
    }

    pub fn all(&self) -> impl Iterator<Item = (SignedDescriptor, Height)> {
        self.kept.values().filter_map(|(height, bytes)| {
            Some((SignedDescriptor::parse(bytes.clone()).ok()?, *height))
        })
    }

    /// Forgets those that no certificate can be made for any more, and that none of ours needs.
    pub fn expire(&mut self, effects: &mut Effects, held: &Holdings, height: Height) {
        let is_needless = |digest: &Digest, kept: &mut (Height, _)| {
            is_expired(kept.0, height) && held.get(digest).is_none()
        };
        for (digest, _) in self.kept.extract_if(.., is_needless) {
            effects.forget(SIGNATURE.of(digest));
        }
    }
}

fn end_of(record: &Bytes, length: usize) -> Bytes {
    record.slice(record.len() - length..)
}
