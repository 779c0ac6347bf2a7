//! A file in the key folder which shows that release 0.3 has started since this release last did.
//!
//! That release keeps up neither the marker nor `last-run`, so both still fit a backup from before it ran. But it
//! starts by giving a checksum to each pledge that has none, in a new file, and it ignores one whose name it doesn't
//! know. So this is such a pledge, and it names its own file. Like the marker, it only adds to what shows a loss.

use std::{
    fs,
    io::Write as _,
    path::{Path, PathBuf},
};

use lanternway_files::{
    config::{self, FileError},
    pledges::{TRIPWIRE_FILE, whole_copy},
};
use lanternway_format::{Digest, Timestamp, binary};

use super::file_id::FileId;

const MAX_BYTES: u64 = 512;

pub struct Tripwire(PathBuf);

#[derive(PartialEq)]
pub enum State {
    Set,
    /// An earlier release has rewritten it.
    Tripped,
    /// It has moved, or a backup of it was put over one that may have been tripped.
    Copied,
}

impl Tripwire {
    pub fn new(folder: &Path) -> Self {
        Self(folder.join(TRIPWIRE_FILE))
    }

    /// Sets it anew, unless it is as this run left it. The data folder must name the run already.
    pub fn set(&self, run: Timestamp) -> Result<(), FileError> {
        if self.read() == Some((run, State::Set)) {
            return Ok(());
        }
        config::write_atomically_with(&self.0, |file| {
            let content = (FileId::of(&file.metadata()?), run);
            // This is no checksum that release 0.3 knows.
            file.write_all(&binary::seal(&(&content, Digest::of_value(&content))))
        })
    }

    /// The run that set it, and what has become of it since. `None` if it is missing or damaged.
    pub fn read(&self) -> Option<(Timestamp, State)> {
        let file = config::read_bytes(&self.0, MAX_BYTES).ok()?;
        let rewritten = whole_copy(&file);
        let (content, checksum) = binary::open(rewritten.unwrap_or(&file)).ok()?;
        let (named, run): (FileId, _) =
            Some(content).filter(|it| Digest::of_value(it) == checksum)?;
        let state = match rewritten {
            Some(_) => State::Tripped,
            None if named.may_be_same(&FileId::of(&fs::metadata(&self.0).ok()?)) => State::Set,
            None => State::Copied,
        };
        Some((run, state))
    }
}
