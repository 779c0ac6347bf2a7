//! The state folder: the document in use and the next one, as text, in files named `document-N`.
//!
//! A file appears whole or not at all, and an older one is removed only after a newer one is
//! durable. So a kill at any moment, or a second client in the same folder, can't set it back.
//! No document is believed without being verified again. The file `guards` has the [`Memory`],
//! and `partial` the start of a download that was cut short.

use std::path::{Path, PathBuf};
use std::{fs, io};

use lanternway_download::Prefix;
use lanternway_files::checked;
use lanternway_files::config::{self, FileError};
use lanternway_format::{
    Digest, LeanDocument, MAX_DOCUMENT_BYTES, Period, Purpose, Statement, Timestamp, Trust,
    UnverifiedLean, VerifyError, binary,
};

use crate::memory::Memory;

const PREFIX: &str = "document-";
const MEMORY_FILE: &str = "guards";
const PARTIAL_FILE: &str = "partial";
/// Far above what the guards and every server of a network file take.
const MAX_MEMORY_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Store {
    folder: PathBuf,
}

impl Store {
    pub fn open(folder: PathBuf) -> Result<Self, FileError> {
        use io::ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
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

    /// The newest good document and, if that isn't valid yet, the one before it. Oldest first.
    pub fn load(&self, trust: &Trust, now: Timestamp) -> Result<Vec<LeanDocument>, FileError> {
        let mut files = self.files().unwrap_or_default();
        files.retain(|(period, path)| *path == self.path(*period));
        files.sort_unstable();
        let mut documents = Vec::new();
        for (_, path) in files.iter().rev() {
            let Some(document) = read(path, trust)? else {
                continue;
            };
            let begun = document.body().valid_after <= now;
            documents.insert(0, document);
            if begun || documents.len() == 2 {
                break;
            }
        }
        Ok(documents)
    }

    pub fn save(&self, document: &LeanDocument) -> Result<(), FileError> {
        self.make_folder()?;
        config::write_atomically(&self.path(document.period()), document.text())
    }

    pub fn load_period(
        &self,
        period: Period,
        trust: &Trust,
    ) -> Result<Option<LeanDocument>, FileError> {
        read(&self.path(period), trust)
    }

    /// `None` in a new folder. A damaged file costs the client its guards, so that is said.
    pub fn load_memory(&self) -> Option<Memory> {
        let path = Some(self.folder.join(MEMORY_FILE)).filter(|path| path.exists())?;
        let decode =
            |bytes: Vec<u8>| binary::decode(&bytes).map_err(|error| FileError::new(&path, error));
        let memory = checked::read(&path, MAX_MEMORY_BYTES).and_then(decode);
        memory
            .inspect_err(|error| tracing::warn!("choosing new guards: {error}"))
            .ok()
    }

    pub fn save_memory(&self, memory: &Memory) -> Result<(), FileError> {
        self.make_folder()?;
        checked::write(&self.folder.join(MEMORY_FILE), &binary::encode(memory))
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
        for (_, path) in self.files()?.iter().filter(|(period, _)| unwanted(*period)) {
            match fs::remove_file(path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    return Err(FileError::new(path, error));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A system that is short of room may remove an app's folder at any time.
    fn make_folder(&self) -> Result<(), FileError> {
        fs::create_dir_all(&self.folder).map_err(|error| FileError::new(&self.folder, error))
    }

    fn path(&self, period: Period) -> PathBuf {
        self.folder.join(format!("{PREFIX}{period}"))
    }

    /// Documents, and the temporary files `.document-N.*` that they are written through.
    fn files(&self) -> Result<Vec<(Period, PathBuf)>, FileError> {
        let entries =
            fs::read_dir(&self.folder).map_err(|error| FileError::new(&self.folder, error))?;
        let ours = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let stem = name
                .strip_prefix('.')
                .and_then(|rest| rest.split('.').next())
                .unwrap_or(&name);
            Some((
                Period(stem.strip_prefix(PREFIX)?.parse().ok()?),
                entry.path(),
            ))
        };
        Ok(entries.flatten().filter_map(ours).collect())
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
            Err(error) => FileError::new(path, error),
        },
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
