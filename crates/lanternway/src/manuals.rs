//! Shell completions and manual pages, made from the command line's own definition.

use std::path::PathBuf;

use anyhow::Context;
use clap::{CommandFactory, Subcommand};
use serde_json::json;

use crate::Cli;
use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    /// Print the completion script for a shell
    #[command(after_help = "Example:\n  source <(lanternway completions bash)")]
    Completions {
        /// The shell that will read the script
        shell: clap_complete::Shell,
    },
    /// Write a manual page for each command
    #[command(after_help = "Example:\n  lanternway manuals ~/.local/share/man/man1")]
    Manuals {
        /// The folder to write them to
        dir: PathBuf,
    },
}

pub fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "lanternway", &mut script);
            let script = String::from_utf8(script)?;
            output.report(&json!({ "script": script }), script.trim_end())
        }
        Command::Manuals { dir } => {
            std::fs::create_dir_all(&dir)
                .and_then(|()| clap_mangen::generate_to(Cli::command(), &dir))
                .with_context(|| format!("cannot write manual pages to {}", dir.display()))?;
            output.report(
                &json!({ "dir": dir }),
                format_args!("Wrote {}", dir.display()),
            )
        }
    }
}
