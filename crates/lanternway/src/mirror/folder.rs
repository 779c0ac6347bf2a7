//! A mirror's folder on disk.
//!
//! It follows from the history of documents alone, so the next run repairs whatever a kill or a fault has left. Each
//! file appears whole and after those that it points to, and goes only when nothing points to it.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt as _, lchown};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use lanternway_codec::mirror::{
    INDEX_PATH, Index, LISTS_FOLDER, Publisher, SNAPSHOT_PERIODS, SNAPSHOTS_FOLDER, snapshot_period,
};
use lanternway_files::{Draft, config, take_over};
use lanternway_format::{Digest, Network, Period, STALE_PERIODS};
use lanternway_server::Archive;
use serde::Serialize;

/// What no client needs. All of it is public, so it does no harm to serve it.
const OWN_FOLDER: &str = ".lanternway";
const LOCK_FILE: &str = "lock";
/// The next list, the one in use, and those that may still be used.
const KEPT_LISTS: usize = 2 + STALE_PERIODS as usize;

pub struct Folder {
    root: PathBuf,
    network: Network,
    publisher: Publisher,
    lock: File,
    /// The files that were last published, but for the index.
    paths: Vec<String>,
}

#[derive(Serialize)]
pub struct Published {
    /// The newest.
    pub period: Period,
    digest: Digest,
    /// That of the snapshot which new clients start from.
    snapshot_period: Period,
}

impl Folder {
    pub fn open(root: &Path, network: &Network) -> anyhow::Result<Self> {
        let folder = Self {
            root: root.into(),
            network: network.clone(),
            publisher: Publisher::default(),
            lock: claim(root, network)?,
            paths: Vec::new(),
        };
        folder.create_history()?;
        folder.withdraw_void()?;
        Ok(folder)
    }

    /// It waits for no server, since after a voiding all may be down for long.
    fn withdraw_void(&self) -> anyhow::Result<()> {
        let is_true = |period| !self.network.is_void(period);
        self.retain(is_true, is_true)
            .context("a void list can't be withdrawn")?;
        if read_index(&self.root).is_some_and(|it| !it.periods.into_iter().all(is_true)) {
            let newest = self.entries(LISTS_FOLDER, list_period).map(|it| it.0).max();
            self.write_index(Vec::from_iter(newest))?;
        }
        Ok(())
    }

    pub fn history(&self) -> PathBuf {
        self.root.join(OWN_FOLDER).join("history")
    }

    fn create_history(&self) -> anyhow::Result<()> {
        create_folder(&self.history()).with_context(|| self.history().display().to_string())
    }

    /// Whether the folder, or any file that clients need, was deleted since it was published.
    pub fn was_deleted(&self) -> bool {
        let mut paths = self.paths.iter().map(String::as_str).chain([INDEX_PATH]);
        !(self.is_locked() && paths.all(|it| self.root.join(it).exists()))
    }

    /// The lock of a deleted file keeps nobody out.
    fn is_locked(&self) -> bool {
        let named = fs::metadata(self.root.join(OWN_FOLDER).join(LOCK_FILE));
        let [named, held] =
            [named, self.lock.metadata()].map(|it| it.ok().map(|it| (it.dev(), it.ino())));
        named.is_some() && named == held
    }

    /// Writes the files of the list in use and the next. `None` if there is no list.
    pub fn publish(&mut self, archive: &Archive) -> anyhow::Result<Option<Published>> {
        if !self.is_locked() {
            self.lock = claim(&self.root, &self.network)?;
        }
        self.create_history()?;
        let (held, present) = (
            archive.periods(),
            archive.schedule().period_at(archive.now()),
        );
        let in_use = archive.in_use(present).unwrap_or_default();
        let kept = &held[held.len().saturating_sub(KEPT_LISTS)..];
        let load = |period| archive.load(period).ok().flatten();
        // First, since a full disk may need the room.
        let named = read_index(&self.root).map_or(Vec::new(), |it| it.periods);
        if let Err(error) = self.prune(&[kept, &named].concat()) {
            tracing::warn!("can't remove an old file of the mirror: {error:#}");
        }
        let (mut published, mut periods) = (None, Vec::new());
        self.paths.clear();
        for target in kept
            .iter()
            .filter(|it| **it >= in_use)
            .filter_map(|it| load(*it))
        {
            let period = target.period();
            let starts = BTreeSet::from_iter(
                self.entries(SNAPSHOTS_FOLDER, snapshot_period)
                    .map(|it| it.0),
            );
            let mut starts = starts.into_iter().filter(|it| {
                may_start(*it, period) && !self.publisher.leaves_out(&target, *it, load)
            });
            let start = starts.find_map(load).unwrap_or_else(|| target.clone());
            for file in self.publisher.files(&target, &start, load) {
                self.write(&file.path, &file.bytes)?;
                self.paths.push(file.path);
            }
            periods.push(period);
            published = Some(Published {
                period,
                digest: target.digest(),
                snapshot_period: start.period(),
            });
        }
        if published.is_some() {
            self.write_index(periods)?;
        }
        Ok(published)
    }

    fn write_index(&self, periods: Vec<Period>) -> anyhow::Result<()> {
        let network = self.network.id();
        self.write(INDEX_PATH, Index { network, periods }.to_text().as_bytes())
    }

    /// A file that is right is left alone, so that proxies and tools that sync see no change.
    fn write(&self, path: &str, bytes: &[u8]) -> anyhow::Result<()> {
        let path = self.root.join(path);
        if config::read_bytes(&path, bytes.len() as u64).is_ok_and(|it| it == bytes) {
            return Ok(());
        }
        let folder = path.parent().unwrap_or(&self.root);
        create_folder(folder).with_context(|| folder.display().to_string())?;
        Draft::remove_all(folder);
        Ok(config::write_atomically(&path, bytes)?)
    }

    fn prune(&self, kept: &[Period]) -> anyhow::Result<()> {
        let is_needed = |start| kept.iter().any(|it| may_start(start, *it));
        self.retain(|period| kept.contains(&period), is_needed)
    }

    /// Removes the other lists and snapshots. One that can't be removed spares none of the rest.
    fn retain(
        &self,
        keeps_list: impl Fn(Period) -> bool,
        keeps_snapshot: impl Fn(Period) -> bool,
    ) -> anyhow::Result<()> {
        let lists = (self.entries(LISTS_FOLDER, list_period)).filter(|it| !keeps_list(it.0));
        let snapshots = self.entries(SNAPSHOTS_FOLDER, snapshot_period);
        let mut result = Ok(());
        for (_, path) in lists.chain(snapshots.filter(|it| !keeps_snapshot(it.0))) {
            let removed = match path.is_dir() {
                true => fs::remove_dir_all(&path),
                false => fs::remove_file(&path),
            };
            result = result.and(removed.with_context(|| path.display().to_string()));
        }
        result
    }

    /// What has one of the mirror's names in this subfolder.
    fn entries(
        &self,
        folder: &str,
        period_of: fn(&str) -> Option<Period>,
    ) -> impl Iterator<Item = (Period, PathBuf)> {
        let entries = fs::read_dir(self.root.join(folder))
            .into_iter()
            .flatten()
            .flatten();
        entries
            .filter_map(move |entry| Some((period_of(entry.file_name().to_str()?)?, entry.path())))
    }
}

/// Takes the lock of the folder, which is made if it is missing.
fn claim(root: &Path, network: &Network) -> anyhow::Result<File> {
    lanternway_files::check_not_an_authoritys(root)?;
    let index = read_index(root);
    anyhow::ensure!(
        index.is_none_or(|it| it.network == network.id()),
        "{} is another network's mirror; give each network its own folder",
        root.display()
    );
    let own = root.join(OWN_FOLDER);
    let lock = create_folder(&own).and_then(|()| File::create(own.join(LOCK_FILE)));
    give_to_parents_owner(&own.join(LOCK_FILE));
    let lock =
        lock.with_context(|| format!("{} can't be used as a mirror's folder", root.display()))?;
    take_over(
        || lock.try_lock(),
        |error| matches!(error, TryLockError::WouldBlock),
    )
    .with_context(|| {
        format!(
            "another `lanternway mirror` may be keeping {}",
            root.display()
        )
    })?;
    Ok(lock)
}

fn list_period(name: &str) -> Option<Period> {
    name.parse().ok().map(Period)
}

/// Makes it, and any above it that are missing. A power cut must not leave an index that names a lost folder.
fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_folder(parent)?;
    lanternway_files::create_dir(&path)?;
    give_to_parents_owner(&path);
    Ok(())
}

/// The service must be able to remove what root has made in its folder. Anyone else keeps what they made.
fn give_to_parents_owner(path: &Path) {
    if let Some(Ok(parent)) = path.parent().map(fs::metadata) {
        let _ = lchown(path, Some(parent.uid()), Some(parent.gid()));
    }
}

/// Whether new clients may reach the list of `period` from the snapshot of `start`.
fn may_start(start: Period, period: Period) -> bool {
    (period.0.checked_sub(start.0)).is_some_and(|age| age < SNAPSHOT_PERIODS)
}

fn read_index(root: &Path) -> Option<Index> {
    Index::parse(&fs::read(root.join(INDEX_PATH)).ok()?)
}

impl fmt::Display for Published {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            period,
            snapshot_period,
            ..
        } = self;
        write!(
            f,
            "period {period} is mirrored; new clients start from the snapshot of period {snapshot_period}"
        )
    }
}

#[test]
#[ignore = "needs root"]
fn what_root_makes_in_a_services_mirror_is_the_services() {
    use lanternway_format::{Timestamp, testing::TestNetwork};
    let test = TestNetwork::new(Timestamp::from_secs(60), std::time::Duration::from_secs(60));
    let root = tempfile::tempdir().unwrap();
    lchown(root.path(), Some(4001), Some(4001)).unwrap();
    Folder::open(root.path(), &test.network).unwrap();
    create_folder(&root.path().join("v1/list/7")).unwrap();
    for made in [&format!("{OWN_FOLDER}/lock"), OWN_FOLDER, "v1", "v1/list/7"] {
        let owner = fs::metadata(root.path().join(made)).unwrap().uid();
        assert_eq!(owner, 4001, "{made}");
    }
}

/// A download resumes only while new clients start from the same snapshot.
#[test]
#[should_panic(expected = "the snapshot was replaced in period 25")]
fn a_snapshot_can_be_resumed_after_24_periods() {
    use lanternway_format::testing::{TestNetwork, entry};
    let (clock, hour) = (
        lanternway_net::Clock::system(),
        std::time::Duration::from_hours(1),
    );
    let test = TestNetwork::new(clock.now() - hour * 25, hour);
    let root = tempfile::tempdir().unwrap();
    let mut folder = Folder::open(root.path(), &test.network).unwrap();
    let (archive, worker) = Archive::open_stepped(&folder.history(), &test.network, clock).unwrap();
    let mut parent = None;
    for period in [1, 24, 25].map(Period) {
        let list = test.sign(test.body(period, parent.as_ref(), vec![entry(0)]));
        archive.insert(parent.insert(list).clone()).unwrap();
        worker.catch_up();
        let published = folder.publish(&archive).unwrap().unwrap();
        assert_eq!(published.period, period);
        assert_eq!(
            published.snapshot_period,
            Period(1),
            "the snapshot was replaced in period {period}"
        );
    }
}
