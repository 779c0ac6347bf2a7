//! Each relay's history of flags and weight, and the relays that have left the list.
//!
//! It all follows from the store's chain. So an index that is damaged, or of another layout, is made again.

mod guarded;
mod leavers;
mod query;
mod row;
mod search;
mod tables;
mod totals;

use std::collections::BTreeMap;
use std::io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, anyhow, ensure};
use lanternway_format::{Document, DocumentId, Period, binary};
use redb::{Database, ReadTransaction, ReadableDatabase as _, ReadableTable as _, TableDefinition};

use crate::store::Shelf;
use crate::{Catalog, Hole, Store, locked};
use guarded::GuardedFile;
use leavers::LEAVERS;
pub(crate) use query::parameters;
pub use query::{MAX_CHANGES, MAX_RELAYS, Query};
pub(crate) use row::Row;
pub use search::{Found, Point, Relay};
use tables::{Batch, CHANGES, SHELVES};
use totals::TOTALS;
pub use totals::{Sum, Table, Totals};

const FILE: &str = "index.redb";
/// Raised with any change to the tables.
const LAYOUT: u32 = 3;
/// The layout and the void periods that the index was made by.
const BASIS: TableDefinition<(), &[u8]> = TableDefinition::new("basis");
const CACHE_BYTES: usize = 128 << 20;
/// A write touches most of a shelf's pages however few lists it has, and a new list waits for the one under way.
const BATCH_LISTS: usize = 64;
/// Rebuilding lists is nearly all the work of making an index again.
const SHELVES_AT_ONCE: usize = 4;

/// Answers queries about the relays of a store's lists. All calls block.
pub struct Index {
    path: PathBuf,
    store: Arc<Store>,
    /// It is closed after any failure, since it then refuses all writes.
    database: Mutex<Option<Database>>,
    view: Mutex<Option<Arc<View>>>,
}

/// The tables and the newest list, as of one moment.
struct View {
    tables: ReadTransaction,
    newest: Document,
    /// Those that have lists of the chain, the newest first.
    shelves: Vec<Shelf>,
    is_complete: bool,
    holes: Vec<Hole>,
    /// The totals of the lists that the chain has passed over. They are few, so each start adds them up again.
    passed_over: BTreeMap<DocumentId, Totals>,
}

impl View {
    /// It may lack a list that has just come, or tables would be refused for a moment in every period. But it must know
    /// of any hole before that.
    fn is_whole(&self, catalog: &Catalog) -> bool {
        let is_known = |list: DocumentId| list.period <= self.newest.period();
        let follows =
            |list| !catalog.lacks_parent(list) && catalog.parent(list).is_none_or(is_known);
        self.is_complete && (catalog.newest()).is_none_or(|it| is_known(it) || follows(it))
    }
}

/// A shelf that doesn't match the chain.
struct Task<'a> {
    shelf: Shelf,
    /// The chain's lists on it, after the last one before it if there is any.
    lists: &'a [DocumentId],
    /// How many of them it has. With none, what it has is out of date.
    done: usize,
}

impl Index {
    /// The index in an archive's folder. It answers once it has been [advanced](Self::advance).
    pub fn new(folder: &Path, store: Arc<Store>) -> Self {
        Self {
            path: folder.join(FILE),
            store,
            database: Mutex::default(),
            view: Mutex::default(),
        }
    }

    /// Takes in some of the lists that it lacks, from the newest shelves first. Returns whether any remain.
    pub fn advance(&self) -> anyhow::Result<bool> {
        let mut slot = locked(&self.database);
        let advanced = without_panic(|| {
            // A query that failed has taken the view away, to have the file checked.
            let open = slot.take().filter(|_| locked(&self.view).is_some());
            let database = open.map_or_else(|| self.open(), Ok)?;
            self.advance_in(slot.insert(database))
        });
        if advanced.is_err() {
            (*locked(&self.view), *slot) = (None, None);
        }
        advanced.with_context(|| self.path.display().to_string())
    }

    /// One page of the relays that match.
    pub fn find(&self, query: &Query) -> anyhow::Result<Found> {
        self.read(|view| {
            let mut found = search::find(view, self.store.network().schedule(), query)?;
            found.complete &= view.is_whole(&self.store.catalog());
            Ok(found)
        })
    }

    /// The totals of the first `most` lists of these periods. This fails until the lists held have been indexed.
    pub fn totals(&self, periods: RangeInclusive<Period>, most: usize) -> anyhow::Result<Table> {
        let catalog = self.store.catalog();
        let read = |view: &View| {
            let table = totals::read(view, periods.clone(), most)?;
            Ok((view.is_whole(&catalog), view.newest.period(), table))
        };
        let (is_whole, indexed, mut table) = self.read(read)?;
        ensure!(is_whole, "the index is still being made");
        let is_due = |it: &DocumentId| it.period > indexed && periods.contains(&it.period);
        if let Some(new) = catalog.newest().filter(is_due) {
            let totals = Totals::of(&self.list(new, None)?);
            table.rows.push((new.period, totals));
            table.rows.truncate(most);
        }
        Ok(table)
    }

    fn read<T>(&self, work: impl FnOnce(&View) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let view = locked(&self.view).clone();
        let view = view.context("the index isn't ready")?;
        without_panic(|| work(&view)).inspect_err(|_| *locked(&self.view) = None)
    }

    fn advance_in(&self, database: &Database) -> anyhow::Result<bool> {
        let catalog = self.store.catalog();
        let due = tasks(database, catalog.chain())?;
        std::thread::scope(|scope| {
            let start = |task| scope.spawn(move || without_panic(|| self.work_on(database, task)));
            let workers = Vec::from_iter(due.iter().take(SHELVES_AT_ONCE).map(start));
            (workers.into_iter()).try_for_each(|it| it.join().expect("its panics are caught"))
        })?;
        let shown = locked(&self.view).clone();
        let passed_over = self.add_up(catalog.passed_over(), shown.as_deref())?;
        let is_complete = tasks(database, catalog.chain())?.is_empty()
            && passed_over.len() == catalog.passed_over().count();
        let shown = shown.map(|view| view.newest.clone());
        let newest = (shown.filter(|it| Some(it.id()) == catalog.newest()))
            .or_else(|| self.store.list(catalog.newest()?));
        if let Some(newest) = newest {
            let lists = catalog.chain().iter().rev();
            let mut shelves = Vec::from_iter(lists.map(|list| Shelf::of(list.period)));
            shelves.dedup();
            *locked(&self.view) = Some(Arc::new(View {
                tables: database.begin_read()?,
                newest,
                shelves,
                is_complete,
                holes: catalog.holes().collect(),
                passed_over,
            }));
        }
        Ok(!is_complete)
    }

    /// The totals of those lists that `before` has, and of a batch more.
    fn add_up(
        &self,
        lists: impl Iterator<Item = DocumentId>,
        before: Option<&View>,
    ) -> anyhow::Result<BTreeMap<DocumentId, Totals>> {
        let (mut all, mut added) = (BTreeMap::new(), 0);
        for id in lists {
            if let Some(known) = before.and_then(|it| it.passed_over.get(&id)) {
                all.insert(id, known.clone());
            } else if added < BATCH_LISTS {
                all.insert(id, Totals::of(&self.list(id, None)?));
                added += 1;
            }
        }
        Ok(all)
    }

    fn list(&self, id: DocumentId, neighbour: Option<&Document>) -> anyhow::Result<Document> {
        (self.store.list_near(id, neighbour))
            .with_context(|| format!("period {} can't be read", id.period))
    }

    fn work_on(&self, database: &Database, task: &Task) -> anyhow::Result<()> {
        let lists = &task.lists[..task.lists.len().min(task.done + BATCH_LISTS)];
        let (mut batch, mut previous) = (Batch::default(), None);
        for (place, id) in lists.iter().enumerate().skip(task.done.saturating_sub(1)) {
            let list = self.list(*id, previous.as_ref())?;
            if place >= task.done && Shelf::of(id.period) == task.shelf {
                batch.add(previous.as_ref(), &list);
            }
            previous = Some(list);
        }
        let transaction = database.begin_write()?;
        if task.done == 0 {
            tables::clear(&transaction, task.shelf)?;
        }
        batch.write(&transaction, task.shelf, lists)?;
        Ok(transaction.commit()?)
    }

    fn open(&self) -> anyhow::Result<Database> {
        let open = || without_panic(|| Ok(self.open_as_it_is()?));
        open().or_else(|error| {
            // A full disk says nothing against the file.
            if matches!(error.downcast_ref(), Some(redb::Error::Io(it)) if matches!(it.kind(), StorageFull | QuotaExceeded | FileTooLarge)) {
                return Err(error);
            }
            tracing::warn!("{} is made again: {error}", self.path.display());
            std::fs::remove_file(&self.path).context(error)?;
            open()
        })
    }

    fn open_as_it_is(&self) -> Result<Database, redb::Error> {
        let file = GuardedFile::open(&self.path, self.store.stalls.clone())?;
        let mut database =
            (Database::builder().set_cache_size(CACHE_BYTES)).create_with_backend(file)?;
        // It reads every page that is in use, so the file knows from here on what each should be.
        database.check_integrity()?;
        let basis = binary::encode(&(LAYOUT, &self.store.network().file().void));
        let transaction = database.begin_write()?;
        let mut table = transaction.open_table(BASIS)?;
        if table.get(())?.is_some_and(|it| it.value() != basis) {
            let cause = "it was made by another release, or with other void periods";
            return Err(std::io::Error::other(cause).into());
        }
        table.insert((), &basis[..])?;
        drop(table);
        transaction.open_table(SHELVES)?;
        transaction.open_table(CHANGES)?;
        transaction.open_table(LEAVERS)?;
        transaction.open_table(TOTALS)?;
        transaction.commit()?;
        Ok(database)
    }
}

fn tasks<'a>(database: &Database, chain: &'a [DocumentId]) -> anyhow::Result<Vec<Task<'a>>> {
    let mut tasks = Vec::new();
    let (shelves, mut rest) = (database.begin_read()?.open_table(SHELVES)?, chain);
    while let Some(last) = rest.last() {
        let shelf = Shelf::of(last.period);
        let start = rest.partition_point(|list| Shelf::of(list.period) < shelf);
        let lists = &rest[start.saturating_sub(1)..];
        let has = shelves.get(shelf.0)?.map(|it| binary::decode(it.value()));
        let has: Vec<DocumentId> = has.transpose()?.unwrap_or_default();
        if has != lists {
            let done = if lists.starts_with(&has) {
                has.len()
            } else {
                0
            };
            tasks.push(Task { shelf, lists, done });
        }
        rest = &rest[..start];
    }
    Ok(tasks)
}

/// The database panics on some damaged files.
fn without_panic<T>(work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(anyhow!("the index is damaged")))
}
