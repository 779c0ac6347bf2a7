//! Whose moves a search draws.

/// Whose moves a search draws. Floods and written lies raise every reading, and would hide a small trick.
#[derive(Clone, Copy, Debug, PartialEq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Cast {
    /// The liars' messages and links, with one plain batch of uploads for each to play with.
    Liars,
    /// Strangers' uploads.
    Uploaders,
    /// Both, with the written lies, restarts, partitions and hand-overs.
    Everybody,
}
