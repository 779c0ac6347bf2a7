//! The members' confirmations and releases of the next hand-over.
//!
//! A pledge rests on six confirmations, and the new committee on six releases. Some of their signers may
//! be gone for good by the next restart, the leaver above all, and can't sign again. So each quorum is
//! stored beside the pledge.

use std::collections::BTreeMap;

use lanternway_format::{
    Committee, Digest, EndorsementError, Epoch, Handover, KeyCertificate, Network, Period, Purpose,
    Revoked, Seat, Trust, VoidPeriods,
};
use serde::{Deserialize, Serialize};

use crate::{
    Checked, Claim, Signed, Topic,
    context::Context,
    effects::Effects,
    offence::{Offence, require},
    records::CONSENTS,
};

pub(super) type BySeat = BTreeMap<Seat, Checked<Signed>>;

#[derive(Default)]
pub(super) struct Consents {
    /// Each member's. Until we confirm a hand-over, they may be of any.
    pub confirmations: BySeat,
    /// Of the hand-over that we have confirmed.
    pub releases: BySeat,
    /// How far they had come when they were last stored.
    stored: Option<Progress>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredConsents {
    pub epoch: Epoch,
    /// What we sign when we confirm or release that hand-over.
    pub subject: Digest,
    confirmations: Vec<Signed>,
    releases: Vec<Signed>,
}

impl StoredConsents {
    pub fn show_final_naming(&self, committee: &Committee) -> bool {
        show_final_naming(committee, self.confirmations.iter().copied())
    }
}

/// Whether an honest one among these confirmations' signers knew that a naming was final.
pub(super) fn show_final_naming(committee: &Committee, all: impl Iterator<Item = Signed>) -> bool {
    let firm = all.filter(|it| it.claim.topic == Topic::Confirmation);
    firm.count() > committee.liars()
}

/// What is worth a write. A liar can send ever earlier releases, and that alone changes none of this.
#[derive(PartialEq)]
struct Progress {
    subject: Digest,
    is_confirmed: bool,
    start: Option<Period>,
}

impl Consents {
    /// Those that were stored and are still good for this hand-over.
    pub fn restore(trust: &Trust, handover: &Handover, stored: &StoredConsents) -> Self {
        let subject = subject(trust.network(), handover);
        let good = |all: &[Signed]| {
            let all = all.iter().filter(|it| it.claim.subject == subject);
            all.filter_map(|it| Some((it.seat(), it.check(trust, Revoked::ByNow).ok()?)))
                .collect()
        };
        let mut consents = Self {
            confirmations: good(&stored.confirmations),
            releases: good(&stored.releases),
            stored: None,
        };
        consents.stored = Some(consents.progress(trust.committee(), stored.subject));
        consents
    }

    /// Stores them if a quorum of either kind is new.
    pub fn store(&mut self, cx: &Context, effects: &mut Effects, handover: &Handover) {
        let subject = subject(cx.network(), handover);
        let progress = self.progress(&cx.committee, subject);
        let stored = self.stored.get_or_insert(Progress {
            subject: handover.digest(),
            is_confirmed: false,
            start: None,
        });
        if *stored != progress {
            *stored = progress;
            let consents = StoredConsents {
                epoch: handover.epoch,
                subject,
                confirmations: self.confirming(subject).collect(),
                releases: self.releases.values().map(|it| **it).collect(),
            };
            effects.store(CONSENTS.of(handover.epoch), &consents);
        }
    }

    fn progress(&self, committee: &Committee, subject: Digest) -> Progress {
        Progress {
            subject,
            is_confirmed: self.confirming(subject).count() >= committee.quorum(),
            start: self.start(committee),
        }
    }

    pub fn confirming(&self, subject: Digest) -> impl Iterator<Item = Signed> {
        let all = self.confirmations.values().map(|it| **it);
        all.filter(move |it| it.claim.subject == subject)
    }

    /// The members that have released this period.
    pub fn releasers(&self, period: Period) -> impl Iterator<Item = Seat> {
        let all = self.releases.values();
        all.filter(move |it| it.claim.period <= period)
            .map(|it| it.seat())
    }

    /// The first period that a quorum has released.
    pub fn start(&self, committee: &Committee) -> Option<Period> {
        let mut periods = Vec::from_iter(self.releases.values().map(|it| it.claim.period));
        periods.sort_unstable();
        periods.get(committee.quorum() - 1).copied()
    }

    pub fn retain(&mut self, keeps: impl Fn(&Signed) -> bool) {
        self.confirmations.retain(|_, signed| keeps(signed));
        self.releases.retain(|_, signed| keeps(signed));
    }
}

/// What a confirmation or release of this hand-over signs.
///
/// A document of a void period may have named it, and operators may then still replace it. Whatever was
/// signed on that document's word must never count again, so the subject includes those periods.
pub(super) fn subject(network: &Network, handover: &Handover) -> Digest {
    subject_under(&network.file().void, handover)
}

/// The [`subject`] under a network file with these void periods.
pub(super) fn subject_under(void: &[VoidPeriods], handover: &Handover) -> Digest {
    let void = void.iter().filter(|it| handover.may_be_named_in(it.last));
    let mut void = Vec::from_iter(void.map(|it| (it.first, it.last)));
    void.sort_unstable();
    match void.is_empty() {
        true => handover.digest(),
        false => Digest::of_value(&(handover.digest(), void)),
    }
}

pub(super) fn claim(network: &Network, topic: Topic, handover: &Handover, period: Period) -> Claim {
    Claim {
        topic,
        epoch: handover.epoch.previous(),
        period,
        subject: subject(network, handover),
    }
}

/// Checks that a peer's list has only claims of this purpose on this hand-over.
pub(super) fn check_list(
    cx: &Context,
    purpose: Purpose,
    handover: &Handover,
    list: &[Signed],
) -> Result<(), Offence> {
    require(
        list.len() <= Committee::MAX_MEMBERS,
        Offence::TooManyReleases(list.len()),
    )?;
    list.iter().try_for_each(|signed| {
        let Claim { topic, period, .. } = signed.claim;
        require(
            topic.purpose() == purpose
                && signed.claim == claim(cx.network(), topic, handover, period),
            Offence::ReleaseOfOtherHandover(signed.seat()),
        )
    })
}

/// The period in which a key must be good to confirm or release. An authority that has lost its disk
/// or was cut off has only its clock to tell.
fn present(cx: &Context) -> Period {
    let by_clock = cx.network().schedule().period_at(cx.now.wall);
    by_clock.max(cx.newest_period())
}

/// Checks a confirmation or a release that a peer has sent.
pub(super) fn check(cx: &Context, signed: &Signed) -> Result<Checked<Signed>, EndorsementError> {
    let checked = check_in(signed, &cx.trust, present(cx))?;
    match cx.trust.committee_at(signed.claim.epoch) {
        Some(committee) if cx.distrusts(signed) => {
            let member = &committee.members()[signed.seat().index()];
            Err(EndorsementError::Revoked(member.name.clone()))
        }
        _ => Ok(checked),
    }
}

/// Whether peers take what we confirm or release with this key of ours.
pub(super) fn is_current(cx: &Context, key: &KeyCertificate) -> bool {
    !key.has_expired_by(cx.network().schedule(), present(cx))
        && !cx.distrusted.has(&cx.identity, key)
}

/// Checks a confirmation or a release, whose key must be neither revoked nor expired in `period`. Its
/// signer chooses the claim's own period. If that alone counted, a key that expired years ago could make
/// a third liar, and bring back a hand-over that was replaced.
pub(super) fn check_in(
    signed: &Signed,
    trust: &Trust,
    period: Period,
) -> Result<Checked<Signed>, EndorsementError> {
    let checked = signed.check(trust, Revoked::ByNow)?;
    let key = &signed.endorsement.certificate;
    match trust
        .committee_at(signed.claim.epoch)
        .and_then(|committee| committee.member(signed.seat()))
    {
        Some(member) if key.has_expired_by(trust.network().schedule(), period) => {
            Err(EndorsementError::Expired {
                name: member.name.clone(),
                period,
            })
        }
        _ => Ok(checked),
    }
}
