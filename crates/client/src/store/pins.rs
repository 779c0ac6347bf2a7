//! The file `guard-pins`. It exists only once a guard that was drawn from a map has proved its id.

use super::{FileError, Store, Unsaved};
use crate::memory::Memory;
use crate::pins::{Pinned, Pins};

const PINS_FILE: &str = "guard-pins";

impl Store {
    /// Adds the stored pins, and returns them. They came first, so they take the place of any others.
    pub fn load_pins(&self, pins: &Pins) -> Result<Pinned, FileError> {
        let stored: Pinned = self.load_record(PINS_FILE)?.unwrap_or_default();
        pins.lock().extend(&stored);
        Ok(stored)
    }

    /// Stores those of the guards in `memory`, which must itself be stored.
    pub fn save_pins(&self, pins: &Pins, memory: &Memory) -> Result<(), Unsaved> {
        let stored = self.load_pins(pins)?;
        let pinned = |name| Some((name, *pins.lock().get(&name)?));
        let kept = Pinned::from_iter(memory.path_guards.names().filter_map(pinned));
        match kept == stored {
            true => Ok(()),
            false => self.commit_record(PINS_FILE, self.draft_record(PINS_FILE, &kept)?, memory),
        }
    }
}
