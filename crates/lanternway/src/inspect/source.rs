//! Where documents and evidence come from: servers, an archive's folder, or one that an earlier run saved.
//!
//! No source is trusted. One that gives something bad is named, and the next is asked.

mod archived;
mod demerits;
mod voids;

use std::{
    cell::{Cell, RefCell},
    cmp::Reverse,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use clap::Args;
use futures_util::future::join_all;
use lanternway_archive::Store;
use lanternway_fetch::{Link, Rank, Search, open_patiently};
use lanternway_files::config;
use lanternway_format::{
    Committee, Document, DocumentId, LeanDocument, MAX_DOCUMENT_BYTES, Network, Period, Trust,
    UnverifiedDocument, UnverifiedLean,
};
use lanternway_monitor::{MAX_EVIDENCE_BYTES, NoPass, newest_period};
use lanternway_net::http::{self, HttpError, within};
use lanternway_net::wire::{BEFORE_PREFIX, EVIDENCE_PREFIX, NOW_QUERY};
use lanternway_net::{Endpoint, Tcp, wire};
use serde::de::DeserializeOwned;

use super::{Split, table::printable};
use archived::Pointers;
use demerits::Demerits;
pub use voids::{check_beside, check_clock, check_past_voidings, check_voidings};

const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a server has to itself before the next is asked too.
const HEAD_START: Duration = Duration::from_secs(3);
/// An audit has no deadline, and its link may be slow. So a reply that should end within this time keeps the link.
const AUDIT_PATIENCE: Duration = Duration::from_secs(120);
const MAX_REPORT_BYTES: usize = 2 << 20;

const ANNEX: &str = "annex";
pub const DOCUMENT: &str = "txt";
/// For a twin whose period has another list in the folder.
pub const TWIN: &str = "twin";
const EVIDENCE: &str = "evidence";
/// `AUDIT.period` has the period that a saved audit started from.
const START: &str = "period";
const MAX_START_BYTES: u64 = 64;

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
    pub servers: Servers,
    /// Keep what was checked in this folder, as PERIOD.txt, PERIOD.annex and PERIOD.evidence
    #[arg(long, value_name = "DIR")]
    save: Option<PathBuf>,
    /// Read such a folder, or an archive's, and ask no server
    #[arg(long, value_name = "DIR", conflicts_with = "from")]
    saved: Option<PathBuf>,
}

pub struct Source<'a> {
    pub network: Arc<Network>,
    pub save: Option<&'a Path>,
    pub saved: Option<&'a Path>,
    /// What `saved` is, if it is an archive's folder.
    pub archive: Option<Store>,
    /// Those that answered, with the newest period that each claims, the furthest first.
    servers: Vec<(Endpoint, Period)>,
    /// The one that the user has named, which may be an archive.
    named: Option<&'a Endpoint>,
    /// How long a reply that is on course may keep the link to itself.
    patience: Duration,
    demerits: RefCell<Demerits>,
    faults: RefCell<Vec<String>>,
    pointers: RefCell<Pointers>,
}

impl Servers {
    pub fn network(&self) -> anyhow::Result<Arc<Network>> {
        Ok(Arc::new(lanternway_files::read_network(&self.network)?))
    }

    /// Whether so many members' word stands for the committee's. A quorum's must do, or one that is down could
    /// withhold every pass. With `--from` the user asks for that server's word alone.
    pub fn are_enough(&self, heard: usize, committee: &Committee) -> bool {
        heard >= self.from.as_ref().map_or(committee.quorum(), |_| 1)
    }

    /// Where to ask the members of a committee.
    pub fn of(&self, committee: &Committee) -> Vec<Endpoint> {
        match &self.from {
            Some(server) => vec![server.clone()],
            None => (committee.holders())
                .filter_map(|member| member.url.parse().ok())
                .collect(),
        }
    }

    /// The newest document that any member of this committee gives.
    pub async fn newest(&self, trust: &Trust, committee: &Committee) -> anyhow::Result<Document> {
        newest_at(trust, self.of(committee)).await
    }

    /// What the fallbacks' newest document says of the committee.
    pub async fn trust_of_fallbacks(&self, network: Arc<Network>) -> anyhow::Result<Trust> {
        let mut source = Source::new(network, None, None);
        source.meet(&self.fallbacks(&source.network, None)).await;
        Ok(source.trust_at(&source.newest().await?))
    }

    /// Those of the network file, and those that this list adds.
    fn fallbacks(&self, network: &Network, list: Option<&Document>) -> Vec<Endpoint> {
        let all = network.fallbacks_with(list.map(|it| &**it.body()));
        let asked = all.iter().filter(|_| self.from.is_none());
        asked.filter_map(|(url, _)| url.parse().ok()).collect()
    }
}

/// The newest document that any member of the present committee gives.
pub async fn newest_of_committee(trust: &Trust) -> anyhow::Result<Document> {
    let members = trust.committee().holders();
    newest_at(
        trust,
        Vec::from_iter(members.filter_map(|member| member.url.parse().ok())),
    )
    .await
}

async fn newest_at(trust: &Trust, servers: Vec<Endpoint>) -> anyhow::Result<Document> {
    let mut source = Source::new(trust.network().clone(), None, None);
    // The caller has little time, and the furthest may be liars that send slowly.
    source.patience = Duration::ZERO;
    source.meet(&servers).await;
    source.newest().await
}

/// The body at one server's path, or `None` if it doesn't have it.
pub async fn get(
    server: &Endpoint,
    path: &str,
    limit_bytes: usize,
) -> anyhow::Result<Option<Bytes>> {
    Ok(lanternway_fetch::get(server, path, limit_bytes).await?)
}

/// One of an authority's JSON replies.
pub async fn report<T: DeserializeOwned>(server: &Endpoint, path: &str) -> anyhow::Result<T> {
    let bytes = small(server, path).await?;
    serde_json::from_slice(&bytes).context("its reply can't be read, as if it ran another release")
}

/// A reply that an authority gives at once.
pub async fn small(server: &Endpoint, path: &str) -> anyhow::Result<Bytes> {
    let reply = get(server, path, MAX_REPORT_BYTES);
    match within(&Tcp, server, REPORT_TIMEOUT, reply).await {
        Err(HttpError::Timeout(limit)) => Err(anyhow!("no answer in {limit:?}")),
        reply => reply??.with_context(|| format!("it has no {path}")),
    }
}

impl Options {
    /// The source, and its newest document.
    pub async fn open(&self) -> anyhow::Result<(Source<'_>, Document)> {
        let (source, newest) = self.open_at(None).await?;
        source.check_network_file(&newest).await?;
        Ok((source, newest))
    }

    /// The same for evidence that no voiding undoes, for which any network file will do.
    pub async fn open_despite_voidings(&self) -> anyhow::Result<(Source<'_>, Document)> {
        self.open_at(None).await
    }

    /// The same, but a saved folder gives the document that this `audit` started from. Others may have been saved since.
    pub async fn open_for(&self, audit: &str) -> anyhow::Result<(Source<'_>, Document)> {
        let start = saved_start(self.saved.as_deref(), audit)?;
        let (source, newest) = self.open_at(start).await?;
        if let Some(folder) = &self.saved {
            source.pointers.replace(Pointers::read(folder, audit)?);
        }
        source.check_network_file(&newest).await?;
        Ok((source, newest))
    }

    async fn open_at(&self, start: Option<Period>) -> anyhow::Result<(Source<'_>, Document)> {
        let network = self.servers.network()?;
        let mut source = Source::new(network, self.save.as_deref(), self.saved.as_deref());
        if let Some(folder) = &self.saved {
            let period = if Store::is_at(folder) {
                let archive = Store::read(folder, source.network.clone())?;
                let newest = source.archive.insert(archive).catalog().newest();
                newest.context("the archive has no list yet")?.period
            } else {
                start.map_or_else(|| newest_in(folder, DOCUMENT), Ok)?
            };
            let newest = source.document(period).await?;
            return Ok((source, newest));
        }
        source.named = self.servers.from.as_ref();
        let mut servers = self.servers.of(source.network.founders());
        servers.extend(self.servers.fallbacks(&source.network, None));
        source.meet(&servers).await;
        let newest = source.newest().await?;
        let mut further = self.servers.of(source.trust_at(&newest).committee());
        further.extend(self.servers.fallbacks(&source.network, Some(&newest)));
        further.retain(|server| !servers.contains(server));
        source.meet(&further).await;
        Ok((source, newest))
    }
}

/// Release 0.5 saved none.
fn saved_start(folder: Option<&Path>, audit: &str) -> anyhow::Result<Option<Period>> {
    let file = folder.map(|folder| folder.join(audit).with_extension(START));
    let read = |file: PathBuf| {
        let period = config::read_text(&file, MAX_START_BYTES)?.trim().parse();
        (period.map(Period)).with_context(|| format!("{} must have a period", file.display()))
    };
    file.filter(|file| file.exists()).map(read).transpose()
}

fn write_start(folder: &Path, audit: &str, period: Period) -> Result<(), config::FileError> {
    let file = folder.join(audit).with_extension(START);
    config::write_atomically(&file, format!("{period}\n").as_bytes())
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
            archive: None,
            servers: Vec::new(),
            named: None,
            patience: AUDIT_PATIENCE,
            demerits: RefCell::default(),
            faults: RefCell::default(),
            pointers: RefCell::default(),
        }
    }

    pub fn saved_start(&self, audit: &str) -> anyhow::Result<Option<Period>> {
        saved_start(self.saved, audit)
    }

    /// The period whose merge was last saved. A saved folder also has whichever document was newest then.
    pub fn saved_merge(&self) -> anyhow::Result<Option<Period>> {
        Ok(saved_start(self.saved, "merge")?.or_else(|| newest_in(self.saved?, EVIDENCE).ok()))
    }

    /// Saves the period that an `audit` started from. That replaces the folder's earlier audit of this kind, so
    /// call it only once all that the verdict rests on is saved.
    pub fn save_start(&self, audit: &str, period: Period) -> Result<(), config::FileError> {
        self.save.map_or(Ok(()), |folder| {
            self.pointers.borrow().write(folder, audit)?;
            write_start(folder, audit, period)
        })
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
        if let Some(archive) = &self.archive {
            return archive.list_of(period).map(|it| self.keep(it)).transpose();
        }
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
        let archived = self.archive.as_ref().and_then(|it| it.list(named));
        let parent = match self.saved {
            Some(_) if let Some(parent) = archived => Some(self.keep(parent)?),
            Some(_) => self.document_if_held(named.period).await?,
            None => {
                self.first_good(named.period, DOCUMENT, &path, rebuild)
                    .await?
            }
        };
        if let Some(parent) = parent.as_ref().filter(|parent| parent.id() != named) {
            bail!(NoPass::Failed(format!(
                "the chain forks: period {} names {} as its parent, and a quorum signed {} for period {}",
                child.period(),
                named.digest,
                parent.digest(),
                named.period
            )));
        }
        Ok(parent)
    }

    /// Another signed list of the period of this one, which is saved as this `kind` of file.
    pub async fn twin(&self, of: DocumentId, kind: &str) -> anyhow::Result<LeanDocument> {
        let (period, alike) = (of.period, Cell::new(0));
        let check = |text: &[u8]| {
            let list = Split::verify(&self.network, UnverifiedLean::parse(text)?)?;
            ensure!(
                list.period() == period,
                "it is for period {}",
                list.period()
            );
            if list.id() == of {
                alike.update(|count| count + 1);
                return Ok(None);
            }
            self.save(period, kind, text)?;
            Ok(Some(list))
        };
        let path = wire::document_path(period.0);
        let twin = if let Some((archive, folder)) = self.archive.as_ref().zip(self.saved) {
            // The files of void lists stay, and still prove a split.
            let read_all =
                || anyhow::Ok(Store::read(folder, Split::unvoided(&self.network)?.into())?);
            let all = self.network.is_void(period).then(read_all).transpose()?;
            let archive = all.as_ref().unwrap_or(archive);
            let lists = archive.catalog().of_period(period).into_iter();
            let mut texts = lists.filter_map(|id| Some(archive.list(id)?.to_text()));
            texts
                .find_map(|text| check(&text).transpose())
                .transpose()?
        } else if self.saved.is_some() {
            self.first_good(period, kind, &path, check).await?.flatten()
        } else {
            let ask = async |path: &str| {
                self.ask_in_turn(path, MAX_DOCUMENT_BYTES, |text, _| check(text))
                    .await
            };
            match ask(&path).await? {
                None if let Some(digest) = self.claimed_twin(of).await? => {
                    ask(&format!("{path}/{digest}")).await?
                }
                found => found,
            }
        };
        twin.with_context(|| match alike.get() {
            0 => format!("no list of period {period} is to be had; an archive may have it"),
            count => format!("no twin was found: each source with a list of period {period} has this one ({count} in all)"),
        })
    }

    /// The first evidence for this document that `check` accepts, if the sources have any.
    pub async fn evidence<T>(
        &self,
        id: DocumentId,
        check: impl Fn(&[u8]) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        let check = |bytes: &[u8]| {
            let checked = check(bytes)?;
            self.save(id.period, EVIDENCE, bytes)?;
            Ok(checked)
        };
        if let Some(archive) = &self.archive {
            return archive.votes(id).as_deref().map(check).transpose();
        }
        let path = format!("{EVIDENCE_PREFIX}{}", id.period);
        self.first_good(id.period, EVIDENCE, &path, check).await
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
            self.verify(document, period).map(Some)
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
        self.keep(Trust::new(self.network.clone()).verify(document)?)
    }

    fn keep(&self, document: Document) -> anyhow::Result<Document> {
        if self.save.is_none() {
            return Ok(document);
        }
        let period = document.period();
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
        self.ask_in_turn(path, limit_bytes, |bytes, _| check(bytes).map(Some))
            .await
    }

    /// The first reply that `check` makes something of, given the newest period that its server claimed.
    ///
    /// `None` if most say that they don't have it, so that a few can neither fail an audit nor cut it short.
    async fn ask_in_turn<T>(
        &self,
        path: &str,
        limit_bytes: usize,
        check: impl Fn(&[u8], Period) -> anyhow::Result<Option<T>>,
    ) -> anyhow::Result<Option<T>> {
        let (link, check) = (&Link::new(HEAD_START).sparing(self.patience), &check);
        let asked = RefCell::new(Vec::new());
        let fetch = async |server: &Endpoint| {
            asked.borrow_mut().push((server.clone(), Instant::now()));
            let open = || open_patiently(server, http::get(path));
            let Some(mut transfer) = link.begin(Rank::Chosen, open).await? else {
                return Ok(None);
            };
            let claim = self.servers.iter().find(|(it, _)| it == server);
            let start = Instant::now();
            let bytes = transfer.read(limit_bytes, |_| {}).await?;
            (self.demerits.borrow_mut()).note_body(server, start.elapsed());
            check(&bytes, claim.expect("only those are asked").1)
        };
        let mut search = Search::new(|server| async move {
            match fetch(&server).await {
                // A fault of this machine's ends the search.
                Err(error) if error.is::<config::FileError>() => Ok(Some(Err(error))),
                answer => answer.map(|found| found.map(Ok)),
            }
        });
        let mut order = Vec::from_iter(self.answered().cloned());
        self.demerits.borrow().sort(&mut order);
        let found = search.exhaust(order, HEAD_START).await;
        let (winner, now) = (found.as_ref().map(|(server, _)| server), Instant::now());
        (self.demerits.borrow_mut()).note_end(&asked.borrow(), &search.open, winner, now);
        let found = found.map(|(_, found)| found).transpose()?;
        let mut faults = Vec::new();
        for (server, error) in search.failures {
            faults.push(printable(format_args!("{server}{path}: {error:#}")));
            self.demerits.borrow_mut().note_failure(server);
        }
        for server in search.open.iter().filter(|_| found.is_none()) {
            faults.push(format!("{server}{path}: its reply didn't end"));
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
        lanternway_files::create_dir(folder)
            .map_err(|error| config::FileError::new(folder, error))?;
        config::write_atomically(&file_in(folder, period, kind), bytes)
    }
}

fn file_in(folder: &Path, period: Period, kind: &str) -> PathBuf {
    folder.join(format!("{period}.{kind}"))
}
