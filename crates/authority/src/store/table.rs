//! Keys and values that are changed in durable transactions, and checked whole when opened.
//!
//! They are in a database that is written once, and in its [tail] of changes.
//!
//! After a failed sync, Linux keeps the pages readable and never writes them. Later commits would rest on
//! pages that a power cut takes away, and a new process can't tell that it happened. So a tail is only ever
//! added to by the run that made it, and until that run's first failure. Then both files are written anew from memory.

use std::{
    collections::BTreeMap,
    fs::{self, File},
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

use super::{
    draft_file::DraftFile,
    folders,
    tail::{self, Tail},
};

const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
const LABEL: TableDefinition<(), &[u8]> = TableDefinition::new("label");
/// Files of release 0.1 have none.
const SUMMARY: TableDefinition<(), &[u8]> = TableDefinition::new("summary");
/// The id of its tail. Files up to release 0.5.1 have none.
const TAIL: TableDefinition<(), &[u8]> = TableDefinition::new("tail");

/// The folder beside a file in which its successor is made. No operator would choose this name.
pub(super) const NEW_FOLDER: &str = ".lanternway-draft";

/// Records are read once, at the start, so a cache would only hold copies.
const CACHE_BYTES: usize = 1 << 20;

/// The files are written anew once they hold twice the records' bytes and this much more. So that at most doubles what
/// is written, and a small table is seldom held up by it.
const SLACK_BYTES: usize = 8 << 20;

/// Release 0.4's note of the count of commits and the run, when it last wrote a table's summary.
const SUMMED_IN: &str = "summed-in";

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
/// any damage in it a fresh, valid checksum. This one is of what was meant to be written.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Summary {
    commits: u64,
    /// The exclusive or of each record's digest.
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
    tail_path: PathBuf,
    /// `None` until the first write, and after a failure.
    files: Option<Files>,
    label: Option<Label>,
    /// A copy of the files' content, from which they are written anew.
    records: BTreeMap<String, Bytes>,
    /// Of their keys and values.
    bytes: usize,
    commits: u64,
    was_set_aside: bool,
    is_durable: bool,
    /// Those of the file that was opened, less its label and summary. None is written again.
    notes: Notes,
}

struct Files {
    /// It is kept open, so that no other file gets its inode.
    database: File,
    tail: Tail,
    /// Of the records that the two hold, replaced and forgotten ones included.
    bytes: usize,
}

enum Failure {
    Damaged(String),
    /// The disk is full, say. The file may be sound.
    Unusable(redb::Error),
}

impl Table {
    /// Reads the table in this file. It is empty if there is no file, or a damaged one.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        Self::read_or(path, Self::recover)
    }

    /// The same, but it leaves a damaged file where it is. So it may look at one that is in use.
    pub fn peek(path: &Path) -> Result<Self, FileError> {
        Self::read_or(path, |table, failure| match failure {
            Failure::Damaged(_) => Ok(()),
            failure => Err(table.error(failure)),
        })
    }

    fn read_or(
        path: &Path,
        recover: fn(&mut Self, Failure) -> Result<(), FileError>,
    ) -> Result<Self, FileError> {
        let mut table = Self {
            path: path.into(),
            tail_path: tail::path_of(path),
            files: None,
            label: None,
            records: BTreeMap::new(),
            bytes: 0,
            commits: 0,
            was_set_aside: false,
            is_durable: true,
            notes: Notes::new(),
        };
        match attempt(|| read(path)) {
            Ok(content) => (table.label, table.records, table.commits, table.notes) = content,
            Err(failure) => recover(&mut table, failure)?,
        }
        table.bytes = table
            .records
            .iter()
            .map(|(key, value)| key.len() + value.len())
            .sum();
        Ok(table)
    }

    /// The same, for a table that nobody believes after a reboot. The kernel keeps its writes until then.
    pub fn without_syncs(mut self) -> Self {
        self.is_durable = false;
        self
    }

    pub fn label(&self) -> Option<&Label> {
        self.label.as_ref()
    }

    pub fn records(&self) -> &BTreeMap<String, Bytes> {
        &self.records
    }

    /// How many transactions made the file. Zero for a file of release 0.1.
    pub fn commits(&self) -> u64 {
        self.commits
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
        self.set(key, value);
    }

    fn set(&mut self, key: &str, value: Option<Bytes>) {
        let size = |value: Option<&Bytes>| value.map_or(0, |it| key.len() + it.len());
        self.bytes += size(value.as_ref());
        let old = match value {
            Some(value) => self.records.insert(key.into(), value),
            None => self.records.remove(key),
        };
        self.bytes -= size(old.as_ref());
    }

    /// The path of an open file that was removed or replaced. Writes would succeed, and be lost.
    pub fn missing_file(&self) -> Option<&Path> {
        let Files { database, tail, .. } = self.files.as_ref()?;
        let is_missing = |(path, open): &(&PathBuf, &File)| match fs::metadata(path) {
            Ok(file) => open.metadata().is_ok_and(|it| it.ino() != file.ino()),
            Err(error) => error.kind() == ErrorKind::NotFound,
        };
        let both = [(&self.path, database), (&self.tail_path, &tail.file)];
        both.into_iter().find(is_missing).map(|it| it.0.as_path())
    }

    pub fn set_label(&mut self, label: &Label) -> Result<(), FileError> {
        self.check_present()?;
        // Only the database has it.
        self.files.take_if(|_| self.label.as_ref() != Some(label));
        self.label = Some(label.clone());
        self.apply(&BTreeMap::new())
    }

    /// A missing file isn't written anew, since that would hide the loss of whatever went with it.
    fn check_present(&self) -> Result<(), FileError> {
        let error = |path| Err(FileError::new(path, "it was removed or replaced"));
        self.missing_file().map_or(Ok(()), error)
    }

    /// Makes all the changes durable, nearly always with one sync; `None` forgets a record. After an error it
    /// may be called again.
    pub fn apply(&mut self, changes: &BTreeMap<&str, Option<&Bytes>>) -> Result<(), FileError> {
        self.check_present()?;
        if changes.is_empty() && self.files.is_some() {
            return Ok(());
        }
        if let Err(failure) = self.write(changes) {
            self.recover(failure)?;
            self.write(changes).map_err(|failure| self.error(failure))?;
        }
        for (key, value) in changes {
            self.set(key, value.cloned());
        }
        self.commits += 1;
        Ok(())
    }

    /// Sets the files aside, and goes on without their records.
    pub fn discard_as_damaged(&mut self, cause: &str) -> Result<(), FileError> {
        self.recover(Failure::Damaged(cause.into()))?;
        (self.label, self.records, self.bytes, self.commits) = Default::default();
        Ok(())
    }

    fn write(&mut self, changes: &BTreeMap<&str, Option<&Bytes>>) -> Result<(), Failure> {
        let open = (self.files.take()).filter(|it| it.bytes <= 2 * self.bytes + SLACK_BYTES);
        self.files = Some(match open {
            Some(mut files) => {
                let appended = (files.tail).append(changes.iter().map(|(key, it)| (*key, *it)));
                files.bytes += appended.map_err(|error| Failure::Unusable(error.into()))?;
                files
            }
            None => attempt(|| self.write_anew(changes))?,
        });
        Ok(())
    }

    /// The old files stay until the new database is durable.
    fn write_anew(&self, changes: &BTreeMap<&str, Option<&Bytes>>) -> Result<Files, redb::Error> {
        let folder = self.path.with_file_name(NEW_FOLDER);
        let new = folder.join(self.path.file_name().expect("it was joined to a folder"));
        let all = (self.records.iter()).map(|(key, value)| (&key[..], value));
        let changed = (changes.iter()).filter_map(|(key, value)| Some((*key, (*value)?)));
        let all = all.filter(|it| !changes.contains_key(it.0)).chain(changed);
        let id = rand::random();
        let write = || {
            fs::create_dir(&folder)?;
            let file = DraftFile::create(&new)?;
            self.fill(&file, all.clone(), id)?;
            if self.is_durable {
                file.finish()?;
            }
            let database = File::open(&new)?;
            fs::rename(&new, &self.path)?;
            Ok::<_, redb::Error>(database)
        };
        // Before, for what a crash has left. After, so that a failed try takes no room from the next.
        let _ = fs::remove_dir_all(&folder);
        let written = write();
        let _ = fs::remove_dir_all(&folder);
        let database = written?;
        if self.is_durable {
            folders::sync_parent(&self.path)?;
        }
        Ok(Files {
            database,
            tail: Tail::create(&self.tail_path, id, self.is_durable)?,
            bytes: all.map(|(key, value)| key.len() + value.len()).sum(),
        })
    }

    fn fill<'a>(
        &self,
        file: &DraftFile,
        records: impl Iterator<Item = (&'a str, &'a Bytes)>,
        id: tail::Id,
    ) -> Result<(), redb::Error> {
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .create_with_backend(file.clone())?;
        let mut summary = Summary {
            commits: self.commits + 1,
            ..Summary::default()
        };
        let transaction = database.begin_write()?;
        let mut table = transaction.open_table(RECORDS)?;
        for (key, value) in records {
            summary.toggle(key, value);
            table.insert(key, &value[..])?;
        }
        drop(table);
        if let Some(label) = &self.label {
            (transaction.open_table(LABEL)?).insert((), &binary::seal(label)[..])?;
        }
        (transaction.open_table(SUMMARY)?).insert((), &binary::seal(&summary)[..])?;
        (transaction.open_table(TAIL)?).insert((), &id[..])?;
        Ok(transaction.commit()?)
    }

    /// Makes way for a new file if this one is damaged. Any other failure is an error.
    fn recover(&mut self, failure: Failure) -> Result<(), FileError> {
        let Failure::Damaged(cause) = failure else {
            return Err(self.error(failure));
        };
        self.files = None;
        let aside = checked::set_aside(&self.path)?;
        // It may have none, and one that stays is of no use to the next.
        let _ = checked::set_aside(&self.tail_path);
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

impl Drop for Table {
    fn drop(&mut self) {
        self.files.take().into_iter().for_each(|it| it.tail.close());
    }
}

type Content = (Option<Label>, BTreeMap<String, Bytes>, u64, Notes);

fn read(path: &Path) -> Result<Content, redb::Error> {
    let (label, mut records, mut commits, mut notes) = read_database(path)?;
    if let Some(id) = notes.remove(TAIL.name()) {
        let bytes = read_if_present(&tail::path_of(path))?;
        let frames = id.try_into().ok().and_then(|id| tail::read(&bytes, &id));
        let damaged = || redb::Error::Corrupted("its file of changes has a wrong checksum".into());
        for changes in frames.ok_or_else(damaged)? {
            commits += u64::from(!changes.is_empty());
            for (key, value) in changes {
                match value {
                    Some(value) => records.insert(key.into(), Bytes::copy_from_slice(value)),
                    None => records.remove(key),
                };
            }
        }
    }
    Ok((label, records, commits, notes))
}

fn read_if_present(path: &Path) -> std::io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read,
    }
}

/// Reads a copy in memory. The library writes to a file that it opens, which a full disk would refuse.
fn read_database(path: &Path) -> Result<Content, redb::Error> {
    let bytes = read_if_present(path)?;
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
        } else if !is_summary_outdated(&notes, stated.commits, label.run) {
            return Err(damaged(&"its records' checksum is wrong"));
        }
    }
    Ok((Some(label), records, summary.commits, notes))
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

/// Whether release 0.1 has run on a table of 0.4. It changes the label and the records, and leaves the summary.
pub fn is_summary_outdated(notes: &Notes, commits: u64, run: Timestamp) -> bool {
    summed_in(notes).is_some_and(|(summed, summed_in)| summed == commits && summed_in < run)
}

pub(super) fn summed_in(notes: &Notes) -> Option<(u64, Timestamp)> {
    binary::open(notes.get(SUMMED_IN)?).ok()
}
