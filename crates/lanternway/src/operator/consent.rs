//! Shows an operator what their identity key is about to sign.

use std::io::{self, IsTerminal, Write as _};

use anyhow::{Context as _, ensure};
use clap::Args;

#[derive(Args)]
pub struct Consent {
    /// Sign without asking. Only a terminal is ever asked
    #[arg(long)]
    yes: bool,
}

impl Consent {
    /// Prints `terms` to standard error, and fails if a person at a terminal doesn't agree to them.
    pub fn ask(&self, terms: &str) -> anyhow::Result<()> {
        writeln!(
            io::stderr(),
            "Your identity key is to sign this:\n{terms}\n"
        )
        .context("nothing was signed, since the terms can't be shown")?;
        if self.yes || !io::stdin().is_terminal() || !io::stderr().is_terminal() {
            return Ok(());
        }
        write!(io::stderr(), "Type yes to sign it: ")?;
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(
            answer.trim().eq_ignore_ascii_case("yes"),
            "nothing was signed"
        );
        Ok(())
    }
}
