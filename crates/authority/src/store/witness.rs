//! The one test for restores.
//!
//! Each start writes a new run id to the journal, the marker and the data. Data is trusted if it has its *witness's*
//! run, and at least its count of promises. The witness is the journal, or else a marker that is still the file
//! which it names, since no backup brings back either. Anything else is a loss, which costs only time.
//!
//! The store compares the runs, and the protocol the counts.

use bytes::Bytes;
use lanternway_format::Timestamp;
use lanternway_protocol::MARKER_KEY;
use serde::{Deserialize, Serialize};

use super::{
    marker::Marker,
    table::Table,
    version::{self, VERSION_KEY},
};

/// The journal's record of its [`Runs`].
pub const RUNS_KEY: &str = "runs";

/// One start of one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId {
    /// Rises at every start, and so shows a journal that has missed one.
    pub started: Timestamp,
    /// Tells apart two hosts that start at once, or from copies of one folder.
    pub draw: u64,
}

/// The runs that a witness vouches for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Runs {
    pub latest: RunId,
    /// The one that trusted data had, until it surely has the latest. Power may fail between the writes, and on a
    /// full disk this lasts for the whole run.
    pub before: Option<RunId>,
}

/// What the marker holds.
#[derive(Serialize, Deserialize)]
pub struct Marked {
    pub runs: Runs,
    /// The protocol's record, once it has stored one.
    pub count: Option<Bytes>,
}

impl Marked {
    pub fn read(marker: &Marker) -> Option<Self> {
        version::open(&marker.read()?)
    }
}

/// What a start finds, before it writes anything.
#[derive(Clone)]
pub struct Found {
    pub data: Option<RunId>,
    pub journal: Option<Runs>,
    pub marker: Option<Runs>,
    pub is_marker_a_copy: bool,
    pub marked_count: Option<Bytes>,
    pub journaled_count: Option<Bytes>,
}

impl Found {
    /// Finds only what this release wrote.
    pub fn read(disk: &Table, journal: &Table, marker: &Marker) -> Self {
        let marked = Marked::read(marker);
        Self {
            data: (disk.records().get(VERSION_KEY)).and_then(|it| version::open(it)),
            journal: (journal.records().get(RUNS_KEY)).and_then(|it| version::open(it)),
            marker: marked.as_ref().map(|it| it.runs),
            is_marker_a_copy: marker.is_copy(),
            marked_count: marked.and_then(|it| it.count),
            journaled_count: journal.records().get(MARKER_KEY).cloned(),
        }
    }

    /// The data's run if it is trusted, or else why it isn't.
    pub fn judge(&self) -> Result<RunId, &'static str> {
        let witness = match self.is_marker_a_copy {
            false => self.journal.or(self.marker),
            // A journal gets its count a moment after its run, and until then leans on the marker's.
            true => self.journal.filter(|_| self.journaled_count.is_some()),
        };
        let witness = witness
            .ok_or("there is no journal, and the key folder's marker is missing or a copy")?;
        let is_witnessed = |run: &RunId| witness.latest == *run || witness.before == Some(*run);
        (self.data.filter(is_witnessed)).ok_or("it is not of this host's last run")
    }

    /// The count for a new marker. That file is no copy, so it must not vouch for a copy's count: the journal
    /// may be gone before the protocol has stored that the data is behind.
    pub fn into_count(self) -> Option<Bytes> {
        (self.journaled_count.filter(|_| self.is_marker_a_copy)).or(self.marked_count)
    }
}
