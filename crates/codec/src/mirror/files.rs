//! The names and the bytes of a mirror's files.
//!
//! In the order of their names, each file comes after those that it points to. So a tool that copies in that order
//! never shows half a mirror.

use lanternway_format::{Digest, Form, Period, binary};
use serde::{Deserialize, Serialize};

use super::Flaw;
use crate::frame::IS_FUZZING;

/// It has the snapshots.
pub const SNAPSHOTS_FOLDER: &str = "v1/base";
/// It has a folder for each recent list, named by its period.
pub const LISTS_FOLDER: &str = "v1/list";
/// The [`Index`], which is the only file whose meaning changes.
pub const INDEX_PATH: &str = "v1/newest.txt";

/// The longest lag of each bucket. They are those that caches pad their deltas to.
pub(super) const REACHES: [u64; 7] = [1, 3, 6, 12, 24, 48, 96];

const INDEX_LABEL: &str = "lanternway-mirror";

/// The file for clients that are at most `reach` periods behind `period`, or for those with no list.
pub(super) fn recipe_path(period: Period, form: Form, reach: Option<u64>) -> String {
    let kind = match form {
        Form::List => "list",
        Form::Map => "map",
    };
    path(period, kind, reach)
}

pub(super) fn annex_path(period: Period, is_from_parent: bool) -> String {
    path(period, "annex", is_from_parent.then_some(1))
}

fn path(period: Period, kind: &str, reach: Option<u64>) -> String {
    let reach = reach.map_or("new".into(), |it| it.to_string());
    format!("{LISTS_FOLDER}/{period}/{kind}-{reach}.bin")
}

/// The period of the snapshot whose file has this name.
pub fn snapshot_period(name: &str) -> Option<Period> {
    let (period, _digest) = name.strip_suffix(".bin")?.split_once('-')?;
    period.parse().ok().map(Period)
}

/// Its name has its digest, so two ranges of one name are never parts of different files.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Snapshot {
    pub period: Period,
    pub digest: Digest,
    pub length: usize,
}

impl Snapshot {
    /// What its start is kept under. That covers the length, which is only the mirror's word and fixes the parts.
    pub fn name(&self) -> Digest {
        Digest::of_value(self)
    }

    pub fn path(&self) -> String {
        format!("{SNAPSHOTS_FOLDER}/{}-{}.bin", self.period, self.digest)
    }
}

/// How to reach a list: deltas in a row, from a snapshot or from any list that they pass through.
#[derive(Serialize, Deserialize)]
pub(super) struct Recipe<'a> {
    pub network: Digest,
    pub snapshot: Option<Snapshot>,
    #[serde(borrow)]
    pub steps: Vec<&'a [u8]>,
}

impl<'a> Recipe<'a> {
    /// The digest at its end tells damage from a lie.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = binary::seal(self);
        bytes.extend(Digest::of(&bytes).0);
        bytes
    }

    pub fn read(bytes: &'a [u8], network: Digest) -> Result<Self, Flaw> {
        let whole = (bytes.split_last_chunk())
            .filter(|(rest, sum)| Digest::of(rest).0 == **sum || IS_FUZZING);
        let recipe = whole.and_then(|(rest, _)| postcard::from_bytes::<(u8, Self)>(rest).ok());
        let Some((binary::VERSION, recipe)) = recipe else {
            return Err(Flaw::of_damaged(bytes));
        };
        Flaw::check_network(recipe.network, network).map(|()| recipe)
    }
}

/// Which lists a mirror has. Nobody signs it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Index {
    /// The network's id.
    pub network: Digest,
    /// The periods that have a folder.
    pub periods: Vec<Period>,
}

impl Index {
    /// Its one line of text.
    pub fn to_text(&self) -> String {
        let periods = Vec::from_iter(self.periods.iter().map(Period::to_string));
        format!("{INDEX_LABEL} {} {} end\n", self.network, periods.join(" "))
    }

    pub(super) fn read(bytes: &[u8], network: Digest) -> Result<Self, Flaw> {
        let index = Self::parse(bytes).ok_or_else(|| Flaw::of_damaged(bytes))?;
        Flaw::check_network(index.network, network).map(|()| index)
    }

    /// `None` unless the bytes are a whole index.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?.trim_end();
        let mut words = (text.strip_prefix(INDEX_LABEL)?.strip_suffix("end")?).split_whitespace();
        Some(Self {
            network: words.next()?.parse().ok()?,
            periods: words
                .map(|it| it.parse::<u32>().ok().map(|it| Period(it.into())))
                .collect::<Option<_>>()?,
        })
    }
}
