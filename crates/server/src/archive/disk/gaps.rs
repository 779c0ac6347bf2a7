//! The last document before each long gap, once it has left the history.
//!
//! Clocks that jump ahead leave such a gap. If operators void all that follows it, the list goes on from that document,
//! however many have come since.

use std::{fs, path::PathBuf};

use lanternway_codec::encode;
use lanternway_files::{clear_away, config::FileError};
use lanternway_format::{Network, Period};

use super::{ArchiveError, Disk, name_of, parent_period};
use crate::archive::COMMON_LAG;

/// Such a file is named `PERIOD.before-NEXT`, where `NEXT` is the period that ended the gap.
const INFIX: &str = ".before-";

/// Clocks that are only this far ahead are soon caught up with, and no week of documents is voided for them.
const SHORT_GAP_PERIODS: u64 = COMMON_LAG as u64;

/// The longest gaps are kept, so that later outages don't push out a jump of the clocks.
const MAX_GAPS: usize = 4;

struct Gap {
    last: Period,
    next: Period,
    path: PathBuf,
}

impl Disk {
    /// Keeps a document that is about to expire, if a long gap lies between it and the next.
    pub(in crate::archive) fn keep_before_gap(&self, last: Period, next: Period) {
        if next.0 - last.0 <= SHORT_GAP_PERIODS {
            return;
        }
        let path = self.folder.join(format!("{last}{INFIX}{next}"));
        let written = (self.read(last))
            .and_then(|it| self.write_file(&path, parent_period(&it), None, &encode(None, &it)));
        if let Err(error) = written {
            tracing::warn!("can't keep the last document before a gap: {error}");
        }
        let mut gaps = self.gaps();
        gaps.sort_by_key(|it| (it.next.0.saturating_sub(it.last.0), it.last));
        (gaps.iter().rev().skip(MAX_GAPS)).for_each(|it| clear_away(&it.path));
    }

    /// If void periods have left no document, puts back the one that they followed. Returns its period and its parent's.
    ///
    /// Any other whose gap they ended is removed, or a later voiding could take the list back too far.
    pub(super) fn go_back_before_gap(
        &self,
        network: &Network,
        is_empty: bool,
    ) -> Result<Option<(Period, Period)>, ArchiveError> {
        let mut gaps = self.gaps();
        gaps.retain(|it| network.is_void(it.next));
        gaps.sort_by_key(|it| (!network.is_void(it.last), it.last));
        let base = gaps.pop_if(|it| is_empty && !network.is_void(it.last));
        gaps.iter().for_each(|it| clear_away(&it.path));
        let Some(Gap { last, path, .. }) = base else {
            return Ok(None);
        };
        let header = self
            .read_header(&path)
            .inspect_err(|it| tracing::warn!("{it}"));
        let Ok(header) = header else { return Ok(None) };
        fs::rename(&path, self.path(last)).map_err(|error| FileError::new(&path, error))?;
        tracing::info!("all later documents are void, so it goes back to period {last}");
        Ok(Some((last, header.parent)))
    }

    fn gaps(&self) -> Vec<Gap> {
        let read = |path: PathBuf| {
            let (last, next) = name_of(&path).split_once(INFIX)?;
            let (last, next) = (Period(last.parse().ok()?), Period(next.parse().ok()?));
            Some(Gap { last, next, path })
        };
        self.paths().filter_map(read).collect()
    }
}
