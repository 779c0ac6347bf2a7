//! One stretch of an update, and the requests that race for it.

use std::ops::Range;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::Instant;

use super::Policy;
use super::attempt::{Attempt, Event};

use lanternway_net::Endpoint;
use lanternway_net::wire::FIRST_RANGE_BYTES;

/// TCP's slow start delivers this much in four round trips.
const RANGE_BYTES: u64 = 192 * 1024;
/// Ranges double in size after this many, so that a long list doesn't take many more requests.
const RANGES_OF_A_SIZE: u32 = 4;
/// A request that has been silent for this long leads no race, however much it has brought.
const MAX_LEADER_SILENCE: Duration = Duration::from_secs(2);

pub(super) struct Piece<'a, P> {
    /// What is asked for, or `None` for the whole update. It may reach past the update's end.
    pub range: Option<Range<u64>>,
    pub attempts: Vec<Attempt<'a, P>>,
    pub done: Option<(P, Endpoint)>,
    /// How many caches were too busy for it.
    pub refusals: u32,
    /// How many times a request was added because the others were overdue, since any cache last answered.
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

    /// The next event of any request, with the request's index. Of the outsized bodies only the first
    /// is read, and only once no other request is doing well.
    pub fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<(usize, Event)> {
        let hopeless = self.attempts.iter().all(|attempt| attempt.late);
        let last_resort = self
            .attempts
            .iter()
            .position(|attempt| attempt.outsized)
            .filter(|_| hopeless);
        // Newest first, so that a body that never pauses can't starve its rivals.
        for (index, attempt) in self.attempts.iter_mut().enumerate().rev() {
            if (!attempt.outsized || Some(index) == last_resort)
                && let Poll::Ready(event) = attempt.poll_event(cx)
            {
                return Poll::Ready((index, event));
            }
        }
        Poll::Pending
    }

    /// A connection that opens late shows a slow path, not a dead cache. The hedges that it caused
    /// are dropped before they ask, or a slow network would have to carry every reply twice.
    pub fn handle_connected(&mut self, attempt: usize, now: Instant, policy: &Policy) {
        self.attempts[attempt].handle_connected(now, policy);
        let started = self.attempts[attempt].started;
        self.attempts
            .retain(|other| other.connected || other.started <= started);
    }

    /// When every request will be overdue, if another cache might be found.
    pub fn due(&self) -> Option<Instant> {
        self.attempts
            .iter()
            .map(|attempt| attempt.due)
            .max()
            .filter(|_| !self.out_of_caches)
    }

    /// Drops the overdue hedges that an earlier request is ahead of. They only take from its link.
    pub fn drop_laggards(&mut self, now: Instant, mut dropped: impl FnMut(&Endpoint)) {
        let mut lead_bytes = 0;
        self.attempts.retain(|attempt| {
            if attempt.due <= now && (1..lead_bytes).contains(&attempt.received_bytes()) {
                dropped(&attempt.cache);
                return false;
            }
            if now < attempt.heard + MAX_LEADER_SILENCE {
                lead_bytes = lead_bytes.max(attempt.received_bytes());
            }
            true
        });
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
