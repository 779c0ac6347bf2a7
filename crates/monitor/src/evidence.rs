//! Keeps the votes and uploads behind recent documents on the disk, a file for each period.

mod refetch;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use lanternway_files::{checked, clear_away, config::FileError};
use lanternway_format::{Network, Period, Trust, binary};
use lanternway_protocol::{Evidence, StartError, Stored, reserve_void_evidence};
use lanternway_server::{Archive, HISTORY_DOCUMENTS, Text};
use tokio::time::timeout;

use super::Merged;
use crate::Observed;

/// Its name in the data folder.
pub const FOLDER: &str = "evidence";

/// The most evidence for one period.
pub const MAX_EVIDENCE_BYTES: usize = 256 << 20;

/// So much is kept in all on any disk. It holds a week's at 50,000 relays, with two liars' votes as large as they may be.
const USUAL_FOLDER_BYTES: u64 = 1 << 30;

/// Evidence is saved when its document comes, so that the write delays no signature, or else after so long.
const LONGEST_UNSAVED: Duration = Duration::from_secs(1);

/// The stored evidence of each round.
pub struct EvidenceFolder {
    folder: PathBuf,
    /// What has been asked for. It is sent from its file, so slow readers hold no memory and nobody need be refused.
    offered: Mutex<BTreeMap<Period, Arc<Text>>>,
    /// The votes that were last searched, so that they are read once a period.
    searched: Mutex<Option<Arc<Merged>>>,
    /// Held to write or prune, since pruning removes what is half written.
    writing: Mutex<()>,
    /// How many bytes the folder's disk has left.
    free_bytes: fn(&Path) -> u64,
}

impl EvidenceFolder {
    /// The one in this data folder.
    pub fn new(data_dir: &Path) -> Arc<Self> {
        Arc::new(Self {
            folder: data_dir.join(FOLDER),
            offered: Mutex::default(),
            searched: Mutex::default(),
            writing: Mutex::default(),
            free_bytes: |folder| {
                rustix::fs::statvfs(folder).map_or(0, |it| it.f_bavail.saturating_mul(it.f_frsize))
            },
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
                if record.note(crate::record::EVIDENCE, saved).is_some() {
                    record.unsaved_evidence.remove(&period);
                }
                drop(record);
                self.withdraw_replaced(&state, period);
                // Or it would keep two old lists in memory until the next search.
                self.searched.lock().expect("no holder panics").take();
            }
        }
    }

    /// Adds to the stored records the uploads of the documents that this start voids.
    pub fn reserve_void(&self, stored: &mut Stored, network: &Network) -> Result<(), StartError> {
        // Only if they are needed, since the folder may be a volume that hangs.
        let list = || fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let files = std::iter::once_with(list).flatten();
        let periods = files.filter_map(|file| file.file_name().to_str()?.parse().ok().map(Period));
        let read = |period| binary::open(&self.read(period)?).ok();
        reserve_void_evidence(stored, network, periods, read)
    }

    /// A period's evidence, as it is served.
    pub(crate) fn offer(
        &self,
        state: &Observed,
        archive: &Archive,
        period: Period,
    ) -> Option<Arc<Text>> {
        if let Some(text) = self.offered().get(&period).filter(|it| !it.is_discarded()) {
            return Some(text.clone());
        }
        let unsaved = state.record().unsaved_evidence.get(&period).cloned();
        let text = match unsaved {
            Some(evidence) => archive.host_text(binary::seal(&evidence).into(), None),
            None => {
                let (file, bytes) = (fs::File::open(self.path(period)).ok()?, self.read(period)?);
                // A bare record has no first line.
                let is_bare = file.metadata().ok()?.len() == bytes.len() as u64;
                let offset = if is_bare { 0 } else { checked::MAGIC.len() };
                archive.host_text(bytes.into(), Some((file, offset as u64)))
            }
        };
        self.offered().insert(period, text.clone());
        Some(text)
    }

    /// Ends the replies whose source has gone, after a try to save `latest`. Readers would otherwise keep it alive.
    /// Those who asked for `latest` just before it was saved may read on from memory until the next is.
    fn withdraw_replaced(&self, state: &Observed, latest: Period) {
        let unsaved = state.record().unsaved_evidence.clone();
        let is_replaced = |period: &Period, text: &mut Arc<Text>| match text.memory_bytes() {
            0 => *period == latest || !self.path(*period).exists(),
            _ => *period != latest && !unsaved.contains_key(period),
        };
        (self.offered().extract_if(.., is_replaced)).for_each(|(_, text)| text.discard());
    }

    fn offered(&self) -> MutexGuard<'_, BTreeMap<Period, Arc<Text>>> {
        self.offered.lock().expect("no holder panics")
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
            let evidence = self.opened(state, period)?;
            let document = archive.load(period).ok()??;
            let parent = match document.body().parent {
                Some(parent) => Some(archive.load(parent.period).ok()??),
                None => None,
            };
            let trust = Trust::behind(state.network.clone(), &document, parent.as_ref()).ok()?;
            // It has checked these signatures and made this merge once. Doing so again would take half a second.
            let votes = evidence.open_votes(&trust, parent.as_deref()).ok()?;
            let uploads = Merged::named(&votes, evidence.unchecked_uploads(&trust));
            *searched = Some(Arc::new(Merged {
                document,
                parent,
                votes,
                uploads,
                trust,
            }));
        }
        searched.clone()
    }

    /// A period's evidence, stored or not.
    pub(crate) fn opened(&self, state: &Observed, period: Period) -> Option<Arc<Evidence>> {
        let unsaved = state.record().unsaved_evidence.get(&period).cloned();
        unsaved.or_else(|| binary::open(&self.read(period)?).ok())
    }

    fn has(&self, state: &Observed, period: Period) -> bool {
        let is_unsaved = state.record().unsaved_evidence.contains_key(&period);
        is_unsaved || self.path(period).exists()
    }

    /// Damaged evidence isn't offered, so an audit takes a peer's copy.
    fn read(&self, period: Period) -> Option<Vec<u8>> {
        let path = Some(self.path(period)).filter(|path| path.exists())?;
        let read = checked::read(&path, MAX_EVIDENCE_BYTES as u64);
        read.inspect_err(|error| tracing::warn!("{error}")).ok()
    }

    fn save(&self, period: Period, evidence: &[u8], chain: &[Period]) -> Result<(), FileError> {
        self.write_and_prune(period, evidence, period, chain)
    }

    /// The same for one of the `chain`'s earlier lists, whose votes yield their room to later ones.
    fn save_earlier(
        &self,
        period: Period,
        evidence: &[u8],
        chain: &[Period],
    ) -> Result<(), FileError> {
        self.write_and_prune(period, evidence, chain[0], chain)
    }

    fn write_and_prune(
        &self,
        period: Period,
        evidence: &[u8],
        newest: Period,
        chain: &[Period],
    ) -> Result<(), FileError> {
        let _writing = self.writing.lock().expect("no holder panics");
        let failed = |error| FileError::new(&self.folder, error);
        lanternway_files::create_dir(&self.folder).map_err(failed)?;
        checked::write(&self.path(period), evidence)?;
        self.prune(newest, chain);
        Ok(())
    }

    /// Only the `chain` counts, which is given newest first. Otherwise lists that were signed and never finished would
    /// crowd out published ones. So would periods after `newest`, which were signed under wrong clocks.
    fn prune(&self, newest: Period, chain: &[Period]) {
        let mut sizes = BTreeMap::new();
        for file in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            match file.file_name().to_string_lossy().parse() {
                Ok(period) => {
                    _ = sizes.insert(Period(period), file.metadata().map_or(0, |it| it.len()))
                }
                // Half written when the process was killed, or set aside as damaged.
                Err(_) => clear_away(&file.path()),
            }
        }
        // A flood of uploads makes more than the usual. It may take half of the room, and leaves the rest for lists.
        let room_bytes = (self.free_bytes)(&self.folder).saturating_add(sizes.values().sum());
        let limit_bytes = USUAL_FOLDER_BYTES.max(room_bytes / 2);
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
            if is_old(period) || total_bytes > limit_bytes {
                clear_away(&self.path(period));
            }
        }
    }

    fn path(&self, period: Period) -> PathBuf {
        self.folder.join(period.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on_disk(data_dir: &Path, free_bytes: fn(&Path) -> u64) -> EvidenceFolder {
        let folder = Arc::into_inner(EvidenceFolder::new(data_dir)).unwrap();
        EvidenceFolder {
            free_bytes,
            ..folder
        }
    }

    #[test]
    fn a_flood_shortens_the_week_only_once_it_has_taken_half_of_the_room() {
        let data_dir = tempfile::tempdir().unwrap();
        let folder = on_disk(data_dir.path(), |_| 3 * USUAL_FOLDER_BYTES + 1000);
        let chain = Vec::from_iter((1..=6).rev().map(Period));
        let kept = [2, 3, 4, 5, 6].map(|period| {
            folder.save(Period(period), b"votes", &chain).unwrap();
            let count = chain.iter().filter(|it| folder.path(**it).exists()).count();
            let large = fs::File::create(folder.path(Period(period))).unwrap();
            large.set_len(USUAL_FOLDER_BYTES).unwrap();
            count
        });
        assert_eq!(kept, [1, 2, 3, 4, 4]);
    }

    #[test]
    fn the_folder_keeps_the_newest_periods_that_fit() {
        let data_dir = tempfile::tempdir().unwrap();
        let evidence_folder = on_disk(data_dir.path(), |_| 0);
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
            .set_len(USUAL_FOLDER_BYTES - 2 * (5 + checked::OVERHEAD_BYTES as u64))
            .unwrap();
        evidence_folder.save(Period(172), b"votes", &chain).unwrap();
        assert!(kept().eq(170..=172));
    }

    #[test]
    fn what_cannot_be_removed_neither_fails_a_save_nor_keeps_the_rest() {
        let data_dir = tempfile::tempdir().unwrap();
        let folder = EvidenceFolder::new(data_dir.path());
        for name in ["lost+found", "2"] {
            fs::create_dir_all(folder.folder.join(name)).unwrap();
        }
        let chain = Vec::from_iter((1..=172).rev().map(Period));
        for period in [1, 3, 172] {
            folder.save(Period(period), b"votes", &chain).unwrap();
        }
        let kept = (1..=172).filter(|period| folder.path(Period(*period)).is_file());
        assert!(kept.eq([172]));
    }

    #[test]
    fn lists_that_are_not_on_the_chain_take_no_place_and_no_room_from_those_that_are() {
        let data_dir = tempfile::tempdir().unwrap();
        let folder = on_disk(data_dir.path(), |_| 0);
        let kept = || Vec::from_iter((1..=70).filter(|it| folder.path(Period(*it)).exists()));
        let chain = [3, 2, 1].map(Period);
        for period in 1..=60 {
            folder.save(Period(period), b"votes", &chain).unwrap();
        }
        assert_eq!(kept(), Vec::from_iter(1..=60));

        let large = fs::File::create(folder.path(Period(61))).unwrap();
        large.set_len(USUAL_FOLDER_BYTES).unwrap();
        folder.save(Period(62), b"votes", &chain).unwrap();
        assert_eq!(kept(), [1, 2, 3, 62]);
    }

    /// A folder, with what it needs to offer evidence.
    fn offering() -> (
        tempfile::TempDir,
        Arc<EvidenceFolder>,
        Arc<Observed>,
        Archive,
    ) {
        let (data_dir, net) = (tempfile::tempdir().unwrap(), crate::tests::hourly());
        let state = crate::tests::observed(&net, net.signers[0].clone());
        let documents = data_dir.path().join("documents");
        let archive = Archive::open(&documents, &net.network, lanternway_net::Clock::system());
        let folder = EvidenceFolder::new(data_dir.path());
        (data_dir, folder, state, archive.unwrap())
    }

    #[tokio::test]
    async fn slow_readers_of_every_period_hold_no_memory_and_keep_nobody_from_any() {
        let (_data_dir, folder, state, archive) = offering();
        let mut readers = Vec::new();
        for period in 1..=48 {
            // As much as 50,000 relays' votes.
            let votes = vec![period as u8; 6 << 20];
            folder.save(Period(period), &votes, &[]).unwrap();
            let text = folder.offer(&state, &archive, Period(period)).unwrap();
            assert_eq!(text.memory_bytes(), 0);
            assert!(text.clone().read(0..votes.len()).await.unwrap() == votes);
            readers.push(text);
        }
    }

    #[tokio::test]
    async fn a_slow_reader_keeps_no_evidence_alive_that_was_saved_replaced_or_pruned() {
        let (_data_dir, folder, state, archive) = offering();
        let offer = |period| folder.offer(&state, &archive, Period(period)).unwrap();
        let save = |period, votes: &[u8]| {
            folder.save(Period(period), votes, &[]).unwrap();
            state.record().unsaved_evidence.remove(&Period(period));
            folder.withdraw_replaced(&state, Period(period));
        };
        let (period, votes, certificates) = (Period(1), Vec::new(), Vec::new());
        let evidence = Arc::new(Evidence {
            period,
            votes,
            certificates,
        });
        state.record().unsaved_evidence.insert(period, evidence);
        let from_memory = offer(1);
        save(1, b"one");
        assert!(!from_memory.is_discarded());
        save(2, b"two");
        assert!(from_memory.is_discarded());

        let (pruned, replaced) = (offer(1), offer(2));
        fs::remove_file(folder.path(Period(1))).unwrap();
        save(2, b"new");
        assert!(pruned.is_discarded() && replaced.is_discarded());
        assert_eq!(offer(2).read(0..3).await.unwrap(), "new");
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
