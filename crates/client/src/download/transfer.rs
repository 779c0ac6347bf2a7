//! Gathering the bytes of one update, whole from one cache or in ranges from several.
//!
//! A piece has one request open, and gets another only when that one fails, is overdue, or is
//! promised a long wait. So extra requests go where something is wrong, and nowhere else.

use std::future::{Future, poll_fn};
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::header::{DATE, ETAG, RANGE};
use http::response::Parts;
use http::{HeaderValue, StatusCode};
use lanternway_format::Period;
use tokio::time::Instant;

use super::attempt::{Attempt, Event, Reply};
use super::inflow::Inflow;
use super::piece::{Piece, later_ranges};
use super::{Download, Offence, Receiver, ReplyHead};
use lanternway_net::http::{HttpError, get};
use lanternway_net::{Endpoint, wire};

const MAX_OPEN_REQUESTS_PER_PIECE: usize = 3;
const EXTRA_REQUESTS_PER_RANGE: u32 = 3;
/// A split is abandoned when this many caches, and most of those asked, serve something else.
const MIN_DISSENTERS: usize = 3;
/// Far more than a delta across a few periods usually takes.
const USUAL_DELTA_BYTES: u64 = 2 * 1024 * 1024;
const TOO_LARGE: Offence = Offence::Http(HttpError::TooLarge {
    limit_bytes: wire::MAX_UPDATE_BYTES,
});

pub(super) struct Transfer<'d, 'a, R: Receiver> {
    download: &'d mut Download<'a, R>,
    pieces: Vec<Piece<'a, R::Part>>,
    /// What the first range said about the update, which all other ranges must repeat.
    label: Option<Label>,
    agreeing: usize,
    /// Caches that serve other bytes. They may well be honest, as signature blocks can differ.
    dissenters: Vec<Endpoint>,
    inflow: Inflow,
}

pub(super) enum Ending<P> {
    /// The parts in order, and who sent each.
    Complete {
        parts: Vec<P>,
        sources: Vec<Endpoint>,
    },
    /// The wanted period was held already, and a cache has nothing that replaces it yet.
    Unchanged,
    /// The caches don't agree on what the update is.
    Disputed,
    Exhausted,
}

#[derive(PartialEq)]
struct Label {
    period: Option<Period>,
    total_bytes: u64,
    etag: Option<HeaderValue>,
}

/// A piece's index, and an attempt's index within it.
type Place = (usize, usize);

impl<'d, 'a, R: Receiver> Transfer<'d, 'a, R> {
    pub fn new(download: &'d mut Download<'a, R>, split: bool) -> Self {
        Self {
            download,
            pieces: vec![Piece::new(split.then_some(0..wire::FIRST_RANGE_BYTES))],
            label: None,
            agreeing: 0,
            dissenters: Vec::new(),
            inflow: Inflow::new(Instant::now()),
        }
    }

    pub async fn run(mut self) -> Ending<R::Part> {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            let Some(wakeup) = self.tend(Instant::now()) else {
                return Ending::Exhausted;
            };
            timer.as_mut().reset(wakeup);
            let next = poll_fn(|cx| {
                for (p, piece) in self.pieces.iter_mut().enumerate() {
                    if let Poll::Ready((a, event)) = piece.poll_event(cx) {
                        return Poll::Ready(Some(((p, a), event)));
                    }
                }
                timer.as_mut().poll(cx).map(|()| None)
            });
            // Time is judged only when no reply is waiting to be read, so that a client that was
            // itself held up doesn't blame the caches.
            match next.await {
                None => self.handle_timer(Instant::now()),
                Some((place, event)) => {
                    if let Some(ending) = self.handle_event(place, event, Instant::now()) {
                        return ending;
                    }
                }
            }
        }
    }

    /// Gives each of the first unfinished pieces a request. Returns when to look at the time next,
    /// or `None` if a piece can't be had.
    fn tend(&mut self, now: Instant) -> Option<Instant> {
        let mut wakeup = now + self.download.job.policy.silence_limit;
        let mut room = self.download.job.policy.parallel_ranges.max(1);
        for index in 0..self.pieces.len() {
            if self.pieces[index].done.is_some() || room == 0 {
                continue;
            }
            room -= 1;
            if self.pieces[index].attempts.is_empty() && !self.ask_any(index, now) {
                return None;
            }
            let piece = &self.pieces[index];
            let lost = piece
                .attempts
                .iter()
                .map(|attempt| attempt.lost.max(self.inflow.flowing_until()));
            wakeup = lost
                .chain(self.hedge_time(index))
                .fold(wakeup, Instant::min);
        }
        Some(wakeup)
    }

    fn handle_timer(&mut self, now: Instant) {
        let quiet = self.inflow.flowing_until() <= now;
        for index in 0..self.pieces.len() {
            while quiet
                && let Some(lost) = self.pieces[index]
                    .attempts
                    .iter()
                    .position(|a| a.lost <= now)
            {
                self.abandon((index, lost), now);
            }
        }
        // All the overdue are noted before any is replaced, so that false hints lose their credit at once.
        let is_due =
            |transfer: &Self, index| transfer.hedge_time(index).is_some_and(|time| time <= now);
        let overdue: Vec<_> = (0..self.pieces.len())
            .filter(|&index| is_due(self, index))
            .collect();
        for &index in &overdue {
            for attempt in &mut self.pieces[index].attempts {
                attempt.late = true;
                self.download.chooser.note_late(&attempt.cache);
            }
        }
        for index in overdue {
            if is_due(self, index) {
                self.hedge(index, now);
            }
        }
    }

    fn hedge_time(&self, index: usize) -> Option<Instant> {
        Some(self.pieces[index].due()?.max(self.inflow.hedges_from()))
    }

    fn hedge(&mut self, index: usize, now: Instant) {
        let piece = &mut self.pieces[index];
        piece.hedges += 1;
        let worst = (0..piece.attempts.len()).min_by_key(|&a| piece.attempts[a].received_bytes());
        let full = piece.attempts.len() >= MAX_OPEN_REQUESTS_PER_PIECE;
        if !self.ask_any(index, now) {
            self.pieces[index].out_of_caches = true;
            // Others have answered that there is nothing newer. The silent aren't worth waiting out.
            while self.download.report.stale_answers() > 0
                && let Some(silent) = self.pieces[index]
                    .attempts
                    .iter()
                    .position(|a| a.reply.is_none())
            {
                self.abandon((index, silent), now);
            }
            return;
        }
        self.inflow.handle_hedge(now, self.download.job.policy);
        if let Some(worst) = worst.filter(|_| full) {
            self.abandon((index, worst), now);
        }
    }

    fn ask_any(&mut self, index: usize, now: Instant) -> bool {
        if self.download.requests_left == 0 {
            return false;
        }
        let piece = &self.pieces[index];
        let usable = |cache: &Endpoint| {
            !self.dissenters.contains(cache) && piece.attempts.iter().all(|a| a.cache != *cache)
        };
        let Some((cache, busy)) = self.download.chooser.any(usable) else {
            return false;
        };
        let pause = self.download.chooser.pause(piece.refusals, busy, index > 0);
        self.ask(index, cache, now + pause);
        true
    }

    fn ask(&mut self, index: usize, cache: Endpoint, start: Instant) {
        let (download, piece) = (&mut *self.download, &mut self.pieces[index]);
        let mut request = get(&wire::update_path(
            download.report.held.unwrap_or_default().0,
        ));
        if let Some(range) = &piece.range {
            let value = format!("bytes={}-{}", range.start, range.end - 1);
            request
                .headers_mut()
                .insert(RANGE, value.try_into().expect("plain ASCII"));
        }
        download.requests_left -= 1;
        download.report.requests += 1;
        download.report.hedges += u32::from(!piece.attempts.is_empty());
        // Three silent caches in a row are bad luck. More suggest that the client's own path is slow.
        let policy = download.job.policy;
        let patience = policy.patience * (1 << piece.hedges.saturating_sub(2).min(3));
        piece.out_of_caches = false;
        piece.attempts.push(Attempt::new(
            download.transport,
            cache,
            request,
            start,
            patience,
            policy,
        ));
    }

    fn handle_event(
        &mut self,
        place: Place,
        event: Event,
        now: Instant,
    ) -> Option<Ending<R::Part>> {
        let handled = match event {
            Event::Connected => {
                self.pieces[place.0].handle_connected(place.1, now, self.download.job.policy);
                Ok(None)
            }
            Event::Head(head, length) => self.handle_head(place, &head, length, now),
            Event::Bytes(bytes) => self.handle_bytes(place, bytes, now).map(|()| None),
            Event::End => self.handle_end(place, now),
            Event::Failed(error) => Err(Offence::Http(error)),
        };
        handled.unwrap_or_else(|offence| {
            if matches!(offence, Offence::Busy) {
                self.pieces[place.0].refusals += 1;
                // Giving up would waste the ranges that have come. Pauses and the time limit bound this.
                self.download.requests_left += u32::from(place.0 > 0);
            }
            self.fail(place, offence);
            None
        })
    }

    fn handle_head(
        &mut self,
        (p, a): Place,
        head: &Parts,
        length: Option<u64>,
        now: Instant,
    ) -> Result<Option<Ending<R::Part>>, Offence> {
        self.pieces[p].hedges = 0;
        let cache = self.pieces[p].attempts[a].cache.clone();
        let period = wire::number(&head.headers, &wire::PERIOD)
            .filter(|&n| n > 0)
            .map(Period);
        if self.is_unchanged(&cache, head, period)? {
            return Ok(Some(Ending::Unchanged));
        }
        let etag = head.headers.get(ETAG);
        let whole = head.status == StatusCode::OK;
        let (offset, expected_bytes, total_bytes) = match head.status {
            StatusCode::OK => (0, length, length),
            StatusCode::PARTIAL_CONTENT => {
                let (sent, total) =
                    wire::content_range(&head.headers).ok_or(Offence::WrongRange)?;
                let asked = self.pieces[p].range.as_ref().ok_or(Offence::WrongRange)?;
                if sent != (asked.start..asked.end.min(total)) {
                    return Err(Offence::WrongRange);
                }
                (sent.start, Some(sent.end - sent.start), Some(total))
            }
            _ => (0, None, None),
        };
        if total_bytes.is_some_and(|total| total > wire::MAX_UPDATE_BYTES as u64) {
            return Err(TOO_LARGE);
        }
        let label = total_bytes.filter(|_| !whole);
        let label = label.map(|total_bytes| Label {
            period,
            total_bytes,
            etag: etag.cloned(),
        });
        if !(self.admit(label) || whole && p == 0) {
            self.pieces[p].attempts.remove(a);
            self.dissenters.push(cache);
            let outvoted = self.dissenters.len() >= MIN_DISSENTERS.max(self.agreeing + 1);
            return Ok(outvoted.then_some(Ending::Disputed));
        }

        let (held, policy) = (self.download.report.held, self.download.job.policy);
        let reply_head = ReplyHead {
            cache: &cache,
            held,
            period,
            offset,
            total_bytes,
            etag,
        };
        let part = self.download.receiver.begin(&reply_head);
        let wait = Duration::from_millis(wire::number(&head.headers, &wire::WAIT).unwrap_or(0));
        let promised = now + wait.min(policy.max_promise);
        let attempt = &mut self.pieces[p].attempts[a];
        attempt.reply = Some(Reply {
            part,
            promised,
            received_bytes: 0,
            expected_bytes,
            whole,
        });
        attempt.expect_bytes_at(promised, policy);
        if whole && length.is_none_or(|length| held.is_some() && length > USUAL_DELTA_BYTES) {
            // It may be honest, or endless. Other caches tell that sooner than reading it would.
            (attempt.late, attempt.outsized) = (true, true);
            if self.pieces[p].attempts.len() <= MAX_OPEN_REQUESTS_PER_PIECE {
                self.ask_fresh(p, now);
            }
        } else {
            self.compare_queues((p, a), now);
        }
        Ok(None)
    }

    /// Deals with what any reply may say. `Ok(false)` means that it is about a newer document.
    fn is_unchanged(
        &mut self,
        cache: &Endpoint,
        head: &Parts,
        period: Option<Period>,
    ) -> Result<bool, Offence> {
        let download = &mut *self.download;
        let date = head.headers.get(DATE).and_then(|date| date.to_str().ok());
        if let Some(date) = date.and_then(|date| httpdate::parse_http_date(date).ok()) {
            download.report.dates.push((date, SystemTime::now()));
        }
        download
            .chooser
            .note_answer(cache, wire::hints(&head.headers));
        let (held, wanted) = (download.report.held, download.job.wanted);
        let satisfied = held >= Some(wanted);
        let nothing_newer = match head.status {
            StatusCode::NO_CONTENT => true,
            StatusCode::OK | StatusCode::PARTIAL_CONTENT => period.is_some() && period <= held,
            // A file server has no file for a period that it has no delta from.
            StatusCode::NOT_FOUND if satisfied => true,
            StatusCode::RANGE_NOT_SATISFIABLE if self.label.is_some() => false,
            StatusCode::SERVICE_UNAVAILABLE => return Err(Offence::Busy),
            status => return Err(Offence::Status(status)),
        };
        if nothing_newer && !satisfied {
            return Err(Offence::Stale { newest: period });
        }
        // The next document isn't wanted yet. Anything further ahead is, as it proves a slow clock.
        Ok(nothing_newer || satisfied && period.is_some_and(|period| period == wanted.next()))
    }

    /// Whether a range with this label belongs to the update. The first label defines the update.
    fn admit(&mut self, label: Option<Label>) -> bool {
        let Some(label) = label else { return false };
        if self.label.as_ref().is_some_and(|first| *first != label) {
            return false;
        }
        if self.label.is_none() {
            for range in later_ranges(label.total_bytes) {
                self.pieces.push(Piece::new(Some(range)));
                self.download.requests_left += EXTRA_REQUESTS_PER_RANGE;
            }
            self.label = Some(label);
        }
        self.agreeing += 1;
        true
    }

    /// Joins the shorter of two queues. A cache sends its head at once and its body in turn, so
    /// leaving the longer queue wastes no bytes.
    fn compare_queues(&mut self, (p, a): Place, now: Instant) {
        let piece = &mut self.pieces[p];
        let queued = |attempt: &Attempt<'_, R::Part>| {
            let reply = attempt
                .reply
                .as_ref()
                .filter(|reply| reply.received_bytes == 0);
            reply.filter(|_| !attempt.late).map(|reply| reply.promised)
        };
        let Some(promised) = queued(&piece.attempts[a]) else {
            return;
        };
        let mut others = piece.attempts.iter().enumerate().filter(|(b, _)| *b != a);
        if let Some((b, rival)) = others.find_map(|(b, other)| Some((b, queued(other)?))) {
            piece.attempts.remove(if rival <= promised { a } else { b });
        } else if promised > now + piece.attempts[a].patience
            && !std::mem::replace(&mut piece.compared, true)
        {
            self.ask_fresh(p, now);
        }
    }

    fn ask_fresh(&mut self, p: usize, now: Instant) {
        if self.download.requests_left > 0
            && let Some(cache) = self.download.chooser.fresh()
        {
            self.ask(p, cache, now);
        }
    }

    fn handle_bytes(&mut self, (p, a): Place, bytes: Bytes, now: Instant) -> Result<(), Offence> {
        let (length, policy) = (bytes.len(), self.download.job.policy);
        self.download.report.wire_bytes += length as u64;
        let attempt = &mut self.pieces[p].attempts[a];
        let reply = attempt
            .reply
            .as_mut()
            .expect("a body follows an accepted head");
        reply.received_bytes += length as u64;
        let received_bytes = reply.received_bytes;
        match reply.expected_bytes {
            Some(expected) if received_bytes > expected => return Err(Offence::WrongRange),
            None if received_bytes > wire::MAX_UPDATE_BYTES as u64 => return Err(TOO_LARGE),
            _ => self.download.receiver.append(&mut reply.part, bytes),
        }
        attempt.handle_bytes(length, now, policy);
        self.inflow.handle_bytes(length, now, policy);
        if !attempt.late {
            // This cache has kept its word so far, so a second place in a queue isn't needed.
            self.pieces[p]
                .attempts
                .retain(|other| other.late || other.received_bytes() >= received_bytes);
        }
        self.pieces[p].drop_laggards(now, |cache| self.download.chooser.note_late(cache));
        Ok(())
    }

    fn handle_end(
        &mut self,
        (p, a): Place,
        now: Instant,
    ) -> Result<Option<Ending<R::Part>>, Offence> {
        let attempt = &mut self.pieces[p].attempts[a];
        let complete = |reply: &mut Reply<_>| {
            reply
                .expected_bytes
                .is_none_or(|n| n == reply.received_bytes)
        };
        let reply = attempt.reply.take_if(complete).ok_or(Offence::WrongRange)?;
        let Attempt { cache, due, .. } = self.pieces[p].attempts.remove(a);
        let overtook = self.pieces[p].attempts.iter().any(|other| other.late);
        if due > now && (overtook || reply.received_bytes > wire::FIRST_RANGE_BYTES) {
            self.inflow.handle_prompt_delivery(now);
        }
        self.download.chooser.note_delivery(&cache);
        for loser in std::mem::take(&mut self.pieces[p].attempts) {
            if loser.late || loser.due <= now {
                self.download
                    .blame(&loser.cache, Offence::Slow(now - loser.started));
            }
        }
        if reply.whole {
            return Ok(Some(Ending::Complete {
                parts: vec![reply.part],
                sources: vec![cache],
            }));
        }
        self.pieces[p].done = Some((reply.part, cache));
        if self.pieces.iter().any(|piece| piece.done.is_none()) {
            return Ok(None);
        }
        let (parts, sources) = self.pieces.drain(..).filter_map(|piece| piece.done).unzip();
        Ok(Some(Ending::Complete { parts, sources }))
    }

    fn abandon(&mut self, (p, a): Place, now: Instant) {
        let waited = now - self.pieces[p].attempts[a].started;
        self.fail((p, a), Offence::Slow(waited));
    }

    fn fail(&mut self, (p, a): Place, offence: Offence) {
        let attempt = self.pieces[p].attempts.remove(a);
        self.download.blame(&attempt.cache, offence);
    }
}
