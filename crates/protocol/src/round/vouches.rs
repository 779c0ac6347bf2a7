//! Preparing on others' word.
//!
//! Whoever has made a proposal's merge itself *vouches* for it. A follower that lacks a vote prepares on
//! four vouches. An honest leader's choice is held by four honest authorities, so this never waits for a
//! liar. And two of any four are honest. One of those two is among any six that are connected, and can
//! give the document to the rest.

use lanternway_format::{Digest, Revoked};

use super::Round;
use crate::{
    Message, Offence, Signed, Topic, context::Context, effects::Effects, message::Proposal,
};

/// What a vouch signs. An authority that is behind may count keys that are revoked, so its word is good
/// only for those who have the same newest document.
fn subject(cx: &Context, document: Digest) -> Digest {
    Digest::of_value(&(document, cx.newest_period()))
}

impl Round {
    pub(super) fn vouch(&self, cx: &Context, effects: &mut Effects, document: Digest) {
        let topic = Topic::Vouch(self.progress.view);
        if let Some(vouch) = self.claim(cx, topic, subject(cx, document)) {
            effects.broadcast(&cx.committee, Message::Claim(vouch));
        }
    }

    /// Keeps each seat's first vouch in its latest view.
    pub(super) fn handle_vouch(&mut self, cx: &Context, vouch: Signed) -> Result<(), Offence> {
        let known = self.vouches.get(&vouch.seat());
        if known.is_none_or(|known| known.claim.topic < vouch.claim.topic) {
            (self.vouches).insert(vouch.seat(), vouch.check(&cx.trust, Revoked::ByNow)?);
        }
        Ok(())
    }

    fn vouches_in_view(&self) -> impl Iterator<Item = Signed> {
        let all = self.vouches.values().map(|vouch| **vouch);
        all.filter(|vouch| vouch.claim.view() == self.progress.view)
    }

    pub(super) fn is_vouched_for(&self, cx: &Context, document: Digest) -> bool {
        let subject = subject(cx, document);
        let vouches = self
            .vouches_in_view()
            .filter(|it| it.claim.subject == subject);
        vouches.count() >= cx.committee.quorum() - cx.committee.liars()
    }

    /// Our own, and all if we lead. We may have counted on a holder that not every peer can hear.
    pub(super) fn vouches_to_repeat(&self, cx: &Context) -> impl Iterator<Item = Signed> {
        let (own, leader) = (cx.seat(), self.leader(cx, self.progress.view));
        let is_ours = move |vouch: &Signed| own == Some(leader) || own == Some(vouch.seat());
        (self.vouches_in_view().filter(is_ours)).filter(|_| self.progress.decided.is_none())
    }

    /// Merges what we prepared on others' word, if its votes come after all. That saves fetching the
    /// document, and lets us show auditors the votes.
    pub(super) fn merge_late(&mut self, cx: &Context, effects: &mut Effects) {
        if let Some(Proposal { signed, votes, .. }) = &self.proposal
            && self.has_prepared()
            && !self.bodies.contains_key(&signed.claim.subject)
            && let Some(Err(_)) = self.merge(cx, effects, &votes.clone())
        {
            self.proposal = None;
        }
    }
}
