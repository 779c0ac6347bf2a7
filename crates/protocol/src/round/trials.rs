//! Proposing when fewer than six hold the same votes.
//!
//! One or two of the last six may be far behind with the uploads, so late in its view a leader settles for five holders,
//! or for four. Those must all [vouch](super::vouches), and liars among them could refuse. A leader has only one
//! proposal, so it first *tries* its choice: it asks the holders for their vouches, and passes those on with the
//! proposal. A trial fails only if a liar doesn't answer, and the next choice leaves that one out. So after a trial for
//! each liar, only honest holders are left.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Digest, PublicKey, Revoked, Seat};

use super::{Round, vouches::vouches_needed};
use crate::{
    Message, Offence, Signed, Topic, View, context::Context, effects::Effects, message::Ready,
};

/// A document's digest, and its votes.
pub(super) type Choice = (Digest, Vec<Signed>);

/// A leader's, in its view.
pub(super) struct Trial {
    choice: Choice,
    own_vouch: Signed,
    asked: BTreeSet<Seat>,
    vouches: BTreeMap<Seat, Signed>,
}

impl Trial {
    /// Enough for any follower to prepare, if it has them.
    fn gathered(&self, cx: &Context) -> Option<Message> {
        let vouches = Vec::from_iter(self.vouches.values().copied());
        (vouches.len() >= vouches_needed(cx)).then_some(Message::Vouches(vouches))
    }

    fn owing(&self) -> impl Iterator<Item = Seat> {
        (self.asked.iter().copied()).filter(|it| !self.vouches.contains_key(it))
    }
}

/// What a leader has asked of us.
#[derive(Default)]
pub(super) struct Asked {
    view: View,
    /// Until we have answered.
    votes: Option<Vec<Signed>>,
    /// How often it has asked. Each time may cost a merge.
    times: usize,
}

impl Round {
    /// What we propose for want of six holders, once waiting any longer would lose the view for certain.
    pub(super) fn settle_for_fewer(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
    ) -> Option<Choice> {
        let end = self.view_ends?;
        let last_call = end.saturating_sub(cx.timing.view / 2);
        let is_in_grace = self.progress.view == View::FIRST && self.votes_shared_since.is_some();
        if effects.wait_until(end.saturating_sub(cx.timing.view)) && !is_in_grace {
            self.try_choices(cx, effects);
        }
        if !effects.wait_until(last_call) {
            return None;
        }
        let vouched = |it: &Trial| Some((it.gathered(cx)?, it.choice.clone()));
        if let Some((vouches, choice)) = self.trials.iter().find_map(vouched) {
            effects.send_to(&cx.peers(), vouches);
            return Some(choice);
        }
        // Peers of release 0.6 answer no trial, and do vouch for a proposal. A second trial shows that some answer.
        self.choose_without(cx, effects, &self.owing()).or_else(|| {
            (self.trials.len() < 2 || effects.wait_until(last_call + cx.timing.grace))
                .then(|| self.choose_without(cx, effects, &[]))?
        })
    }

    /// The seats that have left a trial unanswered.
    fn owing(&self) -> Vec<Seat> {
        self.trials.iter().flat_map(Trial::owing).collect()
    }

    fn choose_without(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        seats: &[Seat],
    ) -> Option<Choice> {
        let mut holders = (vouches_needed(cx)..cx.committee.quorum()).rev();
        holders.find_map(|needed| self.choose_among(cx, effects, needed, seats))
    }

    fn try_choices(&mut self, cx: &Context, effects: &mut Effects) {
        self.ask_holders(cx, effects);
        if self.trials.len() < cx.committee.liars()
            && self.trials.iter().all(|it| it.gathered(cx).is_none())
            && let Some(choice) = self.choose_without(cx, effects, &self.owing())
            && let Some(own_vouch) = self.vouch(cx, choice.0)
        {
            self.journal_body(cx, effects, choice.0);
            self.trials.push(Trial {
                choice,
                own_vouch,
                asked: [own_vouch.seat()].into(),
                vouches: [(own_vouch.seat(), own_vouch)].into(),
            });
            self.ask_holders(cx, effects);
        }
    }

    fn ask_holders(&mut self, cx: &Context, effects: &mut Effects) {
        let view = self.progress.view;
        for Trial {
            choice: (_, votes),
            asked,
            ..
        } in &mut self.trials
        {
            for (seat, ready) in self.ready.iter().filter(|(_, it)| it.view == view) {
                if votes.iter().all(|it| ready.votes.contains(&it.claim)) && asked.insert(*seat) {
                    let votes = votes.iter().map(|it| it.claim).collect();
                    effects.send(cx.identity_of(*seat), Message::Trial(Ready { view, votes }));
                }
            }
        }
    }

    /// Those that we sent with our proposal in this view.
    pub(super) fn gathered_to_repeat(&self, cx: &Context) -> Option<Message> {
        let proposed = self.progress.proposal.as_ref()?.signed.claim.subject;
        let trial = self.trials.iter().find(|it| it.choice.0 == proposed)?;
        trial.gathered(cx).filter(|_| !self.is_decided())
    }

    /// Whether this peer leads this view, and we are in that or have asked for it.
    fn follows(&self, cx: &Context, peer: PublicKey, view: View) -> bool {
        [self.progress.view, self.requested_view()].contains(&view)
            && view >= self.progress.view
            && cx.identity_of(self.leader(cx, view)) == peer
    }

    pub(super) fn handle_trial(&mut self, cx: &Context, from: PublicKey, trial: &Ready) {
        let view = trial.view;
        let times = if view > self.asked.view {
            0
        } else {
            self.asked.times
        };
        let mut votes = Vec::from_iter(self.usable.values().copied());
        votes.retain(|it| trial.votes.contains(&it.claim));
        if self.follows(cx, from, view)
            && view >= self.asked.view
            && times < cx.committee.liars()
            && votes.len() >= cx.committee.quorum()
        {
            let (votes, times) = (Some(votes), times + 1);
            self.asked = Asked { view, votes, times };
        }
    }

    /// Vouches for what the leader has asked, if we would prepare that.
    pub(super) fn answer_trial(&mut self, cx: &Context, effects: &mut Effects) {
        let is_open = self.asked.view == self.progress.view
            && !(self.has_prepared() || self.is_leaving_view() || self.inherited.is_binding);
        if let Some(votes) = self.asked.votes.take_if(|_| is_open)
            && let Some(Ok(digest)) = self.merge(cx, effects, &votes)
            && !self.found_on_old_rules(cx, &votes)
            && let Some(vouch) = self.vouch(cx, digest)
        {
            self.journal_body(cx, effects, digest);
            let leader = cx.identity_of(self.leader(cx, self.progress.view));
            effects.send(leader, Message::Vouches(vec![vouch]));
        }
    }

    /// Takes a leader's, or a holder's answer to a trial of ours.
    pub(super) fn handle_vouches(
        &mut self,
        cx: &Context,
        from: PublicKey,
        vouches: Vec<Signed>,
    ) -> Result<(), Offence> {
        let Some(first) = vouches.first().copied() else {
            return Ok(());
        };
        let (view, known) = (first.claim.view(), self.gathered.first());
        if let Some(trial) = (self.trials.iter_mut()).find(|it| it.own_vouch.claim == first.claim) {
            (trial.vouches).insert(first.seat(), *first.check(&cx.trust, Revoked::ByNow)?);
        } else if self.follows(cx, from, view)
            && known.is_none_or(|it| it.claim.view() < view)
            && first.claim.topic == Topic::Vouch(view)
            && vouches.is_sorted_by(|a, b| a.seat() < b.seat() && a.claim == b.claim)
        {
            let checked = (vouches.into_iter()).map(|it| it.check(&cx.trust, Revoked::ByNow));
            self.gathered = checked.collect::<Result<_, _>>()?;
        }
        Ok(())
    }
}
