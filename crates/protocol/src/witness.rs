//! What this authority can tell a peer of that peer's own past: which host last took its seat, and its
//! last vote. Both are signed, so one honest witness is enough, and no liar can invent either.

use std::collections::BTreeMap;

use lanternway_format::{Committee, Period, PublicKey, Revoked};
use serde::{Deserialize, Serialize};

use crate::{
    Signed, Stored, Topic,
    context::Context,
    effects::Effects,
    message::{Number, Tenure},
    offence::{Offence, require},
    records::{self, StartError, WITNESSED},
};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Witness {
    tenures: BTreeMap<PublicKey, Tenure>,
    /// The first that it heard of each. A newcomer that has lost its folders may have nothing else to tell it so.
    first_tenures: BTreeMap<PublicKey, Tenure>,
    votes: BTreeMap<PublicKey, Signed>,
    /// Their numbers are kept though they have no seat, since a leaver must not count a host that was replaced.
    #[serde(skip)]
    pub void_newcomers: Vec<PublicKey>,
}

impl Witness {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        Ok(records::read(stored, WITNESSED)?.unwrap_or_default())
    }

    /// Stores a member's number, if it is the highest, or the same under a newer or more lasting key.
    pub fn handle_tenure(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        tenure: Tenure,
    ) -> Result<(), Offence> {
        let is_news = self.note_tenure(cx, tenure)?;
        let is_first = !self.first_tenures.contains_key(&tenure.identity)
            && self
                .tenures
                .get(&tenure.identity)
                .is_some_and(|it| it.number == tenure.number);
        if is_first {
            self.first_tenures
                .insert(tenure.identity, self.tenures[&tenure.identity]);
        }
        if is_news || is_first {
            self.store(cx, effects);
        }
        Ok(())
    }

    /// The same for a newcomer that has no seat yet. It has promised nothing, so a later host of it is still new.
    pub fn handle_early_tenure(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        tenure: Tenure,
    ) -> Result<(), Offence> {
        if self.note_tenure(cx, tenure)? {
            self.store(cx, effects);
        }
        Ok(())
    }

    /// Returns whether it was news.
    fn note_tenure(&mut self, cx: &Context, tenure: Tenure) -> Result<bool, Offence> {
        let by_serial = |it: &Tenure| (it.number, it.certificate.serial);
        let by_expiry = |it: &Tenure| (it.number, it.certificate.until);
        let is_news = (self.tenure_of(cx, &tenure.identity)).is_none_or(|it| {
            by_serial(it) < by_serial(&tenure) || by_expiry(it) < by_expiry(&tenure)
        });
        if !is_news || !is_kept(cx, &self.void_newcomers, &tenure.identity) {
            return Ok(false);
        }
        require(tenure.is_good(cx), Offence::Tenure(tenure.identity))?;
        self.tenures.insert(tenure.identity, tenure);
        Ok(true)
    }

    /// Takes the checked votes of a round. They are stored later, since a sync would hold the round up.
    pub fn note_votes<'a>(&mut self, cx: &Context, votes: impl Iterator<Item = &'a Signed>) {
        for vote in votes {
            let committee = cx.trust.committee_at(vote.claim.epoch);
            if let Some(voter) = committee.and_then(|it| it.member(vote.seat())) {
                self.votes.insert(voter.identity, *vote);
            }
        }
    }

    pub fn store(&mut self, cx: &Context, effects: &mut Effects) {
        (self.tenures).retain(|identity, _| is_kept(cx, &self.void_newcomers, identity));
        (self.first_tenures).retain(|identity, _| is_kept(cx, &self.void_newcomers, identity));
        self.votes.retain(|identity, _| is_member(cx, identity));
        effects.store(WITNESSED, self);
    }

    pub fn tenure_of(&self, cx: &Context, identity: &PublicKey) -> Option<&Tenure> {
        self.tenures.get(identity).filter(|it| it.is_current(cx))
    }

    /// What shows that another host has taken the seat of a peer with this number.
    pub fn above(&self, cx: &Context, peer: &PublicKey, number: Option<Number>) -> Option<&Tenure> {
        (self.tenure_of(cx, peer)).filter(|it| Some(it.number) > number)
    }

    /// Each seat's highest number and those of void newcomers, and after them the first of the asker's. If an answer
    /// has no room for all newcomers, it has the asker's own.
    pub fn tenures(
        &self,
        cx: &Context,
        asker: &PublicKey,
        newcomer: Option<PublicKey>,
    ) -> Vec<Tenure> {
        let is_told = |it: &PublicKey| {
            self.tenures.len() <= Committee::MAX_MEMBERS
                || !self.void_newcomers.contains(it)
                || is_kept(cx, newcomer.as_slice(), it)
        };
        let current =
            (self.tenures.values()).filter(|it| it.is_current(cx) && is_told(&it.identity));
        let first =
            (self.first_tenures.get(asker)).filter(|it| self.tenure_of(cx, asker) != Some(it));
        current.chain(first).copied().collect()
    }

    pub fn vote_of(&self, peer: &PublicKey) -> Option<Signed> {
        self.votes.get(peer).copied()
    }
}

/// The period of a vote that a witness has shown, if it is our own.
pub(crate) fn period_of_own(cx: &Context, vote: Signed) -> Option<Period> {
    let committee = cx.trust.committee_at(vote.claim.epoch)?;
    let is_own = committee.seat_of(&cx.identity) == Some(vote.seat())
        && matches!(vote.claim.topic, Topic::Vote { .. })
        && !cx.network().is_void(vote.claim.period)
        && (vote.check(&cx.trust, Revoked::ByNow)).is_ok();
    is_own.then_some(vote.claim.period)
}

fn is_kept(cx: &Context, void_newcomers: &[PublicKey], identity: &PublicKey) -> bool {
    is_member(cx, identity) || void_newcomers.contains(identity)
}

fn is_member(cx: &Context, identity: &PublicKey) -> bool {
    let committees = [&cx.committee, cx.trust.committee()];
    committees.iter().any(|it| it.seat_of(identity).is_some())
}
