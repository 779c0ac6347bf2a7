//! Decides when a source may join a download that others are busy with.
//!
//! On a full link a further copy only divides it, but the source that has the first may be a liar who trickles. So
//! sources join one at a time, and each waits twice as long as the last. No wait is shorter than what the source's own
//! downloads show to be usual, so a link that is merely slow carries each item once. One that has joined and is
//! no faster gives way again. When all are busy with later votes, one is called back to those that come too slowly.

use std::collections::HashMap;
use std::time::Duration;

use lanternway_net::Endpoint;
use lanternway_protocol::Evidence;
use tokio::time::Instant;

use super::Want;

/// The first wait is this share of the time until the item expires. Five waits take 31 shares, so a sixth source is
/// still asked after two liars and three that are very slow.
const SHARES: u32 = 32;
/// After so many, nobody gives way any more. A liar's bytes may come fast and be worthless.
const SHARES_OF_TRIALS: u32 = 15;

/// Downloads that share a link differ by less than this factor, so one that is further behind is slow by itself.
const OUTRUN_FACTOR: f64 = 4.0;

#[derive(Default)]
pub struct Turns(HashMap<Endpoint, Source>);

#[derive(Default)]
struct Source {
    request: Option<Request>,
    /// How long its last whole download took, or a longer one since then until its last bytes.
    took: Duration,
    /// The first of those alone, which a liar can't lengthen by trickling for ever.
    whole_took: Duration,
}

struct Request {
    want: Want,
    since: Instant,
    answer: Option<Answer>,
}

#[derive(Clone, Copy)]
struct Answer {
    since: Instant,
    /// When bytes last came.
    last: Instant,
    bytes: usize,
    /// The most that another source had sent when it began.
    lead: usize,
}

/// The waits for one item. They count from its first request, so liars gain nothing by taking turns.
#[derive(Clone, Copy)]
pub struct Waits {
    want: Want,
    since: Instant,
    /// Behind any number of sources that have been asked.
    for_silence: Duration,
    /// Behind one that is sending.
    for_sender: Duration,
    /// How long one that joins has to show that it is faster. The usual votes need less on any link that keeps up.
    trial: Duration,
    /// Behind one to whom another has given way.
    after_trial: Duration,
    /// When a source was last called away to it. The next to come needn't wait.
    called: Option<Instant>,
    tick: Duration,
}

impl Waits {
    pub fn new(
        want: Want,
        since: Instant,
        tick: Duration,
        period: Duration,
        lists_left: u32,
    ) -> Self {
        Self {
            want,
            since,
            for_silence: tick / 4,
            for_sender: (period * lists_left / SHARES).max(tick / 4),
            trial: period,
            after_trial: Duration::ZERO,
            called: None,
            tick,
        }
    }
}

impl Request {
    /// In bytes a second, once it has lasted long enough to tell.
    fn speed(&self, now: Instant, tick: Duration) -> Option<f64> {
        let (bytes, age) = (self.answer.map_or(0, |it| it.bytes), now - self.since);
        (age >= tick).then(|| bytes as f64 / age.as_secs_f64())
    }
}

impl Turns {
    /// Beyond this, a download is slower than the link explains.
    pub fn usual_time(&self, source: &Endpoint) -> Duration {
        self.0.get(source).map_or(Duration::ZERO, |it| 2 * it.took)
    }

    /// Whether a source has waited long enough behind the others, as far as they `count`.
    pub fn has_waited(
        &self,
        waits: Waits,
        source: &Endpoint,
        now: Instant,
        counts: impl Fn(&Endpoint) -> bool,
    ) -> bool {
        let ahead = self.others(waits.want, source, counts);
        if (waits.called).is_some_and(|call| ahead.iter().all(|it| it.since < call)) {
            return true;
        }
        // One that has fallen silent takes nothing of the link.
        let is_sending = |it: Answer| now - it.last < waits.trial;
        let senders = ahead
            .iter()
            .filter(|it| it.answer.is_some_and(is_sending))
            .count() as u32;
        let times = 2_u32.saturating_pow(senders.max(1)) - 1;
        // However slow the link has been, new votes keep half of their time.
        let longest = waits.trial * Evidence::DUE_LISTS as u32 / 2;
        let usual = self.usual_time(source).saturating_mul(times).min(longest);
        let wait = match senders {
            // The first to answer goes on.
            0 if ahead.is_empty() || self.request(source).is_some() => Duration::ZERO,
            0 => waits.for_silence.max(usual),
            _ => waits
                .for_sender
                .saturating_mul(times)
                .max(usual)
                .max(waits.after_trial),
        };
        now - waits.since >= wait
    }

    /// Whether a source should drop its download for the item of `waits`.
    ///
    /// It is the one with the latest votes, among those that far outrun all that `count` at the item, and that
    /// `may_help`, given what they are fetching and for how long.
    pub fn call_away(
        &self,
        waits: &mut Waits,
        source: &Endpoint,
        now: Instant,
        counts: impl Fn(&Endpoint) -> bool,
        may_help: impl Fn(&Endpoint, Want, Duration) -> bool,
    ) -> bool {
        let tick = waits.tick;
        // A source that is always slow does finish, and calls would waste the link on every item that it gets.
        let is_as_usual = |(other, it): (&Endpoint, &Source)| {
            let request = it
                .request
                .as_ref()
                .filter(|request| request.want == waits.want);
            request.is_some_and(|request| now - request.since < 2 * it.whole_took) && counts(other)
        };
        if waits.called.is_some_and(|it| now - it < tick) || self.0.iter().any(is_as_usual) {
            return false;
        }
        let ahead = self.others(waits.want, source, &counts);
        let outruns = |request: &Request| {
            let is_behind = |it: &&Request| {
                let speeds = it.speed(now, tick).zip(request.speed(now, tick));
                speeds.is_some_and(|(theirs, own)| OUTRUN_FACTOR * theirs < own)
            };
            request.answer.is_some_and(|it| now - it.last < tick) && ahead.iter().all(is_behind)
        };
        let helpers = self.0.iter().filter_map(|(other, it)| {
            let request = it.request.as_ref()?;
            (counts(other)
                && may_help(other, request.want, now - request.since)
                && outruns(request))
            .then_some((request.want.period(), other))
        });
        let is_called = helpers.max().is_some_and(|(_, helper)| helper == source);
        waits.called = is_called.then_some(now).or(waits.called);
        is_called
    }

    /// What the sources have been asked for.
    pub fn asked(&self) -> impl Iterator<Item = Want> {
        (self.0.values()).filter_map(|it| Some(it.request.as_ref()?.want))
    }

    pub fn begin(&mut self, want: Want, source: &Endpoint, since: Instant) {
        self.0.entry(source.clone()).or_default().request = Some(Request {
            want,
            since,
            answer: None,
        });
    }

    /// Notes how many `bytes` a source has sent so far, and returns whether it may go on.
    pub fn note_bytes(
        &mut self,
        waits: &mut Waits,
        source: &Endpoint,
        bytes: usize,
        now: Instant,
        counts: impl Fn(&Endpoint) -> bool,
    ) -> bool {
        let others = self.others(waits.want, source, &counts).into_iter();
        let lead = others
            .filter_map(|it| Some(it.answer?.bytes))
            .fold(0, usize::max);
        let answer = match self.request(source).and_then(|it| it.answer) {
            Some(answer) => Answer {
                bytes,
                last: now,
                ..answer
            },
            None if self.has_waited(*waits, source, now, counts) => Answer {
                since: now,
                last: now,
                bytes,
                lead,
            },
            None => return false,
        };
        if let Some(request) = self.0.get_mut(source).and_then(|it| it.request.as_mut()) {
            request.answer = Some(answer);
        }
        let (age, trials) = (now - waits.since, waits.for_sender * SHARES_OF_TRIALS);
        let is_no_faster = bytes < lead && bytes < 2 * lead.saturating_sub(answer.lead);
        let gives_way = is_no_faster && now - answer.since >= waits.trial && age < trials;
        if gives_way {
            waits.after_trial = trials.min(2 * age);
        }
        !gives_way
    }

    pub fn end(&mut self, source: &Endpoint, is_whole: bool, now: Instant) {
        if let Some(source) = self.0.get_mut(source)
            && let Some(request) = source.request.take()
        {
            source.took = match request.answer {
                _ if is_whole => now - request.since,
                Some(answer) => source.took.max(answer.last - request.since),
                None => source.took,
            };
            if is_whole {
                source.whole_took = source.took;
            }
        }
    }

    fn request(&self, source: &Endpoint) -> Option<&Request> {
        self.0.get(source)?.request.as_ref()
    }

    fn others(
        &self,
        want: Want,
        source: &Endpoint,
        counts: impl Fn(&Endpoint) -> bool,
    ) -> Vec<&Request> {
        Vec::from_iter(self.0.iter().filter_map(|(other, it)| {
            (it.request.as_ref()).filter(|it| it.want == want && other != source && counts(other))
        }))
    }
}
