//! Which committee acts in a period.
//!
//! A hand-over gives one seat to a newcomer. Six of the old nine and six of the new nine may share
//! only two authorities, and both may lie. If the two committees ever acted in one period, each
//! could sign a document, and promise 1 would be broken. So the new committee acts only once a
//! quorum of the old one has *released* the period: pledged never to act in the old committee from
//! then on.
//!
//! A release can't be recalled, but operators must be able to change their minds. So a hand-over
//! comes to its release by steps:
//!
//! 1. *Approved* by a quorum of operators. One with a higher rank replaces it.
//! 2. *Named* by a document, shortly before its start. The next document may yet pass over that
//!    one.
//! 3. *Confirmed* by each authority that learns that the naming is final. Each confirms one an
//!    epoch.
//! 4. *Released* by each authority that has a quorum's confirmations.
//!
//! Approvals, confirmations and pledges are stored beside the keys, because the data folder may
//! come back empty, and an authority that forgot one would be a third liar.

use std::{collections::BTreeMap, slice, sync::Arc};

use lanternway_format::{
    Committee, Document, EndorsementError, Epoch, Handover, Period, PublicKey, RankedHandover,
    Revoked, Seat, Timestamp, Trust,
};
use serde::{Deserialize, Serialize};

use crate::{
    Action, Checked, Claim, Event, Message, Signed, Stored, Topic,
    context::Context,
    effects::Effects,
    offence::{Offence, require},
    records::{self, APPROVED, CONFIRMED, PLEDGE, StartError},
};

pub(crate) struct Seating {
    /// What documents alone have shown.
    learned: Trust,
    /// By epoch, the hand-over of the highest rank that we have seen.
    approved: BTreeMap<Epoch, RankedHandover>,
    /// The next hand-over, as our newest document names it.
    named: Option<Handover>,
    /// By epoch. Nothing replaces these.
    confirmed: BTreeMap<Epoch, Handover>,
    /// The period from which we don't act in any epoch below the key.
    pledges: BTreeMap<Epoch, Period>,
    /// Each member's, of whichever hand-over to the next epoch.
    confirmations: BTreeMap<Seat, Checked<Signed>>,
    /// Of the hand-over to the next epoch that we have confirmed.
    releases: BTreeMap<Seat, Checked<Signed>>,
}

#[derive(Serialize, Deserialize)]
struct Pledge {
    handover: Handover,
    from: Period,
}

impl Seating {
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
    ) -> Result<Self, StartError> {
        let mut seating = Self {
            learned: cx.trust.clone(),
            approved: BTreeMap::new(),
            named: None,
            confirmed: BTreeMap::new(),
            pledges: BTreeMap::new(),
            confirmations: BTreeMap::new(),
            releases: BTreeMap::new(),
        };
        for (_, ranked) in records::read_all::<RankedHandover>(stored, APPROVED)? {
            seating.approved.insert(ranked.handover.epoch, ranked);
        }
        for (_, handover) in records::read_all::<Handover>(stored, CONFIRMED)? {
            seating.confirmed.insert(handover.epoch, handover);
        }
        // A pledge that release 0.1 stored has no confirmation beside it. We may have released that
        // hand-over, so it counts as confirmed and nothing replaces it.
        for (_, Pledge { handover, from }) in records::read_all(stored, PLEDGE)? {
            seating.pledges.insert(handover.epoch, from);
            seating.confirmed.insert(handover.epoch, handover);
        }
        seating.announce_peers(effects);
        Ok(seating)
    }

    /// What documents are checked against. It leaves out a confirmed hand-over, since the old
    /// committee goes on signing documents until that starts.
    pub fn learned(&self) -> &Trust {
        &self.learned
    }

    /// Whose signatures count: the committees that documents show, and those that we have confirmed.
    /// One that can still be replaced is left out, or a newcomer that never gets its seat could be a
    /// third liar.
    pub fn trust(&self) -> Trust {
        self.extended_by(|epoch| self.confirmed.get(&epoch))
    }

    pub fn learn(&mut self, effects: &mut Effects, document: &Document) {
        let (before, body) = (self.next_epoch(), document.body());
        self.learned.learn(document);
        if self.next_epoch() != before {
            (self.confirmations, self.releases) = Default::default();
        }
        self.named = body
            .next_handover
            .as_ref()
            .map(|next| next.handover.clone());
        // A document is final once the very next period has a child of it. If such a parent named
        // the hand-over, every later document names it too. Confirming sooner could leave the
        // honest authorities divided between two hand-overs, with a quorum for neither.
        if let Some(next) = &body.next_handover
            && next.named_in < body.period
            && body.follows_at_once()
        {
            self.confirm(effects, &next.handover);
        }
        self.announce_peers(effects);
        // Peers refuse a signature whose key is revoked or has expired. If it is ours, `tick` makes another.
        let trust = self.trust();
        for claims in [&mut self.confirmations, &mut self.releases] {
            claims.retain(|_, signed| check_current(signed, &trust, body.period).is_ok());
        }
    }

    /// Takes a hand-over from our operator, who should hear if it comes to nothing.
    pub fn install(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ranked: RankedHandover,
    ) -> Result<(), Offence> {
        let (epoch, digest) = (ranked.handover.epoch, ranked.handover.digest());
        if epoch < self.next_epoch() {
            return Ok(());
        }
        self.approve(cx, effects, ranked)?;
        require(
            self.expected(epoch)
                .is_some_and(|expected| expected.digest() == digest),
            Offence::HandoverSuperseded { epoch },
        )
    }

    pub fn handle_approved(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ranked: RankedHandover,
    ) -> Result<(), Offence> {
        if ranked.handover.epoch != self.next_epoch() {
            return Ok(());
        }
        self.approve(cx, effects, ranked)
    }

    fn approve(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ranked: RankedHandover,
    ) -> Result<(), Offence> {
        let epoch = ranked.handover.epoch;
        if (self.approved.get(&epoch)).is_some_and(|known| !ranked.replaces(known)) {
            return Ok(());
        }
        // The approvals cover the rank too, or a liar could promote a hand-over that was replaced.
        let trust = self.extended_by(|epoch| self.expected(epoch));
        let before = trust.committee_at(epoch.previous());
        ranked.check(before.unwrap_or(trust.committee()), cx.network().id())?;
        // If we forgot it, a liar could offer us the one that it replaced.
        effects.store(APPROVED.of(epoch), &ranked);
        effects.emit(Event::HandoverApproved(ranked.handover.clone()));
        self.approved.insert(epoch, ranked);
        self.announce_peers(effects);
        self.spread(cx, effects, None);
        Ok(())
    }

    /// Takes the confirmations and releases that a peer knows of.
    pub fn handle_handover(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        handover: &Handover,
        confirmations: &[Signed],
        releases: &[Signed],
    ) -> Result<(), Offence> {
        let is_rival = |ours: &Handover| ours.digest() != handover.digest();
        if handover.epoch != self.next_epoch() || self.pending().is_some_and(is_rival) {
            return Ok(());
        }
        for (topic, claims) in [
            (Topic::Confirmation, confirmations),
            (Topic::Release, releases),
        ] {
            require(
                claims.len() <= Committee::MAX_MEMBERS,
                Offence::TooManyReleases(claims.len()),
            )?;
            for signed in claims {
                require(
                    signed.claim == self.claim(topic, handover, signed.claim.period),
                    Offence::ReleaseOfOtherHandover(signed.seat()),
                )?;
            }
        }
        // The peer may not know of a revocation yet, so one bad signature doesn't spoil the rest.
        let mut outcome = Ok(());
        let mut check = |cx: &Context, signed: &Signed| {
            let checked = check_current(signed, &cx.trust, cx.newest_period());
            checked.map_err(|error| outcome = Err(error.into())).ok()
        };
        for signed in confirmations {
            let known = self.confirmations.get(&signed.seat());
            if known.is_none_or(|known| known.claim.subject != signed.claim.subject) {
                self.confirmations
                    .extend(check(cx, signed).map(|checked| (signed.seat(), checked)));
            }
        }
        // Three confirmations include an honest one, so the naming is final, and we may confirm
        // without having seen the documents ourselves. That way, once anyone has six confirmations,
        // the four honest ones among them bring every other honest authority along.
        if self.pending().is_none()
            && self.confirmations_of(handover).count() > cx.committee.liars()
        {
            self.learned.extended(slice::from_ref(handover))?;
            self.confirm(effects, handover);
            self.announce_peers(effects);
        }
        // Each seat's earliest release is the one to keep, as it covers every later period too.
        for signed in releases {
            let known = self.releases.get(&signed.seat());
            if self.pending().is_some()
                && known.is_none_or(|known| signed.claim.period < known.claim.period)
            {
                self.releases
                    .extend(check(cx, signed).map(|checked| (signed.seat(), checked)));
            }
        }
        outcome
    }

    /// Confirms a hand-over, unless we have confirmed one for its epoch. Two quorums of
    /// confirmations share an honest authority, so only one hand-over an epoch is ever released.
    fn confirm(&mut self, effects: &mut Effects, handover: &Handover) {
        self.confirmed.entry(handover.epoch).or_insert_with(|| {
            effects.store(CONFIRMED.of(handover.epoch), handover);
            handover.clone()
        });
    }

    /// Tells of our confirmation, then pledges and releases. `unused` is the first round that this
    /// authority can't have taken part in.
    pub fn tick(&mut self, cx: &Context, effects: &mut Effects, unused: Period) {
        if self.awaits_releases(cx, unused) {
            effects.wake_at(cx.after(late_opening(cx, unused).since(cx.now.wall)));
        }
        let Some(handover) = self.pending().cloned() else {
            return;
        };
        let seat = self.learned.committee().seat_of(&cx.identity);
        let mut has_news = false;
        if let Some(seat) = seat.filter(|seat| !self.confirmations.contains_key(seat))
            && let Some(signed) = sign(cx, seat, self.claim(Topic::Confirmation, &handover, unused))
        {
            self.confirmations.insert(seat, signed);
            has_news = true;
        }
        // The pledge is stored before the release is sent, so that no restart lets us go back on
        // it.
        if let Some(from) = self.pledge(cx, effects, &handover, unused)
            && let Some(seat) = seat
            && let from = period_to_release(cx, from, unused)
            && (self.releases.get(&seat)).is_none_or(|known| known.claim.period > from)
            && let Some(signed) = sign(cx, seat, self.claim(Topic::Release, &handover, from))
        {
            self.releases.insert(seat, signed);
            has_news = true;
        }
        if has_news {
            self.spread(cx, effects, None);
        }
    }

    /// The period from which we have left the old committee, if we have.
    fn pledge(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        handover: &Handover,
        unused: Period,
    ) -> Option<Period> {
        let pledged = self.pledges.get(&handover.epoch).copied();
        // A pledge takes us out of the old committee. If too few followed, neither committee would
        // have a quorum. Six confirmations show that every honest member will follow.
        if pledged.is_none() && self.confirmations_of(handover).count() < cx.committee.quorum() {
            return None;
        }
        // We can't promise to stay out of a round that we may have entered.
        let from = self.period_to_pledge(cx, handover.from.max(unused), pledged);
        if pledged != Some(from) {
            self.pledges.insert(handover.epoch, from);
            let pledge = Pledge {
                from,
                handover: handover.clone(),
            };
            effects.store(PLEDGE.of(handover.epoch), &pledge);
            effects.emit(Event::Handover {
                handover: pledge.handover,
                from,
            });
        }
        Some(from)
    }

    /// The period from which we leave the old committee: the first from `earliest` on that every
    /// connected honest member will pledge too. If only some left, neither committee might have a
    /// quorum.
    ///
    /// A liar can show its release to one member at any moment, so no single time limit would do.
    /// As in Dolev and Strong's broadcast, each release that we hold gives us one step longer. Ours
    /// then makes one more, which gives our peers the step that they need to hear of it. Four
    /// releases include one by the six who are connected, and that member told everybody in time.
    fn period_to_pledge(&self, cx: &Context, earliest: Period, pledged: Option<Period>) -> Period {
        let step = cx.network().schedule().skew() + cx.timing.grace;
        let surely_one_good = cx.committee.members().len() - cx.committee.quorum() + 1;
        let is_in_time = |period: &Period| {
            let steps = surely_one_good.saturating_sub(self.released(*period));
            steps == 0 || cx.now.wall + step * (steps as u32) < late_opening(cx, *period)
        };
        // If neither is in time, our clock is wrong or the second's cut is near.
        let own = [earliest, earliest.next()].into_iter().find(is_in_time);
        let own = own.unwrap_or(earliest.next().next());
        pledged.map_or(own, |pledged| pledged.min(own))
    }

    /// How many members have released this period.
    fn released(&self, period: Period) -> usize {
        let releases = self.releases.values();
        releases
            .filter(|release| release.claim.period <= period)
            .count()
    }

    /// Whether the old committee holds back its votes, so that releases of this period can spread.
    pub fn awaits_releases(&self, cx: &Context, period: Period) -> bool {
        let next = (self.pending()).or(self.named.as_ref());
        next.is_some_and(|next| next.epoch > cx.committee.epoch() && next.from <= period)
            && cx.now.wall < late_opening(cx, period)
    }

    /// Tells one peer, or all, how far the next hand-over has come.
    pub fn spread(&self, cx: &Context, effects: &mut Effects, peer: Option<PublicKey>) {
        let Some(handover) = self.expected(self.next_epoch()) else {
            return;
        };
        let old = self.learned.committee().members().iter();
        let peers: Vec<_> = (old.chain([&handover.member]).map(|member| member.identity))
            .filter(|other| *other != cx.identity && peer.is_none_or(|peer| peer == *other))
            .collect();
        let message = match (self.pending(), self.approved.get(&handover.epoch)) {
            (Some(handover), _) => Message::Handover {
                handover: handover.clone(),
                confirmations: self.confirmations_of(handover).collect(),
                releases: self.releases.values().map(|signed| **signed).collect(),
            },
            (None, Some(ranked)) => Message::Approved(ranked.clone()),
            (None, None) => return,
        };
        effects.send_to(&peers, message);
    }

    /// The hand-over that our vote in this round asks the document to name.
    pub fn to_name(&self, cx: &Context, period: Period) -> Option<Handover> {
        let handover = self.expected(cx.committee.epoch().next())?;
        // Nothing replaces a hand-over once it is named, so it isn't named until shortly before its
        // start. One that is approved for a distant date then blocks no other.
        let may_be_named = self.named.is_none() && handover.may_be_named_in(period);
        // Peers would refuse our whole vote for one that doesn't follow from this committee.
        (may_be_named && cx.committee.after(handover, cx.network().id()).is_ok())
            .then(|| handover.clone())
    }

    /// The committee for a round, as far as we can tell.
    pub fn committee(&self, cx: &Context, period: Period) -> Arc<Committee> {
        let released = self.released(period);
        let next = cx.trust.committee_at(self.next_epoch());
        // Six releases include four honest members who have left. The old committee then has at
        // most five signers, liars included, and can't sign a rival document.
        let next = next.filter(|next| next.from() <= period && released >= next.quorum());
        next.unwrap_or(self.learned.committee()).clone()
    }

    /// Whether our pledges let us act in this epoch in this period.
    pub fn allows(&self, epoch: Epoch, period: Period) -> bool {
        self.pledges
            .range(epoch.next()..)
            .all(|(_, from)| period < *from)
    }

    fn next_epoch(&self) -> Epoch {
        self.learned.committee().epoch().next()
    }

    /// The hand-over to the next epoch, once we have confirmed it.
    pub fn pending(&self) -> Option<&Handover> {
        self.confirmed.get(&self.next_epoch())
    }

    /// The hand-over to an epoch that has come furthest.
    fn expected(&self, epoch: Epoch) -> Option<&Handover> {
        (self.confirmed.get(&epoch))
            .or(self.named.as_ref().filter(|named| named.epoch == epoch))
            .or(self.approved.get(&epoch).map(|ranked| &ranked.handover))
    }

    fn confirmations_of(&self, handover: &Handover) -> impl Iterator<Item = Signed> {
        let (all, digest) = (self.confirmations.values(), handover.digest());
        (all.map(|signed| **signed)).filter(move |signed| signed.claim.subject == digest)
    }

    fn claim(&self, topic: Topic, handover: &Handover, period: Period) -> Claim {
        Claim {
            topic,
            epoch: self.learned.committee().epoch(),
            period,
            subject: handover.digest(),
        }
    }

    /// Tells the driver whom to keep links to. That includes the newcomer of a hand-over that can still
    /// be replaced, since it needs time to connect before it is seated.
    fn announce_peers(&self, effects: &mut Effects) {
        effects.act(Action::Peers {
            trust: self.extended_by(|epoch| self.expected(epoch)),
            epoch: self.learned.committee().epoch(),
        });
    }

    /// What the documents have shown, and as many further hand-overs as follow from it.
    fn extended_by<'a>(&self, to: impl Fn(Epoch) -> Option<&'a Handover>) -> Trust {
        let mut trust = self.learned.clone();
        while let Some(handover) = to(trust.committee().epoch().next())
            && let Ok(extended) = trust.extended(slice::from_ref(handover))
        {
            trust = extended;
        }
        trust
    }
}

/// When the old committee votes in a period for which a hand-over is due and has not started.
fn late_opening(cx: &Context, period: Period) -> Timestamp {
    let schedule = cx.network().schedule();
    schedule.cut(period) + 2 * schedule.skew()
}

/// Checks a confirmation or a release, whose key must be neither revoked nor expired in the period of
/// the newest document. Its signer chooses the claim's own period. If that alone counted, a key that
/// expired years ago could make a third liar, and bring back a hand-over that was replaced.
fn check_current(
    signed: &Signed,
    trust: &Trust,
    newest: Period,
) -> Result<Checked<Signed>, EndorsementError> {
    let checked = signed.check(trust, Revoked::ByNow)?;
    let key = &signed.endorsement.certificate;
    match trust
        .committee_at(signed.claim.epoch)
        .and_then(|committee| committee.member(signed.seat()))
    {
        Some(member) if key.has_expired_by(trust.network().schedule(), newest) => {
            Err(EndorsementError::Expired {
                name: member.name.clone(),
                period: newest,
            })
        }
        _ => Ok(checked),
    }
}

/// The period that our release names: the one pledged, unless no key that peers still take covers
/// it. The pledge holds for every later period too.
fn period_to_release(cx: &Context, pledged: Period, unused: Period) -> Period {
    let (schedule, newest) = (cx.network().schedule(), cx.newest_period());
    match cx.key_for(pledged) {
        Some(signer) if !signer.certificate.has_expired_by(schedule, newest) => pledged,
        _ => pledged.max(unused),
    }
}

fn sign(cx: &Context, seat: Seat, claim: Claim) -> Option<Checked<Signed>> {
    let signer = cx.key_for(claim.period)?;
    Some(Checked::without_checking(claim.sign(
        cx.network(),
        signer,
        seat,
    )))
}
