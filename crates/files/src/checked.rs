//! Files that only programs write, with a checksum, so that damage is never taken for content.

use std::io::Write as _;
use std::path::{Path, PathBuf};

use lanternway_format::{Digest, binary};

use crate::fs;
use crate::{
    config::{self, FileError},
    draft,
};

/// The first line.
pub const MAGIC: &[u8] = b"lanternway checked 1\n";

/// What [`wrap`] adds.
pub const OVERHEAD_BYTES: usize = MAGIC.len() + size_of::<Digest>();

/// A first line, the content, and the content's SHA-256.
pub fn wrap(content: &[u8]) -> Vec<u8> {
    [MAGIC, content, &Digest::of(content).0].concat()
}

/// The content that [`wrap`] was given, or `None` if the bytes are damaged.
pub fn content(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.strip_prefix(MAGIC)?.split_last_chunk()?;
    (Digest::of(content) == Digest(*checksum)).then_some(content)
}

/// Whether this is a bare record, as release 0.1 stored them. No single flipped bit turns the
/// first byte of a checked file into such a record's.
pub fn is_unchecked_record(bytes: &[u8]) -> bool {
    bytes.first() == Some(&binary::VERSION)
}

/// Replaces a file durably, with a checksum.
pub fn write(path: &Path, content: &[u8]) -> Result<(), FileError> {
    // It may have tens of megabytes, so it isn't copied.
    let pieces = [MAGIC, content, &Digest::of(content).0];
    draft::write_atomically_with(path, |file| {
        pieces.iter().try_for_each(|it| file.write_all(it))
    })
}

/// Reads what [`write()`] wrote, or a bare record of release 0.1. A damaged file is [set
/// aside](set_aside), so the error that names it comes once.
pub fn read(path: &Path, max_bytes: u64) -> Result<Vec<u8>, FileError> {
    let bytes = config::read_bytes(path, max_bytes + OVERHEAD_BYTES as u64)?;
    if is_unchecked_record(&bytes) {
        return Ok(bytes);
    }
    match content(&bytes) {
        Some(content) => Ok(content.to_vec()),
        None => {
            let aside = set_aside(path)?;
            let cause = format!("it is damaged, and was set aside as {}", aside.display());
            Err(FileError::new(path, cause))
        }
    }
}

/// Renames a damaged file to [`aside_path`], and returns that. An earlier copy there is replaced,
/// so a failing disk isn't filled with them.
pub fn set_aside(path: &Path) -> Result<PathBuf, FileError> {
    let aside = aside_path(path);
    fs::rename(path, &aside).map_err(|error| {
        FileError::new(
            path,
            format!("it is damaged, and can't be set aside: {error}"),
        )
    })?;
    Ok(aside)
}

/// The file's name with `.damaged` added.
pub fn aside_path(path: &Path) -> PathBuf {
    path.with_added_extension("damaged")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn every_flipped_bit_is_found_and_the_file_set_aside() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let record = binary::seal(&"a record");
        write(&path, &record).unwrap();
        assert_eq!(read(&path, record.len() as u64).unwrap(), record);
        let whole = fs::read(&path).unwrap();
        for bit in 0..whole.len() * 8 {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, &flipped).unwrap();
            assert!(read(&path, 100).unwrap_err().cause.contains("set aside"));
            assert!(!path.exists());
            assert_eq!(
                fs::read(folder.path().join("file.damaged")).unwrap(),
                flipped
            );
        }
    }

    #[test]
    fn a_record_without_a_checksum_is_read() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, binary::seal(&7u8)).unwrap();
        assert_eq!(read(file.path(), 100).unwrap(), [1, 7]);
    }
}
