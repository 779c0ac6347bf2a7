//! Leaving a round in which a member has committed.
//!
//! Such a member can't release the round, since it may have helped to decide it. If others have released it, neither
//! committee may have a quorum. So it *parts*: it stops acting, and shows the prepares that it last committed on, as
//! a request for a view does. A release is such a report with nothing to show.
//!
//! If the old committee has decided, any six reports include one by an honest member that committed, and the latest
//! prepares among them are for that document. So the new committee may [finish the round](crate::round::Inherited)
//! with that document. It makes one of its own only on six releases, which show that nothing was decided.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Committee, Digest, Epoch, Period, PublicKey};

use super::{
    Seating, Standing,
    consents::{self, is_current, subject},
};
use crate::{
    Claim, Message, Stored, Topic, View,
    context::Context,
    effects::Effects,
    message::Parting,
    offence::{Offence, require},
    records::{self, PARTINGS, StartError},
    round::Inherited,
};

/// Those of one period.
#[derive(Default)]
pub(super) struct Partings {
    /// What we show. Once they are enough they stay as they are, so that our followers know what we may propose.
    own: Vec<Parting>,
    /// The longest list that each peer has shown.
    shown: BTreeMap<PublicKey, Vec<Parting>>,
}

impl Partings {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        Ok(Self {
            own: records::read(stored, PARTINGS)?.unwrap_or_default(),
            ..Self::default()
        })
    }

    fn are_of(&self, period: Period) -> bool {
        self.own.iter().any(|it| it.signed.claim.period == period)
    }

    fn begin(&mut self, period: Period) {
        if !self.are_of(period) {
            self.own.clear();
            self.shown.clear();
        }
    }
}

impl Seating {
    /// Takes the partings that a peer knows of, if they are of the `open` round.
    pub fn handle_partings(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        (from, open): (PublicKey, Period),
        mut list: Vec<Parting>,
    ) -> Result<(), Offence> {
        let is_short = list.len() <= Committee::MAX_MEMBERS;
        require(is_short, Offence::TooManyReleases(list.len()))?;
        list.retain(|it| self.counts(cx, it, open));
        if list.is_empty() {
            return Ok(());
        }
        for parting in list.iter().filter(|it| !self.partings.own.contains(it)) {
            consents::check(cx, &parting.signed)?;
            parting.prepared.clone().check(&cx.trust)?;
        }
        self.partings.begin(open);
        self.gather(cx, effects, open, &list);
        let shown = self.partings.shown.entry(from).or_default();
        // Messages may pass each other.
        if shown.len() <= list.len() {
            *shown = list;
        }
        Ok(())
    }

    /// Parts from the open round, if we would have released it but for our commit.
    pub(super) fn part(&mut self, cx: &Context, effects: &mut Effects, standing: &Standing) {
        if let Some(prepared) = standing.committed.clone()
            && let Some(claim) = self.parting_from(cx, &prepared.claim)
            && self.is_given_up(cx, claim.period, standing)
            && !self.has_parted(cx, claim.epoch, claim.period)
            && let Some((signer, seat)) = cx.signer(claim.period)
            && is_current(cx, &signer.certificate)
        {
            let signed = claim.sign(cx.network(), signer, seat);
            self.partings.begin(claim.period);
            self.gather(cx, effects, claim.period, &[Parting { signed, prepared }]);
        }
    }

    /// Adds these to what we show. They are stored first, since ours binds us, and since we must not go back to the
    /// old committee once a newcomer has caught up from us.
    fn gather(&mut self, cx: &Context, effects: &mut Effects, period: Period, list: &[Parting]) {
        if self.document_of(cx, &self.partings.own, period).is_some() {
            return;
        }
        let before = self.partings.own.len();
        for parting in list {
            let mut known = (self.partings.own.iter()).filter(|it| self.counts(cx, it, period));
            if known.all(|it| it.signed.seat() != parting.signed.seat()) {
                self.partings.own.push(parting.clone());
            }
        }
        if self.partings.own.len() > before {
            effects.store(PARTINGS, &self.partings.own);
            self.spread(cx, effects, None);
        }
    }

    /// Whether we have said that we prepare and commit no more in this round.
    pub fn has_parted(&self, cx: &Context, epoch: Epoch, period: Period) -> bool {
        let seat = (cx.trust.committee_at(epoch)).and_then(|it| it.seat_of(&cx.identity));
        (self.partings.own.iter().map(|it| &it.signed))
            .any(|it| (Some(it.seat()), it.claim.epoch, it.claim.period) == (seat, epoch, period))
    }

    /// Whether partings start the new committee in this period. Six must have released the next, so that the old
    /// committee never acts again.
    pub(super) fn is_handed_on(&self, cx: &Context, period: Period) -> bool {
        self.document_of(cx, &self.partings.own, period).is_some()
            && self.consents.releasers(period.next()).count() >= cx.committee.quorum()
    }

    /// What the round of this committee may take over from the one before.
    pub fn inherited(&self, cx: &Context, epoch: Epoch, period: Period) -> Inherited {
        if epoch != self.next_epoch() || !self.partings.are_of(period) {
            return Inherited::default();
        }
        let lists = (self.partings.shown.iter()).chain([(&cx.identity, &self.partings.own)]);
        Inherited {
            documents: lists
                .filter_map(|(by, list)| Some((*by, self.document_of(cx, list, period)?)))
                .collect(),
            is_binding: self.consents.releasers(period).count() < cx.committee.quorum(),
        }
    }

    /// Once a hand-over is confirmed, even an empty list is sent. A peer of version 6 may part only once six have sent one.
    pub(super) fn partings_to_spread(&self, cx: &Context) -> Option<Message> {
        self.pending()?;
        let mut list = self.partings.own.clone();
        list.retain(|it| {
            let period = it.signed.claim.period;
            period > cx.newest_period() && self.counts(cx, it, period)
        });
        Some(Message::Partings(list))
    }

    /// The document of these partings' latest prepares, if they and the releases are a quorum.
    fn document_of(&self, cx: &Context, list: &[Parting], period: Period) -> Option<Digest> {
        let good = || list.iter().filter(|it| self.counts(cx, it, period));
        let seats = (good().map(|it| it.signed.seat())).chain(self.consents.releasers(period));
        let latest = good().max_by_key(|it| it.prepared.claim.view())?;
        (BTreeSet::from_iter(seats).len() >= cx.committee.quorum())
            .then_some(latest.prepared.claim.subject)
    }

    /// Whether it is for this round and the hand-over that we have confirmed, by a key that we still trust.
    fn counts(&self, cx: &Context, parting: &Parting, period: Period) -> bool {
        let Parting { signed, prepared } = parting;
        signed.claim.period == period
            && self.parting_from(cx, &prepared.claim) == Some(signed.claim)
            && !cx.distrusts(signed)
    }

    /// What a member signs that last committed on these prepares. It asks for the new committee's first view.
    fn parting_from(&self, cx: &Context, prepared: &Claim) -> Option<Claim> {
        let handover = (self.pending()).filter(|it| it.epoch.previous() == prepared.epoch)?;
        matches!(prepared.topic, Topic::Prepare(_) | Topic::Commit(_)).then(|| Claim {
            topic: Topic::ViewChange(View::FIRST),
            subject: Digest::of_value(&(subject(cx.network(), handover), prepared)),
            ..*prepared
        })
    }
}
