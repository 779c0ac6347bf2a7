//! The small files that exist only while they have something to say.

use lanternway_files::config::FileError;
use lanternway_format::Period;
use serde::Serialize;

use super::{Store, remove};
use crate::{known_mirrors::Bucket, precedence::Precedence, roster::Roster};

/// While a client that is behind has asked a mirror, and got no current list.
const BUCKET_FILE: &str = "bucket";
/// Beside that.
const BUCKET_HISTORY_FILE: &str = "bucket-history";
/// While the folder has a list that was seen to have expired.
const EXPIRY_FILE: &str = "expired";
/// Once a proxy has asked for an [errand](crate::Errand).
const ROUTED_FILE: &str = "routed";
/// After a download that was cut short, and once one of the network's several mirrors has been asked.
const SOURCES_FILE: &str = "sources";
/// From a client's first [errand](crate::Errand) until it has a usable list.
const TURNS_FILE: &str = "guard-turns";

impl Store {
    pub fn load_bucket(&self) -> Option<Bucket> {
        let mut bucket: Bucket = self.load_record::<Option<_>>(BUCKET_FILE).ok()???;
        if let Ok(Some(Some((base, history)))) = self.load_record(BUCKET_HISTORY_FILE)
            && bucket.base == base
        {
            bucket.history = history;
        }
        Some(bucket)
    }

    pub fn save_bucket(&self, bucket: Option<Bucket>) -> Result<(), FileError> {
        self.save_note(BUCKET_FILE, &bucket)?;
        self.save_note(BUCKET_HISTORY_FILE, &bucket.map(|it| (it.base, it.history)))
    }

    pub fn load_expiry(&self) -> Option<Period> {
        self.load_record(EXPIRY_FILE).ok()??
    }

    pub fn save_expiry(&self, period: Option<Period>) -> Result<(), FileError> {
        self.save_note(EXPIRY_FILE, &period)
    }

    pub fn load_precedence(&self) -> Precedence {
        (self.load_record(SOURCES_FILE).ok().flatten()).unwrap_or_default()
    }

    pub fn save_precedence(&self, precedence: &Precedence) -> Result<(), FileError> {
        self.save_note(SOURCES_FILE, precedence)
    }

    pub fn load_routed(&self) -> bool {
        matches!(self.load_record(ROUTED_FILE), Ok(Some(true)))
    }

    pub fn save_routed(&self) -> Result<(), FileError> {
        self.save_note(ROUTED_FILE, &true)
    }

    pub fn load_roster(&self) -> Result<Roster, FileError> {
        Ok(self.load_record(TURNS_FILE)?.unwrap_or_default())
    }

    pub fn save_roster(&self, roster: &Roster) -> Result<(), FileError> {
        self.save_note(TURNS_FILE, roster)
    }

    fn save_note<T>(&self, name: &str, note: &T) -> Result<(), FileError>
    where
        T: Default + PartialEq + Serialize,
    {
        match *note == T::default() {
            true => remove(&self.folder.join(name)),
            false => self.draft_record(name, note)?.commit().map(drop),
        }
    }
}
