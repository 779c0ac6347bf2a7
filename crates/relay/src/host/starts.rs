//! Which edits of a host's file start a relay, and so undo its farewell.
//!
//! Only one does: to add a relay that the file was without. A section's name and folder don't tell which relay it is,
//! and its key may be slow to read. So each new agent is handed the commands of all that were in the file before it,
//! and takes its relay's once it has the key.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use lanternway_announce::Command;
use lanternway_format::{Entry, Fingerprint, Word};

type Commands = BTreeMap<Fingerprint, Command>;

/// The sections as they were before an edit.
pub(super) struct Earlier {
    by_name: BTreeMap<Word, Start>,
    by_folder: BTreeMap<PathBuf, Start>,
    relays: Arc<Commands>,
    /// Those of the sections that the edit ends, and those that these may have been meant for.
    displaced: Arc<Commands>,
}

/// One section, for as long as it keeps its folder and its key file. Clones share it.
#[derive(Clone)]
pub(super) struct Start {
    dir: PathBuf,
    state: Arc<Mutex<State>>,
}

#[derive(Clone, Default)]
struct State {
    /// For a relay that nobody had. It is made with the section, and kept until a key has been read.
    unused: Option<Command>,
    /// The file's relays before each edit since a key was last read, oldest first.
    handed: Vec<Arc<Commands>>,
    /// Each relay that the section has had, so that to mend a mistyped folder is no start.
    had: Commands,
    last: Option<Fingerprint>,
    /// The relays that lost their sections when it came. It may be a rename that went wrong, and to mend that is no start.
    meant: Arc<Commands>,
    /// When it then first read a key.
    served_since: Option<Instant>,
}

impl State {
    /// A section that has long served a relay of its own was no slip. Once the list has dropped the other relay, its
    /// old command could also take another host's last upload for a farewell.
    fn still_meant(&self, period: Duration) -> Option<Arc<Commands>> {
        let longest = period * Entry::IDLE_DOCUMENTS as u32;
        (self.served_since.is_none_or(|it| it.elapsed() < longest)).then(|| self.meant.clone())
    }
}

impl Earlier {
    pub fn of(
        by_name: BTreeMap<Word, Start>,
        goes_on: impl Fn(&Word) -> bool,
        period: Duration,
    ) -> Self {
        let relay = |start: &Start| {
            let state = start.state();
            state.last.map(|id| (id, state.had[&id].clone()))
        };
        let ended = || by_name.iter().filter(|it| !goes_on(it.0)).map(|it| it.1);
        let mut meant = Vec::from_iter(ended().filter_map(|it| it.state().still_meant(period)));
        meant.dedup_by(|one, other| Arc::ptr_eq(one, other));
        let meant = meant.iter().flat_map(|it| Commands::clone(it));
        Self {
            displaced: Arc::new(meant.chain(ended().filter_map(relay)).collect()),
            relays: Arc::new(by_name.values().filter_map(relay).collect()),
            by_folder: BTreeMap::from_iter(by_name.values().map(|it| (it.dir.clone(), it.clone()))),
            by_name,
        }
    }

    /// For a section that is new, or has another folder or key file.
    pub fn start(&self, name: &Word, dir: &Path) -> Start {
        let before = self.by_folder.get(dir).or(self.by_name.get(name));
        let mut state = before.map(|it| it.state().clone()).unwrap_or_default();
        state.unused.get_or_insert_default();
        state.handed.push(self.relays.clone());
        (state.meant, state.served_since) = (self.displaced.clone(), None);
        Start {
            dir: dir.into(),
            state: Arc::new(Mutex::new(state)),
        }
    }
}

impl Start {
    /// The command that the section's agent continues, now that it has this relay's key.
    pub fn command(&self, id: Fingerprint) -> Command {
        let mut state = self.state();
        let (handed, unused) = (std::mem::take(&mut state.handed), state.unused.take());
        let known = (handed.iter().rev().find_map(|it| it.get(&id))).or(state.had.get(&id));
        let known = known.or(state.meant.get(&id));
        let command = known.cloned().or(unused).unwrap_or_default();
        state.had.insert(id, command.clone());
        state.last = Some(id);
        state.served_since.get_or_insert_with(Instant::now);
        command
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_section_stands_for_the_one_before_until_it_has_long_served_another_relay() {
        let (name, dir): (Word, _) = ("a".parse().unwrap(), Path::new("a"));
        let [first, second] = [1, 2].map(|it| Fingerprint([it; 16]));
        let hour = Duration::from_secs(3600);
        for (has_served, period, stands) in [
            (true, hour, true),
            (true, Duration::ZERO, false),
            (false, Duration::ZERO, true),
        ] {
            let without =
                |start| Earlier::of(BTreeMap::from([(name.clone(), start)]), |_| false, period);
            let start = Earlier::of(BTreeMap::new(), |_| false, period).start(&name, dir);
            start.command(first);
            let next = without(start).start(&"b".parse().unwrap(), Path::new("b"));
            if has_served {
                next.command(second);
            }
            assert_eq!(without(next).displaced.contains_key(&first), stands);
        }
    }
}
