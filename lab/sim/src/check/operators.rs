//! What operators ask for comes about, and liars with an operator's powers divide nobody.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Digest, Document, Period, Revoked, Trust, binary};
use lanternway_merge::Vote;
use lanternway_protocol::{
    Certified, Evidence, StoragePlace, Topic,
    message::{Batch, Certificate, Date, Proposal, SignedVote},
};

use super::documents::Documents;
use crate::{
    facts::Facts,
    verdict::{Verdict, ensure},
};

#[derive(Default)]
pub(crate) struct Operators {
    /// The parents and stored certificates that have been checked together.
    accepted: BTreeSet<(Period, Digest)>,
    /// The evidence that has been checked.
    shown: BTreeSet<Digest>,
    /// The hand-overs that were replaced well before a document could name them.
    pub withdrawn: BTreeSet<Digest>,
}

impl Operators {
    /// Judges what an honest vote names as an authority would that has only the vote's parent.
    pub fn voted(
        &mut self,
        facts: &Facts,
        documents: &Documents,
        host: usize,
        signed: &SignedVote,
    ) -> Verdict {
        let Some(parent) = documents
            .all()
            .find(|each| Some(each.id()) == signed.parent)
        else {
            return Ok(());
        };
        let stranger = stranger(facts, parent);
        let vote = signed.open(&stranger, Some(parent));
        ensure!(
            vote.is_ok(),
            VotesAreAccepted,
            "host {host} casts a vote that others refuse: {:?}",
            vote.err()
        );
        let named = vote.map_or(Vec::new(), |vote: Vote| vote.uploads);
        let oldest = Date::oldest_on(Some(parent.unverified_body()), signed.signed.claim.epoch);
        // For each named upload that its disk has, whether some certificate there proves it. Its
        // journal may have outlived its disk, so one that is absent is no fault.
        let mut proven = BTreeMap::new();
        for ((place, key), stored) in &facts.hosts[host].machine.stored {
            if *place != StoragePlace::Disk || !key.starts_with("certificate-") {
                continue;
            }
            let certificate: Certificate = binary::open(stored).expect("it was stored whole");
            let Batch {
                header,
                descriptors,
            } = &certificate.batch;
            for (digest, slot) in header.descriptors.iter().zip(descriptors) {
                if !slot.is_empty() && named.binary_search(digest).is_ok() {
                    let check = (parent.period(), Digest::of(stored));
                    let is_good = self.accepted.contains(&check)
                        || Certified::check(&certificate, &stranger).is_ok();
                    self.accepted.extend(is_good.then_some(check));
                    *proven.entry(*digest).or_insert(false) |=
                        is_good && Date::of(header).outlasts(oldest);
                }
            }
        }
        for (digest, is_proven) in proven {
            ensure!(
                is_proven,
                VotesAreAccepted,
                "host {host} names {digest}, and can't prove it on the document of period {}",
                parent.period()
            );
        }
        Ok(())
    }

    /// Judges the votes that an honest authority shows for a document, as an auditor would.
    pub fn showed(
        &mut self,
        facts: &Facts,
        documents: &Documents,
        host: usize,
        evidence: &Evidence,
    ) -> Verdict {
        let parent = evidence.votes.first().and_then(|vote| vote.parent);
        if let Some(parent) = documents.all().find(|each| Some(each.id()) == parent)
            && self.shown.insert(Digest::of_value(evidence))
        {
            let refusal = evidence
                .check_signatures(&stranger(facts, parent), Some(parent))
                .err();
            ensure!(
                refusal.is_none(),
                VotesAreAccepted,
                "host {host} shows evidence for period {} that an auditor refuses: {refusal:?}",
                evidence.period
            );
        }
        Ok(())
    }

    /// Takes an honest authority's confirmation or release.
    pub fn committed_to(&self, host: usize, handover: Digest) -> Verdict {
        ensure!(
            !self.withdrawn.contains(&handover),
            OneHandover,
            "host {host} commits to {handover}, which was replaced in time"
        );
        Ok(())
    }
}

/// Judges the votes in an honest proposal as an authority would that has only their parent.
pub fn proposed(facts: &Facts, documents: &Documents, host: usize, proposal: &Proposal) -> Verdict {
    let topic = proposal.votes.first().map(|vote| vote.claim.topic);
    let is_parent = |each: &&Document| {
        topic
            == Some(Topic::Vote {
                parent: each.period(),
            })
    };
    let Some(parent) = documents.all().find(is_parent) else {
        return Ok(());
    };
    let stranger = stranger(facts, parent);
    for vote in &proposal.votes {
        let identity = facts.hosts[facts.committees[vote.claim.epoch.index()][vote.seat().index()]]
            .machine
            .signer
            .identity;
        ensure!(
            !stranger.is_revoked(&identity, &vote.endorsement.certificate, Revoked::ByNow),
            VotesAreAccepted,
            "host {host} proposes a vote of seat {} by a key that its parent revokes",
            vote.seat()
        );
    }
    Ok(())
}

/// A document revokes no key of an honest authority that its operator didn't.
pub fn published(facts: &Facts, document: &Document) -> Verdict {
    let body = document.body();
    for record in &body.keys {
        let host = facts.committees[body.epoch().index()][record.seat.index()];
        let asked = facts.hosts[host].machine.signer.certificate.revokes();
        ensure!(
            !facts.is_honest(host) || record.revoked_below <= asked,
            Revokes,
            "period {} revokes the keys of host {host} below {}",
            body.period,
            record.revoked_below
        );
    }
    Ok(())
}

/// The trust of an authority that has seen this document and no other.
fn stranger(facts: &Facts, document: &Document) -> Trust {
    let mut trust = facts.trust.clone();
    trust.learn(document);
    trust
}
