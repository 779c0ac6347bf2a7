//! The file by which an operator tells a lost authority to go on without the peers that it waits for.

use std::path::{Path, PathBuf};

/// Where an authority with this key folder looks for it. The file is empty, and the authority removes it.
pub fn path(keys: &Path) -> PathBuf {
    keys.join("go-on-without-peers")
}
