//! The descriptors that an authority has accepted, as their relays signed them, for as long as their certificates live.
//!
//! A signature proves a [late](super::reposter) upload once the keys that accepted it no longer count.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_format::{Digest, Height, SignedDescriptor, Standing};
use lanternway_merge::is_expired;

use super::revisions::{self, Key};
use crate::{
    Stored,
    effects::Effects,
    records::{self, SIGNATURE, StartError},
};

/// Each with the greatest height of its batches.
pub(super) struct Signatures(BTreeMap<Digest, (Height, Bytes)>);

impl Signatures {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        let all = records::read_all::<(Digest, _)>(stored, SIGNATURE)?;
        Ok(Self(all.into_iter().map(|(_, it)| it).collect()))
    }

    pub fn keep(&mut self, effects: &mut Effects, descriptor: &SignedDescriptor, height: Height) {
        let digest = descriptor.digest();
        if self.0.get(&digest).is_none_or(|it| it.0 < height) {
            let kept = (height, Bytes::copy_from_slice(descriptor.bytes()));
            effects.store(SIGNATURE.of(digest), &(digest, &kept));
            self.0.insert(digest, kept);
        }
    }

    pub fn all(&self) -> impl Iterator<Item = (Digest, &Bytes)> {
        self.0.iter().map(|(digest, it)| (*digest, &it.1))
    }

    /// Those that take a revision, as a retirement doesn't.
    pub fn revisions(&self) -> impl Iterator<Item = (Key, Height)> {
        self.0.values().filter_map(|(height, bytes)| {
            let descriptor = SignedDescriptor::parse(bytes.clone()).ok()?;
            (descriptor.profile().standing != Standing::Retired)
                .then(|| (revisions::key(&descriptor), *height))
        })
    }

    pub fn expire(&mut self, effects: &mut Effects, height: Height) {
        for (digest, _) in self.0.extract_if(.., |_, it| is_expired(it.0, height)) {
            effects.forget(SIGNATURE.of(digest));
        }
    }
}
