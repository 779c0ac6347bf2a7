//! Draws plans from seeds. Faults cluster round the cut, where they do most harm.

use std::{ops::Range, time::Duration};

use lanternway_format::{Digest, Period};
use lanternway_liars::Lie;
use rand::{
    Rng as _, SeedableRng as _,
    seq::{IndexedRandom as _, IteratorRandom as _},
};
use rand_chacha::ChaCha8Rng;

use crate::{
    Class, Disk, Fault, Hosts, LinkFault, Plan, Restart, Trigger, Upload,
    plan::{HOSTS, SEATS, cut},
    relays::RELAYS,
    schedule,
};

/// In this many periods every seat leads a first view.
const PERIODS: u64 = 10;
/// The last periods have no new faults, so every run must end in recovery.
const CALM_PERIODS: u64 = 2;

const WIPE: Restart = Restart {
    reboots: true,
    disk: Disk::Empty,
};

/// A kind of run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Family {
    /// No faults.
    Calm,
    /// Two liars tell one lie throughout, with one authority down on odd passes. 50 seeds cover all.
    OneLie,
    /// Two liars and one down. 252 seeds cover every placement.
    TwoLiarsOneDown,
    /// Three down. 84 seeds cover every placement.
    ThreeDown,
    /// Two liars and three down, so only safety is owed. 1,260 seeds cover every placement.
    TwoLiarsThreeDown,
    /// Loss, delay, repetition, pauses and partitions.
    Network,
    /// Crashes at each step, reboots, and old, empty and full disks.
    Restarts,
    /// Clock steps, with reboots.
    Clocks,
    /// Liars and the network work together for two decisions in a period.
    Split,
    /// Liars, lost disks and the network work together to lose an acknowledged upload.
    Receipts,
    /// A document reaches few or none, and the next may pass over it.
    Forks,
    /// New and revoked keys.
    Keys,
    /// Up to three hand-overs.
    Handovers,
    /// A relay stops, over enough periods for it to be dropped.
    Expiry,
    /// All of it at once.
    Everything,
}

impl Family {
    /// The plan for a seed.
    pub fn plan(self, seed: u64) -> Plan {
        let rng = ChaCha8Rng::from_seed(Digest::of_value(&(self.to_string(), seed)).0);
        let periods = match self {
            Self::Expiry => 32,
            Self::Handovers | Self::Everything => 14,
            _ => PERIODS,
        };
        let mut draw = Draw {
            plan: Plan {
                seed,
                periods,
                ..Plan::default()
            },
            rng,
        };
        draw.cast(self);
        draw.background();
        if self == Self::Expiry {
            draw.stop_a_relay();
        }
        for period in (1..=periods - CALM_PERIODS).map(Period) {
            draw.faults(self, period);
        }
        if self == Self::Handovers || self == Self::Everything && draw.rng.random() {
            draw.handovers();
        }
        draw.plan
    }
}

impl std::fmt::Display for Family {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let value = clap::ValueEnum::to_possible_value(self).expect("no family is skipped");
        f.pad(value.get_name())
    }
}

struct Draw {
    plan: Plan,
    rng: ChaCha8Rng,
}

impl Draw {
    fn background(&mut self) {
        self.plan.latency = Duration::from_millis(self.pick(&[2, 40, 140]));
        // Any two clocks are within the tolerated skew of each other.
        let half = schedule().skew().as_millis() as i64 / 2;
        let spread = self.pick(&[0, 50, half]);
        self.plan.skews = std::array::from_fn(|_| {
            self.rng
                .random_range(-2 * spread..=2 * spread)
                .clamp(-spread, spread)
        });
        self.plan.has_caches = self.rng.random();
        for period in (1..=self.plan.periods).map(Period) {
            for _ in 0..self.rng.random_range(0..4) {
                let at = self.moment(period);
                self.upload(at);
            }
        }
    }

    /// Decides who lies, how, and who is down.
    fn cast(&mut self, family: Family) {
        let (seed, all) = (self.plan.seed as usize, (0..SEATS).collect::<Hosts>());
        let placement = |liars: usize, down: usize| {
            let with_down = |liars: Hosts| {
                all.filter(|host| !liars.contains(host))
                    .subsets(down)
                    .map(move |down| (liars, down))
            };
            let placements: Vec<_> = all.subsets(liars).flat_map(with_down).collect();
            placements[seed % placements.len()]
        };
        (self.plan.liars, self.plan.down) = match family {
            Family::Calm => placement(0, 0),
            Family::TwoLiarsOneDown => placement(2, 1),
            Family::ThreeDown => placement(0, 3),
            Family::TwoLiarsThreeDown => placement(2, 3),
            Family::OneLie => {
                let liars = self.some(all, 2);
                (
                    liars,
                    self.some(
                        all.filter(|host| !liars.contains(host)),
                        seed / Lie::ALL.len() % 2,
                    ),
                )
            }
            Family::Split | Family::Receipts | Family::Forks | Family::Expiry => {
                (self.some(all, 2), Hosts::default())
            }
            _ => {
                let liars = self.pick(&[0, 1, 2, 2]);
                (self.some(all, liars), Hosts::default())
            }
        };
        self.plan.lies = (0..=self.plan.periods + 1)
            .map(|_| self.lies(family))
            .collect();
    }

    fn stop_a_relay(&mut self) {
        let (at, origin) = (cut(Period(2)) - Duration::from_secs(9), self.honest());
        self.plan.uploads.retain(|upload| upload.relay != 0);
        self.plan.uploads.push(Upload {
            at,
            relay: 0,
            origin,
            repeats: false,
        });
        self.plan.relay_stops = Some(cut(Period(3)));
    }

    fn lies(&mut self, family: Family) -> Vec<Lie> {
        use Lie::*;
        let (always, sometimes): (&[Lie], &[Lie]) = match family {
            Family::OneLie => return vec![Lie::ALL[self.plan.seed as usize % Lie::ALL.len()]],
            Family::Split => (
                &[SplitProposal, SignsEverything],
                &[ViewRush, HiddenDocument, TwoFacedVote, Replay],
            ),
            Family::Receipts => (
                &[HoardedUploads, CensoringProposal, FalseOpinions],
                &[FalseStamps, FalseCatchUp, HiddenDocument],
            ),
            Family::Expiry if self.plan.seed.is_multiple_of(2) => {
                (&[InventedRelays], &[Replay, CensoringProposal])
            }
            Family::Expiry => (&[StaleCertificates], &[CensoringProposal]),
            Family::Clocks => (&[FalseClock], &[SignsEverything, SplitProposal, Silent]),
            Family::Handovers if self.plan.seed.is_multiple_of(3) => (
                &[StraddledHandover, SignsEverything],
                &[SplitProposal, Replay],
            ),
            Family::Handovers if self.plan.seed % 3 == 1 => (
                &[HoardedUploads, CensoringProposal, FalseOpinions],
                &[FalseCatchUp],
            ),
            Family::Forks => (
                &[HiddenDocument],
                &[Silent, CensoringProposal, FalseOpinions, Selective],
            ),
            _ => (&[], &Lie::ALL),
        };
        let count = self
            .rng
            .random_range(usize::from(always.is_empty())..=sometimes.len().min(4));
        always
            .iter()
            .chain(sometimes.choose_multiple(&mut self.rng, count))
            .copied()
            .collect()
    }

    fn faults(&mut self, family: Family, period: Period) {
        let faults: &[fn(&mut Self, Period)] = match family {
            Family::Network => &[
                Self::partition,
                Self::shifting_partition,
                Self::noise,
                Self::lose_steps,
                Self::pause,
            ],
            Family::Restarts if self.plan.seed % 8 == 7 => {
                &[Self::crash, Self::outage, Self::lose_every_disk]
            }
            Family::Restarts => &[
                Self::crash,
                Self::crash,
                Self::crash,
                Self::crash,
                Self::full_disk,
                Self::outage,
                Self::lose_steps,
            ],
            Family::Forks => &[
                Self::hide_document,
                Self::hide_document,
                Self::uploads_at_the_cut,
                Self::crash,
            ],
            Family::Clocks if self.plan.seed % 4 == 3 => &[Self::reboot_when_all_clocks_go_back],

            Family::Clocks => &[
                Self::reboot_among_wrong_clocks,
                Self::reboot_just_before_the_cut,
                Self::clock_step,
                Self::reboot_into_the_past,
                Self::crash,
                Self::lose_steps,
            ],
            Family::Split => &[
                Self::lose_decision,
                Self::lose_decision,
                Self::lose_steps,
                Self::crash,
                Self::noise,
            ],
            Family::Receipts => &[
                Self::uploads_at_the_cut,
                Self::uploads_at_the_cut,
                Self::lose_a_holder,
                Self::lose_steps,
            ],
            Family::Keys => &[
                Self::new_key,
                Self::new_key,
                Self::crash,
                Self::lose_steps,
                Self::uploads_at_the_cut,
            ],
            Family::Handovers if self.rng.random() => &[
                Self::new_key,
                Self::partition,
                Self::crash,
                Self::lose_steps,
                Self::uploads_at_the_cut,
            ],
            Family::Everything => &[
                Self::partition,
                Self::shifting_partition,
                Self::noise,
                Self::lose_steps,
                Self::lose_decision,
                Self::pause,
                Self::crash,
                Self::crash,
                Self::full_disk,
                Self::outage,
                Self::clock_step,
                Self::reboot_into_the_past,
                Self::uploads_at_the_cut,
                Self::lose_a_holder,
                Self::new_key,
                Self::hide_document,
            ],
            _ => return,
        };
        for _ in 0..self.rng.random_range(0..=3) {
            self.pick(faults)(self, period);
        }
    }

    fn partition(&mut self, period: Period) {
        let (span, links) = (self.span(period), self.links());
        self.plan.link_faults.push((
            span,
            LinkFault {
                links,
                loss: 1.0,
                ..LinkFault::default()
            },
        ));
    }

    fn shifting_partition(&mut self, period: Period) {
        let mut start = self.moment(period);
        for _ in 0..self.rng.random_range(2..10) {
            let (end, links) = (start + self.up_to(4000), self.links());
            self.plan.link_faults.push((
                start..end,
                LinkFault {
                    links,
                    loss: 1.0,
                    ..LinkFault::default()
                },
            ));
            start = end;
        }
    }

    fn noise(&mut self, period: Period) {
        let fault = LinkFault {
            links: if self.rng.random() {
                self.links()
            } else {
                [(0..HOSTS).collect(); HOSTS]
            },
            only: Vec::new(),
            loss: self.pick(&[0.0, 0.05, 0.3, 0.6]),
            delay: Duration::from_millis(self.pick(&[0, 500, 3000, 20_000])),
            repeats: self.pick(&[0.0, 0.3]),
        };
        let span = self.span(period);
        self.plan.link_faults.push((span, fault));
    }

    fn lose_steps(&mut self, period: Period) {
        use Class::*;
        let steps = [
            &[Vote][..],
            &[Vote, Fetch],
            &[Propose],
            &[Prepare],
            &[Commit, Decided],
            &[Sign, Published],
            &[ViewChange],
            &[Hold],
            &[Stamp],
            &[CatchUp],
            &[Handover],
        ];
        let (only, span) = (self.pick(&steps).to_vec(), self.round_span(period));
        let links = if self.rng.random() {
            self.links()
        } else {
            self.deafen()
        };
        self.plan.link_faults.push((
            span,
            LinkFault {
                links,
                only,
                loss: 1.0,
                ..LinkFault::default()
            },
        ));
    }

    /// Some authorities lock on a value, or even decide it, and the rest move on without knowing.
    fn lose_decision(&mut self, period: Period) {
        let (span, everyone) = (self.round_span(period), [(0..HOSTS).collect(); HOSTS]);
        let only = vec![Class::Commit, Class::Decided, Class::Sign, Class::Published];
        self.plan.link_faults.push((
            span.clone(),
            LinkFault {
                links: everyone,
                only,
                loss: 1.0,
                ..LinkFault::default()
            },
        ));
        let (links, end) = (self.deafen(), span.start + self.up_to(12_000));
        let (loss, delay) = self.pick(&[(1.0, 0), (0.0, 6000)]);
        let fault = LinkFault {
            links,
            only: vec![Class::Prepare],
            loss,
            delay: Duration::from_millis(delay),
            repeats: 0.0,
        };
        self.plan.link_faults.push((span.start..end, fault));
    }

    /// Only a few get the signatures, and they are then cut off for the start of the next round.
    fn hide_document(&mut self, period: Period) {
        let (all, count) = ((0..HOSTS).collect::<Hosts>(), self.rng.random_range(0..3));
        let few: Hosts = self
            .some(all, count)
            .iter()
            .chain(self.plan.liars.iter())
            .collect();
        let rest = all.filter(|host| !few.contains(host));
        let span = cut(period) - schedule().skew()..cut(period.next()) + self.up_to(6000);
        let only = vec![Class::Sign, Class::Published];
        self.plan.link_faults.push((
            span.clone(),
            LinkFault {
                links: [rest; HOSTS],
                only,
                loss: 1.0,
                ..LinkFault::default()
            },
        ));
        let links = std::array::from_fn(|from| rest.filter(|_| few.contains(from)));
        self.plan.link_faults.push((
            span,
            LinkFault {
                links,
                only: vec![Class::Fetch],
                loss: 1.0,
                ..LinkFault::default()
            },
        ));
    }

    fn pause(&mut self, period: Period) {
        let fault = (
            self.span(period),
            Fault::Pause {
                host: self.honest(),
            },
        );
        self.plan.faults.push(fault);
    }

    fn full_disk(&mut self, period: Period) {
        let fault = (
            self.span(period),
            Fault::FullDisk {
                host: self.honest(),
            },
        );
        self.plan.faults.push(fault);
    }

    fn crash(&mut self, period: Period) {
        use Class::*;
        let steps = [
            Accept, Hold, Stamp, Reply, Vote, Vote, Propose, Prepare, Prepare, Commit, Commit,
            ViewChange, Sign, Publish, Published, Store, Handover,
        ];
        let (trigger, start) = match self.rng.random_ratio(1, 4) {
            true => (Trigger::AtOnce, self.moment(period)),
            false => {
                let step = self.pick(&steps);
                let is_broadcast = !matches!(step, Accept | Stamp | Reply | Publish);
                let skipped = self.rng.random_range(0..if is_broadcast { 10 } else { 2 });
                (
                    Trigger::After(skipped, step),
                    cut(period).saturating_sub(Duration::from_secs(2)),
                )
            }
        };
        let restart = Restart {
            reboots: self.rng.random(),
            disk: self.pick(&[Disk::Kept, Disk::Kept, Disk::Old, Disk::Empty]),
        };
        let host = self.honest();
        self.restart(host, start..start + schedule().length, trigger, restart);
    }

    /// Many authorities go down at once, and come back with their disks.
    fn outage(&mut self, period: Period) {
        let (start, count, reboots) = (
            self.moment(period),
            self.rng.random_range(4..=SEATS),
            self.rng.random(),
        );
        for host in self.some((0..SEATS).collect(), count).iter() {
            self.restart(
                host,
                start..start,
                Trigger::AtOnce,
                Restart {
                    reboots,
                    disk: Disk::Kept,
                },
            );
        }
    }

    fn lose_every_disk(&mut self, period: Period) {
        let start = self.moment(period);
        for host in 0..SEATS {
            self.restart(host, start..start, Trigger::AtOnce, WIPE);
        }
    }

    fn lose_a_holder(&mut self, period: Period) {
        let start = cut(period).saturating_sub(self.up_to(10_000));
        for before in [1500, 2500] {
            self.upload(start.saturating_sub(Duration::from_millis(before)));
        }
        let (host, restart) = (
            self.honest(),
            Restart {
                reboots: self.rng.random(),
                disk: self.pick(&[Disk::Old, Disk::Empty]),
            },
        );
        self.restart(host, start..start, Trigger::AtOnce, restart);
        if self.rng.random() {
            // It dies again while it catches up.
            let trigger = Trigger::After(self.rng.random_range(0..3), Class::Fetch);
            self.restart(
                host,
                start..cut(period),
                trigger,
                Restart {
                    reboots: false,
                    disk: Disk::Kept,
                },
            );
        }
    }

    fn restart(&mut self, host: usize, span: Range<Duration>, trigger: Trigger, restart: Restart) {
        let longest = self.pick(&[20, 300, 3000, 70_000]);
        let downtime = self.up_to(longest);
        self.plan.faults.push((
            span,
            Fault::Crash {
                host,
                trigger,
                downtime,
                restart,
            },
        ));
    }

    fn clock_step(&mut self, period: Period) {
        let size = self.pick(&[3000, 10_000, 70_000, 86_400_000]);
        let error_ms = self.rng.random_range(-size..=size);
        if let Some(host) = self.wrong_clock() {
            let span = self.span(period);
            self.plan
                .faults
                .push((span, Fault::ClockStep { host, error_ms }));
        }
    }

    /// An authority votes, and comes back with nothing, on a clock that says the cut is yet to come.
    fn reboot_into_the_past(&mut self, period: Period) {
        let Some(host) = self.wrong_clock() else {
            return;
        };
        let start = cut(period) + self.up_to(2000);
        let (error_ms, end) = (
            -self.rng.random_range(3000..20_000),
            start + self.up_to(20_000),
        );
        self.restart(host, start..start, Trigger::AtOnce, WIPE);
        self.plan
            .faults
            .push((start..end, Fault::ClockStep { host, error_ms }));
    }

    /// An authority votes, comes back with nothing, and hears first from the clocks that are behind.
    fn reboot_among_wrong_clocks(&mut self, period: Period) {
        let (start, host) = (cut(period) + self.up_to(2000), self.honest());
        let (span, mut prompt) = (start..start + self.up_to(20_000), self.plan.liars);
        for host in (0..3)
            .filter_map(|_| self.wrong_clock())
            .collect::<Hosts>()
            .iter()
        {
            self.plan.faults.push((
                span.clone(),
                Fault::ClockStep {
                    host,
                    error_ms: -20_000,
                },
            ));
            prompt.set(host, true);
        }
        let late = self.some(
            (0..SEATS)
                .filter(|peer| *peer != host && !prompt.contains(*peer))
                .collect(),
            3,
        );
        let links =
            std::array::from_fn(|from| Hosts::from_iter([host]).filter(|_| late.contains(from)));
        self.plan.link_faults.push((
            span,
            LinkFault {
                links,
                only: vec![Class::Clock],
                loss: 1.0,
                ..LinkFault::default()
            },
        ));
        self.restart(host, start..start, Trigger::AtOnce, WIPE);
    }

    /// The fastest clock votes, and is back with nothing before the others reach the cut.
    fn reboot_just_before_the_cut(&mut self, period: Period) {
        let honest = (0..SEATS).filter(|host| !self.plan.liars.contains(*host));
        let Some(host) = honest.max_by_key(|host| self.plan.skews[*host]) else {
            return;
        };
        let (start, trigger) = (
            cut(period) - schedule().skew(),
            Trigger::After(7, Class::Vote),
        );
        self.restart(host, start..cut(period), trigger, WIPE);
        if self.wrong_clock() == Some(host) {
            // Its clock is set right as it boots.
            let end = cut(period) - self.up_to(1500);
            self.plan.faults.push((
                start..end,
                Fault::ClockStep {
                    host,
                    error_ms: 1500,
                },
            ));
        }
    }

    /// No clock can be believed, so only the disk knows of the round.
    fn reboot_when_all_clocks_go_back(&mut self, period: Period) {
        let start = cut(period) + self.up_to(1000);
        for host in 0..SEATS {
            self.plan.faults.push((
                start..start + schedule().length / 2,
                Fault::ClockStep {
                    host,
                    error_ms: -10_000,
                },
            ));
            if self.rng.random() {
                self.restart(
                    host,
                    start..start,
                    Trigger::AtOnce,
                    Restart {
                        reboots: true,
                        disk: Disk::Kept,
                    },
                );
            }
        }
    }

    /// One of the hosts whose clocks go wrong in this run. With the liars they are three at most:
    /// the median of five peers, which guards a wrong clock, outvotes only two.
    fn wrong_clock(&mut self) -> Option<usize> {
        let honest = (0..SEATS).filter(|host| !self.plan.liars.contains(*host));
        honest
            .cycle()
            .skip(self.plan.seed as usize % SEATS)
            .take(3 - self.plan.liars.count())
            .choose(&mut self.rng)
    }

    fn uploads_at_the_cut(&mut self, period: Period) {
        for _ in 0..4 {
            let at = (cut(period) + self.up_to(3000)).saturating_sub(Duration::from_millis(1800));
            self.upload(at);
        }
    }

    fn new_key(&mut self, period: Period) {
        let at = self.moment(period);
        let fault = Fault::NewKey {
            host: self.honest(),
            revokes: self.rng.random(),
        };
        self.plan.faults.push((at..at, fault));
    }

    fn handovers(&mut self) {
        let (mut period, mut from, mut at) = (2, 0, Duration::ZERO);
        let mut founders = (0..SEATS)
            .collect::<Hosts>()
            .filter(|host| !self.plan.liars.contains(host));
        for newcomer in SEATS..self.rng.random_range(SEATS + 1..=HOSTS) {
            period += self.rng.random_range(0..3);
            // Some are installed too late for the period that they state.
            from = (period + self.rng.random_range(0..3)).max(from + 1);
            let Some(seat) = founders.iter().choose(&mut self.rng) else {
                return;
            };
            founders.set(seat, false);
            let successor = if self.rng.random_ratio(1, 5) {
                seat
            } else {
                newcomer
            };
            let count = self.rng.random_range(1..=3);
            let installers = self.some(founders, count);
            for before in [9000, 3000, 1500, 800] {
                self.upload(cut(Period(from)) - Duration::from_millis(before));
            }
            at = at.max(self.moment(Period(period)));
            self.plan.faults.push((
                at..at,
                Fault::Handover {
                    seat,
                    successor,
                    from: Period(from),
                    installers,
                },
            ));
            period += 1;
        }
    }

    fn upload(&mut self, at: Duration) {
        let liar = self
            .plan
            .liars
            .iter()
            .choose(&mut self.rng)
            .filter(|_| self.rng.random());
        let upload = Upload {
            at,
            relay: self.rng.random_range(0..RELAYS),
            origin: liar.unwrap_or(self.rng.random_range(0..SEATS)),
            repeats: self.rng.random_ratio(1, 8),
        };
        self.plan.uploads.push(upload);
    }

    /// The links that a partition cuts: between two sides, one way between them, round one host, or
    /// a few single ones.
    fn links(&mut self) -> [Hosts; HOSTS] {
        let all: Hosts = (0..HOSTS).collect();
        let (kind, count) = (self.rng.random_range(0..4), self.rng.random_range(1..HOSTS));
        let side = self.some(all, if kind == 2 { 1 } else { count });
        std::array::from_fn(|from| match kind {
            0 | 2 => all.filter(|to| side.contains(from) != side.contains(to)),
            1 => all.filter(|to| side.contains(from) && !side.contains(to)),
            _ => self.some(all, usize::from(side.contains(from))),
        })
    }

    /// Every link to some hosts.
    fn deafen(&mut self) -> [Hosts; HOSTS] {
        let count = self.rng.random_range(1..=SEATS);
        [self.some((0..SEATS).collect(), count); HOSTS]
    }

    /// An instant in the thick of a round, or anywhere in the period before it.
    fn moment(&mut self, period: Period) -> Duration {
        let (before, width) = self.pick(&[(1500, 4000), (1500, 16_000), (60_000, 60_000)]);
        (cut(period) + self.up_to(width)).saturating_sub(Duration::from_millis(before))
    }

    fn span(&mut self, period: Period) -> Range<Duration> {
        let (start, longest) = (self.moment(period), self.pick(&[2000, 20_000, 90_000]));
        start..start + self.up_to(longest)
    }

    /// From just before the cut, for a few views or for the whole round.
    fn round_span(&mut self, period: Period) -> Range<Duration> {
        let (start, longest) = (
            cut(period) - schedule().skew(),
            self.pick(&[12_000, 25_000, 70_000]),
        );
        start..start + self.up_to(longest)
    }

    fn honest(&mut self) -> usize {
        let honest = (0..SEATS).filter(|host| !self.plan.liars.contains(*host));
        honest.choose(&mut self.rng).expect("at most two lie")
    }

    fn some(&mut self, of: Hosts, count: usize) -> Hosts {
        of.iter()
            .choose_multiple(&mut self.rng, count)
            .into_iter()
            .collect()
    }

    fn up_to(&mut self, ms: u64) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=ms * 1000))
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).expect("there are options")
    }
}
