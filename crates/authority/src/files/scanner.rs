//! Follows the file that a bandwidth scanner writes.

use std::{path::Path, sync::Arc};

use lanternway_files::config::FileError;
use lanternway_format::Timestamp;
use tracing::{info, warn};

use super::version::{Version, version};
use crate::judge::BandwidthFile;

/// The last good measurements. They outlast a file that is missing, unreadable or refused, so that
/// replacing it in two steps moves no weight.
#[derive(Default)]
pub struct Scanner {
    version: Option<Version>,
    refusal: Option<String>,
    measurements: Option<Arc<BandwidthFile>>,
}

impl Scanner {
    /// Reads the file if it has changed, and says what is wrong now.
    pub fn poll(&mut self, path: Option<&Path>, now: Timestamp) -> Result<(), FileError> {
        let Some(path) = path else {
            *self = Self::default();
            return Ok(());
        };
        let version = version(path);
        if version.is_none() || version != self.version {
            self.version = version;
            self.refusal = self.read(path).err().map(|error| error.cause);
        }
        let is_stale = self.measurements().is_some_and(|file| !file.is_fresh(now));
        let stale = is_stale.then_some(
            "its last good measurements are dated more than three days from now, and are not used",
        );
        let causes: Vec<_> = self.refusal.as_deref().into_iter().chain(stale).collect();
        if causes.is_empty() {
            Ok(())
        } else {
            Err(FileError::new(path, causes.join("; ")))
        }
    }

    pub fn measurements(&self) -> Option<Arc<BandwidthFile>> {
        self.measurements.clone()
    }

    fn read(&mut self, path: &Path) -> Result<(), FileError> {
        let file = BandwidthFile::load(path)?;
        let path = path.display();
        if let Some((first, count)) = file.skipped() {
            warn!("{path}: {first} (lines skipped: {count})");
        }
        if file.is_empty() {
            info!("{path} measures no relay, so this authority votes as one without a scanner");
        }
        // Taken at its word, an empty file would cut every relay to the weight of an unmeasured one.
        self.measurements = (!file.is_empty()).then(|| Arc::new(file));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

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
    fn a_file_that_measures_nothing_withdraws_the_measurements() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("bandwidth");
        let abstention = format!("bw=9 master_key_ed25519={RELAY} under_min_report=1 vote=0\n");
        for relays in ["", &abstention] {
            let mut scanner = measured(&path);
            fs::write(&path, format!("1800000000\nversion=1.4.0\n=====\n{relays}")).unwrap();
            scanner.poll(Some(&path), NOW).unwrap();
            assert_eq!(scanner.measurements(), None);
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
