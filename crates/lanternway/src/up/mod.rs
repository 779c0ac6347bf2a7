//! `lanternway up`: a whole test network on loopback.

mod estimate;
mod folder;
mod watch;

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use clap::builder::RangedU64ValueParser;
use lanternway_client::Client;
use lanternway_format::Schedule;
use lanternway_net::system_time;
use lanternway_server::raise_open_files_limit;
use lanternway_testnet::swarm::{Progress, Swarm};
use lanternway_testnet::{Cluster, Node, Ports};
use serde_json::json;
use tokio_util::task::AbortOnDropHandle;

use self::folder::{Folder, Size};
use crate::output::Output;
use crate::{signals, values};

pub const EXAMPLE: &str = "Example:\n  lanternway up --dir demo --period 10s --relays 500";

/// More cores than this don't make the uploads faster.
pub const USEFUL_CORES: usize = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A folder that is resumed keeps the figures that it was founded with.
#[derive(Args)]
pub struct Options {
    /// The network's folder; the same one resumes it [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The length of a period [default: 60s]
    #[arg(long, value_name = "TIME", value_parser = values::period)]
    period: Option<Duration>,
    /// Simulated relays, which join, leave and change as Tor's do [default: 8000]
    #[arg(long, value_name = "N", value_parser = at_most(200_000))]
    relays: Option<usize>,
    /// Cache processes [default: 3]
    #[arg(long, value_name = "N", value_parser = at_most(1000))]
    caches: Option<usize>,
    /// Real clients, which fetch each list ahead [default: 5]
    #[arg(long, value_name = "N", value_parser = at_most(1000))]
    clients: Option<usize>,
    /// Have relays prove their keys, so that the clients hold only the map
    ///
    /// It is written into the authorities' configuration files, so it lasts when the folder is resumed.
    // `KEY_PROOFS` says what this gains, and why it is off.
    #[arg(long)]
    key_proofs: bool,
}

fn at_most(limit: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(0..=limit)
}

pub async fn run(options: Options, output: &Output) -> anyhow::Result<()> {
    // Stopping drops the cluster, which stops the nodes, and then the folder.
    signals::until_stopped(async { match run_network(&options, output).await? {} }).await
}

async fn run_network(options: &Options, output: &Output) -> anyhow::Result<Infallible> {
    let folder = Folder::lock(options.dir.as_deref())?;
    let size = folder.size(options)?;
    check_open_files(&size)?;
    let mut ports = Ports::default();
    let testnet = folder.open_or_found(&size, &mut ports)?;
    if options.key_proofs {
        testnet.require_key_proofs()?;
    }

    tracing::info!(
        "starting {} authorities and {} caches",
        testnet.authorities().len(),
        size.caches
    );
    let program = std::env::current_exe().context("cannot find this program's own file")?;
    let mut cluster = Cluster::new(testnet.clone(), &program, ports);
    // On a resume they are not claimed yet, and the relays could pick one.
    cluster.claim_ports(testnet.nodes())?;
    let swarm = Swarm::open(
        &testnet.dir().join("relays"),
        testnet.network().clone(),
        size.relays,
        testnet
            .authorities()
            .iter()
            .map(Node::bandwidth_file)
            .collect(),
    )?;
    cluster.start(testnet.nodes())?;
    cluster.write_nodes_file()?;
    announce(&cluster, output)?;

    let clients = (1..=size.clients).map(|number| {
        Client::builder(testnet.network().clone())
            .in_memory()
            .state_dir(testnet.dir().join(format!("clients/{number}")))
            .build()
    });
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    tokio::spawn(show_progress(
        swarm.progress(),
        *testnet.network().schedule(),
    ));
    // On a task of its own, so that its work never delays a line of the report.
    let relays = AbortOnDropHandle::new(tokio::spawn(swarm.run()));
    tokio::select! {
        failure = relays => Ok(failure??),
        failure = watch::report_periods(&testnet, &clients, output) => failure,
        never = report_deaths(&mut cluster) => Ok(never),
    }
}

fn check_open_files(size: &Size) -> anyhow::Result<()> {
    const FIXED: usize = 200;
    // Each upload in flight is a connection, and so is each authority's probe of that relay.
    let relays = (size.relays * 10).min(3000);
    let needed = (FIXED + relays + size.caches + 4 * size.clients) as u64;
    let limit = raise_open_files_limit();
    ensure!(
        limit >= needed,
        "the limit on open files is {limit}, and this network needs {needed}: \
         raise it (ulimit -Hn), or ask for fewer --relays"
    );
    Ok(())
}

fn announce(cluster: &Cluster, output: &Output) -> anyhow::Result<()> {
    let testnet = cluster.testnet();
    let (network, nodes) = (testnet.network_file(), cluster.nodes_file());
    let server = &testnet
        .caches()
        .first()
        .unwrap_or(&testnet.authorities()[0])
        .url;
    output.report(
        &json!({ "dir": testnet.dir(), "network": network, "nodes": nodes }),
        format_args!(
            "Network file  {}\nNodes         {}\nThe list      {server}/v1/document\nCtrl-C stops everything.",
            network.display(),
            nodes.display(),
        ),
    )
}

async fn show_progress(progress: Progress, schedule: Schedule) {
    // Relays start to leave with the second period, and one that left never gets its receipt.
    let last = schedule.valid_until(schedule.round_at(system_time()).next());
    loop {
        let is_done = || progress.acknowledged() >= progress.total();
        let done = async {
            while !is_done() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let is_done = tokio::time::timeout(PROGRESS_INTERVAL, done).await.is_ok();
        let now = system_time();
        let next = schedule.round_at(now).next();
        tracing::info!(
            "{} of {} relays have a receipt; the authorities vote on period {next} in {:.0} s",
            progress.acknowledged(),
            progress.total(),
            schedule.cut(next).since(now).as_secs_f64().ceil(),
        );
        if is_done || now > last {
            return;
        }
    }
}

async fn report_deaths(cluster: &mut Cluster) -> Infallible {
    let nodes_file = cluster.nodes_file();
    loop {
        for (node, status) in cluster.newly_ended() {
            tracing::warn!(
                "{} has ended ({status}). Its log is {}, and its `command` in {} starts it again",
                node.name,
                node.log_file().display(),
                nodes_file.display(),
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
