//! Where documents and evidence come from: servers, or a folder that an earlier run saved.
//!
//! No source is trusted. One that gives something bad is named, and the next is asked.

use std::{
    cell::RefCell,
    cmp::Reverse,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use clap::Args;
use futures_util::future::join_all;
use lanternway_authority::monitoring::{MAX_EVIDENCE_BYTES, newest_period};
use lanternway_files::config;
use lanternway_format::{
    Committee, Document, MAX_DOCUMENT_BYTES, Network, Period, Trust, UnverifiedDocument,
    UnverifiedLean,
};
use lanternway_net::wire::{BEFORE_PREFIX, EVIDENCE_PREFIX, NOW_QUERY};
use lanternway_net::{
    Endpoint, Tcp,
    http::{self, StatusCode},
    wire,
};
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::table::printable;

const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_REPORT_BYTES: usize = 2 << 20;
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
const BODY_TIMEOUT: Duration = Duration::from_secs(120);
const BUSY_PAUSE: Duration = Duration::from_millis(100);

const ANNEX: &str = "annex";
const DOCUMENT: &str = "txt";
const EVIDENCE: &str = "evidence";

#[derive(Args)]
pub struct Servers {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Ask this server, and no other
    #[arg(long, value_name = "URL")]
    pub from: Option<Endpoint>,
}

#[derive(Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    servers: Servers,
    /// Keep what was checked in this folder, as PERIOD.txt, PERIOD.annex and PERIOD.evidence
    #[arg(long, value_name = "DIR")]
    save: Option<PathBuf>,
    /// Read such a folder, and ask no server
    #[arg(long, value_name = "DIR", conflicts_with = "from")]
    saved: Option<PathBuf>,
}

pub struct Source<'a> {
    pub network: Arc<Network>,
    pub save: Option<&'a Path>,
    pub saved: Option<&'a Path>,
    /// Those that answered, with the newest period that each claims, the furthest first.
    servers: Vec<(Endpoint, Period)>,
    faults: RefCell<Vec<String>>,
}

impl Servers {
    pub fn network(&self) -> anyhow::Result<Arc<Network>> {
        Ok(Arc::new(lanternway_files::read_network(&self.network)?))
    }

    /// Where to ask the members of a committee.
    pub fn of(&self, committee: &Committee) -> Vec<Endpoint> {
        match &self.from {
            Some(server) => vec![server.clone()],
            None => (committee.members().iter())
                .filter_map(|member| member.url.parse().ok())
                .collect(),
        }
    }

    /// What the fallbacks' newest document says of the committee.
    pub async fn trust_of_fallbacks(&self, network: Arc<Network>) -> anyhow::Result<Trust> {
        let mut source = Source::new(network, None, None);
        source.meet(&self.fallbacks(&source.network)).await;
        Ok(source.trust_at(&source.newest().await?))
    }

    fn fallbacks(&self, network: &Network) -> Vec<Endpoint> {
        let urls = network.fallbacks().iter().filter(|_| self.from.is_none());
        urls.filter_map(|url| url.parse().ok()).collect()
    }
}

/// One of an authority's JSON replies.
pub async fn report<T: DeserializeOwned>(server: &Endpoint, path: &str) -> anyhow::Result<T> {
    let bytes = small(server, path).await?;
    serde_json::from_slice(&bytes).context("its reply can't be read, as if it ran another release")
}

/// A reply that an authority gives at once.
pub async fn small(server: &Endpoint, path: &str) -> anyhow::Result<Bytes> {
    timeout(REPORT_TIMEOUT, get(server, path, MAX_REPORT_BYTES))
        .await
        .map_err(|_| anyhow!("no answer in {REPORT_TIMEOUT:?}"))??
        .with_context(|| format!("it has no {path}"))
}

/// `None` if the server doesn't have it. A busy one is asked again.
pub async fn get(
    server: &Endpoint,
    path: &str,
    limit_bytes: usize,
) -> anyhow::Result<Option<Bytes>> {
    let head = async {
        loop {
            match http::send(&Tcp, server, http::get(path)).await {
                Ok(reply) if reply.status() == StatusCode::SERVICE_UNAVAILABLE => {
                    sleep(BUSY_PAUSE).await
                }
                reply => return reply,
            }
        }
    };
    let reply = timeout(HEAD_TIMEOUT, head)
        .await
        .context("it is busy or silent")??;
    match reply.status() {
        StatusCode::OK => Ok(Some(
            timeout(BODY_TIMEOUT, reply.into_body().collect(limit_bytes)).await??,
        )),
        StatusCode::NOT_FOUND | StatusCode::NO_CONTENT => Ok(None),
        status => bail!("it answered {status}"),
    }
}

impl Options {
    /// The source, and its newest document.
    pub async fn open(&self) -> anyhow::Result<(Source<'_>, Document)> {
        let network = self.servers.network()?;
        let mut source = Source::new(network, self.save.as_deref(), self.saved.as_deref());
        if let Some(folder) = &self.saved {
            let newest = source.document(newest_in(folder, DOCUMENT)?).await?;
            return Ok((source, newest));
        }
        let mut servers = self.servers.of(source.network.founders());
        servers.extend(self.servers.fallbacks(&source.network));
        source.meet(&servers).await;
        let newest = source.newest().await?;
        let mut successors = self.servers.of(source.trust_at(&newest).committee());
        successors.retain(|server| !servers.contains(server));
        source.meet(&successors).await;
        Ok((source, newest))
    }
}

fn newest_in(folder: &Path, kind: &str) -> anyhow::Result<Period> {
    let files = fs::read_dir(folder).with_context(|| folder.display().to_string())?;
    let periods = files.filter_map(|file| {
        let name = file.ok()?.file_name();
        name.to_str()?
            .strip_suffix(kind)?
            .strip_suffix('.')?
            .parse()
            .ok()
    });
    let newest = periods.max().map(Period);
    newest.with_context(|| format!("{} has no PERIOD.{kind} file", folder.display()))
}

impl<'a> Source<'a> {
    fn new(network: Arc<Network>, save: Option<&'a Path>, saved: Option<&'a Path>) -> Self {
        Self {
            network,
            save,
            saved,
            servers: Vec::new(),
            faults: RefCell::default(),
        }
    }

    /// The newest period whose merge was saved. A saved folder also has whichever document was newest then.
    pub fn saved_merge(&self) -> Option<Period> {
        newest_in(self.saved?, EVIDENCE).ok()
    }

    /// What a client knows once it holds this document.
    pub fn trust_at(&self, document: &Document) -> Trust {
        let mut trust = Trust::new(self.network.clone());
        trust.learn(document);
        trust
    }

    /// The sources that gave something bad, and were passed over.
    pub fn faults(&self) -> Vec<String> {
        self.faults.borrow().clone()
    }

    /// The servers that answered, the furthest first.
    pub fn answered(&self) -> impl Iterator<Item = &Endpoint> {
        self.servers.iter().map(|(server, _)| server)
    }

    pub fn has_answered(&self, server: &Endpoint) -> bool {
        self.servers.iter().any(|(answered, _)| answered == server)
    }

    pub async fn document(&self, period: Period) -> anyhow::Result<Document> {
        let held = self.document_if_held(period).await?;
        held.with_context(|| format!("no document of period {period} is to be had"))
    }

    pub async fn document_if_held(&self, period: Period) -> anyhow::Result<Option<Document>> {
        let path = wire::document_path(period.0);
        let check = |text: &[u8]| {
            let lean = UnverifiedLean::parse(text)?;
            ensure!(
                lean.period() == period,
                "it is for period {}",
                lean.period()
            );
            Ok(Trust::new(self.network.clone()).verify(lean)?)
        };
        let Some(lean) = self.first_good(period, DOCUMENT, &path, check).await? else {
            return Ok(None);
        };
        let join = |annex: &[u8]| self.verify(lean.with_annex(annex)?, period);
        if lean.annex_digest().is_none() {
            return join(&[]).map(Some);
        }
        let whole = self
            .first_good(period, ANNEX, &wire::annex_path(period.0), join)
            .await?;
        whole
            .with_context(|| format!("the annex of period {period} is not to be had"))
            .map(Some)
    }

    /// The document of the period that `child` names as its parent's, if there is one to be had.
    pub async fn parent(&self, child: &Document) -> anyhow::Result<Option<Document>> {
        let Some(named) = child.body().parent else {
            return Ok(None);
        };
        let path = format!("{BEFORE_PREFIX}{}", child.period());
        let rebuild = |delta: &[u8]| {
            self.verify(
                lanternway_codec::decode(Some(child.body()), delta)?,
                named.period,
            )
        };
        let parent = match self.saved {
            Some(_) => self.document_if_held(named.period).await?,
            None => {
                self.first_good(named.period, DOCUMENT, &path, rebuild)
                    .await?
            }
        };
        if let Some(parent) = parent.as_ref().filter(|parent| parent.id() != named) {
            bail!(
                "the chain forks: period {} names {} as its parent, and a quorum signed {} for period {}",
                child.period(),
                named.digest,
                parent.digest(),
                named.period
            );
        }
        Ok(parent)
    }

    /// The first evidence for the period that `check` accepts.
    pub async fn evidence<T>(
        &self,
        period: Period,
        check: impl Fn(&[u8]) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let path = format!("{EVIDENCE_PREFIX}{period}");
        let check = |bytes: &[u8]| {
            let checked = check(bytes)?;
            self.save(period, EVIDENCE, bytes)?;
            Ok(checked)
        };
        let found = self.first_good(period, EVIDENCE, &path, check).await?;
        found.with_context(|| {
            format!(
                "the votes of period {period} are not to be had; authorities keep only the latest"
            )
        })
    }

    async fn meet(&mut self, servers: &[Endpoint]) {
        let claims = join_all(servers.iter().map(newest_period)).await;
        let answered = servers.iter().zip(claims);
        self.servers
            .extend(answered.filter_map(|(server, claim)| Some((server.clone(), claim?))));
        self.servers.sort_by_key(|(_, claim)| Reverse(*claim));
    }

    /// From the furthest server that makes good its claim. A snapshot is a third of the text.
    async fn newest(&self) -> anyhow::Result<Document> {
        let path = format!("{}?{NOW_QUERY}", wire::next_path(0));
        let rebuild = |snapshot: &[u8], claim: Period| {
            let document = lanternway_codec::decode(None, snapshot)?;
            // It may have published another since its claim.
            let period = document.period().max(claim);
            self.verify(document, period)
        };
        let newest = self.ask_in_turn(&path, wire::MAX_UPDATE_BYTES, rebuild);
        newest.await?.context("no server answered with a document")
    }

    fn verify(&self, document: UnverifiedDocument, period: Period) -> anyhow::Result<Document> {
        ensure!(
            document.period() == period,
            "it is for period {}",
            document.period()
        );
        let document = Trust::new(self.network.clone()).verify(document)?;
        self.save(period, DOCUMENT, document.text())?;
        self.save(period, ANNEX, &document.annex_text())?;
        Ok(document)
    }

    /// `None` if the sources don't have it.
    async fn first_good<T>(
        &self,
        period: Period,
        kind: &str,
        path: &str,
        check: impl Fn(&[u8]) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        let limit_bytes = if kind == EVIDENCE {
            MAX_EVIDENCE_BYTES
        } else {
            MAX_DOCUMENT_BYTES
        };
        if let Some(folder) = self.saved {
            let file = file_in(folder, period, kind);
            let read = || {
                check(&config::read_bytes(&file, limit_bytes as u64)?)
                    .with_context(|| file.display().to_string())
            };
            return file.exists().then(read).transpose();
        }
        self.ask_in_turn(path, limit_bytes, |bytes, _| check(bytes))
            .await
    }

    /// The first reply that `check` accepts, given the newest period that its server claimed.
    ///
    /// `None` if most say that they don't have it, so that a few can neither fail an audit nor cut it short.
    async fn ask_in_turn<T>(
        &self,
        path: &str,
        limit_bytes: usize,
        check: impl Fn(&[u8], Period) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        let (mut faults, mut found) = (Vec::new(), None);
        for (server, claim) in &self.servers {
            let got = get(server, path, limit_bytes).await;
            match got.and_then(|bytes| bytes.map(|bytes| check(&bytes, *claim)).transpose()) {
                Ok(None) => {}
                Ok(good) => {
                    found = good;
                    break;
                }
                Err(error) if error.is::<config::FileError>() => return Err(error),
                Err(error) => faults.push(printable(format_args!("{server}{path}: {error:#}"))),
            }
        }
        let is_settled = faults.is_empty() || 2 * faults.len() < self.servers.len();
        ensure!(found.is_some() || is_settled, "{}", faults.join("; "));
        for fault in faults {
            tracing::warn!("passed over {fault}");
            self.faults.borrow_mut().push(fault);
        }
        Ok(found)
    }

    fn save(&self, period: Period, kind: &str, bytes: &[u8]) -> Result<(), config::FileError> {
        let Some(folder) = self.save else {
            return Ok(());
        };
        fs::create_dir_all(folder).map_err(|error| config::FileError::new(folder, error))?;
        config::write_atomically(&file_in(folder, period, kind), bytes)
    }
}

fn file_in(folder: &Path, period: Period, kind: &str) -> PathBuf {
    folder.join(format!("{period}.{kind}"))
}
