//! The parts of a store that are written at the same time, each by a thread of its own.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use lanternway_files::{checked, config::FileError};
use lanternway_format::binary;
use lanternway_protocol::{MARKER_KEY, REVOCATIONS_KEY, StoragePlace};

use super::{
    marker::NextMarker,
    pledges,
    table::Table,
    version,
    witness::{Marked, Runs},
};

/// A record's new value, or `None` to forget it.
pub struct Change {
    pub place: StoragePlace,
    pub key: String,
    pub value: Option<Bytes>,
}

/// All that lasts through a reboot, except the marker.
pub struct Records {
    pub table: Table,
    pub(super) keys: PathBuf,
    /// Those that each marker vouches for.
    pub(super) runs: Runs,
    pub(super) revocations_failure: Option<String>,
}

pub struct Journal {
    pub table: Table,
    pub(super) count_file: PathBuf,
}

/// The data folder, the runtime folder and the key folder.
#[derive(Clone)]
pub struct Folders(pub(super) [PathBuf; 3]);

impl Records {
    /// Makes its changes durable, with one sync of the data folder. After an error it may be called again.
    ///
    /// A new marker is drafted during that sync, and returned. It must take its place only afterwards, or a
    /// crash between the two would look like a loss.
    pub fn apply(&mut self, changes: &[Change]) -> Result<Option<NextMarker>, FileError> {
        let pledges = changes.iter().filter(|it| it.place == StoragePlace::Keys);
        for change in pledges.filter(|change| change.key != MARKER_KEY) {
            let written = pledges::write(&self.keys, &change.key, change.value.as_deref());
            match change.key == REVOCATIONS_KEY {
                true => self.revocations_failure = written.err().map(|it| it.to_string()),
                false => written?,
            }
        }
        let count = last_values(changes, StoragePlace::Keys).remove(MARKER_KEY);
        let values = last_values(changes, StoragePlace::Disk);
        std::thread::scope(|scope| {
            let drafting = count.flatten().map(|count| {
                let (path, runs) = (self.keys.join(MARKER_KEY), self.runs);
                let count = Some(count.clone());
                scope
                    .spawn(move || NextMarker::draft(&path, version::seal(&Marked { runs, count })))
            });
            if !values.is_empty() {
                self.table.apply(&values)?;
            }
            Ok(drafting.map(|thread| thread.join().expect("drafting doesn't panic")))
        })
    }

    /// Why the record of revocations was last not written.
    pub fn revocations_failure(&self) -> Option<&str> {
        self.revocations_failure.as_deref()
    }
}

impl Journal {
    /// Writes its changes as one. After an error it may be called again.
    pub fn apply(&mut self, changes: &[Change]) -> Result<(), FileError> {
        let values = last_values(changes, StoragePlace::Journal);
        if !values.is_empty() {
            self.table.apply(&values)?;
            self.count_commits()?;
        }
        Ok(())
    }

    pub(super) fn count_commits(&self) -> Result<(), FileError> {
        let draft = self.count_file.with_added_extension("new");
        fs::write(&draft, checked::wrap(&binary::seal(&self.table.commits())))
            .and_then(|()| fs::rename(&draft, &self.count_file))
            .map_err(|error| FileError::new(&self.count_file, error))
    }
}

impl Folders {
    /// One that was removed under the authority, so that no write there can succeed again.
    pub fn missing(&self) -> Option<&Path> {
        let mut all = self.0.iter().map(PathBuf::as_path);
        all.find(|it| it.try_exists().is_ok_and(|exists| !exists))
    }
}

fn last_values(changes: &[Change], place: StoragePlace) -> BTreeMap<&str, Option<&Bytes>> {
    let mut values = BTreeMap::new();
    let here = changes.iter().filter(|change| change.place == place);
    values.extend(here.map(|change| (&change.key[..], change.value.as_ref())));
    values
}
