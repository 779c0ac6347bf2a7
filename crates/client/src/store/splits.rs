//! The files of lists that are kept as [evidence](crate::split). Each is a document's text, as it was signed.

use std::path::PathBuf;

use lanternway_files::config::{self, FileError};
use lanternway_files::{Draft, fs};
use lanternway_format::{MAX_DOCUMENT_BYTES, Period, Trust, UnverifiedLean};

use super::{Store, remove};
use crate::{
    Split,
    kept_splits::{MAX_SPLITS, Splits},
};

const PREFIX: &str = "split-";
const UNCONFIRMED_SUFFIX: &str = ".unconfirmed";

impl Store {
    /// A file that doesn't verify is left where it is. Its period may only have been voided since.
    pub fn load_splits(&self, trust: &Trust) -> Splits {
        let mut splits = Splits::default();
        for (is_confirmed, period) in self.stored_splits() {
            let path = self.split_path(period, is_confirmed);
            if let Ok(text) = config::read_bytes(&path, MAX_DOCUMENT_BYTES as u64)
                && let Ok(document) = UnverifiedLean::parse_held(&text)
                && let Ok(document) = trust.verify(document)
            {
                splits.keep(document, is_confirmed);
            }
        }
        splits
    }

    /// Writes those that are missing. The limit is on the folder, which other clients may share.
    pub fn save_splits(&self, splits: &[Split]) -> Result<(), FileError> {
        for split in splits {
            let path = self.split_path(split.document.period(), split.is_confirmed);
            if fs::is_file(&path) {
                continue;
            }
            self.make_folder()?;
            Draft::cancel_others(&path, &[]);
            config::write_atomically_with(&path, |file| split.document.write_text(file))?;
            for (is_confirmed, period) in self.stored_splits().into_iter().rev().skip(MAX_SPLITS) {
                remove(&self.split_path(period, is_confirmed))?;
            }
        }
        Ok(())
    }

    pub fn split_path(&self, period: Period, is_confirmed: bool) -> PathBuf {
        let suffix = if is_confirmed { "" } else { UNCONFIRMED_SUFFIX };
        self.folder.join(format!("{PREFIX}{period}{suffix}"))
    }

    /// Whether each is confirmed, and its period. The least worth keeping comes first.
    fn stored_splits(&self) -> Vec<(bool, Period)> {
        let parse = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let rest = name.strip_prefix(PREFIX)?;
            let number = rest.strip_suffix(UNCONFIRMED_SUFFIX);
            Some((
                number.is_none(),
                Period(number.unwrap_or(rest).parse().ok()?),
            ))
        };
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let mut stored = Vec::from_iter(entries.filter_map(parse));
        stored.sort_unstable();
        stored
    }
}
