//! The kinds of traffic on a link.

/// Kinds of traffic that must not queue behind each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Clocks, votes and agreement.
    Round,
    /// Batches, acceptances and stamps.
    Uploads,
    /// What a peer fetched.
    Bulk,
}
