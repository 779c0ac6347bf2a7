//! Which votes to merge, and when.
//!
//! A liar can give its vote, and any amount that the vote names, to only some authorities. No view is
//! long enough for the others to fetch that. So each tells the leader which votes it is [`Ready`] to
//! merge, and the leader proposes only a set that six hold. Four of those are honest and prepare at
//! once, and the others [take their word](super::vouches). Late in its view a leader
//! [settles for fewer](super::trials).
//!
//! A merge is the costliest step of a round, so it is done as soon as the votes are in, and not again
//! for a later view.

use std::time::Duration;

use lanternway_format::{Digest, PublicKey, Seat};
use lanternway_merge::plan_after;

use super::{Round, tally::Set, trials::Choice};
use crate::{
    Claim, EvidenceError, Message, Signed, Step, View, Work, bodies,
    context::Context,
    effects::Effects,
    message::{Ready, SignedVote},
    records::BODY,
};

impl Round {
    /// Notes the votes that have become complete. One that we have told a leader of stays, even if its
    /// seat then claims another.
    pub(super) fn note_usable(&mut self, cx: &Context) {
        (self.usable).retain(|_, vote| self.votes.is_usable(cx, vote));
        for vote in (self.claims.of(Step::Vote)).filter(|vote| self.votes.is_usable(cx, vote)) {
            self.usable.entry(vote.seat()).or_insert(*vote);
        }
    }

    /// The usable votes that we can merge, in order of seat, if they are a quorum.
    fn mergeable(&self, cx: &Context) -> Option<Vec<Signed>> {
        let can_run = |version| cx.merge_versions.merges.can_run(version);
        let order = |vote: &Signed| self.votes.ordered_version(vote);
        // One vote with an order that too few can follow must not stop every view.
        let mut votes = Vec::from_iter(self.usable.values().copied());
        votes.retain(|vote| order(vote).is_none_or(can_run));
        // A first document has the version that six of its votes offer, so among six a liar's would decide it.
        votes.retain(|vote| !self.votes.would_found_on_old_rules(vote));
        let has_rules = can_run(plan_after(cx.newest_body()).next)
            || votes.iter().any(|vote| order(vote).is_some());
        (has_rules && votes.len() >= cx.committee.quorum()).then_some(votes)
    }

    /// Whether these complete votes start a network on an old merge version. Two liars could keep it there.
    pub(super) fn found_on_old_rules(&self, cx: &Context, votes: &[Signed]) -> bool {
        let others = (votes.iter()).filter(|it| !self.votes.would_found_on_old_rules(it));
        others.count() < cx.committee.quorum()
    }

    /// Tells the leader of the view that we are in, or have asked for, which votes we hold. Returns
    /// whether that was news. Each leader is told afresh, so none counts on a peer that has gone down.
    pub(super) fn send_ready(&mut self, cx: &Context, effects: &mut Effects) -> bool {
        let view = self.progress.view.max(self.requested_view());
        self.own_ready = self.mergeable(cx).map(|votes| Ready {
            view,
            votes: votes.iter().map(|vote| vote.claim).collect(),
        });
        let leader = cx.identity_of(self.leader(cx, view));
        let ready = self.ready_for(cx, &leader).cloned();
        let is_news = ready != self.told_ready;
        self.told_ready = ready.clone();
        if let Some(ready) = ready.filter(|_| is_news) {
            effects.send(leader, Message::Ready(ready));
        }
        is_news
    }

    /// What we hold, unless this is the leader and we don't hear it. It would count on our vouch, which
    /// we can give only if its proposal reaches us. Liars can bring us every vote while we hear nobody else.
    pub(super) fn ready_for(&self, cx: &Context, peer: &PublicKey) -> Option<&Ready> {
        self.own_ready.as_ref().filter(|ready| {
            let leader = self.leader(cx, ready.view);
            cx.identity_of(leader) != *peer || self.hears(cx, leader)
        })
    }

    /// Whether this seat's own messages arrive. It repeats them each second once it has voted.
    fn hears(&self, cx: &Context, seat: Seat) -> bool {
        let is_recent = |at: &Duration| cx.now.monotonic <= *at + 2 * cx.timing.resend;
        cx.seat() == Some(seat) || self.heard.get(&seat).is_some_and(is_recent)
    }

    /// Whether a peer has said that it holds our vote and all that it names, in a round that isn't late.
    pub fn is_vote_held_by(&self, cx: &Context, peer: &PublicKey) -> bool {
        let ready = cx
            .committee
            .seat_of(peer)
            .and_then(|it| self.ready.get(&it));
        let holds = |(ready, own): (&Ready, &SignedVote)| ready.votes.contains(&own.signed.claim);
        cx.is_round_running() && ready.zip(self.vote.as_ref()).is_some_and(holds)
    }

    pub(super) fn handle_ready(&mut self, cx: &Context, from: PublicKey, ready: Ready) {
        // Messages may pass each other, and an authority only ever comes to hold more.
        let progress = |it: &Ready| {
            (
                it.view,
                it.votes.first().map(|vote| vote.topic),
                it.votes.len(),
            )
        };
        if let Some(seat) = cx.committee.seat_of(&from)
            && ready.votes.len() <= cx.committee.members().len()
            && (self.ready.get(&seat)).is_none_or(|known| progress(known) <= progress(&ready))
        {
            self.ready.insert(seat, ready);
        }
    }

    /// What we propose when no earlier view binds us: a document's digest, and its votes.
    pub(super) fn choose_document(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
    ) -> Option<Choice> {
        (self.choose_among(cx, effects, cx.committee.quorum(), &[]))
            .or_else(|| self.settle_for_fewer(cx, effects))
    }

    /// The same, from the votes that so many hold besides these seats.
    pub(super) fn choose_among(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        needed: usize,
        besides: &[Seat],
    ) -> Option<Choice> {
        let (own, view, quorum) = (
            self.mergeable(cx)?,
            self.progress.view,
            cx.committee.quorum(),
        );
        let ready =
            (self.ready.iter()).filter(|(seat, it)| it.view == view && !besides.contains(seat));
        let mut holders: Vec<_> = ready.map(|(_, it)| it.votes.as_slice()).collect();
        // Our followers have most likely made the same merge as we have.
        let earlier = self.bodies.iter().filter_map(|(digest, (_, set))| {
            let merged = Vec::from_iter(set.as_ref()?.claims());
            let is_shared = merged.iter().all(|vote| own.contains(vote))
                && most_shared(merged.clone(), &holders, needed, merged.len()).is_some();
            is_shared.then_some((*digest, merged))
        });
        if let Some(earlier) = earlier.max_by_key(|(_, merged)| merged.len()) {
            return Some(earlier);
        }
        // Liars can deny holding an honest vote, and make the largest set one that lacks it. So that
        // they can't do that for long, our own comes first, and then those that the parent left out.
        let was_left_out = |seat| (cx.newest_body()).is_some_and(|it| !it.voters.contains(&seat));
        let (before, from_ours) =
            own.split_at(own.partition_point(|it| Some(it.seat()) < cx.seat()));
        for vote in from_ours.iter().chain(before) {
            let mut its_holders = holders.clone();
            its_holders.retain(|held| held.contains(&vote.claim));
            if (Some(vote.seat()) == cx.seat() || was_left_out(vote.seat()))
                && most_shared(own.clone(), &its_holders, needed, quorum).is_some()
            {
                holders = its_holders;
            }
        }
        let votes = most_shared(own, &holders, needed, quorum)?;
        // The first leader gives its peers a grace to say that they hold more.
        if view == View::FIRST && needed == quorum {
            let since = *self.votes_shared_since.get_or_insert(cx.now.monotonic);
            effects.wait_until(since + cx.timing.grace).then_some(())?;
        }
        Some((self.merge_own_choice(cx, effects, &votes)?, votes))
    }

    /// Merges the votes that we hold, once it is time to choose. That is nearly always what is then
    /// proposed, so the leader and its followers merge at the same time.
    pub(super) fn merge_ahead(&mut self, cx: &Context, effects: &mut Effects) -> Option<()> {
        let is_open = !self.has_merged && self.proposal.is_none();
        let votes = self.mergeable(cx).filter(|_| is_open)?;
        // Three authorities may be down, so we wait only a grace for more than six votes (promise 2).
        if votes.len() == cx.committee.holders().count()
            || effects.wait_until(self.votes_held_since? + cx.timing.grace)
        {
            let digest = self.merge_own_choice(cx, effects, &votes)?;
            if cx.seat() != Some(self.leader(cx, self.progress.view)) {
                self.journal_body(cx, effects, digest);
            }
        }
        Some(())
    }

    fn merge_own_choice(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        votes: &[Signed],
    ) -> Option<Digest> {
        let merged = self.merge(cx, effects, votes)?;
        if let Err(error @ EvidenceError::Unreadable(_)) = merged {
            effects.refuse(None, error);
            self.request_view(cx, effects, self.progress.view.next());
            return None;
        }
        merged.ok()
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

    /// A later view may need this body from those who prepared it, even after they all restart.
    pub(super) fn journal_body(&mut self, cx: &Context, effects: &mut Effects, digest: Digest) {
        self.keep_evidence(effects, digest);
        let record = BODY.of(digest);
        if self.journaled_bodies.get(&record) != Some(&cx.newest_period()) {
            let encode = |_: &mut Effects| bodies::encode(cx.newest(), &self.bodies[&digest].0);
            let encoded = effects.timed(self.period(), Work::Encode, encode);
            self.change_bytes = self.change_bytes.max(encoded.len());
            effects.store(record.clone(), &encoded);
            self.journaled_bodies.insert(record, cx.newest_period());
        }
    }

    /// A restart brings back only our newest document. So when a newer one comes in the round, the bodies
    /// are coded again. We may have vouched for any of them.
    pub(super) fn journal_bodies_again(&mut self, cx: &Context, effects: &mut Effects) {
        for digest in self.bodies.keys().copied().collect::<Vec<_>>() {
            if self.journaled_bodies.contains_key(&BODY.of(digest)) {
                self.journal_body(cx, effects, digest);
            }
        }
    }
}

/// The largest part of these votes, and no fewer than `least`, that `needed` of the holders all hold.
/// Each holder that lacks a vote costs either that vote or that holder, and few of either can be spared.
fn most_shared(
    votes: Vec<Signed>,
    holders: &[&[Claim]],
    needed: usize,
    least: usize,
) -> Option<Vec<Signed>> {
    if votes.len() < least || holders.len() < needed {
        return None;
    }
    let Some((first, others)) = holders.split_first().filter(|_| needed > 0) else {
        return Some(votes);
    };
    let mut held = votes.clone();
    held.retain(|vote| first.contains(&vote.claim));
    let with = most_shared(held, others, needed - 1, least);
    let more = with.as_ref().map_or(least, |with| with.len() + 1);
    let has_all = votes.iter().all(|vote| first.contains(&vote.claim));
    let without = (!has_all).then(|| most_shared(votes, others, needed, more));
    without.flatten().or(with)
}
