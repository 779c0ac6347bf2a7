//! Keeps the votes and uploads behind recent documents on the disk, a file for each period.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use bytes::Bytes;
use lanternway_files::{checked, config::FileError};
use lanternway_format::{Network, Period, Trust, binary};
use lanternway_protocol::{Evidence, StartError, Stored, reserve_void_evidence};
use lanternway_server::{Archive, HISTORY_DOCUMENTS};
use tokio::time::timeout;

use super::Merged;
use crate::Observed;

/// The most evidence for one period.
pub const MAX_EVIDENCE_BYTES: usize = 256 << 20;

/// The most that is kept in all. It holds a week's at 50,000 relays, with two liars' votes as large as they may be.
const MAX_FOLDER_BYTES: u64 = 1 << 30;

/// Slow readers can hold so much in memory, of the periods that archives are due to fetch and of the older ones.
/// Each has its own room, so that readers of the older ones keep no archive from the latest.
const MAX_BYTES_BEING_SENT: [usize; 2] = [256 << 20, 128 << 20];

/// Readers hold all the memory that they may.
pub(crate) struct Busy;

/// Evidence is saved when its document comes, so that the write delays no signature, or else after so long.
const LONGEST_UNSAVED: Duration = Duration::from_secs(1);

/// The stored evidence of each round.
pub struct EvidenceFolder {
    folder: PathBuf,
    /// Readers of one period share its bytes.
    being_sent: Mutex<BTreeMap<Period, Weak<[u8]>>>,
    /// The merge that was last searched, so that searches repeat it once a period.
    searched: Mutex<Option<Arc<Merged>>>,
}

impl EvidenceFolder {
    /// The one in this data folder.
    pub fn new(data_dir: &Path) -> Arc<Self> {
        Arc::new(Self {
            folder: data_dir.join("evidence"),
            being_sent: Mutex::default(),
            searched: Mutex::default(),
        })
    }

    /// Saves the evidence for each document that is signed or published. Blocks its thread while it writes.
    pub async fn save_each(self: Arc<Self>, state: Arc<Observed>, archive: Archive) {
        let mut list = state.list.subscribe();
        while let Ok(Ok(())) | Err(_) = timeout(LONGEST_UNSAVED, list.changed()).await {
            let unsaved = state.record().unsaved_evidence.clone();
            for (period, evidence) in unsaved {
                let saved = self.save(period, &binary::seal(&evidence), &archive.chain());
                let mut record = state.record();
                if record.note("evidence", saved).is_some() {
                    record.unsaved_evidence.remove(&period);
                }
            }
        }
    }

    /// Adds to the stored records the uploads of the documents that this start voids.
    pub fn reserve_void(&self, stored: &mut Stored, network: &Network) -> Result<(), StartError> {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let periods = files.filter_map(|file| file.file_name().to_str()?.parse().ok().map(Period));
        let read = |period| binary::open(&self.read(period)?).ok();
        reserve_void_evidence(stored, network, periods, read)
    }

    /// A period's evidence, as it is served.
    pub(crate) fn get(&self, state: &Observed, period: Period) -> Result<Option<Bytes>, Busy> {
        let mut being_sent = self.being_sent.lock().expect("no holder panics");
        being_sent.retain(|_, bytes| bytes.strong_count() > 0);
        if let Some(bytes) = being_sent.get(&period).and_then(Weak::upgrade) {
            return Ok(Some(Bytes::from_owner(bytes)));
        }
        let newest = state.newest_period();
        let room =
            |it: Period| usize::from(newest.0.saturating_sub(it.0) >= Evidence::DUE_LISTS as u64);
        let beside = being_sent
            .iter()
            .filter(|(it, _)| room(**it) == room(period));
        let held_bytes: usize = beside.filter_map(|(_, it)| Some(it.upgrade()?.len())).sum();
        if held_bytes >= MAX_BYTES_BEING_SENT[room(period)] {
            return Err(Busy);
        }
        let unsaved = state.record().unsaved_evidence.get(&period).cloned();
        let bytes = (unsaved.map(|it| binary::seal(&it))).or_else(|| self.read(period));
        let bytes = bytes.map(Arc::<[u8]>::from);
        being_sent.extend(bytes.as_ref().map(|it| (period, Arc::downgrade(it))));
        Ok(bytes.map(Bytes::from_owner))
    }

    /// The period's document with its votes, if they and the parent are all here.
    pub fn merged(
        &self,
        state: &Observed,
        archive: &Archive,
        period: Period,
    ) -> Option<Arc<Merged>> {
        let mut searched = self.searched.lock().expect("no holder panics");
        searched.take_if(|merged| merged.document.period() != period);
        if searched.is_none() {
            let evidence: Evidence = binary::open(&self.get(state, period).ok()??).ok()?;
            let document = archive.load(period).ok()??;
            let parent = match document.body().parent {
                Some(parent) => Some(archive.load(parent.period).ok()??),
                None => None,
            };
            let founders = Trust::new(state.network.clone());
            let trust = Merged::trust_for(founders, &document, parent.as_ref()).ok()?;
            let recomputed = evidence.recompute(&trust, parent.as_deref()).ok()?;
            *searched = Some(Arc::new(Merged {
                document,
                parent,
                recomputed,
                trust,
            }));
        }
        searched.clone()
    }

    /// Damaged evidence isn't offered, so an audit takes a peer's copy.
    fn read(&self, period: Period) -> Option<Vec<u8>> {
        let path = Some(self.path(period)).filter(|path| path.exists())?;
        let read = checked::read(&path, MAX_EVIDENCE_BYTES as u64);
        read.inspect_err(|error| tracing::warn!("{error}")).ok()
    }

    fn save(&self, period: Period, evidence: &[u8], chain: &[Period]) -> Result<(), FileError> {
        let failed = |error| FileError::new(&self.folder, error);
        lanternway_files::create_dir(&self.folder).map_err(failed)?;
        checked::write(&self.path(period), evidence)?;
        self.prune(period, chain).map_err(failed)
    }

    /// Only the `chain` counts, which is given newest first. Otherwise lists that were signed and never finished would
    /// crowd out published ones. So would periods after `newest`, which were signed under wrong clocks.
    fn prune(&self, newest: Period, chain: &[Period]) -> std::io::Result<()> {
        let mut sizes = BTreeMap::new();
        for file in fs::read_dir(&self.folder)? {
            let file = file?;
            match file.file_name().to_string_lossy().parse() {
                Ok(period) => drop(sizes.insert(Period(period), file.metadata()?.len())),
                // Half written when the process was killed, or set aside as damaged.
                Err(_) => fs::remove_file(file.path())?,
            }
        }
        sizes.retain(|period, _| *period <= newest);
        let kept = chain.iter().filter(|it| **it <= newest);
        let kept = Vec::from_iter(kept.take(HISTORY_DOCUMENTS));
        let is_old = |it: Period| {
            kept.get(HISTORY_DOCUMENTS - 1)
                .is_some_and(|oldest| it < **oldest)
        };
        let mut sizes = Vec::from_iter(sizes.into_iter().rev());
        sizes.sort_by_key(|(period, _)| *period != newest && !kept.contains(&period));
        let mut total_bytes = 0;
        for (period, bytes) in sizes {
            total_bytes += bytes;
            if is_old(period) || total_bytes > MAX_FOLDER_BYTES {
                fs::remove_file(self.path(period))?;
            }
        }
        Ok(())
    }

    fn path(&self, period: Period) -> PathBuf {
        self.folder.join(period.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_folder_keeps_the_newest_periods_that_fit() {
        let data_dir = tempfile::tempdir().unwrap();
        let evidence_folder = EvidenceFolder::new(data_dir.path());
        let kept = || (1..=180).filter(|period| evidence_folder.path(Period(*period)).exists());
        let chain = Vec::from_iter((1..=172).rev().map(Period));
        for period in 1..=170 {
            evidence_folder
                .save(Period(period), b"votes", &chain)
                .unwrap();
        }
        assert!(kept().eq(3..=170));

        let large = fs::File::create(evidence_folder.path(Period(171))).unwrap();
        large
            .set_len(MAX_FOLDER_BYTES - 2 * (5 + checked::OVERHEAD_BYTES as u64))
            .unwrap();
        evidence_folder.save(Period(172), b"votes", &chain).unwrap();
        assert!(kept().eq(170..=172));
    }

    #[test]
    fn lists_that_are_not_on_the_chain_take_no_place_and_no_room_from_those_that_are() {
        let data_dir = tempfile::tempdir().unwrap();
        let folder = EvidenceFolder::new(data_dir.path());
        let kept = || Vec::from_iter((1..=70).filter(|it| folder.path(Period(*it)).exists()));
        let chain = [3, 2, 1].map(Period);
        for period in 1..=60 {
            folder.save(Period(period), b"votes", &chain).unwrap();
        }
        assert_eq!(kept(), Vec::from_iter(1..=60));

        let large = fs::File::create(folder.path(Period(61))).unwrap();
        large.set_len(MAX_FOLDER_BYTES).unwrap();
        folder.save(Period(62), b"votes", &chain).unwrap();
        assert_eq!(kept(), [1, 2, 3, 62]);
    }

    #[test]
    fn slow_readers_of_old_periods_hold_bounded_memory_and_keep_nobody_from_the_latest() {
        let (data_dir, net) = (tempfile::tempdir().unwrap(), crate::tests::hourly());
        let folder = EvidenceFolder::new(data_dir.path());
        let state = crate::tests::observed(&net, net.signers[0].clone());
        state
            .list
            .send_replace(Some(net.body(Period(100), None, Vec::new()).into()));
        for period in [52, 53] {
            folder.save(Period(period), b"votes", &[]).unwrap();
        }
        let held: Arc<[u8]> = vec![0; MAX_BYTES_BEING_SENT[1]].into();
        (folder.being_sent.lock().unwrap()).insert(Period(1), Arc::downgrade(&held));
        let is_given = |period| {
            folder
                .get(&state, Period(period))
                .is_ok_and(|it| it.is_some())
        };
        assert_eq!([1, 52, 53].map(is_given), [true, false, true]);
        drop(held);
        assert!(is_given(52));
    }

    #[test]
    fn damaged_evidence_is_not_offered() {
        let data_dir = tempfile::tempdir().unwrap();
        let folder = EvidenceFolder::new(data_dir.path());
        folder.save(Period(1), b"votes", &[]).unwrap();
        assert_eq!(folder.read(Period(1)).unwrap(), b"votes");
        let mut bytes = fs::read(folder.path(Period(1))).unwrap();
        bytes[23] ^= 1;
        fs::write(folder.path(Period(1)), bytes).unwrap();
        assert_eq!(folder.read(Period(1)), None);
    }
}
