//! Keeps the uptime history in the data folder, and watches its room.

use std::{path::PathBuf, sync::Arc};

use lanternway_format::Body;
use lanternway_monitor::record::ROOM;
use tokio::sync::watch;

use super::{history::HistoryFile, room};
use crate::{Config, state::State};

pub struct DataFolder {
    state: Arc<State>,
    path: PathBuf,
    runtime_dir: PathBuf,
    history: HistoryFile,
    list: watch::Receiver<Option<Arc<Body>>>,
}

impl DataFolder {
    /// Reads the history, so that the first vote has it.
    pub fn open(state: Arc<State>, config: &Config) -> Self {
        let identity = state.signer.borrow().identity;
        let mut folder = Self {
            list: state.list.subscribe(),
            state,
            path: config.data_dir.clone(),
            runtime_dir: crate::store::runtime_dir(config, &identity),
            history: HistoryFile::new(&config.data_dir),
        };
        folder.read_history();
        folder
    }

    pub fn poll(&mut self) {
        self.read_history();
        let entries = self.list.borrow().as_ref().map_or(0, |it| it.entries.len());
        let room = room::check(&self.path, &self.runtime_dir, entries);
        self.state.record().note(ROOM, room);
        self.save_history();
    }

    fn read_history(&mut self) {
        if let Some(read) = self.history.read().transpose() {
            let stored = self.state.record().note("uptime history", read);
            if let Some(stored) = stored {
                *self.state.history() = stored;
            }
        }
    }

    /// After a document rather than at the vote, when the round needs the disk.
    fn save_history(&mut self) {
        if !self.list.has_changed().unwrap_or(false) {
            return;
        }
        let Some(body) = self.list.borrow_and_update().clone() else {
            return;
        };
        let history = {
            let mut history = self.state.history();
            history.age_figures(|identity| body.entry(identity).is_some());
            history.clone()
        };
        let saved = self.history.save(&history);
        self.state.record().note("uptime history", saved);
    }
}
