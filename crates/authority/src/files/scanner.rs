//! Follows the file that a bandwidth scanner writes.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use lanternway_files::config::FileError;
use lanternway_format::Timestamp;
use lanternway_judge::BandwidthFile;
use tracing::warn;

use super::errand::{Reader, UNENDED};

const UNMEASURED: &str =
    "this authority takes relays at their own word, unless scanners gave them their weight";

/// The last good measurements. They outlast a file that is missing, unreadable or refused, so that
/// replacing it in two steps moves no weight.
#[derive(Default)]
pub struct Scanner {
    path: PathBuf,
    reader: Reader<BandwidthFile>,
    refusal: Option<String>,
    /// The last content that could be read.
    file: Option<Arc<BandwidthFile>>,
}

impl Scanner {
    /// Reads the file if it has changed, and says what is wrong now.
    pub fn poll(&mut self, path: Option<&Path>, now: Timestamp) -> Result<(), FileError> {
        let Some(path) = path else {
            *self = Self::default();
            return Ok(());
        };
        if self.path != path {
            // A read of the last one may never end.
            (self.path, self.reader) = (path.into(), Reader::default());
        }
        if let Some(loaded) = self.reader.read(path, BandwidthFile::load) {
            self.refusal = loaded
                .map(|file| self.take_up(path, file))
                .err()
                .map(|error| error.cause);
        }
        let is_stale = self.file.as_ref().is_some_and(|file| !file.is_fresh(now));
        let faults = [
            (self.reader.is_running(), UNENDED),
            (
                is_stale,
                "its last good content is dated more than three days from now",
            ),
            (
                self.file.as_ref().is_some_and(|file| file.is_empty()),
                "it measures no relay",
            ),
            (self.measurements().is_none() || is_stale, UNMEASURED),
        ];
        let faults = faults.into_iter().filter(|(holds, _)| *holds);
        let refusal = self.refusal.as_deref().into_iter();
        let causes: Vec<_> = refusal.chain(faults.map(|(_, cause)| cause)).collect();
        if causes.is_empty() {
            Ok(())
        } else {
            Err(FileError::new(path, causes.join("; ")))
        }
    }

    /// Taken at its word, an empty file would cut every relay to the weight of an unmeasured one.
    pub fn measurements(&self) -> Option<Arc<BandwidthFile>> {
        self.file.clone().filter(|file| !file.is_empty())
    }

    fn take_up(&mut self, path: &Path, file: BandwidthFile) {
        let path = path.display();
        if let Some((first, count)) = file.skipped() {
            warn!("{path}: {first} (lines skipped: {count})");
        }
        self.file = Some(Arc::new(file));
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, thread};

    use lanternway_format::PublicKey;

    use super::*;

    const RELAY: PublicKey = PublicKey([1; 32]);
    const NOW: Timestamp = Timestamp(1_800_000_000_000);

    fn measured(path: &Path) -> Scanner {
        fs::write(
            path,
            format!("1800000000\nbw=7 master_key_ed25519={RELAY}\n"),
        )
        .unwrap();
        let mut scanner = Scanner::default();
        scanner.poll(Some(path), NOW).unwrap();
        scanner
    }

    #[test]
    #[ignore = "long"]
    fn a_read_that_blocks_is_a_fault_until_it_ends() {
        let dir = tempfile::tempdir().unwrap();
        let (path, pipe) = (dir.path().join("bandwidth"), dir.path().join("pipe"));
        let mut scanner = measured(&path);
        rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
        let stuck = scanner.poll(Some(&pipe), NOW).unwrap_err();
        assert!(stuck.cause.contains("has not ended"), "{stuck}");
        assert!(scanner.measurements().is_some());
        fs::write(&pipe, fs::read(&path).unwrap()).unwrap();
        while scanner.poll(Some(&pipe), NOW).is_err() {
            thread::yield_now();
        }
    }

    #[test]
    fn a_slow_look_at_an_unchanged_file_leaves_no_fault() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut scanner = measured(file.path());
        let late = scanner.reader.stall();
        assert!(scanner.poll(Some(file.path()), NOW).is_err());
        late.send(None).unwrap();
        assert!(scanner.poll(Some(file.path()), NOW).is_ok());
    }

    #[test]
    fn measurements_outlast_a_missing_file_and_its_true_fault_is_named() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("bandwidth");
        let mut scanner = measured(&path);
        let before = scanner.measurements();
        fs::remove_file(&path).unwrap();
        let missing = scanner.poll(Some(&path), NOW).unwrap_err();
        assert!(missing.cause.contains("No such file"), "{missing}");
        // Root is denied nothing, so a loop of links stands for any other fault of the path.
        std::os::unix::fs::symlink(&path, &path).unwrap();
        let other = scanner.poll(Some(&path), NOW).unwrap_err();
        assert!(other.cause.contains("symbolic links"), "{other}");
        assert!(before.is_some() && scanner.measurements() == before);

        scanner.poll(None, NOW).unwrap();
        assert_eq!(scanner.measurements(), None);
    }

    #[test]
    fn a_file_that_measures_nothing_withdraws_the_measurements_and_says_so() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("bandwidth");
        let abstention = format!("bw=9 master_key_ed25519={RELAY} under_min_report=1 vote=0\n");
        for relays in ["", &abstention] {
            let mut scanner = measured(&path);
            fs::write(&path, format!("1800000000\nversion=1.4.0\n=====\n{relays}")).unwrap();
            let fault = scanner.poll(Some(&path), NOW).unwrap_err().cause;
            assert_eq!(fault, format!("it measures no relay; {UNMEASURED}"));
            assert_eq!(scanner.measurements(), None);
            let month = std::time::Duration::from_secs(30 * 86_400);
            let fault = scanner.poll(Some(&path), NOW + month).unwrap_err().cause;
            assert!(fault.contains("more than three days"), "{fault}");
        }
    }

    #[test]
    fn a_date_far_off_in_either_direction_is_reported() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("bandwidth");
        let mut scanner = measured(&path);
        for (hours, is_good) in [(-73, false), (-72, true), (72, true), (73, false)] {
            let now = Timestamp(NOW.0.saturating_add_signed(hours * 3_600_000));
            assert_eq!(scanner.poll(Some(&path), now).is_ok(), is_good, "{hours}");
        }
    }
}
