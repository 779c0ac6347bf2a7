//! The file of uptime history, which no peer can replace.

use std::path::{Path, PathBuf};

use lanternway_files::{checked, config::FileError};
use lanternway_judge::History;
use tracing::warn;

pub struct HistoryFile {
    path: PathBuf,
    /// Whether it may hold what the authority hasn't read.
    is_unread: bool,
}

impl HistoryFile {
    pub fn new(data_dir: &Path) -> Self {
        Self {
            path: data_dir.join("uptime"),
            is_unread: true,
        }
    }

    /// The stored history, once. A read that fails is tried again at each call until the first save.
    pub fn read(&mut self) -> Result<Option<History>, FileError> {
        if !self.is_unread
            || self
                .path
                .symlink_metadata()
                .is_err_and(|it| it.kind() == std::io::ErrorKind::NotFound)
        {
            self.is_unread = false;
            return Ok(None);
        }
        let history = History::load(&self.path)?;
        self.is_unread = false;
        Ok(Some(history))
    }

    pub fn save(&mut self, history: &History) -> Result<(), FileError> {
        if self.is_unread {
            let aside = checked::set_aside(&self.path)?;
            warn!(
                "{} couldn't be read, and is kept as {}",
                self.path.display(),
                aside.display()
            );
            self.is_unread = false;
        }
        history.save(&self.path)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Not even root can read a link to itself.
    fn unreadable(folder: &Path) -> HistoryFile {
        let mut file = HistoryFile::new(folder);
        std::os::unix::fs::symlink(&file.path, &file.path).unwrap();
        assert!(file.read().is_err());
        file
    }

    #[test]
    fn a_read_that_failed_is_tried_again() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = unreadable(folder.path());
        fs::remove_file(&file.path).unwrap();
        History::default().save(&file.path).unwrap();
        assert!(file.read().unwrap().is_some());
        assert!(file.read().unwrap().is_none());
    }

    #[test]
    fn a_file_that_was_never_read_is_not_written_over() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = unreadable(folder.path());
        file.save(&History::default()).unwrap();
        assert!(checked::aside_path(&file.path).is_symlink());
        assert!(History::load(&file.path).is_ok());
    }
}
