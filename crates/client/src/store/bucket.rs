//! The file `bucket`. It exists only while a client that is behind has asked a mirror, and got no current list.

use lanternway_files::{checked, fs};
use lanternway_format::binary;

use super::{FileError, MAX_MEMORY_BYTES, Store};
use crate::mirrors::Bucket;

const BUCKET_FILE: &str = "bucket";

impl Store {
    pub fn load_bucket(&self) -> Option<Bucket> {
        let path = Some(self.folder.join(BUCKET_FILE)).filter(|path| fs::is_file(path))?;
        binary::decode(&checked::read(&path, MAX_MEMORY_BYTES).ok()?).ok()
    }

    pub fn save_bucket(&self, bucket: Option<Bucket>) -> Result<(), FileError> {
        let path = self.folder.join(BUCKET_FILE);
        match bucket {
            Some(bucket) => checked::write(&path, &binary::encode(&bucket)),
            None => fs::remove_file(&path).map_err(|error| FileError::new(&path, error)),
        }
    }
}
