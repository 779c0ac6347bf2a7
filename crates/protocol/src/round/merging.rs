//! Which votes to merge, and when. A merge is the costliest step of a round, so it is done as soon
//! as the votes are in, and not again for a later view.
//!
//! A liar can give a long vote to the leader alone, which must then pass it on to every follower.
//! On a slow link that can take longer than a view. So each leader but the first names its votes a
//! view ahead, in a *preview*, and proposes no others.

use lanternway_format::{Digest, PublicKey};

use super::{Round, tally::Set};
use crate::{
    EvidenceError, Message, Offence, Signed, Step, Work, bodies, context::Context,
    effects::Effects, records::BODY,
};

impl Round {
    /// What we propose when no earlier view binds us: a document's digest, and its votes.
    pub(super) fn choose_document(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
    ) -> Option<(Digest, Vec<Signed>)> {
        let votes = self.choose_votes(cx, effects)?;
        // Our followers have most likely made the same merge as we have.
        let earlier = self.bodies.iter().filter_map(|(digest, (_, set))| {
            let merged = Vec::from_iter(set.as_ref()?.claims());
            merged
                .iter()
                .all(|vote| votes.contains(vote))
                .then_some((*digest, merged))
        });
        if let Some(earlier) = earlier.max_by_key(|(_, merged)| merged.len()) {
            return Some(earlier);
        }
        match self.merge(cx, effects, &votes)? {
            Ok(digest) => Some((digest, votes)),
            Err(error @ EvidenceError::Unreadable(_)) => {
                effects.refuse(None, error);
                self.request_view(cx, effects, self.progress.view.next());
                None
            }
            Err(_) => None,
        }
    }

    /// The votes that we would propose, once it is time to choose.
    fn choose_votes(&self, cx: &Context, effects: &mut Effects) -> Option<Vec<Signed>> {
        let fit = (self.latest_votes()).filter(|vote| self.votes.may_propose(cx, vote));
        let votes = (self.votes).without_heavy(cx, fit.map(|vote| vote.signed).collect());
        // A liar can spoil its own vote in our preview. We then add only what we must, or its
        // accomplice could slip in a long vote that the followers have yet to fetch.
        let is_previewed = |vote: &Signed| self.own_preview(cx).is_some_and(|it| it.contains(vote));
        let (mut kept, mut others): (Vec<_>, Vec<_>) =
            votes.iter().partition(|it| is_previewed(it));
        if !kept.is_empty() && votes.len() >= cx.committee.quorum() {
            others.sort_by_key(|vote| self.votes.bytes_to_send(vote));
            others.truncate(cx.committee.quorum().saturating_sub(kept.len()));
            kept.extend(others);
            kept.sort_by_key(Signed::seat);
            return Some(kept);
        }
        // Three authorities may be down, so we wait only a grace for more than six votes (promise
        // 2).
        let is_time = votes.len() == cx.committee.members().len()
            || effects.wait_until(self.votes_held_since? + cx.timing.grace);
        if votes.len() < cx.committee.quorum() || !is_time {
            return None;
        }
        Some(votes)
    }

    pub(super) fn leads_next(&self, cx: &Context) -> bool {
        cx.seat() == Some(self.leader(cx, self.progress.view.next()))
    }

    pub(super) fn own_preview(&self, cx: &Context) -> Option<&Vec<Signed>> {
        self.previews.get(&cx.seat()?)
    }

    pub(super) fn send_preview(&mut self, cx: &Context, effects: &mut Effects) {
        if let Some(seat) = cx.seat().filter(|_| self.leads_next(cx))
            && let Some(votes) = self.choose_votes(cx, effects)
            && self.own_preview(cx) != Some(&votes)
        {
            self.previews.insert(seat, votes.clone());
            effects.send_to(&cx.peers(), Message::Preview(votes));
        }
    }

    pub(super) fn handle_preview(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        votes: Vec<Signed>,
    ) -> Result<(), Offence> {
        if let Some(seat) = cx.committee.seat_of(&from)
            && self.previews.get(&seat) != Some(&votes)
        {
            self.check_vote_claims(cx, effects, from, &votes)?;
            self.previews.insert(seat, votes);
        }
        Ok(())
    }

    /// While the leader merges, we merge what we would propose in its place. That is nearly always
    /// the same, and we can then prepare at once.
    pub(super) fn merge_ahead(&mut self, cx: &Context, effects: &mut Effects) {
        let is_following = cx.seat() != Some(self.leader(cx, self.progress.view));
        if is_following
            && !self.has_merged
            && self.proposal.is_none()
            && let Some((digest, _)) = self.choose_document(cx, effects)
        {
            self.journal_body(cx, effects, digest);
        }
    }

    /// The digest of these votes' merge, once all are complete. We then hold its body.
    pub(super) fn merge(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        votes: &[Signed],
    ) -> Option<Result<Digest, EvidenceError>> {
        let subject = |vote: &Signed| vote.claim.subject;
        let is_same = |set: &Set| {
            set.claims()
                .map(|vote| subject(&vote))
                .eq(votes.iter().map(subject))
        };
        let mut bodies = self.bodies.iter();
        if let Some((digest, _)) = bodies.find(|(_, (_, set))| set.as_ref().is_some_and(is_same)) {
            return Some(Ok(*digest));
        }
        let merged = self
            .votes
            .merge(cx, effects, votes, |digest| self.body(&digest))?;
        self.has_merged = true;
        Some(merged.map(|(body, set)| {
            let digest = body.digest();
            self.bodies.insert(digest, (body, Some(set)));
            digest
        }))
    }

    /// The votes from which some leader could make a proposal.
    pub(super) fn usable_votes(&self, cx: &Context) -> Vec<Signed> {
        let votes = self.claims.of(Step::Vote);
        let usable = votes.filter(|signed| {
            self.votes.is_usable(cx, signed) && !self.claims.is_two_faced(signed.seat())
        });
        self.votes.without_heavy(cx, usable.copied().collect())
    }

    /// A later view may need this body from those who prepared it, even after they all restart.
    pub(super) fn journal_body(&mut self, cx: &Context, effects: &mut Effects, digest: Digest) {
        let record = BODY.of(digest);
        if !self.journaled_bodies.contains(&record) {
            let encode = |_: &mut Effects| bodies::encode(cx.newest(), &self.bodies[&digest].0);
            let encoded = effects.timed(self.period(), Work::Encode, encode);
            effects.store(record.clone(), &encoded);
            self.journaled_bodies.push(record);
        }
    }
}
