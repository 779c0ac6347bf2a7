//! Taking a newer document, and all that follows from it.

use lanternway_format::{Document, Period, UnverifiedDocument, VerifyError};

use super::{
    Authority,
    seating::{Expectation, handovers_in},
};
use crate::{Action, Offence};

impl Authority {
    /// Publishes a peer's document, unless the round puts it off.
    pub(super) fn adopt(&mut self, document: UnverifiedDocument) -> Result<(), VerifyError> {
        // Votes of another committee don't count in our round, so no leader could bring its document in.
        // Nor would one come from five who have left for a hand-over, which only a newer document can show to be true.
        let is_later =
            document.unverified_body().epoch() > self.round.epoch() || self.seating.is_outrun;
        match is_later || self.round.would_take(&self.cx, document.period()) {
            true => self.adopt_at_once(document),
            // Its sender is still to blame for a bad one.
            false => self.seating.verify(document).map(drop),
        }
    }

    /// Publishes a document, if it is valid and newer than ours.
    pub(super) fn adopt_at_once(
        &mut self,
        document: UnverifiedDocument,
    ) -> Result<(), VerifyError> {
        // Never going back a period is what makes a replayed old document harmless.
        if document.period() <= self.cx.newest_period() {
            return Ok(());
        }
        let document = self.seating.verify(document)?;
        if !self.may_be_forged(&document) {
            self.publish(document);
        } else if (self.doubted.as_ref()).is_none_or(|it| it.period() <= document.period()) {
            (self.effects).refuse(None, Offence::LapsedDocument(document.period()));
            self.doubted = Some(document);
        }
        Ok(())
    }

    /// Publishes the doubted document if peers have backed it since, as a fallback gives it only once.
    /// Returns whether it did.
    pub(super) fn resolve_doubt(&mut self) -> bool {
        let is_backed = (self.doubted.as_ref()).is_some_and(|it| !self.may_be_forged(it));
        let backed = self.doubted.take_if(|_| is_backed);
        backed.map(|document| self.publish(document)).is_some()
    }

    /// Whether keys that have expired may have made it, to have us confirm a hand-over that was withdrawn.
    /// After an outage that outlasts the keys the true document looks the same. So we take it on an honest
    /// peer's word: that it holds this one, or has none newer.
    fn may_be_forged(&self, document: &Document) -> bool {
        let cx = &self.cx;
        let present = cx.network().schedule().period_at(cx.now.wall);
        // If the hand-over was withdrawn, its newcomer could be a third liar.
        let newcomer = (handovers_in(document.body()).next_back()).map(|it| &it.member.identity);
        let holders = (self.peers.iter())
            .filter(|(it, peer)| Some(*it) != newcomer && peer.newest == Some(document.id()));
        let needed = match self.seating.expectation_of(document.body()) {
            Expectation::Met => return false,
            Expectation::Open => cx.committee.liars() + 1,
            // More than the liars and two others that have lost their disks. It may be ours that was replaced.
            Expectation::Contradicted => cx.enough_peers(),
        };
        cx.trust.may_be_forged(document, present)
            && holders.count() <= cx.committee.liars()
            && cx.peers_not_past(document.period()) < needed
    }

    /// This must be the last step of an input. The next begins with [`Self::recount`], which takes long
    /// enough that the driver should be serving the document meanwhile.
    pub(super) fn publish(&mut self, document: Document) {
        // It was verified by what we knew before this one. Peers offer it again if it is still newer.
        self.doubted = None;
        // The loss is stored before the document, which would not show it a second time.
        let signed = self.signed.map_or(Period(0), |id| id.period);
        if let Some(loss) = (self.memory).loss_shown_by(&self.cx, &self.phase, &document, signed) {
            self.lose(loss);
        }
        let (cx, effects) = (&mut self.cx, &mut self.effects);
        effects.act(Action::Publish(document.clone()));
        cx.push_document(document.clone());
        self.round.note_taken(document.period());
        if document.period() == self.round.period() {
            self.round.handle_published(cx, effects, &document);
        }
        self.seating.learn(effects, &document);
        cx.trust = self.seating.trust();
        cx.distrust_revoked(effects, &document);
        self.round.forget_revoked(cx);
        self.must_recount = true;
        // The vote, the committee and what is worth fetching may all have changed.
        effects.wake_at_once();
    }

    /// The newest document may have expired certificates or revoked their keys. Our next vote must name
    /// none that a peer with this document would refuse.
    pub(super) fn recount(&mut self) {
        let (cx, effects) = (&self.cx, &mut self.effects);
        self.memory.adopted(cx, effects);
        self.witness.note_votes(cx, self.round.vote_claims());
        self.witness.store(cx, effects);
        self.uploads.handle_document(cx, effects);
    }
}
