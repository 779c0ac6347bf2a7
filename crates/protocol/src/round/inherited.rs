//! A new committee's first round, when the old committee may already have decided it.
//!
//! The new committee then agrees on the old one's document, and the old one's members sign it. So the hand-over
//! shows only in the next period's document.

use std::{collections::BTreeMap, mem};

use lanternway_format::{Digest, Endorsement, Epoch, PublicKey, Revoked, Seat};

use super::Round;
use crate::{Offence, Signed, Step, Topic, context::Context};

/// What the old committee's partings allow.
#[derive(Default)]
pub(crate) struct Inherited {
    /// The document that each authority has shown that it may propose.
    pub documents: BTreeMap<PublicKey, Digest>,
    /// Whether a new document is ruled out.
    pub is_binding: bool,
}

impl Inherited {
    /// What this leader must propose. Where a new document is allowed, nothing else is: the newcomer can sign
    /// that, so the round doesn't need the leaver.
    pub(super) fn proposed_by(&self, leader: &PublicKey) -> Option<Digest> {
        (self.documents.get(leader).copied()).filter(|_| self.is_binding)
    }
}

impl Round {
    /// The same period's round in a later committee. It takes over the documents that we prepared.
    pub fn start_again(&mut self, epoch: Epoch) -> Self {
        let journaled_bodies = mem::take(&mut self.journaled_bodies);
        let bodies = mem::take(&mut self.bodies).into_iter();
        Self {
            bodies: bodies.map(|(it, (body, _))| (it, (body, None))).collect(),
            journaled_bodies,
            evidence: mem::take(&mut self.evidence),
            ..Self::new(self.period(), epoch)
        }
    }

    pub fn inherit(&mut self, inherited: Inherited) {
        self.inherited = inherited;
    }

    /// Whether no document of ours shows this committee yet.
    pub fn may_inherit(&self, cx: &Context) -> bool {
        self.epoch() > (cx.newest_body()).map_or(Epoch::FOUNDING, |it| it.epoch())
    }

    /// Whether this is a signature that an inherited document may need.
    pub fn is_leavers_signature(&self, cx: &Context, signed: &Signed) -> bool {
        let (claim, old) = (&signed.claim, self.epoch().previous());
        (claim.topic, claim.period, claim.epoch) == (Topic::Document, self.period(), old)
            && self.leaver(cx).is_some_and(|(it, _)| it == signed.seat())
    }

    pub fn handle_leavers_signature(&mut self, cx: &Context, it: Signed) -> Result<(), Offence> {
        if self.leavers_signature.is_none() {
            self.leavers_signature = Some(it.check(&cx.trust, Revoked::ByNow)?);
        }
        Ok(())
    }

    /// The one that has just given its seat to another, if the document may be inherited.
    fn leaver(&self, cx: &Context) -> Option<(Seat, PublicKey)> {
        self.inherited.documents.first_key_value()?;
        let old = cx.trust.committee_at(self.epoch().previous())?;
        let mut identities = old.members().iter().map(|it| it.identity);
        let leaver = identities.find(|it| cx.committee.seat_of(it).is_none())?;
        Some((old.seat_of(&leaver)?, leaver))
    }

    /// Our peers, and a leaver that may have the document and sign it.
    pub(super) fn peers_and_leaver(&self, cx: &Context) -> Vec<PublicKey> {
        let leaver = self.leaver(cx).map(|(_, identity)| identity);
        let leaver = leaver.filter(|it| *it != cx.identity);
        cx.peers().into_iter().chain(leaver).collect()
    }

    /// Our signature on a decided document, in the committee that made it.
    pub(super) fn signature_on(&self, cx: &Context, document: Digest) -> Option<Signed> {
        let is_inherited = self.inherited.documents.values().any(|it| *it == document);
        match self.leaver(cx).filter(|_| is_inherited) {
            Some((seat, leaver)) if leaver == cx.identity => {
                let mut claim = self.unsigned(Topic::Document, document);
                claim.epoch = claim.epoch.previous();
                Some(claim.sign(cx.network(), cx.key_for(claim.period)?, seat))
            }
            Some((seat, _)) if cx.seat() == Some(seat) => None,
            _ => self.claim(cx, Topic::Document, document),
        }
    }

    /// The signatures that count for this document, in order of seat.
    pub(super) fn signatures_on(&self, cx: &Context, document: Digest) -> Vec<Endorsement> {
        let made_in =
            (self.body(&document)).map_or(self.epoch(), |it| it.unverified_body().epoch());
        let holder = |epoch, seat| Some(cx.trust.committee_at(epoch)?.member(seat)?.identity);
        let mut signatures: Vec<_> = (self.claims.of(Step::Sign))
            .chain(self.leavers_signature.as_deref())
            .filter(|it| it.claim.subject == document)
            .filter(|it| holder(it.claim.epoch, it.seat()) == holder(made_in, it.seat()))
            .map(|it| it.endorsement)
            .collect();
        signatures.sort_unstable_by_key(|it| it.seat);
        signatures
    }
}
