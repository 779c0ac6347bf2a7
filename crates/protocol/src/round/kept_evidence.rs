//! The votes and uploads behind the round's documents, which `audit merge` needs later.
//!
//! They are in the journal with the document. Authorities that restart can sign a decided document
//! without merging again, and if all did so nobody would have its evidence.

use std::{collections::BTreeMap, sync::Arc};

use lanternway_format::Digest;

use super::Round;
use crate::{
    Event, Evidence, Stored,
    context::Context,
    effects::Effects,
    records::{self, EVIDENCE, StartError},
};

/// By the document's digest. `None` once the round's document is known.
#[derive(Default)]
pub(super) struct KeptEvidence(BTreeMap<Digest, Option<Arc<Evidence>>>);

impl KeptEvidence {
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
    ) -> Result<Self, StartError> {
        let all = records::read_all::<(Digest, Evidence)>(stored, EVIDENCE)?.into_iter();
        let all = all.map(|(_, (digest, evidence))| (digest, Some(Arc::new(evidence))));
        let mut kept = Self(all.collect());
        // The document is stored before its evidence, so a kill can come between them.
        if let Some(newest) = cx.newest().filter(|it| kept.0.contains_key(&it.digest())) {
            kept.report(effects, newest.digest());
        }
        Ok(kept)
    }

    /// Reports the evidence for the round's document, and lets go of all.
    pub fn report(&mut self, effects: &mut Effects, document: Digest) {
        for (digest, evidence) in &mut self.0 {
            if let Some(evidence) = evidence.take().filter(|_| *digest == document) {
                effects.emit(Event::Evidence(evidence));
            }
        }
    }

    pub fn close(self, effects: &mut Effects) {
        for digest in self.0.into_keys() {
            effects.forget(EVIDENCE.of(digest));
        }
    }
}

impl Round {
    /// Does nothing for a document that we fetched.
    pub(super) fn keep_evidence(&mut self, effects: &mut Effects, digest: Digest) {
        if let Some((_, Some(set))) = self.bodies.get(&digest)
            && !self.evidence.0.contains_key(&digest)
        {
            let evidence = set.evidence(self.period());
            effects.store(EVIDENCE.of(digest), &(digest, &evidence));
            self.evidence.0.insert(digest, Some(Arc::new(evidence)));
        }
    }
}
