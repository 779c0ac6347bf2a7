//! The client's commands: `fetch`, `follow`, `import`, `verify` and `show`.

mod annexes;
mod fetch;
mod import;
mod out;
mod show;
mod verify;
mod view;

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Subcommand;
use lanternway_files::config;
use lanternway_format::{MAX_DOCUMENT_BYTES, UnverifiedLean};

use crate::output::Output;
use crate::signals::until_stopped;
#[cfg(target_os = "linux")]
pub use out::plain_file;

#[derive(Subcommand)]
pub enum Command {
    /// Fetch and verify the current list, once
    ///
    /// Succeeds if a usable list is held afterwards, even a stale one.
    #[command(
        after_help = "Example:\n  lanternway fetch --network network.toml --state state --out list.txt"
    )]
    Fetch(fetch::Options),
    /// Keep the list current: fetch each one ahead, and switch at the top of its period
    #[command(
        after_help = "Example:\n  lanternway follow --network network.toml --state state --out list.txt"
    )]
    Follow(fetch::Options),
    /// Verify a list that was carried in by hand, and store it for `fetch` and `follow`
    #[command(
        after_help = "Example:\n  lanternway import --network network.toml --state state list.txt"
    )]
    Import(import::Options),
    /// Say whether a client would use a document, and if not, why
    #[command(
        after_help = "Example:\n  lanternway verify --network network.toml --at 2027-01-04T12:00:00Z list.txt"
    )]
    Verify(verify::Options),
    /// Show a document, or the difference between two
    #[command(
        after_help = "Example:\n  lanternway show list.txt\n  lanternway show --json old.txt new.txt"
    )]
    Show(show::Options),
}

pub async fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Fetch(options) => fetch::once(&options, output).await,
        Command::Follow(options) => until_stopped(fetch::follow(&options, output)).await,
        Command::Import(options) => import::run(&options, output).await,
        Command::Verify(options) => verify::run(&options, output),
        Command::Show(options) => show::run(&options, output),
    }
}

/// Where `fetch --annex` puts the annex of a document, and where `show` looks for it.
fn annex_beside(document: &Path) -> PathBuf {
    document.with_added_extension("annex")
}

pub fn read_document(path: &Path) -> anyhow::Result<UnverifiedLean> {
    let text = config::read_bytes(path, MAX_DOCUMENT_BYTES as u64)?;
    UnverifiedLean::parse_held(&text).with_context(|| path.display().to_string())
}
