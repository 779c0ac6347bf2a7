//! What relays look like. The shares follow Tor's relays of 2025, and its exit policies of 2019.
//!
//! One operator's relays resemble each other, as real ones do. Nothing is taken from a real relay.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4, SocketAddrV6};
use std::sync::Arc;

use lanternway_format::{
    ExitPolicy, Nickname, Profile, PublicKey, Role, SecretKey, Standing, Word,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

/// Each version with its relays in a thousand.
const VERSIONS: [(&str, u32); 14] = [
    ("0.8.17", 480),
    ("0.8.16", 295),
    ("0.8.12", 54),
    ("0.8.13", 52),
    ("0.8.10", 48),
    ("0.8.14", 27),
    ("0.9.2-alpha-dev", 15),
    ("0.8.11", 11),
    ("0.8.0-alpha-dev", 6),
    ("0.8.15", 4),
    ("0.8.7", 3),
    ("0.9.2-alpha", 2),
    ("0.8.9", 2),
    ("0.8.4", 1),
];
/// Weight in kB/s at each quantile.
const WEIGHTS: [(f64, f64); 6] = [
    (0.0, 10.0),
    (0.1, 370.0),
    (0.5, 11_000.0),
    (0.9, 62_000.0),
    (0.99, 130_000.0),
    (1.0, 230_000.0),
];
const POPULAR_POLICIES: u64 = 12;

/// Where simulated relays answer probes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Addressing {
    /// The machines that run them. With none, they are spread over 127.0.0.0/9.
    pub hosts: Vec<Ipv4Addr>,
    /// The ports that each machine listens on. On loopback the first are the most used. Not empty.
    pub ports: Vec<u16>,
}

impl Addressing {
    /// Enough ports that the list's column of them is as varied as a real one.
    pub const PORTS: usize = 128;

    /// Loopback addresses, for a population that is only modelled.
    pub fn unserved() -> Self {
        Self {
            hosts: Vec::new(),
            ports: (10_000..).step_by(97).take(Self::PORTS).collect(),
        }
    }

    /// One of the addresses. Those with one `site` share a /24, or a host.
    pub fn draw(&self, site: u32, rng: &mut impl Rng) -> SocketAddrV4 {
        if let Some(host) = (site as usize).checked_rem(self.hosts.len()) {
            // A map knows a relay by its address, so thousands at one port would swell its deltas.
            let port = self.ports[rng.random_range(0..self.ports.len())];
            return SocketAddrV4::new(self.hosts[host], port);
        }
        // The upper half of the loopback range is left to simulated clients.
        let ip =
            Ipv4Addr::from_bits(0x7f00_0000 | (site % 0x7fff + 1) << 8 | rng.random_range(1..255));
        let ranks = Zipf::new(self.ports.len() as f64, 1.1).expect("there are ports");
        SocketAddrV4::new(ip, self.ports[rng.sample(ranks) as usize - 1])
    }
}

/// What the relays of one operator have in common.
#[derive(Clone, Debug)]
pub(crate) struct Operator {
    pub family: Option<Arc<SecretKey>>,
    name: String,
    numbers_its_relays: bool,
    site: u32,
    ipv6_prefix: Option<u64>,
    version: Word,
    policy: ExitPolicy,
}

impl Operator {
    pub fn draw(has_family: bool, rng: &mut StdRng) -> Self {
        let is_exit = rng.random_bool(if has_family { 0.36 } else { 0.08 });
        // Unique local addresses, which lead nowhere. Few providers hold most real relays.
        let provider =
            u64::from(rng.random_range(0..600_u32)).wrapping_mul(0x9e37_79b9) & 0xff_ffff;
        let subnet = u64::from(rng.random::<u32>() >> rng.random_range(0..20));
        Self {
            family: has_family.then(|| Arc::new(SecretKey::from_seed(rng.random()))),
            name: name(rng),
            numbers_its_relays: has_family && rng.random_bool(0.7),
            site: rng.random(),
            ipv6_prefix: rng
                .random_bool(0.5)
                .then_some(0xfd << 56 | provider << 32 | subnet),
            version: version(rng),
            policy: if is_exit {
                exit_policy(rng)
            } else {
                ExitPolicy::reject_all()
            },
        }
    }

    /// The first profile of one more of its relays.
    pub fn profile(
        &self,
        identity: PublicKey,
        addressing: &Addressing,
        rng: &mut StdRng,
    ) -> Profile {
        let site = if rng.random_bool(0.6) {
            self.site
        } else {
            rng.random()
        };
        let ipv4 = addressing.draw(site, rng);
        let interface = match rng.random_range(0..10) {
            0..4 => 1,
            4..8 => rng.random_range(2..0x1_0000),
            _ => rng.random::<u64>(),
        };
        let ipv6 = |prefix| Ipv6Addr::from_bits(u128::from(prefix) << 64 | u128::from(interface));
        let mut nickname = if rng.random_bool(0.85) {
            self.name.clone()
        } else {
            name(rng)
        };
        if self.numbers_its_relays {
            nickname.truncate(Nickname::MAX_BYTES - 3);
            nickname += &rng.random_range(1..200).to_string();
        }
        Profile {
            role: Role::Relay,
            identity,
            revision: 1,
            nickname: nickname.parse().expect("letters and digits"),
            onion_key: PublicKey(rng.random()),
            ipv4: Some(ipv4),
            ipv6: self
                .ipv6_prefix
                .map(|prefix| SocketAddrV6::new(ipv6(prefix), ipv4.port(), 0, 0)),
            version: if rng.random_bool(0.9) {
                self.version.clone()
            } else {
                version(rng)
            },
            policy: self.policy.clone(),
            family: self.family.as_ref().map(|family| family.public()),
            probe_port: None,
            contact: None,
            standing: Standing::Active,
            extras: Default::default(),
        }
    }
}

pub(crate) fn weight(rng: &mut StdRng) -> f64 {
    let quantile: f64 = rng.random();
    let above = WEIGHTS
        .iter()
        .position(|(upper, _)| quantile < *upper)
        .expect("a quantile is below 1");
    let ((from, low), (to, high)) = (WEIGHTS[above - 1], WEIGHTS[above]);
    low * (high / low).powf((quantile - from) / (to - from))
}

pub(crate) fn version(rng: &mut StdRng) -> Word {
    let (version, _) = VERSIONS
        .choose_weighted(rng, |(_, share)| *share)
        .expect("shares are positive");
    version.parse().expect("a word")
}

/// One of a few popular policies, or a variation of its own.
pub(crate) fn exit_policy(rng: &mut StdRng) -> ExitPolicy {
    let seed = if rng.random_bool(0.55) {
        rng.random_range(0..POPULAR_POLICIES)
    } else {
        rng.random()
    };
    let rng = &mut StdRng::seed_from_u64(seed);
    let accepts = rng.random_bool(0.65);
    let share = rng.random_range(0.05..if accepts { 1.0 } else { 0.3 });
    // Policies choose among much the same services, most of them on low ports.
    let services = (1..110_u32).map(|service| (20 + service * 3 + service.pow(3) / 25) as u16);
    let mut ports: BTreeSet<u16> = services.filter(|_| rng.random_bool(share)).collect();
    ports.extend((0..rng.random_range(1..4)).map(|_| rng.random_range(1024..=u16::MAX)));
    for web in [80, 443] {
        if accepts {
            ports.insert(web)
        } else {
            ports.remove(&web)
        };
    }
    let ports: Vec<String> = ports.iter().map(u16::to_string).collect();
    let verb = if accepts { "accept" } else { "reject" };
    format!("{verb}:{}", ports.join(","))
        .parse()
        .expect("ascending ports")
}

/// Pronounceable, with capitals and digits here and there.
fn name(rng: &mut StdRng) -> String {
    const CONSONANTS: &[u8] = b"bcddfghjkllmnnprrrssstttvwxyz";
    const VOWELS: &[u8] = b"aaeeeiioouy";
    if rng.random_bool(0.04) {
        return "Unnamed".into();
    }
    let mut name = String::new();
    for _ in 0..rng.random_range(1..=2) {
        let mut capital = rng.random_bool(0.55);
        let mut vowel = rng.random_bool(0.2);
        for _ in 0..rng.random_range(4..=9) {
            let letter = *if vowel { VOWELS } else { CONSONANTS }
                .choose(rng)
                .expect("not empty");
            name.push(char::from(if capital {
                letter.to_ascii_uppercase()
            } else {
                letter
            }));
            capital = rng.random_bool(0.03);
            vowel ^= rng.random_bool(0.8);
        }
    }
    if rng.random_bool(0.25) {
        name += &rng.random_range(0..300).to_string();
    }
    name.truncate(Nickname::MAX_BYTES);
    name
}
