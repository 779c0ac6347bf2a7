//! Finishes the retirement of a listed key that another origin has begun.
//!
//! A liar could gather acceptances, refuse the agent, and have the certificate [renewed](super::reposter) months later.
//! Nobody can refuse that, since the last holder of a late upload asks the same. A later upload bars any other
//! descriptor, but not a retirement. So each authority that has accepted one and sees no stamp posts it itself. A
//! certificate has four such authorities, so what can take effect at all does so at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lanternway_format::{
    Digest, Fingerprint, Seat, SignedDescriptor, Timestamp, admission::MAX_DATE_ERROR,
};

use crate::{context::Context, effects::Effects};

/// For how long it is still posted once its date has run out, as a liar may have gathered the acceptances in the last
/// moment. It is no longer, or the end of a partition would retire a relay whose operator had long given up.
const OVERTIME: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct Unfinished {
    /// The latest of each key, and when to post it.
    accepted: BTreeMap<Fingerprint, (SignedDescriptor, Duration)>,
    /// Who has offered each that is in its overtime, since the newest document. Quotas bound this.
    offers: BTreeMap<Digest, BTreeSet<Seat>>,
}

fn date(retirement: &SignedDescriptor) -> Timestamp {
    retirement.descriptor().published
}

fn is_over(cx: &Context, retirement: &SignedDescriptor) -> bool {
    cx.now.wall.since(date(retirement)) > MAX_DATE_ERROR + OVERTIME
}

/// By then an honest origin has had it stamped, or has given up.
fn next_try(cx: &Context) -> Duration {
    cx.after(2 * cx.timing.upload)
}

impl Unfinished {
    pub fn handle_accepted(&mut self, cx: &Context, retirement: &SignedDescriptor) {
        if cx.listed(retirement.profile()).is_some() {
            let entry = self.accepted.entry(retirement.profile().identity.id());
            let (known, _) = entry.or_insert_with(|| (retirement.clone(), next_try(cx)));
            if date(known) < date(retirement) {
                *known = retirement.clone();
            }
        }
    }

    /// Notes an offer, and says whether the retirement is in its overtime and an honest authority has accepted it.
    pub fn excuses_date(
        &mut self,
        cx: &Context,
        origin: Seat,
        retirement: &SignedDescriptor,
    ) -> bool {
        if cx.now.wall.since(date(retirement)) <= MAX_DATE_ERROR || is_over(cx, retirement) {
            return false;
        }
        let origins = self.offers.entry(retirement.digest()).or_default();
        origins.insert(origin);
        let own = self.accepted.get(&retirement.profile().identity.id());
        origins.len() > cx.committee.liars()
            || own.is_some_and(|(it, _)| it.digest() == retirement.digest())
    }

    pub fn handle_document(&mut self) {
        self.offers.clear();
    }

    /// Those to post now.
    pub fn due(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        is_retired: impl Fn(Fingerprint) -> bool,
    ) -> Vec<SignedDescriptor> {
        let mut due = Vec::new();
        self.accepted.retain(|id, (retirement, turn)| {
            if is_retired(*id) || is_over(cx, retirement) {
                return false;
            }
            if effects.wait_until(*turn) {
                due.push(retirement.clone());
                *turn = next_try(cx);
                effects.wake_at(*turn);
            }
            true
        });
        due
    }
}
