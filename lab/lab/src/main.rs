//! Tests and measurements of the Lanternway directory on real processes.
//!
//! | Module | Job |
//! |---|---|
//! | [`scenario`] | Reads what is to happen |
//! | [`layout`] | Prepares keys, and says which host runs which role |
//! | [`stage`], [`plan`], [`relay_model`] | What every host works out alike: times, faults, relays |
//! | [`host`], [`supervisor`] | Start one host's processes, cause their faults, keep their records |
//! | [`crowd`] | One party's many relays or caches, and what they get |
//! | [`roles`] | What runs in those processes |
//! | [`simulation`] | Runs the clients and caches in virtual time instead |
//! | [`links`] | Times downloads over bad links, beside plain requests |
//! | [`report`] | Merges the records, and has them judged |

mod bodies;
mod commands;
mod crowd;
mod files;
mod handovers;
mod held_lists;
mod host;
mod hosts;
mod layout;
mod links;
mod relay_model;
// The product's own, so that both programs print and log alike.
#[path = "../../../crates/lanternway/src/logging.rs"]
mod logging;
mod mixes;
mod nginx;
#[path = "../../../crates/lanternway/src/output.rs"]
#[allow(dead_code, reason = "the lab has no command that shows progress")]
mod output;
mod parallel;
mod plan;
mod prebuilt;
mod record;
mod report;
mod roles;
mod scenario;
#[expect(dead_code, reason = "the lab uses only a part")]
#[path = "../../../crates/lanternway/src/signals/unix.rs"]
mod signals;
mod simulation;
#[expect(dead_code, reason = "the lab writes directly")]
#[path = "../../../crates/lanternway/src/spool.rs"]
mod spool;
mod stage;
mod supervisor;

use std::process::ExitCode;

use clap::Parser;

/// Tests and measurements of the Lanternway directory
#[derive(Parser)]
#[command(
    name = "lanternway-lab",
    version,
    after_help = "Example:\n  lanternway-lab run scenarios/quick.toml"
)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    /// Print one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    logging: logging::Options,
}

fn main() -> ExitCode {
    lanternway_server::raise_open_files_limit();
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) => return output::wrong_usage(&error),
    };
    arguments.logging.install();
    let output = output::Output::new(arguments.json);
    match arguments.command.run(&output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => output.refusal(&error),
    }
}
