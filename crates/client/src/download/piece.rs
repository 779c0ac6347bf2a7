//! One stretch of an update, and the requests that race for it.

use std::ops::Range;

use tokio::time::Instant;

use super::attempt::Attempt;
use crate::Endpoint;
use crate::wire::FIRST_RANGE_BYTES;

/// TCP's slow start delivers this much in three round trips.
const RANGE_BYTES: u64 = 96 * 1024;
/// Ranges double in size after this many, so that a long list doesn't take many more requests.
const RANGES_OF_A_SIZE: u32 = 8;

pub(super) struct Piece<'a, P> {
    /// What is asked for, or `None` for the whole update. It may reach past the update's end.
    pub range: Option<Range<u64>>,
    pub attempts: Vec<Attempt<'a, P>>,
    pub done: Option<(P, Endpoint)>,
    /// How many caches were too busy for it.
    pub refusals: u32,
    /// How many times a request was added because the others were overdue.
    pub hedges: u32,
    /// Whether a second cache was asked, to compare two queues.
    pub compared: bool,
    /// Whether no further cache could be found for it.
    pub out_of_caches: bool,
}

impl<P> Piece<'_, P> {
    pub fn new(range: Option<Range<u64>>) -> Self {
        Self {
            range,
            attempts: Vec::new(),
            done: None,
            refusals: 0,
            hedges: 0,
            compared: false,
            out_of_caches: false,
        }
    }

    /// When every request will be overdue. A slow body is excused until `link_busy_until`.
    pub fn hedge_time(&self, link_busy_until: Instant) -> Option<Instant> {
        let due = |attempt: &Attempt<'_, P>| match attempt.received_bytes() {
            0 => attempt.due,
            _ => attempt.due.max(link_busy_until),
        };
        self.attempts
            .iter()
            .map(due)
            .max()
            .filter(|_| !self.out_of_caches)
    }
}

/// The ranges after the first that cover `total_bytes`. They are the same for every update, so a
/// cache can't mark a client by the length that it reports.
pub(super) fn later_ranges(total_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let ranges = (0..).scan(FIRST_RANGE_BYTES, |start, index: u32| {
        let range = *start..*start + (RANGE_BYTES << (index / RANGES_OF_A_SIZE));
        *start = range.end;
        Some(range)
    });
    ranges.take_while(move |range| range.start < total_bytes)
}
