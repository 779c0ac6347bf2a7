//! Tells that a file has changed without reading it.

use std::{fs, os::unix::fs::MetadataExt as _, path::Path};

/// The inode, length and time of change of a file when it was last read well.
#[derive(Default)]
pub struct LastRead(Option<(u64, u64, i64, i64)>);

impl LastRead {
    /// Calls `read` unless the file is as it was. A read that failed is always repeated, since the
    /// fault may have been the machine's.
    pub fn if_changed<T, E>(
        &mut self,
        path: &Path,
        read: impl FnOnce(&Path) -> Result<T, E>,
    ) -> Option<Result<T, E>> {
        let file = fs::metadata(path).ok();
        let version = file.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
        if version.is_some() && version == self.0 {
            return None;
        }
        let outcome = read(path);
        self.0 = version.filter(|_| outcome.is_ok());
        Some(outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unchanged_file_is_read_again_only_after_a_failure() {
        let (file, mut last) = (tempfile::NamedTempFile::new().unwrap(), LastRead::default());
        let mut poll = |outcome: Result<(), ()>| last.if_changed(file.path(), |_| outcome);
        assert_eq!(poll(Err(())), Some(Err(())));
        assert_eq!(poll(Ok(())), Some(Ok(())));
        assert_eq!(poll(Ok(())), None);
    }
}
