//! One request for a long body, and the times at which it is late and lost.

use std::time::Duration;

use lanternway_net::wire::MAX_PROMISE;

use super::body::{Body, time_earned};
use super::message::LinkId;
use super::roster::SourceId;
use super::session::Session;
use crate::Offence;

/// Queues change beyond recognition in this time.
const LONG_PROMISE: Duration = Duration::from_secs(2);
/// What TCP sends before it first waits. Each round trip doubles it.
const FIRST_WINDOW_BYTES: u64 = 14_480;
/// A body's time, past its round trips, is reckoned at this rate, up to a limit. It is fixed when
/// the body starts, so that no trickle can extend it.
const FAIR_BYTES_PER_SECOND: u32 = 1_000_000;
const MAX_FAIR_TIME: Duration = Duration::from_secs(1);

pub(super) struct Lane {
    pub id: LinkId,
    pub source: SourceId,
    /// The index of the piece that it is for.
    pub piece: usize,
    pub started: Duration,
    /// When, without more progress, another cache should be asked.
    pub due: Duration,
    /// When, without more progress, the connection is closed.
    pub lost: Duration,
    /// Whether it has ever been overdue. From then on it can only win by finishing.
    pub late: bool,
    /// When the cache expects to start on the body, once the head has come.
    pub promised: Option<Duration>,
    /// When the body should be complete, once it has started.
    finish_by: Option<Duration>,
    pub body: Body,
}

impl Lane {
    pub fn new(id: LinkId, source: SourceId, piece: usize, session: &Session) -> Self {
        let mut lane = Self {
            id,
            source,
            piece,
            started: session.now,
            due: Duration::ZERO,
            lost: Duration::ZERO,
            late: false,
            promised: None,
            finish_by: None,
            body: Body::new(None),
        };
        lane.expect_at(session.now, session);
        lane
    }

    pub fn expect_at(&mut self, time: Duration, session: &Session) {
        self.due = time + session.patience();
        self.lost = time + session.job.policy.silence_limit;
    }

    pub fn handle_head(&mut self, length: Option<u64>, wait: Duration, session: &Session) {
        let wait = wait.min(MAX_PROMISE);
        self.body = Body::new(length);
        self.promised = Some(session.now + wait);
        // A promise is an estimate: small replies that come later still go first.
        self.expect_at(session.now + wait * 5 / 4, session);
    }

    pub fn handle_bytes(
        &mut self,
        bytes: &[u8],
        wire_bytes: usize,
        session: &Session,
    ) -> Result<(), Offence> {
        let (now, length) = (session.now, self.body.length.unwrap_or(0));
        let flights = (length / FIRST_WINDOW_BYTES + 1).ilog2();
        let fair_time = (Duration::from_secs(length) / FAIR_BYTES_PER_SECOND).min(MAX_FAIR_TIME);
        let finish_by = now + session.round_trip() * flights + fair_time + session.patience();
        self.due = (now + session.patience()).min(*self.finish_by.get_or_insert(finish_by));
        self.lost =
            (self.lost + time_earned(wire_bytes)).min(now + session.job.policy.silence_limit);
        self.promised.ok_or(Offence::WrongRange)?;
        self.body
            .push(bytes, wire_bytes, session.limit.wire_bytes())
    }

    /// When its body is to start, if it waits in a cache's queue.
    pub fn queued_until(&self) -> Option<Duration> {
        self.promised.filter(|_| !self.late && !self.is_flowing())
    }

    /// From when, if no more comes, the rest would take longer than `limit` at the rate so far.
    pub fn hopeless_from(&self, limit: Duration) -> Duration {
        let received = self.body.received_bytes as f64;
        let left = (self.body.length.unwrap_or(u64::MAX) as f64 - received).max(1.0);
        let start = self.promised.unwrap_or(self.started);
        start + limit.mul_f64((received / left).clamp(0.5, 100.0))
    }

    pub fn has_long_promise(&self) -> bool {
        self.promised > Some(self.started + LONG_PROMISE)
    }

    pub fn is_flowing(&self) -> bool {
        self.body.received_bytes > 0
    }
}
