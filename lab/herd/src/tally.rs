//! Counting what each client of a wave did.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lanternway_download::{Fault, Offence, Report, Way};
use lanternway_format::Period;

use tokio::time::Instant;

use crate::assignment::Assignment;
use crate::meter::Meter;
use crate::record::{Straggler, add_at};
use crate::visit::Kind;
use crate::{Holding, Refreshes, Via, WaveRecord};

/// The document that a client ended with.
pub(crate) struct Ending {
    pub source: Option<SocketAddr>,
    pub period: Period,
    pub held: Holding,
    pub via: Via,
    /// The processor time that a real client would have spent on the reply, and this one did not.
    pub skipped_work: Duration,
    /// When each part of the reply had come, and its length.
    pub parts: Vec<(Instant, u64)>,
}

/// What a client's downloads cost.
#[derive(Default)]
pub(crate) struct Effort {
    /// What has passed since the last report.
    pub meter: Arc<Meter>,
    requests: u64,
    wire_bytes: u64,
    faults: BTreeMap<&'static str, u64>,
    /// What brought the last reply: `datagram`, `stream` or `plain`.
    transport: Option<&'static str>,
}

impl Effort {
    pub fn add(&mut self, report: &Report) {
        self.meter.take();
        self.requests += u64::from(report.requests);
        self.wire_bytes += report.wire_bytes;
        self.transport = report.way.map(Way::name).or(self.transport);
        self.count("hedged", report.hedges.into());
        self.add_faults(&report.faults);
    }

    /// Adds a download that was cut off, and so gave no report.
    pub fn add_metered(&mut self) {
        let (sockets, bytes) = self.meter.take();
        self.requests += sockets;
        self.wire_bytes += bytes;
    }

    /// Adds a download that reports only its failed requests.
    pub fn add_failure(&mut self, faults: &[Fault]) {
        self.add_metered();
        self.add_faults(faults);
    }

    pub fn count(&mut self, cause: &'static str, times: u64) {
        if times > 0 {
            *self.faults.entry(cause).or_default() += times;
        }
    }

    fn add_faults(&mut self, faults: &[Fault]) {
        for fault in faults {
            let cause = match fault.offence {
                Offence::Busy => "busy",
                Offence::Stale { .. } => "stale",
                Offence::Slow(_) | Offence::Outsized => "slow",
                Offence::Http(_) | Offence::Status(_) | Offence::WebPage | Offence::Seal(_) => {
                    "broken"
                }
                Offence::WrongRange
                | Offence::FalseRange
                | Offence::Wrong(_)
                | Offence::Mirror(_)
                | Offence::Premature(_) => "wrong",
            };
            self.count(cause, 1);
        }
    }
}

/// How many clients finished, by their lag.
pub(crate) type Finished = BTreeMap<Option<u64>, u64>;

/// A [`WaveRecord`] in the making.
#[derive(Default)]
pub(crate) struct Tally {
    pub record: WaveRecord,
    pub finished: Finished,
    refreshes: HashMap<(Option<SocketAddr>, Period, Holding, Via), u64>,
}

/// How long a client that finished had waited, and when its period began.
pub(crate) struct Finish {
    pub ending: Ending,
    pub wait: Duration,
    pub top: Instant,
}

impl Tally {
    pub fn add(&mut self, assignment: &Assignment, mut effort: Effort, finish: Option<Finish>) {
        effort.add_metered();
        let record = &mut self.record;
        let class = match assignment.held {
            None => &mut record.cold,
            Some(_) if assignment.ahead => &mut record.ahead,
            Some(_) => &mut record.warm,
        };
        let wait = finish.as_ref().map(|finish| finish.wait);
        class.waits.record(wait);
        class
            .waits_by_line
            .entry(assignment.line.clone())
            .or_default()
            .record(wait);
        let wait_ms = wait.map(|wait| wait.as_millis() as u64);
        class.rank(wait_ms, || Straggler {
            wait_ms,
            start_ms: assignment.visit.after_top.as_millis() as u64,
            behind: assignment.visit.behind,
            line: assignment.line.clone(),
            first: assignment.first.as_ref().and_then(|it| it.socket_addr()),
            servers: effort.meter.addresses(),
            faults: (effort.faults.iter())
                .map(|(cause, times)| (cause.to_string(), *times))
                .collect(),
        });
        add_at(&mut class.seen_by, effort.meter.servers(), 1);
        record.read_bytes += effort.meter.all_read_bytes();
        if assignment.visit.kind == Kind::Real {
            class.real_waits.record(wait);
        }
        class
            .finished_at
            .record(finish.as_ref().map(|finish| finish.top.elapsed()));
        if let Some(name) = effort.transport.filter(|_| finish.is_some()) {
            *class.transports.entry(name.into()).or_default() += 1;
        }
        class.requests += effort.requests;
        class.wire_bytes += effort.wire_bytes;
        for (cause, times) in effort.faults {
            *record.faults.entry(cause.into()).or_default() += times;
        }

        let Some(Finish { ending, top, .. }) = finish else {
            return;
        };
        *self.finished.entry(assignment.visit.behind).or_default() += 1;
        class.added_work += ending.skipped_work;
        for (time, bytes) in ending.parts {
            record.add_goodput((time - top).as_secs() as usize, bytes);
        }
        let key = (ending.source, ending.period, ending.held, ending.via);
        *self.refreshes.entry(key).or_default() += 1;
    }

    pub fn into_record(mut self) -> WaveRecord {
        let refreshes = self.refreshes.into_iter();
        let refreshes = refreshes.map(|((source, period, held, via), count)| Refreshes {
            source,
            period: period.0,
            held,
            via,
            count,
        });
        self.record.refreshes.extend(refreshes);
        self.record
    }
}
