//! The archive's folder: for each document, a file with a header and its snapshot,
//! annex included.

use std::fs::{self, File};
use std::io::{self, Read, Write as _};
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use lanternway_files::Draft;
use lanternway_files::checked;
use lanternway_files::config::{self, FileError};
use lanternway_format::{Digest, Network, Period, limits::MAX_DELTA_BYTES};
use rustix::fs::{Mode, OFlags};

use super::{ArchiveError, Index, doubt::Doubt};

const MAGIC: &[u8] = b"lanternway archive\n";
const FORMAT: u8 = 2;
/// Its header has no checksum.
const FORMAT_1: u8 = 1;
/// The magic, the format, the network, the parent's period and the snapshot's digest.
const FIELDS_BYTES: usize = MAGIC.len() + 1 + 32 + 8 + 32;
/// The fields and their checksum. Every later format must keep the checksum in this place: it is
/// what tells a damaged file from a newer release's or another network's.
const HEADER_BYTES: usize = FIELDS_BYTES + 32;
const EXTENSION: &str = ".snapshot";

pub(super) struct Disk {
    pub(super) folder: PathBuf,
    network: Digest,
}

struct Header {
    parent: Period,
    snapshot: Digest,
    bytes: usize,
}

impl Disk {
    /// Also indexes the stored periods. Damaged and void files are set aside.
    pub(super) fn open(folder: &Path, network: &Network) -> Result<(Self, Index), ArchiveError> {
        let disk = Self {
            folder: folder.into(),
            network: network.id(),
        };
        let failed = |error| FileError::new(folder, error);
        fs::create_dir_all(folder).map_err(failed)?;
        Draft::remove_all(folder);
        let mut index = Index {
            doubt: Doubt::read(folder),
            ..Index::default()
        };
        for entry in fs::read_dir(folder).map_err(failed)? {
            let entry = entry.map_err(failed)?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if is_draft_of_earlier_release(&name) {
                remove_file(&entry.path());
            } else if let Some(Ok(period)) = name.strip_suffix(EXTENSION).map(str::parse) {
                match disk.read_header(Period(period)) {
                    Ok(_) if network.is_void(Period(period)) => {
                        tracing::info!("period {period} is void, so its document is set aside");
                        disk.set_aside(Period(period));
                    }
                    Ok(header) => drop(index.parents.insert(Period(period), header.parent)),
                    Err(error @ ArchiveError::Damaged { .. }) => {
                        tracing::warn!("{error}");
                        disk.set_aside(Period(period));
                        index.damaged = index.damaged.max(Some(Period(period)));
                    }
                    // It is fetched again, and that write replaces the file.
                    Err(error @ ArchiveError::File(_)) => {
                        tracing::warn!("{error}");
                        index.unreadable = index.unreadable.max(Some(Period(period)));
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok((disk, index))
    }

    pub(super) fn write(
        &self,
        period: Period,
        parent: Period,
        snapshot: &[u8],
    ) -> Result<(), ArchiveError> {
        let mut content = Vec::with_capacity(HEADER_BYTES + snapshot.len());
        content.put_slice(MAGIC);
        content.put_u8(FORMAT);
        content.put_slice(&self.network.0);
        content.put_u64(parent.0);
        content.put_slice(&Digest::of(snapshot).0);
        content.put_slice(&Digest::of(&content).0);
        content.put_slice(snapshot);
        Ok(config::write_atomically(&self.path(period), &content)?)
    }

    pub(super) fn read(&self, period: Period) -> Result<Bytes, ArchiveError> {
        let content =
            config::read_bytes(&self.path(period), (HEADER_BYTES + MAX_DELTA_BYTES) as u64)?;
        let header = self.parse_header(period, &content)?;
        let snapshot = Bytes::from(content).slice(header.bytes..);
        if Digest::of(&snapshot) != header.snapshot {
            return Err(self.damaged(period, "its checksum is wrong"));
        }
        Ok(snapshot)
    }

    /// A file with no name, gone once closed.
    pub(super) fn unnamed_copy(&self, bytes: &[u8]) -> Option<File> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::open(&self.folder, flags, Mode::RUSR).ok()?);
        file.write_all(bytes).ok().map(|()| file)
    }

    pub(super) fn check_exists(&self, period: Period) -> Result<(), ArchiveError> {
        let path = self.path(period);
        fs::metadata(&path).map_err(|error| FileError::new(&path, error))?;
        Ok(())
    }

    /// Also removes what was set aside of this period, and of earlier ones that were never replaced.
    pub(super) fn remove(&self, period: Period) {
        remove_file(&self.path(period));
        for entry in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            let path = entry.path();
            let number = path.file_prefix().and_then(|it| it.to_str()?.parse().ok());
            let is_aside = |it| it <= period && path == checked::aside_path(&self.path(it));
            if number.map(Period).is_some_and(is_aside) {
                remove_file(&path);
            }
        }
    }

    /// Keeps a damaged file for the operator to look at, until its period leaves the archive.
    pub(super) fn set_aside(&self, period: Period) {
        if let Err(error) = checked::set_aside(&self.path(period)) {
            tracing::warn!("{error}");
        }
    }

    pub(super) fn damaged(&self, period: Period, cause: impl ToString) -> ArchiveError {
        ArchiveError::Damaged {
            path: self.path(period),
            cause: cause.to_string(),
        }
    }

    fn read_header(&self, period: Period) -> Result<Header, ArchiveError> {
        let path = self.path(period);
        let mut header = Vec::new();
        File::open(&path)
            .and_then(|file| file.take(HEADER_BYTES as u64).read_to_end(&mut header))
            .map_err(|error| FileError::new(&path, error))?;
        self.parse_header(period, &header)
    }

    fn parse_header(&self, period: Period, content: &[u8]) -> Result<Header, ArchiveError> {
        let Some(mut fields) = content
            .get(..FIELDS_BYTES)
            .and_then(|header| header.strip_prefix(MAGIC))
        else {
            return Err(self.damaged(period, "it has no header"));
        };
        let digest = |fields: &mut &[u8]| {
            let mut digest = Digest::default();
            fields.copy_to_slice(&mut digest.0);
            digest
        };
        let (format, network) = (fields.get_u8(), digest(&mut fields));
        let checksum = Digest::of(&content[..FIELDS_BYTES]);
        let bytes = if content[FIELDS_BYTES..].starts_with(&checksum.0) {
            HEADER_BYTES
        } else if format == FORMAT_1 && !is_damaged_copy(&network, &self.network) {
            FIELDS_BYTES
        } else {
            return Err(self.damaged(period, "its header's checksum is wrong"));
        };
        if format != FORMAT && format != FORMAT_1 {
            return Err(ArchiveError::Format {
                path: self.path(period),
                format,
            });
        }
        if network != self.network {
            return Err(ArchiveError::OtherNetwork {
                path: self.path(period),
            });
        }
        Ok(Header {
            parent: Period(fields.get_u64()),
            snapshot: digest(&mut fields),
            bytes,
        })
    }

    fn path(&self, period: Period) -> PathBuf {
        self.folder.join(format!("{period}{EXTENSION}"))
    }
}

/// Whether this is what a killed write left before release 0.4: `.PERIOD.snapshot.RANDOM`.
fn is_draft_of_earlier_release(name: &str) -> bool {
    let parts = name
        .strip_prefix('.')
        .and_then(|name| name.rsplit_once('.'));
    parts.is_some_and(|(file, random)| {
        (file.strip_suffix(EXTENSION)).is_some_and(|period| period.parse::<u64>().is_ok())
            && matches!(random.len(), 6 | 8)
    })
}

fn remove_file(path: &Path) {
    if let Err(error) = fs::remove_file(path)
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!("can't remove {}: {error}", path.display());
    }
}

/// Two networks' digests have hardly a byte in common, while damage leaves most of them alone.
fn is_damaged_copy(found: &Digest, own: &Digest) -> bool {
    let equal = found.0.iter().zip(own.0).filter(|(a, b)| **a == *b).count();
    (own.0.len() / 4..own.0.len()).contains(&equal)
}
