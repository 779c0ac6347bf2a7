//! `verify`.

use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use lanternway_format::{Timestamp, Trust};
use lanternway_net::system_time;

use super::read_document;
use super::view::Summary;
use crate::output::Output;

#[derive(Args)]
pub struct Options {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Judge its age at this time instead of now
    #[arg(long, value_name = "RFC3339")]
    at: Option<Timestamp>,
    /// The document
    file: PathBuf,
}

pub fn run(options: &Options, output: &Output) -> anyhow::Result<()> {
    let trust = Trust::new(lanternway_files::read_network(&options.network)?);
    let refusal = || format!("a client would not use {}", options.file.display());
    let document = trust
        .verify(read_document(&options.file)?)
        .with_context(refusal)?;
    (document.body().check_parts()).with_context(|| {
        format!(
            "{} is signed, but contradicts itself",
            options.file.display()
        )
    })?;
    anyhow::ensure!(
        document.map().is_none() || document.body().proves_keys(),
        "{}: it is only a map, and its relays don't prove their keys",
        refusal()
    );
    let now = options.at.unwrap_or_else(system_time);
    let schedule = trust.network().schedule();
    schedule
        .check_usable(document.period(), now)
        .with_context(refusal)?;
    let summary = Summary::new(&document, now >= document.body().valid_until);
    let until = schedule.usable_until(document.period());
    output.report(&summary, format_args!("{summary}; usable until {until}"))
}
