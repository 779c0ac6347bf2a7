//! Upgrades go one way. A release that ran on newer folders would make promises which their witnesses don't count.
//!
//! Releases up to 0.4 look for no version, and set aside a database that they can't read. So the files keep the
//! layout that those know, and two things stop them. Each has a name that their error prints.

use std::path::Path;

use lanternway_files::{config::FileError, pledges::FENCE};
use lanternway_format::binary;
use serde::{Serialize, de::DeserializeOwned};

use super::table::Table;

/// Of the store. Up to release 0.4 each record began with 1. Releases 0.5.0, 0.5.1 and 0.6 have 2, 3 and 4, and would take
/// our lack of their acceptances and dates for proof that their seat has given none.
const VERSION: u8 = 5;

/// The data's record of its version and run. Every older release reads each record whose key begins with `entered`,
/// and refuses another version. That stops one whose key folder has no [fence](raise_fence).
pub const VERSION_KEY: &str = "entered-by-release-0.5-or-later";

/// Stops an older release before it has changed a record.
pub fn raise_fence(keys: &Path) -> Result<(), FileError> {
    let path = keys.join(FENCE);
    lanternway_files::create_dir(&path).map_err(|error| FileError::new(&path, error))
}

/// Refuses the data of a later release.
pub fn check(disk: &Table) -> Result<(), String> {
    match disk.records().get(VERSION_KEY).and_then(|it| it.first()) {
        Some(&version) if version > VERSION => Err(format!(
            "a later release has raised it to version {version}, and this one reads up to {VERSION}; upgrades go one way, so install that release again"
        )),
        _ => Ok(()),
    }
}

/// The version, then the value.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    binary::encode(&(VERSION, value))
}

/// `None` for a version whose values may differ.
pub fn open<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match bytes {
        [2..=VERSION, value @ ..] => binary::decode(value).ok(),
        _ => None,
    }
}

#[test]
fn releases_0_5_0_to_0_6_are_read_and_are_given_a_version_that_they_refuse() {
    assert_eq!([2, 3, 4].map(|it| open(&[it, 7])), [Some(7u8); 3]);
    assert!(seal(&7u8)[0] > 4);
}
