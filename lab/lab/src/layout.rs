//! Which host runs which roles, and the folder that every host starts from.

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use lanternway_files::config::{self, FileError};
use lanternway_format::{Digest, SecretKey};
use lanternway_testnet::swarm::Addressing;
use lanternway_testnet::{AuthorityPlan, CachePlan, Listener, Node, Plan, Ports, Testnet};
use serde::{Deserialize, Serialize};

use crate::scenario::{self, Run, Scenario};

const FORMAT: u32 = 1;
pub const SCENARIO_FILE: &str = "scenario.toml";
const LAYOUT_FILE: &str = "layout.json";
/// Relays on one host share its address, so only its ports tell them apart.
pub const RELAY_PORTS_ON_A_HOST: u16 = 4096;
/// Simulated nodes bind nothing. Their ports are only names, of the usual length.
const SIMULATED_FIRST_PORT: u16 = 20_000;
/// Servers' ports follow this one. Their seeds are drawn from them.
const SIMULATED_SERVERS_PORT: u16 = 20_640;
/// The most roles of one kind that one word of a list of hosts may ask for.
const MAX_REPEAT: usize = 4000;

/// A role that has a process and a record of its own. Each kind is numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Authority(usize),
    Cache(usize),
    /// A share of the simulated relays.
    Relays(usize),
    /// A load generator.
    Clients(usize),
    /// The long-running real clients.
    Watchers,
}

impl Role {
    pub fn name(self) -> String {
        match self {
            Self::Authority(index) => format!("authority{}", index + 1),
            Self::Cache(index) => format!("cache{}", index + 1),
            Self::Relays(index) => format!("relays{}", index + 1),
            Self::Clients(index) => format!("clients{}", index + 1),
            Self::Watchers => "watchers".into(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Host {
    pub address: String,
    pub roles: Vec<Role>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Layout {
    format: u32,
    pub scenario: String,
    pub seed: u64,
    /// See [`Scenario::shrunk`].
    pub shrink: NonZeroU32,
    /// The keys that the command line gave, which the prepared scenario has already.
    #[serde(default)]
    pub set: Vec<String>,
    /// Everything is on this machine's loopback.
    pub local: bool,
    pub hosts: Vec<Host>,
    relay_ports: Vec<u16>,
}

/// What to prepare.
#[derive(Clone, Copy)]
pub struct Order<'a> {
    pub scenario_file: &'a Path,
    pub seed: Option<u64>,
    pub shrink: NonZeroU32,
    /// Each `KEY=VALUE` that replaces the scenario's own.
    pub set: &'a [String],
    pub consensuses: &'a [PathBuf],
}

impl Order<'_> {
    /// The scenario as it will run.
    pub fn scenario(&self) -> anyhow::Result<Scenario> {
        Ok(Scenario::parse(&self.text()?)?.shrunk(self.shrink))
    }

    fn text(&self) -> anyhow::Result<String> {
        scenario::text_with(self.scenario_file, self.set)
    }
}

/// Where it will run.
pub enum Deployment<'a> {
    /// On free ports, which stay claimed.
    Loopback(&'a mut Ports),
    /// On a network in virtual time, with keys that follow from the seed.
    Simulated,
    Hosts {
        list: &'a Path,
        first_port: u16,
    },
}

impl Layout {
    pub fn load(dir: &Path) -> anyhow::Result<Self> {
        let path = dir.join(LAYOUT_FILE);
        let layout: Self =
            serde_json::from_slice(&config::read_bytes(&path, config::MAX_TOML_BYTES)?)
                .map_err(|error| FileError::new(&path, error))?;
        ensure!(
            layout.format == FORMAT,
            "{} is not of format {FORMAT}",
            path.display()
        );
        Ok(layout)
    }

    /// Writes the keys, the scenario and the layout to `dir`. No time is fixed yet.
    pub fn prepare(dir: &Path, order: &Order, mut deployment: Deployment) -> anyhow::Result<()> {
        let scenario = order.scenario()?;
        let run = &scenario.run;
        let wanted = if run.replay { run.periods as usize } else { 0 };
        ensure!(
            order.consensuses.len() == wanted,
            "this scenario replays {wanted} consensuses, and {} were given",
            order.consensuses.len()
        );
        let seed = order.seed.unwrap_or(run.seed);
        let (hosts, relay_ports) = match &mut deployment {
            Deployment::Loopback(ports) => {
                let free = (0..Addressing::PORTS).map(|_| Ok(ports.free()?.port()));
                (
                    vec![one_host(&scenario)],
                    free.collect::<anyhow::Result<_>>()?,
                )
            }
            Deployment::Simulated => (
                vec![one_host(&scenario)],
                (SIMULATED_FIRST_PORT..).take(Addressing::PORTS).collect(),
            ),
            Deployment::Hosts { list, first_port } => {
                let text = config::read_text(list, config::MAX_TOML_BYTES)?;
                let hosts =
                    parse_hosts(&text, &scenario).with_context(|| list.display().to_string())?;
                let most_roles = hosts.iter().map(|host| host.roles.len()).max().unwrap_or(0);
                let end =
                    usize::from(*first_port) + usize::from(RELAY_PORTS_ON_A_HOST) + 2 * most_roles;
                ensure!(
                    u16::try_from(end).is_ok(),
                    "the ports from {first_port} on are too few"
                );
                (
                    hosts,
                    (*first_port..).take(RELAY_PORTS_ON_A_HOST.into()).collect(),
                )
            }
        };

        let mut plan = Plan {
            period: run.period,
            genesis: Plan::soonest_genesis(run.period, run.warm_up),
            authorities: Vec::new(),
            caches: Vec::new(),
            fallbacks: run.fallbacks,
            bandwidth_files: false,
        };
        for host in &hosts {
            let mut taken = 0;
            let mut listener = || match &mut deployment {
                Deployment::Loopback(ports) => ports.free().map(Listener::from),
                Deployment::Simulated => {
                    taken += 1;
                    let port = SIMULATED_SERVERS_PORT + taken;
                    Ok(SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())
                }
                Deployment::Hosts { first_port, .. } => {
                    let port = *first_port + RELAY_PORTS_ON_A_HOST + taken;
                    taken += 1;
                    Ok(Listener {
                        listen: (Ipv4Addr::UNSPECIFIED, port).into(),
                        announced: format!("{}:{port}", host.address),
                    })
                }
            };
            for role in &host.roles {
                match role {
                    Role::Authority(_) => plan.authorities.push(AuthorityPlan {
                        public: listener()?,
                        peer: listener()?,
                    }),
                    Role::Cache(index) => {
                        let capacity = scenario
                            .settings(1)
                            .caches
                            .advertised(*index, run.caches, seed);
                        plan.caches.push(CachePlan {
                            public: listener()?,
                            capacity_kb_s: Some(capacity),
                        });
                    }
                    _ => {}
                }
            }
        }
        if matches!(deployment, Deployment::Simulated) {
            seed_keys(dir, run, seed)?;
        }
        let testnet = Testnet::found(dir, &plan)?;
        if scenario.proves_keys() {
            testnet.require_key_proofs()?;
        }
        for cache in testnet.caches() {
            cache_key(cache)?;
            cache.sealing_key()?;
        }
        for (round, consensus) in (1..).zip(order.consensuses) {
            std::fs::copy(consensus, consensus_file(dir, round))
                .map_err(|error| FileError::new(consensus, error))?;
        }
        std::fs::write(dir.join(SCENARIO_FILE), order.text()?)?;
        let name = order
            .scenario_file
            .file_stem()
            .unwrap_or_default()
            .to_string_lossy()
            .into_owned();
        let layout = Self {
            format: FORMAT,
            scenario: name,
            seed,
            shrink: order.shrink,
            set: order.set.to_vec(),
            local: !matches!(deployment, Deployment::Hosts { .. }),
            hosts,
            relay_ports,
        };
        Ok(config::write_atomically(
            &dir.join(LAYOUT_FILE),
            &serde_json::to_vec(&layout)?,
        )?)
    }

    pub fn roles(&self) -> impl Iterator<Item = Role> {
        self.hosts
            .iter()
            .flat_map(|host| host.roles.iter().copied())
    }

    pub fn generators(&self) -> usize {
        self.roles()
            .filter(|role| matches!(role, Role::Clients(_)))
            .count()
    }

    /// Where the simulated relays are. Its hosts are in the order of [`Role::Relays`].
    pub fn addressing(&self) -> anyhow::Result<Addressing> {
        let has_relays = |host: &&Host| {
            !self.local
                && host
                    .roles
                    .iter()
                    .any(|role| matches!(role, Role::Relays(_)))
        };
        let hosts = self
            .hosts
            .iter()
            .filter(has_relays)
            .map(|host| Ok(*resolve(&format!("{}:1", host.address))?.ip()));
        Ok(Addressing {
            hosts: hosts.collect::<anyhow::Result<_>>()?,
            ports: self.relay_ports.clone(),
        })
    }
}

/// The key that a cache is listed under. It is made beforehand, because the history lists it.
pub fn cache_key(cache: &Node) -> Result<SecretKey, FileError> {
    config::read_or_create_key(&cache.keys_dir().join("identity.key"))
}

/// Writes the keys that appear in documents, so that the lengths of replies follow from the seed.
fn seed_keys(dir: &Path, run: &Run, seed: u64) -> Result<(), FileError> {
    for index in 0..run.caches {
        let keys = dir.join(Role::Cache(index).name()).join("keys");
        lanternway_files::create_private_dir(&keys)?;
        for name in ["identity.key", "sealing.key"] {
            let key = SecretKey::from_seed(Digest::of_value(&(seed, index, name)).0);
            config::create_key(&keys.join(name), &key)?;
        }
    }
    Ok(())
}

pub fn consensus_file(dir: &Path, round: u32) -> PathBuf {
    dir.join(format!("consensus{round}"))
}

/// The IPv4 address of `HOST:PORT` or `http://HOST:PORT`.
pub fn resolve(address: &str) -> anyhow::Result<std::net::SocketAddrV4> {
    let mut all = address
        .trim_start_matches("http://")
        .to_socket_addrs()
        .with_context(|| format!("can't resolve {address}"))?;
    let ipv4 = all.find_map(|address| match address {
        SocketAddr::V4(address) => Some(address),
        SocketAddr::V6(_) => None,
    });
    ipv4.with_context(|| format!("{address} has no IPv4 address"))
}

fn one_host(scenario: &Scenario) -> Host {
    let roles = (0..scenario.run.authorities)
        .map(Role::Authority)
        .chain((0..scenario.run.caches).map(Role::Cache))
        .chain((0..scenario.generators()).map(Role::Clients))
        .chain([Role::Relays(0), Role::Watchers]);
    Host {
        address: Ipv4Addr::LOCALHOST.to_string(),
        roles: roles.collect(),
    }
}

/// Each line is an address and its roles: `10.0.0.7 cache clients*3`.
fn parse_hosts(text: &str, scenario: &Scenario) -> anyhow::Result<Vec<Host>> {
    type Numbered = fn(usize) -> Role;
    const KINDS: [(&str, Numbered); 4] = [
        ("authority", Role::Authority),
        ("cache", Role::Cache),
        ("relays", Role::Relays),
        ("clients", Role::Clients),
    ];
    let mut counts = [0; KINDS.len()];
    let mut hosts: Vec<Host> = Vec::new();
    for (number, line) in (1..).zip(text.lines()) {
        let mut words = line
            .split('#')
            .next()
            .unwrap_or_default()
            .split_whitespace();
        let Some(address) = words.next() else {
            continue;
        };
        ensure!(
            hosts.iter().all(|host| host.address != address),
            "line {number}: {address} already has a line"
        );
        let mut roles = Vec::new();
        for word in words {
            let (name, repeat) = word.split_once('*').unwrap_or((word, "1"));
            let (Some(kind), Ok(repeat @ ..=MAX_REPEAT)) = (
                KINDS.iter().position(|(known, _)| *known == name),
                repeat.parse(),
            ) else {
                bail!(
                    "line {number}: {word:?} is not authority, cache, relays or clients, perhaps followed by *N"
                );
            };
            roles.extend((counts[kind]..).take(repeat).map(KINDS[kind].1));
            counts[kind] += repeat;
        }
        let swarms = roles
            .iter()
            .filter(|role| matches!(role, Role::Relays(_)))
            .count();
        ensure!(
            swarms <= 1,
            "line {number}: a host runs `relays` at most once"
        );
        roles.extend(roles.contains(&Role::Relays(0)).then_some(Role::Watchers));
        hosts.push(Host {
            address: address.into(),
            roles,
        });
    }
    let [authorities, caches, swarms, generators] = counts;
    let run = &scenario.run;
    ensure!(
        authorities == run.authorities,
        "it has {authorities} authorities, and the scenario {}",
        run.authorities
    );
    ensure!(
        caches == run.caches,
        "it has {caches} caches, and the scenario {}",
        run.caches
    );
    ensure!(swarms > 0, "no host runs `relays`");
    ensure!(
        generators > 0 || scenario.generators() == 0,
        "no host runs `clients`"
    );
    if generators < scenario.generators() {
        tracing::warn!(
            "with fewer than {} `clients`, one may run out of open files",
            scenario.generators()
        );
    }
    Ok(hosts)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> anyhow::Result<Vec<Host>> {
        parse_hosts(text, &Scenario::parse("[run]\ncaches = 2").unwrap())
    }

    #[test]
    fn roles_are_numbered_in_the_order_of_the_list() {
        let hosts = parse("a authority*8 cache # east\n\r\nb authority cache relays\r\n").unwrap();
        assert_eq!(
            hosts[1].roles,
            [
                Role::Authority(8),
                Role::Cache(1),
                Role::Relays(0),
                Role::Watchers
            ]
        );
    }

    #[test]
    fn a_list_that_does_not_fit_the_scenario_is_refused() {
        let refusal = |text| parse(text).unwrap_err().to_string();
        assert!(refusal("a authority*9 cache relays").contains("1 caches, and the scenario 2"));
        assert!(refusal("a authority*9\nb cash").contains("line 2"));
    }
}
