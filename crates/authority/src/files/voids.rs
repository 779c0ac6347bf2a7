//! Remembers the void periods that the authority has run with.
//!
//! Each may have a document already, and the authority has forgotten that it signed one. So a network file
//! that lacks one, such as an older copy, would have it sign that period again.

use std::path::{Path, PathBuf};

use lanternway_files::config::{self, FileError};
use lanternway_format::{Network, Period, VoidPeriods};
use lanternway_protocol::stamped_after_void;
use lanternway_server::Archive;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::{
    Config,
    store::{DOCUMENTS_FOLDER, Store},
};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Voids {
    void: Vec<VoidPeriods>,
}

/// Refuses a network file that lacks one of them.
pub fn check(keys: &Path, network: &Network, network_file: &Path) -> Result<(), FileError> {
    let Some(VoidPeriods { first, last }) = network.lacks_void(&read(keys).void) else {
        return Ok(());
    };
    let cause = format!(
        "it lacks the void periods {first} to {last}, which this authority has run with, so a period could get two documents. Get the current network file from another operator, or copy their `[[void]]` table from {}. Only if none of them was ever signed, delete that note instead",
        path(keys).display()
    );
    Err(FileError::new(network_file, cause))
}

/// Refuses a new voiding that ends before something that builds on a void document. The next round would build on
/// such a document, and such an upload could be lost.
pub fn check_is_whole(config: &Config, network: &Network) -> Result<(), FileError> {
    let known = read(&config.keys).void;
    if network.file().void.iter().all(|it| known.contains(it)) {
        return Ok(());
    }
    let is_left = |(period, parent): &(Period, Period)| {
        !network.is_void(*period)
            && network
                .void_around(*parent)
                .is_some_and(|it| !known.contains(it))
    };
    let stored = Archive::parents_in(&config.data_dir.join(DOCUMENTS_FOLDER), network);
    let refusal = |cause: String| {
        let cause = format!(
            "it voids {cause}. Have all operators stop, and run `lanternway network void` again with a later --last"
        );
        Err(FileError::new(&config.network, cause))
    };
    if let Some((period, parent)) = stored.iter().copied().find(is_left) {
        return refusal(format!(
            "period {parent} and not period {period}, whose list builds on that one"
        ));
    }
    let newest = stored.iter().map(|(period, _)| *period).max();
    let Some(void) =
        (newest.and_then(|it| network.void_around(it))).filter(|it| !known.contains(it))
    else {
        return Ok(());
    };
    match stamped_after_void(&Store::peek(config)?, network, *void) {
        Ok(Some(period)) => refusal(format!(
            "the newest list and not period {period}, in which an upload was stamped that could then be lost"
        )),
        // The start itself names a record that can't be read.
        Ok(None) | Err(_) => Ok(()),
    }
}

/// Stores those of the network file that it runs by, which has passed the [`check`].
pub fn remember(keys: &Path, network: &Network) -> Result<(), FileError> {
    let void = network.file().void.clone();
    let voids = Voids { void };
    if voids == read(keys) {
        return Ok(());
    }
    let text = toml::to_string(&voids).expect("periods are numbers");
    config::write_atomically(&path(keys), text.as_bytes())
}

/// A damaged record must not stop the start, since the network file is most likely right.
fn read(keys: &Path) -> Voids {
    let stored = Some(path(keys)).filter(|path| path.exists());
    let read = |path: PathBuf| (config::read_toml(&path).inspect_err(|it| warn!("{it}"))).ok();
    stored.and_then(read).unwrap_or_default()
}

fn path(keys: &Path) -> PathBuf {
    keys.join("void-periods.toml")
}
