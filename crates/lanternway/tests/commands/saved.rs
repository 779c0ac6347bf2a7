//! A folder such as `--save` writes, with a history that no network had to run for.

use std::fs;
use std::path::Path;
use std::time::Duration;

use lanternway_format::testing::{TestNetwork, expiring_signer};
use lanternway_format::{
    Body, Digest, Document, Flags, Height, Period, UnverifiedDocument, binary,
};
use lanternway_net::system_time;
use lanternway_protocol::Evidence;
use tempfile::TempDir;

use crate::votes::votes;

/// The period, and the height, of the document that is voted on.
pub const PARENT: u64 = 100;

/// The options that read the folder.
pub const SAVED: &str = "--network network.toml --saved .";

pub struct Saved {
    pub net: TestNetwork,
    pub parent: Document,
    pub evidence: Evidence,
    /// What the evidence merges to.
    pub child: Document,
    folder: TempDir,
}

impl Saved {
    /// One round, in which all nine vote `flags` for every entry.
    pub fn round(flags: Flags, edit_parent: impl FnOnce(&mut Body)) -> Self {
        let net = TestNetwork::new(system_time(), Duration::from_secs(60));
        Self::round_in(net, flags, edit_parent)
    }

    /// The same a year ago, by keys that lasted for a day.
    pub fn round_of_last_year(flags: Flags, edit_parent: impl FnOnce(&mut Body)) -> Self {
        let day = Duration::from_hours(24);
        let genesis = system_time() - day * 365;
        let mut net = TestNetwork::new(genesis, Duration::from_secs(60));
        let expiring = |identity| expiring_signer(identity, genesis + day);
        net.signers = net.identities.iter().map(expiring).collect();
        Self::round_in(net, flags, edit_parent)
    }

    fn round_in(net: TestNetwork, flags: Flags, edit_parent: impl FnOnce(&mut Body)) -> Self {
        let grandparent = net.sign(net.body(Period(PARENT - 1), None, Vec::new()));
        let mut body = net.body(Period(PARENT), Some(&grandparent), Vec::new());
        body.height = Height(PARENT);
        edit_parent(&mut body);
        body.entries.sort_by_key(|entry| entry.profile.identity);
        let parent = net.sign(body);
        let evidence = unanimous(&net, &parent, flags, &[]);
        let merged = evidence.recompute(&net.trust(), Some(&parent)).unwrap();
        let saved = Self {
            child: net.sign(Body::clone(merged.document.unverified_body())),
            net,
            parent,
            evidence,
            folder: tempfile::tempdir().unwrap(),
        };
        saved.write("network.toml", saved.net.network.file().to_toml());
        saved.put(&saved.parent);
        saved.put(&saved.child);
        saved.put_evidence(&binary::seal(&saved.evidence));
        saved
    }

    /// Other votes on the parent, which name this upload. They lack its certificate.
    pub fn naming(&self, upload: Digest) -> Evidence {
        unanimous(&self.net, &self.parent, Flags::VALID, &[upload])
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.dir().join(name), bytes).unwrap();
    }

    /// Saves a document, in place of any other of its period.
    pub fn put(&self, document: &UnverifiedDocument) {
        let period = document.period();
        self.write(&format!("{period}.txt"), document.text());
        self.write(&format!("{period}.annex"), document.annex_text());
    }

    pub fn put_evidence(&self, bytes: &[u8]) {
        self.write(&format!("{}.evidence", self.child.period()), bytes);
    }

    /// What a quorum of liars could sign in place of a true document.
    pub fn doctored(
        &self,
        true_one: &Document,
        edit: impl FnOnce(&mut Body),
    ) -> UnverifiedDocument {
        let mut body = Body::clone(true_one.body());
        edit(&mut body);
        self.net.sign_by(body, 0..6)
    }
}

fn unanimous(net: &TestNetwork, parent: &Document, flags: Flags, uploads: &[Digest]) -> Evidence {
    let period = parent.period().next();
    votes(net, period, Some(parent), flags, |_, vote| {
        vote.uploads = uploads.into()
    })
}
