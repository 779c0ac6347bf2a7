//! Documents with real churn, signed beforehand and dated so that the wave's period is about to begin.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Digest, Document, Entry, Network, Period, Role, Timestamp};
use lanternway_testnet::swarm::{Addressing, Churn, Population};

use super::file::Bench;
use super::servers::ORIGIN;

const PERIOD: Duration = Duration::from_secs(60);
/// Time for the servers to start, and for the generator to fetch what its clients hold.
const SET_UP: Duration = Duration::from_secs(12);
/// Each document of history past this depth adds [`BACKFILL`] to that time.
const DEPTH_IN_SET_UP: u64 = 24;
const BACKFILL: Duration = Duration::from_millis(150);
/// How long a healthy round takes.
const ROUND: Duration = Duration::from_secs(2);

pub(super) struct History {
    pub network: Arc<Network>,
    /// The wave's period.
    pub period: Period,
    /// Oldest first, each with the time at which it is published.
    pub documents: Vec<(Timestamp, Document)>,
}

impl History {
    pub fn sign(bench: &Bench, caches: &[SocketAddr], seed: u64) -> Self {
        // Stopped relays stay listed for a while, so the list has its usual size only after that.
        let mut population = Population::new(
            bench.relays,
            Digest::of_value(&seed).0,
            Addressing::unserved(),
        );
        for _ in 0..Entry::IDLE_DOCUMENTS {
            population.step(&Churn::default());
        }

        let depth = bench.clients.most_behind();
        let missed = bench
            .outage
            .as_ref()
            .map_or(0, |outage| outage.missed_periods.into());
        let period = Period(depth + missed + 1);
        let lead = if bench.clients.fetch_ahead {
            SET_UP + PERIOD / 2
        } else {
            SET_UP
        };
        let lead = lead + BACKFILL * depth.saturating_sub(DEPTH_IN_SET_UP) as u32;
        let genesis = Timestamp::now() + lead - PERIOD * period.previous().0 as u32;
        let test = TestNetwork::with(genesis, PERIOD, |file| {
            let fallbacks = caches.iter().take(bench.fallback_count);
            file.fallbacks = fallbacks.map(|cache| format!("http://{cache}")).collect();
            for authority in &mut file.authorities {
                authority.url = format!("http://{ORIGIN}");
            }
        });
        let schedule = test.network.schedule();
        let resumes = (bench.outage.as_ref())
            .map(|outage| schedule.valid_after(period) + outage.ends_after_top);

        let last = period.0 + bench.clients.patience_periods.ceil().min(4.0) as u64;
        let mut documents: Vec<(Timestamp, Document)> = Vec::new();
        for this in (1..=last).map(Period) {
            population.step(&Churn::default());
            if this.0 > depth && this < period {
                continue;
            }
            let mut entries = population.entries();
            entries.extend((0..caches.len()).map(|index| cache_entry(bench, caches, index, seed)));
            let mut body = test.body(this, documents.last().map(|(_, parent)| parent), entries);
            body.height = population.height();
            let on_time = schedule.cut(this) + ROUND;
            let published = resumes
                .filter(|_| this >= period)
                .map_or(on_time, |time| time.max(on_time));
            documents.push((published, test.sign(body)));
        }
        Self {
            network: test.network,
            period,
            documents,
        }
    }
}

fn cache_entry(bench: &Bench, caches: &[SocketAddr], index: usize, seed: u64) -> Entry {
    let mut entry = testing::entry(index as u32);
    entry.profile.role = Role::Cache;
    entry.profile.ipv4 = match caches[index] {
        SocketAddr::V4(address) => Some(address),
        SocketAddr::V6(_) => None,
    };
    entry.weight = bench.caches.advertised(index, caches.len(), seed);
    entry
}
