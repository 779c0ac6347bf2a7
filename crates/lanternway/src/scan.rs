//! `scan`: follows the list, measures its relays, and keeps a bandwidth file.

use std::cell::Cell;
use std::convert::Infallible;
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context as _;
use clap::{Args, value_parser};
use lanternway_client::{Client, Directory, Network};
use lanternway_net::{Backoff, Clock};
use lanternway_scanner::{Hook, Pace, Relay, Scanner};
use tokio::sync::watch;

use crate::client::plain_file;
use crate::output::Output;
use crate::signals::until_stopped;

pub const EXAMPLE: &str = "Example:\n  lanternway scan --network network.toml --out bandwidth.txt -- lanternway-router measure";

/// The pauses after the annex couldn't be had.
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LAST_RETRY: Duration = Duration::from_secs(300);

/// Far shorter than a measurement.
const EXPIRY_CHECKS: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Options {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The bandwidth file, which also keeps the results across restarts
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The mean time from one measurement of a relay to the next
    #[arg(long, value_name = "TIME", default_value = "8h", value_parser = seconds)]
    every: Duration,
    /// How long one measurement counts bytes
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = seconds)]
    length: Duration,
    /// How many relays to measure at once. This machine's line must carry them all. Eight measure 50,000 relays in under a day
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u8).range(1..))]
    parallel: u8,
    /// The router's command that downloads through one relay, and its arguments
    #[arg(last = true, required = true)]
    hook: Vec<OsString>,
}

/// Over a day, the results of a small network could be too old for an authority.
fn seconds(text: &str) -> anyhow::Result<Duration> {
    crate::values::whole_seconds(text, "it", 1)
}

pub async fn run(mut options: Options, output: &Output) -> anyhow::Result<()> {
    let client = Client::builder(Network::load(&options.network)?);
    let client = client.in_memory().whole_lists().build()?;
    let pace = Pace {
        length: options.length,
        every: options.every,
        parallel: options.parallel.into(),
    };
    let out = plain_file(&options.out)?
        .with_context(|| format!("{}: it isn't a plain file", options.out.display()))?;
    let mut scanner = Scanner::open(&out, pace, Clock::system())?;
    let hook = Hook {
        program: options.hook.remove(0),
        arguments: options.hook,
    };
    let (relays, lists) = watch::channel(Vec::new());
    let newest = Cell::new(None);
    let measure = async |relay: &Relay, length| hook.measure(relay, length).await;
    let report = |coverage| drop(output.report(&coverage, coverage));
    until_stopped(async {
        tokio::select! {
            never = client.clone().follow() => match never {},
            never = follow_relays(&client, &relays, &newest) => match never {},
            never = withdraw_expired(&relays, &newest) => match never {},
            never = scanner.run(lists, measure, report) => match never {},
        }
    })
    .await?;
    let coverage = scanner.save()?;
    output.report(&coverage, coverage)
}

/// The file names relays by their whole keys, which only the annex has.
async fn follow_relays(
    client: &Client,
    relays: &watch::Sender<Vec<Relay>>,
    newest: &Cell<Option<Directory>>,
) -> Infallible {
    let (mut period, mut whole) = (None, None);
    let mut retry = Backoff::new(FIRST_RETRY, LAST_RETRY);
    loop {
        let directory = client.directory_after(period).await;
        match client.with_annex(&directory, whole.as_ref()).await {
            Ok(list) => {
                relays.send_replace(Relay::all_in(whole.insert(list)));
                period = Some(directory.period());
                newest.set(Some(directory));
                retry.reset();
            }
            Err(error) => {
                tracing::warn!("{error}");
                tokio::time::sleep(retry.pause(1.0)).await;
            }
        }
    }
}

/// Relays may have other keys and addresses than an expired list says, and would fail through no fault of theirs.
async fn withdraw_expired(
    relays: &watch::Sender<Vec<Relay>>,
    newest: &Cell<Option<Directory>>,
) -> Infallible {
    loop {
        tokio::time::sleep(EXPIRY_CHECKS).await;
        let directory = newest.take();
        match directory.as_ref().and_then(|it| it.document().err()) {
            Some(cause) => {
                tracing::warn!("nothing is measured until a newer list comes: {cause}");
                relays.send_replace(Vec::new());
            }
            None => newest.set(directory),
        }
    }
}
