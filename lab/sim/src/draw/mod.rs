//! Draws plans from seeds. Faults cluster round the cut, where they do most harm.

mod budgets;
mod clocks;
mod draft;
mod membership;
mod network;
mod restarts;
mod rivals;
mod shared_keys;
mod upgrades;

use std::time::Duration;

use lanternway_format::{Digest, Period};
use lanternway_liars::Lie;
use rand::{Rng as _, SeedableRng as _, seq::IndexedRandom as _};
use rand_chacha::ChaCha8Rng;

use crate::{
    ALL_HOSTS, Content, Fault, Hosts, Plan, Upload,
    plan::{DIAL_INTERVAL, SEATS, cut},
    schedule,
};
use draft::Draw;

/// In this many periods every seat leads a first view.
const PERIODS: u64 = 10;
/// The last periods have no new faults, so every run must end in recovery.
const CALM_PERIODS: u64 = 2;

/// A kind of run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Family {
    /// No faults.
    Calm,
    /// Two liars tell one lie throughout, with one authority down on odd passes. 70 seeds cover all.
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
    /// Syncs are slow, so that crashes fall between what the round has said and what uploads have stored.
    SlowDisks,
    /// Two to five lines have 100 kbit/s, and bursts of uploads fill them. Nobody lies.
    ThinLinks,
    /// Clock steps, with reboots.
    Clocks,
    /// Most clocks jump together, as from one bad time server.
    ClockJumps,
    /// Liars and the network work together for two decisions in a period.
    Split,
    /// Liars forge trials, vouches, differences and impatience. Odd seeds have one authority down, and even ones lose steps.
    Views,
    /// Liars, lost disks and the network work together to lose an acknowledged upload.
    Receipts,
    /// An upload is cut short, its acceptors lose disks or seats in turn, and its relay uploads from another machine.
    /// Odd seeds have two liars.
    Rivals,
    /// Blank folders of one key change it, leave and return within seconds, while liars post all that they have kept.
    SharedKeys,
    /// A document reaches few or none, and the next may pass over it.
    Forks,
    /// New and revoked keys.
    Keys,
    /// Up to three hand-overs.
    Handovers,
    /// A hand-over and its replacement, while documents are hidden and passed over.
    Replacements,
    /// Liars rotate, revoke and misdate at the edge of every limit, while documents are hidden.
    Operators,
    /// A relay stops, over enough periods for it to be dropped.
    Expiry,
    /// A next merge version is rolled out, backed out, and ordered down and up.
    Upgrades,
    /// A crowd in one /24 meets the production budgets, while liars split, hoard and stall uploads.
    Budgets,
    /// The random value is drawn, and two liars try to steer it. Three seeds in four add another family's faults.
    Random,
    /// All of it at once.
    Everything,
}

impl Family {
    /// The plan for a seed.
    pub fn plan(self, seed: u64) -> Plan {
        if self == Self::Random {
            return Self::with_random_value(seed);
        }
        let rng = ChaCha8Rng::from_seed(Digest::of_value(&(self.to_string(), seed)).0);
        let periods = match self {
            Self::Expiry => 32,
            Self::Upgrades => upgrades::PERIODS,
            Self::Budgets => budgets::PERIODS,
            Self::Rivals => rivals::PERIODS,
            Self::SharedKeys => shared_keys::PERIODS,
            Self::Operators => 20,
            Self::Handovers | Self::Replacements | Self::Everything => 14,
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
        draw.choose_liars(self);
        if self == Self::Upgrades {
            draw.upgrades();
        }
        draw.background();
        if self == Self::SlowDisks {
            draw.plan.slower_sync = Duration::from_millis(draw.pick(&[100, 250]));
        }
        if self == Self::ThinLinks {
            draw.fill_thin_links();
        }
        if self == Self::Budgets {
            draw.budgets();
        }
        if self == Self::ClockJumps {
            draw.clocks_jump_together();
        }
        if self == Self::Restarts && seed % 32 == 16 {
            draw.leave_the_first_document_to_slow_caches();
        }
        if self == Self::Rivals {
            draw.rivals();
        }
        if self == Self::SharedKeys {
            draw.shared_keys();
        }
        if self == Self::Expiry {
            draw.stop_a_relay();
        }
        for period in (1..=periods - CALM_PERIODS).map(Period) {
            draw.faults(self, period);
        }
        if self == Self::Handovers || self == Self::Everything && draw.rng.random() {
            draw.handovers();
        }
        if self == Self::Replacements {
            draw.rival_handovers();
        }
        if self == Self::Operators && seed % 4 == 3 {
            draw.handovers();
        }
        draw.hang_ups();
        draw.plan
    }

    fn with_random_value(seed: u64) -> Plan {
        let bases = [
            Self::Keys,
            Self::TwoLiarsOneDown,
            Self::Handovers,
            Self::Everything,
        ];
        let mut plan = bases[seed as usize % bases.len()].plan(seed);
        (plan.lies.iter_mut()).for_each(|lies| lies.push(Lie::SteeredRandom));
        Plan {
            draws: true,
            ..plan
        }
    }
}

impl std::fmt::Display for Family {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let value = clap::ValueEnum::to_possible_value(self).expect("no family is skipped");
        f.pad(value.get_name())
    }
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
        self.plan.has_slow_caches = self.plan.seed % 16 == 7;
        for period in (1..=self.plan.periods).map(Period) {
            for _ in 0..self.rng.random_range(0..4) {
                let at = self.moment(period);
                self.upload(at);
            }
        }
    }

    /// Decides who lies, how, and who is down.
    fn choose_liars(&mut self, family: Family) {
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
            Family::Calm | Family::Upgrades | Family::ThinLinks => placement(0, 0),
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
            Family::Handovers if seed % 5 == 4 => placement(2, 1),
            Family::Views => placement(2, seed % 2),
            Family::Rivals if seed.is_multiple_of(2) => placement(0, 0),
            Family::Clocks if [16, 17].contains(&(seed % 32)) => placement(0, 0),
            Family::Split
            | Family::Rivals
            | Family::SharedKeys
            | Family::Receipts
            | Family::Forks
            | Family::Expiry
            | Family::Budgets
            | Family::Replacements
            | Family::Operators => (self.some(all, 2), Hosts::default()),
            _ => {
                let liars = self.pick(&[0, 1, 2, 2]);
                (self.some(all, liars), Hosts::default())
            }
        };
        self.plan.lies = (0..=self.plan.periods + 1)
            .map(|_| self.lies(family))
            .collect();
    }

    /// Does for the lie of that name what only a liar's driver can.
    fn hang_ups(&mut self) {
        for (period, lies) in (0..).map(Period).zip(&self.plan.lies) {
            for host in self
                .plan
                .liars
                .filter(|_| lies.contains(&Lie::HangUp))
                .iter()
            {
                let (peers, every) = (ALL_HOSTS, DIAL_INTERVAL);
                let span = cut(period)..cut(period.next());
                (self.plan.faults).push((span, Fault::HangUp { host, peers, every }));
            }
        }
    }

    fn fill_thin_links(&mut self) {
        let count = self.rng.random_range(2..=5);
        self.plan.thin_lines = self.some((0..SEATS).collect(), count);
        self.plan.thin_factor = 100;
        for period in (2..=PERIODS - CALM_PERIODS).step_by(2).map(Period) {
            let at = self.moment(period);
            (0..100).for_each(|it| self.upload(at + Duration::from_millis(20 * it)));
        }
    }

    fn stop_a_relay(&mut self) {
        let (at, origin) = (cut(Period(2)) - Duration::from_secs(9), self.honest());
        self.plan.uploads.retain(|upload| upload.relay != 0);
        self.plan.uploads.push(Upload {
            at,
            relay: 0,
            origin,
            content: Content::Next,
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
            Family::Views => (
                &[],
                &[
                    ForgedVouches,
                    LateTrials,
                    FalseDifferences,
                    FalseImpatience,
                    WithheldData,
                    TwoFacedVote,
                    SignsEverything,
                ],
            ),
            Family::Receipts => (
                &[HoardedUploads, CensoringProposal, FalseOpinions],
                &[FalseStamps, FalseCatchUp, HiddenDocument],
            ),
            Family::Rivals => (
                &[],
                &[
                    KeptUploads,
                    HoardedUploads,
                    SplitAcceptances,
                    StaleCertificates,
                    FalseStamps,
                    FalseCatchUp,
                ],
            ),
            Family::SharedKeys => (
                &[KeptUploads],
                &[CensoringProposal, FalseCatchUp, FalseClock, HiddenDocument],
            ),
            Family::Expiry if self.plan.seed.is_multiple_of(2) => {
                (&[InventedRelays], &[Replay, CensoringProposal])
            }
            Family::Expiry => (&[StaleCertificates], &[CensoringProposal]),
            Family::Clocks | Family::ClockJumps => {
                (&[FalseClock], &[SignsEverything, SplitProposal, Silent])
            }
            Family::Handovers if self.plan.seed.is_multiple_of(3) => (
                &[StraddledHandover, SignsEverything],
                &[SplitProposal, Replay],
            ),
            Family::Handovers if self.plan.seed % 3 == 1 => (
                &[HoardedUploads, CensoringProposal, FalseOpinions],
                &[FalseCatchUp],
            ),
            Family::Handovers if self.plan.seed % 6 == 2 => {
                (&[FalseOpinions, FalseCatchUp], &[CensoringProposal])
            }
            Family::Replacements => (
                &[RivalHandover],
                &[
                    HiddenDocument,
                    SignsEverything,
                    StraddledHandover,
                    CensoringProposal,
                    Selective,
                ],
            ),
            Family::Operators => (
                &[ShiftingKeys],
                &[
                    RevokedAcceptance,
                    EdgeBatches,
                    EdgeBatches,
                    StolenKey,
                    HiddenDocument,
                    HiddenDocument,
                    SignsEverything,
                    SplitProposal,
                    CensoringProposal,
                    FalseStamps,
                    FalseClock,
                    RivalHandover,
                    ForgedOrders,
                    TwoFacedVote,
                ],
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
            Family::SlowDisks => &[
                Self::uploads_at_the_cut,
                Self::uploads_at_the_cut,
                Self::crash,
                Self::crash,
                Self::crash,
                Self::lose_a_holder,
                Self::lose_decision,
            ],
            Family::Forks => &[
                Self::hide_document,
                Self::hide_document,
                Self::uploads_at_the_cut,
                Self::crash,
            ],
            Family::Clocks if self.plan.seed % 4 == 3 => &[Self::reboot_when_all_clocks_go_back],
            Family::Clocks if self.plan.seed % 32 == 16 => &[Self::reboot_behind_a_slow_median],
            Family::Clocks if self.plan.seed % 32 == 17 => &[Self::reboot_into_the_last_round],
            Family::Clocks => &[
                Self::reboot_among_wrong_clocks,
                Self::reboot_into_the_future,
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
            Family::Views if self.plan.seed.is_multiple_of(2) => &[
                Self::lose_steps,
                Self::lose_decision,
                Self::noise,
                Self::crash,
            ],
            Family::Receipts => &[
                Self::uploads_at_the_cut,
                Self::uploads_at_the_cut,
                Self::lose_a_holder,
                Self::lose_steps,
            ],
            // Half of the seeds are spared, so that enough documents come for a farewell to be dropped.
            Family::SharedKeys if self.plan.seed % 2 == 1 => &[
                Self::partition,
                Self::hide_document,
                Self::lose_a_holder,
                Self::clock_step,
            ],
            Family::Replacements if self.plan.seed % 4 >= 2 => &[
                Self::hide_document,
                Self::hide_document,
                Self::partition,
                Self::crash,
                Self::lose_steps,
            ],
            Family::Operators => &[
                Self::uploads_at_the_cut,
                Self::uploads_at_the_cut,
                Self::hide_document,
                Self::lose_decision,
                Self::partition,
                Self::crash,
                Self::new_key,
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
}
