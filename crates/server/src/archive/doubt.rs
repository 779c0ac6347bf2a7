//! Which of the newest document's hand-overs are sure.
//!
//! A cache keeps even a document that it [doubts](Trust::doubts), since it may be the last to hold the true
//! list. But it must not hold that document's new hand-overs against later ones. Once the keys have expired,
//! nothing in the document shows whether it came before they did, so a file beside it says so.

use std::path::{Path, PathBuf};

use lanternway_files::checked;
use lanternway_format::{Epoch, Period, Trust};

use super::Archive;

const FILE: &str = "doubt";
const MAX_BYTES: u64 = 1024;

/// Until a document after this period is held, only the hand-overs up to this epoch are sure.
#[derive(Clone, Copy)]
pub(super) struct Doubt(Period, Epoch);

impl Doubt {
    pub(super) fn read(folder: &Path) -> Option<Self> {
        let text = String::from_utf8(checked::read(&path(folder), MAX_BYTES).ok()?).ok()?;
        let (period, epoch) = text.split_once(' ')?;
        let (period, epoch) = (period.parse().ok()?, epoch.parse().ok()?);
        Some(Self(Period(period), Epoch(epoch)))
    }
}

impl Archive {
    /// Comes before the doubted document of this period is inserted. Blocks until it is durable.
    pub(crate) fn note_doubt(&self, period: Period, sure: Epoch) {
        self.shared.index().doubt = Some(Doubt(period, sure));
        let text = format!("{period} {sure}");
        if let Err(error) = checked::write(&path(&self.shared.disk.folder), text.as_bytes()) {
            tracing::error!("can't note that a document is doubted: {error}");
        }
    }

    /// What to hold against later documents, if the newest was doubted when it came.
    pub(crate) fn trust_before_doubt(&self) -> Option<Trust> {
        let Doubt(last, sure) = self.shared.index().doubt?;
        let newest = self.newest().filter(|it| it.period() <= last)?;
        let handovers = newest.body().handovers.get(..sure.index())?;
        self.trust().extended_as_recorded(handovers).ok()
    }
}

fn path(folder: &Path) -> PathBuf {
    folder.join(FILE)
}
