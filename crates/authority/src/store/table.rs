//! One file of keys and values, changed in durable transactions, and checked whole when opened.
//!
//! After a failed sync, Linux keeps the pages readable and never writes them. Later commits would rest on
//! pages that a power cut takes away, and a new process can't tell that it happened. So a file is only ever
//! changed by the run that made it, and until that run's first failure. Then a new one is written from memory.

use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    os::unix::fs::MetadataExt as _,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use lanternway_files::{checked, config::FileError};
use lanternway_format::{Digest, PublicKey, Timestamp, binary};
use redb::{
    Database, ReadableDatabase as _, ReadableTable as _, StorageBackend as _, TableDefinition,
    TableHandle as _, backends::InMemoryBackend,
};
use serde::{Deserialize, Serialize};
use tracing::error;

use super::{draft_file::DraftFile, folders, migrate};

const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
const LABEL: TableDefinition<(), &[u8]> = TableDefinition::new("label");
/// Files of release 0.1 have none.
const SUMMARY: TableDefinition<(), &[u8]> = TableDefinition::new("summary");

/// The folder beside a file in which its successor is made. No operator would choose this name.
pub(super) const NEW_FOLDER: &str = ".lanternway-draft";

/// Records are read once, at the start, so a cache would only hold copies.
const CACHE_BYTES: usize = 1 << 20;

/// By name, each single value that a file has beside its records.
pub type Notes = BTreeMap<String, Vec<u8>>;

/// Whose file this is, and which run of the authority last opened it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub network: Digest,
    pub identity: PublicKey,
    pub boot: String,
    /// Rises at every start.
    pub run: Timestamp,
}

/// The library's own checksums aren't enough: a write copies a page without checking it, and gives
/// any damage in it a fresh, valid checksum. This one is kept from what was meant to be written.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Summary {
    commits: u64,
    /// The exclusive or of each record's digest, so that a change costs no more than its size.
    checksum: [u8; 32],
}

impl Summary {
    fn toggle(&mut self, key: &str, value: &[u8]) {
        let digest = Digest::of_value(&(key, Digest::of(value)));
        for (sum, byte) in self.checksum.iter_mut().zip(digest.0) {
            *sum ^= byte;
        }
    }
}

pub struct Table {
    path: PathBuf,
    /// With its file's inode. `None` until the first write, and after a failure.
    database: Option<(Database, u64)>,
    label: Option<Label>,
    /// A copy of the file's content, from which it is written anew.
    records: BTreeMap<String, Bytes>,
    summary: Summary,
    was_set_aside: bool,
    /// Those of the file that was opened, less its label and summary. None is written again.
    notes: Notes,
}

enum Failure {
    Damaged(String),
    /// The disk is full, say. The file may be sound.
    Unusable(redb::Error),
}

impl Table {
    /// Reads the table in this file. It is empty if there is no file, or a damaged one.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let mut table = Self {
            path: path.into(),
            database: None,
            label: None,
            records: BTreeMap::new(),
            summary: Summary::default(),
            was_set_aside: false,
            notes: Notes::new(),
        };
        match attempt(|| read(path)) {
            Ok(content) => (table.label, table.records, table.summary, table.notes) = content,
            Err(failure) => table.recover(failure)?,
        }
        Ok(table)
    }

    pub fn label(&self) -> Option<&Label> {
        self.label.as_ref()
    }

    pub fn records(&self) -> &BTreeMap<String, Bytes> {
        &self.records
    }

    /// How many transactions made the file. Zero for a file of release 0.1.
    pub fn commits(&self) -> u64 {
        self.summary.commits
    }

    /// Its file's name, if that was found damaged since the start.
    pub fn name_if_set_aside(&self) -> Option<String> {
        let name = self.path.file_name().filter(|_| self.was_set_aside)?;
        Some(name.display().to_string())
    }

    pub fn notes(&self) -> &Notes {
        &self.notes
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Changes a record before the first write, so that no new file lacks the change. `None` forgets it.
    pub fn set_at_first_write(&mut self, key: &str, value: Option<Bytes>) {
        if let Some(old) = self.records.remove(key) {
            self.summary.toggle(key, &old);
        }
        if let Some(value) = value {
            self.summary.toggle(key, &value);
            self.records.insert(key.into(), value);
        }
    }

    /// Its path, if the open file was removed or replaced. Writes to that would succeed, and be lost.
    pub fn missing_file(&self) -> Option<&Path> {
        let (_, inode) = self.database.as_ref()?;
        let is_missing = match fs::metadata(&self.path) {
            Ok(file) => file.ino() != *inode,
            Err(error) => error.kind() == ErrorKind::NotFound,
        };
        is_missing.then_some(&self.path)
    }

    pub fn set_label(&mut self, label: &Label) -> Result<(), FileError> {
        self.label = Some(label.clone());
        self.apply(&BTreeMap::new())
    }

    /// Makes all the changes durable, with one sync; `None` forgets a record. After an error it
    /// may be called again.
    pub fn apply(&mut self, changes: &BTreeMap<&str, Option<&Bytes>>) -> Result<(), FileError> {
        // It isn't written anew, since that would hide the loss of whatever went with it.
        if let Some(path) = self.missing_file() {
            return Err(FileError::new(path, "it was removed or replaced"));
        }
        let mut summary = self.summary;
        summary.commits += 1;
        for (key, value) in changes {
            for old_or_new in self.records.get(*key).into_iter().chain(*value) {
                summary.toggle(key, old_or_new);
            }
        }
        if let Err(failure) = self.write(changes, summary) {
            self.recover(failure)?;
            self.write(changes, summary)
                .map_err(|failure| self.error(failure))?;
        }
        for (key, value) in changes {
            match value {
                Some(value) => self.records.insert((*key).into(), (*value).clone()),
                None => self.records.remove(*key),
            };
        }
        self.summary = summary;
        Ok(())
    }

    /// Sets the file aside, and goes on without its records.
    pub fn discard_as_damaged(&mut self, cause: &str) -> Result<(), FileError> {
        self.recover(Failure::Damaged(cause.into()))?;
        (self.label, self.records, self.summary) = Default::default();
        Ok(())
    }

    fn write(
        &mut self,
        changes: &BTreeMap<&str, Option<&Bytes>>,
        summary: Summary,
    ) -> Result<(), Failure> {
        let open = self.database.take();
        let database = attempt(|| match open {
            Some((database, inode)) => {
                let changes = changes.iter().map(|(key, value)| (*key, *value));
                self.commit(&database, changes, summary)?;
                Ok((database, inode))
            }
            None => self.write_anew(changes, summary),
        })?;
        self.database = Some(database);
        Ok(())
    }

    /// The old file stays until the new one is durable.
    fn write_anew(
        &self,
        changes: &BTreeMap<&str, Option<&Bytes>>,
        summary: Summary,
    ) -> Result<(Database, u64), redb::Error> {
        let folder = self.path.with_file_name(NEW_FOLDER);
        let new = folder.join(self.path.file_name().expect("it was joined to a folder"));
        let write = || {
            fs::create_dir(&folder)?;
            let file = DraftFile::create(&new)?;
            let database = Database::builder()
                .set_cache_size(CACHE_BYTES)
                .create_with_backend(file.clone())?;
            let all = (self.records.iter()).map(|(key, value)| (&key[..], Some(value)));
            let changes = changes.iter().map(|(key, value)| (*key, *value));
            let inode = fs::metadata(&new)?.ino();
            self.commit(&database, all.chain(changes), summary)?;
            file.finish()?;
            fs::rename(&new, &self.path)?;
            Ok::<_, redb::Error>((database, inode))
        };
        // Before, for what a crash has left. After, so that a failed try takes no room from the next.
        let _ = fs::remove_dir_all(&folder);
        let written = write();
        let _ = fs::remove_dir_all(&folder);
        let database = written?;
        folders::sync_parent(&self.path)?;
        Ok(database)
    }

    fn commit<'a>(
        &self,
        database: &Database,
        changes: impl Iterator<Item = (&'a str, Option<&'a Bytes>)>,
        summary: Summary,
    ) -> Result<(), redb::Error> {
        let transaction = database.begin_write()?;
        let mut table = transaction.open_table(RECORDS)?;
        for (key, value) in changes {
            match value {
                Some(value) => table.insert(key, &value[..])?,
                None => table.remove(key)?,
            };
        }
        drop(table);
        if let Some(label) = &self.label {
            (transaction.open_table(LABEL)?).insert((), &binary::seal(label)[..])?;
        }
        (transaction.open_table(SUMMARY)?).insert((), &binary::seal(&summary)[..])?;
        Ok(transaction.commit()?)
    }

    /// Makes way for a new file if this one is damaged. Any other failure is an error.
    fn recover(&mut self, failure: Failure) -> Result<(), FileError> {
        let Failure::Damaged(cause) = failure else {
            return Err(self.error(failure));
        };
        self.database = None;
        let aside = checked::set_aside(&self.path)?;
        let (path, aside) = (self.path.display(), aside.display());
        error!("{path} is damaged ({cause}), and was set aside as {aside}; check the hardware");
        self.was_set_aside = true;
        Ok(())
    }

    fn error(&self, failure: Failure) -> FileError {
        match failure {
            Failure::Damaged(cause) => FileError::new(&self.path, cause),
            Failure::Unusable(error) => FileError::new(&self.path, error),
        }
    }
}

type Content = (Option<Label>, BTreeMap<String, Bytes>, Summary, Notes);

/// Reads a copy in memory. The library writes to a file that it opens, which a full disk would refuse.
fn read(path: &Path) -> Result<Content, redb::Error> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read?,
    };
    let copy = InMemoryBackend::new();
    copy.set_len(bytes.len() as u64)?;
    copy.write(0, &bytes)?;
    drop(bytes);
    let database = Database::builder()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create_with_backend(copy)?;
    let damaged = |cause: &dyn ToString| redb::Error::Corrupted(cause.to_string());
    let transaction = database.begin_read()?;
    let mut notes = Notes::new();
    for table in (transaction.list_tables()?).filter(|it| it.name() != RECORDS.name()) {
        let single = transaction.open_table(TableDefinition::<(), &[u8]>::new(table.name()))?;
        notes.extend((single.get(())?).map(|it| (table.name().into(), it.value().to_vec())));
    }
    let (label, stated) = (notes.remove(LABEL.name()), notes.remove(SUMMARY.name()));
    if label.is_none() && stated.is_none() {
        return Ok(Default::default());
    }
    let label: Label = binary::open(&label.unwrap_or_default()).map_err(|error| damaged(&error))?;
    let (mut records, mut summary) = (BTreeMap::new(), Summary::default());
    for record in transaction.open_table(RECORDS)?.iter()? {
        let (key, value) = record?;
        summary.toggle(key.value(), value.value());
        records.insert(key.value().into(), Bytes::copy_from_slice(value.value()));
    }
    if let Some(stated) = stated {
        let stated: Summary = binary::open(&stated).map_err(|error| damaged(&error))?;
        if summary.checksum == stated.checksum {
            summary.commits = stated.commits;
        } else if !migrate::is_summary_outdated(&notes, stated.commits, label.run) {
            return Err(damaged(&"its records' checksum is wrong"));
        }
    }
    Ok((Some(label), records, summary, notes))
}

fn attempt<T>(work: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, Failure> {
    // The library may panic on a page that was damaged after it checked the file.
    match catch_unwind(AssertUnwindSafe(work)) {
        Ok(Ok(outcome)) => Ok(outcome),
        Ok(Err(error)) if is_damage(&error) => Err(Failure::Damaged(error.to_string())),
        Ok(Err(error)) => Err(Failure::Unusable(error)),
        Err(_panic) => Err(Failure::Damaged("a page can't be read".into())),
    }
}

fn is_damage(error: &redb::Error) -> bool {
    use redb::Error::{DatabaseAlreadyOpen, Io, PreviousIo, ValueTooLarge};
    match error {
        Io(error) => matches!(
            error.kind(),
            // The copy in memory answers a read past its end with the last of these.
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::InvalidInput
        ),
        DatabaseAlreadyOpen | PreviousIo | ValueTooLarge(_) => false,
        _ => true,
    }
}
