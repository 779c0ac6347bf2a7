//! The file `bucket`. It exists only while a client that is behind has asked a mirror, and got no current list.

use lanternway_files::config::FileError;

use super::{Store, remove};
use crate::known_mirrors::Bucket;

const BUCKET_FILE: &str = "bucket";

impl Store {
    pub fn load_bucket(&self) -> Option<Bucket> {
        self.load_record(BUCKET_FILE).ok()??
    }

    pub fn save_bucket(&self, bucket: Option<Bucket>) -> Result<(), FileError> {
        match bucket {
            Some(_) => self.draft_record(BUCKET_FILE, &bucket)?.commit().map(drop),
            None => remove(&self.folder.join(BUCKET_FILE)),
        }
    }
}
