//! A cache's configuration file.

use std::path::{Path, PathBuf};

use lanternway_client::Endpoint;
use lanternway_format::Nickname;
use lanternway_format::config::{self, FileError};
use serde::{Deserialize, Serialize};

/// What `lanternway cache --config` reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The folder for the cache's identity key, which is made if it is missing.
    pub keys: PathBuf,
    /// The folder for documents. It may be deleted while the cache is stopped.
    pub data_dir: PathBuf,
    /// Where to listen.
    pub listen: Endpoint,
    /// Where clients reach it, if that isn't `listen`.
    pub address: Option<Endpoint>,
    /// Its name in the list.
    pub nickname: Option<Nickname>,
    /// The uplink that it may fill, in kB/s.
    pub capacity: Option<u32>,
}

impl Config {
    /// Reads a configuration file, whose paths are relative to its own folder.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = config::read_toml(path)?;
        if config.capacity == Some(0) {
            return Err(FileError::new(
                path,
                "key `capacity`: it must be at least 1 kB/s",
            ));
        }
        let folder = path.parent().unwrap_or(Path::new(""));
        for relative in [&mut config.network, &mut config.keys, &mut config.data_dir] {
            *relative = folder.join(&*relative);
        }
        Ok(config)
    }
}
