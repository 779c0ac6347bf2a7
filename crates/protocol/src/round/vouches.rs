//! Preparing on others' word.
//!
//! Whoever has made a proposal's merge itself *vouches* for it. A follower that lacks a vote prepares on
//! four vouches. An honest leader's choice is held by four honest authorities, so this never waits for a
//! liar. And two of any four are honest. One of those two is among any six that are connected, and can
//! give the document to the rest.

use lanternway_format::{Digest, MAX_DOCUMENT_BYTES, Revoked};

use super::{LEAST_BODY_LIMIT_BYTES, Round};
use crate::{
    Offence, Signed, Topic,
    context::Context,
    effects::Effects,
    fetch::Fetcher,
    message::{Item, Proposal},
};

/// The longest change that the bound on a round has time to fetch. Votes would only hold up a shorter one.
const LONG_CHANGE_BYTES: usize = 800_000;

/// What a vouch signs. An authority that is behind may count keys that are revoked, so its word is good
/// only for those who have the same newest document.
fn subject(cx: &Context, document: Digest, limit_bytes: usize) -> Digest {
    Digest::of_value(&(document, cx.newest_period(), limit_bytes as u64))
}

/// A limit within which a document of this length can be decoded. A decoder may count a short line twice.
fn limit_for(body_bytes: usize) -> usize {
    (2 * body_bytes)
        .next_power_of_two()
        .max(LEAST_BODY_LIMIT_BYTES)
}

/// The limit under which so many of these vouch for the document. There are few, so each is tried.
fn shared_limit(cx: &Context, vouches: &[Signed], document: Digest, least: usize) -> Option<usize> {
    let powers = limit_for(0).ilog2()..=limit_for(MAX_DOCUMENT_BYTES).ilog2();
    powers.map(|power| 1 << power).find(|limit| {
        let subject = subject(cx, document, *limit);
        let agreeing = vouches.iter().filter(|it| it.claim.subject == subject);
        agreeing.count() >= least
    })
}

/// So many honest authorities are among any quorum.
pub(super) fn vouches_needed(cx: &Context) -> usize {
    cx.committee.quorum() - cx.committee.liars()
}

impl Round {
    /// Ours for a document that we have merged. Its body must be in the journal before this is sent.
    pub(super) fn vouch(&self, cx: &Context, document: Digest) -> Option<Signed> {
        let limit = limit_for(self.bodies[&document].0.body_bytes());
        self.claim(
            cx,
            Topic::Vouch(self.progress.view),
            subject(cx, document, limit),
        )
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

    /// Those that came singly, and those that a leader gathered. In each, a seat has at most one.
    fn all_vouches(&self) -> [Vec<Signed>; 2] {
        let single = self.vouches.values().map(|it| **it);
        [
            single.collect(),
            self.gathered.iter().map(|it| **it).collect(),
        ]
    }

    pub(super) fn is_vouched_for(&self, cx: &Context, document: Digest) -> bool {
        self.all_vouches().into_iter().any(|mut vouches| {
            vouches.retain(|it| it.claim.view() == self.progress.view);
            shared_limit(cx, &vouches, document, vouches_needed(cx)).is_some()
        })
    }

    /// How much text an honest authority says that this document may take.
    pub(super) fn vouched_limit_bytes(&self, cx: &Context, document: Digest) -> Option<usize> {
        (self.all_vouches().iter())
            .find_map(|it| shared_limit(cx, it, document, cx.committee.liars() + 1))
    }

    /// Our own, and all if we lead. We may have counted on a holder that not every peer can hear.
    pub(super) fn vouches_to_repeat(&self, cx: &Context) -> impl Iterator<Item = Signed> {
        let (own, leader) = (cx.seat(), self.leader(cx, self.progress.view));
        let is_ours = move |vouch: &Signed| own == Some(leader) || own == Some(vouch.seat());
        (self.vouches_in_view().filter(is_ours)).filter(|_| self.progress.decided.is_none())
    }

    /// Asks the vouchers for the proposal's votes, if our own merge shows that the document is too long to fetch in
    /// time. We hold the uploads that make it so, and a vote only names them. Returns whether that is the case.
    pub(super) fn want_votes_of_long_change(
        &self,
        cx: &Context,
        effects: &mut Effects,
        fetcher: &mut Fetcher,
    ) -> bool {
        let Some(proposal) = self
            .unmerged()
            .filter(|_| self.change_bytes > LONG_CHANGE_BYTES)
        else {
            return false;
        };
        let votes = proposal.votes.iter().map(|vote| vote.claim.subject);
        for vote in votes.filter(|vote| self.votes.signed(vote).is_none()) {
            for voucher in self.all_vouches().concat() {
                let voucher = cx.identity_of(voucher.seat());
                fetcher.want_at_once(cx, effects, Item::Vote(vote), voucher);
            }
        }
        true
    }

    /// Merges what we prepared on others' word, if its votes come after all. That saves fetching the
    /// document, and lets us show auditors the votes.
    pub(super) fn merge_late(&mut self, cx: &Context, effects: &mut Effects) {
        if let Some(votes) = self.unmerged().map(|it| it.votes.clone())
            && self.merge(cx, effects, &votes).is_some()
        {
            self.unmerged = None;
        }
    }

    /// What we have prepared on others' word, while we lack its body.
    pub(super) fn unmerged(&self) -> Option<&Proposal> {
        (self.unmerged.as_ref()).filter(|it| !self.bodies.contains_key(&it.signed.claim.subject))
    }
}
