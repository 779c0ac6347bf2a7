//! The floor: the waits that a wave's bytes alone would cause.
//!
//! It is a fluid queue that pools every live uplink, and sends only the bodies that clients need,
//! the smallest first. It has no round trips, headers, refusals or slow downlinks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lanternway_download::pace;
use lanternway_format::{Period, Schedule, Timestamp};

use crate::library::Library;
use crate::visit::{self, Kind};
use crate::{Clients, Histogram, Shard};

/// What one wave asks of the caches, and what they have to send it with.
pub struct Demand<'a> {
    /// The wave's clients.
    pub clients: &'a Clients,
    /// The caches' shares of the first choices.
    pub popularity: &'a [f64],
    /// The run's seed.
    pub seed: u64,
    /// The network's schedule.
    pub schedule: &'a Schedule,
    /// The wave's period.
    pub period: Period,
    /// As in [`WaveRecord`](crate::WaveRecord).
    pub body_bytes: &'a [(Option<u64>, u64)],
    /// When the document was published. Nothing can be sent earlier.
    pub published: Timestamp,
    /// The sum of the live uplinks in kB/s, from each time on, in order.
    pub uplinks: &'a [(Timestamp, u64)],
}

/// The waits in the fluid queue.
#[derive(Debug, Default)]
pub struct Floor {
    /// Of the clients that held a list and asked after the top.
    pub warm: Histogram,
    /// Of those that held none.
    pub cold: Histogram,
}

#[derive(Clone, Copy, PartialEq)]
enum Class {
    Warm,
    Cold,
    Ahead,
}

#[derive(Clone, Copy)]
struct Request {
    asked: Timestamp,
    bytes: u64,
    class: Class,
}

impl Demand<'_> {
    /// Draws the wave's clients again, and puts them through the queue.
    pub fn floor(&self) -> anyhow::Result<Floor> {
        let all = Shard { index: 0, count: 1 };
        let visits = visit::draw(self.clients, self.popularity, all, self.seed, self.period.0)?;
        let sizes: BTreeMap<_, _> = self.body_bytes.iter().copied().collect();
        let top = self.schedule.valid_after(self.period);
        let wanted = visits
            .iter()
            .filter(|visit| matches!(visit.kind, Kind::Light | Kind::Real));
        let requests = wanted.filter_map(|visit| {
            let (class, asked) = match visit.behind {
                None => (Class::Cold, top + visit.after_top),
                Some(1) if self.clients.fetch_ahead => (
                    Class::Ahead,
                    pace::fetch_ahead_at(self.schedule, self.period, visit.ahead_fraction),
                ),
                Some(_) => (Class::Warm, top + visit.after_top),
            };
            let bytes = *sizes.get(&visit.behind)?;
            Some(Request {
                asked: visit.true_time(asked),
                bytes,
                class,
            })
        });
        Ok(serve(requests.collect(), self.published, self.uplinks))
    }
}

/// Runs the queue a millisecond at a time, in which a kB/s sends one byte.
fn serve(mut requests: Vec<Request>, published: Timestamp, uplinks: &[(Timestamp, u64)]) -> Floor {
    requests.sort_by_key(|request| request.asked);
    let mut now = requests
        .first()
        .map_or(published, |first| first.asked.max(published));
    let (mut coming, mut floor) = (requests.into_iter().peekable(), Floor::default());
    let mut waiting = BTreeMap::<u64, VecDeque<Request>>::new();
    while coming.peek().is_some() || !waiting.is_empty() {
        while let Some(request) = coming.next_if(|request| request.asked <= now) {
            waiting.entry(request.bytes).or_default().push_back(request);
        }
        let changes = uplinks.partition_point(|(from, _)| *from <= now);
        let mut budget = uplinks[..changes].last().map_or(0, |(_, rate)| *rate);
        if budget == 0 && changes == uplinks.len() {
            break;
        }
        now = now + Duration::from_millis(1);
        while budget > 0
            && let Some(mut smallest) = waiting.first_entry()
        {
            let Some(mut request) = smallest.get_mut().pop_front() else {
                smallest.remove();
                continue;
            };
            let sent = budget.min(request.bytes);
            (budget, request.bytes) = (budget - sent, request.bytes - sent);
            match request.bytes {
                0 => floor.record(request.class, Some(now.since(request.asked))),
                _ => smallest.get_mut().push_front(request),
            }
        }
    }
    for request in waiting.into_values().flatten().chain(coming) {
        floor.record(request.class, None);
    }
    floor
}

impl Floor {
    fn record(&mut self, class: Class, wait: Option<Duration>) {
        match class {
            Class::Warm => self.warm.record(wait),
            Class::Cold => self.cold.record(wait),
            Class::Ahead => {}
        }
    }
}

/// The size of the body that brings a client with each of these lags to `period`, if that has a
/// document.
pub(crate) fn body_bytes(
    library: &Library,
    period: Period,
    lags: BTreeSet<Option<u64>>,
) -> Vec<(Option<u64>, u64)> {
    let Some(target) = library
        .at_or_before(period)
        .filter(|held| held.period() == period)
    else {
        return Vec::new();
    };
    let size = |behind: Option<u64>| {
        let base = behind.and_then(|behind| {
            let held = library.at_or_before(Period(period.0.saturating_sub(behind)));
            held.or_else(|| library.oldest())
        });
        let via = base
            .as_ref()
            .map_or(crate::Via::Snapshot, |_| crate::Via::Delta);
        let known = library.find(base.as_ref().map(|base| base.period()), |update| {
            update.target.period() == period && update.via() == via
        });
        let encode = || {
            let base = base.as_ref().map(|base| &*base.document);
            lanternway_codec::encode_lean(base, &target.document).len()
        };
        (
            behind,
            known.map_or_else(encode, |update| update.bytes.len()) as u64,
        )
    };
    lags.into_iter().map(size).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(asked_ms: u64, bytes: u64, class: Class) -> Request {
        Request {
            asked: Timestamp(asked_ms),
            bytes,
            class,
        }
    }

    #[test]
    fn a_small_body_passes_a_large_one_that_came_first() {
        let requests = vec![request(0, 1000, Class::Cold), request(20, 50, Class::Warm)];
        let floor = serve(requests, Timestamp(0), &[(Timestamp(0), 10)]);
        assert_eq!(
            (floor.warm.quantile(1.0), floor.cold.quantile(1.0)),
            (0.005, 0.105)
        );
    }

    #[test]
    fn nothing_is_sent_before_the_document_or_while_no_uplink_lives() {
        let uplinks =
            [(0, 10), (40, 0), (60, 10), (100, 0)].map(|(ms, rate)| (Timestamp(ms), rate));
        let requests = vec![request(0, 200, Class::Warm), request(0, 1000, Class::Cold)];
        let floor = serve(requests, Timestamp(30), &uplinks);
        assert_eq!(floor.warm.quantile(1.0), 0.07);
        assert_eq!(floor.cold.unfinished(), 1);
    }
}
