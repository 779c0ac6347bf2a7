//! A scenario's `[clients]` section: who asks in one period, when, and over what path.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::ensure;
use lanternway_format::{Form, Period};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::Speed;
use crate::draw::Draw;

/// The most clients in one period: one loopback address each.
pub(crate) const MAX_CLIENTS: u64 = 1 << 23;
/// The clients that one process starts on time in the herd, with some of its core to spare.
const CLIENTS_PER_SHARD: u64 = 8_400;
/// No run has a longer history.
const MAX_LAG: u64 = 100_000;
/// The least share of clients that verify from scratch.
const MIN_REAL_SHARE: f64 = 1.0 / 500.0;

/// The clients of one period. The defaults are the herd's mix, on links that aren't shaped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    /// How many refresh.
    pub count: u64,
    /// Whether they hold the list or its map. With maps in any period, the network proves keys.
    pub holds: Form,
    /// The share that holds only the network file.
    pub cold: f64,
    /// How far behind the others are. Shares are relative to each other.
    pub behind: Vec<Behind>,
    /// When the first asks, after the top of the period.
    #[serde(with = "humantime_serde")]
    pub start: Duration,
    /// The time within which all ask.
    #[serde(with = "humantime_serde")]
    pub window: Duration,
    /// How they are spread over the window.
    pub arrival: Arrival,
    /// Some come later, in a window of the same length.
    pub second_herd: Option<SecondHerd>,
    /// Clients one period behind are running, and ask before the top, when the real client would.
    pub fetch_ahead: bool,
    /// The shortest and longest round trip in milliseconds; a client draws one for each cache.
    pub round_trip_ms: Option<[u32; 2]>,
    /// Flatters the product as the lab of release 0.4 did: servers' inbound links have no limit,
    /// a client has one round trip to all, only its first guard follows the caches' popularity, it
    /// forgets its guards between periods, and clients that share an address share its path.
    ///
    /// It hides losses that real networks have, so turn it on only to compare with figures that
    /// were measured that way. See journal/design/a-lab-that-tells-the-truth.md.
    pub simple_paths: bool,
    /// Clients with a slow link. The others' links are never the limit.
    pub speeds: Vec<Speed>,
    /// The share of packets that is lost on each client's path, each way.
    pub packet_loss: f64,
    /// The share whose paths lose every datagram. They don't know it when they start.
    pub datagrams_blocked: f64,
    /// Some share a few addresses. Each of the others has its own.
    pub shared_addresses: Option<SharedAddresses>,
    /// No client sends a datagram.
    pub streams_only: bool,
    /// Each client's clock is off by up to this much, either way.
    #[serde(with = "humantime_serde")]
    pub clock_offset: Duration,
    /// The share that asks for a snapshot and hangs up on its first bytes.
    pub aborts: f64,
    /// The share that asks for a snapshot and reads it at a trickle.
    pub slow_readers: f64,
    /// The share whose first choice is an authority.
    pub at_authorities: f64,
    /// The share that asks only the mirror. These are all real clients.
    pub at_mirror: f64,
    /// The share that is the real client, verifying from scratch. At least 1 in 500.
    pub real: f64,
    /// Real clients are stopped this often, and start again with only their state folders.
    #[serde(with = "humantime_serde")]
    pub stopped_every: Option<Duration>,
    /// Clients fetch their update with one plain request, as curl would, for comparison.
    pub one_request: bool,
    /// For how many periods a client keeps trying before it counts as never finishing.
    pub patience_periods: f64,
    /// The number of the first, which [`number`](Self::number) sets.
    #[serde(skip)]
    pub first_number: u64,
}

/// One bar of the histogram of how far behind clients are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Behind {
    /// The least and most periods; each is as likely.
    pub periods: [u64; 2],
    /// This bar's share.
    pub share: f64,
}

/// A share of the clients that come as a second herd.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecondHerd {
    /// How long after the start of the first herd's window theirs starts.
    #[serde(with = "humantime_serde")]
    pub after: Duration,
    /// The share of all clients.
    pub share: f64,
}

/// A share of the clients that are behind a few addresses, as a mobile network's phones are.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SharedAddresses {
    /// How many addresses.
    pub count: NonZeroU64,
    /// The share of all clients.
    pub share: f64,
}

/// What the link does to one client's packets.
pub(crate) struct PathShape<'a> {
    pub round_trip: Duration,
    pub speed: Option<&'a Speed>,
    pub blocks_datagrams: bool,
    /// Which of the shared addresses it is behind.
    pub shared_address: Option<u64>,
}

impl PathShape<'_> {
    /// Its kind of line, by which waits are reported apart.
    pub fn kind(&self) -> String {
        self.speed.map_or("fast".into(), Speed::kind)
            + if self.blocks_datagrams {
                ", no UDP"
            } else {
                ""
            }
    }
}

/// How arrivals are spread over the window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Arrival {
    /// At a steady rate.
    Uniform,
    /// At twice the mean rate at first, falling to nothing.
    Falling,
    /// Rising to twice the mean rate in the middle, then falling.
    Peaked,
}

impl Default for Clients {
    fn default() -> Self {
        let bar = |periods, share| Behind { periods, share };
        Self {
            count: 0,
            holds: Form::List,
            cold: 0.02,
            behind: vec![bar([1, 1], 0.90), bar([2, 12], 0.08)],
            start: Duration::ZERO,
            window: Duration::from_secs(5),
            arrival: Arrival::Uniform,
            second_herd: None,
            shared_addresses: None,
            stopped_every: None,
            one_request: false,
            fetch_ahead: false,
            round_trip_ms: None,
            simple_paths: false,
            speeds: Vec::new(),
            packet_loss: 0.0,
            datagrams_blocked: 0.0,
            streams_only: false,
            clock_offset: Duration::ZERO,
            aborts: 0.0,
            slow_readers: 0.0,
            at_authorities: 0.0,
            at_mirror: 0.0,
            real: MIN_REAL_SHARE,
            patience_periods: 1.0,
            first_number: 0,
        }
    }
}

impl Clients {
    /// Refuses values that describe no load, naming the key.
    pub fn check(&self) -> anyhow::Result<()> {
        let slow_links = self.speeds.iter().filter_map(|speed| speed.share);
        let shares = [
            ("cold", self.cold),
            ("aborts", self.aborts),
            ("slow_readers", self.slow_readers),
            ("aborts + slow_readers", self.aborts + self.slow_readers),
            ("at_authorities", self.at_authorities),
            ("at_mirror", self.at_mirror),
            ("real", self.real),
            (
                "second_herd",
                self.second_herd.map_or(0.0, |second| second.share),
            ),
            (
                "shared_addresses",
                self.shared_addresses.map_or(0.0, |shared| shared.share),
            ),
            ("packet_loss", self.packet_loss),
            ("datagrams_blocked", self.datagrams_blocked),
            ("speeds", slow_links.sum()),
        ];
        for (key, share) in shares {
            ensure!(
                (0.0..=1.0).contains(&share),
                "clients.{key}: the share {share} is not from 0 to 1"
            );
        }
        ensure!(
            self.real >= MIN_REAL_SHARE,
            "clients.real: at least 1 client in 500 must be real"
        );
        ensure!(
            !self.is_shaped()
                || self.count.saturating_add(self.shared_count())
                    < MAX_CLIENTS.saturating_sub(self.first_number),
            "clients.count: shaped links have addresses for {MAX_CLIENTS} clients"
        );
        ensure!(
            !self.behind.is_empty(),
            "clients.behind: give one bar or more"
        );
        for Behind { periods, share } in &self.behind {
            ensure!(
                1 <= periods[0]
                    && periods[0] <= periods[1]
                    && periods[1] <= MAX_LAG
                    && *share > 0.0
                    && share.is_finite(),
                "clients.behind: a bar needs periods = [least, most] from 1 to {MAX_LAG}, and a share above 0"
            );
        }
        ensure!(
            self.round_trip_ms.is_none_or(|[least, most]| least <= most),
            "clients.round_trip_ms: give [shortest, longest]"
        );
        self.speeds.iter().try_for_each(Speed::check)?;
        ensure!(
            self.stopped_every.is_none_or(|time| !time.is_zero()),
            "clients.stopped_every: must be above 0"
        );
        ensure!(
            self.patience_periods > 0.0 && self.patience_periods <= 1000.0,
            "clients.patience_periods: must be above 0 and at most 1000"
        );
        Ok(())
    }

    /// Whether a run on one machine needs the [`link`](crate::link).
    pub fn is_shaped(&self) -> bool {
        self.round_trip_ms.is_some()
            || !self.speeds.is_empty()
            || self.packet_loss > 0.0
            || self.datagrams_blocked > 0.0
            || self.shared_addresses.is_some()
            || self.at_mirror > 0.0
    }

    /// When the last asks, after the top of the period.
    pub fn end(&self) -> Duration {
        self.start
            + self.window
            + self
                .second_herd
                .map_or(Duration::ZERO, |second| second.after)
    }

    /// How many processes should share these clients on one machine.
    pub fn shards(&self) -> usize {
        self.count.div_ceil(CLIENTS_PER_SHARD).clamp(1, 24) as usize
    }

    /// Each number of periods that a client may be behind.
    pub fn lags(&self) -> BTreeSet<u64> {
        let bars = self.behind.iter();
        bars.flat_map(|bar| bar.periods[0]..=bar.periods[1])
            .collect()
    }

    /// The periods whose lists the clients of `period` may hold.
    pub fn held_periods(&self, period: Period) -> BTreeSet<Period> {
        let held = |lag| Period(period.0.saturating_sub(lag).max(1));
        self.lags().into_iter().map(held).collect()
    }

    /// Numbers the clients of a run's periods. A client has one path for the whole run, since it may outlast its
    /// period. So a period has the clients of an earlier one with the same paths, and otherwise new ones.
    pub fn number(periods: &mut [&mut Self]) {
        let mut next = 0u64;
        for index in 0..periods.len() {
            let is_alike = |other: &&&mut Self| other.paths() == periods[index].paths();
            periods[index].first_number = match periods[..index].iter().find(is_alike) {
                Some(earlier) => earlier.first_number,
                None => {
                    let most = periods.iter().filter(is_alike).map(|it| it.count).max();
                    let after = next.saturating_add(most.unwrap_or(0));
                    std::mem::replace(&mut next, after)
                }
            };
        }
    }

    /// All that the link takes from this section.
    fn paths(&self) -> impl PartialEq {
        let faults = (self.packet_loss, self.datagrams_blocked);
        (
            self.round_trip_ms,
            self.simple_paths,
            &self.speeds,
            faults,
            self.shared_addresses,
        )
    }

    /// How many addresses are shared.
    pub(crate) fn shared_count(&self) -> u64 {
        self.shared_addresses.map_or(0, |shared| shared.count.get())
    }

    /// Between client `number` and the server at `site`.
    pub(crate) fn round_trip(&self, seed: u64, number: u64, site: u64) -> Duration {
        let path = self.path(seed, number);
        let line_ms = path.speed.and_then(|it| it.delay_ms).unwrap_or(0);
        Duration::from_millis(line_ms.into())
            + match self.simple_paths {
                true => path.round_trip,
                false => self.draw_round_trip(&mut Draw::Pair.rng(seed, site << 32 | number)),
            }
    }

    fn draw_round_trip(&self, rng: &mut impl Rng) -> Duration {
        let [least, most] = self.round_trip_ms.unwrap_or_default().map(u64::from);
        Duration::from_micros(rng.random_range(least * 1000..=most * 1000))
    }

    pub(crate) fn path(&self, seed: u64, number: u64) -> PathShape<'_> {
        let rng = &mut Draw::Path.rng(seed, number);
        let round_trip = self.draw_round_trip(rng);
        let mut lot: f64 = rng.random();
        let speed = self.speeds.iter().find(|speed| {
            lot -= speed.share.unwrap_or(0.0);
            lot < 0.0
        });
        let mut in_turn = self.speeds.iter().filter(|speed| speed.share.is_none());
        let speed =
            speed.or_else(|| in_turn.nth((number as usize).checked_rem(in_turn.clone().count())?));
        PathShape {
            round_trip,
            speed,
            blocks_datagrams: rng.random_bool(self.datagrams_blocked),
            shared_address: (self.shared_addresses)
                .filter(|shared| rng.random_bool(shared.share))
                .map(|shared| rng.random_range(0..shared.count.get())),
        }
    }
}
