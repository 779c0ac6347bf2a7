//! Which of the newest document's hand-overs are sure.
//!
//! A cache keeps even a document that it [doubts](Trust::doubts), since it may be the last to hold the true
//! list. But it must not hold that document's new hand-overs against later ones. Once the keys have expired,
//! nothing in the document shows whether it came before they did, so a file beside it says so.

use std::path::{Path, PathBuf};

use lanternway_files::{checked, config};
use lanternway_format::{Epoch, Period, Trust};

use super::{Archive, ArchiveError};

const FILE: &str = "doubt";
const MAX_BYTES: u64 = 1024;

/// Until a document after this period is held, only the hand-overs up to this epoch are sure.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Doubt(pub Period, pub Epoch);

impl Doubt {
    pub(super) fn read(path: &Path) -> Option<Self> {
        // A damaged note isn't set aside, or the next start would find none.
        let bytes = config::read_bytes(path, MAX_BYTES).ok()?;
        let text = str::from_utf8(checked::content(&bytes)?).ok()?;
        let (period, epoch) = text.split_once(' ')?;
        let (period, epoch) = (period.parse().ok()?, epoch.parse().ok()?);
        Some(Self(Period(period), Epoch(epoch)))
    }
}

impl Archive {
    /// Comes before the doubted document of this period is inserted.
    pub(crate) fn note_doubt(&self, period: Period, sure: Epoch) {
        self.shared.index().doubt = Some(Doubt(period, sure));
    }

    /// No document may be written unless this succeeds. Blocks until the note is durable.
    pub(super) fn write_doubt(&self) -> Result<(), ArchiveError> {
        let index = self.shared.index();
        let unwritten = index.doubt.filter(|it| Some(*it) != index.written_doubt);
        drop(index);
        if let Some(Doubt(period, sure)) = unwritten {
            let text = format!("{period} {sure}");
            checked::write(&path(&self.shared.disk.folder), text.as_bytes())?;
            self.shared.index().written_doubt = unwritten;
        }
        Ok(())
    }

    /// What to hold against later documents, if the newest was doubted when it came.
    pub(crate) fn trust_before_doubt(&self) -> Option<Trust> {
        let Doubt(last, sure) = self.shared.index().doubt?;
        let newest = self.newest().filter(|it| it.period() <= last)?;
        let handovers = newest.body().handovers.get(..sure.index())?;
        self.trust().extended_as_recorded(handovers).ok()
    }
}

pub(super) fn path(folder: &Path) -> PathBuf {
    folder.join(FILE)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Duration;

    use lanternway_format::testing::TestNetwork;
    use lanternway_net::Clock;

    use super::*;

    #[test]
    fn no_document_is_stored_without_its_note_and_a_damaged_note_is_a_doubt() {
        let test = TestNetwork::new(Clock::system().now(), Duration::from_secs(3600));
        let folder = tempfile::tempdir().unwrap();
        let open = || Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
        let first = test.sign(test.body(Period(1), None, Vec::new()));
        let (archive, note) = (open(), path(folder.path()));
        fs::create_dir(&note).unwrap();
        archive.note_doubt(Period(1), Epoch(0));
        assert!(archive.insert(first.clone()).is_err());
        assert_eq!(open().periods(), []);
        fs::remove_dir(&note).unwrap();
        archive.insert(first.clone()).unwrap();
        assert!(open().trust_before_doubt().is_some());

        fs::write(&note, "damaged").unwrap();
        for _start in 0..2 {
            assert!(open().trust_before_doubt().is_some());
        }
        let second = test.sign(test.body(Period(2), Some(&first), Vec::new()));
        open().insert(second).unwrap();
        assert!(open().trust_before_doubt().is_none());
    }
}
