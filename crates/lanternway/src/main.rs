//! The `lanternway` command. It exits with 0 on success, 1 on a refusal and 2 on wrong usage.
//!
//! The client's commands are built for Windows and macOS too, and all others only for [Linux](linux).

#[cfg(target_os = "linux")]
mod answer;
#[cfg(target_os = "linux")]
mod archive;
mod client;
#[cfg(target_os = "linux")]
mod inspect;
#[cfg(target_os = "linux")]
mod linux;
mod logging;
mod manuals;
#[cfg(target_os = "linux")]
mod mirror;
#[cfg(target_os = "linux")]
mod new_files;
#[cfg(target_os = "linux")]
mod node;
#[cfg(target_os = "linux")]
mod operator;
mod output;
#[cfg(target_os = "linux")]
mod relay;
mod runtime;
#[cfg(target_os = "linux")]
mod scan;
mod signals;
mod spool;
#[cfg(target_os = "linux")]
mod up;
#[cfg(target_os = "linux")]
mod values;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tokio::runtime::Builder;

use crate::output::Output;
use runtime::block_on;

const EXAMPLE: &str = match cfg!(target_os = "linux") {
    true => "Example:\n  lanternway up",
    false => {
        "Example:\n  lanternway fetch --network network.toml --state state\n\nServers and their tools need Linux."
    }
};

/// The directory of the Lanternway anonymity network: one signed relay list each period
#[derive(Parser)]
#[command(name = "lanternway", version, after_help = EXAMPLE)]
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
    #[cfg(target_os = "linux")]
    #[command(flatten)]
    Linux(linux::Command),
    #[command(flatten)]
    Client(client::Command),
    #[command(flatten)]
    Manuals(manuals::Command),
}

fn main() -> ExitCode {
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) => return output::wrong_usage(&error),
    };
    cli.logging.install();
    let output = Output::new(cli.json);
    let code = match run(cli.command, &output) {
        Ok(()) => ExitCode::SUCCESS,
        #[cfg(target_os = "linux")]
        Err(error) => output.stop(&error),
        #[cfg(not(target_os = "linux"))]
        Err(error) => output.refusal(&error),
    };
    spool::finish();
    code
}

fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    #[cfg(unix)]
    signals::install(match &command {
        #[cfg(target_os = "linux")]
        Command::Linux(command) => command.serves_others(),
        command => matches!(command, Command::Client(client::Command::Follow(_))),
    })?;
    match command {
        #[cfg(target_os = "linux")]
        Command::Linux(command) => linux::run(command, output),
        Command::Client(command) => {
            #[cfg(target_os = "linux")]
            lanternway_allocator::return_freed_memory_at_once();
            block_on(Builder::new_current_thread(), client::run(command, output))
        }
        Command::Manuals(command) => manuals::run(command, Cli::command(), output),
    }
}
