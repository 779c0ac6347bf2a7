//! Crowds: many relays or caches of one party, on addresses that the scenario chooses.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::ensure;
use lanternway_format::{
    Descriptor, Digest, Entry, ExitPolicy, Flags, MAX_ENTRIES, Nickname, PublicKey, Role, SecretKey,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{Rounds, Run};

/// Crowds take two ports each from here on, below those that the lab picks as free.
const FIRST_PORT: u16 = 2000;
const MAX_CROWDS: usize = 64;
/// The most ports that fit in a policy when each has five digits.
const MAX_POLICY_PORTS: usize = 169;

/// One `[[crowd]]` of a scenario.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Crowd {
    pub name: Nickname,
    #[serde(default = "relay")]
    pub role: Role,
    pub count: u32,
    /// The period in which it starts to upload, or 0 if the history lists it.
    pub period: u32,
    /// Members are dealt out to `hosts` IPv4 addresses or IPv6 /64s, `stride` apart from `first` on.
    pub first: IpAddr,
    #[serde(default = "one")]
    pub hosts: u32,
    #[serde(default = "one")]
    pub stride: u32,
    /// The /64 in which IPv4 members claim a second address, and whether they answer there.
    pub second: Option<Ipv6Addr>,
    #[serde(default)]
    pub second_answers: bool,
    pub bandwidth: u32,
    /// With any, each member is an exit with a policy of its own.
    #[serde(default)]
    pub policy_ports: usize,
    /// When members get a new onion key and policy.
    pub changes: Option<Rounds>,
    /// Whether members answer probes only for two periods in every four.
    #[serde(default)]
    pub flaps: bool,
    /// Whether caches pass downloads on to the first real one.
    #[serde(default)]
    pub serves: bool,
    /// Whether members stay away as long as they are told to.
    #[serde(default)]
    pub patient: bool,
    /// Whether members ask the authorities as the relay's agent does.
    #[serde(default)]
    pub agents: bool,
    #[serde(default)]
    pub expect: Vec<Expectation>,
}

fn relay() -> Role {
    Role::Relay
}

fn one() -> u32 {
    1
}

/// `lab/lab.md` defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Figure {
    Listed,
    Usable,
    Guards,
    SecondAddresses,
    Share,
    DeltaBytes,
    MeanDeltaBytes,
    SnapshotBytes,
    Waiting,
    Postponed,
}

pub type Figures = BTreeMap<Figure, f64>;

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// Bounds on a figure, without which the run fails.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expectation {
    period: Rounds,
    figure: Figure,
    at_least: Option<f64>,
    at_most: Option<f64>,
}

pub fn check(crowds: &[Crowd], run: &Run) -> anyhow::Result<()> {
    ensure!(
        crowds.len() <= MAX_CROWDS,
        "a run has at most {MAX_CROWDS} crowds"
    );
    ensure!(
        run.history > 0 || crowds.is_empty() && run.params.is_empty(),
        "crowds and run.params need a history"
    );
    for (index, crowd) in crowds.iter().enumerate() {
        let name = crowd.name;
        ensure!(
            crowds[..index].iter().all(|other| other.name != name),
            "two crowds are named {name}"
        );
        ensure!(
            (1..=MAX_ENTRIES).contains(&(crowd.count as usize)),
            "crowd {name} needs a count from 1 to {MAX_ENTRIES}"
        );
        let has_bound = |each: &Expectation| each.at_least.or(each.at_most).is_some();
        ensure!(
            crowd.expect.iter().all(has_bound),
            "crowd {name}: an expectation needs at_least or at_most"
        );
        ensure!(crowd.hosts > 0, "crowd {name} needs a host");
        ensure!(
            crowd.policy_ports <= MAX_POLICY_PORTS,
            "crowd {name}: a policy holds {MAX_POLICY_PORTS} ports"
        );
        ensure!(
            crowd.second.is_none() || crowd.first.is_ipv4(),
            "crowd {name}: only IPv4 members have a second address"
        );
        let is_local = |address: IpAddr| match address {
            IpAddr::V4(ip) => ip.is_loopback(),
            IpAddr::V6(ip) => ip.octets()[0] == 0xfc,
        };
        let hosts = (0..crowd.hosts.min(crowd.count)).map(|member| crowd.host(member));
        ensure!(
            hosts.chain(crowd.second.map(IpAddr::V6)).all(is_local),
            "crowd {name} must lie in 127.0.0.0/8 and fc00::/8"
        );
    }
    Ok(())
}

impl Crowd {
    pub fn host(&self, member: u32) -> IpAddr {
        let offset = (member % self.hosts).wrapping_mul(self.stride);
        match self.first {
            IpAddr::V4(first) => Ipv4Addr::from_bits(first.to_bits().wrapping_add(offset)).into(),
            IpAddr::V6(first) => {
                let network = first.to_bits().wrapping_add(u128::from(offset) << 64);
                self.within(network.into(), member).into()
            }
        }
    }

    /// An address in a /64 that nobody can guess, so that it costs clients the most.
    fn within(&self, network: Ipv6Addr, member: u32) -> Ipv6Addr {
        let interface: u64 = self.lot(member, 0).random();
        Ipv6Addr::from_bits(network.to_bits() >> 64 << 64 | u128::from(interface))
    }

    fn lot(&self, member: u32, revision: u32) -> StdRng {
        StdRng::from_seed(Digest::of_value(&(self.name, member, revision)).0)
    }

    pub fn key(&self, member: u32) -> SecretKey {
        SecretKey::from_seed(Digest::of_value(&(self.name, member)).0)
    }

    /// The port of the members of the crowd with this index, and the one that answers probes.
    pub fn ports(&self, index: usize) -> (u16, u16) {
        let own = FIRST_PORT + 2 * index as u16;
        (own, own + u16::from(self.serves))
    }

    pub fn descriptor(
        &self,
        index: usize,
        member: u32,
        identity: PublicKey,
        revision: u32,
    ) -> Descriptor {
        let (port, probe_port) = self.ports(index);
        let second = self
            .second
            .map(|network| self.within(network, member).into());
        let hosts = [self.host(member)].into_iter().chain(second);
        let addresses: Vec<_> = hosts.map(|host| SocketAddr::new(host, port)).collect();
        let mut descriptor = lanternway_announce::describe(
            self.role,
            identity,
            self.name,
            &addresses,
            self.bandwidth,
        );
        let (profile, mut lot) = (&mut descriptor.profile, self.lot(member, revision));
        profile.revision = revision;
        profile.probe_port = Some(probe_port).filter(|_| self.serves);
        if self.role == Role::Relay {
            profile.onion_key = PublicKey(lot.random());
            profile.policy = policy(self.policy_ports, &mut lot);
        }
        descriptor
    }

    /// How the figures of a run fall short of what is expected.
    pub fn shortfalls(&self, rounds: &BTreeMap<u32, Figures>) -> Vec<String> {
        let shortfall = |expected: &Expectation| {
            let Expectation {
                figure,
                at_least,
                at_most,
                ..
            } = *expected;
            let allowed = at_least.unwrap_or(f64::MIN)..=at_most.unwrap_or(f64::MAX);
            let mut values = (rounds
                .iter()
                .filter(|(round, _)| expected.period.contains(**round)))
            .filter_map(|(round, figures)| Some((round, *figures.get(&figure)?)))
            .peekable();
            if values.peek().is_none() {
                return Some(format!(
                    "crowd {} has no record of {figure} where one is expected",
                    self.name
                ));
            }
            let (round, value) = values.find(|(_, value)| !allowed.contains(value))?;
            Some(format!(
                "crowd {} has {figure} {value} in period {round}",
                self.name
            ))
        };
        self.expect.iter().filter_map(shortfall).collect()
    }
}

fn policy(ports: usize, lot: &mut StdRng) -> ExitPolicy {
    let mut chosen = std::collections::BTreeSet::from([80, 443]);
    while chosen.len() < ports {
        chosen.insert(2 * lot.random_range(5000..32_000_u16));
    }
    let chosen: Vec<_> = chosen.iter().map(u16::to_string).collect();
    let text = format!("accept:{}", chosen.join(","));
    (text.parse().ok().filter(|_| ports > 0)).unwrap_or_else(ExitPolicy::reject_all)
}

/// The entries of the crowds that the history lists.
pub fn founders(crowds: &[Crowd]) -> Vec<Entry> {
    let listed = crowds
        .iter()
        .enumerate()
        .filter(|(_, crowd)| crowd.period == 0);
    let entries = listed.flat_map(|(index, crowd)| {
        (0..crowd.count).map(move |member| Entry {
            flags: Flags::RUNNING | Flags::VALID,
            weight: lanternway_merge::round_weight(crowd.bandwidth),
            bandwidth: crowd.bandwidth,
            ..Entry::new(
                crowd
                    .descriptor(index, member, crowd.key(member).public(), 1)
                    .profile,
            )
        })
    });
    entries.collect()
}

#[cfg(test)]
mod tests {
    use crate::scenario::Scenario;

    #[test]
    fn an_expectation_that_nothing_could_miss_is_refused() {
        let parse = |bound| {
            let crowd = "name = 'a'\ncount = 1\nperiod = 1\nfirst = '127.1.0.1'\nbandwidth = 1";
            let expect = format!("expect = [{{ period = 1, figure = 'listed'{bound} }}]");
            Scenario::parse(&format!("run.history = 12\n[[crowd]]\n{crowd}\n{expect}")).map(drop)
        };
        parse(", at_most = 1").unwrap();
        assert!(parse("").unwrap_err().to_string().contains("at_least"));
    }
}
