//! What operators ask for comes about, and liars with an operator's powers divide nobody.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Digest, Epoch, Period, binary};
use lanternway_merge::Vote;
use lanternway_protocol::{
    Certified, StoragePlace,
    message::{Certificate, SignedVote},
};

use super::{Facts, Verdict, documents::Documents, ensure};

#[derive(Default)]
pub(crate) struct Operators {
    /// The parents and stored certificates that have been checked together.
    accepted: BTreeSet<(Period, Digest)>,
    /// By the epoch that it starts, the hand-over that honest authorities confirm.
    pub confirmed: BTreeMap<Epoch, Digest>,
    /// Those that were replaced well before a document could name them.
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
        let mut stranger = facts.trust.clone();
        stranger.learn(parent);
        let vote = signed.open(&stranger, Some(parent));
        ensure!(
            vote.is_ok(),
            VotesAreAccepted,
            "host {host} casts a vote that others refuse: {:?}",
            vote.err()
        );
        for id in vote.into_iter().flat_map(|vote: Vote| vote.uploads) {
            let records = &facts.hosts[host].storage.synced.records;
            // Its journal may have outlived its disk.
            let Some(stored) = records.get(&(StoragePlace::Disk, format!("certificate-{id}")))
            else {
                continue;
            };
            if self.accepted.insert((parent.period(), Digest::of(stored))) {
                let certificate: Certificate = binary::open(stored).expect("it was stored whole");
                let refusal = Certified::check(&certificate, &stranger).err();
                ensure!(
                    refusal.is_none(),
                    VotesAreAccepted,
                    "host {host} names {id} on the document of period {}: {refusal:?}",
                    parent.period()
                );
            }
        }
        Ok(())
    }

    /// Takes an honest authority's confirmation or release.
    pub fn committed_to(&mut self, host: usize, epoch: Epoch, handover: Digest) -> Verdict {
        let first = *self.confirmed.entry(epoch).or_insert(handover);
        ensure!(
            first == handover,
            OneHandover,
            "host {host} commits to {handover} for epoch {epoch}, and another to {first}"
        );
        ensure!(
            !self.withdrawn.contains(&handover),
            OneHandover,
            "host {host} commits to {handover}, which was replaced in time"
        );
        Ok(())
    }
}
