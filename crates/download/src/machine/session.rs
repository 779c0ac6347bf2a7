//! What every part of a download shares: the job, the time, the sources, the links and the report.

use std::time::Duration;

use bytes::Bytes;
use lanternway_format::Period;
use lanternway_net::Backoff;
use rand::RngExt;

use super::links::Links;
use super::message::{LinkId, Request};
use super::roster::{Roster, SourceId, SourceState};
use crate::guards::Datagrams;
use crate::{Fault, Guards, Job, Offence, Report, SizeLimit, Way};

pub(super) struct Session<'a> {
    pub job: Job<'a>,
    /// The time since the download began.
    pub now: Duration,
    pub roster: Roster<'a>,
    pub links: Links,
    pub report: Report,
    pub limit: SizeLimit,
    pub datagrams: Datagrams,
    /// The periods of the lists that the receiver has set aside. None is read twice.
    pub premature: Vec<Period>,
    /// The earliest time at which some part has something to do.
    pub wakeup: Duration,
}

/// A complete update, for the receiver to judge.
pub(super) struct Delivery {
    /// Who answers for it.
    pub source: SourceId,
    pub way: Way,
    pub parts: Vec<Bytes>,
    pub arrivals: Vec<(Duration, u64)>,
}

impl<'a> Session<'a> {
    pub fn new(job: Job<'a>, guards: &'a mut Guards) -> Self {
        Self {
            now: Duration::ZERO,
            links: Links::default(),
            limit: SizeLimit::new(job.caches, job.held_bytes),
            report: Report {
                held: job.newest,
                ..Report::default()
            },
            datagrams: if job.policy.datagrams {
                guards.datagrams()
            } else {
                Datagrams::Dropped
            },
            premature: Vec::new(),
            roster: Roster::new(&job, guards),
            wakeup: Duration::ZERO,
            job,
        }
    }

    /// Whether `time` has come. If not, the download is woken then.
    pub fn is_past(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.wakeup = self.wakeup.min(time);
        }
        time <= self.now
    }

    pub fn patience(&self) -> Duration {
        self.links.patience(self.job.policy)
    }

    pub fn round_trip(&self) -> Duration {
        self.links.round_trip(self.job.policy)
    }

    /// A pause that doubles from `first` to `most`, and differs from client to client.
    pub fn pause(&mut self, [first, most]: [Duration; 2], doublings: u32) -> Duration {
        let pause = Backoff::new(first, most).after(doublings).current();
        pause.mul_f64(self.roster.rng.random_range(0.5..1.5))
    }

    /// Whether an update to this period would leave the client without the one that it wants.
    pub fn is_stale(&self, period: Option<Period>) -> bool {
        period.is_some_and(|period| period < self.job.wanted)
    }

    /// How to ask `source` for the update on a stream. A known key is never done without.
    pub fn update_request(&self, source: SourceId) -> (Request, Way) {
        let held = self.job.base.unwrap_or_default().0;
        match self.roster[source]
            .server
            .key
            .filter(|_| self.job.policy.sealed)
        {
            Some(key) => (Request::Sealed(held, key), Way::Stream),
            None => (Request::Plain(held), Way::Plain),
        }
    }

    pub fn ask(&mut self, source: SourceId, request: Request) -> LinkId {
        self.report.requests += 1;
        self.links
            .ask(source, &self.roster[source].server, request, self.now)
    }

    pub fn prepare(&mut self, source: SourceId) {
        if self.job.policy.spare_connections && !self.links.has_spare(source) {
            self.links
                .prepare(source, &self.roster[source].server, self.now);
        }
    }

    /// Notes the length of an update that `source` described. A hinted cache's word counts for nothing.
    pub fn handle_claim(&mut self, source: SourceId, wire_bytes: u64) {
        if self.roster.guide(source).is_none() {
            let server = &self.roster[source].server.endpoint;
            self.limit.handle_claim(self.job.caches, server, wire_bytes);
        }
    }

    /// Records a fault, and what it means for asking that source again.
    pub fn blame(&mut self, source: SourceId, offence: Offence) {
        self.roster[source].state = match offence {
            Offence::Busy => SourceState::Busy,
            Offence::Stale { newest } => SourceState::Absent(newest),
            Offence::Premature(period) => SourceState::Absent(Some(period)),
            _ => SourceState::Failed,
        };
        self.record(source, offence);
    }

    pub fn record(&mut self, source: SourceId, offence: Offence) {
        let cache = self.roster[source].server.endpoint.clone();
        self.report.faults.push(Fault { cache, offence });
    }
}
