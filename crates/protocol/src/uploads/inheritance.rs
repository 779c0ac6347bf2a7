//! Hands acceptances on to an authority that has lost its disk, or has taken over a seat.
//!
//! It may be the only honest one that two quorums of acceptances share. So its peers give it each descriptor that they
//! have accepted and that may yet be listed, and it refuses what it would have refused had it accepted them all.
//! Each comes with its relay's signature, so a liar can't claim a revision that the relay never chose.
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
    CertificateError, Certified, Stored,
    context::Context,
    effects::Effects,
    message::{Accepted, Authorship},
    records::{self, AUTHORSHIP, StartError},
};

/// The most that is handed on a second time for keys that aren't listed. No budget has paid for those, so liars can
/// sign any number. That is 5,000 ordinary descriptors.
const MAX_UNPAID_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Inheritance(BTreeMap<Key, Kept>);

#[derive(Serialize, Deserialize)]
struct Kept {
    accepted: Accepted,
    /// Its earliest place in a peer's answer, if we were handed it.
    inherited: Option<usize>,
}

impl Inheritance {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        let all = records::read_all::<(Key, Kept)>(stored, AUTHORSHIP)?;
        Ok(Self(all.into_iter().map(|(_, it)| it).collect()))
    }

    pub fn heights(&self) -> impl Iterator<Item = (Key, Height)> {
        (self.0.iter()).map(|(key, kept)| (*key, kept.accepted.height))
    }

    pub fn signed(&self) -> impl Iterator<Item = (Digest, &Bytes)> {
        (self.0.iter()).filter_map(|(key, kept)| match &kept.accepted.authorship {
            Authorship::Signed(bytes) => Some((key.2, bytes)),
            Authorship::Certified(_) => None,
        })
    }

    /// Keeps what we accept, or what we are handed in this place of an answer.
    pub fn keep(
        &mut self,
        effects: &mut Effects,
        key: Key,
        mut accepted: Accepted,
        mut inherited: Option<usize>,
    ) {
        if let Some(known) = self.0.get(&key) {
            accepted.height = accepted.height.max(known.accepted.height);
            inherited = inherited.into_iter().chain(known.inherited).min();
            if (accepted.height, inherited) == (known.accepted.height, known.inherited) {
                return;
            }
        }
        let kept = Kept {
            accepted,
            inherited,
        };
        effects.store(AUTHORSHIP.of(key.2), &(key, &kept));
        self.0.insert(key, kept);
    }

    /// The highest revision, from this one's on, of another descriptor that we were handed. Our seat may have
    /// accepted a twin of this one, for which that stood in.
    pub fn rival_of(&self, key: &Key) -> Option<u32> {
        let mut later = self.0.range(revisions::span(key.0, key.1, u32::MAX));
        let (rival, _) = later.rfind(|(other, kept)| *other != key && kept.inherited.is_some())?;
        Some(rival.1)
    }

    /// What a peer needs beside the uploads that we have stamped, and whether none of it had to be left out.
    ///
    /// Liars can have us accept many revisions of one key. The highest bars the others, and two of those bar each other.
    pub fn to_hand_on(&self, cx: &Context, held: &Holdings) -> (Vec<Accepted>, bool) {
        let is_renewal = |kept: &Kept| matches!(kept.accepted.authorship, Authorship::Certified(_));
        let mut open = Vec::from_iter(self.0.iter().rev());
        open.retain(|(key, kept)| !held.hands_on(cx, &key.2, kept.accepted.height));
        // A certificate's keys may no longer count, so it stands in for no signature.
        open.sort_by_key(|(_, kept)| is_renewal(kept));
        let mut chosen = Vec::new();
        for of_relay in open.chunk_by(|a, b| (a.0.0, is_renewal(a.1)) == (b.0.0, is_renewal(b.1))) {
            let (relay, highest, _) = *of_relay[0].0;
            let is_listed = cx.newest_body().is_some_and(|it| it.find(relay).is_some());
            let height =
                (of_relay.iter().map(|it| it.1.accepted.height)).fold(Height::ZERO, Height::max);
            let place = of_relay.iter().map(|it| it.1.inherited).min().flatten();
            for (_, kept) in of_relay.iter().take(2).filter(|it| it.0.1 == highest) {
                let authorship = kept.accepted.authorship.clone();
                chosen.push((
                    place.filter(|_| !is_listed),
                    Accepted { height, authorship },
                ));
            }
        }
        // In this order the peers take turns, so a liar's long answer pushes out only its own end.
        chosen.sort_by_key(|(unpaid_place, _)| *unpaid_place);
        let mut unpaid_bytes = 0;
        chosen.retain(|(unpaid_place, accepted)| {
            unpaid_bytes += unpaid_place.map_or(0, |_| binary::encode(accepted).len());
            unpaid_bytes <= MAX_UNPAID_BYTES
        });
        let chosen = chosen.into_iter().map(|(_, accepted)| accepted);
        (chosen.collect(), unpaid_bytes <= MAX_UNPAID_BYTES)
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

    /// Those that take a revision, and that their relays are known to have signed.
    pub fn checked(
        &self,
        cx: &Context,
        some: &[Accepted],
    ) -> Result<Vec<(SignedDescriptor, Accepted)>, CertificateError> {
        let (mut signed, mut proven) = (Vec::new(), Vec::new());
        for accepted in some {
            match &accepted.authorship {
                Authorship::Signed(bytes) => {
                    let descriptor = SignedDescriptor::parse(bytes.clone())?;
                    // Most peers hand on the same.
                    let kept = self.0.get(&revisions::key(&descriptor));
                    let is_checked =
                        kept.is_some_and(|it| it.accepted.authorship == accepted.authorship);
                    signed.extend((!is_checked).then(|| descriptor.clone()));
                    proven.push((descriptor, accepted.clone()));
                }
                Authorship::Certified(certificate) => {
                    let old = Certified::unchecked(certificate, cx.committee.quorum())?;
                    let descriptor = old.descriptors[0].clone();
                    // Keys that no longer count may be in the liars' hands.
                    if old.proves(cx, descriptor.digest()) {
                        old.verify_as_seated(&cx.trust, Revoked::Ignored)?;
                        proven.push((descriptor, accepted.clone()));
                    }
                }
            }
        }
        let descriptors = Vec::from_iter(&signed);
        for verdict in SignedDescriptor::verify_each(&descriptors, cx.network()) {
            verdict?;
        }
        proven.retain(|(it, _)| it.profile().standing != Standing::Retired);
        Ok(proven)
    }
}
