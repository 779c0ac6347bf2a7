//! Racing a stream against slow pulls.
//!
//! A router that throttles datagrams looks like a slow line. To tell which it is, one link asks a stream for its last
//! bytes. On a slow line those come no faster, and the stream ends there. Otherwise it works towards the pull for as
//! long as it keeps its lead, and the other links race too.

use std::ops::Range;
use std::time::Duration;

use lanternway_net::time::Instant;

use super::{Carrier, FIRST_WINDOW_BYTES, Flow, Step};
use crate::Offence;

/// This fits TCP's first window with its head and an outline, so it comes at the speed of the line.
const TRIAL_BYTES: u64 = 12_800;
/// A stream must be this many times as fast as all pulls were, since both rates are rough.
const LEAD: f64 = 2.0;
/// No reply counts as quicker, since a client may read several packets at once.
const LEAST_TIME: Duration = Duration::from_millis(25);
/// A shorter wait is no line.
const NO_LINE: Duration = Duration::from_millis(25);
/// The pull must need so many patiences more. A stream's handshake and slow start take about half of that.
const LEAST_PATIENCES_LEFT: u32 = 8;

/// The download's races.
#[derive(Clone, Copy)]
pub(super) struct Trial {
    /// What the pulls brought until the first stream's reply began: in all, or while it opened if that is more.
    pulled_bytes_per_s: f64,
    /// When it began to open, and what had been pulled by then.
    opening: Option<(Instant, u64)>,
    /// Whether the last reply that was judged had the lead.
    is_won: bool,
}

#[derive(Default)]
pub(super) struct Race {
    has_failed: bool,
    /// What was to be asked first, as things stood when the stream began to open.
    first: Option<Range<u64>>,
    /// When the reply under way began, and what it has brought.
    reply: Option<(Instant, u64)>,
}

impl Carrier<'_> {
    /// Starts the race if it is due, and asks the stream for its next bytes.
    pub(super) fn race(&mut self) -> Result<(), Offence> {
        let has_racer = !(self.flows.is_empty() && self.opening.is_empty());
        if !has_racer && !self.race.has_failed && self.starts_race() {
            self.race.first = self.wanted.clone().take_last(TRIAL_BYTES);
            self.opening.push(Flow::open(self.route.clone()));
        }
        if self.flows.is_empty() {
            return Ok(());
        }
        let is_won = (self.route.outbox.mailbox.line().trial).is_some_and(|it| it.is_won);
        let (mut unasked, flow) = (self.unasked(), &mut self.flows[0]);
        let room_bytes = match (flow.takes_request(), is_won) {
            (true, _) if flow.is_idle() && !flow.is_used => TRIAL_BYTES,
            (true, true) => room_bytes(flow),
            _ => 0,
        };
        // If its bytes were withdrawn while it opened, it is still asked, or the trial would tell nothing.
        let first = self.race.first.take().filter(|_| !is_won);
        match unasked.take_last(room_bytes).or(first) {
            Some(range) => flow.ask(&self.route, self.subject, range)?,
            None if flow.is_idle() && room_bytes == 0 => self.end_race(),
            None => {}
        }
        Ok(())
    }

    /// Takes what happened on the racing stream. The pull goes on whatever that is.
    pub(super) fn handle_racer(&mut self, step: Result<Step, Offence>) {
        match step {
            Ok(Step::Promise(_)) => {
                self.race.reply = Some((Instant::now(), 0));
                let line = &mut *self.route.outbox.mailbox.line();
                if let Some(trial) = &mut line.trial
                    && let Some((since, before)) = trial.opening.take()
                {
                    let lately = rate(line.pulled_bytes - before, since.elapsed());
                    trial.pulled_bytes_per_s = trial.pulled_bytes_per_s.max(lately);
                }
            }
            Ok(step @ Step::Bytes { wire_bytes, .. }) => {
                (self.race.reply.iter_mut()).for_each(|(_, bytes)| *bytes += wire_bytes as u64);
                self.take_from_stream(step);
            }
            // A short reply tells no rate.
            Ok(Step::End) => {
                let reply = self
                    .race
                    .reply
                    .filter(|(_, bytes)| *bytes >= TRIAL_BYTES / 2);
                let trial = &mut self.route.outbox.mailbox.line().trial;
                if let Some(((began, bytes), trial)) = reply.zip(trial.as_mut()) {
                    // A reply of more than one window waits a round trip for acknowledgements.
                    let round_trip = self.flows[0].pulse.round_trip;
                    let waits = round_trip * u32::from(bytes > FIRST_WINDOW_BYTES);
                    let took = began.elapsed().saturating_sub(waits);
                    trial.is_won = rate(bytes, took) > LEAD * trial.pulled_bytes_per_s;
                }
            }
            _ => self.give_up_race(),
        }
    }

    pub(super) fn give_up_race(&mut self) {
        self.race.has_failed = true;
        self.end_race();
    }

    pub(super) fn end_race(&mut self) {
        self.flows.clear();
        self.opening.clear();
    }

    /// A line at the cache explains the slowness, and a connection would only add to its work. On a long path the
    /// trial alone would take most of what it could gain.
    fn starts_race(&self) -> bool {
        let (patience, mut line) = (self.route.policy.patience, self.route.outbox.mailbox.line());
        let pull = self.pull.as_ref().filter(|it| it.pulse.wait <= NO_LINE);
        let Some(pulse) = pull.map(|it| &it.pulse).filter(|_| self.wanted.bytes() > 0) else {
            return false;
        };
        if let Some(trial) = line.trial {
            return trial.is_won;
        }
        let took = line.first_pulled.map_or(Duration::ZERO, |it| it.elapsed());
        let pulled_bytes_per_s = rate(line.pulled_bytes, took);
        let is_slow = took >= patience * 3 / 2
            && line.left_bytes as f64
                > pulled_bytes_per_s * (patience * LEAST_PATIENCES_LEFT).as_secs_f64();
        let starts = is_slow
            && self.wanted.bytes() >= TRIAL_BYTES
            && pulse.brought_bytes > 0
            && pulse.round_trip <= patience;
        line.trial = starts.then_some(Trial {
            pulled_bytes_per_s,
            opening: Some((Instant::now(), line.pulled_bytes)),
            is_won: false,
        });
        starts
    }
}

/// How much more to ask of a racer that leads. TCP's window grows by what has come, and a little more keeps it busy.
/// Requests are made in steps of a quarter.
fn room_bytes(flow: &Flow) -> u64 {
    let window_bytes = 2 * FIRST_WINDOW_BYTES + flow.pulse.brought_bytes;
    let asked_bytes: u64 = flow.asked().map(|it| it.end - it.start).sum();
    let room_bytes = window_bytes.saturating_sub(asked_bytes);
    room_bytes * u64::from(room_bytes >= window_bytes / 4)
}

fn rate(bytes: u64, time: Duration) -> f64 {
    bytes as f64 / time.max(LEAST_TIME).as_secs_f64()
}
