//! Which [late](super::reposter) uploads the list still owes, and what makes a peer admit one.
//!
//! A late upload is a batch like any other, but for its descriptors' dates. Those kept old descriptors out, and the list's
//! [memory of who left](Departures) does that in their place. Holder and peer ask that memory the same question.
//!
//! [`Departures`]: lanternway_format::admission::Departures

use lanternway_format::{
    Digest, Fingerprint, Period, Profile, Revoked, SignedDescriptor, Standing,
    admission::{Bar, Edition, MAX_DATE_ERROR},
};

use super::{
    dates::{MAX_DRIFT, may_stamp},
    previous_release::{drops::Drops, words::Words},
};
use crate::{
    CertificateError, Certified,
    context::Context,
    message::{Batch, Date, Renewal},
    offence::Offence,
};

/// A descriptor of a batch that its relay is known to have signed.
pub(super) struct Proven {
    pub bit: usize,
    pub descriptor: SignedDescriptor,
    pub is_probed: bool,
}

/// What places an upload that has a certificate of this date.
///
/// It was signed before that, whatever it says. One that claimed to be from the future would otherwise be above the floor
/// for ever, and be listed again whenever the annex had forgotten its key.
pub(super) fn edition(cx: &Context, descriptor: &SignedDescriptor, certified: Date) -> Edition {
    let mut period = certified.period;
    // A void period may be far ahead too, but the list says at which height it went on.
    if certified.may_follow_void(cx.network()) {
        let documents = cx.height().since(cx.counted_height(certified));
        period = period.min(Period(cx.newest_period().0.saturating_sub(documents)));
    }
    let (edition, schedule) = (cx.edition(descriptor), cx.network().schedule());
    let latest = schedule.valid_until(Period(period.0.saturating_add(MAX_DRIFT)));
    Edition {
        signed: edition.signed.min(latest),
        ..edition
    }
}

/// Whether no document so far has shown this upload, or a later one of its key.
pub(super) fn is_unlisted(
    cx: &Context,
    drops: &Drops,
    (edition, certified): (Edition, Date),
    standing: Standing,
) -> bool {
    !(cx.newest_body()).is_some_and(|it| it.shows_rank(edition.relay, Profile::RETIRED_RANK))
        && (standing == Standing::Retired
            || match cx.bar(edition) {
                Some(Bar::Listed(_)) => false,
                // The annex can't tell the entries from before and after its counter began again.
                _ if drops.has_voided(edition.relay) => drops.rule_out(cx, edition, certified),
                Some(Bar::Floor) => drops.rule_out(cx, edition, certified),
                Some(Bar::Left(_)) => false,
                None => true,
            })
}

/// Whether this is the rank of the key's retirement, or else of its entry, or else of its `left` line.
pub(super) fn is_newest(cx: &Context, relay: Fingerprint, rank: u64) -> bool {
    cx.newest_body().is_some_and(|body| match body.find(relay) {
        _ if body.retired.contains_key(&relay) => rank == Profile::RETIRED_RANK,
        Some(entry) => rank == entry.profile.rank(),
        None => Some(rank) == cx.departures.revision(relay).map(u64::from),
    })
}

/// The batch that a renewal asks for, with the signatures that its old certificate carries.
pub(super) fn batch_of(renewal: &Renewal) -> Batch {
    let signed = Vec::from_iter(renewal.old.signed());
    let slot = |digest: &Digest| {
        let found = signed.iter().find(|(named, _)| named == digest);
        found.map(|(_, it)| (*it).clone()).unwrap_or_default()
    };
    Batch {
        descriptors: renewal.header.descriptors.iter().map(slot).collect(),
        header: renewal.header.clone(),
    }
}

/// Those of a renewal's descriptors that are unlisted, and either among the `signed` or proven otherwise.
///
/// An authority that got an upload from a liar or an earlier release may lack its signature. The old certificate stands in
/// for that while one of the keys that still count must be honest, but only once it is too old for a stamp: a lying origin
/// could otherwise get a receipt from stampers that have no signature.
pub(super) fn admissible(
    cx: &Context,
    (drops, words): (&Drops, &mut Words),
    renewal: &Renewal,
    signed: &[Proven],
) -> Result<Vec<Proven>, Offence> {
    let old = Certified::unchecked(&renewal.old, cx.committee.quorum())?;
    // Without this, a liar could post at any time what no quorum ever accepted.
    old.verify_as_seated(&cx.trust, Revoked::Ignored)?;
    let holder = Words::giver(cx, renewal)?;
    let may_stand_in = !cx.all_send_signatures() || !may_stamp(cx, old.date, renewal.header.period);
    let mut admissible = Vec::new();
    for (bit, digest) in renewal.header.descriptors.iter().enumerate() {
        let descriptor = old.descriptors.iter().find(|it| it.digest() == *digest);
        let descriptor = descriptor.ok_or(CertificateError::Shape)?;
        let standing = descriptor.profile().standing;
        let is_true = old.proves(cx, *digest);
        let place = (edition(cx, descriptor, old.date), old.date);
        if is_unlisted(cx, drops, place, standing)
            && (signed.iter().any(|it| it.bit == bit)
                || may_stand_in && (is_true || words.prove(cx, &old, descriptor, holder)))
        {
            admissible.push(Proven {
                bit,
                descriptor: descriptor.clone(),
                // Liars with old keys choose a false certificate's date.
                is_probed: is_true && first_probe_serves(cx, descriptor, old.date),
            });
        }
    }
    Ok(admissible)
}

/// Whether an old certificate of this date stands in for a probe. It does for as long as the entry would have
/// lasted without another, if it can be the descriptor's first. A renewal's own certificate shows no probe.
pub(super) fn first_probe_serves(cx: &Context, descriptor: &SignedDescriptor, old: Date) -> bool {
    let last_upload = descriptor.descriptor().published + MAX_DATE_ERROR;
    let last_vote = cx.network().schedule().round_at(last_upload).next();
    cx.would_still_list(old) && old.period.0 <= last_vote.0.saturating_add(MAX_DRIFT)
}
