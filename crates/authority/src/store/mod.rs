//! The three places where the protocol's records are kept.

mod folders;
mod table;
#[cfg(test)]
mod tests;

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use bytes::Bytes;
use lanternway_files::config::{self, FileError};
use lanternway_format::{Digest, PublicKey, Timestamp};
use lanternway_protocol::{Place, Stored};
use tracing::{info, warn};

use crate::Config;
use table::{Label, Table};

const DISK_FILE: &str = "records.redb";
const JOURNAL_FILE: &str = "journal.redb";

/// Ends the name of a record in the keys folder.
const PLEDGE_SUFFIX: &str = ".pledge";
const MAX_PLEDGE_BYTES: u64 = 1 << 20;

/// A record's new value, or `None` to forget it.
pub struct Change {
    pub place: Place,
    pub key: String,
    pub value: Option<Bytes>,
}

pub struct Store {
    disk: Table,
    journal: Table,
    keys: PathBuf,
    _locks: [File; 3],
}

impl Store {
    /// Claims the folders, and reads what earlier runs left, less a journal that may be old.
    pub fn open(
        config: &Config,
        network: Digest,
        identity: PublicKey,
    ) -> Result<(Self, Stored), FileError> {
        let runtime_dir =
            (config.runtime_dir.clone()).unwrap_or_else(|| folders::default_runtime_dir(&identity));
        let locks = [
            folders::claim(&config.keys)?,
            folders::claim(&config.data_dir)?,
            folders::claim(&runtime_dir)?,
        ];
        folders::check_private(&runtime_dir, &locks[2])?;

        let mut disk = Table::at(&config.data_dir.join(DISK_FILE));
        let on_disk = disk.label().map_err(|error| {
            FileError::new(&error.path, format!("{}; if it is damaged, delete data_dir, and the authority will catch up from its peers", error.cause))
        })?;
        let mut label = Label {
            network,
            identity,
            boot: folders::boot_id(),
            run: Timestamp::now(),
        };
        if on_disk
            .as_ref()
            .is_some_and(|old| !old.has_owner_of(&label))
        {
            let cause = "this folder belongs to another authority or network";
            return Err(FileError::new(&config.data_dir, cause));
        }
        let disk_run = on_disk.map_or(Timestamp(0), |old| old.run);

        let journal_path = runtime_dir.join(JOURNAL_FILE);
        let in_memory = folders::is_in_memory(&locks[2]);
        if !in_memory {
            warn!(
                "{}: runtime_dir is not in memory, so a restart during a round will sit that round out",
                runtime_dir.display()
            );
        }
        let in_journal = Table::at(&journal_path).label().ok().flatten();
        let believed = in_journal.filter(|old| in_memory && old.is_unbroken(&label, disk_run));
        if believed.is_none() {
            info!("starting with a new journal");
            remove(&journal_path)?;
        }
        let mut journal = Table::at(&journal_path);

        // The journal first: a crash between the two must not make it look older than the disk.
        let latest_run = believed.map_or(disk_run, |old| old.run);
        label.run = label.run.max(latest_run + Duration::from_millis(1));
        journal.set_label(&label)?;
        disk.set_label(&label)?;
        folders::sync(&config.data_dir)?;

        let mut stored = read_pledges(&config.keys)?;
        for (place, table) in [(Place::Disk, &mut disk), (Place::Journal, &mut journal)] {
            stored.extend(
                table
                    .records()?
                    .into_iter()
                    .map(|(key, value)| ((place, key), value)),
            );
        }
        let store = Self {
            disk,
            journal,
            keys: config.keys.clone(),
            _locks: locks,
        };
        Ok((store, stored))
    }

    /// Makes the changes durable, with one sync of the disk. After an error it may be called again.
    pub fn apply(&mut self, changes: &[Change]) -> Result<(), FileError> {
        let at = |place| changes.iter().filter(move |change| change.place == place);
        for change in at(Place::Keys) {
            let path = self.keys.join(format!("{}{PLEDGE_SUFFIX}", change.key));
            match &change.value {
                Some(value) => config::write_atomically(&path, value)?,
                None => remove(&path).and_then(|()| folders::sync(&self.keys))?,
            }
        }
        // The journal last, since it vouches for what the disk should hold.
        self.disk.apply(at(Place::Disk))?;
        self.journal.apply(at(Place::Journal))
    }
}

impl Label {
    fn has_owner_of(&self, other: &Self) -> bool {
        (self.network, self.identity) == (other.network, other.identity)
    }

    /// Whether a journal with this label saw everything up to the run that is starting. One that
    /// is older than the disk missed a run, made with another runtime folder or on another host.
    fn is_unbroken(&self, starting: &Self, disk_run: Timestamp) -> bool {
        self.has_owner_of(starting)
            && !self.boot.is_empty()
            && self.boot == starting.boot
            && self.run >= disk_run
    }
}

fn read_pledges(folder: &Path) -> Result<Stored, FileError> {
    let named = |error| FileError::new(folder, error);
    let mut stored = Stored::new();
    for entry in fs::read_dir(folder).map_err(named)? {
        let entry = entry.map_err(named)?;
        if let Some(key) = entry
            .file_name()
            .to_string_lossy()
            .strip_suffix(PLEDGE_SUFFIX)
        {
            let value = config::read_bytes(&entry.path(), MAX_PLEDGE_BYTES)?;
            stored.insert((Place::Keys, key.into()), value.into());
        }
    }
    Ok(stored)
}

fn remove(path: &Path) -> Result<(), FileError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(FileError::new(path, error)),
        _ => Ok(()),
    }
}
