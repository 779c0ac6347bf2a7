//! The file `whole-base`. It exists once a client of whole lists has found a map in its folder.
//!
//! A client of maps gives up earlier lists of both forms, and a list that stayed under its own name could come back into
//! use. So the other kind keeps the base of its next delta here, where it is never taken for more.

use lanternway_files::config::FileError;
use lanternway_files::{Draft, fs};
use lanternway_format::{LeanDocument, Trust};

use super::{Store, chain, remove};

const FILE: &str = "whole-base";

impl Store {
    pub fn has_whole_base(&self) -> bool {
        fs::is_file(&self.folder.join(FILE))
    }

    /// A damaged one only costs a download.
    pub fn load_whole_base(&self, trust: &Trust) -> Option<LeanDocument> {
        let document = chain::read(&[self.folder.join(FILE)], None).ok()?;
        trust.verify(document).ok()
    }

    pub fn save_whole_base(&self, document: Option<&LeanDocument>) -> Result<(), FileError> {
        let path = self.folder.join(FILE);
        let Some(document) = document else {
            return remove(&path);
        };
        Draft::cancel_others(&path, &[]);
        let draft = Draft::write_with(&path, |file| chain::write_whole(document, file))?;
        draft.commit().map(drop)
    }
}
