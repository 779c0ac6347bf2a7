//! When keys stopped counting, by the documents that an authority has seen or archived.
//!
//! A holder's word counts only if its certificate's keys still did when it got that. The newest document dates this
//! badly. It gives a hand-over's planned start, which may be long before the true one. Of revocations it gives
//! only each seat's last, and by height, which says little after an outage.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{Body, Digest, Epoch, Height, MAX_BATCH_LEAD, Period, PublicKey, Revoked};
use serde::{Deserialize, Serialize};

use super::reserve::DOCUMENTS_KEPT;
use crate::{
    Action, Certified, Stored,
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
    /// The documents to read back, since a child of each showed a revocation earlier than we knew, and that child's period.
    unread: BTreeMap<(Height, Period), Period>,
    #[serde(skip)]
    next_load: Duration,
}

impl History {
    /// Forgets what void documents have shown.
    pub fn restore(cx: &Context, stored: &Stored) -> Result<Self, StartError> {
        let mut history: Self = records::read(stored, HISTORY)?.unwrap_or_default();
        history.epochs.retain(|_, it| !cx.network().is_void(*it));
        for known in history.revocations.values_mut() {
            known.retain(|_, it| !cx.network().is_void(*it));
        }
        history.unread.retain(|it, _| !cx.network().is_void(it.1));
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
        for (identity, below) in revocations_in(cx, newest) {
            // A document with a higher one has been passed over.
            (self.revocations.entry(identity).or_default()).retain(|known, _| *known <= below);
        }
        self.revocations.retain(|_, known| !known.is_empty());
        // No archive has these any more, so what their children showed may have been revoked at any time before.
        let is_gone = |it: &(Height, _), _: &mut _| cx.height().since(it.0) >= DOCUMENTS_KEPT;
        for (_, child) in self.unread.extract_if(.., is_gone) {
            let dates = self.revocations.values_mut().flat_map(BTreeMap::values_mut);
            (dates.filter(|it| **it == child)).for_each(|it| *it = Period(0));
        }
        self.date_revocations(cx, newest);
        if *self != before {
            effects.store(HISTORY, self);
        }
    }

    /// Goes back from this document for as long as each tells us something new.
    fn date_revocations(&mut self, cx: &Context, body: &Body) {
        let before = self.revocations.clone();
        for (identity, below) in revocations_in(cx, body).filter(|it| it.1 > 0) {
            let known = self.revocations.entry(identity).or_default();
            let since = known.entry(below).or_insert(body.period);
            *since = body.period.min(*since);
            if known.len() > MAX_REVOCATIONS {
                known.pop_first();
            }
        }
        if let Some(parent) = body.parent.filter(|_| self.revocations != before) {
            match cx.document(parent.digest) {
                Some(parent) => self.date_revocations(cx, parent.body()),
                None => {
                    _ = self
                        .unread
                        .insert((body.height.before(1), parent.period), body.period)
                }
            }
        }
    }

    pub fn read_back(&mut self, cx: &Context, effects: &mut Effects) {
        if let Some(&(_, period)) = self.unread.keys().next_back()
            && effects.every(&mut self.next_load, cx.timing.ping)
        {
            effects.act(Action::Load(period));
        }
    }

    pub fn handle_archived(&mut self, cx: &Context, effects: &mut Effects, body: &Body) {
        if self.unread.remove(&(body.height, body.period)).is_some() {
            self.next_load = Duration::ZERO;
            self.date_revocations(cx, body);
            effects.store(HISTORY, self);
        }
    }

    /// Whether the archive can date no revocation better.
    pub fn is_read(&self) -> bool {
        self.unread.is_empty()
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
        // So no key is taken for revoked too early.
        let height = cx.least_height_in(period);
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

/// Each member, and the serial below which this document says that it has revoked.
fn revocations_in(cx: &Context, body: &Body) -> impl Iterator<Item = (PublicKey, u32)> {
    let committee = cx.trust.committee_at(body.epoch());
    (body.keys.iter())
        .filter_map(move |key| Some((committee?.member(key.seat)?.identity, key.revoked_below)))
}
