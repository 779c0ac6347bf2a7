//! The example's command.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Parser;
use lanternway_client::{Client, Network};
use lanternway_router::{BrokenHop, Measurement, Relay, Unseen};
use tokio::io::{self, AsyncWriteExt};
use tokio::net::TcpListener;

/// An example of a router that carries key proofs. It keeps to loopback, and hides nobody
#[derive(Parser)]
enum Command {
    /// Carry circuits, beside a running `lanternway relay`
    #[command(
        after_help = "Example:\n  lanternway-router relay --listen 127.0.0.1:9001 --onion-key a/onion.key --proofs a/proofs"
    )]
    Relay {
        /// The address that the agent announces
        #[arg(long, value_name = "ADDR")]
        listen: SocketAddr,
        /// The network file. With it the relay follows the list, and runs errands to the directory servers
        #[arg(long, value_name = "FILE")]
        network: Option<PathBuf>,
        #[command(flatten)]
        relay: Relay,
    },
    /// Join standard input and output to a destination, through three relays
    #[command(
        after_help = "Example:\n  lanternway-router connect --network demo/network.toml --state state 127.0.0.1:8080"
    )]
    Connect {
        /// The network file
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
        /// The folder that keeps the map and the guards
        #[arg(long, value_name = "DIR")]
        state: PathBuf,
        /// Fetch the list only through relays. The state folder must have had a list before, however long ago
        #[arg(long)]
        unseen: bool,
        /// An address and a port
        destination: SocketAddr,
    },
    /// Download through one relay, as the hook of `lanternway scan`
    #[command(
        after_help = "Example:\n  lanternway scan --network demo/network.toml --out bandwidth.txt -- lanternway-router measure"
    )]
    Measure(Measurement),
}

fn main() -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(async {
        match Command::parse() {
            Command::Relay {
                listen,
                network,
                relay,
            } => serve(listen, network, relay).await,
            Command::Connect {
                network,
                state,
                unseen,
                destination,
            } => connect(&network, &state, unseen, destination).await,
            Command::Measure(it) => it.run().await.map(|bytes| println!("bytes={bytes}")),
        }
    });
    // A read of standard input can't be cancelled.
    runtime.shutdown_background();
    outcome
}

async fn serve(listen: SocketAddr, network: Option<PathBuf>, relay: Relay) -> anyhow::Result<()> {
    // It would let the outside reach every service on this machine's loopback.
    anyhow::ensure!(
        listen.ip().is_loopback(),
        "--listen {listen} is not a loopback address"
    );
    lanternway_files::config::read_key(&relay.onion_key)?;
    let mut lists = None;
    if let Some(network) = network {
        let client = lists.insert(
            Client::builder(Network::load(&network)?)
                .in_memory()
                .build()?,
        );
        tokio::spawn(client.clone().follow());
    }
    match lanternway_router::serve(TcpListener::bind(listen).await?, relay, lists).await? {}
}

async fn connect(
    network: &Path,
    state: &Path,
    unseen: bool,
    destination: SocketAddr,
) -> anyhow::Result<()> {
    let mut builder = Client::builder(Network::load(network)?).state_dir(state);
    if unseen {
        builder = builder.router(Unseen);
    }
    let client = builder.build()?;
    let carried = carry(&client, destination).await;
    if client.unsaved().is_some()
        && let Err(cause) = client.flush().await
    {
        eprintln!("the guards or the list could not be stored: {cause}");
    }
    carried
}

async fn carry(client: &Client, destination: SocketAddr) -> anyhow::Result<()> {
    client.refresh().await?;
    let report = |it: &BrokenHop| eprintln!("no circuit through {}: {:#}", it.address, it.cause);
    let (hops, tunnel) = lanternway_router::connect(client, destination, report).await?;
    let keys = if hops[0].needs_proof() {
        "proved"
    } else {
        "listed"
    };
    let [guard, middle, exit] = hops.each_ref().map(|hop| hop.addresses()[0]);
    eprintln!(
        "period {}, {keys} keys: {guard}, {middle}, {exit}",
        hops[0].period()
    );

    let (mut from_circuit, mut to_circuit) = io::split(tunnel);
    tokio::spawn(async move {
        io::copy(&mut io::stdin(), &mut to_circuit).await?;
        to_circuit.shutdown().await
    });
    let mut out = io::stdout();
    let copied = io::copy(&mut from_circuit, &mut out).await;
    out.flush().await?;
    copied.context("the circuit broke before the end of the reply")?;
    Ok(())
}

#[test]
fn the_options_are_well_formed() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
