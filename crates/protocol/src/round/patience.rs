//! Staying in a view that has a proposal, until a quorum's time is up.
//!
//! One that has asked for the next view can't commit any more, and yet that view begins only once six have asked. If one
//! of the six is slow, its prepare and its commit would arrive in between, and be wasted, view after view. So an authority
//! that knows of a proposal first says only that it is *impatient*, which binds nobody. It asks once six are. The view
//! then lasts until the slowest that it needs has had its say. Liars can't prolong it, since six honest ones are enough.

use std::time::Duration;

use lanternway_format::{Digest, PublicKey, Seat};

use super::Round;
use crate::{Claim, Message, Step, Topic, context::Context, effects::Effects};

impl Round {
    /// Returns whether to leave a view whose time is up at `end`.
    pub(super) fn runs_out(&mut self, cx: &Context, effects: &mut Effects, end: Duration) -> bool {
        let view = self.progress.view;
        if !self.knows_of_proposal(cx) || self.is_leaving_view() {
            return effects.wait_until(end);
        }
        // Word goes out a little early, so that a view that all give up takes no longer for it.
        if effects.wait_until(end.saturating_sub(cx.timing.grace / 2))
            && let Some(seat) = cx.seat()
            && self.impatient.insert(seat, view) != Some(view)
        {
            effects.send_to(&cx.peers(), self.impatience());
        }
        if !effects.wait_until(end) {
            return false;
        }
        let since = *self.leaving_since.get_or_insert(cx.now.monotonic);
        // One of release 0.6 that lacks six votes has no timer, and would wait for our request.
        self.count_impatient(cx) >= cx.committee.quorum()
            || effects.wait_until(since + cx.timing.view)
    }

    /// When our own time ends at the latest, if an honest peer is waiting for that.
    ///
    /// Its prepare came ahead of its word, so we soon have all that we will get. Any longer, and each lying leader
    /// would cost the slowest one's view.
    pub(super) fn awaited_until(&mut self, cx: &Context) -> Option<Duration> {
        if self.count_impatient(cx) > cx.committee.liars() {
            self.awaited_since.get_or_insert(cx.now.monotonic);
        }
        Some(self.awaited_since? + cx.timing.resend)
    }

    fn knows_of_proposal(&self, cx: &Context) -> bool {
        let prepares =
            (self.claims.of(Step::Prepare)).filter(|it| it.claim.view() == self.progress.view);
        self.proposal.is_some() || self.has_prepared() || prepares.count() > cx.committee.liars()
    }

    /// The seats whose time in our view is up. Release 0.6 says so only by asking for a later one.
    fn count_impatient(&self, cx: &Context) -> usize {
        let view = self.progress.view;
        let is_impatient = |seat: &Seat| {
            self.impatient.get(seat).is_some_and(|it| *it >= view)
                || (self.claims.get(Step::ViewChange, *seat))
                    .is_some_and(|it| it.claim.view() > view)
        };
        cx.committee.seats().filter(is_impatient).count()
    }

    pub(super) fn handle_impatient(&mut self, cx: &Context, from: PublicKey, claim: &Claim) {
        if let Some(seat) = cx.committee.seat_of(&from) {
            let known = self.impatient.entry(seat).or_default();
            *known = claim.view().max(*known);
        }
    }

    pub(super) fn impatience_to_repeat(&self, cx: &Context) -> Option<Message> {
        let is_ours = *self.impatient.get(&cx.seat()?)? == self.progress.view;
        (is_ours && !self.is_leaving_view()).then(|| self.impatience())
    }

    fn impatience(&self) -> Message {
        Message::Impatient(self.unsigned(Topic::Proposal(self.progress.view), Digest::default()))
    }
}
