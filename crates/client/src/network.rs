//! The network file, as a program that embeds the client loads it.

use std::ops::Deref;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use lanternway_files::config::{self, FileError};
use lanternway_format as format;

/// A checked network file: all that a client starts with.
#[derive(Clone, Debug)]
pub struct Network(Arc<format::Network>);

impl Network {
    /// Reads and checks a network file.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Ok(Self(Arc::new(lanternway_files::read_network(path)?)))
    }
}

/// From the file's text, for an app that carries it inside.
impl FromStr for Network {
    type Err = FileError;

    fn from_str(text: &str) -> Result<Self, FileError> {
        let error = |cause| FileError::new("the network file".as_ref(), cause);
        let network = format::Network::new(config::parse_toml(text).map_err(error)?);
        Ok(Self(Arc::new(
            network.map_err(|cause| error(cause.to_string()))?,
        )))
    }
}

impl Deref for Network {
    type Target = format::Network;

    fn deref(&self) -> &format::Network {
        &self.0
    }
}

impl From<Network> for Arc<format::Network> {
    fn from(network: Network) -> Self {
        network.0
    }
}
