//! What makes a folder an archive's: its format's version, its network, and its one writer.

use std::fs::{self, File, TryLockError};
use std::path::Path;

use lanternway_files::config::{self, FileError};
use lanternway_files::{Draft, take_over};
use lanternway_format::{Digest, Network};
use serde::Deserialize;

pub const MARKER: &str = "archive.toml";
pub const SHELVES: &str = "lists";
const LOCK: &str = "lock";
const FORMAT: u32 = 1;

#[derive(Deserialize)]
struct Marker {
    format: u32,
    /// A later format may lack it, and must still be refused by its number.
    network: Option<Digest>,
}

/// Refuses a folder of another format or network.
pub fn check(folder: &Path, network: &Network) -> Result<(), FileError> {
    let path = folder.join(MARKER);
    let marker: Marker = config::read_toml(&path).map_err(|error| {
        let advice = "if it is damaged, remove it, and `lanternway archive` writes it again";
        FileError::new(&path, format!("{}; {advice}", error.cause))
    })?;
    let cause = match marker.format {
        FORMAT if marker.network == Some(network.id()) => return Ok(()),
        FORMAT => "this archive is of another network than the network file describes".into(),
        other => format!("this archive has format {other}, and this release reads format {FORMAT}"),
    };
    Err(FileError::new(&path, cause))
}

/// Makes the folder if need be. It is the caller's to write until the file is dropped.
pub fn claim(folder: &Path, network: &Network) -> Result<File, FileError> {
    lanternway_files::check_not_an_authoritys(folder)?;
    let failed = |error| FileError::new(folder, error);
    lanternway_files::create_dir(&folder.join(SHELVES)).map_err(failed)?;
    let lock = File::create(folder.join(LOCK)).map_err(failed)?;
    let is_taken = |error: &TryLockError| matches!(error, TryLockError::WouldBlock);
    take_over(|| lock.try_lock(), is_taken).map_err(|error| match error {
        TryLockError::WouldBlock => FileError::new(folder, "another archive is using it"),
        TryLockError::Error(error) => failed(error),
    })?;
    let marker = folder.join(MARKER);
    if !marker.try_exists().map_err(failed)? {
        let text = format!("format = {FORMAT}\nnetwork = \"{}\"\n", network.id());
        config::write_atomically(&marker, text.as_bytes())?;
    }
    check(folder, network)?;
    for shelf in fs::read_dir(folder.join(SHELVES)).map_err(failed)? {
        Draft::remove_all(&shelf.map_err(failed)?.path());
    }
    Ok(lock)
}
