//! `import`.

use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use lanternway_client::{Client, Imported};
use lanternway_files::config;
use lanternway_format::MAX_DOCUMENT_BYTES;
use serde_json::json;

use super::out::Out;
use crate::output::Output;

#[derive(Args)]
pub struct Options {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The client's state folder; made if it is missing
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// Write the document that is then in use to this file
    #[arg(long, value_name = "FILE", value_parser = super::out::parser())]
    out: Option<PathBuf>,
    /// Hold only the map, as `fetch --map` does
    // See that option for what it gains, and when to turn it on.
    #[arg(long)]
    map: bool,
    /// The list, as `fetch --out` writes it
    file: PathBuf,
}

pub async fn run(options: &Options, output: &Output) -> anyhow::Result<()> {
    let text = config::read_bytes(&options.file, MAX_DOCUMENT_BYTES as u64)?;
    let builder = Client::builder(lanternway_files::read_network(&options.network)?);
    let builder = if options.map {
        builder
    } else {
        builder.whole_lists()
    };
    let client = builder.state_dir(&options.state).build()?;
    let refusal = || format!("can't import {}", options.file.display());
    let Imported { period, is_new } = client.import(&text).await.with_context(refusal)?;
    let in_use = client.directory().map(|it| it.period());
    let out = options.out.as_ref().map(|path| Out {
        path,
        has_annex: false,
        client: &client,
    });
    match (&out, &in_use) {
        (Some(out), Ok(_)) => drop(out.deliver().await?),
        (Some(out), Err(_)) => out.withdraw_if_expired().await?,
        (None, _) => {}
    }
    if let Err(unusable) = &in_use {
        tracing::warn!("no list is in use, as {unusable}; the next download goes on from it");
    }
    let text = match is_new {
        true => format!("imported the list of period {period}"),
        false => format!("unchanged: the list of period {period}, or a later one, is held already"),
    };
    let object = json!({ "period": period, "imported": is_new, "in_use": in_use.ok() });
    super::fetch::report_beside(out.as_ref(), output, &object, text)
}
