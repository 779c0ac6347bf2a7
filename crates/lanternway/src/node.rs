//! `lanternway authority` and `lanternway cache`.

pub mod check;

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
        /// Only check that it could start by that file, as this user. It changes nothing, and works while it runs
        #[arg(long)]
        check: bool,
    },
    /// Run a directory cache
    #[command(after_help = "Example:\n  lanternway cache --config /etc/lanternway/cache.toml")]
    Cache {
        /// Its configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Only check that it could start by that file, as this user. It changes nothing, and works while it runs
        #[arg(long)]
        check: bool,
    },
}

pub async fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    lanternway_server::raise_open_files_limit();
    match command {
        Command::Authority {
            config,
            check: true,
        } => return check::report(&config, check::authority(&config).await, output),
        Command::Cache {
            config,
            check: true,
        } => return check::report(&config, check::cache(&config).await, output),
        Command::Authority { config, .. } => {
            let (stop, stopped) = (CancellationToken::new(), signals::stopped()?);
            let guard = stop.clone().drop_guard();
            tokio::spawn(async move {
                stopped.await;
                drop(guard);
            });
            lanternway_authority::run(&config, lanternway_authority::honest, stop).await?;
        }
        Command::Cache { config, .. } => {
            let config = lanternway_cache::Config::load(&config)?;
            lanternway_cache::run_until(config, signals::stopped()?).await?;
        }
    }
    output.report(&json!({ "stopped": true }), "Stopped")
}
