//! Each authority's latest claim at each step of a round. Keeping one a step bounds what a liar can
//! make us hold, and is where a contradiction shows.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Endorsement, PublicKey, Revoked, Seat};

use super::Round;
use crate::{
    Checked, Claim, Equivocation, Event, Message, Quorum, Signed, Step, Topic,
    context::Context,
    effects::Effects,
    message::NewView,
    offence::{Offence, require},
};

#[derive(Default)]
pub(super) struct Claims {
    latest: BTreeMap<(Step, Seat), Checked<Signed>>,
    /// The seats that have told us of their votes themselves.
    voters_heard: BTreeSet<Seat>,
}

impl Round {
    /// Forgets what was signed with a key that the newest document revokes.
    ///
    /// We may have taken it while we were a document behind, and peers that had that document refused
    /// it. If it went into our proposal, or a quorum that we gather, they would refuse that too. A liar
    /// could then spoil the view of every honest leader.
    ///
    /// The same goes for a quorum that we were shown, and would pass on in place of our own claim.
    /// Forgetting a decision is safe, since the round can't come to another.
    pub fn forget_revoked(&mut self, cx: &Context) {
        let epoch = self.epoch();
        let is_revoked = |each: &Endorsement, when| {
            let committee = cx.trust.committee_at(epoch);
            let member = committee.and_then(|committee| committee.member(each.seat));
            member.is_some_and(|member| {
                cx.trust
                    .is_revoked(&member.identity, &each.certificate, when)
            })
        };
        let is_void = |quorum: &Quorum| {
            (quorum.endorsements.iter()).any(|each| is_revoked(each, Revoked::ForGood))
        };
        (self.claims.latest).retain(|_, signed| !is_revoked(&signed.endorsement, Revoked::ByNow));
        (self.vouches).retain(|_, signed| !is_revoked(&signed.endorsement, Revoked::ByNow));
        (self.gathered).retain(|signed| !is_revoked(&signed.endorsement, Revoked::ByNow));
        // Our vouches named the document before.
        self.trials.clear();
        self.requests.retain(|_, change| {
            !is_revoked(&change.request.signed.endorsement, Revoked::ByNow)
                && !change.prepared.as_ref().is_some_and(is_void)
        });
        self.progress.decided.take_if(|decided| is_void(decided));
        let is_void_view = |new_view: &NewView| {
            let mut requests = new_view.requests.iter();
            requests.any(|request| is_revoked(&request.signed.endorsement, Revoked::ForGood))
                || new_view.prepared.as_ref().is_some_and(is_void)
        };
        self.progress.new_view.take_if(|it| is_void_view(it));
        // A proposal may repeat what only revoked keys got prepared. Our prepare would make that quorum a good one.
        if !self.has_prepared() {
            (self.proposal).take_if(|it| it.justification.as_ref().is_some_and(is_void_view));
        }
    }

    /// Whether we know every revocation that a peer could hold against a quorum that we gather.
    ///
    /// Peers hold it only against final documents. Four honest authorities voted on each of those,
    /// and never vote on an older one again. So if six vote on ours or older, none is newer. A key that
    /// such a document revokes would be a third liar among them, so we leave out all that we know of.
    /// Against the others, peers must also have answered from their own addresses.
    pub(super) fn knows_final_revocations(&self, cx: &Context) -> bool {
        let is_known = |vote: &&Signed| matches!(vote.claim.topic, Topic::Vote { parent } if parent <= cx.newest_period());
        let votes = self
            .claims
            .of(Step::Vote)
            .filter(|vote| !cx.distrusts(vote));
        votes.filter(is_known).count() >= cx.committee.quorum() && cx.is_level_with_peers()
    }
}

impl Claims {
    /// Checks a claim's signature and keeps it if it is the latest. Returns whether it was.
    pub fn record(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        signed: &Signed,
    ) -> Result<bool, Offence> {
        let Claim { topic, period, .. } = signed.claim;
        let step = match topic {
            Topic::Vote { .. } => Step::Vote,
            Topic::Proposal(_) => Step::Propose,
            Topic::Prepare(_) => Step::Prepare,
            Topic::Commit(_) => Step::Commit,
            Topic::ViewChange(_) => Step::ViewChange,
            Topic::Document => Step::Sign,
            Topic::Confirmation | Topic::Reconfirmation | Topic::Release | Topic::Vouch(_) => {
                return Err(Offence::NotAStep(topic.purpose()));
            }
        };
        let mut revoked = Revoked::ByNow;
        if let Topic::Vote { parent } = topic {
            // The vote on the latest parent is the one that we keep, so one on a parent that can't
            // exist would shut out every true vote of its seat.
            require(
                parent < period,
                Offence::ParentNotEarlier { period, parent },
            )?;
            // An honest leader that is still on that parent can't know of our newest revocations.
            if parent < cx.newest_period() {
                revoked = Revoked::ForGood;
            }
            if cx.committee.seat_of(&from) == Some(signed.seat()) {
                self.voters_heard.insert(signed.seat());
            }
        }
        let known = self.get(step, signed.seat()).copied();
        if known.as_ref() == Some(signed) {
            return Ok(false);
        }
        let checked = if from == cx.identity {
            Checked::without_checking(*signed)
        } else {
            signed.check(&cx.trust, revoked)?
        };
        match known {
            None => effects.emit(Event::Step {
                period,
                seat: signed.seat(),
                step,
            }),
            // We go on with the first answer and don't shut the seat out. Only some peers may have
            // seen both, and quorums are safe with two liars in them anyway.
            Some(first) if first.claim.contradicts(&signed.claim) => {
                let proof = Equivocation {
                    first,
                    second: *signed,
                };
                effects.send(cx.identity, Message::Equivocation(Box::new(proof)));
                return Ok(false);
            }
            Some(first)
                if first.claim == signed.claim && cx.distrusts(&first) && !cx.distrusts(signed) => {
            }
            Some(later) if later.claim.topic >= topic => return Ok(false),
            Some(_) => {}
        }
        self.latest.insert((step, signed.seat()), checked);
        Ok(true)
    }

    pub fn has_heard_voter(&self, seat: Seat) -> bool {
        self.voters_heard.contains(&seat)
    }

    pub fn get(&self, step: Step, seat: Seat) -> Option<&Signed> {
        self.latest.get(&(step, seat)).map(|signed| &**signed)
    }

    /// In order of seat.
    pub fn of(&self, step: Step) -> impl Iterator<Item = &Signed> + Clone {
        self.latest
            .range((step, Seat(0))..=(step, Seat(u8::MAX)))
            .map(|(_, signed)| &**signed)
    }

    /// A claim that a quorum makes, with everyone's signature on it.
    pub fn quorum(
        &self,
        cx: &Context,
        step: Step,
        wanted: impl Fn(&Claim) -> bool,
    ) -> Option<Checked<Quorum>> {
        // Claims agree only if their views do. Six commits spread over two views decide nothing.
        let agreeing = |claim: Claim| self.of(step).filter(move |other| other.claim == claim);
        let mut claims = self.of(step).map(|signed| signed.claim).filter(wanted);
        let claim = claims.find(|claim| agreeing(*claim).count() >= cx.committee.quorum())?;
        let endorsements = agreeing(claim).map(|signed| signed.endorsement).collect();
        Some(Checked::without_checking(Quorum {
            claim,
            endorsements,
        }))
    }
}
