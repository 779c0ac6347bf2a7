//! Judges a holder's request to [renew](super::reposter) a certificate.
//!
//! Only a holder that accepted an upload has its relay's signature.
//! Without that, a late upload is proven once more seats speak for it than there are liars, each
//! under a key that counts today. A seat speaks by its acceptance in the old certificate, or by its *word* as a holder,
//! which it signs with each request. An honest one gives no word for [hearsay](super::hearsay). But it may not yet
//! know that it was deceived while cut off, so its word says when it got the certificate, and receivers judge that too.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{
    Digest, Revoked, Seat, SignedDescriptor, Standing, admission::MAX_DATE_ERROR,
};

use super::{Dropped, acceptor::MAX_DRIFT};
use crate::{
    CertificateError, Certified, Message,
    certified::Date,
    context::Context,
    effects::Effects,
    message::{Certificate, Renewal},
    offence::{Offence, require},
};

/// Who has spoken for each upload since the newest document. Origins' quotas bound it.
#[derive(Default)]
pub(super) struct Renewals(BTreeMap<Digest, Speakers>);

/// Liars choose the date of a false certificate, so each seat counts only for what its own date allows.
#[derive(Default)]
struct Speakers {
    /// Those by whose date the upload can't have been dropped.
    of_upload: BTreeSet<Seat>,
    /// Those by whose date it also needs no new probe.
    of_probe: BTreeSet<Seat>,
}

/// A descriptor of a batch that its relay is known to have signed.
pub(super) struct Proven {
    pub bit: usize,
    pub descriptor: SignedDescriptor,
    pub is_probed: bool,
}

impl Renewals {
    /// Returns what is now proven, and no document has listed. The origin is told of what has been dropped.
    pub fn handle(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        dropped: &Dropped,
        renewal: &Renewal,
    ) -> Result<Vec<Proven>, Offence> {
        let old = Certified::unchecked(&renewal.old, cx.committee.quorum())?;
        old.verify_as_seated(&cx.trust, Revoked::Ignored)?;
        let (holder, history) = (holder(cx, renewal)?, &dropped.history);
        let (mut proven, mut gone) = (Vec::new(), Vec::new());
        for (bit, digest) in renewal.header.descriptors.iter().enumerate() {
            let descriptor = old.descriptors.iter().find(|it| it.digest() == *digest);
            let descriptor = descriptor.ok_or(CertificateError::Shape)?;
            let profile = descriptor.profile();
            if dropped.has(cx, profile.identity.id(), profile.rank(), old.date) {
                gone.push(*digest);
            } else if dropped.can_judge(cx, profile, old.date)
                && !cx.newest_body().is_some_and(|it| it.supersedes(profile))
            {
                let speakers = self.0.entry(subject(descriptor)).or_default();
                let holder = holder.filter(|_| {
                    history.is_read() && history.proved(cx, &old, *digest, renewal.held_since)
                });
                let seats = || old.speakers(cx, *digest).chain(holder);
                speakers.of_upload.extend(seats());
                if first_probe_serves(cx, descriptor, old.date) {
                    speakers.of_probe.extend(seats());
                }
                if speakers.of_upload.len() > cx.committee.liars()
                    || speaks_for_itself(cx, dropped, &renewal.old, *digest)
                {
                    proven.push(Proven {
                        bit,
                        descriptor: descriptor.clone(),
                        is_probed: speakers.of_probe.len() > cx.committee.liars(),
                    });
                }
            }
        }
        if !gone.is_empty() {
            let origin = cx.identity_of(renewal.header.origin);
            effects.send(origin, Message::Dropped(gone));
        }
        Ok(proven)
    }
}

/// Checks the origin's word. Returns its seat, if the key counts.
fn holder(cx: &Context, renewal: &Renewal) -> Result<Option<Seat>, Offence> {
    let Renewal { header, word, .. } = renewal;
    require(word.seat == header.origin, Offence::OtherOrigin(word.seat))?;
    let statement = Renewal::statement(cx.network(), header, &renewal.old, renewal.held_since);
    (cx.trust).check(header.epoch, Revoked::Ignored, [(statement, word)])?;
    let counts = cx.key_counts(&cx.identity_of(word.seat), &word.certificate);
    Ok(counts.then_some(word.seat))
}

/// Whether a certificate has a descriptor with its relay's signature, and no entry of it can have been dropped. The
/// certificate's date may be false, so this takes the earliest that the descriptor's own allows.
fn speaks_for_itself(cx: &Context, dropped: &Dropped, old: &Certificate, digest: Digest) -> bool {
    let mut slots = old
        .batch
        .header
        .descriptors
        .iter()
        .zip(&old.batch.descriptors);
    let slot = slots.find(|(named, slot)| **named == digest && !slot.is_empty());
    let signed = slot.and_then(|(_, slot)| SignedDescriptor::parse(slot.clone()).ok());
    signed.is_some_and(|signed| {
        let (profile, claimed) = (signed.profile(), Date::of(&old.batch.header));
        let first_upload = signed.descriptor().published - MAX_DATE_ERROR;
        let period = claimed
            .period
            .min(cx.network().schedule().round_at(first_upload));
        let earliest = Date {
            period,
            height: cx.least_height_in(period),
            ..claimed
        };
        signed.digest() == digest
            && dropped.can_judge(cx, profile, earliest)
            && !dropped.has(cx, profile.identity.id(), profile.rank(), earliest)
            && signed.verify(cx.network()).is_ok()
    })
}

/// What a seat speaks for. All retirements of a key say the same, and its holders may each have kept another.
fn subject(descriptor: &SignedDescriptor) -> Digest {
    match descriptor.profile().standing {
        Standing::Retired => Digest::of_value(&descriptor.profile().identity),
        Standing::Active | Standing::Leaving => descriptor.digest(),
    }
}

/// Whether an old certificate of this date stands in for a probe. It does for as long as the entry would have
/// lasted without another, if it can be the descriptor's first. A renewal's own certificate shows no probe.
pub(super) fn first_probe_serves(cx: &Context, descriptor: &SignedDescriptor, old: Date) -> bool {
    let last_upload = descriptor.descriptor().published + MAX_DATE_ERROR;
    let last_vote = cx.network().schedule().round_at(last_upload).next();
    cx.would_still_list(old) && old.period.0 <= last_vote.0.saturating_add(MAX_DRIFT)
}
