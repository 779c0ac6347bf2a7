//! All that the roles of one run agree on without talking: the scenario, the network and the times.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lanternway_files::config::{self, FileError};
use lanternway_format::{Network, NetworkFile, Period, Schedule, Timestamp};
use lanternway_herd::BadCache;
use lanternway_net::system_time;
use lanternway_testnet::{Node, Testnet};
use serde::{Deserialize, Serialize};

use crate::layout::{self, Layout, Role};
use crate::scenario::{Anchor, Length, Moment, Run, Scenario, Servers};

pub const LAUNCH_FILE: &str = "launch.json";
const GENERATOR_GRACE: Duration = Duration::from_secs(10);

/// Steps before a history, so that its first list already has its share of stopped relays.
pub const STEPS_BEFORE_HISTORY: u32 = 30;

/// Those steps count towards a document's height, and authorities refuse uploads whose height is
/// above their period. Whole turns of the seats are added, so that the same ones lead.
fn periods_unseen(run: &Run) -> u32 {
    STEPS_BEFORE_HISTORY.next_multiple_of(run.authorities as u32) * run.history.min(1)
}

/// What a host is told when it starts. It passes the same on to its processes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Launch {
    pub prepared: PathBuf,
    /// A whole second.
    pub start: Timestamp,
    pub data: PathBuf,
    pub records: PathBuf,
}

impl Launch {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        serde_json::from_slice(&config::read_bytes(path, config::MAX_TOML_BYTES)?)
            .map_err(|error| FileError::new(path, error))
    }
}

pub struct Stage {
    pub launch: Launch,
    pub scenario: Scenario,
    pub layout: Layout,
    /// Has every key. Its own genesis means nothing.
    pub prepared: Testnet,
    pub network: Arc<Network>,
    /// How many periods come before the first round's.
    periods_before: u64,
}

impl Stage {
    pub fn new(launch: Launch) -> anyhow::Result<Self> {
        let layout = Layout::load(&launch.prepared)?;
        let scenario = Scenario::load(&launch.prepared.join(layout::SCENARIO_FILE))?;
        let scenario = scenario.shrunk(layout.shrink);
        let prepared = Testnet::open(&launch.prepared)?
            .ok_or_else(|| FileError::new(&launch.prepared, "has no network file"))?;
        let run = &scenario.run;
        // Period 1, whose cut is unlike any other, is always over before the start.
        let warm_up_periods = run.warm_up.as_secs().div_ceil(run.period.as_secs()) as u32;
        let periods_before = run.history.max(warm_up_periods + 1) + 1 + periods_unseen(run);
        let warm_up_ends = launch.start + Duration::from_secs(run.warm_up.as_secs());
        let mut file = NetworkFile {
            genesis: warm_up_ends - run.period * (periods_before - 1 + run.last_prebuilt()),
            ..prepared.network().file().clone()
        };
        if run.servers != Servers::Caches {
            file.sealing_keys.clear();
        }
        let network = Network::new(file)?.into();
        Ok(Self {
            launch,
            scenario,
            layout,
            prepared,
            network,
            periods_before: periods_before.into(),
        })
    }

    pub fn schedule(&self) -> &Schedule {
        self.network.schedule()
    }

    /// Whether clients go through a shaped link. On separate hosts the links are the real ones.
    pub fn is_shaped(&self) -> bool {
        self.layout.local && self.scenario.is_shaped()
    }

    /// The network's number for a round. Round 0 is the last period of the history.
    pub fn period(&self, round: u32) -> Period {
        Period(self.periods_before + u64::from(round))
    }

    /// Not before the history's last cut, so that no authority votes in a period that has a document.
    pub fn authorities_start(&self) -> Timestamp {
        match self.scenario.run.history {
            0 => self.launch.start,
            _ => self.launch.start.max(
                self.schedule()
                    .cut(self.period(self.scenario.run.last_prebuilt())),
            ),
        }
    }

    /// The cut after the last round.
    pub fn end(&self) -> Timestamp {
        self.schedule()
            .cut(self.period(self.scenario.run.periods + 1))
    }

    /// When the last client has given up, and its generator has had time to say so.
    pub fn last_client(&self) -> Timestamp {
        let gives_up = |round| {
            let clients = &self.scenario.settings(round).clients;
            let patience = self.scenario.run.period.mul_f64(clients.patience_periods);
            (clients.count > 0)
                .then(|| self.begin(round + 1) + clients.end() + patience + GENERATOR_GRACE)
        };
        self.scenario
            .rounds()
            .filter_map(gives_up)
            .max()
            .unwrap_or_default()
    }

    /// For a step, the earliest that it can be: as if the step came at the cut.
    pub fn time(&self, round: u32, moment: Moment) -> Timestamp {
        let (schedule, period) = (self.schedule(), self.period(round));
        let anchor = match moment.anchor {
            Anchor::Begin => schedule.valid_after(period.previous()),
            Anchor::Cut | Anchor::Step(_) => schedule.cut(period),
            Anchor::Deadline => schedule.deadline(period),
            Anchor::Top => schedule.valid_after(period),
        };
        Timestamp(anchor.0.saturating_add_signed(self.millis(moment.offset)))
    }

    pub fn begin(&self, round: u32) -> Timestamp {
        self.time(round, Moment::BEGIN)
    }

    /// When the relays start, stop and get their weights for a round.
    ///
    /// Authorities take a whole period to probe every relay. So in a replay, where each list is to
    /// equal its consensus, that is as soon as the votes of the round before are cast.
    pub fn relays_change(&self, round: u32) -> Timestamp {
        if self.scenario.run.replay {
            self.schedule().cut(self.period(round).previous()) + self.schedule().skew()
        } else {
            self.begin(round)
        }
    }

    /// The round whose settings hold at this time; 0 in the warm-up.
    pub fn round_at(&self, time: Timestamp) -> u32 {
        self.schedule()
            .period_at(time)
            .next()
            .0
            .saturating_sub(self.periods_before) as u32
    }

    /// The round whose cut was the last before this time. Its clients are the ones that are asking.
    pub fn open_round_at(&self, time: Timestamp) -> u32 {
        self.schedule()
            .round_at(time)
            .0
            .saturating_sub(self.periods_before) as u32
    }

    /// The capacity that a cache is configured with at this time, if it is bad in the way `how`.
    pub fn capacity(&self, index: usize, time: Timestamp, how: Option<BadCache>) -> u32 {
        let caches = &self.scenario.settings(self.open_round_at(time)).caches;
        let honest = caches.advertised(index, self.scenario.run.caches, self.layout.seed);
        how.map_or(honest, |how| how.advertised(honest))
    }

    /// The share of a core that the role is held to at this time.
    ///
    /// The warm-up stands for hours of running, so its work is free but for the last second.
    pub fn cpu(&self, role: Role, time: Timestamp) -> Option<f64> {
        let share = self.scenario.settings(self.open_round_at(time)).caches.cpu;
        share.filter(|_| matches!(role, Role::Cache(_)) && time >= self.cpu_limits_start())
    }

    pub fn cpu_limits_start(&self) -> Timestamp {
        self.launch.start + self.scenario.run.warm_up - Duration::from_secs(1)
    }

    /// What each authority is configured to send on shaped links: its part of their one uplink.
    pub fn authority_capacity(&self) -> u32 {
        let uplink = self
            .scenario
            .settings(1)
            .caches
            .authorities_uplink(self.scenario.run.caches);
        uplink.div_ceil(self.scenario.run.authorities as u32)
    }

    pub fn millis(&self, length: Length) -> i64 {
        length.millis(self.scenario.run.period)
    }

    /// Zero for a negative length.
    pub fn duration(&self, length: Length) -> Duration {
        Duration::from_millis(self.millis(length).try_into().unwrap_or(0))
    }

    /// The folder in which a host keeps the network file and its nodes.
    pub fn network_dir(&self) -> PathBuf {
        self.launch.data.join("network")
    }

    pub fn log_file(&self, role: Role) -> PathBuf {
        self.launch.data.join(role.name()).with_extension("log")
    }

    /// A node's files on this host, once the host has put them there.
    pub fn placed(&self, role: Role) -> anyhow::Result<Node> {
        let testnet = Testnet::open(&self.network_dir())?
            .ok_or_else(|| FileError::new(&self.network_dir(), "has no network file"))?;
        let name = role.name();
        testnet
            .nodes()
            .iter()
            .find(|node| node.name == name)
            .cloned()
            .ok_or_else(|| anyhow::anyhow!("{name} is no node"))
    }
}

/// The nodes' public addresses.
pub fn addresses(nodes: &[Node]) -> anyhow::Result<Vec<SocketAddr>> {
    nodes
        .iter()
        .map(|node| Ok(layout::resolve(&node.url)?.into()))
        .collect()
}

pub async fn sleep_until(time: Timestamp) {
    while let wait @ 1.. = time.since(system_time()).as_millis() {
        tokio::time::sleep(Duration::from_millis(wait as u64)).await;
    }
}
