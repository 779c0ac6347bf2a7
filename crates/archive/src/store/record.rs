//! One file of an archive. `docs/formats/archive.md` specifies its name and bytes.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use lanternway_files::checked;
use lanternway_files::config::{self, FileError};
use lanternway_format::{DocumentId, Period, binary};
use serde::{Deserialize, Serialize};

/// Above the longest snapshot, and the longest evidence.
pub const MAX_FILE_BYTES: u64 = 1 << 30;

/// A run of periods whose files share a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shelf(pub u64);

impl Shelf {
    pub const PERIODS: u64 = 512;

    pub fn of(period: Period) -> Self {
        Self(period.0 / Self::PERIODS)
    }

    pub fn path(self, shelves: &Path) -> PathBuf {
        shelves.join(self.0.to_string())
    }
}

/// What a file has. It is stored, so variants and fields keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Record {
    List(Link),
    Votes(DocumentId),
}

/// One way to rebuild a list and its annex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    pub list: DocumentId,
    /// As the list names it.
    pub parent: Option<DocumentId>,
    /// What the delta starts from. A snapshot has none.
    pub base: Option<DocumentId>,
}

impl Record {
    pub fn list(self) -> DocumentId {
        let (Self::List(Link { list, .. }) | Self::Votes(list)) = self;
        list
    }

    pub fn shelf(self) -> Shelf {
        Shelf::of(self.list().period)
    }

    pub fn path(self, shelves: &Path) -> PathBuf {
        let spell = |id: DocumentId| format!("{}-{}", id.period, id.digest);
        let kind = match self {
            Self::List(link) => {
                (link.base).map_or("snapshot".into(), |base| format!("from-{}", spell(base)))
            }
            Self::Votes(_) => "votes".into(),
        };
        let name = format!("{}.{kind}", spell(self.list()));
        self.shelf().path(shelves).join(name)
    }

    /// The record of votes that a file's name promises.
    pub fn of_votes_at(path: &Path) -> Option<Self> {
        Self::list_at(path)
            .filter(|_| path.extension().is_some_and(|it| it == "votes"))
            .map(Self::Votes)
    }

    /// The list that a file's name begins with.
    pub fn list_at(path: &Path) -> Option<DocumentId> {
        let (period, digest) = path.file_stem()?.to_str()?.split_once('-')?;
        Some(DocumentId {
            period: Period(period.parse().ok()?),
            digest: digest.parse().ok()?,
        })
    }

    /// Whether this is a record's name, and not that of a draft or of a file that was set aside.
    pub fn may_be_at(path: &Path) -> bool {
        let kind = path.extension().and_then(|kind| kind.to_str());
        kind.is_some_and(|kind| matches!(kind, "snapshot" | "votes") || kind.starts_with("from-"))
    }

    pub fn write(self, shelves: &Path, payload: &[u8]) -> Result<(), FileError> {
        let folder = self.shelf().path(shelves);
        let made = fs::create_dir_all(&folder).and_then(|()| File::open(shelves)?.sync_all());
        made.map_err(|error| FileError::new(&folder, error))?;
        let content = [&binary::encode(&self), payload].concat();
        checked::write(&self.path(shelves), &content)
    }

    /// A file's record and payload, or `None` if it is damaged or has another's name.
    pub fn read(shelves: &Path, path: &Path) -> Result<Option<(Self, Vec<u8>)>, FileError> {
        let bytes = config::read_bytes(path, MAX_FILE_BYTES)?;
        let read = checked::content(&bytes).and_then(|content| binary::take::<Self>(content).ok());
        let named = read.filter(|(record, _)| record.path(shelves) == path);
        Ok(named.map(|(record, payload)| (record, payload.to_vec())))
    }
}
