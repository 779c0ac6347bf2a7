//! The ledger's two files. The data folder may be deleted, and the key folder may be read-only.
//!
//! Each is written by itself, so that one whose disk hangs holds up neither the other nor a stop.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use lanternway_files::config::FileError;
use lanternway_files::{Draft, checked};
use lanternway_format::binary;
use lanternway_server::Finding;
use tokio::sync::{oneshot, watch};

use super::ledger::Ledger;
use crate::Config;

const NAME: &str = "traffic";
const MAX_BYTES: u64 = 4096;
/// A cache that spends little is stored this often.
const INTERVAL: Duration = Duration::from_secs(60);
/// A write that takes this long has stalled.
const STALL: Duration = Duration::from_secs(5);

pub(super) struct Store([Arc<Copy>; 2]);

struct Copy {
    /// The setting that names its folder.
    folder: &'static str,
    path: PathBuf,
    /// Held by the thread that writes.
    turn: Mutex<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    writing_since: Option<Instant>,
    has_failed: bool,
}

impl Store {
    pub fn new(config: &Config) -> Self {
        let copy = |(folder, path): (_, &Path)| Copy {
            folder,
            path: path.join(NAME),
            turn: Mutex::default(),
            state: Mutex::default(),
        };
        let folders = [("keys", &*config.keys), ("data_dir", &*config.data_dir)];
        Self(folders.map(copy).map(Arc::new))
    }

    /// The later of the two.
    pub fn read(&self) -> Option<Ledger> {
        let paths = || self.0.iter().map(|it| &it.path);
        paths().for_each(|it| Draft::cancel_others(it, &[]));
        let each = paths().filter(|it| it.exists()).map(|it| read(it));
        let sound = each.filter_map(|it| it.inspect_err(|error| tracing::error!("{error}")).ok());
        sound.max_by_key(|ledger| ledger.age)
    }

    /// Writes each file whenever going back to it would gain the cache anything.
    pub async fn keep(&self, ledger: &watch::Sender<Ledger>) -> Infallible {
        let [one, other] = self.0.each_ref().map(|it| it.keep(ledger.subscribe()));
        tokio::select! {
            never = one => never,
            never = other => never,
        }
    }

    /// Writes both, and waits for each until it has stalled.
    pub fn write_last(&self, ledger: &watch::Sender<Ledger>) {
        let (writing, ended) = mpsc::channel::<()>();
        for copy in self.0.iter().filter(|it| !it.has_stalled()) {
            copy.start_write(ledger.subscribe(), writing.clone());
        }
        drop(writing);
        let _ended_or_stalled = ended.recv_timeout(STALL);
    }

    pub fn findings(&self) -> Vec<Finding> {
        let stalled = self.0.iter().filter(|it| it.has_stalled()).map(|it| {
            format!(
                "a write of the file `{NAME}` in its `{}` has not ended",
                it.folder
            )
        });
        let is_unstored = (self.0.iter()).all(|it| it.has_stalled() || it.state().has_failed);
        let unstored = "it can't store its count of traffic, so a restart would forget it; its log has the cause";
        let texts = stalled.chain(is_unstored.then(|| unstored.into()));
        texts.map(Finding::bad).collect()
    }
}

impl Copy {
    async fn keep(self: &Arc<Self>, mut ledger: watch::Receiver<Ledger>) -> Infallible {
        loop {
            let (stored, (writing, ended)) = (ledger.borrow().clone(), oneshot::channel::<()>());
            self.start_write(ledger.clone(), writing);
            let _dropped = ended.await;
            let is_due = |it: &Ledger| it.has_outspent(&stored) || it.age > stored.age + INTERVAL;
            drop(ledger.wait_for(is_due).await);
        }
    }

    /// Writes on a thread that nobody joins, and then drops `writing`.
    fn start_write(
        self: &Arc<Self>,
        ledger: watch::Receiver<Ledger>,
        writing: impl Send + 'static,
    ) {
        let copy = self.clone();
        let write = move || {
            let (_writing, _turn) = (writing, copy.turn.lock().expect("no panic under the lock"));
            copy.state().writing_since = Some(Instant::now());
            let bytes = binary::seal(&*ledger.borrow());
            copy.note(checked::write(&copy.path, &bytes));
        };
        if let Err(error) = std::thread::Builder::new().name(NAME.into()).spawn(write) {
            self.note(Err(FileError::new(&self.path, error)));
        }
    }

    fn note(&self, written: Result<(), FileError>) {
        let state = State {
            writing_since: None,
            has_failed: written.is_err(),
        };
        let had_failed = std::mem::replace(&mut *self.state(), state).has_failed;
        if let (Err(error), false) = (written, had_failed) {
            tracing::warn!(
                "one of the two copies of the count of traffic can't be stored: {error}"
            );
        }
    }

    fn has_stalled(&self) -> bool {
        (self.state().writing_since).is_some_and(|it| it.elapsed() >= STALL)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no panic under the lock")
    }
}

fn read(path: &Path) -> Result<Ledger, FileError> {
    binary::open(&checked::read(path, MAX_BYTES)?).map_err(|error| FileError::new(path, error))
}

#[cfg(test)]
#[tokio::test]
#[allow(
    clippy::await_holding_lock,
    reason = "the lock stands for a disk that hangs"
)]
async fn a_copy_that_hangs_holds_up_neither_the_other_nor_a_stop() {
    use super::ledger::Terms;

    for hung in 0..2 {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [keys, data] = folders.each_ref().map(|it| it.path());
        let text =
            format!("network = 'n'\nkeys = {keys:?}\ndata_dir = {data:?}\nlisten = '[::1]:1'");
        let store = Store::new(&lanternway_files::config::parse_toml(&text).unwrap());
        let terms = Terms {
            cap_bytes: 1 << 40,
            period: INTERVAL,
        };
        let ledger = watch::Sender::new(Ledger::new(terms, 0.5));
        let _hang = store.0[hung].turn.lock().unwrap();
        let spend = async {
            for spent in 1..=3 {
                ledger.send_modify(|it| it.advance(Duration::ZERO, 1));
                let sound = &store.0[1 - hung].path;
                while !read(sound).is_ok_and(|it| it.month_bytes() == spent) {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            }
        };
        tokio::select! {
            never = store.keep(&ledger) => match never {},
            stored = tokio::time::timeout(INTERVAL, spend) => stored.unwrap(),
        }
        store.0[hung].state().writing_since = Some(Instant::now() - STALL);
        ledger.send_modify(|it| it.advance(Duration::ZERO, 1));
        store.write_last(&ledger);
        assert!(store.findings()[0].text.contains(store.0[hung].folder));
    }
}
