//! How far a download has come, and the account of several.

use lanternway_download::Report;

/// How far a long download has come. It starts again if a server's bytes prove false.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The bytes that have come.
    pub received_bytes: u64,
    /// How many there are in all, once a server has said.
    pub total_bytes: Option<u64>,
}

/// The account of two downloads in a row.
pub(crate) fn joined(first: Report, second: Report) -> Report {
    let source = second.source.or(first.source);
    Report {
        source,
        other_base: second.other_base.or(first.other_base),
        way: second.way.or(first.way),
        requests: first.requests + second.requests,
        hedges: first.hedges + second.hedges,
        wire_bytes: first.wire_bytes + second.wire_bytes,
        faults: first.faults.into_iter().chain(second.faults).collect(),
        ..second
    }
}
