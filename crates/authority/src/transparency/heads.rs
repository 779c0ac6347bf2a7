//! The longest checkpoint that was signed under each origin.
//!
//! It is kept with the key, so that it outlasts the data folder. Whatever becomes of that, and even if the whole network
//! begins again, each checkpoint extends all earlier ones of its origin.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use lanternway_files::{checked, config::FileError};
use lanternway_format::{Hash256, Height, Log, Network, PublicKey, binary};
use lanternway_log::{Leaves, Origin};

const FILE: &str = "checkpoint.heads";
/// An origin takes about 100.
const MAX_FILE_BYTES: u64 = 1 << 20;

/// The first key that signed, and the size and the root by that key's origins.
type Stored = (PublicKey, BTreeMap<String, (u64, [u8; 32])>);

pub struct SignedHeads(PathBuf);

impl SignedHeads {
    pub fn in_folder(keys: &Path) -> Self {
        Self(keys.join(FILE))
    }

    /// Stores this log's head, and returns the origin under which `key` may sign it. A shorter log has none.
    pub fn advance(
        &self,
        origin: &Origin,
        log: &Leaves,
        key: PublicKey,
    ) -> Result<Option<Origin>, FileError> {
        let (first_key, mut stored) = self.read()?.unwrap_or((key, BTreeMap::new()));
        let head = log.head();
        match stored.insert(origin.to_string(), (head.size, head.root.0)) {
            Some((size, _)) if size > head.size => return Ok(None),
            Some((size, root))
                if !log.extends(Log {
                    size,
                    root: Hash256(root),
                }) =>
            {
                let cause = "the log no longer has the leaves of a checkpoint that it signed, so the network has had two chains. It signs no checkpoint until the other chain's periods are voided";
                return Err(FileError::new(&self.0, cause));
            }
            Some((size, _)) if size == head.size => {}
            _ => checked::write(&self.0, &binary::seal(&(first_key, stored)))?,
        }
        Ok(Some(match key == first_key {
            true => origin.clone(),
            false => origin.for_later_key(&key),
        }))
    }

    /// The last head that this authority signed of each log, by its first height, since the last voiding.
    pub fn all(&self, network: &Network, identity: &PublicKey) -> BTreeMap<Height, Log> {
        // `advance` reports a file that can't be read.
        let stored = self.read().ok().flatten().into_iter().flat_map(|it| it.1);
        let heads = stored.filter_map(|(origin, (size, root))| {
            let (first, root) = (origin.rsplit('/').nth(1)?.parse().ok()?, Hash256(root));
            (origin == Origin::new(network, identity, first).to_string())
                .then_some((first, Log { size, root }))
        });
        heads.collect()
    }

    fn read(&self) -> Result<Option<Stored>, FileError> {
        if !(self.0.try_exists()).map_err(|error| FileError::new(&self.0, error))? {
            return Ok(None);
        }
        let bytes = checked::read(&self.0, MAX_FILE_BYTES)?;
        binary::open(&bytes)
            .map(Some)
            .map_err(|error| FileError::new(&self.0, error))
    }
}
