//! The ledger's two files. The data folder may be deleted, and the key folder may be read-only.

use std::path::{Path, PathBuf};

use lanternway_files::config::FileError;
use lanternway_files::{Draft, checked};
use lanternway_format::binary;

use super::ledger::Ledger;
use crate::Config;

const NAME: &str = "traffic";
const MAX_BYTES: u64 = 4096;

pub(super) struct Store([PathBuf; 2]);

impl Store {
    pub fn new(config: &Config) -> Self {
        Self([&config.keys, &config.data_dir].map(|folder| folder.join(NAME)))
    }

    /// The later of the two.
    pub fn read(&self) -> Option<Ledger> {
        self.0.iter().for_each(|it| Draft::cancel_others(it, &[]));
        let each = self.0.iter().filter(|it| it.exists()).map(|it| read(it));
        let sound = each.filter_map(|it| it.inspect_err(|error| tracing::error!("{error}")).ok());
        sound.max_by_key(|ledger| ledger.age)
    }

    /// Fails only if neither takes it.
    pub fn write(&self, ledger: &Ledger) -> Result<(), FileError> {
        let [one, other] = (self.0.each_ref()).map(|it| checked::write(it, &binary::seal(ledger)));
        one.or(other)
    }
}

fn read(path: &Path) -> Result<Ledger, FileError> {
    binary::open(&checked::read(path, MAX_BYTES)?).map_err(|error| FileError::new(path, error))
}
