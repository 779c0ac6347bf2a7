//! Shell completions and manual pages, made from the command line's own definition.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Subcommand;
use clap_mangen::Man;
use clap_mangen::roff::{Roff, roman};
use serde_json::json;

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

pub fn run(command: Command, mut cli: clap::Command, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut cli, "lanternway", &mut script);
            let script = String::from_utf8(script)?;
            output.report(&json!({ "script": script }), script.trim_end())
        }
        Command::Manuals { dir } => {
            std::fs::create_dir_all(&dir)
                .and_then(|()| write_pages(built(cli), &dir))
                .with_context(|| format!("cannot write manual pages to {}", dir.display()))?;
            output.report(
                &json!({ "dir": dir }),
                format_args!("Wrote {}", dir.display()),
            )
        }
    }
}

/// The command line, with the names and global options of its sub-commands filled in.
fn built(cli: clap::Command) -> clap::Command {
    let mut command = cli.disable_help_subcommand(true);
    command.build();
    command
}

fn write_pages(command: clap::Command, dir: &Path) -> io::Result<()> {
    command
        .get_subcommands()
        .try_for_each(|below| write_pages(below.clone(), dir))?;
    // Left to the generator, the example's lines would be run together as prose.
    let help = command
        .get_after_help()
        .map(ToString::to_string)
        .unwrap_or_default();
    let mut example = Roff::new();
    example.control("SH", ["EXAMPLE"]).control("nf", []);
    for line in help.lines().skip(1) {
        example.text([roman(line)]);
    }
    let page = Man::new(command.after_help(None))
        .source(concat!("lanternway ", env!("CARGO_PKG_VERSION")));
    let mut file = File::create(dir.join(page.get_filename()))?;
    page.render(&mut file)?;
    example.control("fi", []).to_writer(&mut file)
}
