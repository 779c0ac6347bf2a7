//! When an authority may sign, vote and stamp, and what it tells its operator if it may not.

use std::collections::BTreeMap;

use lanternway_format::{Committee, Period, PublicKey};

use super::Authority;
use crate::{
    Event, Waiting,
    phase::{Permit, Ready},
};

/// What it last told its driver, so that each is said once.
#[derive(Default)]
pub(super) struct Reported {
    waiting: Option<(Period, Waiting)>,
    obstacle: Option<Result<(), Waiting>>,
    revoked: BTreeMap<PublicKey, u32>,
}

impl Authority {
    /// Whether it may act in the open round at all, if only to sign.
    pub(super) fn is_in_round(&self) -> bool {
        let (epoch, period) = (self.round.epoch(), self.round.period());
        // We never sign for a period after voting in a later one. That vote passed over this
        // period's document, and completing it now would give two documents one parent. An earlier
        // run may have voted in any round before `first_round`, so of those only the last is safe.
        self.first_round
            .is_some_and(|first_round| first_round <= period.next())
            && self.entered <= period
            && epoch == self.cx.committee.epoch()
            && !self.cx.network().is_void(period)
            && self.seating.allows(epoch, period)
            && !self.seating.has_parted(&self.cx, epoch, period)
    }

    /// Whether it may vote in the open round, and if not, the reason to give its operator.
    pub(super) fn may_vote(&self) -> Result<Permit, Waiting> {
        let period = self.round.period();
        require(!self.cx.network().is_void(period), Waiting::Void)?;
        self.may_vote_in(period, &self.cx.committee)?;
        let is_open = self.is_in_round() && !self.seating.awaits_releases(&self.cx, period);
        require(is_open, Waiting::NotSeated)?;
        self.permit()
    }

    /// All that a vote in this period and committee asks of the authority itself.
    fn may_vote_in(&self, period: Period, committee: &Committee) -> Result<(), Waiting> {
        require(
            self.first_round.ok_or(Waiting::Clock)? <= period && self.entered <= period,
            Waiting::SittingOut,
        )?;
        require(
            committee.seat_of(&self.cx.identity).is_some()
                && self.seating.allows(committee.epoch(), period),
            Waiting::NotSeated,
        )?;
        self.is_current()?;
        require(self.is_in_touch(), Waiting::Clock)?;
        require(self.cx.signer(period).is_some(), Waiting::Key)
    }

    /// Whether it knows enough of the past to vote or to stamp.
    fn is_current(&self) -> Result<&Ready, Waiting> {
        // A founder that has heard its peers is kept from being ready only by this.
        if self.phase.catch_up().is_none() {
            require(self.knows_parent(), Waiting::NoDocument)?;
        }
        // A disk may have come back old, without uploads that we stamped. A vote without them would
        // break their receipts (promise 3).
        self.phase.ready()
    }

    /// Whether it has a document to vote on, or knows that there is none.
    pub(super) fn knows_parent(&self) -> bool {
        // If every authority has lost its disk, only the caches have the list. Voting on no
        // parent then would start again from an empty one.
        let may_lack_any =
            self.cx.newest().is_none() && self.awaits_fallbacks() && !self.is_told_to_found;
        // A doubted one is newer than ours, and may be true.
        !may_lack_any && self.doubted.is_none()
    }

    /// One past the highest period that it has voted in, sat out or seen published.
    pub(super) fn first_unentered(&self) -> Option<Period> {
        // A stamp promises that all our votes from this period on have the upload. So it must be past
        // every round in which we have voted, or may have before a reboot.
        let after = self.entered.max(self.cx.newest_period()).next();
        // An inherited document was merged before any of this committee stamped.
        let open = match self.round.may_inherit(&self.cx) {
            true => self.round.period().next(),
            false => self.round.period(),
        };
        Some(self.first_round?.max(after).max(open))
    }

    /// What it needs to vote, to accept and to stamp.
    pub(super) fn permit(&self) -> Result<Permit, Waiting> {
        let ready = self.is_current()?;
        Ok(ready.permit(self.first_unentered().ok_or(Waiting::Clock)?))
    }

    /// The period from which all its votes will have an upload that it holds now, if it may stamp.
    pub(super) fn next_vote(&self) -> Option<Period> {
        self.permit().ok().map(|it| it.next_vote())
    }

    /// Whether it would cast the next vote that it owes, if nothing changed until then. It owes none in a void period,
    /// nor while the whole committee waits for releases.
    fn would_vote(&self) -> Result<(), Waiting> {
        let cx = &self.cx;
        require(!self.phase.is_displaced(), Waiting::Displaced)?;
        self.is_current()?;
        require(self.clocks.agreed(cx).is_some(), Waiting::Clock)?;
        let mut period = self.round.period();
        if self.round.is_published(cx) {
            period = cx.newest_period().next();
            self.may_vote_in(period, &self.seating.committee(cx, period))?;
        } else {
            self.may_vote_in(period, &cx.committee)?;
        }
        // It would still cast one under a key whose revocation no document has yet, but nobody commits by that.
        let key = cx.key_for(period).ok_or(Waiting::Key)?.certificate;
        require(!cx.distrusted.has(&cx.identity, &key), Waiting::Key)
    }

    pub(super) fn report_obstacle(&mut self) {
        let outcome = self.would_vote();
        if self.reported.obstacle.replace(outcome) != Some(outcome) {
            self.effects.emit(Event::Obstacle(outcome.err()));
        }
        if self.reported.revoked != *self.cx.distrusted.heard() {
            self.reported.revoked = self.cx.distrusted.heard().clone();
            self.effects
                .emit(Event::Revoked(self.reported.revoked.clone()));
        }
    }

    pub(super) fn report(&mut self, period: Period, reason: Waiting) {
        if period > Period(0)
            && self.reported.waiting.replace((period, reason)) != Some((period, reason))
        {
            self.effects.emit(Event::Waiting { period, reason });
        }
    }
}

fn require(holds: bool, otherwise: Waiting) -> Result<(), Waiting> {
    holds.then_some(()).ok_or(otherwise)
}
