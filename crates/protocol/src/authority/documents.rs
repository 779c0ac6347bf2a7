//! Taking a newer document, and all that follows from it.

use lanternway_format::{Document, Period, UnverifiedDocument, VerifyError};

use super::Authority;
use crate::{Action, Work};

impl Authority {
    /// Publishes a peer's document, unless the round puts it off.
    pub(super) fn adopt(&mut self, document: UnverifiedDocument) -> Result<(), VerifyError> {
        match self.round.would_take(&self.cx, document.period()) {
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
        }
        Ok(())
    }

    /// Whether keys that have expired may have made it, to have us confirm a hand-over that was withdrawn.
    /// After an outage that outlasts the keys the true document looks the same, but an honest peer has that.
    fn may_be_forged(&self, document: &Document) -> bool {
        let cx = &self.cx;
        let present = cx.network().schedule().period_at(cx.now.wall);
        let holders = (self.peers.values()).filter(|peer| peer.newest == Some(document.id()));
        cx.trust.has_lapsed(document.signatures(), present)
            && self.seating.is_surprised_by(document.body())
            && holders.count() <= cx.committee.liars()
    }

    /// This must be the last step of an input. The next begins with [`Self::recount`], which takes long
    /// enough that the driver should be serving the document meanwhile.
    pub(super) fn publish(&mut self, document: Document) {
        // The loss is stored before the document, which would not show it a second time.
        let signed = self.signed.map_or(Period(0), |id| id.period);
        if let Some(loss) = self.memory.loss_shown_by(&self.cx, &document, signed) {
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
        effects.timed(cx.newest_period(), Work::Adopt, |effects| {
            self.held.prune(cx, effects, &mut self.reserve);
            self.stamper.handle_document(cx, &self.held);
            self.spreader.start_again(cx, effects, &self.held);
            self.ledger.handle_document(cx, effects, &self.held);
        });
        self.origin.handle_document();
        self.acceptor.handle_document();
    }
}
