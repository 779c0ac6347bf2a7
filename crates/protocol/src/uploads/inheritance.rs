//! Hands acceptances on to an authority that has lost its disk, or has taken over a seat.
//!
//! It may be the only honest one that two quorums of acceptances share. So its peers give it each descriptor that they
//! have accepted and that may yet be listed, and it refuses what it would have refused had it accepted them all.
//! Each comes with its relay's signature, so a liar can't claim a revision that the relay never chose.
//! A renewal has only a certificate, whose keys may no longer count. Such an *unproven* one only makes its relay wait.
//!
//! What a peer accepts after it has answered is [held back](super::seconding).

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_format::{Digest, Height, Revoked, SignedDescriptor, Standing, binary};
use lanternway_merge::is_expired;
use serde::{Deserialize, Serialize};

use super::{
    Holdings,
    holdings::final_body,
    revisions::{self, Key},
};
use crate::{
    CertificateError, Certified, Stored, UploadError,
    context::Context,
    effects::Effects,
    message::{Accepted, Authorship},
    records::{self, AUTHORSHIP, StartError},
};

/// The most that is handed on a second time for keys that aren't listed, or unproven. No budget has paid for those,
/// so liars can make any number. That is 5,000 ordinary descriptors.
const MAX_UNPAID_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Inheritance(BTreeMap<Key, Kept>);

#[derive(Serialize, Deserialize)]
pub(super) struct Kept {
    pub accepted: Accepted,
    /// Whether a peer handed it to us.
    is_inherited: bool,
    /// Whether we know that its relay signed it.
    pub is_proven: bool,
}

impl Kept {
    pub fn own(height: Height, authorship: Authorship) -> Self {
        Self {
            accepted: Accepted { height, authorship },
            is_inherited: false,
            is_proven: true,
        }
    }

    fn inherited(accepted: &Accepted, is_proven: bool) -> Self {
        Self {
            accepted: accepted.clone(),
            is_inherited: true,
            is_proven,
        }
    }

    fn joined(mut self, known: &Self) -> Self {
        if known.is_proven && !self.is_proven {
            (self.accepted.authorship, self.is_proven) = (known.accepted.authorship.clone(), true);
        }
        self.accepted.height = self.accepted.height.max(known.accepted.height);
        self.is_inherited |= known.is_inherited;
        self
    }
}

impl Inheritance {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        let all = records::read_all::<(Key, Kept)>(stored, AUTHORSHIP)?;
        Ok(Self(all.into_iter().map(|(_, it)| it).collect()))
    }

    pub fn heights(&self) -> impl Iterator<Item = (Key, Height)> {
        let proven = self.0.iter().filter(|(_, kept)| kept.is_proven);
        proven.map(|(key, kept)| (*key, kept.accepted.height))
    }

    pub fn signed(&self) -> impl Iterator<Item = (Digest, &Bytes)> {
        (self.0.iter()).filter_map(|(key, kept)| match &kept.accepted.authorship {
            Authorship::Signed(bytes) => Some((key.2, bytes)),
            Authorship::Certified(_) => None,
        })
    }

    pub fn keep(&mut self, effects: &mut Effects, key: Key, mut kept: Kept) {
        if let Some(known) = self.0.get(&key) {
            kept = kept.joined(known);
            let state = |it: &Kept| (it.accepted.height, it.is_inherited, it.is_proven);
            if state(&kept) == state(known) {
                return;
            }
        }
        effects.store(AUTHORSHIP.of(key.2), &(key, &kept));
        self.0.insert(key, kept);
    }

    /// The refusal of a descriptor if we were handed another of its revision, or of a higher one. Our seat may have
    /// accepted a twin of this one, for which that stood in.
    pub fn rival_of(&self, key: &Key) -> Option<UploadError> {
        let mut later = self.0.range(revisions::span(key.0, key.1, u32::MAX));
        let (rival, kept) = later.rfind(|(other, kept)| *other != key && kept.is_inherited)?;
        Some(match kept.is_proven {
            true => UploadError::Revision { known: rival.1 },
            // If we named it beside two liars, the relay would sign above it, and could run out of revisions.
            false => UploadError::NotReady,
        })
    }

    /// What a peer needs beside the uploads that we have stamped, unless that is too much.
    ///
    /// Liars can have us accept many revisions of one key. The highest bars the others, and two of those bar each other.
    pub fn to_hand_on(&self, cx: &Context, held: &Holdings) -> Option<Vec<Accepted>> {
        let is_renewal = |kept: &Kept| matches!(kept.accepted.authorship, Authorship::Certified(_));
        // A certificate's keys may no longer count, so it stands in for no signature, nor for one whose keys do.
        let kind = |kept: &Kept| (is_renewal(kept), kept.is_proven);
        let mut open = Vec::from_iter(self.0.iter().rev());
        open.retain(|(key, kept)| !held.hands_on(cx, &key.2, kept.accepted.height));
        open.sort_by_key(|(_, kept)| kind(kept));
        let (mut chosen, mut unpaid_bytes) = (Vec::new(), 0);
        for of_relay in open.chunk_by(|a, b| (a.0.0, kind(a.1)) == (b.0.0, kind(b.1))) {
            let (relay, highest, _) = *of_relay[0].0;
            let is_listed = cx.newest_body().is_some_and(|it| it.find(relay).is_some());
            let height =
                (of_relay.iter().map(|it| it.1.accepted.height)).fold(Height::ZERO, Height::max);
            let is_paid =
                (of_relay.iter()).any(|(_, it)| !it.is_inherited || is_listed && it.is_proven);
            for (_, kept) in of_relay.iter().take(2).filter(|it| it.0.1 == highest) {
                let authorship = kept.accepted.authorship.clone();
                let accepted = Accepted { height, authorship };
                if !is_paid {
                    unpaid_bytes += binary::encode(&accepted).len();
                }
                if unpaid_bytes > MAX_UNPAID_BYTES {
                    return None;
                }
                chosen.push(accepted);
            }
        }
        Some(chosen)
    }

    pub fn handle_document(&mut self, cx: &Context, effects: &mut Effects) {
        let is_over = |key: &Key, kept: &mut Kept| {
            is_expired(kept.accepted.height, cx.height())
                || final_body(cx).is_some_and(|it| it.shows_rank(key.0, key.1.into()))
        };
        for (key, _) in self.0.extract_if(.., is_over) {
            effects.forget(AUTHORSHIP.of(key.2));
        }
    }

    /// Those that take a revision.
    pub fn checked(
        &self,
        cx: &Context,
        some: &[Accepted],
    ) -> Result<Vec<(SignedDescriptor, Kept)>, CertificateError> {
        let (mut signed, mut all) = (Vec::new(), Vec::new());
        for accepted in some {
            match &accepted.authorship {
                Authorship::Signed(bytes) => {
                    let descriptor = SignedDescriptor::parse(bytes.clone())?;
                    // Most peers hand on the same.
                    let kept = self.0.get(&revisions::key(&descriptor));
                    let is_checked =
                        kept.is_some_and(|it| it.accepted.authorship == accepted.authorship);
                    signed.extend((!is_checked).then(|| descriptor.clone()));
                    all.push((descriptor, Kept::inherited(accepted, true)));
                }
                Authorship::Certified(certificate) => {
                    let old = Certified::unchecked(certificate, cx.committee.quorum())?;
                    let descriptor = old.descriptors[0].clone();
                    // Keys that no longer count may be in the liars' hands.
                    let is_proven = old.proves(cx, descriptor.digest());
                    match old.verify_as_seated(&cx.trust, Revoked::Ignored) {
                        Ok(()) => all.push((descriptor, Kept::inherited(accepted, is_proven))),
                        Err(error) if is_proven => return Err(error),
                        // Its committee may be one that a voiding has undone, and that we never knew.
                        Err(_) => {}
                    }
                }
            }
        }
        let descriptors = Vec::from_iter(&signed);
        for verdict in SignedDescriptor::verify_each(&descriptors, cx.network()) {
            verdict?;
        }
        all.retain(|(it, _)| it.profile().standing != Standing::Retired);
        Ok(all)
    }
}
