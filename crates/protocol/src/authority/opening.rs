//! Which round is open, and in which committee.

use std::mem;

use lanternway_format::Period;

use super::{Authority, seating::Standing};
use crate::{
    Event, Waiting,
    bodies::Coded,
    phase::Journal,
    records::{ENTERED, FIRST_ROUND},
    round::Round,
};

impl Authority {
    /// Fixes the first round that it may vote in, and opens each round at its cut.
    pub(super) fn follow_clocks(&mut self) {
        // Without a journal we don't know what we said before the restart. Voting again in the same
        // round could make us a third liar, and break promise 1. So we sit out every round that the
        // clocks or the disk say we may have entered.
        if self.first_round.is_none()
            && let Some(unused) = self.clocks.first_journaled_round(&self.cx)
        {
            let first_round = unused.max(self.entered.next());
            // Our stamps will promise that we cast no vote before the first round. That must hold
            // after another reboot too, so the disk records those rounds as entered.
            (self.memory).sit_out(&mut self.effects, first_round.previous());
            self.effects.store(ENTERED, &first_round.previous());
            self.effects.store(FIRST_ROUND, &first_round);
            self.first_round = Some(first_round);
            self.report_first_round();
        }
        if let Some(unused) = self.first_unentered() {
            self.follow_handover(unused);
        }
        let (schedule, agreed) = (*self.cx.network().schedule(), self.clocks.agreed(&self.cx));
        // The open round never goes back, even if the clocks do: we keep only the latest round's
        // messages, and couldn't repeat our answers in an earlier one.
        let period = agreed
            .map_or(Period(0), |time| schedule.round_at(time))
            .max(self.round.period());
        self.open_round(period);
        if let Some(time) = agreed {
            self.effects.wake_at(
                self.cx
                    .after(schedule.cut(period.next()).since(time).min(schedule.length)),
            );
        }
        // While the peers' clocks are all that keeps us from voting, we ask for them more often.
        let urgent = self.first_round.is_none()
            || agreed.is_none()
            || !self.is_in_touch()
            || !self.cx.is_level_with_peers()
            || schedule.round_at(self.cx.now.wall) > period;
        if self
            .clocks
            .tick(&self.cx, &mut self.effects, &mut self.nonces, urgent)
        {
            // Messages may be lost, so these are repeated with every ping until a document has
            // them.
            self.seating.spread(&self.cx, &mut self.effects, None);
            if let Some(doubted) = &self.doubted {
                (self.seating).ask_for_rank(&self.cx, &mut self.effects, doubted.body());
            }
            let peers = self.cx.peers();
            self.revocations.spread(&self.cx, &mut self.effects, &peers);
        }
        if agreed.is_none() {
            self.report(schedule.round_at(self.cx.now.wall), Waiting::Clock);
        }
    }

    pub(super) fn report_first_round(&mut self) {
        if let Some(first_round) = self.first_round {
            self.effects.emit(Event::SitsOut {
                first: first_round.max(self.entered),
                entered: self.entered.max(first_round.previous()),
            });
        }
    }

    fn follow_handover(&mut self, mut unused: Period) {
        // Until our peers have answered, another host of ours may be the one that has entered the round.
        let is_journal_sure = self.phase.journal() != Journal::Inherited;
        if !is_journal_sure {
            let schedule = self.cx.network().schedule();
            unused = unused.max(schedule.round_at(self.cx.now.wall).next());
        }
        if let Some(unused) = self.clocks.first_unused_round(&self.cx)
            && (self.seating).forget_void(&self.cx, &mut self.effects, unused)
        {
            self.cx.trust = self.seating.trust();
        }
        // Only the journal can tell that we haven't committed.
        let (period, epoch) = (self.round.period(), self.round.epoch());
        let is_known = is_journal_sure
            && self.first_round.is_some_and(|first| first <= period)
            && self.entered <= period
            && epoch == self.seating.learned().committee().epoch()
            && !self.round.is_published(&self.cx);
        let standing = Standing {
            unused,
            uncommitted: (is_known && !self.round.has_committed()).then_some(period),
            committed: self.round.committed_on().filter(|_| is_known).cloned(),
            voters: self.round.voters(),
            stalled: self.round.stalled_for(&self.cx),
        };
        self.seating.tick(&self.cx, &mut self.effects, &standing);
    }

    fn open_round(&mut self, period: Period) {
        // Once a quorum has released this period, the round starts again in the new committee, even
        // if we voted in the old one. A release may stop counting, so taking
        // the round's epoch as the least keeps us from returning to the old committee.
        let committee = self.seating.committee(&self.cx, period);
        let epoch = if period == self.round.period() {
            committee.epoch().max(self.round.epoch())
        } else {
            committee.epoch()
        };
        self.cx.committee = self
            .cx
            .trust
            .committee_at(epoch)
            .cloned()
            .unwrap_or(committee);
        if (period, epoch) == (self.round.period(), self.round.epoch()) {
            return;
        }
        self.witness.note_votes(&self.cx, self.round.vote_claims());
        let next = match period == self.round.period() {
            true => self.round.start_again(epoch),
            false => Round::new(period, epoch),
        };
        mem::replace(&mut self.round, next).close(&mut self.effects);
        self.coded = Coded::default();
        // Peers whose clocks are a little ahead of ours have sent this round's messages already.
        let early: Vec<_> = self
            .peers
            .iter_mut()
            .map(|(identity, peer)| (*identity, mem::take(&mut peer.early)))
            .collect();
        for (from, messages) in early {
            messages
                .into_iter()
                .for_each(|(_, message)| self.receive(from, Ok(message)));
        }
    }
}
