//! The commands that look into a running network: `status`, `explain`, `look-alikes` and `audit`.

mod accounts;
mod audit;
mod explain;
mod look_alikes;
mod merged;
mod proofs;
mod sealing;
mod source;
mod split;
mod status;
mod table;

use clap::Subcommand;

use crate::output::Output;
pub use source::newest_of_committee;
use split::Split;

#[derive(Subcommand)]
pub enum Command {
    /// Show how the authorities are doing, and who was late or missing in recent periods
    ///
    /// Succeeds if any authority answers, whatever it reports.
    #[command(after_help = "Example:\n  lanternway status --network network.toml")]
    Status(status::Options),
    /// Say why a relay is or isn't listed, and where its flags and weight came from
    #[command(after_help = "Example:\n  lanternway explain --network network.toml myrelay")]
    Explain(explain::Options),
    /// Name groups of new relays that look alike, and write their ids for other operators to adopt
    #[command(
        after_help = "Example:\n  lanternway look-alikes --network network.toml --out look-alikes.txt"
    )]
    LookAlikes(look_alikes::Options),
    /// Check the authorities' work, trusting nothing but the network file
    #[command(
        subcommand,
        after_help = "Example:\n  lanternway audit merge --network network.toml"
    )]
    Audit(audit::Command),
}

pub async fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Status(options) => status::run(&options, output).await,
        Command::Explain(options) => explain::run(&options, output).await,
        Command::LookAlikes(options) => look_alikes::run(&options, output).await,
        Command::Audit(command) => audit::run(command, output).await,
    }
}
