//! What one of the adversary's uploaders does, as data.

use lanternway_format::Standing;
use lanternway_liars::script::Span;
use serde::{Deserialize, Serialize};

/// Keeps a number of uploads open at some authorities.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Uploader {
    /// When it posts.
    pub span: Span,
    /// The seats that it leaves alone.
    pub spares: Vec<u8>,
    /// How many uploads it has open at each of the others.
    pub open: u32,
    /// The time between the first of them.
    pub pace_ms: u32,
    /// How long after an answer it posts again. With 0, it doesn't.
    pub again_ms: u32,
    /// What is new each time.
    pub renews: Renewal,
    /// Where its revisions begin.
    pub revisions: Revisions,
    /// Whose keys it uses.
    pub keys: Keys,
    /// How many of the open uploads, besides the first, share a key and differ only in their dates.
    pub more_dates: u32,
    /// Whether each authority gets other keys.
    pub is_split: bool,
    /// How many /16s it has, at least. It has one for every 64 open uploads.
    pub ranges: u32,
    /// What each descriptor says of its relay.
    pub standing: Standing,
    /// The ports in each one's own exit policy.
    pub ports: u32,
    /// Whether its new relays answer probes.
    pub answers: Answers,
    /// Whether the signatures are bad.
    pub is_forged: bool,
}

/// What differs when an upload is posted again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "each is named after what differs")]
pub enum Renewal {
    #[default]
    Nothing,
    Date,
    Revision,
    Key,
}

/// The revision above which an uploader counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Revisions {
    /// The time at which it begins.
    #[default]
    Timed,
    /// Nearly the last that there is.
    Last,
}

/// Whose descriptors an uploader posts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Keys {
    /// Those of keys that it has just made.
    #[default]
    New,
    /// New revisions of its own listed relays. It owns nearly all of the list.
    Listed,
    /// What its listed relays are listed with already.
    Unchanged,
    /// Copies of what honest relays have uploaded.
    Others,
}

/// Which probes a relay answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "each is named after those that it answers")]
pub enum Answers {
    #[default]
    All,
    OnlyAdmission,
    None,
}
