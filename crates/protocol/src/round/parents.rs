//! Which older document an authority still takes as its parent, once it has voted.
//!
//! Votes merge only on one parent, so each newer document makes all vote again. In an outage liars can
//! complete a document each period and hide it. Shown one by one, those would hold up a round for as long as
//! they last. So until the deadline only a view's leader brings one in, and it takes one from each peer.
//!
//! Putting a document off is no different from getting it late, so nothing but time rests on these rules.

use lanternway_format::{Period, Seat};

use super::Round;
use crate::{Signed, Step, Topic, context::Context};

impl Round {
    /// Whether we would now take a peer's document of this period.
    pub fn would_take(&self, cx: &Context, period: Period) -> bool {
        let is_agreeing = self.has_voted() && self.progress.decided.is_none();
        if !(is_agreeing && cx.is_round_running() && self.may_be_outbid(period)) {
            return true;
        }
        let voters = Vec::from_iter(self.voters_on(period));
        let view = self.progress.view.max(self.requested_view());
        let leader = self.leader(cx, view);
        // A leader goes on following once it has proposed, since nobody commits while a needed peer is ahead.
        //
        // One of four is among the six that are connected. And if fewer of those have the newest parent, the
        // other three can end a silent leader's view.
        voters.len() > cx.committee.members().len() - cx.committee.quorum()
            || voters.contains(&leader)
            || cx.seat() == Some(leader)
                && view == self.progress.view
                && voters.iter().any(|it| self.followed.get(it) != Some(&view))
    }

    /// We take this period's document, and so have followed all who vote on it.
    pub fn note_taken(&mut self, period: Period) {
        let voters = Vec::from_iter(self.voters_on(period));
        let view = self.progress.view;
        self.followed.extend(voters.iter().map(|it| (*it, view)));
    }

    /// Whether six have voted, though perhaps on parents that only a leader can bring together.
    pub(super) fn has_votes_for_a_leader(&self, cx: &Context) -> bool {
        let own = cx.newest_period();
        let is_apart = |parent| parent != own && self.may_be_outbid(own.max(parent));
        let apart = self.claims.of(Step::Vote).filter(|vote| {
            !self.usable.contains_key(&vote.seat()) && parent_of(vote).is_some_and(is_apart)
        });
        self.usable.len() + apart.count() >= cx.committee.quorum()
    }

    /// Whether a parent could be newer than this period's document.
    fn may_be_outbid(&self, period: Period) -> bool {
        period < self.period().previous()
    }

    fn voters_on(&self, period: Period) -> impl Iterator<Item = Seat> {
        let votes = self.claims.of(Step::Vote);
        (votes.filter(move |vote| parent_of(vote) == Some(period))).map(Signed::seat)
    }
}

pub(super) fn parent_of(vote: &Signed) -> Option<Period> {
    match vote.claim.topic {
        Topic::Vote { parent } => Some(parent),
        _ => None,
    }
}

pub(super) fn is_on_older_parent(cx: &Context, vote: &Signed) -> bool {
    parent_of(vote).is_some_and(|parent| parent < cx.newest_period())
}
