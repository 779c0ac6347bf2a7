//! The leaves on disk. `log/FIRST/N` has the `N`th 256 of the log that begins at height `FIRST`, so a period rewrites
//! one small file.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use lanternway_files::{checked, config, config::FileError};
use lanternway_format::{DocumentId, Height, Log, binary};
use lanternway_log::{Bundle, Leaves};

const FILE_LEAVES: usize = Bundle::LEAVES as usize;

/// The logs in a data folder.
pub struct Folder {
    path: PathBuf,
    stored: BTreeMap<Height, Arc<Leaves>>,
}

impl Folder {
    /// Reads each log up to its first missing or damaged file.
    pub fn open(data_dir: &Path) -> Self {
        let path = data_dir.join("log");
        let folders = fs::read_dir(&path).into_iter().flatten().flatten();
        let stored = folders.filter_map(|folder| {
            let first = folder.file_name().to_str()?.parse().ok()?;
            Some((first, Leaves::new(first, read(&folder.path())).into()))
        });
        let stored = stored.collect();
        Self { path, stored }
    }

    pub(super) fn stored(&self) -> &BTreeMap<Height, Arc<Leaves>> {
        &self.stored
    }

    /// Writes a log, unless the stored one begins with it. Stored leaves that it contradicts are set aside: without a
    /// voiding, they show that there were two chains.
    pub fn save(&mut self, log: &Arc<Leaves>) -> Result<(), FileError> {
        let (old, new) = (
            self.stored.get(&log.first()).map_or(&[][..], |it| it.ids()),
            log.ids(),
        );
        let shared = old
            .iter()
            .zip(new)
            .take_while(|(old, new)| old == new)
            .count();
        if shared == new.len() {
            return Ok(());
        }
        let folder = self.path.join(log.first().to_string());
        // The data folder itself is never made anew here, or its loss would go unnoticed.
        for each in [&self.path, &folder].into_iter().filter(|it| !it.exists()) {
            fs::create_dir(each).map_err(|error| FileError::new(each, error))?;
            crate::store::sync_folder(each)?;
        }
        if let Some(last) = old[shared..].last() {
            let aside = folder.join(format!("replaced-{}-{:.16}", last.period, last.digest));
            let text = String::from_iter(old[shared..].iter().copied().map(Log::leaf));
            config::write_atomically(&aside, text.as_bytes())?;
            tracing::warn!("the log no longer has the leaves in {}", aside.display());
        }
        // The last is never full, even if it must be empty, so that nothing left over is read after it.
        for index in shared / FILE_LEAVES..=new.len() / FILE_LEAVES {
            let ids = new.chunks(FILE_LEAVES).nth(index).unwrap_or_default();
            checked::write(&folder.join(index.to_string()), &binary::seal(&ids))?;
        }
        self.stored.insert(log.first(), log.clone());
        Ok(())
    }
}

fn read(folder: &Path) -> Vec<DocumentId> {
    let mut all = Vec::new();
    let paths = (0..).map(|index: u64| folder.join(index.to_string()));
    for path in paths.take_while(|path| path.exists()) {
        let open =
            |bytes: Vec<u8>| binary::open(&bytes).map_err(|error| FileError::new(&path, error));
        let ids = checked::read(&path, Bundle::MAX_BYTES as u64).and_then(open);
        let ids: Vec<DocumentId> = ids
            .inspect_err(|error| tracing::warn!("{error}"))
            .unwrap_or_default();
        all.extend(&ids);
        if ids.len() != FILE_LEAVES {
            break;
        }
    }
    all
}
