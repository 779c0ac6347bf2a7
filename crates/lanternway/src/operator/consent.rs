//! Shows an operator what their identity key is about to sign.

use std::io::{self, IsTerminal};

use anyhow::ensure;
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
        eprintln!("Your identity key is to sign this:\n{terms}\n");
        if self.yes || !io::stdin().is_terminal() || !io::stderr().is_terminal() {
            return Ok(());
        }
        eprint!("Type yes to sign it: ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(
            answer.trim().eq_ignore_ascii_case("yes"),
            "nothing was signed"
        );
        Ok(())
    }
}
