//! Within one view: propose, prepare, commit.

use lanternway_format::{Digest, PublicKey};

use super::Round;
use crate::{
    Checked, Claim, Event, Message, Quorum, Signed, Step, Topic, View,
    context::Context,
    effects::Effects,
    fetch::Fetcher,
    message::{Item, NewView, Proposal},
    offence::{Offence, require},
    records::ROUND,
};

impl Round {
    pub(super) fn propose(&mut self, cx: &Context, effects: &mut Effects) {
        let view = self.progress.view;
        // A second proposal in one view would be proof that we lie, even if a restart came between.
        if self.has_proposed()
            || self.is_leaving_view()
            || self.lacks_new_view()
            || cx.seat() != Some(self.leader(cx, view))
        {
            return;
        }
        let justification = self.progress.new_view.clone();
        // Six authorities prepared this document in an earlier view, so somebody may have decided
        // and signed it. Proposing any other could give the period two documents (promise 1).
        let locked = justification.as_ref().and_then(NewView::locked);
        let choice = match locked.or(self.inherited.proposed_by(&cx.identity)) {
            Some(digest) => Some((digest, Vec::new())),
            None => self.choose_document(cx, effects),
        };
        if let Some((digest, votes)) = choice
            && let Some(signed) = self.claim(cx, Topic::Proposal(view), digest)
        {
            let proposal = Proposal {
                signed,
                votes,
                justification,
            };
            self.progress.proposal = Some(proposal.clone());
            self.say(cx, effects, Message::Propose(proposal));
            effects.send_first();
        }
    }

    pub(super) fn handle_proposal(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        proposal: Proposal,
    ) -> Result<(), Offence> {
        let Claim { topic, subject, .. } = proposal.signed.claim;
        let view = topic.view();
        let leader = self.leader(cx, view);
        require(
            topic == Topic::Proposal(view) && proposal.signed.seat() == leader,
            Offence::ProposalNotByLeader { view, leader },
        )?;
        // The leader signs only the document's digest. If a liar could pass the proposal on, it
        // could attach other votes, and we would blame an honest leader for the wrong merge.
        require(
            from == cx.identity_of(leader),
            Offence::ProposalPassedOn { leader },
        )?;
        self.claims.record(cx, effects, from, &proposal.signed)?;
        // One proposal a view, and so one prepare. Two quorums share an honest authority, so at
        // most one document gets a quorum of prepares in a view.
        if view < self.progress.view
            || view == self.progress.view && (self.proposal.is_some() || self.has_prepared())
        {
            return Ok(());
        }
        // After the first view, the leader must show the six requests that began its view. They say
        // whether it is free to choose a document.
        let justification = (proposal.justification.as_ref()).filter(|_| view > View::FIRST);
        require(
            justification.map_or(View::FIRST, NewView::view) == view,
            Offence::ProposalNotJustified(view),
        )?;
        let checked = justification
            .filter(|_| justification != self.progress.new_view.as_ref())
            .map(|new_view| self.check_new_view(cx, new_view.clone()))
            .transpose()?;
        // If a request reports a prepared document, the leader must repeat it. We check that too,
        // or a lying leader could undo a decision that some have already signed.
        match justification.and_then(NewView::locked) {
            Some(locked) => require(
                subject == locked && proposal.votes.is_empty(),
                Offence::ProposalIgnoresLock(locked),
            )?,
            // Its partings may be on their way. We prepare only once they have come.
            None if proposal.votes.is_empty() && self.may_inherit(cx) => {}
            None => self.check_vote_claims(cx, effects, from, &proposal.votes)?,
        }
        if let Some(new_view) = checked.filter(|_| view > self.progress.view) {
            self.enter_view(cx, effects, new_view);
        }
        self.proposal = Some(proposal);
        Ok(())
    }

    fn check_vote_claims(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        votes: &[Signed],
    ) -> Result<(), Offence> {
        // A receipt has four honest stampers, and any six votes include one of them. So a leader
        // can choose among the votes, but can't leave an acknowledged upload out (promise 3).
        let is_quorum =
            votes.len() >= cx.committee.quorum() && votes.is_sorted_by(|a, b| a.seat() < b.seat());
        require(
            is_quorum,
            Offence::ProposalLacksVotes(cx.committee.quorum()),
        )?;
        for vote in votes {
            require(
                matches!(vote.claim.topic, Topic::Vote { .. }) && self.is_for(&vote.claim),
                Offence::ProposalNamesOtherVote(vote.seat()),
            )?;
            self.claims.record(cx, effects, from, vote)?;
        }
        Ok(())
    }

    pub(super) fn prepare(&mut self, cx: &Context, effects: &mut Effects) {
        let Some(proposal) = self
            .proposal
            .as_ref()
            .filter(|_| !self.has_prepared() && !self.is_leaving_view())
        else {
            return;
        };
        let (digest, leader) = (
            proposal.signed.claim.subject,
            cx.identity_of(proposal.signed.seat()),
        );
        let mut has_merged = false;
        // A proposal without votes repeats what six have prepared, so honest authorities have checked it.
        if proposal.votes.is_empty() {
            let is_locked = self.progress.view > View::FIRST
                && (proposal.justification.as_ref()).is_some_and(|it| it.locked().is_some());
            if !is_locked && self.inherited.proposed_by(&leader) != Some(digest) {
                return;
            }
        } else if self.inherited.is_binding {
            return;
        } else {
            // We prepare a fresh document only if an honest merge of the votes gives it. So a leader
            // can put nothing in the list that the votes don't.
            let votes = proposal.votes.clone();
            match self.merge(cx, effects, &votes) {
                None if self.is_vouched_for(cx, digest) => self.unmerged = self.proposal.clone(),
                // Something is still being fetched, or we can't run the merge version that is due.
                // Then we count as down. Asking for the next view at once would be worse: three
                // such requests would pull along the six who could finish.
                None | Some(Err(crate::EvidenceError::MergeVersion(_))) => return,
                // An honest leader of an earlier release may propose this, so it is no offence.
                Some(Ok(_)) if self.found_on_old_rules(cx, &votes) => return,
                Some(Ok(merged)) if merged == digest => has_merged = true,
                Some(merged) => {
                    let cause = merged.map_or_else(Offence::from, |merged| {
                        Offence::ProposalIsNotTheMerge {
                            proposed: digest,
                            merged,
                        }
                    });
                    effects.refuse(Some(leader), cause);
                    // The leader has lied, so there is no reason to wait out its view.
                    self.proposal = None;
                    return self.request_view(cx, effects, self.progress.view.next());
                }
            };
        }
        if let Some(prepare) = self.claim(cx, Topic::Prepare(self.progress.view), digest) {
            if self.bodies.contains_key(&digest) {
                self.journal_body(cx, effects, digest);
            }
            self.progress.prepare = Some(prepare);
            self.say(cx, effects, Message::Claim(prepare));
            if has_merged && let Some(vouch) = self.vouch(cx, digest) {
                effects.broadcast(&cx.committee, Message::Claim(vouch));
            }
        }
    }

    /// Whether we hold the body that six have prepared. If not, asks every peer at once, since we can't
    /// tell which of them hold it and the deadline may be near.
    pub(super) fn has_body(
        &self,
        cx: &Context,
        effects: &mut Effects,
        fetcher: &mut Fetcher,
        digest: Digest,
    ) -> bool {
        let is_held = self.bodies.contains_key(&digest);
        for peer in self.peers_and_leaver(cx).into_iter().filter(|_| !is_held) {
            fetcher.want_at_once(cx, effects, Item::Body(digest), peer);
        }
        is_held
    }

    pub(super) fn commit(&mut self, cx: &Context, effects: &mut Effects) {
        let view = self.progress.view;
        // Our request for a later view reported what we had prepared. A commit after it could help
        // decide a document that the next leader is never told of.
        if self.is_leaving_view()
            || self
                .progress
                .commit
                .is_some_and(|commit| commit.claim.view() >= view)
        {
            return;
        }
        // Once we have committed we can't forget the six prepares, so every peer must accept them.
        if self.knows_final_revocations(cx)
            && let Some(prepared) = self
                .claims
                .quorum(cx, Step::Prepare, |claim| claim.view() == view)
            && let Some(commit) = self.claim(cx, Topic::Commit(view), prepared.claim.subject)
        {
            // We keep the six prepares, and report them in every request for a later view. That is
            // how a later leader learns of a document that may have been decided.
            (self.progress.prepared, self.progress.commit) =
                (Some(prepared.into_inner()), Some(commit));
            self.say(cx, effects, Message::Claim(commit));
        }
    }

    pub(super) fn decide(&mut self, cx: &Context, effects: &mut Effects, commits: Checked<Quorum>) {
        let commits = commits.into_inner();
        effects.emit(Event::Decided {
            period: commits.claim.period,
            view: commits.claim.view(),
            digest: commits.claim.subject,
        });
        self.progress.decided = Some(commits.clone());
        self.leaving_since = Some(cx.now.monotonic);
        effects.store(ROUND, &self.progress);
        // Liars may have sent their commits to us alone. The others need all six to sign.
        effects.send_to(&self.peers_and_leaver(cx), Message::Decided(commits));
        self.resend = cx.after(cx.timing.resend);
    }

    /// A peer that prepares another document was shown another proposal. We send it the one that we
    /// were shown, and the two together prove that the leader lied.
    pub(super) fn compare_proposals(
        &self,
        cx: &Context,
        effects: &mut Effects,
        peer: PublicKey,
        prepare: &Claim,
    ) {
        let proposal = self
            .claims
            .get(Step::Propose, self.leader(cx, prepare.view()));
        if let Some(ours) = proposal.filter(|ours| {
            ours.claim.view() == prepare.view() && ours.claim.subject != prepare.subject
        }) {
            effects.send(peer, Message::Claim(*ours));
        }
    }

    fn has_proposed(&self) -> bool {
        (self.progress.proposal.as_ref())
            .is_some_and(|proposal| proposal.signed.claim.view() >= self.progress.view)
    }

    pub(super) fn has_prepared(&self) -> bool {
        self.progress
            .prepare
            .is_some_and(|prepare| prepare.claim.view() >= self.progress.view)
    }
}
