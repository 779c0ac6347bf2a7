//! `fetch` and `follow`.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use lanternway_client::download::{Policy, Way};
use lanternway_client::{AnnexError, Client, Directory, Via};
use lanternway_files::config;
use lanternway_format::Document;
use lanternway_net::{Endpoint, Socks5};
use serde::Serialize;

use super::annex_beside;
use super::view::Summary;
use crate::output::Output;

#[derive(Args)]
pub struct Options {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The folder that keeps the newest documents; made if it is missing
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// Ask this cache or authority, and no other
    #[arg(long, value_name = "URL")]
    from: Option<Endpoint>,
    /// Write the document in use to this file
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Also fetch its annex, which has nicknames, and write that beside it as FILE.annex
    #[arg(long, requires = "out")]
    annex: bool,
    /// Connect through this SOCKS5 proxy, which also resolves host names: HOST:PORT, or
    /// socks5h://USER:PASSWORD@HOST:PORT
    #[arg(long, value_name = "PROXY")]
    socks5: Option<String>,
}

#[derive(Serialize)]
struct Fetched {
    #[serde(flatten)]
    summary: Summary,
    via: Via,
    wire_bytes: u64,
    requests: u32,
    source: Option<Endpoint>,
    transport: Option<Way>,
    faults: Vec<String>,
    clock: Option<String>,
}

pub async fn once(options: &Options, output: &Output) -> anyhow::Result<()> {
    let client = options.client()?;
    let refresh = client.refresh().await?;
    refresh.log();
    options
        .deliver_annex(&client, &refresh.directory, &mut None)
        .await?;
    let report = &refresh.report;
    let fetched = Fetched {
        summary: options.deliver(&refresh.directory)?,
        via: refresh.via,
        wire_bytes: report.wire_bytes,
        requests: report.requests,
        source: report.source.clone(),
        transport: report.way,
        faults: report.faults.iter().map(ToString::to_string).collect(),
        clock: refresh.clock.map(|clock| clock.to_string()),
    };
    let arrival = match &fetched.source {
        Some(source) => format!(
            "{} of {} bytes from {source}",
            fetched.via, fetched.wire_bytes
        ),
        None => fetched.via.to_string(),
    };
    output.report(&fetched, format_args!("{}; {arrival}", fetched.summary))
}

pub async fn follow(options: &Options, output: &Output) -> anyhow::Result<()> {
    let client = options.client()?;
    tokio::select! {
        never = client.clone().follow() => match never {},
        failure = deliver_each(&client, options, output) => failure.map(|never| match never {}),
    }
}

async fn deliver_each(
    client: &Client,
    options: &Options,
    output: &Output,
) -> anyhow::Result<Infallible> {
    let (mut period, mut whole) = (None, None);
    loop {
        let directory = client.directory_after(period).await;
        period = Some(directory.period());
        match options.deliver(&directory) {
            Ok(summary) => output.report(&summary, &summary)?,
            // It expired in this very instant.
            Err(_) if directory.document().is_err() => {}
            Err(error) => return Err(error),
        }
        match options.deliver_annex(client, &directory, &mut whole).await {
            Err(error) if error.is::<AnnexError>() => tracing::warn!("{error}"),
            written => written?,
        }
    }
}

impl Options {
    fn client(&self) -> anyhow::Result<Client> {
        let mut builder =
            Client::builder(lanternway_files::read_network(&self.network)?).state_dir(&self.state);
        if let Some(server) = &self.from {
            builder = builder.only(server.clone());
        }
        if let Some(proxy) = &self.socks5 {
            builder = builder
                .transport(proxy.parse::<Socks5>().context("--socks5")?)
                .policy(Policy::TUNNELLED);
        }
        Ok(builder.build()?)
    }

    async fn deliver_annex(
        &self,
        client: &Client,
        directory: &Directory,
        held: &mut Option<Document>,
    ) -> anyhow::Result<()> {
        let Some(path) = self.out.as_ref().filter(|_| self.annex) else {
            return Ok(());
        };
        let whole = client.with_annex(directory, held.as_ref()).await?;
        write_out(&annex_beside(path), &held.insert(whole).annex_text())
    }

    fn deliver(&self, directory: &Directory) -> anyhow::Result<Summary> {
        let document = directory.document()?;
        if let Some(path) = &self.out {
            write_out(path, document.text())?;
        }
        Ok(Summary::new(document, directory.is_stale()))
    }
}

/// Readers of a plain file never see half of it. A pipe, device or link must not be replaced.
fn write_out(path: &Path, text: &[u8]) -> anyhow::Result<()> {
    if fs::symlink_metadata(path).is_ok_and(|metadata| !metadata.is_file()) {
        return fs::write(path, text).with_context(|| path.display().to_string());
    }
    Ok(config::write_atomically(path, text)?)
}
