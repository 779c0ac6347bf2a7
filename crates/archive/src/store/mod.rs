//! An archive's folder.
//!
//! Each file is written once, whole, and never changed. So a kill or a full disk harms nothing that is there, a
//! copy of a running archive is an archive, and readers need no lock. All calls block.

mod catalog;
mod doubts;
mod folder;
mod losses;
mod parity;
mod record;
mod stalls;
mod unfit;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::Read as _;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use lanternway_files::checked;
use lanternway_files::config::FileError;
use lanternway_format::{Document, DocumentId, Network, Period, Trust, UnverifiedDocument};
use lanternway_protocol::Evidence;

use crate::{MAX_VOTES_BYTES, locked};
pub use catalog::{Catalog, Hole};
use parity::{Content, Files};
pub(crate) use record::Shelf;
use record::{Link, Record};
pub(crate) use stalls::Stalls;
use unfit::Unfit;

/// One each for the newest, a walk along the chain, the index and a reader. Each takes megabytes.
const LISTS_AT_HAND: usize = 4;
/// A file waits for others to share its parity only while its list is among so many of the newest, so that the
/// authorities can still replace it. The rest of their time is slack.
const WAITING_LISTS: usize = Evidence::DUE_LISTS * 3 / 4;
const VOTES_ZSTD_LEVEL: i32 = 9;

/// The lists, annexes and votes in a folder.
pub struct Store {
    folder: PathBuf,
    shelves: PathBuf,
    network: Arc<Network>,
    catalog: Mutex<Arc<Catalog>>,
    /// The latest used comes first.
    at_hand: Mutex<VecDeque<UnverifiedDocument>>,
    /// Held while files are added or listed, so that the catalog misses none. It has the writer's lock file.
    turn: Mutex<Option<File>>,
    /// Those on which a file was found unreadable since they were last checked.
    harmed: Mutex<BTreeSet<Shelf>>,
    /// The files and folders whose last read failed. That is no proof that they are gone.
    unreadable: Mutex<BTreeMap<PathBuf, Shelf>>,
    unfit: Mutex<Unfit>,
    /// Whether the newest list had expired at the last scrub, so that the authorities may be gone for good.
    has_ended: AtomicBool,
    /// Those that have got a file since then which is too old to wait for its parity, or whose parity may have better votes.
    bare: Mutex<BTreeSet<Shelf>>,
    /// A reader changes nothing.
    is_writer: bool,
    /// What a reader has made again from parity, by the file that should have it.
    restored: Mutex<BTreeMap<PathBuf, (Record, Vec<u8>)>>,
    /// Those whose parity a reader has tried for votes that it lacks.
    searched: Mutex<BTreeSet<Shelf>>,
    was_removed: AtomicBool,
    pub(crate) stalls: Arc<Stalls>,
}

impl Store {
    /// Whether this is an archive's folder, of any format.
    pub fn is_at(folder: &Path) -> bool {
        folder.join(folder::MARKER).exists()
    }

    /// Opens or makes a folder, as its only writer.
    pub fn open(folder: &Path, network: Arc<Network>) -> Result<Self, FileError> {
        let lock = folder::claim(folder, &network)?;
        Self::scan(folder, network, Some(lock))
    }

    /// Opens a folder only to read it. An archive may be running there.
    pub fn read(folder: &Path, network: Arc<Network>) -> Result<Self, FileError> {
        folder::check(folder, &network)?;
        let store = Self::scan(folder, network, None)?;
        store.mend_in_memory();
        Ok(store)
    }

    fn scan(folder: &Path, network: Arc<Network>, lock: Option<File>) -> Result<Self, FileError> {
        let store = Self {
            folder: folder.into(),
            shelves: folder.join(folder::SHELVES),
            network,
            catalog: Mutex::default(),
            at_hand: Mutex::default(),
            is_writer: lock.is_some(),
            turn: Mutex::new(lock),
            harmed: Mutex::default(),
            unreadable: Mutex::default(),
            unfit: Mutex::default(),
            has_ended: AtomicBool::default(),
            bare: Mutex::default(),
            restored: Mutex::default(),
            searched: Mutex::default(),
            was_removed: AtomicBool::default(),
            stalls: Arc::default(),
        };
        let mut found = BTreeSet::new();
        for shelf in store.shelves_on_disk()? {
            // Votes are most of the bytes, and no list rests on them. So a start doesn't read them.
            let identify = |path: &PathBuf| {
                Record::of_votes_at(path).or_else(|| Some(store.read_file(shelf, path)?.0))
            };
            found.extend(store.files(shelf)?.iter().filter_map(identify));
        }
        store.edit(|records| *records = found);
        // A file that is gone shows only by what is lacking, and parity may have it.
        let catalog = store.catalog();
        let parents = catalog.lists().filter_map(|list| catalog.parent(list));
        let lacking = (catalog
            .records
            .iter()
            .map(|record| record.list())
            .chain(parents))
        .filter(|list| !catalog.holds(*list) && !store.network.is_void(list.period));
        locked(&store.harmed).extend(lacking.map(|list| Shelf::of(list.period)));
        Ok(store)
    }

    /// The network whose lists it keeps.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// What it has now.
    pub fn catalog(&self) -> Arc<Catalog> {
        locked(&self.catalog).clone()
    }

    /// A list with its annex, if it can be rebuilt. Its signatures are checked again.
    pub fn list(&self, id: DocumentId) -> Option<Document> {
        self.list_near(id, None)
    }

    /// The same, sooner if the caller holds a `neighbour` of it.
    pub(crate) fn list_near(
        &self,
        id: DocumentId,
        neighbour: Option<&Document>,
    ) -> Option<Document> {
        let rebuilt = self.rebuild_near(id, neighbour.map(|it| &**it))?;
        let verified = Trust::new(self.network.clone()).verify(rebuilt);
        let warn = |error: &_| tracing::warn!("the stored list of period {}: {error}", id.period);
        verified.inspect_err(warn).ok()
    }

    /// The list of a period. Of twins, it is the one that the chain has.
    pub fn list_of(&self, period: Period) -> Option<Document> {
        self.list(*self.catalog().of_period(period).first()?)
    }

    /// The votes and uploads behind a list, as an authority serves them.
    pub fn votes(&self, id: DocumentId) -> Option<Vec<u8>> {
        let read = || {
            self.decode(Record::Votes(id), |packed| {
                let (unpacked, mut votes) = (zstd::Decoder::new(packed).ok()?, Vec::new());
                let read = (unpacked.take(MAX_VOTES_BYTES as u64)).read_to_end(&mut votes);
                read.ok().map(|_| votes)
            })
        };
        read().or_else(|| {
            // A file that is gone shows no damage.
            let shelf = Shelf::of(id.period);
            if !self.is_writer && locked(&self.searched).insert(shelf) {
                locked(&self.harmed).insert(shelf);
            }
            self.mend_in_memory().then(read)?
        })
    }

    /// Stores a list durably, as a delta from a near one of its shelf.
    pub fn add(&self, document: &Document) -> Result<(), FileError> {
        let (_turn, catalog, list) = (self.take_turn()?, self.catalog(), document.id());
        if catalog.holds(list) {
            return Ok(());
        }
        let base = catalog.first_base(list).and_then(|it| self.rebuild(it));
        self.write_link(base.as_ref(), document)
    }

    /// Stores the votes behind a list, which the caller has checked.
    pub fn add_votes(&self, list: DocumentId, votes: &[u8]) -> Result<(), FileError> {
        let packed = zstd::bulk::compress(votes, VOTES_ZSTD_LEVEL);
        let packed = packed.map_err(|error| FileError::new(&self.shelves, error))?;
        let _turn = self.take_turn()?;
        self.write(Record::Votes(list), &packed)
    }

    /// Mends a shelf on which damage has shown, or writes one of the further deltas and snapshots that keep reads
    /// short and damage small. Returns whether there was anything to do.
    pub fn reinforce(&self) -> Result<bool, FileError> {
        self.reinforce_while(|| false)
    }

    /// The same, for a caller that can tell whether older lists are still coming in.
    pub fn reinforce_while(&self, is_filling: impl Fn() -> bool) -> Result<bool, FileError> {
        let harmed = locked(&self.harmed).last().copied();
        if let Some(shelf) = harmed {
            return self.check(shelf).map(|()| true);
        }
        let Some(link) = self.catalog().lacking_links(is_filling()).next() else {
            return Ok(false);
        };
        // If either can't be rebuilt it has left the catalog, and other links are lacking.
        let base = link.base.and_then(|base| self.rebuild(base));
        if base.is_some() == link.base.is_some()
            && let Some(list) = self.rebuild(link.list)
        {
            let _turn = self.take_turn()?;
            self.write_link(base.as_ref(), &list)?;
        }
        Ok(true)
    }

    /// Checks and mends one shelf, and any that has just got old files. Successive `round`s go through all of them.
    ///
    /// `round` is the present period.
    pub fn scrub(&self, round: usize) -> Result<(), FileError> {
        if let Some(newest) = self.catalog().newest() {
            let schedule = self.network.schedule();
            let has_ended =
                schedule.usable_until(newest.period) <= schedule.valid_after(Period(round as u64));
            if self.has_ended.swap(has_ended, Relaxed) != has_ended {
                locked(&self.bare).insert(Shelf::of(newest.period));
            }
        }
        let bare = locked(&self.bare).clone();
        bare.into_iter().try_for_each(|shelf| self.check(shelf))?;
        let mut shelves = self.shelves_on_disk()?;
        shelves.extend(self.catalog().records.iter().map(|record| record.shelf()));
        // Every other round goes to the newest two, since the authorities can still replace what they have.
        let reach = if round.is_multiple_of(2) {
            2
        } else {
            usize::MAX
        };
        let Some(&shelf) = shelves
            .iter()
            .nth_back(round / 2 % shelves.len().clamp(1, reach))
        else {
            return Ok(());
        };
        self.check(shelf)
    }

    /// Checks and mends the shelf that a `lot` picks. An archive that runs only at one hour of each day would otherwise
    /// never see the rounds of some.
    pub fn scrub_by_lot(&self, lot: usize) -> Result<(), FileError> {
        let shelves = self.shelves_on_disk()?;
        let shelf = shelves.iter().nth(lot % shelves.len().max(1));
        shelf.map_or(Ok(()), |it| self.check(*it))
    }

    /// Reads every file of a shelf, takes note of those that are damaged, gone or put back, and sees to their parity.
    fn check(&self, shelf: Shelf) -> Result<(), FileError> {
        let checked = self.read_and_mend(shelf);
        // Only now, or a reply could take a file that is about to be mended for one that is lacking.
        locked(&self.harmed).remove(&shelf);
        checked
    }

    fn read_and_mend(&self, shelf: Shelf) -> Result<(), FileError> {
        let _turn = self.take_turn()?;
        let files = self.note_read(shelf, &shelf.path(&self.shelves), self.files(shelf))?;
        let read = (files.into_iter()).filter_map(|path| self.read_file(shelf, &path));
        let mut sound = Files::from_iter(read.map(|(record, it)| (record, Content::of(&it))));
        let catalog = self.catalog();
        let may_wait = |record| self.may_wait(&catalog, record);
        let mended = parity::mend_and_cover(self, shelf, &mut sound, may_wait);
        if mended.is_ok() {
            locked(&self.bare).remove(&shelf);
        }
        self.edit(|records| {
            records.retain(|record| record.shelf() != shelf);
            records.extend(sound.into_keys());
        });
        mended
    }

    /// Whether a file may wait for others to share its parity.
    fn may_wait(&self, catalog: &Catalog, record: Record) -> bool {
        let too_old = catalog.chain().iter().nth_back(WAITING_LISTS);
        !self.has_ended.load(Relaxed)
            && (catalog.newest()).is_some_and(|it| Shelf::of(it.period) == record.shelf())
            && too_old.is_none_or(|it| record.list().period > it.period)
    }

    fn rebuild(&self, id: DocumentId) -> Option<UnverifiedDocument> {
        self.rebuild_near(id, None)
    }

    /// Each failure takes a link out of the catalog, so the next route is another.
    fn rebuild_near(
        &self,
        id: DocumentId,
        neighbour: Option<&UnverifiedDocument>,
    ) -> Option<UnverifiedDocument> {
        let list = loop {
            let at_hand = locked(&self.at_hand).clone();
            let find = |id| {
                at_hand
                    .iter()
                    .chain(neighbour)
                    .find(|it| it.id() == id)
                    .cloned()
            };
            if let Some(list) = find(id) {
                break list;
            }
            let route = self.catalog().route(id, |base| find(base).is_some())?;
            let follow = |base: Option<UnverifiedDocument>, link: &Link| {
                let apply = |delta: &[u8]| apply(base.as_ref(), delta, link.list);
                self.decode(Record::List(*link), apply).map(Some)
            };
            if let Some(Some(list)) = route.iter().try_fold(route[0].base.and_then(find), follow) {
                break list;
            }
        };
        self.keep_at_hand(list.clone());
        Some(list)
    }

    fn keep_at_hand(&self, list: UnverifiedDocument) {
        let mut at_hand = locked(&self.at_hand);
        at_hand.retain(|it| it.id() != list.id());
        at_hand.push_front(list);
        at_hand.truncate(LISTS_AT_HAND);
    }

    fn write_link(
        &self,
        base: Option<&UnverifiedDocument>,
        list: &UnverifiedDocument,
    ) -> Result<(), FileError> {
        let record = Record::List(Link {
            list: list.id(),
            parent: list.unverified_body().parent,
            base: base.map(UnverifiedDocument::id),
        });
        let delta = lanternway_codec::encode_from(base, list);
        // Otherwise a fault would show only when nobody has the list any more.
        let rebuilt = apply(base, &delta, list.id()).filter(|rebuilt| rebuilt == list);
        let unfit = || FileError::new(&record.path(&self.shelves), "it wouldn't rebuild its list");
        self.keep_at_hand(rebuilt.ok_or_else(unfit)?);
        self.write(record, &delta)
    }

    fn write(&self, record: Record, payload: &[u8]) -> Result<(), FileError> {
        assert!(self.is_writer, "a reader writes nothing");
        (self.stalls).time(|| record.write(&self.shelves, payload))?;
        if let Record::Votes(list) = record {
            locked(&self.unfit).lists.remove(&list);
        }
        let newest_shelf = || self.catalog().newest().map(|it| Shelf::of(it.period));
        let before = newest_shelf();
        self.edit(|records| records.extend([record]));
        // No more files will come to share the parity of a shelf that has stopped being the newest.
        let left = before.filter(|_| newest_shelf() != before);
        let due = (!self.may_wait(&self.catalog(), record)).then(|| record.shelf());
        locked(&self.bare).extend(left.into_iter().chain(due));
        Ok(())
    }

    /// What `decode` makes of a record's payload. If that is nothing, the record leaves the catalog.
    fn decode<T>(&self, record: Record, decode: impl FnOnce(&[u8]) -> Option<T>) -> Option<T> {
        self.catalog().records.get(&record)?;
        let path = record.path(&self.shelves);
        let read = self.read_file(record.shelf(), &path);
        let is_harmed = read.is_none();
        match read.map(|(_, payload)| decode(&payload)) {
            Some(Some(decoded)) => return Some(decoded),
            // It is as it was written, so the fault may be this program's, and the file stays.
            Some(None) => tracing::error!("this release can't decode {}", path.display()),
            None => {}
        }
        self.edit(|records| records.retain(|it| *it != record));
        // Again, in case a check has ended since the read.
        locked(&self.harmed).extend(is_harmed.then(|| record.shelf()));
        None
    }

    /// A file that can't be read now stays where it is, for a later check.
    fn read_file(&self, shelf: Shelf, path: &Path) -> Option<(Record, Vec<u8>)> {
        match self.note_read(shelf, path, self.read_record(path)) {
            Ok(Some(read)) => return Some(read),
            Ok(None) => self.set_aside(path),
            Err(_) => {}
        }
        locked(&self.harmed).insert(shelf);
        None
    }

    fn set_aside(&self, path: &Path) {
        match self.is_writer.then(|| checked::set_aside(path)) {
            Some(Ok(aside)) => tracing::error!("a damaged file is now {}", aside.display()),
            Some(Err(error)) => tracing::error!("{error}"),
            None => tracing::warn!("{} is damaged", path.display()),
        }
    }

    fn edit(&self, edit: impl FnOnce(&mut BTreeSet<Record>)) {
        let mut catalog = locked(&self.catalog);
        let mut records = catalog.records.clone();
        edit(&mut records);
        for list in &locked(&self.unfit).lists {
            records.remove(&Record::Votes(*list));
        }
        *catalog = Arc::new(Catalog::new(records, &self.network));
    }

    fn shelves_on_disk(&self) -> Result<BTreeSet<Shelf>, FileError> {
        let shelf = |path: &PathBuf| path.file_name()?.to_str()?.parse().ok().map(Shelf);
        Ok(self
            .paths_in(&self.shelves)?
            .iter()
            .filter_map(shelf)
            .collect())
    }

    fn files(&self, shelf: Shelf) -> Result<Vec<PathBuf>, FileError> {
        let mut paths = self.paths_in(&shelf.path(&self.shelves))?;
        paths.retain(|path| Record::may_be_at(path));
        Ok(paths)
    }

    fn paths_in(&self, folder: &Path) -> Result<Vec<PathBuf>, FileError> {
        let _use = self.stalls.begin();
        let paths = fs::read_dir(folder).and_then(|all| all.map(|it| Ok(it?.path())).collect());
        match paths {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(Vec::new()),
            paths => paths.map_err(|error| FileError::new(folder, error)),
        }
    }
}

fn apply(
    base: Option<&UnverifiedDocument>,
    delta: &[u8],
    expected: DocumentId,
) -> Option<UnverifiedDocument> {
    let list = lanternway_codec::decode_within(base, delta, usize::MAX).ok()?;
    (list.id() == expected).then_some(list)
}
