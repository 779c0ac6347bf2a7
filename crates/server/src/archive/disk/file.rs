//! One file of the archive: a header, and then a snapshot or a delta, annex included.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use bytes::{Buf, BufMut, Bytes};
use lanternway_files::config::{self, FileError};
use lanternway_format::{Digest, Period, limits::MAX_DELTA_BYTES};

use super::{ArchiveError, Disk};

const MAGIC: &[u8] = b"lanternway archive\n";
/// A snapshot whose header has no checksum.
const FORMAT_1: u8 = 1;
const SNAPSHOT_FORMAT: u8 = 2;
/// Its content begins with a [`BaseId`].
const DELTA_FORMAT: u8 = 3;
/// The magic, the format, the network, the parent's period and the content's digest.
const FIELDS_BYTES: usize = MAGIC.len() + 1 + 32 + 8 + 32;
/// The fields and their checksum. Every later format must keep the checksum in this place: it is
/// what tells a damaged file from a newer release's or another network's.
const HEADER_BYTES: usize = FIELDS_BYTES + 32;
const BASE_ID_BYTES: usize = 8 + 32;

/// Names a snapshot that deltas start from. A period alone wouldn't, since it may have had two documents.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BaseId {
    pub(super) period: Period,
    pub(super) snapshot: Digest,
}

pub(super) struct Header {
    pub(super) parent: Period,
    /// Only reading the whole file checks this.
    pub(super) base: Option<BaseId>,
    pub(super) content: Digest,
    bytes: usize,
}

/// A file whose checksums are right.
pub(super) struct Stored {
    pub(super) header: Header,
    /// The delta from the header's base, or without one a snapshot.
    pub(super) encoded: Bytes,
}

impl Disk {
    /// Blocks until it is durable.
    pub(super) fn write_file(
        &self,
        path: &Path,
        parent: Period,
        base: Option<BaseId>,
        encoded: &[u8],
    ) -> Result<(), ArchiveError> {
        let mut file = vec![0; HEADER_BYTES];
        if let Some(base) = base {
            file.put_u64(base.period.0);
            file.put_slice(&base.snapshot.0);
        }
        file.put_slice(encoded);
        let mut header = MAGIC.to_vec();
        header.put_u8(base.map_or(SNAPSHOT_FORMAT, |_| DELTA_FORMAT));
        header.put_slice(&self.network.0);
        header.put_u64(parent.0);
        header.put_slice(&Digest::of(&file[HEADER_BYTES..]).0);
        header.put_slice(&Digest::of(&header).0);
        file[..HEADER_BYTES].copy_from_slice(&header);
        Ok(config::write_atomically(path, &file)?)
    }

    pub(super) fn read_file(&self, path: &Path) -> Result<Stored, ArchiveError> {
        let limit_bytes = HEADER_BYTES + BASE_ID_BYTES + MAX_DELTA_BYTES;
        let file = config::read_bytes(path, limit_bytes as u64)?;
        let header = self.parse_header(path, &file)?;
        let content = Bytes::from(file).slice(header.bytes..);
        if Digest::of(&content) != header.content {
            return Err(damaged(path, "its checksum is wrong"));
        }
        let encoded = content.slice(header.base.map_or(0, |_| BASE_ID_BYTES)..);
        Ok(Stored { header, encoded })
    }

    pub(super) fn read_header(&self, path: &Path) -> Result<Header, ArchiveError> {
        let (mut start, length) = (Vec::new(), (HEADER_BYTES + BASE_ID_BYTES) as u64);
        File::open(path)
            .and_then(|file| file.take(length).read_to_end(&mut start))
            .map_err(|error| FileError::new(path, error))?;
        self.parse_header(path, &start)
    }

    fn parse_header(&self, path: &Path, file: &[u8]) -> Result<Header, ArchiveError> {
        let Some(mut fields) = file
            .get(..FIELDS_BYTES)
            .and_then(|header| header.strip_prefix(MAGIC))
        else {
            return Err(damaged(path, "it has no header"));
        };
        let (format, network) = (fields.get_u8(), take_digest(&mut fields));
        let checksum = Digest::of(&file[..FIELDS_BYTES]);
        let bytes = if file[FIELDS_BYTES..].starts_with(&checksum.0) {
            HEADER_BYTES
        } else if format == FORMAT_1 && !is_damaged_copy(&network, &self.network) {
            FIELDS_BYTES
        } else {
            return Err(damaged(path, "its header's checksum is wrong"));
        };
        if !(FORMAT_1..=DELTA_FORMAT).contains(&format) {
            let path = path.into();
            return Err(ArchiveError::Format { path, format });
        }
        if network != self.network {
            return Err(ArchiveError::OtherNetwork { path: path.into() });
        }
        let base = match file[bytes..].get(..BASE_ID_BYTES) {
            _ if format != DELTA_FORMAT => None,
            Some(mut id) => Some(BaseId {
                period: Period(id.get_u64()),
                snapshot: take_digest(&mut id),
            }),
            None => return Err(damaged(path, "it names no base")),
        };
        Ok(Header {
            parent: Period(fields.get_u64()),
            content: take_digest(&mut fields),
            base,
            bytes,
        })
    }
}

pub(super) fn damaged(path: &Path, cause: impl ToString) -> ArchiveError {
    ArchiveError::Damaged {
        path: path.into(),
        cause: cause.to_string(),
    }
}

fn take_digest(bytes: &mut &[u8]) -> Digest {
    let mut digest = Digest::default();
    bytes.copy_to_slice(&mut digest.0);
    digest
}

/// Two networks' digests have hardly a byte in common, while damage leaves most of them alone.
fn is_damaged_copy(found: &Digest, own: &Digest) -> bool {
    let equal = found.0.iter().zip(own.0).filter(|(a, b)| **a == *b).count();
    (own.0.len() / 4..own.0.len()).contains(&equal)
}
