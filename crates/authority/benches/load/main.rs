//! Nine authority processes on loopback: quiet periods, bursts of uploads, and a saturated port.
//!
//! `cargo bench -p lanternway-authority -- --help` lists the options.

mod flood;
mod usage;

use std::{
    ops::Range,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use clap::{Parser, Subcommand};
use futures_util::{StreamExt as _, future::try_join_all, stream};
use lanternway_files::config;
use lanternway_format::{Network, Period, Receipt, SignedDescriptor, Timestamp, Trust};
use lanternway_net::{
    Endpoint, Tcp,
    http::{self, StatusCode},
    wire,
};
use lanternway_testnet::swarm::{Addressing, Churn, Population, Responder, Scanner};
use lanternway_testnet::{Cluster, Plan, Ports, Testnet};
use tokio::time::sleep;

use usage::Usage;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Parser)]
struct Options {
    #[command(subcommand)]
    role: Option<Role>,
    #[arg(long, default_value_t = 8000)]
    relays: usize,
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    period: Duration,
    /// Periods of real churn
    #[arg(long, default_value_t = 3)]
    quiet: u32,
    /// Periods of real churn with every public port saturated
    #[arg(long, default_value_t = 2)]
    saturated: u32,
    /// Periods in which every relay uploads at once
    #[arg(long, default_value_t = 3)]
    bursts: u32,
    /// Uploads open at once
    #[arg(long, default_value_t = 4000)]
    open: usize,
    /// Upload to this many of the authorities
    #[arg(long, default_value_t = 9)]
    origins: usize,
    /// Keep the network's folder here
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Subcommand)]
enum Role {
    #[command(hide = true)]
    Authority {
        #[arg(long)]
        config: PathBuf,
    },
}

fn main() -> Result<()> {
    lanternway_testnet::end_with_parent();
    lanternway_server::raise_open_files_limit();
    let options = Options::parse();
    if let Some(Role::Authority { config }) = &options.role {
        tracing_subscriber::fmt::init();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let run =
            lanternway_authority::run(config, lanternway_authority::honest, Default::default());
        return Ok(runtime.block_on(run)?);
    }
    tokio::runtime::Runtime::new()?.block_on(measure(options))
}

async fn measure(options: Options) -> Result<()> {
    let temporary = tempfile::tempdir()?;
    let mut bench = Bench::start(options.dir.as_deref().unwrap_or(temporary.path()), &options)?;
    let schedule = *bench.network.schedule();
    sleep_until(schedule.genesis).await;

    bench.tell_the_world()?;
    let everyone: Vec<_> = (0..options.relays).collect();
    println!(
        "first uploads: {}",
        bench.upload(&everyone, Duration::ZERO).await?
    );
    bench.round().await?;

    for period in 0..options.quiet + options.saturated {
        let flood = (period >= options.quiet).then(|| flood::start(&bench.network, &bench.servers));
        let changed = bench.population.step(&Churn::default());
        bench.tell_the_world()?;
        println!(
            "churn: {}",
            bench.upload(&changed, options.period / 2).await?
        );
        bench.round().await?;
        if let Some(flood) = flood {
            println!("  meanwhile on the public ports: {flood}");
        }
    }
    for _ in 0..options.bursts {
        let changed = bench.population.burst(1.0);
        println!("burst: {}", bench.upload(&changed, Duration::ZERO).await?);
        bench.round().await?;
    }
    Ok(())
}

struct Bench {
    cluster: Cluster,
    network: Arc<Network>,
    servers: Vec<Endpoint>,
    pids: Vec<u32>,
    population: Population,
    responder: Responder,
    open: usize,
    origins: usize,
}

impl Bench {
    fn start(dir: &std::path::Path, options: &Options) -> Result<Self> {
        let mut ports = Ports::default();
        let relay_ports = (0..Addressing::PORTS).map(|_| Ok(ports.free()?.port()));
        let addressing = Addressing {
            hosts: Vec::new(),
            ports: relay_ports.collect::<Result<_>>()?,
        };
        let population = Population::new(options.relays, rand::random(), addressing.clone());
        let mut plan = Plan::loopback(options.period, 0, &mut ports)?;
        plan.bandwidth_files = true;
        let testnet = Testnet::found(dir, &plan)?;
        let (network, nodes) = (testnet.network().clone(), testnet.nodes().to_vec());
        let responder = Responder::bind(&network, &addressing)?;
        let mut cluster = Cluster::new(testnet, &std::env::current_exe()?, ports);
        cluster.start(&nodes)?;
        Ok(Self {
            servers: nodes.iter().map(|node| node.listens[0].into()).collect(),
            pids: nodes
                .iter()
                .filter_map(|node| Some(cluster.process(node)?.pid()))
                .collect(),
            cluster,
            network,
            population,
            responder,
            open: options.open,
            origins: options.origins,
        })
    }

    /// Each authority misses its own 2% of the relays, and measures them with its own noise.
    fn tell_the_world(&self) -> Result<()> {
        self.responder.update(self.population.relays(), 0.02);
        for node in self.cluster.testnet().authorities() {
            let scanner = Scanner {
                authority: node.name.clone(),
                noise: Scanner::NOISE,
            };
            let file = scanner.file(self.population.listed(), Timestamp::now());
            config::write_atomically(&node.bandwidth_file(), file.as_bytes())?;
        }
        Ok(())
    }

    /// Uploads each relay once, on a connection of its own. Signing and checking are not timed.
    async fn upload(&self, relays: &[usize], spread: Duration) -> Result<String> {
        let sign = |index: &usize| {
            self.population.relays()[*index].descriptor(&self.network, Timestamp::now())
        };
        let descriptors: Vec<_> = relays.iter().map(sign).collect();
        let (before, start) = (Usage::of(&self.pids)?, Instant::now());
        let uploads = descriptors
            .iter()
            .cloned()
            .enumerate()
            .map(|(number, descriptor)| {
                let server = self.servers[number % self.origins].clone();
                let due = start + spread.mul_f64(number as f64 / relays.len() as f64);
                tokio::spawn(post(server, descriptor, due))
            });
        let replies: Vec<_> = stream::iter(uploads)
            .buffer_unordered(self.open)
            .collect()
            .await;
        let used = Usage::of(&self.pids)?.since(&before);

        let trust = Trust::new(self.network.clone());
        let (mut waits, mut refusals) = (Vec::new(), std::collections::BTreeMap::<_, u32>::new());
        let mut last_receipt = start;
        let mut checked = std::collections::HashSet::new();
        for reply in replies {
            match reply? {
                (descriptor, open, Ok(bytes)) => {
                    let receipt = Receipt::parse(&bytes)?;
                    ensure!(
                        receipt.covers(descriptor.digest()),
                        "a receipt is for another upload"
                    );
                    if checked.insert(bytes) {
                        receipt.verify(&trust, descriptor.digest())?;
                    }
                    waits.push(open.end - open.start);
                    last_receipt = last_receipt.max(open.end);
                }
                (_, _, Err(refusal)) => *refusals.entry(refusal).or_default() += 1,
            }
        }
        waits.sort();
        let percentile = |percent: usize| {
            waits
                .get(waits.len() * percent / 100)
                .copied()
                .unwrap_or_default()
        };
        Ok(format!(
            "{} receipts in {} batches, {:.0} a second, p50 {:.0?}, p99 {:.0?}, refused {refusals:?}\n  {used}",
            waits.len(),
            checked.len(),
            waits.len() as f64 / (last_receipt - start).as_secs_f64(),
            percentile(50),
            percentile(99),
        ))
    }

    /// Waits for the next cut, and then until every authority serves its document.
    async fn round(&self) -> Result<()> {
        let schedule = self.network.schedule();
        let margin = Duration::from_millis(50);
        let period = schedule.round_at(Timestamp::now() + margin).next();
        let cut = schedule.cut(period);
        sleep_until(cut - margin).await;
        let before = Usage::of(&self.pids)?;
        let served = try_join_all(
            self.servers
                .iter()
                .map(|server| served(server, period, cut + schedule.length)),
        );
        let last = served.await?.into_iter().max().context("no authority")?;
        // What follows publication belongs to the round too.
        sleep(schedule.length / 10).await;
        let verdict = if last <= schedule.deadline(period) {
            "on time"
        } else {
            "LATE"
        };
        let used = Usage::of(&self.pids)?.since(&before);
        println!(
            "period {period}: served by all {:?} after the cut, {verdict}\n  {used}",
            last.since(cut)
        );
        Ok(())
    }
}

/// When the request was open, and the receipt's bytes or what came in their place.
async fn post(
    server: Endpoint,
    descriptor: SignedDescriptor,
    due: Instant,
) -> (SignedDescriptor, Range<Instant>, Result<Bytes, String>) {
    tokio::time::sleep_until(due.into()).await;
    let (sent, request) = (
        Instant::now(),
        http::post(wire::UPLOAD_PATH, descriptor.bytes().clone()),
    );
    let outcome = match http::exchange(&Tcp, &server, request, Receipt::MAX_BYTES, TIMEOUT).await {
        Ok(reply) if reply.status() == StatusCode::OK => Ok(reply.into_body()),
        Ok(reply) => Err(reply.status().to_string()),
        Err(error) => Err(error.to_string()),
    };
    (descriptor, sent..Instant::now(), outcome)
}

/// When the server was first seen to have the period's document. Only heads are read.
async fn served(server: &Endpoint, period: Period, give_up: Timestamp) -> Result<Timestamp> {
    loop {
        let request = http::get(&wire::next_path(period.previous().0));
        let reply = tokio::time::timeout(TIMEOUT, http::send(&Tcp, server, request)).await;
        if let Ok(Ok(reply)) = reply
            && wire::number(reply.headers(), &wire::PERIOD) >= Some(period.0)
        {
            return Ok(Timestamp::now());
        }
        ensure!(
            Timestamp::now() < give_up,
            "{server} never served period {period}"
        );
        sleep(Duration::from_millis(20)).await;
    }
}

async fn sleep_until(time: Timestamp) {
    sleep(time.since(Timestamp::now())).await;
}
