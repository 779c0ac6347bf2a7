//! One wave on one machine, without authorities: a history signed beforehand, real cache processes
//! or nginx in their place, the shaped link, and the load in several processes.

mod file;
mod history;
mod nginx;
mod outcome;
mod plot;
mod servers;
mod tor_sizes;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use lanternway_files::config;
use lanternway_format::Period;
use lanternway_testnet::Process;
use serde::{Deserialize, Serialize};

use self::file::Bench;
use self::history::History;
use self::outcome::Outcome;
use self::servers::Servers;
use crate::link::{self, Link};
use crate::visit::instant;
use crate::{Generator, Setup, Shard, WaveRecord};

/// Measures one wave of clients on shaped links.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Runs one wave against real caches, or nginx, that serve a history signed beforehand
    #[command(
        after_help = "Example:\n  lanternway-lab herd bench bench/herd/herd.toml --servers nginx"
    )]
    Bench {
        /// The load
        file: PathBuf,
        /// What answers the clients
        #[arg(long, value_enum, default_value_t = Servers::Caches)]
        servers: Servers,
        /// Decides the churn, the clients and which caches are popular
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// Also write the whole outcome to this file, as JSON
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Draws the waits of several benches
    #[command(
        after_help = "Example:\n  lanternway-lab herd plot caches.json nginx.json --out herd.svg"
    )]
    Plot {
        /// What `bench --out` wrote
        #[arg(required = true)]
        outcomes: Vec<PathBuf>,
        /// The SVG image to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// One process of a bench's clients
    #[command(hide = true)]
    Shard { folder: PathBuf, index: usize },
    /// One of a bench's caches
    #[command(hide = true)]
    Cache { config: PathBuf },
}

/// What every process of a run is told.
#[derive(Serialize, Deserialize)]
struct Plan {
    bench: Bench,
    servers: Servers,
    seed: u64,
    period: Period,
    addresses: Vec<SocketAddr>,
    folder: PathBuf,
}

/// Runs `command`. The program must have mounted it as its subcommand `herd`.
pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Bench {
            file,
            servers,
            seed,
            out,
        } => {
            let bench = Bench::load(&file)?;
            link::enter_namespace()?;
            let outcome =
                tokio::runtime::Runtime::new()?.block_on(measure(bench, servers, seed))?;
            println!("{outcome}");
            if let Some(out) = out {
                config::write_atomically(&out, &serde_json::to_vec(&outcome)?)?;
            }
            Ok(())
        }
        Command::Plot { outcomes, out } => plot::draw(&outcomes, &out),
        Command::Shard { folder, index } => Generator::runtime()?.block_on(shard(&folder, index)),
        Command::Cache { config } => {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build();
            runtime?.block_on(servers::run_cache(&config))
        }
    }
}

async fn measure(bench: Bench, servers: Servers, seed: u64) -> anyhow::Result<Outcome> {
    let folder = tempfile::tempdir()?;
    let addresses = servers::addresses(bench.cache_count);
    let history = History::sign(&bench, &addresses, seed);
    let plan = Plan {
        bench,
        servers,
        seed,
        period: history.period,
        addresses,
        folder: folder.path().into(),
    };
    std::fs::write(
        plan.folder.join("network.toml"),
        history.network.file().to_toml(),
    )?;
    std::fs::write(plan.folder.join("plan.json"), serde_json::to_vec(&plan)?)?;

    let link = Link::start(seed)?;
    link.configure(&plan.bench.clients, &plan.bench.caches, &plan.addresses);
    let mut running = servers::start(&plan, &history).await?;
    let top = history.network.schedule().valid_after(plan.period);
    let shards =
        try_join_all((0..plan.bench.clients.shards()).map(|index| await_shard(&plan, index)));
    let silence = async {
        if let Some(silence) = &plan.bench.silence {
            tokio::time::sleep_until(instant(top + silence.after_top)).await;
            for index in silence.busiest(&plan.bench.caches.popularity(plan.addresses.len(), seed))
            {
                link.silence(plan.addresses[index], true);
            }
        }
        Ok(())
    };
    let (records, ()) = tokio::try_join!(shards, silence)?;

    let mut record = WaveRecord::default();
    records.iter().for_each(|shard| record.merge(shard));
    Outcome::new(&plan, record, link.finish()?, &mut running)
}

async fn await_shard(plan: &Plan, index: usize) -> anyhow::Result<WaveRecord> {
    let mut command = own_command("shard", &plan.folder)?;
    command.arg(index.to_string());
    let mut process = Process::spawn(command)?;
    let status = loop {
        match process.exit_status() {
            Some(status) => break status,
            None => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    };
    ensure!(status.success(), "shard {index} failed: {status}");
    let record = std::fs::read(record_path(&plan.folder, index))?;
    Ok(serde_json::from_slice(&record)?)
}

async fn shard(folder: &Path, index: usize) -> anyhow::Result<()> {
    let plan: Plan = serde_json::from_slice(&std::fs::read(folder.join("plan.json"))?)?;
    let setup = Setup {
        network: Arc::new(lanternway_files::read_network(
            &folder.join("network.toml"),
        )?),
        caches: plan.addresses,
        authorities: vec![servers::ORIGIN],
        seed: plan.seed,
        shard: Shard {
            index,
            count: plan.bench.clients.shards(),
        },
        shaped: true,
    };
    let (clients, caches) = (&plan.bench.clients, &plan.bench.caches);
    let record = match plan.servers {
        Servers::TorSizes => tor_sizes::wave(&setup, plan.period, clients).await?,
        _ => {
            Generator::new(setup)
                .wave(plan.period, clients, caches)
                .await?
        }
    };
    Ok(std::fs::write(
        record_path(folder, index),
        serde_json::to_vec(&record)?,
    )?)
}

fn record_path(folder: &Path, index: usize) -> PathBuf {
    folder.join(format!("shard{index}.json"))
}

fn own_command(subcommand: &str, path: &Path) -> anyhow::Result<std::process::Command> {
    let program = std::env::current_exe().context("can't find this program")?;
    let mut command = link::yielding(program);
    command.args(["herd", subcommand]).arg(path);
    Ok(command)
}
