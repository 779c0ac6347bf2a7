//! The `lanternway` command. It exits with 0 on success, 1 on a refusal and 2 on wrong usage.

mod answer;
mod archive;
mod client;
mod inspect;
mod logging;
mod manuals;
mod mirror;
mod node;
mod operator;
mod output;
mod relay;
mod scan;
mod signals;
mod spool;
mod up;
mod values;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tokio::runtime::Builder;

use crate::output::Output;

/// The directory of the Lanternway anonymity network: one signed relay list each period
#[derive(Parser)]
#[command(name = "lanternway", version, after_help = "Example:\n  lanternway up")]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print the result as one JSON object
    #[arg(long, global = true, help_heading = "Output")]
    json: bool,
    #[command(flatten)]
    logging: logging::Options,
}

#[derive(Subcommand)]
enum Command {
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
    Client(client::Command),
    #[command(flatten)]
    Inspect(inspect::Command),
    #[command(flatten)]
    Manuals(manuals::Command),
}

impl Command {
    /// Whether it must go on though nobody reads what it prints. A command that ends by itself is
    /// run for its result, and waits for the reader.
    fn serves_others(&self) -> bool {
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

fn main() -> ExitCode {
    lanternway_testnet::end_with_parent();
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) => return output::wrong_usage(&error),
    };
    cli.logging.install();
    let output = Output::new(cli.json);
    let code = match run(cli.command, &output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => output.stop(&error),
    };
    spool::finish();
    code
}

fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    if matches!(
        command,
        Command::Node(node::Command::Authority { .. } | node::Command::Cache { .. })
            | Command::Client(_)
            | Command::Mirror(_)
            | Command::Relay(_)
            | Command::Archive(_)
    ) {
        lanternway_allocator::return_freed_memory_at_once();
    }
    let follows = matches!(command, Command::Client(client::Command::Follow(_)));
    signals::install(follows || command.serves_others())?;
    if command.serves_others() {
        spool::start()?;
    }
    let runtime = command.runtime().enable_all().build()?;
    let result = runtime.block_on(async {
        match command {
            Command::Node(command) => node::run(command, output).await,
            Command::Up(options) => up::run(options, output).await,
            Command::Archive(options) => archive::run(options, output).await,
            Command::Mirror(options) => mirror::run(options, output).await,
            Command::Relay(options) => relay::run(options, output).await,
            Command::Scan(options) => scan::run(options, output).await,
            Command::Operator(command) => operator::run(command, output).await,
            Command::Client(command) => client::run(command, output).await,
            Command::Inspect(command) => inspect::run(command, output).await,
            Command::Manuals(command) => manuals::run(command, output),
        }
    });
    // Dropping the runtime would wait for blocking work, such as a name lookup that hangs.
    runtime.shutdown_background();
    result
}
