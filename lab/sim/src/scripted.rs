//! The plan that plays a [`Script`].

use std::{ops::Range, time::Duration};

use lanternway_format::Period;
use lanternway_liars::script::Span;

use crate::{
    Disk, Fault, Hosts, LinkFault, Plan, Replaces, Restart, Trigger,
    plan::{DIAL_INTERVAL, SEATS, unspared},
    script::{FIRST_MOVE, Move, PREBUILT, SLOW_CLOCK_MS, Script},
};

impl Script {
    /// The run that it describes.
    pub fn plan(&self) -> Plan {
        let liars: Hosts = self.liars.iter().take(2).map(|seat| seat % SEATS).collect();
        let honest =
            (self.down.iter().map(|seat| seat % SEATS)).filter(|seat| !liars.contains(*seat));
        let mut plan = Plan {
            seed: self.seed,
            length: Some(Duration::from_secs(self.period_s.max(60))),
            periods: PREBUILT.0 + self.rounds.max(1),
            liars,
            down: honest.take(3 - liars.count()).collect(),
            latency: Duration::from_millis(self.latency_ms.clamp(1, 140)),
            skews: std::array::from_fn(|host| match liars.contains(host) {
                true => self.liars_ahead_ms,
                false => SLOW_CLOCK_MS * i64::from(self.slow_clocks.contains(&host)),
            }),
            may_list_late: self.may_list_late,
            draws: self.draws,
            has_caches: true,
            script: Some(self.clone()),
            ..Plan::default()
        };
        let mut lies = Vec::new();
        for each in &self.moves {
            match each {
                Move::Lie { lie } => lies.push(*lie),
                Move::HangUp(links) | Move::Stall(links) => {
                    let peers = unspared(&links.spares);
                    let every = DIAL_INTERVAL.max(Duration::from_millis(links.every_ms));
                    for host in liars.iter() {
                        let fault = match each {
                            Move::HangUp(_) => Fault::HangUp { host, peers, every },
                            _ => Fault::Stall { host, peers },
                        };
                        plan.faults.push((plan.times(links.span), fault));
                    }
                }
                Move::Restart {
                    span,
                    seat,
                    is_wiped,
                    snapshot_ms,
                } => {
                    let host = seat % SEATS;
                    let disk = match (is_wiped, snapshot_ms) {
                        (true, _) => Disk::Empty,
                        (false, Some(_)) => Disk::Snapshot,
                        (false, None) => Disk::Kept,
                    };
                    if disk == Disk::Snapshot {
                        let then = plan.times(Span {
                            from_ms: *snapshot_ms,
                            until_ms: None,
                        });
                        plan.faults.push((then, Fault::Snapshot { host }));
                    }
                    let fault = Fault::Crash {
                        host,
                        trigger: Trigger::AtOnce,
                        downtime: Duration::from_secs(1),
                        restart: Restart {
                            reboots: disk != Disk::Kept,
                            disk,
                        },
                    };
                    plan.faults.push((plan.times(*span), fault));
                }
                Move::CutOff { span, seats } => {
                    let fault = LinkFault::around(seats.iter().map(|seat| seat % SEATS).collect());
                    plan.link_faults.push((plan.times(*span), fault));
                }
                Move::HandOver {
                    span,
                    seat,
                    round,
                    is_move,
                } => {
                    let seat = seat % SEATS;
                    let is_handover = |(_, it): &(_, Fault)| matches!(it, Fault::Handover { .. });
                    if !liars.contains(seat) && !plan.faults.iter().any(is_handover) {
                        let fault = Fault::Handover {
                            seat,
                            successor: if *is_move { seat } else { SEATS },
                            from: Period(PREBUILT.0 + round.max(&1)),
                            installers: unspared(&[]).filter(|host| !liars.contains(host)),
                            replaces: Replaces::Nothing,
                        };
                        plan.faults.push((plan.times(*span), fault));
                    }
                }
                Move::Send(_) | Move::Upload(_) => {}
            }
        }
        plan.lies = vec![lies; plan.periods as usize + 2];
        plan
    }
}

impl Plan {
    /// A script's span, in the run's own time.
    pub(crate) fn times(&self, span: Span) -> Range<Duration> {
        let cut_ms = self.cut(PREBUILT.next()).as_millis() as u64;
        let time = |ms| Duration::from_millis(cut_ms.saturating_add_signed(ms)).max(FIRST_MOVE);
        let end = self.cut(Period(self.periods + 1));
        span.from_ms.map_or(FIRST_MOVE, time)..span.until_ms.map_or(end, time)
    }
}
