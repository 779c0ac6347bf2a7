//! The file `guard-turns`. It exists only from a client's first [errand](crate::Errand) until it has a usable list.

use lanternway_files::config::FileError;

use super::{Store, remove};
use crate::roster::Roster;

const TURNS_FILE: &str = "guard-turns";

impl Store {
    pub fn load_roster(&self) -> Result<Roster, FileError> {
        Ok(self.load_record(TURNS_FILE)?.unwrap_or_default())
    }

    pub fn save_roster(&self, roster: &Roster) -> Result<(), FileError> {
        match *roster == Roster::default() {
            true => remove(&self.folder.join(TURNS_FILE)),
            false => self.draft_record(TURNS_FILE, roster)?.commit().map(drop),
        }
    }
}
