//! The scenario language. `lab/lab.md` is its manual.

pub mod crowd;
mod fault;
mod moment;
mod run;
mod set;

use std::num::NonZeroU32;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use lanternway_files::config;
use lanternway_herd::{Caches, Clients};
use lanternway_testnet::swarm::{Churn, Scanner};
use serde::Deserialize;
use toml::{Table, Value};

use self::crowd::Crowd;
pub use self::fault::{Direction, Fault, Kind, Pick};
pub use self::moment::{Anchor, Length, Moment, Rounds, Step};
pub use self::run::{Run, Servers};
pub use self::set::text_with;

/// A checked scenario. A *round* is one of its periods, counted from 1.
#[derive(Debug)]
pub struct Scenario {
    pub run: Run,
    pub faults: Vec<Fault>,
    pub crowds: Vec<Crowd>,
    rounds: Vec<Settings>,
    generators: usize,
}

/// What may change from one round to the next.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub authorities: Authorities,
    pub relays: Relays,
    pub clients: Clients,
    pub caches: Caches,
}

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Authorities {
    /// Between each two sites. Authorities are dealt out to the sites in order, in equal groups.
    pub round_trips_ms: Vec<Vec<u32>>,
    /// The share of relays that each can't reach.
    pub out_of_reach: f64,
    pub noise: f64,
    /// How many have a bandwidth file, from the first on. All, if not given.
    pub bandwidth_files: Option<usize>,
    /// Each one's `download_capacity`, for the whole run.
    pub capacity: Option<u32>,
}

impl Default for Authorities {
    fn default() -> Self {
        Self {
            round_trips_ms: Vec::new(),
            out_of_reach: 0.02,
            noise: Scanner::NOISE,
            bandwidth_files: None,
            capacity: None,
        }
    }
}

impl Authorities {
    /// Between two seats of `count`.
    pub fn round_trip(&self, from: usize, to: usize, count: usize) -> Duration {
        let site = |seat| seat * self.round_trips_ms.len() / count;
        let row = self.round_trips_ms.get(site(from));
        Duration::from_millis(row.map_or(0, |row| row[site(to)]).into())
    }

    pub fn has_bandwidth_file(&self, seat: usize) -> bool {
        self.bandwidth_files.is_none_or(|count| seat < count)
    }
}

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Relays {
    pub churn: Churn,
    /// When the churn's uploads start, and how long they go on.
    pub at: Moment,
    pub over: Length,
    pub burst: Option<Burst>,
    /// Bad uploads for each good one.
    pub invalid: f64,
    pub replayed: f64,
    /// How many authorities a relay sends each descriptor to.
    pub fan_out: usize,
    /// How many authorities, from the first on, relays go to first. All, if not given.
    pub origins: Option<usize>,
    /// A run fails if more of a period's uploads than this are turned down by every authority.
    pub refused_at_most: Option<usize>,
}

impl Default for Relays {
    fn default() -> Self {
        Self {
            churn: Churn::default(),
            at: Moment::BEGIN,
            over: Length::Periods(1.0),
            burst: None,
            invalid: 0.0,
            replayed: 0.0,
            fan_out: 1,
            origins: None,
            refused_at_most: None,
        }
    }
}

/// A share of all relays upload once more.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub share: f64,
    pub at: Moment,
    pub over: Length,
}

/// The file as written. The sections are read here so that a mistake in one gets a line number.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct File {
    run: Run,
    #[serde(rename = "authorities")]
    _authorities: Authorities,
    #[serde(rename = "relays")]
    _relays: Relays,
    #[serde(rename = "clients")]
    _clients: Clients,
    #[serde(rename = "caches")]
    _caches: Caches,
    change: Vec<Change>,
    fault: Vec<Fault>,
    crowd: Vec<Crowd>,
}

#[derive(Deserialize)]
struct Change {
    period: Rounds,
    #[serde(flatten)]
    settings: Table,
}

impl Scenario {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = config::read_text(path, config::MAX_TOML_BYTES)?;
        Self::parse(&text).with_context(|| path.display().to_string())
    }

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let File {
            run,
            change: changes,
            fault: faults,
            crowd: crowds,
            ..
        } = config::parse_toml(text).map_err(anyhow::Error::msg)?;
        run.check()?;
        crowd::check(&crowds, &run)?;
        let mut base: Table = text.parse()?;
        base.retain(|section, _| !matches!(section, "run" | "change" | "fault" | "crowd"));
        for (number, change) in (1..).zip(&changes) {
            ensure!(
                change.period.first() <= run.periods,
                "change {number}: the run has only {} periods",
                run.periods
            );
        }
        let settings = |round| {
            let mut table = base.clone();
            for change in changes
                .iter()
                .filter(|change| change.period.contains(round))
            {
                overlay(&mut table, &change.settings);
            }
            let settings: Settings = table.try_into()?;
            settings.check(&run).map(|()| settings)
        };
        let rounds = (1..=run.periods)
            .map(|round| settings(round).with_context(|| format!("in period {round}")));
        let mut rounds: Vec<_> = rounds.collect::<anyhow::Result<_>>()?;
        Clients::number(&mut Vec::from_iter(
            rounds.iter_mut().map(|round| &mut round.clients),
        ));
        for Settings {
            clients, caches, ..
        } in &rounds
        {
            clients.check()?;
            let most = caches.most_fallbacks(run.caches);
            ensure!(
                run.fallbacks.min(run.caches) <= most,
                "run.fallbacks: this slice of the network may have {most}"
            );
        }
        let waves = rounds.iter().filter(|round| round.clients.count > 0);
        let generators = waves.map(|round| round.clients.shards().max(run.generators));
        let generators = generators.max().unwrap_or(0);
        for (number, fault) in (1..).zip(&faults) {
            fault
                .check(&run)
                .with_context(|| format!("fault {number}"))?;
        }
        Ok(Self {
            run,
            faults,
            crowds,
            rounds,
            generators,
        })
    }

    /// With fewer clients, thinner uplinks and less of a core, so that each cache is as full as
    /// before. It keeps all its generators, so that each has less to do.
    pub fn shrunk(mut self, times: NonZeroU32) -> Self {
        for round in &mut self.rounds {
            round.clients.count = round.clients.count.div_ceil(times.get().into());
            round.caches.cpu = round.caches.cpu.map(|share| share / f64::from(times.get()));
            for uplink in round
                .caches
                .uplinks
                .iter_mut()
                .chain([&mut round.caches.mirror_uplink])
            {
                *uplink = uplink.div_ceil(times.get());
            }
        }
        self
    }

    pub fn rounds(&self) -> std::ops::RangeInclusive<u32> {
        1..=self.run.periods
    }

    /// Before the first round they are the first's, and after the last the last's.
    pub fn settings(&self, round: u32) -> &Settings {
        &self.rounds[round.clamp(1, self.run.periods) as usize - 1]
    }

    /// Whether any client asks the mirror.
    pub fn has_mirror(&self) -> bool {
        self.rounds
            .iter()
            .any(|round| round.clients.at_mirror > 0.0)
    }

    /// Whether clients on one machine need shaped links.
    pub fn is_shaped(&self) -> bool {
        self.rounds.iter().any(|round| round.clients.is_shaped())
    }

    /// Whether the network has the parameter that map clients need.
    pub fn proves_keys(&self) -> bool {
        self.rounds
            .iter()
            .any(|round| round.clients.holds == lanternway_format::Form::Map)
    }

    /// How many load generators the largest wave needs.
    pub fn generators(&self) -> usize {
        self.generators
    }
}

impl Settings {
    fn check(&self, run: &Run) -> anyhow::Result<()> {
        let Self {
            authorities,
            relays,
            clients,
            caches,
        } = self;
        let churn = relays
            .churn
            .shares()
            .map(|(key, share)| (format!("relays.churn.{key}"), share));
        let others = [
            ("authorities.out_of_reach", authorities.out_of_reach),
            ("authorities.noise", authorities.noise),
            ("relays.invalid", relays.invalid),
            ("relays.replayed", relays.replayed),
            (
                "relays.burst.share",
                relays.burst.as_ref().map_or(0.0, |burst| burst.share),
            ),
        ];
        for (key, share) in churn
            .into_iter()
            .chain(others.map(|(key, share)| (key.into(), share)))
        {
            ensure!(
                (0.0..=1.0).contains(&share),
                "{key} is {share}; it must be from 0 to 1"
            );
        }
        let sites = &authorities.round_trips_ms;
        ensure!(
            sites.iter().all(|row| row.len() == sites.len()),
            "authorities.round_trips_ms needs a row and a column for each site"
        );
        ensure!(
            (1..=run.authorities).contains(&relays.fan_out),
            "relays.fan_out must be from 1 to {}",
            run.authorities
        );
        ensure!(
            relays
                .origins
                .is_none_or(|origins| (1..=run.authorities).contains(&origins)),
            "relays.origins must be from 1 to {}",
            run.authorities
        );
        let burst = relays.burst.as_ref().map(|burst| (burst.at, burst.over));
        for (at, over) in burst.into_iter().chain([(relays.at, relays.over)]) {
            ensure!(
                at.step().is_none(),
                "relays don't see the steps of a round: count `at` from begin, cut, deadline or top"
            );
            ensure!(
                over.millis(run.period) >= 0,
                "relays: `over` can't be negative"
            );
        }
        clients.check()?;
        caches.check()
    }
}

/// Tables merge key by key, and any other value replaces the old one.
fn overlay(table: &mut Table, changes: &Table) {
    for (key, new) in changes {
        match (table.get_mut(key), new) {
            // A popularity is a table with one key, which names the distribution.
            (Some(Value::Table(old)), Value::Table(new)) if key != "popularity" => {
                overlay(old, new)
            }
            _ => drop(table.insert(key.clone(), new.clone())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(text: &str) -> String {
        format!("{:#}", Scenario::parse(text).unwrap_err())
    }

    #[test]
    fn a_change_holds_only_in_its_periods_and_keeps_the_other_keys() {
        let text = "[relays.churn]\njoin = 0.5\n[[change]]\nperiod = 2\nrelays.churn.leave = 0.25";
        let scenario = Scenario::parse(text).unwrap();
        let churn = |round| &scenario.settings(round).relays.churn;
        assert_eq!((churn(2).join, churn(2).leave), (0.5, 0.25));
        assert_eq!(
            (churn(3).join, churn(3).leave),
            (0.5, Churn::default().leave)
        );
    }

    #[test]
    fn a_mistake_is_refused_by_name() {
        for (text, cause) in [
            ("[relays]\nfanout = 2", "line 2"),
            ("[run]\nservers = 'nginx'", "needs run.quick"),
            ("[run]\nquick = true\nwarm_up = '26s'", "5/12"),
            ("[run]\nperiods = 0", "run.periods is 0"),
            (
                "[[change]]\nperiod = 2\nrelays.churn.leave = 2.0",
                "in period 2: relays.churn.leave is 2",
            ),
            (
                "[[change]]\nperiod = 2\nrelay.invalid = 0.1",
                "unknown field `relay`",
            ),
            ("[[change]]\nperiod = 9", "only 3 periods"),
            (
                "[[fault]]\nperiod = 1\nkind = 'kill'",
                "either `authorities` or `caches`",
            ),
            (
                "[[fault]]\nperiod = 1\nkind = 'kill'\nauthorities = [10]",
                "numbered from 1 to 9",
            ),
            (
                "[[fault]]\nperiod = 1\nkind = 'kill'\nauthorities = [1]\nby = '1s'",
                "unknown field `by`",
            ),
            (
                "[[fault]]\nperiod = 1\nkind = 'clock'\nby = '1s'\ncaches = [1]",
                "only authorities",
            ),
        ] {
            assert!(
                refusal(text).contains(cause),
                "{text:?} gave: {}",
                refusal(text)
            );
        }
    }

    #[test]
    fn every_shipped_scenario_loads() {
        let files =
            crate::files::list(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios"))
                .unwrap();
        assert!(files.len() > 20);
        for file in files {
            Scenario::load(&file).unwrap();
        }
    }

    #[test]
    fn shrinking_divides_clients_and_uplinks_alike_in_every_period() {
        let text = "run.periods = 2\nclients.count = 900\n[[change]]\nperiod = 2\ncaches.uplinks = [300, 600]";
        let scenario = Scenario::parse(text).unwrap().shrunk(3.try_into().unwrap());
        let sizes = |round| {
            let settings = scenario.settings(round);
            (settings.clients.count, settings.caches.uplinks.clone())
        };
        assert_eq!(
            [1, 2].map(sizes),
            [(300, vec![4167]), (300, vec![100, 200])]
        );
    }

    #[test]
    fn sites_take_equal_groups_of_authorities() {
        let round_trips_ms = vec![vec![40, 100, 180], vec![100, 40, 280], vec![180, 280, 40]];
        let sites = Authorities {
            round_trips_ms,
            ..Default::default()
        };
        let from_the_fourth: Vec<_> = (0..9)
            .map(|to| sites.round_trip(3, to, 9).as_millis())
            .collect();
        assert_eq!(from_the_fourth, [100, 100, 100, 40, 40, 40, 280, 280, 280]);
    }
}
