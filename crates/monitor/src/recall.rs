//! Keeps what an authority has seen across restarts. No vote depends on any of it.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use lanternway_files::{checked, config::FileError};
use lanternway_format::{Digest, Document, Period, PublicKey, Timestamp, binary};
use lanternway_protocol::Timing;
use lanternway_server::Archive;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::{
    Observed,
    record::{MAX_PERIODS, PeriodRecord, Record},
};

/// Many times what 72 rounds of the largest committee take.
const MAX_BYTES: u64 = 8 << 20;

/// The file `rounds`, which has the latest rounds that have ended.
pub struct RoundsFile {
    path: PathBuf,
    state: Arc<Observed>,
    /// The rounds that it has, and whether each had a document then.
    saved: Vec<(Period, bool)>,
}

/// Whose account a file is. Another's, or one of another format, is started afresh.
#[derive(PartialEq, Serialize, Deserialize)]
struct Label {
    format: u32,
    network: Digest,
    identity: PublicKey,
}

#[derive(Serialize, Deserialize)]
struct Content {
    label: Label,
    periods: BTreeMap<Period, PeriodRecord>,
}

impl RoundsFile {
    /// Adds the rounds in this data folder to the record, which must have noted the start.
    pub fn recall(data_dir: &Path, state: Arc<Observed>, now: Timestamp) -> Self {
        let file = Self {
            path: data_dir.join("rounds"),
            state,
            saved: Vec::new(),
        };
        match file.read() {
            Ok(periods) => file.state.record().add_earlier(periods, now),
            Err(error) => warn!("{error}; the health page starts without earlier rounds"),
        }
        file
    }

    /// Saves each round once it has ended. Blocks its thread while it writes.
    pub async fn keep(mut self) {
        loop {
            tokio::time::sleep(self.state.glance_interval()).await;
            self.save(self.state.clock.now());
        }
    }

    pub(crate) fn save(&mut self, now: Timestamp) {
        let record = self.state.record();
        let outline = Vec::from_iter(
            ended(&record, now).map(|(period, it)| (period, it.published.is_some())),
        );
        if outline == self.saved {
            return;
        }
        let periods = ended(&record, now)
            .map(|(period, it)| (period, it.clone()))
            .collect();
        drop(record);
        let content = Content {
            label: self.label(),
            periods,
        };
        let written = checked::write(&self.path, &binary::encode(&content));
        if self
            .state
            .record()
            .note("history of rounds", written)
            .is_some()
        {
            self.saved = outline;
        }
    }

    fn read(&self) -> Result<BTreeMap<Period, PeriodRecord>, FileError> {
        if !self.path.exists() {
            return Ok(BTreeMap::new());
        }
        let content = binary::decode::<Content>(&checked::read(&self.path, MAX_BYTES)?);
        let own = content.ok().filter(|it| it.label == self.label());
        let foreign =
            || FileError::new(&self.path, "it is of another authority, network or release");
        Ok(own.ok_or_else(foreign)?.periods)
    }

    fn label(&self) -> Label {
        Label {
            format: 1,
            network: self.state.network.id(),
            identity: self.state.record().identity,
        }
    }
}

/// Half a round would blame peers for the steps that they took while this authority was down.
fn ended(record: &Record, now: Timestamp) -> impl Iterator<Item = (Period, &PeriodRecord)> {
    let schedule = record.trust.network().schedule();
    let (open, view) = (schedule.round_at(now), Timing::new(schedule).view);
    let all = record.periods.iter().map(|(period, seen)| (*period, seen));
    all.filter(move |(period, seen)| {
        *period < open || (seen.published.as_ref()).is_some_and(|it| it.is_older_than(view, now))
    })
}

/// Reads back from the newest stored document, so that a restart hides no absence. Blocks while it reads.
pub fn recall_absences(state: &Observed, archive: &Archive, newest: &Document) {
    let mut parent = newest.body().parent;
    for _ in 1..MAX_PERIODS {
        let earlier = parent.and_then(|it| archive.load(it.period).ok()?);
        match earlier.filter(|it| state.record().absences.add_earlier(it)) {
            Some(earlier) => parent = earlier.body().parent,
            None => return,
        }
    }
}
