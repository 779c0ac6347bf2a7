//! The state folder: the document in use and the next one, as text, in files named `document-N`.
//!
//! A file appears whole or not at all, and an older one is removed only after a newer one is
//! durable. So a kill at any moment, or a second client in the same folder, can't set it back.
//! No document is believed without being verified again.
//!
//! | Other file | Has |
//! |---|---|
//! | `guards` | The [`Memory`] |
//! | `guard-addresses` | Where each path guard was last listed |
//! | `document-N.unused` | Nothing. It says that this list hasn't come into use |
//! | `split-N`, `split-N.unconfirmed` | A list that is kept as evidence |
//! | `partial` | The start of a download that was cut short |
//! | `lock` | Nothing. It is locked while guards are read, drawn and written |

mod splits;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::{fs, io};

use lanternway_download::Prefix;
use lanternway_files::config::{self, FileError};
use lanternway_files::{Draft, Lock, checked};
use lanternway_format::{
    Digest, LeanDocument, MAX_DOCUMENT_BYTES, Period, Purpose, Statement, Timestamp, Trust,
    UnverifiedLean, VerifyError, binary,
};

use serde::de::DeserializeOwned;

use crate::lists::Lists;
use crate::memory::{Base, Memory, is_stored_alike};

const PREFIX: &str = "document-";
const MEMORY_FILE: &str = "guards";
const ADDRESSES_FILE: &str = "guard-addresses";
const LOCK_FILE: &str = "lock";
const UNUSED_SUFFIX: &str = ".unused";
const PARTIAL_FILE: &str = "partial";
/// Far above what the guards and every server of a network file take.
const MAX_MEMORY_BYTES: u64 = 1 << 20;

/// Why guards weren't stored.
pub(crate) enum Unsaved {
    /// Another client has written them, or begun to, since they were read.
    Overtaken(FileError),
    Failed(FileError),
}

impl From<FileError> for Unsaved {
    fn from(error: FileError) -> Self {
        Self::Failed(error)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Store {
    folder: PathBuf,
}

impl Store {
    pub fn open(folder: PathBuf) -> Result<Self, FileError> {
        use io::ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
        // The host may change its working directory later.
        let folder = std::path::absolute(Path::new(".").join(&folder))
            .map_err(|error| FileError::new(&folder, error))?;
        match fs::create_dir_all(&folder) {
            // The list can be had without it. Each refresh says that nothing was saved.
            Err(error)
                if !matches!(
                    error.kind(),
                    PermissionDenied | QuotaExceeded | ReadOnlyFilesystem | StorageFull
                ) =>
            {
                Err(FileError::new(
                    &folder,
                    format!("can't be used as a state folder: {error}"),
                ))
            }
            _ => Ok(Self { folder }),
        }
    }

    /// `None` where no lock is to be had. The list must not wait for that, and each file is still
    /// written whole.
    pub fn lock(&self) -> Option<Lock> {
        self.make_folder().ok()?;
        Lock::take(&self.folder.join(LOCK_FILE))
    }

    /// The newest good document and, unless that has come into use, the one before it.
    pub fn load(&self, trust: &Trust, base: Base, now: Timestamp) -> Result<Lists, FileError> {
        loop {
            let periods = self.periods();
            let mut documents = (periods.iter().rev())
                .filter_map(|period| self.load_period(*period, trust).transpose());
            let mut lists = Lists {
                next: documents.next().transpose()?,
                ..Lists::default()
            };
            if let Some(newest) = lists.newest_period() {
                let schedule = trust.network().schedule();
                let is_marked = self.unused_path(newest).exists();
                let is_early = now < schedule.valid_after(newest);
                if is_early || is_marked && now > schedule.usable_until(newest) {
                    // A base is kept after a later list has come into use, and so is no sign that none has.
                    let may_be_used =
                        |it: &LeanDocument| is_marked || base != Base::Earlier(Some(it.period()));
                    lists.current = documents.next().transpose()?.filter(may_be_used);
                }
                // Earlier releases left no mark, but removed the earlier list at the switch.
                lists.is_next_unused = is_marked || lists.current.is_some();
            }
            // Another client may have replaced the files while they were read.
            if self.periods() == periods {
                return Ok(lists);
            }
        }
    }

    /// Whether a start would find a later list than `period`. A damaged or void file is none.
    pub fn has_good_after(&self, period: Option<Period>, trust: &Trust) -> bool {
        let mut later = self.periods().into_iter().filter(|it| Some(*it) > period);
        later.any(|it| !matches!(self.load_period(it, trust), Ok(None)))
    }

    pub fn has(&self, period: Period) -> bool {
        self.path(period).is_file()
    }

    pub fn save(&self, document: &LeanDocument, is_unused: bool) -> Result<(), FileError> {
        self.make_folder()?;
        if is_unused {
            // Without the mark, the worst is a wait for the top of the period.
            let _ = File::create(self.unused_path(document.period()));
        }
        config::write_atomically(&self.path(document.period()), document.text())
    }

    pub fn mark_used(&self, period: Period) -> Result<(), FileError> {
        remove(&self.unused_path(period))
    }

    pub fn load_period(
        &self,
        period: Period,
        trust: &Trust,
    ) -> Result<Option<LeanDocument>, FileError> {
        read(&self.path(period), trust)
    }

    /// Empty in a new folder.
    pub fn load_memory(&self) -> Result<Memory, FileError> {
        let mut memory = self.load_record(MEMORY_FILE)?.unwrap_or_else(|| Memory {
            // The damaged file may have said that the newest list must not be named.
            base: Base::Earlier(None),
            ..Memory::default()
        });
        let addresses = self.load_record(ADDRESSES_FILE).ok().flatten();
        memory.path_guards.recall(addresses.unwrap_or_default());
        Ok(memory)
    }

    /// Writes the files in which `memory` differs from what is `stored`.
    pub fn save_memory(&self, stored: &Memory, memory: &Memory) -> Result<(), Unsaved> {
        if !is_stored_alike(stored, memory) {
            self.save_record(MEMORY_FILE, &binary::encode(memory), stored)?;
        }
        let addresses = memory.path_guards.addresses();
        if addresses != stored.path_guards.addresses() {
            self.save_record(ADDRESSES_FILE, &binary::encode(&addresses), memory)?;
        }
        Ok(())
    }

    /// `None` for a damaged file, which costs the client its guards. One that can't be read is an
    /// error, since it may be whole.
    fn load_record<T: DeserializeOwned + Default>(
        &self,
        name: &str,
    ) -> Result<Option<T>, FileError> {
        let path = self.folder.join(name);
        if !path.exists() {
            return Ok(Some(T::default()));
        }
        let is_too_long = |it: fs::Metadata| it.len() > MAX_MEMORY_BYTES;
        let damage = match checked::read(&path, MAX_MEMORY_BYTES) {
            Ok(bytes) => match binary::decode(&bytes) {
                Ok(record) => return Ok(Some(record)),
                Err(error) => FileError::new(&path, error),
            },
            Err(error) if path.metadata().is_ok_and(|it| !is_too_long(it)) => return Err(error),
            Err(error) => error,
        };
        let _ = checked::set_aside(&path);
        tracing::warn!("doing without stored guards: {damage}");
        Ok(None)
    }

    /// Writes a file, unless `guards` has come to hold anything else than `expected`.
    ///
    /// The lock may have been taken away during a pause. So the draft is made before the look: whoever
    /// writes after that look cancels it first.
    fn save_record(&self, name: &str, content: &[u8], expected: &Memory) -> Result<(), Unsaved> {
        self.make_folder()?;
        let path = self.folder.join(name);
        // What a kill left may take the room that the draft needs.
        Draft::cancel_others(&path, &[]);
        let draft = Draft::write(&path, &checked::wrap(content))?;
        Draft::cancel_others(&path, &[&draft]);
        let is_changed = self.folder.join(MEMORY_FILE).exists()
            && (self.load_record(MEMORY_FILE)?).is_some_and(|it| !is_stored_alike(&it, expected));
        if is_changed || !draft.commit()? {
            let cause = "another client wrote it at the same time";
            return Err(Unsaved::Overtaken(FileError::new(&path, cause)));
        }
        Ok(())
    }

    pub fn load_prefix(&self) -> Option<Prefix> {
        let path = Some(self.folder.join(PARTIAL_FILE)).filter(|path| path.is_file())?;
        let file = config::read_bytes(&path, MAX_DOCUMENT_BYTES as u64).ok()?;
        let (outline, bytes) = file.split_first_chunk()?;
        Some(Prefix {
            outline: Digest(*outline),
            bytes: bytes.to_vec().into(),
        })
    }

    /// It isn't synced, and a failure is ignored: the blocks are checked again before they are used,
    /// and without them the download only takes longer.
    pub fn save_prefix(&self, prefix: Option<&Prefix>) {
        let path = self.folder.join(PARTIAL_FILE);
        let _ = match prefix {
            Some(prefix) => fs::write(path, [&prefix.outline.0[..], &prefix.bytes].concat()),
            None => fs::remove_file(path),
        };
    }

    /// Removes the documents of these periods, and what interrupted writes of them left.
    pub fn forget(&self, unwanted: impl Fn(Period) -> bool) -> Result<(), FileError> {
        let files = self.files()?.into_iter();
        (files.filter(|(period, _)| unwanted(*period))).try_for_each(|(_, path)| remove(&path))
    }

    /// A system that is short of room may remove an app's folder at any time.
    fn make_folder(&self) -> Result<(), FileError> {
        fs::create_dir_all(&self.folder).map_err(|error| FileError::new(&self.folder, error))
    }

    fn path(&self, period: Period) -> PathBuf {
        self.folder.join(format!("{PREFIX}{period}"))
    }

    fn unused_path(&self, period: Period) -> PathBuf {
        mark_of(&self.path(period))
    }

    /// The periods that have a document's file, in order.
    fn periods(&self) -> Vec<Period> {
        let mut files = self.files().unwrap_or_default();
        files.retain(|(period, path)| *path == self.path(*period));
        files.sort_unstable();
        files.into_iter().map(|(period, _)| period).collect()
    }

    /// Documents, their marks, and the temporary files `.document-N.*` that they are written through.
    /// Release 0.3 gave those other endings than a [`Draft`] has.
    fn files(&self) -> Result<Vec<(Period, PathBuf)>, FileError> {
        let entries =
            fs::read_dir(&self.folder).map_err(|error| FileError::new(&self.folder, error))?;
        let ours = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let stem = name
                .strip_prefix('.')
                .and_then(|rest| rest.split('.').next())
                .or(name.strip_suffix(UNUSED_SUFFIX))
                .unwrap_or(&name);
            Some((
                Period(stem.strip_prefix(PREFIX)?.parse().ok()?),
                entry.path(),
            ))
        };
        Ok(entries.flatten().filter_map(ours).collect())
    }
}

fn mark_of(document: &Path) -> PathBuf {
    let mut path = document.as_os_str().to_owned();
    path.push(UNUSED_SUFFIX);
    path.into()
}

fn remove(path: &Path) -> Result<(), FileError> {
    match fs::remove_file(path) {
        Err(error) if path.symlink_metadata().is_ok() => Err(FileError::new(path, error)),
        _ => Ok(()),
    }
}

/// A damaged file only costs a download. Another network's is somebody's state, and is left alone.
fn read(path: &Path, trust: &Trust) -> Result<Option<LeanDocument>, FileError> {
    let parsed = config::read_bytes(path, MAX_DOCUMENT_BYTES as u64)
        .and_then(|text| UnverifiedLean::parse(&text).map_err(|error| FileError::new(path, error)));
    let damage = match parsed {
        Ok(document) => match trust.verify(document.clone()) {
            Ok(document) => return Ok(Some(document)),
            Err(error @ VerifyError::OtherNetwork { .. }) if is_as_signed(&document) => {
                let cause = format!("{error}; give each network its own state folder");
                return Err(FileError::new(path, cause));
            }
            // Only earlier periods are tidied away, and this one may be years ahead.
            Err(VerifyError::Void(_)) => {
                let _ = remove(path).and_then(|()| remove(&mark_of(path)));
                return Ok(None);
            }
            Err(error) => FileError::new(path, error),
        },
        Err(_) if !path.exists() => return Ok(None),
        Err(error) => error,
    };
    tracing::warn!("ignoring a damaged file: {damage}");
    Ok(None)
}

/// Whether the keys that a document names signed these very bytes, whoever those keys belong to.
/// That tells another network's document from one of ours whose `network` line is damaged.
fn is_as_signed(document: &UnverifiedLean) -> bool {
    let statement = Statement {
        purpose: Purpose::Document,
        network: document.unverified_body().network,
        period: document.unverified_body().period,
        subject: document.digest(),
    };
    let mut signatures = document.signatures().iter();
    signatures.any(|each| each.certificate.key.verify(&statement, &each.signature))
}
