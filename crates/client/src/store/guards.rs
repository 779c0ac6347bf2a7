//! The files `guards`, `guard-addresses`, `guard-periods` and `guard-pins`, which are read and written as one.
//!
//! The last three have records under the names in the first. A save puts them in place before `guards`, with
//! the records of the old guards and of the new. So wherever it is cut short, and whenever another client
//! reads, each stored guard has its address, period and pin. They stay four files since earlier releases, which
//! may share the folder, would take a longer `guards` for damage.

use lanternway_files::config::{self, FileError};
use lanternway_files::{Draft, checked, fs};
use lanternway_format::{Fingerprint, binary};
use serde::{Serialize, de::DeserializeOwned};

use super::{Store, Unsaved};
use crate::memory::{Memory, is_stored_alike};
use crate::path_guards::{PathGuards, is_alias};
use crate::pins::Pinned;

const MEMORY_FILE: &str = "guards";
const ADDRESSES_FILE: &str = "guard-addresses";
const PERIODS_FILE: &str = "guard-periods";
const PINS_FILE: &str = "guard-pins";
const FILES: [&str; 4] = [MEMORY_FILE, PINS_FILE, ADDRESSES_FILE, PERIODS_FILE];
/// Far above what the guards and every server of a network file take.
const MAX_FILE_BYTES: u64 = 1 << 20;

impl Store {
    /// Empty in a new folder. It fails if any of the files can't be read.
    pub fn load_memory(&self) -> Result<Memory, FileError> {
        let mut memory = self.load_record(MEMORY_FILE)?.unwrap_or_else(Memory::lost);
        let addresses = self.load_record(ADDRESSES_FILE)?;
        memory.path_guards.recall(addresses.unwrap_or_default());
        let periods = self.load_record(PERIODS_FILE)?;
        (memory.path_guards).recall_periods(periods.unwrap_or_default());
        memory.pins = self.load_pins()?;
        Ok(memory)
    }

    /// Earlier releases let every user of the machine read them.
    #[cfg(unix)]
    pub fn make_guards_private(&self) {
        for path in FILES.map(|name| self.folder.join(name)) {
            // They may be missing, or on a read-only disk.
            let _ = lanternway_files::make_private(&checked::aside_path(&path));
            let _ = lanternway_files::make_private(&path);
        }
    }

    /// What `guards` alone can give. An alias is of no use without its address, and not safe without its pin.
    pub fn load_bare_memory(&self) -> Memory {
        let read = self.load_record(MEMORY_FILE).ok().flatten();
        let mut memory = read.unwrap_or_else(Memory::lost);
        if memory.path_guards.names().any(is_alias) {
            memory.path_guards = PathGuards::default();
        }
        memory
    }

    /// Writes the files to which `memory` adds something, given what is `stored`.
    pub fn save_memory(&self, stored: &Memory, memory: &Memory) -> Result<(), Unsaved> {
        match self.draft_memory(stored, memory)? {
            drafts if drafts.is_empty() => Ok(()),
            drafts => self.commit_memory(drafts, stored),
        }
    }

    /// Whether this program may not even look into the folder, and so can't have stored guards there.
    pub fn is_forbidden(&self) -> bool {
        let found = fs::metadata(self.folder.join(MEMORY_FILE));
        found.is_err_and(|it| it.kind() == std::io::ErrorKind::PermissionDenied)
    }

    /// This is the slow half of a write, so it cancels nobody else's. On a slow disk, none would ever end.
    fn draft_memory(&self, stored: &Memory, memory: &Memory) -> Result<Vec<Draft>, FileError> {
        let (old, new) = (&stored.path_guards, &memory.path_guards);
        let mut drafts = Vec::new();
        if let Some(addresses) = records_to_write(old, new, PathGuards::addresses) {
            drafts.push(self.draft_record(ADDRESSES_FILE, &addresses)?);
        }
        if let Some(periods) = records_to_write(old, new, PathGuards::periods) {
            drafts.push(self.draft_record(PERIODS_FILE, &periods)?);
        }
        let pinned = |name| Some((name, *memory.pins.get(&name)?));
        let pins = Pinned::from_iter(old.names().chain(new.names()).filter_map(pinned));
        if pins.keys().any(|name| !stored.pins.contains_key(name)) {
            drafts.push(self.draft_record(PINS_FILE, &pins)?);
        }
        if !is_stored_alike(stored, memory) {
            drafts.push(self.draft_record(MEMORY_FILE, memory)?);
        }
        Ok(drafts)
    }

    /// Puts the drafts in place in their order, unless other guards or pins than `expected` have been stored.
    ///
    /// The lock may have been taken away during a pause. So all drafts are made before the look: whoever
    /// writes any of the files after that look first cancels those that are left.
    fn commit_memory(&self, drafts: Vec<Draft>, expected: &Memory) -> Result<(), Unsaved> {
        let path = self.folder.join(MEMORY_FILE);
        let cause = "another client wrote it at the same time";
        let overtaken = Err(Unsaved::Overtaken(FileError::new(&path, cause)));
        if drafts.iter().any(Draft::is_cancelled) {
            return overtaken;
        }
        for name in FILES {
            Draft::cancel_others(&self.folder.join(name), &Vec::from_iter(&drafts));
        }
        let is_changed = self.length_of(MEMORY_FILE)?.is_some()
            && (self.load_record(MEMORY_FILE)?).is_some_and(|it| !is_stored_alike(&it, expected));
        if is_changed || self.load_pins()? != expected.pins {
            return overtaken;
        }
        for draft in drafts {
            if !draft.commit()? {
                return overtaken;
            }
        }
        Ok(())
    }

    fn load_pins(&self) -> Result<Pinned, FileError> {
        Ok(self.load_record(PINS_FILE)?.unwrap_or_default())
    }

    /// `None` for a damaged file. One that can't be read is an error, since it may be whole.
    pub(super) fn load_record<T: DeserializeOwned + Default>(
        &self,
        name: &str,
    ) -> Result<Option<T>, FileError> {
        let path = self.folder.join(name);
        let bytes = match self.length_of(name)? {
            None => return Ok(Some(T::default())),
            Some(..=MAX_FILE_BYTES) => config::read_bytes(&path, MAX_FILE_BYTES)?,
            Some(_) => Vec::new(),
        };
        let bare = checked::is_unchecked_record(&bytes).then_some(&bytes[..]);
        let record = (bare.or(checked::content(&bytes))).and_then(|it| binary::decode(it).ok());
        if record.is_none() {
            let _ = checked::set_aside(&path);
            let lost = if name.starts_with("guard") {
                "guards"
            } else {
                name
            };
            tracing::warn!("doing without stored {lost}: {} is damaged", path.display());
        }
        Ok(record)
    }

    /// `None` only if the system says that there is no such file.
    fn length_of(&self, name: &str) -> Result<Option<u64>, FileError> {
        let path = self.folder.join(name);
        match fs::metadata(&path) {
            Ok(found) => Ok(Some(found.len())),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(FileError::new(&path, error)),
        }
    }

    pub(super) fn draft_record(
        &self,
        name: &str,
        record: &impl Serialize,
    ) -> Result<Draft, FileError> {
        self.make_folder()?;
        let path = self.folder.join(name);
        let content = checked::wrap(&binary::encode(record));
        Draft::write_private(&path, &content).or_else(|_| {
            // What a kill left may take the room that the draft needs.
            Draft::cancel_others(&path, &[]);
            self.with_room(|| Draft::write_private(&path, &content))
        })
    }
}

/// The records of the new guards and of the old ones, unless all of the former are stored.
fn records_to_write<T: PartialEq>(
    old: &PathGuards,
    new: &PathGuards,
    of: impl Fn(&PathGuards) -> Vec<(Fingerprint, T)>,
) -> Option<Vec<(Fingerprint, T)>> {
    let (known, mut records) = (of(old), of(new));
    records.iter().find(|it| !known.contains(it))?;
    records.extend((known.into_iter()).filter(|it| new.names().all(|name| name != it.0)));
    Some(records)
}

#[cfg(test)]
mod tests {
    use lanternway_format::Period;

    use super::*;
    use crate::memory::Base;

    /// Each client starts a draft while the other's is still being synced.
    #[test]
    fn of_two_slow_writes_of_guards_the_first_to_end_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path().into()).unwrap();
        let [first, rival, second] = [1, 2, 3].map(|period| Memory {
            base: Base::Earlier(Some(Period(period))),
            ..Memory::default()
        });
        let draft = |memory| store.draft_memory(&Memory::default(), memory).unwrap();
        let commit = |drafts, expected: &Memory| store.commit_memory(drafts, expected);
        let (early, late) = (draft(&first), draft(&rival));
        assert!(commit(early, &Memory::default()).is_ok());
        let next = draft(&second);
        let overtaken = commit(late, &Memory::default());
        assert!(matches!(overtaken, Err(Unsaved::Overtaken(_))));
        assert!(commit(next, &first).is_ok());
        assert_eq!(store.load_memory().unwrap(), second);
    }
}
