//! `fetch` and `follow`.

use std::convert::Infallible;
use std::fmt::Display;
use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use lanternway_client::download::{Policy, Way};
use lanternway_client::{Client, Directory, Source, Via};
use lanternway_format::{Digest, LeanDocument, Period};
use lanternway_net::{Endpoint, Socks5};
use serde::Serialize;
use tokio::sync::watch;

use super::annexes::Annexes;
use super::out::{Held, Out};
use super::view::Summary;
use crate::output::Output;

/// Before another try at a file that another program holds.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Only Linux says when the machine has slept or its clock was set, and the file must not outlast its list.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How long `follow` keeps a stored list back until servers have told the time. A guard or two may be silent.
const FIRST_WAIT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Options {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The folder that keeps the newest documents; made if it is missing
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// Ask this cache, authority or mirror, and no other; repeat it for each. A mirror is
    /// `https://HOST/PREFIX/`, and SSL_CERT_FILE names other roots than the system's
    #[arg(long, value_name = "URL")]
    from: Vec<Source>,
    /// Write the document in use to this file, and remove it once it has expired
    #[arg(long, value_name = "FILE", value_parser = super::out::parser())]
    out: Option<PathBuf>,
    /// Also fetch its annex, which has nicknames, and write that beside it as FILE.annex
    // The annex gives nicknames, revisions and whole identity keys. It is off because no path needs
    // them, and at 8,219 relays they add 242 kB to a snapshot of 494 kB and 916 bytes to a delta of
    // 2,197. Turn it on to show relays to people. See journal/design/a-document-and-its-annex.md.
    #[arg(long, requires = "out")]
    annex: bool,
    /// Hold only the map if the network's relays prove their keys, as the libraries do
    // A new client then fetches about a seventh of the bytes. It is off because programs that read `--out`
    // expect relays' ids and keys. Turn it on for one that checks key proofs. See journal/design/the-map-client.md.
    #[arg(long, conflicts_with = "annex")]
    map: bool,
    /// Connect through this SOCKS5 proxy, which also resolves host names: HOST:PORT, or
    /// socks5h://USER:PASSWORD@HOST:PORT
    // A proxy hides the client's address from servers, a gain that wasn't measured. It is off
    // because it needs a proxy and rules out datagrams, whose saving `Transport::carries_datagrams`
    // gives. Turn it on where servers are blocked, or must not see the client. See
    // journal/design/datagrams-or-streams.md.
    #[arg(long, value_name = "PROXY", value_parser = ProxyParser)]
    socks5: Option<Socks5>,
}

/// Unlike the usual parser it doesn't quote a bad value, which may have a password.
#[derive(Clone)]
struct ProxyParser;

impl clap::builder::TypedValueParser for ProxyParser {
    type Value = Socks5;

    fn parse_ref(
        &self,
        command: &clap::Command,
        _: Option<&clap::Arg>,
        value: &std::ffi::OsStr,
    ) -> Result<Socks5, clap::Error> {
        value.to_string_lossy().parse().map_err(|cause| {
            let kind = clap::error::ErrorKind::ValueValidation;
            command.clone().error(kind, format!("--socks5: {cause}"))
        })
    }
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
    splits: Vec<Evidence>,
}

#[derive(Serialize)]
struct Followed<'a> {
    #[serde(flatten)]
    summary: &'a Summary,
    splits: Vec<Evidence>,
}

/// A list that the client held, while servers held another of the same period.
#[derive(Serialize)]
struct Evidence {
    period: Period,
    digest: Digest,
    confirmed: bool,
    file: Option<String>,
}

pub async fn once(options: &Options, output: &Output) -> anyhow::Result<()> {
    let client = options.client()?;
    // Remove an expired `--out` file before the refresh, in case we are killed during it. Check again if the
    // refresh fails, since the list may have expired meanwhile.
    let out = options.out(&client);
    let annexes = Annexes::of(out.as_ref());
    withdraw_if_expired(out.as_ref()).await?;
    let refresh = client.refresh().await;
    if refresh.is_err() {
        withdraw_if_expired(out.as_ref()).await?;
    }
    let refresh = refresh?;
    refresh.log();
    warn_if_no_map(options, &refresh.directory);
    // Write the list first. Otherwise a server could keep an old list in the file by withholding the annex.
    let delivered = deliver(&refresh.directory, out.as_ref()).await?;
    let annex = match annexes.zip(delivered.as_ref()) {
        Some((mut annexes, list)) => annexes.deliver(list).await,
        None => false,
    };
    // The wait for the annex may have outlasted the list.
    let is_usable = |list: &LeanDocument| client.now() <= client.expiry_of(list.period());
    let Some(document) = delivered.filter(is_usable) else {
        withdraw_if_expired(out.as_ref()).await?;
        anyhow::bail!("the list expired before it could be delivered");
    };
    let summary = summarize(&client, &document);
    let report = &refresh.report;
    let fetched = Fetched {
        summary,
        annex,
        splits: evidence(&client),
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
    let text = format!("{}; {arrival}", fetched.summary);
    report_beside(out.as_ref(), output, &fetched, text)?;
    if refresh.unsaved.is_some() {
        // A disk that is only slow would otherwise never keep a list. The warning has been given.
        let _ = client.flush().await;
    }
    Ok(())
}

fn warn_if_no_map(options: &Options, directory: &Directory) {
    if options.map && !directory.proves_keys() {
        tracing::warn!("this network's relays don't prove their keys, so the whole list is held");
    }
}

pub async fn follow(options: &Options, output: &Output) -> anyhow::Result<()> {
    // The list matters more than any line about it.
    crate::spool::start()?;
    let client = options.client()?;
    let (out, delivered) = (options.out(&client), watch::Sender::new(None));
    let annexes = Annexes::of(out.as_ref());
    let deliver_annexes = async {
        match annexes {
            Some(annexes) => annexes.deliver_each(delivered.subscribe()).await,
            None => std::future::pending().await,
        }
    };
    let deliver_lists = async {
        // Any failure comes again below.
        let _ = withdraw_if_expired(out.as_ref()).await;
        let _ = tokio::time::timeout(FIRST_WAIT, client.first_download()).await;
        let mut last_warning = None;
        loop {
            let Err(error) = deliver_each(&client, out.as_ref(), &delivered, output).await;
            // A path that has never taken a list is most likely a slip. Otherwise the disk may only be full, and
            // nobody else would replace the list or remove it.
            let period = delivered.borrow().as_ref().map(|it| it.period());
            let has_worked = |out: &Out<'_>| period.is_some() || out.listed().is_some();
            if !error.is::<Held>() && !out.as_ref().is_some_and(has_worked) {
                return Err::<Infallible, _>(error);
            }
            let warning = Some((period, format!("{error:#}")));
            if std::mem::replace(&mut last_warning, warning.clone()) != warning {
                tracing::warn!("{error:#}; trying again");
            }
            // The reader may be waiting for the other file's lock.
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    };
    let warn = async {
        warn_if_no_map(options, &client.directory_after(None).await);
        std::future::pending::<Infallible>().await
    };
    let watch_clock = async {
        while out.is_some() && !cfg!(target_os = "linux") {
            tokio::time::sleep(LOOK_INTERVAL).await;
            client.now();
        }
        std::future::pending::<Infallible>().await
    };
    tokio::select! {
        never = watch_clock => match never {},
        never = warn => match never {},
        never = client.clone().follow() => match never {},
        failure = deliver_lists => match failure? {},
        failure = deliver_annexes => match failure? {},
    }
}

async fn deliver_each(
    client: &Client,
    out: Option<&Out<'_>>,
    delivered: &watch::Sender<Option<LeanDocument>>,
    output: &Output,
) -> anyhow::Result<Infallible> {
    let mut period = None;
    let mut listed = out.and_then(Out::listed);
    loop {
        if listed.is_some_and(|it| client.now() > client.expiry_of(it)) {
            withdraw_if_expired(out).await?;
            // If the clock was ahead, the same list comes back into use when it is set right. And
            // another program may have written a newer one.
            (period, listed) = (None, out.and_then(Out::listed));
        }
        let expired = async {
            match listed {
                Some(period) => client.expired(period).await,
                None => std::future::pending().await,
            }
        };
        let directory = tokio::select! {
            biased;
            directory = client.directory_after(period) => directory,
            () = expired => continue,
        };
        let Some(document) = deliver(&directory, out).await? else {
            continue;
        };
        // The file may have had a later list than the client, or a pipe's reader may have come late.
        let own = client
            .directory()
            .map_or(directory.period(), |it| it.period());
        period = Some(document.period().min(own));
        listed = Some(document.period());
        let summary = summarize(client, &document);
        let followed = Followed {
            summary: &summary,
            splits: evidence(client),
        };
        report_beside(out, output, &followed, &summary)?;
        delivered.send_replace(Some(document));
    }
}

async fn withdraw_if_expired(out: Option<&Out<'_>>) -> anyhow::Result<()> {
    match out {
        Some(out) => out.withdraw_if_expired().await,
        None => Ok(()),
    }
}

/// Returns the list that was given out, unless none was usable by then.
async fn deliver(
    directory: &Directory,
    out: Option<&Out<'_>>,
) -> anyhow::Result<Option<LeanDocument>> {
    match out {
        Some(out) => out.deliver().await,
        None => Ok(directory.document().ok().cloned()),
    }
}

fn evidence(client: &Client) -> Vec<Evidence> {
    let splits = client.splits().into_iter();
    Vec::from_iter(splits.map(|split| Evidence {
        period: split.document.period(),
        digest: split.document.digest(),
        confirmed: split.is_confirmed,
        file: (client.split_file(&split)).map(|file| file.display().to_string()),
    }))
}

fn summarize(client: &Client, document: &LeanDocument) -> Summary {
    Summary::new(document, is_stale(client, document))
}

fn is_stale(client: &Client, document: &LeanDocument) -> bool {
    client.now() >= document.body().valid_until
}

pub(super) fn report_beside(
    out: Option<&Out<'_>>,
    output: &Output,
    object: &impl Serialize,
    text: impl Display,
) -> anyhow::Result<()> {
    if out.is_some_and(Out::is_standard_output) {
        tracing::info!("{text}");
        return Ok(());
    }
    output.report(object, text)
}

impl Options {
    fn client(&self) -> anyhow::Result<Client> {
        let mut builder =
            Client::builder(lanternway_files::read_network(&self.network)?).state_dir(&self.state);
        if !self.map {
            builder = builder.whole_lists();
        }
        if !self.from.is_empty() {
            builder = builder.only_from(self.from.clone());
        }
        if let Some(proxy) = &self.socks5 {
            builder = builder.transport(proxy.clone()).policy(Policy::TUNNELLED);
        }
        Ok(builder.build()?)
    }

    fn out<'a>(&'a self, client: &'a Client) -> Option<Out<'a>> {
        Some(Out {
            path: self.out.as_ref()?,
            has_annex: self.annex,
            client,
        })
    }
}
