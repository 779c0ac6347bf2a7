//! The agent: a probe server, a client and an uploader, run together.

mod disk;
mod renewal;
mod serving;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use lanternway_announce::{
    Acknowledgement, Addresses, Agent, Command, Description, Event, Identity, Margin,
    coming_document, published_document,
};
use lanternway_files::config::{self, FileError};
use lanternway_format::{
    Capabilities, Descriptor, Document, Fingerprint, Network, Period, PublicKey,
    RelayCertificateError, SecretKey, Standing, Timestamp, Trust, Word,
};
use lanternway_net::{Endpoint, system_time};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tracing::warn;

pub(crate) use self::serving::retries;
use crate::claims::Place;
use crate::condition::Condition;
use crate::credentials::{Credentials, KeyFiles};
use crate::documents::Documents;
use crate::family::Neighbours;
use crate::farewell::Known;
use crate::folder::Folder;
use crate::shared::Shared;
use crate::{KeyProofs, RelayConfig, RelayError, Settings, evidence, read_evidence};

/// Several times what a receipt usually takes.
const UNTROUBLED_TIME: Duration = Duration::from_secs(5);
/// A receipt isn't kept from its owner for longer by a slow disk.
const STORING_TIME: Duration = Duration::from_secs(2);

/// A command's owner is told to come back within a day, whatever an unsigned reply says.
const MAX_ADVISED_WAIT_S: u64 = 86_400;

/// One relay's folder and key.
pub struct Relay {
    network: Arc<Network>,
    folder: Folder,
    identity: PublicKey,
    files: KeyFiles,
    /// As they were when it was opened, with the identity key if that is here. A key may come from a pipe.
    opened: Credentials,
    may_create: bool,
    documents: OnceLock<Arc<Documents>>,
    host: Option<Arc<Shared>>,
    berth: Option<Arc<Berth>>,
    condition: Condition,
    authority: Option<Word>,
    proofs: KeyProofs,
    capabilities: Capabilities,
    second_key: Option<PathBuf>,
    margin: Margin,
    /// Without one, each of its methods is a command of its own.
    command: Option<Command>,
}

/// One relay's standing among the others of its host.
pub(crate) struct Berth {
    pub place: Place,
    pub neighbours: Neighbours,
}

impl Berth {
    /// Keeps what the folder's receipt has from the other relays.
    pub fn reserve(&self, dir: &Path, config: Option<&RelayConfig>) {
        let last = evidence::read_descriptor(dir).ok();
        let nickname = config.map(|it| it.settings.nickname);
        (self.place).reserve(last.as_ref().map(|it| it.profile()), nickname);
    }
}

/// An upload that has its receipt.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// The relay's identity key.
    pub identity: PublicKey,
    /// That of the descriptor.
    pub revision: u32,
    /// Who gave the receipt.
    pub authority: Word,
    /// The first period whose document shows the upload.
    pub listed_from: Period,
    /// When that period starts.
    pub listed_at: Timestamp,
}

impl Relay {
    /// Takes the folder. The identity is in `identity_key`, or else in the folder, where it is made
    /// if it is missing, `may_create` allows, and no signing key stands in for it. The same goes for the folder of documents.
    pub fn open(
        network: impl Into<Arc<Network>>,
        dir: &Path,
        identity_key: Option<&Path>,
        may_create: bool,
    ) -> Result<Self, RelayError> {
        Self::in_folder(network.into(), Folder::open(dir)?, identity_key, may_create)
    }

    pub(crate) fn in_folder(
        network: Arc<Network>,
        folder: Folder,
        identity_key: Option<&Path>,
        may_create: bool,
    ) -> Result<Self, RelayError> {
        let (dir, mut unmade) = (folder.dir(), None);
        let (files, last) = (KeyFiles::new(dir, identity_key), read_evidence(dir).ok());
        if identity_key.is_none() && !files.identity.exists() && !files.has_signing_key() {
            if last
                .as_ref()
                .is_some_and(|(it, _)| it.certificate().is_some())
            {
                let cause = "it is missing, and this relay's identity key is offline";
                return Err(FileError::new(&files.signing, cause).into());
            }
            if !folder.is_held() {
                let key = Arc::new(SecretKey::generate());
                unmade = Some(Credentials::of_identity(key, &files.identity));
            } else if may_create {
                config::read_or_create_key(&files.identity)?;
            }
        }
        let last = last.map(|(last, _)| last.profile().identity);
        let opened = unmade.map_or_else(|| files.read(&network, last, None), Ok);
        // A renewal that went wrong must not keep the relay from starting. The fault is reported once it runs.
        let is_own = |it: &Credentials| it.expires().is_some() && Some(it.key.public()) == last;
        let opened = opened.or_else(|error| {
            let spare = files.spares(&network).find(is_own);
            spare.filter(|_| error.path == files.signing).ok_or(error)
        })?;
        let Credentials { key, key_file, .. } = &opened;
        // It goes on, since replacing the key is also how a relay takes a new identity.
        if let Some(last) = last.filter(|last| *last != key.public()) {
            warn!(
                "this folder's receipt is for relay {}, but {} holds the key of {}; to keep the earlier identity and its flags, restore its key or name it with --identity-key",
                last.id(),
                key_file.display(),
                key.public().id()
            );
        }
        Ok(Self {
            identity: key.public(),
            files,
            opened,
            may_create,
            documents: OnceLock::new(),
            host: None,
            berth: None,
            condition: Condition::default(),
            network,
            folder,
            authority: None,
            proofs: KeyProofs::default(),
            capabilities: Capabilities::default(),
            second_key: None,
            margin: Margin::default(),
            command: None,
        })
    }

    pub(crate) fn at(self, berth: Arc<Berth>) -> Self {
        let berth = Some(berth);
        Self { berth, ..self }
    }

    /// Makes it one of a host's relays. The host runs what they share, and reads `condition`.
    pub(crate) fn within(self, host: Arc<Shared>, condition: Condition, command: Command) -> Self {
        condition.notes().identity = Some(self.identity);
        Self {
            documents: host.documents.clone().into(),
            host: Some(host),
            command: Some(command),
            condition,
            ..self
        }
    }

    /// Announces what the relay's software can do, so that a path can require it.
    #[must_use]
    pub fn capabilities(self, capabilities: Capabilities) -> Self {
        Self {
            capabilities,
            ..self
        }
    }

    /// Announces the 32 bytes of public key in this file, which is read and watched as [the onion key's](Settings) is.
    #[must_use]
    pub fn second_key(self, file: impl Into<PathBuf>) -> Self {
        let second_key = Some(file.into());
        Self { second_key, ..self }
    }

    /// Keeps `margin` up to date. Its methods wait that out before they return, and so must an owner that drops one.
    #[must_use]
    pub fn keeping(self, margin: Margin) -> Self {
        Self { margin, ..self }
    }

    /// Its name in the document.
    pub fn id(&self) -> Fingerprint {
        self.identity.id()
    }

    /// What the router must send clients where relays prove their keys. [`stay_listed`](Self::stay_listed) fills it.
    pub fn key_proofs(&self) -> KeyProofs {
        self.proofs.clone()
    }

    /// Uploads to this authority first. One that the network file lacks may have come by a hand-over.
    pub async fn prefer(&mut self, name: Word) -> Result<(), RelayError> {
        self.check_authority(&name).await?;
        self.authority = Some(name);
        Ok(())
    }

    async fn check_authority(&self, name: &Word) -> Result<(), RelayError> {
        let mut trust = Trust::new(self.network.clone());
        let names = |trust: &Trust| -> Vec<_> {
            let members = trust.committee().members().iter();
            members.map(|member| member.name.to_string()).collect()
        };
        if !names(&trust).contains(&name.to_string()) {
            self.documents()?.refresh().await;
            trust = self.documents()?.trust()();
        }
        if !names(&trust).contains(&name.to_string()) {
            let (name, known) = (name.clone(), names(&trust).join(", "));
            return Err(RelayError::NoSuchAuthority { name, known });
        }
        Ok(())
    }

    /// Answers probes until there is a receipt, for at most `limit`.
    pub async fn list_once(
        &self,
        settings: &Settings,
        limit: Duration,
    ) -> Result<Outcome, RelayError> {
        // The annex is a third of a snapshot, and isn't stored. Only an upload that meets trouble has use for it.
        let trouble = &Arc::new(Notify::new());
        let annex_is_wanted = async { drop(timeout(UNTROUBLED_TIME, trouble.notified()).await) };
        let work = |agent| async move {
            let outcome = self.first_receipt(agent, limit, trouble.clone()).await;
            let _ = timeout(STORING_TIME, self.documents()?.stored()).await;
            outcome
        };
        self.serve(self.config(settings), true, annex_is_wanted, work)
            .await
    }

    /// Keeps the relay listed, and tells `report` of each receipt.
    pub async fn stay_listed(
        &self,
        settings: &Settings,
        report: impl Fn(Outcome),
    ) -> Result<Infallible, RelayError> {
        self.stay_listed_by(self.config(settings), report).await
    }

    /// The same, by a configuration that may change in all but its folder and identity key.
    pub(crate) async fn stay_listed_by(
        &self,
        configs: watch::Receiver<RelayConfig>,
        report: impl Fn(Outcome),
    ) -> Result<Infallible, RelayError> {
        let handle = |event: Event<'_>| {
            self.condition.note(&event);
            match event {
                Event::Acknowledged(signed, acknowledgement) => {
                    report(Outcome::new(signed.descriptor(), acknowledgement));
                }
                Event::Retired(_) => {
                    return ControlFlow::Break(Err(self.retired()));
                }
                _ => event.log(),
            }
            ControlFlow::Continue(())
        };
        self.serve(configs, false, async {}, |agent| {
            agent.run(|| self.newest(), handle)
        })
        .await
    }

    /// Takes the relay out of use: until it is started again, or with [`Standing::Retired`] for good.
    /// `addresses` are needed only if neither the folder nor the list knows the relay.
    pub async fn withdraw(
        &self,
        standing: Standing,
        addresses: Vec<Endpoint>,
        limit: Duration,
    ) -> Result<Outcome, RelayError> {
        let (identity, documents) = (self.identity, self.documents()?);
        let credentials = self.opened.clone();
        if credentials.expires().is_some() && standing == Standing::Retired {
            return Err(FileError::new(
                &credentials.key_file,
                RelayCertificateError::NeedsIdentity,
            )
            .into());
        }
        let last = self.folder.last(&self.network, identity)?;
        let mut addresses = match addresses.is_empty() {
            true => Vec::new(),
            false => (Addresses::resolve(self.network.clone(), addresses)
                .await?
                .current())
            .to_vec(),
        };
        // The list has the relay as it is now, and the revocations by which a receipt is judged. But a
        // relay whose address is known must be able to leave while there is no list.
        let is_needed = last.is_none() && addresses.is_empty();
        let patience = if is_needed { limit } else { limit / 4 };
        let mut in_use = Vec::new();
        let fetch = async {
            let directory = documents.refresh().await?;
            let entry = directory.document().ok()?.body().find(self.id());
            in_use.extend(entry.into_iter().flat_map(|it| it.addresses()));
            Some(documents.take_annex(&directory).await)
        };
        let _ = timeout(patience, fetch).await;
        let (mut document, trust) = (documents.newest(), documents.trust()());
        // A retirement changes nothing else, whatever it says.
        if standing == Standing::Leaving {
            let coming = timeout(limit / 4, coming_document(&trust)).await;
            // What is coming by a slow clock has long been replaced.
            let is_newest = |it: &Document| Some(it.period()) >= documents.newest_period();
            document = coming.ok().flatten().filter(is_newest).or(document);
        }
        if let (None, Some(period)) = (&document, documents.early_period()) {
            let early = timeout(limit / 4, published_document(&trust, period)).await;
            document = early.ok().flatten();
        }
        let listed = (document.as_ref()).and_then(|document| document.body().entry(&identity));
        if is_needed && listed.is_none() {
            // They are enough to retire it, though the annex hasn't come.
            addresses = in_use;
        }
        let known = Known {
            identity,
            last,
            sent: self.folder.highest_sent(identity),
            listed,
            addresses: &addresses,
        };
        let mut farewell = known
            .farewell(standing)
            .ok_or(RelayError::Unknown(self.id()))?;
        farewell.profile.revision = farewell.profile.revision.max(credentials.first_revision);
        let is_leaving = |it: Standing| it == Standing::Leaving;
        let has_left =
            is_leaving(standing) && listed.is_some_and(|it| is_leaving(it.profile.standing));
        let agent = self.agent(credentials.key, farewell.into())?;
        let outcome = tokio::select! {
            never = documents.follow(async {}) => match never {},
            outcome = self.first_receipt(agent, limit, Arc::default()) => outcome,
        };
        outcome.map_err(|error| match error {
            RelayError::TimedOut { .. } => RelayError::Unsettled(error.into()),
            RelayError::Refused(cause) if has_left => RelayError::HasLeft(cause),
            error => error,
        })
    }

    fn config(&self, settings: &Settings) -> watch::Receiver<RelayConfig> {
        let config = RelayConfig {
            dir: self.folder.dir().into(),
            identity_key: Some(self.files.identity.clone()),
            second_key: self.second_key.clone(),
            capabilities: self.capabilities.clone(),
            authority: self.authority.clone(),
            settings: settings.clone(),
        };
        watch::channel(config).1
    }

    /// Notes the retirement in the folder, so that a supervisor's restarts bother no authority.
    fn retired(&self) -> RelayError {
        let (id, path) = (self.id(), self.folder.retired_file());
        if self.folder.is_held()
            && let Err(error) = config::write_atomically(&path, format!("{id}\n").as_bytes())
        {
            warn!("{error}");
        }
        RelayError::Retired { id, note: path }
    }

    fn agent(&self, key: Arc<dyn Identity>, description: Description) -> Result<Agent, RelayError> {
        let last = self.folder.last(&self.network, self.identity)?;
        Ok(Agent::new(self.network.clone(), key, description)
            .continuing(self.command.clone().unwrap_or_default())
            .prefer(self.authority.clone())
            .keeping(self.margin.clone())
            .trusting(self.documents()?.trust())
            .noting_revisions(self.folder.revision_writer(self.identity))
            .noting_receipts(last, self.folder.receipt_writer()))
    }

    /// Tells `trouble` of each authority that gives none.
    async fn first_receipt(
        &self,
        agent: Agent,
        limit: Duration,
        trouble: Arc<Notify>,
    ) -> Result<Outcome, RelayError> {
        // The first try may outlast the limit, though authorities have answered, even with a receipt.
        let (note, failures) = mpsc::channel();
        let agent = agent.noting_failures(move |name, error| {
            let _ = note.send((error.to_string(), name.to_string()));
            trouble.notify_one();
        });
        let (mut cause, clock, trust) = (None, agent.clock(), self.documents()?.trust());
        let handle = |event: Event<'_>| match event {
            Event::Acknowledged(signed, acknowledgement) => {
                ControlFlow::Break(Ok(Outcome::new(signed.descriptor(), acknowledgement)))
            }
            Event::Failed {
                error,
                is_refusal: true,
                ..
            } => ControlFlow::Break(Err(RelayError::Refused(error.to_string()))),
            Event::Failed {
                error, retry_at, ..
            } => {
                let told = error.wait(&trust()).unwrap_or_default().as_secs();
                let retry_at = retry_at.max(Timestamp::from_secs(
                    system_time().as_secs() + told.min(MAX_ADVISED_WAIT_S),
                ));
                let cause = cause.insert(error.to_string()).clone();
                match retry_at.since(system_time()) > limit + Duration::from_secs(2) {
                    true => ControlFlow::Break(Err(RelayError::Postponed { cause, retry_at })),
                    false => ControlFlow::Continue(()),
                }
            }
            Event::CannotSign(cause) => {
                ControlFlow::Break(Err(FileError::new(&self.files.signing, cause).into()))
            }
            Event::Withdrawn(_) | Event::MaybeWithdrawn(_) => {
                ControlFlow::Break(Err(RelayError::Withdrawn))
            }
            Event::Retired(_) => ControlFlow::Break(Err(self.retired())),
            _ => ControlFlow::Continue(()),
        };
        let outcome = agent.run_within(limit, || self.newest(), handle).await;
        outcome.ok_or_else(|| {
            let mut cause = cause.unwrap_or_else(|| unfinished_try(failures.try_iter()));
            if let Some(doubt) = self.doubt_of_key().filter(|_| clock.now().is_none()) {
                cause += &format!("; {doubt}");
            }
            RelayError::TimedOut { limit, cause }
        })?
    }

    /// What this machine's clock finds wrong with the signing key. Only the authorities' time decides that.
    fn doubt_of_key(&self) -> Option<String> {
        let cause = (self.opened.key.certificate()?)
            .check_time(system_time())
            .err()?;
        Some(format!("by this machine's clock, {cause}"))
    }

    /// Made at its first use, so that a fault in the settings is named before one in the folder.
    fn documents(&self) -> Result<&Arc<Documents>, RelayError> {
        if let Some(documents) = self.documents.get() {
            return Ok(documents);
        }
        // Root may withdraw a relay, and its agent couldn't use a folder that root had made.
        let dir = Some(self.folder.documents()).filter(|dir| self.may_create || dir.exists());
        let documents = Documents::open(self.network.clone(), dir)?;
        Ok(self.documents.get_or_init(|| documents.into()))
    }

    fn newest(&self) -> Option<Document> {
        self.documents.get()?.newest()
    }
}

/// What a try has met so far, given each failure and its authority.
fn unfinished_try(failures: impl Iterator<Item = (String, String)>) -> String {
    let mut by_cause = BTreeMap::<_, Vec<_>>::new();
    for (cause, name) in failures {
        by_cause.entry(cause).or_default().push(name);
    }
    let mut text = "no authority has given a receipt that could be checked".to_owned();
    for (cause, names) in by_cause {
        text += &format!("; {}: {cause}", names.join(", "));
    }
    text
}

impl RelayConfig {
    /// [`Relay::open`], with all of this but the settings.
    pub async fn open(&self, network: Network, may_create: bool) -> Result<Relay, RelayError> {
        let relay = Relay::open(network, &self.dir, self.identity_key.as_deref(), may_create)?;
        let mut relay = relay.capabilities(self.capabilities.clone());
        if let Some(file) = &self.second_key {
            relay = relay.second_key(file);
        }
        if let Some(name) = &self.authority {
            relay.prefer(name.clone()).await?;
        }
        Ok(relay)
    }
}

impl Outcome {
    fn new(descriptor: &Descriptor, acknowledgement: &Acknowledgement) -> Self {
        Self {
            identity: descriptor.profile.identity,
            revision: descriptor.profile.revision,
            authority: acknowledgement.authority.clone(),
            listed_from: acknowledgement.listed_from,
            listed_at: acknowledgement.listed_at,
        }
    }
}
