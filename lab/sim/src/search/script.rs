//! All that the adversary does in one short run, as data.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use lanternway_format::Period;
use lanternway_liars::{
    Lie,
    script::{Rule, Span},
};
use serde::{Deserialize, Serialize};

use super::Uploader;
use crate::{
    Disk, Fault, Hosts, LinkFault, Plan, Replaces, Restart, Trigger,
    plan::{DIAL_INTERVAL, SEATS},
};

/// A script's run starts with this period's document published. Its times count from the next cut.
pub(crate) const PREBUILT: Period = Period(1);

/// By then every authority has started and caught up.
const FIRST_MOVE: Duration = Duration::from_secs(5);

/// Nearly the skew of the shortest period.
const SLOW_CLOCK_MS: i64 = -1900;

/// A network, and what liars and uploaders do to it. Six honest authorities stay connected, so every
/// document and every honest relay's receipt is owed, unless a restart or a partition leaves fewer just then.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Script {
    /// Decides each message's delay.
    pub seed: u64,
    /// The length of a period.
    pub period_s: u64,
    /// How many rounds are played.
    pub rounds: u64,
    /// How many relays are listed at the start.
    pub relays: u32,
    /// The longest that a link takes, one way.
    pub latency_ms: u64,
    /// The seats that lie. Only the first two count.
    pub liars: Vec<usize>,
    /// The seats that are down. They count while six honest ones are left.
    pub down: Vec<usize>,
    /// How far the liars set their clocks ahead, so that they speak first.
    pub liars_ahead_ms: i64,
    /// The honest seats whose clocks are nearly a skew behind the others'.
    pub slow_clocks: Vec<usize>,
    /// Whether its honest relays upload nothing.
    pub is_quiet: bool,
    /// Whether a receipt [may be listed late](Plan::may_list_late).
    pub may_list_late: bool,
    /// Whether the random value [is drawn](Plan::draws).
    pub draws: bool,
    /// Limits on the run's readings, by name, for a fault that no check is strict enough to show.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub at_most: BTreeMap<String, u64>,
    /// What happens.
    pub moves: Vec<Move>,
}

/// One thing that the adversary does. Both liars make each of the liars' moves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "move", rename_all = "kebab-case")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Move {
    /// The liars drop, delay, repeat or edit messages.
    Send(Rule),
    /// They tell one of the written lies throughout.
    Lie { lie: Lie },
    /// They close their peers' connections, again and again.
    HangUp(Links),
    /// They stop reading from their peers.
    Stall(Links),
    /// A stranger uploads.
    Upload(Uploader),
    /// An authority dies as the span begins, and starts again a second later.
    Restart {
        span: Span,
        seat: usize,
        #[serde(default)]
        is_wiped: bool,
        /// If it isn't wiped, its whole disk comes back as it was at this time.
        snapshot_ms: Option<i64>,
    },
    /// These seats reach only each other.
    CutOff { span: Span, seats: Vec<usize> },
    /// As the span begins, the honest operators install a hand-over of an honest seat, from this round on. It goes
    /// to a newcomer, unless it `is_move`. Only a script's first counts.
    HandOver {
        span: Span,
        seat: usize,
        round: u64,
        #[serde(default)]
        is_move: bool,
    },
}

/// Some of the liars' links, for some time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Links {
    /// When.
    pub span: Span,
    /// The seats that are left alone.
    pub spares: Vec<u8>,
    /// How long a connection lasts, when they hang up.
    pub every_ms: u64,
}

impl Default for Script {
    fn default() -> Self {
        Self {
            seed: 0,
            period_s: 60,
            rounds: 1,
            relays: 100,
            latency_ms: 40,
            liars: Vec::new(),
            down: Vec::new(),
            liars_ahead_ms: 0,
            slow_clocks: Vec::new(),
            is_quiet: false,
            may_list_late: false,
            draws: false,
            at_most: BTreeMap::new(),
            moves: Vec::new(),
        }
    }
}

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

    pub(crate) fn rules(&self) -> Vec<Rule> {
        let rule = |each: &Move| match each {
            Move::Send(rule) => Some(rule.clone()),
            _ => None,
        };
        self.moves.iter().filter_map(rule).collect()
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

/// The seats other than these.
pub(super) fn unspared(spares: &[u8]) -> Hosts {
    (0..SEATS)
        .filter(|seat| !spares.contains(&(*seat as u8)))
        .collect()
}
