//! When keys stopped counting, by the documents that an authority has seen itself.
//!
//! A holder's word counts only if its certificate's keys still did when it got that. The newest document dates this
//! badly. It gives a hand-over's planned start, which may be long before the true one. Of revocations it gives
//! only each seat's last, and by height, which says little after an outage.

use std::collections::BTreeMap;

use lanternway_format::{Digest, Epoch, MAX_BATCH_LEAD, Period, PublicKey, Revoked};
use serde::{Deserialize, Serialize};

use crate::{
    Certified, Stored,
    context::Context,
    effects::Effects,
    records::{self, HISTORY, StartError},
};

/// How many of one authority's revocations are remembered. A liar can make one for each document.
const MAX_REVOCATIONS: usize = 64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct History {
    /// The period of our last document of each committee that has handed over.
    epochs: BTreeMap<Epoch, Period>,
    /// By authority, the serials below which it has revoked, and the period of our first document that said so.
    revocations: BTreeMap<PublicKey, BTreeMap<u32, Period>>,
}

impl History {
    /// Forgets what void documents have shown.
    pub fn restore(cx: &Context, stored: &Stored) -> Result<Self, StartError> {
        let mut history: Self = records::read(stored, HISTORY)?.unwrap_or_default();
        history.epochs.retain(|_, it| !cx.network().is_void(*it));
        for known in history.revocations.values_mut() {
            known.retain(|_, it| !cx.network().is_void(*it));
        }
        Ok(history)
    }

    pub fn handle_document(&mut self, cx: &Context, effects: &mut Effects) {
        let Some(newest) = cx.newest_body() else {
            return;
        };
        let before = self.clone();
        let earlier = cx
            .documents()
            .filter(|it| it.body().epoch() < newest.epoch());
        self.epochs
            .extend(earlier.map(|it| (it.body().epoch(), it.period())));
        let committee = cx.trust.committee_at(newest.epoch());
        for key in &newest.keys {
            if let Some(member) = committee.and_then(|it| it.member(key.seat)) {
                let known = self.revocations.entry(member.identity).or_default();
                // A document with a higher one has been passed over.
                known.retain(|below, _| *below <= key.revoked_below);
                if key.revoked_below > 0 {
                    known.entry(key.revoked_below).or_insert(newest.period);
                }
                if known.len() > MAX_REVOCATIONS {
                    known.pop_first();
                }
            }
        }
        self.revocations.retain(|_, known| !known.is_empty());
        if *self != before {
            effects.store(HISTORY, self);
        }
    }

    /// Whether a certificate still proved a descriptor to a holder who got it in this period. That holder knew which
    /// keys had expired, but may have been cut off from revocations and hand-overs.
    pub fn proved(
        &self,
        cx: &Context,
        certified: &Certified,
        descriptor: Digest,
        period: Period,
    ) -> bool {
        let period = period.max(certified.date.period);
        let is_long_past = |then: Period| then.0.saturating_add(MAX_BATCH_LEAD) < period.0;
        // The list was at least this high, so no key is taken for revoked too early.
        let height = (cx.height()).before(cx.newest_period().0.saturating_sub(period.0));
        let begun = cx.trust.handovers().iter().rfind(|it| {
            let before = self.epochs.range(..it.epoch).next_back();
            is_long_past(it.from) && before.is_none_or(|(_, last)| is_long_past(last.next()))
        });
        let epoch = (begun.map_or(Epoch(0), |it| it.epoch)).max(certified.date.epoch);
        let committee = cx.trust.committee_at(epoch).unwrap_or(&cx.committee);
        let counted = certified
            .acceptors(cx, descriptor)
            .filter(|(identity, it)| {
                let mut seen = self.revocations.get(identity).into_iter().flatten();
                committee.seat_of(identity) == Some(it.seat)
                    && !(cx.trust).is_revoked(
                        identity,
                        &it.certificate,
                        Revoked::BeforeBatch(height),
                    )
                    && !seen
                        .any(|(below, then)| it.certificate.serial < *below && is_long_past(*then))
            });
        counted.count() > cx.committee.liars()
    }
}
