//! After the decision: one signature, and one signature block for everybody.

use lanternway_format::{DocumentId, UnverifiedDocument};

use super::Round;
use crate::{Event, Message, context::Context, effects::Effects, fetch::Fetcher, records::SIGNED};

/// How many graces the others wait for the deciding leader to name the signature block.
const GRACES_FOR_THE_LEADER: u32 = 3;

impl Round {
    /// Signs the decided document, and only that (promise 1). A period has one decision however
    /// many views it takes. A document that is merely prepared may yet be dropped, and a signature
    /// on it couldn't be taken back.
    ///
    /// `signed` is the newest document that the disk says we have signed.
    pub(super) fn sign(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        signed: &mut Option<DocumentId>,
    ) {
        let Some(decided) = self
            .progress
            .decided
            .as_ref()
            .filter(|_| self.signature.is_none())
        else {
            return;
        };
        let id = DocumentId {
            period: self.period(),
            digest: decided.claim.subject,
        };
        // A last guard, for when the journal is gone and the clocks have misled us: never sign a
        // second document for a period, nor one for an earlier period.
        if signed.is_some_and(|before| before.period >= id.period && before != id) {
            return;
        }
        self.signature = self.signature_on(cx, id.digest);
        if let Some(signature) = self.signature {
            *signed = Some(id);
            effects.store(SIGNED, &id);
            effects.broadcast(&cx.committee, Message::Claim(signature));
            effects.emit(Event::Signed {
                period: id.period,
                digest: id.digest,
                endorsement: signature.endorsement,
            });
            // Others may finish the document after this round has closed, and we may never see it.
            self.keep_evidence(effects, id.digest);
            self.evidence.report(effects, id.digest);
        }
    }

    /// The signed document, once it is our turn to choose its signature block.
    pub(super) fn assemble(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        fetcher: &mut Fetcher,
    ) -> Option<UnverifiedDocument> {
        let decided = self.progress.decided.as_ref()?;
        let digest = decided.claim.subject;
        let has_body = self.has_body(cx, effects, fetcher, digest);
        let signatures = self.signatures_on(cx, digest);
        if signatures.len() < cx.committee.quorum() {
            return None;
        }
        let since = *self.signatures_since.get_or_insert(cx.now.monotonic);
        // Any six signatures make a document, but a client could be told apart by which ones it
        // has. So the leader chooses them and the others copy its choice. They choose for
        // themselves only if it is late.
        let is_time = if cx.seat() == Some(self.leader(cx, decided.claim.view())) {
            signatures.len() == cx.committee.holders().count()
                || effects.wait_until(since + cx.timing.grace)
        } else {
            effects.wait_until(since + cx.timing.grace * GRACES_FOR_THE_LEADER)
        };
        (has_body && is_time).then(|| self.bodies[&digest].0.with_signatures(signatures))
    }
}
