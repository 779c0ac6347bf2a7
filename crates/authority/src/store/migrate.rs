//! Reads what releases 0.1 to 0.4 stored. The rest of the store knows only today's form.

#[cfg(test)]
mod tests;

use std::{fs, path::Path};

use lanternway_files::{config, pledges::TRIPWIRE_FILE};
use lanternway_format::{Digest, Handover, Period, Timestamp, binary};

use super::{
    file_id::FileId,
    folders,
    marker::Marker,
    table::{Table, summed_in},
    witness::{Found, RunId, Runs},
};

/// Its note of the file that it made for a table.
const MADE_AS: &str = "made-as";
/// It kept the marker's runs in this second file of the key folder.
const LAST_RUN_FILE: &str = "last-run";
/// Its journal had the runs under this key, while the data lacked the latest.
pub const RELABELING_KEY: &str = "relabeling";

const MAX_TRIPWIRE_BYTES: u64 = 512;

/// The latest run and the one before, as release 0.4 stored them.
type Times = (Timestamp, Option<Timestamp>);

/// Judges data that has no run id. That of release 0.4 gets the usual test, and two that its own runs need.
pub fn judge(found: &Found, disk: &Table, keys: &Path) -> Result<RunId, &'static str> {
    let own_run = summed_in(disk.notes()).map(|(_, run)| run);
    let started = (disk
        .label()
        .map(|it| it.run)
        .filter(|it| own_run == Some(*it)))
    .ok_or("a release before 0.4 wrote it last, and nothing tells that from a backup")?;
    let data = Some(run_id(started));
    let run = Found {
        data,
        ..found.clone()
    }
    .judge()?;
    // Its runs have no draw, and it took every such file for a copy. The upgrade must not be the laxer.
    if found.journal.is_none() && is_made_as(disk) != Some(true) {
        return Err("it is not the file that release 0.4 made");
    }
    if is_tripwire_set(&keys.join(TRIPWIRE_FILE)) != Some(true) {
        return Err(
            "tripwire.pledge is not as release 0.4 left it, so an earlier one may have run since",
        );
    }
    Ok(run)
}

/// Adds each witness that is still in the form of release 0.4. A start may be cut short after any of its writes.
pub fn add_witnesses(found: &mut Found, journal: &Table, marker: &Marker, keys: &Path) {
    found.journal = found.journal.or_else(|| journal_runs(journal));
    if found.marker.is_none() {
        let last_run = Marker::new(keys, LAST_RUN_FILE);
        found.marker = last_runs(keys);
        found.is_marker_a_copy |= last_run.is_copy();
        found.marked_count = marker.read();
    }
}

/// The runs that release 0.4 last noted in the key folder.
pub fn last_runs(keys: &Path) -> Option<Runs> {
    let times = Marker::new(keys, LAST_RUN_FILE).read()?;
    binary::open(&times).ok().map(runs)
}

/// Comes once the data holds the verdict, since these files may have been the only sign.
pub fn remove_old_files(keys: &Path) {
    for name in [LAST_RUN_FILE, TRIPWIRE_FILE] {
        // One that stays vouches for nothing beside a newer marker.
        let _ = folders::remove(&keys.join(name));
    }
}

/// Whether this is a pledge of release 0.1. It has no checksum, so only decoding it tells it from junk.
pub fn is_bare_pledge(key: &str, file: &[u8]) -> bool {
    key.starts_with("pledge-") && binary::open::<(Handover, Period)>(file).is_ok()
}

fn journal_runs(journal: &Table) -> Option<Runs> {
    let latest = journal.label()?.run;
    let noted =
        (journal.records().get(RELABELING_KEY)).and_then(|it| binary::open::<Times>(it).ok());
    Some(runs(
        noted.filter(|it| it.0 == latest).unwrap_or((latest, None)),
    ))
}

fn runs((latest, before): Times) -> Runs {
    Runs {
        latest: run_id(latest),
        before: before.map(run_id),
    }
}

fn run_id(started: Timestamp) -> RunId {
    RunId { started, draw: 0 }
}

fn is_made_as(disk: &Table) -> Option<bool> {
    is_named(disk.path(), &binary::open(disk.notes().get(MADE_AS)?).ok()?)
}

/// Release 0.3 keeps up no witness, but starts by rewriting this file, which names itself.
fn is_tripwire_set(path: &Path) -> Option<bool> {
    let file = config::read_bytes(path, MAX_TRIPWIRE_BYTES).ok()?;
    let ((named, _run), _checksum): ((FileId, Timestamp), Digest) = binary::open(&file).ok()?;
    is_named(path, &named)
}

fn is_named(path: &Path, named: &FileId) -> Option<bool> {
    Some(named.may_be_same(&FileId::of(&fs::metadata(path).ok()?)))
}
