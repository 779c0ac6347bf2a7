//! The commands that only Linux has: the servers, and their operators' tools.

use clap::Subcommand;
use tokio::runtime::Builder;

use crate::{archive, inspect, mirror, node, operator, relay, scan, spool, up};
use crate::{output::Output, runtime::block_on};

#[derive(Subcommand)]
pub enum Command {
    /// Run a whole test network on loopback
    #[command(after_help = up::EXAMPLE)]
    Up(up::Options),
    #[command(flatten)]
    Node(node::Command),
    /// Keep every list and vote, serve them, and answer queries about relays
    #[command(after_help = archive::EXAMPLE)]
    Archive(archive::Options),
    /// Keep a folder of static files from which any web server can serve clients
    #[command(after_help = mirror::EXAMPLE)]
    Mirror(mirror::Options),
    /// Get a relay listed: make its keys, answer probes, upload, and check the receipt
    #[command(after_help = relay::EXAMPLE)]
    Relay(relay::Options),
    /// Measure the relays through the network's router, and keep an authority's bandwidth file
    #[command(after_help = scan::EXAMPLE)]
    Scan(scan::Options),
    #[command(flatten)]
    Operator(operator::Command),
    #[command(flatten)]
    Inspect(inspect::Command),
}

impl Command {
    /// Whether it must go on though nobody reads what it prints. A command that ends by itself is
    /// run for its result, and waits for the reader.
    pub fn serves_others(&self) -> bool {
        match self {
            Self::Node(_) | Self::Up(_) | Self::Archive(_) | Self::Scan(_) => true,
            Self::Mirror(options) => !options.once,
            Self::Relay(options) => options.runs_until_stopped(),
            _ => false,
        }
    }

    /// Each thread costs memory, and no command has work for more than a few.
    fn runtime(&self) -> Builder {
        let most_threads = match self {
            Self::Up(_) => up::USEFUL_CORES,
            Self::Node(node::Command::Authority { .. }) | Self::Archive(_) => 4,
            _ => return Builder::new_current_thread(),
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(cores.min(most_threads));
        builder
    }
}

pub fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Node(node::Command::Cache { .. }) => {
            lanternway_allocator::return_freed_memory_after_bulk_work();
        }
        Command::Node(node::Command::Authority { .. })
        | Command::Mirror(_)
        | Command::Relay(_)
        | Command::Archive(_) => lanternway_allocator::return_freed_memory_at_once(),
        _ => {}
    }
    if command.serves_others() {
        spool::start()?;
    }
    block_on(command.runtime(), async {
        match command {
            Command::Node(command) => node::run(command, output).await,
            Command::Up(options) => up::run(options, output).await,
            Command::Archive(options) => archive::run(options, output).await,
            Command::Mirror(options) => mirror::run(options, output).await,
            Command::Relay(options) => relay::run(options, output).await,
            Command::Scan(options) => scan::run(options, output).await,
            Command::Operator(command) => operator::run(command, output).await,
            Command::Inspect(command) => inspect::run(command, output).await,
        }
    })
}
