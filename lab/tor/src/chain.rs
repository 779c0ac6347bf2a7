//! Consensuses as successive signed documents, a period an hour.

use std::{collections::HashSet, time::Duration};

use lanternway_format::{
    Body, Digest, Document, DocumentId, Entry, Flags, Height, Period, Timestamp,
    testing::TestNetwork,
};

use crate::{Addresses, Consensus, Importer, Microdescriptors, Relay};

/// The documents that nine authorities would publish if Tor's relays were theirs.
pub struct Chain {
    network: TestNetwork,
    importer: Importer,
    relays: Vec<Relay>,
    newest: Option<(Document, Timestamp)>,
}

impl Chain {
    /// The start of period 1, before any consensus that Tor has published in this form.
    const GENESIS_SECONDS: u64 = 1_262_304_000;

    /// No documents yet. The relays keep their original addresses.
    pub fn new(microdescriptors: Microdescriptors) -> Self {
        let genesis = Timestamp::from_secs(Self::GENESIS_SECONDS);
        Self {
            network: TestNetwork::with(genesis, Duration::from_secs(3600), |file| {
                file.test_network = false
            }),
            importer: Importer::new(0, Addresses::Original, microdescriptors),
            relays: Vec::new(),
            newest: None,
        }
    }

    /// The authorities. Their network is not a test network, so the default admission rules hold.
    pub fn network(&self) -> &TestNetwork {
        &self.network
    }

    /// The relays that run in the newest document.
    pub fn relays(&self) -> &[Relay] {
        &self.relays
    }

    /// The next document. As in the merge, a relay that has left stays listed for a while without `Running`.
    pub fn push(&mut self, consensus: &Consensus) -> Document {
        self.relays = self.importer.import(consensus);
        let mut entries: Vec<Entry> = self
            .relays
            .iter()
            .map(|relay| relay.entry.clone())
            .collect();
        let period = match &self.newest {
            None => Period(consensus.hours_after(Timestamp::from_secs(Self::GENESIS_SECONDS)) + 1),
            Some((newest, at)) => {
                let hours = consensus.hours_after(*at);
                entries.extend(idle(newest.body(), &entries, hours));
                Period(newest.period().0 + hours)
            }
        };
        // Every period has had a document, though the ones between two consensuses are not at hand.
        let before = self
            .newest
            .as_ref()
            .map(|(newest, _)| newest.id())
            .filter(|id| id.period == period.previous());
        let unknown = DocumentId {
            period: period.previous(),
            digest: Digest::of_value(&period.previous()),
        };
        let mut body = Body {
            height: Height(period.0),
            parent: before.or(Some(unknown)),
            position_weights: consensus.position_weights,
            recommended_versions: consensus.recommended_versions.iter().cloned().collect(),
            ..self.network.body(period, None, entries)
        };
        // The log lacks the documents that are not at hand, but costs a delta what a whole one would.
        lanternway_format::testing::add_changing_lines(
            &mut body,
            self.newest.as_ref().map(|(newest, _)| &**newest),
        );
        body.commit_to_parts();
        let document = self.network.sign(body);
        self.newest = Some((document.clone(), consensus.valid_after));
        document
    }
}

/// The entries of `old` that are still listed, though not `running`, this many documents later.
fn idle(old: &Body, running: &[Entry], documents: u64) -> Vec<Entry> {
    let running: HashSet<_> = running.iter().map(|entry| entry.profile.identity).collect();
    let stop = |entry: &Entry| {
        // It left at an unknown hour between the two consensuses, which its random key stands in for.
        let left = old.height.next().after(
            u64::from(u16::from_be_bytes([
                entry.profile.identity.0[8],
                entry.profile.identity.0[9],
            ])) % documents,
        );
        let since = entry.idle_since.unwrap_or(left);
        let listed = old.height.after(documents) < since.after(Entry::IDLE_DOCUMENTS);
        listed.then(|| Entry {
            flags: entry.flags - Flags::RUNNING,
            idle_since: Some(since),
            // The last entry holds the old `parts` line.
            extension: Default::default(),
            ..entry.clone()
        })
    };
    old.entries
        .iter()
        .filter(|entry| !running.contains(&entry.profile.identity))
        .filter_map(stop)
        .collect()
}
