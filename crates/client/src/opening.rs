//! Reading the state folder at a start.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};

use lanternway_download::Prefix;
use lanternway_files::config::FileError;
use lanternway_format::{Form, LeanDocument, Period, Timestamp, Trust};

use crate::lists::Lists;
use crate::memory::{Base, Memory};
use crate::store::Store;
use crate::{
    kept_splits::Splits,
    known_mirrors::Bucket,
    precedence::Precedence,
    save_queue::{LIMIT, Spawn, stall_of, waits_to_the_limit},
};

/// What a client starts from.
#[derive(Default)]
pub(crate) struct Found {
    pub store: Option<Store>,
    pub memory: Memory,
    pub lists: Lists,
    pub earlier_base: Option<LeanDocument>,
    pub prefix: Option<Prefix>,
    pub bucket: Option<Bucket>,
    pub expired: Option<Period>,
    pub precedence: Precedence,
    /// Whether the folder is shared with a client of the other form, and this one is that of whole lists.
    pub keeps_whole_base: bool,
    /// It is read only if a map has taken the list's place.
    pub whole_base: Option<LeanDocument>,
    pub splits: Splits,
    pub is_routed: bool,
}

impl Found {
    /// No call to a disk that hangs can be cancelled, so another thread makes them, if one is to be had.
    pub fn in_time(
        folder: PathBuf,
        trust: Trust,
        now: Timestamp,
        is_whole: bool,
        spawn: Spawn,
    ) -> Result<Self, FileError> {
        let stall = stall_of(&folder, LIMIT);
        let read = move || Self::read(folder, &trust, now, is_whole);
        let ((tell, told), elsewhere) = (mpsc::channel(), read.clone());
        // There the host sets the limit.
        if cfg!(target_family = "wasm")
            || spawn(Box::new(move || drop(tell.send(elsewhere())))).is_err()
        {
            return read();
        }
        for wait in waits_to_the_limit() {
            match told.recv_timeout(wait) {
                Ok(found) => return found,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(FileError::new(&stall.path, "its reading was cut short"));
                }
            }
        }
        Err(stall)
    }

    fn read(
        folder: PathBuf,
        trust: &Trust,
        now: Timestamp,
        is_whole: bool,
    ) -> Result<Self, FileError> {
        let store = Store::open(folder)?;
        #[cfg(unix)]
        store.make_guards_private();
        // Each save tries again, and reports the failure.
        let memory = store
            .load_memory()
            .unwrap_or_else(|_| store.load_bare_memory());
        let lists = store.load(trust, memory.base, now)?;
        let earlier_base = match memory.base {
            Base::Earlier(Some(period)) => {
                store.load_period(period, trust, lists.next.as_deref())?
            }
            _ => None,
        };
        let has_map = (lists.current.iter().chain(&lists.next)).any(|it| it.form() == Form::Map);
        Ok(Self {
            keeps_whole_base: is_whole && (has_map || store.has_whole_base()),
            whole_base: (is_whole && has_map)
                .then(|| store.load_whole_base(trust))
                .flatten(),
            precedence: store.load_precedence(),
            memory,
            lists,
            earlier_base,
            prefix: store.load_prefix(),
            bucket: store.load_bucket(),
            expired: store.load_expiry(),
            splits: store.load_splits(trust),
            is_routed: store.load_routed(),
            store: Some(store),
        })
    }
}
