//! What founders exchange before there is a network file.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::config::{self, FileError};
use lanternway_format::{Committee, Member, PublicKey};

const FORMAT: u32 = 1;

/// The quorum and the number of liars for a committee of this size: as many liars as it can
/// bear, and then the smallest safe quorum. For 9 that is 6 and 2.
pub fn usual_thresholds(size: usize) -> (usize, usize) {
    let liars = size.saturating_sub(1) / 3;
    ((size + liars) / 2 + 1, liars)
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PublicFile {
    format: u32,
    authority: Member,
    sealing: Option<Sealing>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Sealing {
    key: PublicKey,
}

/// The text of the one file that an operator publishes.
pub fn public_text(authority: &Member, sealing_key: Option<PublicKey>) -> String {
    let file = PublicFile {
        format: FORMAT,
        sealing: sealing_key.map(|key| Sealing { key }),
        authority: authority.clone(),
    };
    toml::to_string(&file).expect("a public file has only TOML's types")
}

/// Reads what [`public_text`] wrote, and checks its identity key and addresses.
pub fn read_public(path: &Path) -> Result<Member, FileError> {
    read_founder(path).map(|(member, _)| member)
}

/// As [`read_public`], with the authority's sealing key if the file has one.
pub fn read_founder(path: &Path) -> Result<(Member, Option<PublicKey>), FileError> {
    let PublicFile {
        format,
        authority,
        sealing,
    } = config::read_toml(path)?;
    crate::keyring::check_format(path, format, FORMAT)?;
    (Committee::found(vec![authority.clone()], 1, 0).and(authority.check_new()))
        .map_err(|error| FileError::new(path, error))?;
    Ok((authority, sealing.map(|sealing| sealing.key)))
}
