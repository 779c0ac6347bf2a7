//! `lanternway authority` and `lanternway cache`.

use std::path::PathBuf;

use clap::Subcommand;
use serde_json::json;
use tokio_util::sync::CancellationToken;

use crate::output::Output;
use crate::signals;

#[derive(Subcommand)]
pub enum Command {
    /// Run a directory authority
    #[command(
        after_help = "Example:\n  lanternway authority --config /etc/lanternway/authority.toml"
    )]
    Authority {
        /// Its configuration file, which is read again when it changes
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run a directory cache
    #[command(after_help = "Example:\n  lanternway cache --config /etc/lanternway/cache.toml")]
    Cache {
        /// Its configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub async fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    lanternway_server::raise_open_files_limit();
    match command {
        Command::Authority { config } => {
            let (stop, stopped) = (CancellationToken::new(), signals::stopped()?);
            let guard = stop.clone().drop_guard();
            tokio::spawn(async move {
                stopped.await;
                drop(guard);
            });
            lanternway_authority::run(&config, lanternway_authority::honest, stop).await?;
        }
        Command::Cache { config } => {
            let config = lanternway_cache::Config::load(&config)?;
            lanternway_cache::run_until(config, signals::stopped()?).await?;
        }
    }
    output.report(&json!({ "stopped": true }), "Stopped")
}
