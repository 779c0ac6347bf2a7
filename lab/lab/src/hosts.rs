//! Works out a list of hosts that can carry a scenario.

use std::num::{NonZeroU32, NonZeroU64};

use clap::Args;

use crate::scenario::Scenario;

/// Few of so many share one of their host's [ports](crate::layout::RELAY_PORTS_ON_A_HOST).
const RELAYS_A_HOST: usize = 5000;
/// Each has a core, and the kernel the fourth.
const CACHES_A_HOST: usize = 3;
/// With the kernel's work on their packets, they fill a host of four cores.
const GENERATORS_A_HOST: usize = 2;

/// What one host can carry, and what hosts are called.
#[derive(Args)]
pub struct Shape {
    /// Each host's name is this and its number
    #[arg(long, value_name = "TEXT")]
    prefix: String,
    /// The number in the first host's name
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    first: usize,
    /// Caches share a host while their uplinks add up to no more
    #[arg(long, value_name = "KB_PER_S", default_value = "30000")]
    uplinks: NonZeroU32,
    /// The most clients that a host has in one period
    #[arg(long, value_name = "COUNT", default_value = "3750")]
    clients: NonZeroU64,
}

impl Shape {
    /// A line for each host. Authorities come first, and then relays, caches and clients.
    pub fn lines(&self, scenario: &Scenario, seed: u64) -> Vec<String> {
        let run = &scenario.run;
        let mut roles = vec!["authority".to_owned(); run.authorities];
        roles.extend(vec!["relays".into(); run.relays.div_ceil(RELAYS_A_HOST)]);
        let uplink = |index| scenario.settings(1).caches.uplink(index, run.caches, seed);
        let mut shared = Vec::<(usize, u32)>::new();
        for uplink in (0..run.caches).map(uplink) {
            match shared.last_mut() {
                Some((count, sum))
                    if *count < CACHES_A_HOST
                        && sum.saturating_add(uplink) <= self.uplinks.get() =>
                {
                    (*count, *sum) = (*count + 1, *sum + uplink);
                }
                _ => shared.push((1, uplink)),
            }
        }
        let caches = |(count, sum)| format!("cache*{count} # {sum} kB/s");
        roles.extend(shared.into_iter().map(caches));
        let counts = (scenario.rounds()).map(|round| scenario.settings(round).clients.count);
        let hosts = counts.max().unwrap_or(0).div_ceil(self.clients.get());
        roles.extend((0..hosts).map(|_| format!("clients*{GENERATORS_A_HOST}")));
        let line = |(number, roles)| format!("{}{number} {roles}", self.prefix);
        (self.first..).zip(roles).map(line).collect()
    }
}

#[test]
fn no_host_gets_more_than_it_can_carry_but_for_one_large_cache() {
    let text = "run = { authorities = 1, caches = 3, relays = 6000 }\nclients.count = 11\n";
    let lines = |uplink| {
        let scenario = Scenario::parse(&format!("{text}caches.uplinks = [{uplink}]")).unwrap();
        let shape = Shape {
            prefix: "h".into(),
            first: 1,
            uplinks: 100.try_into().unwrap(),
            clients: 10.try_into().unwrap(),
        };
        shape.lines(&scenario, 1)
    };
    let expected = [
        "h1 authority",
        "h2 relays",
        "h3 relays",
        "h4 cache*2 # 100 kB/s",
        "h5 cache*1 # 50 kB/s",
        "h6 clients*2",
        "h7 clients*2",
    ];
    assert_eq!(lines(50), expected);
    assert_eq!(lines(1)[3], "h4 cache*3 # 3 kB/s");
    assert_eq!(lines(101)[5], "h6 cache*1 # 101 kB/s");
}
