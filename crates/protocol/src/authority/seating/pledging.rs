//! Confirming a hand-over, pledging to it, and what a quorum's releases then allow.

use std::{slice, sync::Arc};

use lanternway_format::{Committee, Epoch, Handover, Period, PublicKey, Purpose, Seat};

use super::{
    Pledge, Seating, Standing,
    consents::{self, BySeat, claim, is_current, subject},
    finally_named,
};
use crate::{
    Checked, Claim, Event, Message, Signed, Topic,
    context::Context,
    effects::Effects,
    offence::Offence,
    records::{CONFIRMED, PLEDGE},
};

impl Seating {
    /// Takes the confirmations and releases that a peer knows of.
    pub fn handle_handover(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        handover: &Handover,
        confirmations: &[Signed],
        releases: &[Signed],
    ) -> Result<(), Offence> {
        if handover.epoch != self.next_epoch() {
            return Ok(());
        }
        // The peer may not know of a revocation yet, so one bad signature doesn't spoil the rest.
        let mut outcome = Ok(());
        let mut check = |signed: &Signed| {
            let checked = consents::check(cx, signed);
            let checked = checked.map_err(|error| outcome = Err(error.into())).ok()?;
            Some((signed.seat(), checked))
        };
        consents::check_list(cx, Purpose::Confirmation, handover, confirmations)?;
        consents::check_list(cx, Purpose::Release, handover, releases)?;
        if (self.pending()).is_some_and(|ours| ours.digest() != handover.digest()) {
            // Only one hand-over an epoch ever has six confirmations, so ours is lost if a rival has
            // them. Those who have pledged need us, and one confirmation more for it changes nothing.
            let quorum = cx.committee.quorum();
            if self.is_released(cx) || confirmations.len() < quorum {
                return Ok(());
            }
            let confirmations = BySeat::from_iter(confirmations.iter().filter_map(&mut check));
            if confirmations.len() < quorum {
                return outcome;
            }
            self.take_up(effects, handover)?;
            (self.consents.confirmations, self.consents.releases) = (confirmations, BySeat::new());
        }
        for signed in confirmations {
            let known = self.consents.confirmations.get(&signed.seat());
            if known.is_none_or(|known| known.claim.subject != signed.claim.subject) {
                self.consents.confirmations.extend(check(signed));
            }
        }
        if self.pending().is_none() && self.is_worth_following(cx, handover) {
            self.take_up(effects, handover)?;
        }
        let are_five = self.confirmations_of(cx, handover).count() >= cx.enough_peers();
        self.is_outrun = (self.is_outrun || are_five) && self.pending().is_none();
        // Under release 0.1 a member pledged as soon as it had the approvals, and nothing had a rank. If too few
        // did to be followed, they would sit out for good. So we ask a document to name it.
        if self.expected(handover.epoch).is_none() && releases.iter().any(|it| check(it).is_some())
        {
            self.learned.extended(slice::from_ref(handover))?;
            self.unranked = Some(handover.clone());
            self.announce_peers(effects);
        }
        // Each seat's earliest release is the one to keep, as it covers every later period too.
        for signed in releases {
            let known = self.consents.releases.get(&signed.seat());
            if self.pending().is_some()
                && known.is_none_or(|known| signed.claim.period < known.claim.period)
            {
                self.consents.releases.extend(check(signed));
            }
        }
        outcome
    }

    /// Whether we may confirm on others' word, without having seen the naming become final.
    ///
    /// Three confirmations include an honest one. Once anyone has six, the three honest ones that are
    /// sure to be connected thus bring along all who have the newest document. But an authority that is
    /// behind may count a key that is long revoked, and three could then bring back a hand-over that was
    /// withdrawn. So if our document doesn't name it, we give only the last confirmation of the six. Three
    /// revoked keys could make up the other five, so five peers must also have answered from their own addresses.
    fn is_worth_following(&self, cx: &Context, handover: &Handover) -> bool {
        let is_named = (self.named.as_ref()).is_some_and(|it| it.digest() == handover.digest());
        let count = self.confirmations_of(cx, handover).count();
        let is_level = || cx.peers_not_past(cx.newest_period()) >= cx.enough_peers();
        count > cx.committee.liars()
            && (is_named || count >= cx.enough_peers() && is_level())
            && !self.voided.bars(handover)
    }

    /// Confirms a hand-over that a peer has sent.
    fn take_up(&mut self, effects: &mut Effects, handover: &Handover) -> Result<(), Offence> {
        self.learned.extended(slice::from_ref(handover))?;
        self.confirm(effects, handover);
        self.announce_peers(effects);
        Ok(())
    }

    /// Two quorums of confirmations share an honest authority, which confirms a second hand-over only
    /// once that has a quorum. So only one hand-over an epoch is ever released.
    pub(super) fn confirm(&mut self, effects: &mut Effects, handover: &Handover) {
        let is_same = |other: &Handover| other.digest() == handover.digest();
        match self.voided.pledges.remove(&handover.epoch) {
            Some(pledge) if is_same(&pledge.handover) => {
                self.pledges.insert(handover.epoch, pledge);
            }
            Some(_) => effects.forget(PLEDGE.of(handover.epoch)),
            None => {}
        }
        if !(self.voided.confirmed.remove(&handover.epoch)).is_some_and(|it| is_same(&it)) {
            effects.store(CONFIRMED.of(handover.epoch), handover);
        }
        self.confirmed.insert(handover.epoch, handover.clone());
        if handover.epoch == self.next_epoch() {
            self.ignore_foreign_after_pending(effects);
        }
    }

    /// Tells of our confirmation, then pledges and releases.
    pub fn tick(&mut self, cx: &Context, effects: &mut Effects, standing: &Standing) {
        let unused = standing.unused;
        let due = self.first_due(cx);
        (self.countdown).tick(cx, effects, due);
        if self.awaits_releases(cx, unused) {
            let cut = cx.network().schedule().cut(unused);
            for time in [cut, self.countdown.late_opening(cx, unused)] {
                effects.wake_at(cx.after(time.since(cx.now.wall)));
            }
        }
        let Some(handover) = self.pending().cloned() else {
            return;
        };
        let seat = self.learned.committee().seat_of(&cx.identity);
        let own = |topic, period| claim(cx.network(), topic, &handover, period);
        let mut has_news = false;
        if let Some(seat) = seat {
            let claim = own(self.topic_to_confirm(cx, &handover), unused);
            let says_it = |known: &Claim| known.subject == claim.subject;
            has_news |= sign(cx, &mut self.consents.confirmations, seat, claim, says_it);
        }
        // The pledge is stored before the release is sent, so that no restart lets us go back on
        // it.
        if let Some(from) = self.pledge(cx, effects, &handover, standing)
            && let Some(seat) = seat
        {
            let claim = own(Topic::Release, period_to_release(cx, from, unused));
            let says_it = |known: &Claim| known.period <= claim.period;
            has_news |= sign(cx, &mut self.consents.releases, seat, claim, says_it);
            let unreleased = self.due(cx, &handover)..from;
            if (standing.committed.as_ref()).is_some_and(|it| unreleased.contains(&it.claim.period))
            {
                self.part(cx, effects, standing);
            }
        }
        self.consents.store(cx, effects, &handover);
        if has_news {
            self.spread(cx, effects, None);
        }
    }

    /// After a voiding a member may confirm on a naming that isn't final, and others may follow it. They say so,
    /// since denials after a further voiding can end only a pledge that rests on a final naming.
    fn topic_to_confirm(&self, cx: &Context, handover: &Handover) -> Topic {
        let named = cx.newest_body().and_then(finally_named);
        let is_final = subject(cx.network(), handover) == handover.digest()
            || named.is_some_and(|it| it.digest() == handover.digest())
            || consents::show_final_naming(&cx.committee, self.confirmations_of(cx, handover));
        match is_final {
            true => Topic::Confirmation,
            false => Topic::Reconfirmation,
        }
    }

    /// The period from which we have left the old committee, if we have.
    fn pledge(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        handover: &Handover,
        standing: &Standing,
    ) -> Option<Period> {
        let pledged = self.pledges.get(&handover.epoch).map(|pledge| pledge.from);
        // A pledge takes us out of the old committee. If too few followed, neither committee would
        // have a quorum. Six confirmations show that every honest member will follow.
        if pledged.is_none() && self.confirmations_of(cx, handover).count() < cx.committee.quorum()
        {
            return None;
        }
        let from = self.period_to_pledge(cx, self.due(cx, handover), standing);
        if let Some(pledged) = pledged.filter(|pledged| *pledged <= from) {
            return Some(pledged);
        }
        let pledge = Pledge {
            from,
            handover: handover.clone(),
        };
        effects.store(PLEDGE.of(handover.epoch), &pledge);
        effects.emit(Event::Handover {
            handover: handover.clone(),
            from,
        });
        self.pledges.insert(handover.epoch, pledge);
        Some(from)
    }

    /// The first period that we may leave for this hand-over.
    fn due(&self, cx: &Context, handover: &Handover) -> Period {
        // Only a naming that was signed ahead of time, and then lost with the disk, makes this later.
        let named = self.namings.latest(cx.network(), handover);
        handover.from.max(named.unwrap_or_default().next())
    }

    /// Whether we or a quorum have released the hand-over that we have confirmed.
    fn is_released(&self, cx: &Context) -> bool {
        self.pledges.contains_key(&self.next_epoch())
            || self.consents.start(&cx.committee).is_some()
    }

    /// Whether the old committee holds back its votes, so that releases of this period can spread.
    pub fn awaits_releases(&self, cx: &Context, period: Period) -> bool {
        self.first_due(cx).is_some_and(|due| due <= period)
            && cx.now.wall < self.countdown.late_opening(cx, period)
    }

    /// The first period that members may have released, unless the hand-over has started.
    fn first_due(&self, cx: &Context) -> Option<Period> {
        // Nobody confirms before the naming is final, which takes a document after the first that names it.
        let named = cx.newest_body().and_then(|it| it.next_handover.as_ref());
        let named = named.map(|it| (&it.handover, it.named_in.next().next()));
        let (next, earliest) = self.pending().map(|it| (it, Period(0))).or(named)?;
        (next.epoch > cx.committee.epoch()).then(|| next.from.max(earliest))
    }

    pub fn handle_cut(&mut self, cx: &Context, from: PublicKey, period: Period) {
        self.countdown.handle_cut(cx, from, period);
    }

    /// Tells one peer, or all, how far the next hand-over has come.
    pub fn spread(&self, cx: &Context, effects: &mut Effects, peer: Option<PublicKey>) {
        self.spread_doubt(cx, effects, peer);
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
                confirmations: self.confirmations_of(cx, handover).collect(),
                releases: self.consents.releases.values().map(|it| **it).collect(),
            },
            (None, Some(ranked)) => Message::Approved(ranked.clone()),
            (None, None) => return,
        };
        for message in [message].into_iter().chain(self.partings_to_spread(cx)) {
            effects.send_to(&peers, message);
        }
    }

    /// The committee for a round, as far as we can tell.
    pub fn committee(&self, cx: &Context, period: Period) -> Arc<Committee> {
        let released = self.consents.releasers(period).count();
        let next = cx.trust.committee_at(self.next_epoch());
        // Six releases include four honest members who have left. The old committee then has at
        // most five signers, liars included, and can't sign a rival document.
        let has_begun = released >= cx.committee.quorum() || self.is_handed_on(cx, period);
        let next = next.filter(|next| next.from() <= period && has_begun);
        next.unwrap_or(self.learned.committee()).clone()
    }

    /// Whether our pledges let us act in this epoch in this period.
    pub fn allows(&self, epoch: Epoch, period: Period) -> bool {
        let pledges = [&self.pledges, &self.voided.pledges].into_iter();
        (pledges.filter_map(|all| all.get(&epoch.next()))).all(|pledge| period < pledge.from)
    }

    fn confirmations_of(&self, cx: &Context, handover: &Handover) -> impl Iterator<Item = Signed> {
        self.consents.confirming(subject(cx.network(), handover))
    }
}

/// The period that our release names: the one pledged, unless no key that peers still take covers
/// it. The pledge holds for every later period too.
fn period_to_release(cx: &Context, pledged: Period, unused: Period) -> Period {
    match cx.key_for(pledged) {
        Some(signer) if is_current(cx, &signer.certificate) => pledged,
        _ => pledged.max(unused),
    }
}

/// Adds our own claim, unless we hold one that says as much and that peers still take. Returns whether
/// it did.
fn sign(
    cx: &Context,
    all: &mut BySeat,
    seat: Seat,
    claim: Claim,
    says_it: impl Fn(&Claim) -> bool,
) -> bool {
    let is_held = (all.get(&seat)).is_some_and(|known| {
        says_it(&known.claim) && is_current(cx, &known.endorsement.certificate)
    });
    let signer = cx.key_for(claim.period);
    let Some(signer) = signer.filter(|signer| !is_held && is_current(cx, &signer.certificate))
    else {
        return false;
    };
    let signed = claim.sign(cx.network(), signer, seat);
    all.insert(seat, Checked::without_checking(signed));
    true
}
