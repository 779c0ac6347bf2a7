//! The file of a merge order, be it a draft, one operator's approval, or installed.

use std::path::{Path, PathBuf};

use lanternway_format::{Digest, MergeOrder, Network};
use serde::{Deserialize, Serialize};

use crate::{
    config::{self, FileError},
    draft,
};

const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderFile {
    format: u32,
    network: Digest,
    order: MergeOrder,
}

/// Where an authority with this key folder looks for an order.
pub fn installed_path(keys: &Path) -> PathBuf {
    keys.join("merge-order.toml")
}

/// Writes an order, in place of any file at `path`.
pub fn write(path: &Path, network: &Network, order: &MergeOrder) -> Result<(), FileError> {
    let file = OrderFile {
        format: FORMAT,
        network: network.id(),
        order: order.clone(),
    };
    let text = toml::to_string(&file).map_err(|error| FileError::new(path, error))?;
    draft::write_atomically(path, text.as_bytes())
}

/// Reads what [`write()`] wrote. Its approvals are not checked.
pub fn read(path: &Path, network: &Network) -> Result<MergeOrder, FileError> {
    let file: OrderFile = config::read_toml(path)?;
    crate::keyring::check_format(path, file.format, FORMAT)?;
    if file.network != network.id() {
        return Err(FileError::new(path, "is a merge order of another network"));
    }
    Ok(file.order)
}
