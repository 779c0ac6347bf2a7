//! The proofs by which a relay shows each client its key.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

use lanternway_files::Draft;
use lanternway_files::config::{self, FileError};
use lanternway_format::parts::{KeyProof, KeyTree};
use lanternway_format::{Digest, Fingerprint, LeanDocument, Period, STALE_PERIODS};
use tracing::{info, warn};

/// Far above the longest proof.
const MAX_PROOF_BYTES: u64 = 1 << 16;
/// Before the newest list come the one in use, the stale ones, and one more for clients whose clocks are slow.
const EARLIER_PERIODS_KEPT: u64 = STALE_PERIODS as u64 + 2;

/// A relay's key proofs, which its running agent keeps current. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct KeyProofs(Arc<Mutex<BTreeMap<Period, Arc<[u8]>>>>);

impl KeyProofs {
    /// What to send a client that names this period. There is none if that list doesn't have the relay or asks for
    /// no proofs, or if the agent never held it.
    pub fn get(&self, period: Period) -> Option<Arc<[u8]>> {
        self.lock().get(&period).cloned()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Period, Arc<[u8]>>> {
        self.0.lock().expect("no holder panics")
    }
}

/// The key trees of the lists that have just come, so that the relays of a host build each once. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Trees(Arc<Mutex<BTreeMap<Digest, KeyTree>>>);

impl Trees {
    fn prove(&self, list: &LeanDocument, id: Fingerprint) -> Option<KeyProof> {
        let body = Some(list.body()).filter(|it| it.proves_keys())?;
        let mut trees = self.0.lock().expect("no holder panics");
        (trees
            .entry(list.digest())
            .or_insert_with(|| body.key_tree()))
        .prove(id)
    }

    /// Frees them, unless one is being built or used.
    pub fn forget(&self) {
        let _ = self.0.try_lock().map(|mut trees| trees.clear());
    }
}

/// Makes the proofs, and keeps each in a folder, as a file named by its period.
pub(crate) struct Prover {
    id: Fingerprint,
    dir: PathBuf,
    proofs: KeyProofs,
    /// The lists that this run has looked at, whether or not they gave a proof.
    seen: BTreeMap<Period, Digest>,
    pub trees: Trees,
}

impl Prover {
    /// Takes up the folder's proofs, since their lists may still be in use.
    pub fn open(id: Fingerprint, dir: PathBuf, proofs: KeyProofs) -> Self {
        Draft::remove_all(&dir);
        let own = |(period, path): (Period, PathBuf)| {
            let bytes = config::read_bytes(&path, MAX_PROOF_BYTES).ok()?;
            let is_own = KeyProof::from_bytes(&bytes).is_ok() && bytes.starts_with(&id.0);
            is_own.then(|| (period, bytes.into()))
        };
        proofs.lock().extend(files(&dir).filter_map(own));
        Self {
            id,
            dir,
            proofs,
            seen: BTreeMap::new(),
            trees: Trees::default(),
        }
    }

    /// Goes by the lists that the agent holds now, the older first. It blocks.
    pub fn update(&mut self, lists: &[LeanDocument]) {
        let Some(newest) = lists.last().map(|list| list.period()) else {
            return;
        };
        for list in lists {
            if self.seen.insert(list.period(), list.digest()) != Some(list.digest()) {
                self.prove(list);
            }
        }
        let kept = Period(newest.0.saturating_sub(EARLIER_PERIODS_KEPT))..=newest;
        // A later list that this run has seen was given up. An earlier run's may be in use, and not fetched yet.
        let may_come = |period: &Period| *period > newest && !self.seen.contains_key(period);
        (self.proofs.lock()).retain(|period, _| kept.contains(period) || may_come(period));
        self.seen.retain(|period, _| kept.contains(period));
        if let Err(error) = self.write() {
            warn_of_unsaved(error);
        }
    }

    /// The periods before `in_use` whose lists may be needed and were never seen, the latest first. A relay that one
    /// list didn't ask for a proof is taken to be new to that.
    pub fn missed(&self, in_use: Period) -> Vec<Period> {
        let proofs = self.proofs.lock();
        let periods = (in_use.0.saturating_sub(STALE_PERIODS.into()).max(1)..=in_use.0).rev();
        (periods
            .map(Period)
            .filter(|period| !proofs.contains_key(period)))
        .take_while(|period| !self.seen.contains_key(period))
        .collect()
    }

    fn prove(&self, list: &LeanDocument) {
        let (proof, period) = (self.trees.prove(list, self.id), list.period());
        let mut proofs = self.proofs.lock();
        if proof.is_some() && proofs.is_empty() {
            info!(
                "from period {period}, clients use this relay only if its router sends them the key proofs in {}",
                self.dir.display()
            );
        }
        proofs.remove(&period);
        proofs.extend(proof.map(|proof| (period, proof.to_bytes().into())));
    }

    /// Makes the folder hold just these proofs, whatever has become of it. The newest matters most.
    fn write(&self) -> Result<(), FileError> {
        let proofs = self.proofs.lock().clone();
        let outdated = files(&self.dir).filter(|(period, _)| !proofs.contains_key(period));
        outdated.for_each(|(_, path)| lanternway_files::clear_away(&path));
        let in_folder = |error: io::Error| FileError::new(&self.dir, error);
        for (period, proof) in proofs.iter().rev() {
            let path = self.dir.join(period.to_string());
            if !config::read_bytes(&path, MAX_PROOF_BYTES).is_ok_and(|it| *it == **proof) {
                lanternway_files::create_dir(&self.dir).map_err(in_folder)?;
                config::write_atomically(&path, proof)?;
            }
        }
        Ok(())
    }
}

pub(crate) fn warn_of_unsaved(cause: impl std::fmt::Display) {
    warn!("a key proof is not saved, so a router that reads the folder gets no circuits: {cause}");
}

fn files(dir: &Path) -> impl Iterator<Item = (Period, PathBuf)> {
    let named =
        |it: fs::DirEntry| Some((Period(it.file_name().to_str()?.parse().ok()?), it.path()));
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter_map(named)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::Timestamp;
    use lanternway_format::testing::{self, TestNetwork};

    use super::*;

    /// Relay 0 has position 0, among as many relays as the period's number.
    fn list(period: u32, proves_keys: bool) -> LeanDocument {
        let test = TestNetwork::new(Timestamp::from_secs(60), Duration::from_secs(60));
        let entries = (0..period).map(testing::entry).collect();
        let mut body = test.body(Period(period.into()), None, entries);
        if proves_keys {
            testing::prove_keys(&mut body);
        }
        test.sign(body).lean()
    }

    fn open(relay: u32, folder: &Path) -> Prover {
        let id = testing::entry(relay).id();
        Prover::open(id, folder.join("proofs"), KeyProofs::default())
    }

    /// Those in memory, which must be those in the folder.
    fn periods(prover: &Prover) -> Vec<u64> {
        let read = |(period, path)| (period, fs::read(path).unwrap().into());
        let stored = BTreeMap::from_iter(files(&prover.dir).map(read));
        assert_eq!(stored, *prover.proofs.lock());
        stored.keys().map(|period| period.0).collect()
    }

    #[test]
    fn every_usable_list_and_the_next_have_a_good_proof_across_restarts() {
        let folder = tempfile::tempdir().unwrap();
        for period in 1..9 {
            open(0, folder.path()).update(&[list(period, true), list(period + 1, true)]);
        }
        let prover = open(0, folder.path());
        assert_eq!(periods(&prover), [4, 5, 6, 7, 8, 9]);
        for period in 4..10 {
            let proof = prover.proofs.get(Period(period.into())).unwrap();
            let map = list(period, true).to_map().unwrap();
            let proof = KeyProof::from_bytes(&proof).unwrap();
            let keys = proof.verify(map.map().unwrap().keys_root(), 0, period as usize);
            assert_eq!(keys.unwrap().onion_key, testing::entry(0).profile.onion_key);
        }
    }

    #[test]
    fn only_a_relay_that_may_have_been_asked_for_proofs_has_missed_lists() {
        let folder = tempfile::tempdir().unwrap();
        let mut prover = open(0, folder.path());
        prover.update(&[list(5, false), list(6, true)]);
        assert_eq!(prover.missed(Period(5)), []);
        assert_eq!(prover.missed(Period(6)), []);
        prover.update(&[list(9, true)]);
        assert_eq!(prover.missed(Period(9)), [8, 7].map(Period));
    }

    #[test]
    fn a_network_without_the_parameter_leaves_no_folder() {
        let folder = tempfile::tempdir().unwrap();
        open(0, folder.path()).update(&[list(1, false)]);
        assert!(!folder.path().join("proofs").exists());
    }

    #[test]
    fn proofs_of_a_list_that_was_given_up_or_of_another_identity_are_removed() {
        let folder = tempfile::tempdir().unwrap();
        let mut prover = open(0, folder.path());
        prover.update(&[list(90, true)]);
        prover.update(&[list(2, true)]);
        assert_eq!(periods(&prover), [2]);
        let mut other = open(1, folder.path());
        other.update(&[list(3, true)]);
        assert_eq!(periods(&other), [3]);
    }

    #[test]
    fn a_restart_on_an_older_list_keeps_the_later_proofs() {
        let folder = tempfile::tempdir().unwrap();
        open(0, folder.path()).update(&[list(3, true), list(4, true)]);
        let mut restarted = open(0, folder.path());
        restarted.update(&[list(2, true)]);
        assert_eq!(periods(&restarted), [2, 3, 4]);
    }

    #[test]
    fn a_folder_that_was_removed_is_written_again() {
        let folder = tempfile::tempdir().unwrap();
        let mut prover = open(0, folder.path());
        prover.update(&[list(2, true), list(3, true)]);
        fs::remove_dir_all(&prover.dir).unwrap();
        prover.update(&[list(3, true)]);
        assert_eq!(periods(&prover), [2, 3]);
    }
}
