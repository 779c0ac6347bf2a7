//! `fetch` and `follow`.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use lanternway_client::download::{Policy, Way};
use lanternway_client::{Client, Directory, Via};
use lanternway_files::config;
use lanternway_format::{Digest, Document, Timestamp, limits::MAX_ANNEX_BYTES};
use lanternway_net::{Endpoint, Socks5};
use serde::Serialize;

use super::view::Summary;
use super::{annex_beside, out};
use crate::output::Output;

/// Timers stand still while a machine sleeps, and ignore a clock that is set.
const MAX_SLEEP: Duration = Duration::from_secs(1);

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
    /// Write the document in use to this file, and remove it once it has expired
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
    upgrade: Option<String>,
    annex: bool,
}

pub async fn once(options: &Options, output: &Output) -> anyhow::Result<()> {
    let client = options.client()?;
    // Remove an expired `--out` file before the refresh, in case we are killed during it. Check again if the
    // refresh fails, since the list may have expired meanwhile.
    let mut expiry = options.expiry(&client);
    options.withdraw_if_expired(&client, &mut expiry)?;
    let refresh = client.refresh().await;
    if refresh.is_err() {
        options.withdraw_if_expired(&client, &mut expiry)?;
    }
    let refresh = refresh?;
    refresh.log();
    // Write the list first. Otherwise a server could keep an old list in the file by withholding the annex.
    let summary = options.deliver(&refresh.directory)?;
    let annex = options
        .deliver_annex(&client, &refresh.directory, &mut None)
        .await?;
    let report = &refresh.report;
    let fetched = Fetched {
        summary,
        annex,
        via: refresh.via,
        wire_bytes: report.wire_bytes,
        requests: report.requests,
        source: report.source.clone(),
        transport: report.way,
        faults: report.faults.iter().map(ToString::to_string).collect(),
        upgrade: refresh
            .directory
            .upgrade_advice()
            .map(|advice| advice.to_string()),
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
        failure = deliver_annexes(&client, options) => failure.map(|never| match never {}),
    }
}

async fn deliver_each(
    client: &Client,
    options: &Options,
    output: &Output,
) -> anyhow::Result<Infallible> {
    let mut period = None;
    let mut expiry = options.expiry(client);
    loop {
        if options.withdraw_if_expired(client, &mut expiry)? {
            // If the clock was ahead, the same list comes back into use when it is set right.
            period = None;
        }
        let left = expiry.map_or(MAX_SLEEP, |expiry| {
            expiry.since(client.now()).min(MAX_SLEEP)
        });
        let next = tokio::time::timeout(
            left + Duration::from_millis(1),
            client.directory_after(period),
        );
        let Ok(directory) = next.await else { continue };
        period = Some(directory.period());
        match options.deliver(&directory) {
            Ok(summary) => {
                expiry = Some(client.network().schedule().usable_until(directory.period()));
                output.report(&summary, &summary)?;
            }
            // It expired in this very instant.
            Err(_) if directory.document().is_err() => {}
            Err(error) => return Err(error),
        }
    }
}

/// Apart from the lists, so that a server that withholds an annex delays none of them.
async fn deliver_annexes(client: &Client, options: &Options) -> anyhow::Result<Infallible> {
    let (mut period, mut whole) = (None, None);
    loop {
        let directory = client.directory_after(period).await;
        period = Some(directory.period());
        options
            .deliver_annex(client, &directory, &mut whole)
            .await?;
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

    fn expiry(&self, client: &Client) -> Option<Timestamp> {
        out::expiry(self.out.as_ref()?, client.network())
    }

    fn withdraw_if_expired(
        &self,
        client: &Client,
        expiry: &mut Option<Timestamp>,
    ) -> anyhow::Result<bool> {
        let has_expired = expiry.take_if(|expiry| client.now() > *expiry).is_some();
        // Another program may have written a newer list since.
        if let Some(path) = &self.out
            && has_expired
            && self
                .expiry(client)
                .is_some_and(|expiry| client.now() > expiry)
        {
            out::withdraw(path)?;
        }
        Ok(has_expired)
    }

    /// Returns whether the annex is now beside the list. The list is usable without it.
    async fn deliver_annex(
        &self,
        client: &Client,
        directory: &Directory,
        held: &mut Option<Document>,
    ) -> anyhow::Result<bool> {
        let (Some(out), true, Ok(document)) = (&self.out, self.annex, directory.document()) else {
            return Ok(false);
        };
        let path = annex_beside(out);
        if path.is_file()
            && config::read_bytes(&path, MAX_ANNEX_BYTES as u64)
                .is_ok_and(|text| Some(Digest::of(&text)) == document.annex_digest())
        {
            return Ok(true);
        }
        match client.with_annex(directory, held.as_ref()).await {
            Ok(whole) => out::write(&path, &held.insert(whole).annex_text()).map(|()| true),
            Err(error) => {
                tracing::warn!("{error}");
                // Whatever is there belongs to another list.
                out::remove(&path).map(|()| false)
            }
        }
    }

    fn deliver(&self, directory: &Directory) -> anyhow::Result<Summary> {
        let document = directory.document()?;
        if let Some(path) = &self.out {
            out::write(path, document.text())?;
        }
        Ok(Summary::new(document, directory.is_stale()))
    }
}
