//! The agent: a probe server, a client and an uploader, run together.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lanternway_announce::{
    Acknowledgement, Addresses, Agent, Description, Event, Identity, describe, probe,
};
use lanternway_client::{Client, RefreshError};
use lanternway_files::config;
use lanternway_format::{
    Descriptor, Document, Fingerprint, LeanDocument, Network, Period, PublicKey, Role, Standing,
    Timestamp, Trust, Word,
};
use lanternway_net::{Endpoint, system_time};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tracing::{debug, info, warn};

use crate::folder::Folder;
use crate::key_watch::{await_other_identity, follow_onion_key};
use crate::{RelayError, Settings, keys};

/// One relay's folder and key.
pub struct Relay {
    network: Arc<Network>,
    folder: Folder,
    key: Arc<dyn Identity>,
    /// Where the key is, if it is another program's.
    key_file: Option<PathBuf>,
    client: OnceLock<Client>,
    /// The newest document whose annex has come.
    newest: watch::Sender<Option<Document>>,
    authority: Option<Word>,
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
    /// if it is missing and `may_create` allows.
    pub fn open(
        network: Network,
        dir: &Path,
        identity_key: Option<&Path>,
        may_create: bool,
    ) -> Result<Self, RelayError> {
        let (network, folder) = (Arc::new(network), Folder::open(dir)?);
        let own = folder.identity_file();
        if may_create && identity_key.is_none() && !own.exists() {
            config::read_or_create_key(&own)?;
        }
        Ok(Self {
            key: keys::read_identity(identity_key.unwrap_or(&own))?,
            key_file: identity_key.map(Path::to_owned),
            client: OnceLock::new(),
            network,
            folder,
            authority: None,
            newest: watch::Sender::default(),
        })
    }

    /// Its name in the document.
    pub fn id(&self) -> Fingerprint {
        self.key.public().id()
    }

    /// Uploads to this authority first. One that the network file lacks may have come by a hand-over.
    pub async fn prefer(&mut self, name: Word) -> Result<(), RelayError> {
        let mut trust = Trust::new(self.network.clone());
        let names = |trust: &Trust| -> Vec<_> {
            let members = trust.committee().members().iter();
            members.map(|member| member.name.to_string()).collect()
        };
        if !names(&trust).contains(&name.to_string())
            && let Some(document) = self.fetch().await?
        {
            trust.learn(&document);
        }
        if !names(&trust).contains(&name.to_string()) {
            let known = names(&trust).join(", ");
            return Err(RelayError::NoSuchAuthority { name, known });
        }
        self.authority = Some(name);
        Ok(())
    }

    /// Answers probes until there is a receipt, for at most `limit`.
    pub async fn list_once(
        &self,
        settings: &Settings,
        limit: Duration,
    ) -> Result<Outcome, RelayError> {
        self.serve(settings, |agent| self.first_receipt(agent, limit))
            .await
    }

    /// Keeps the relay listed, and tells `report` of each receipt.
    pub async fn stay_listed(
        &self,
        settings: &Settings,
        report: impl Fn(Outcome),
    ) -> Result<Infallible, RelayError> {
        let handle = |event: Event<'_>| {
            match event {
                Event::Acknowledged(signed, acknowledgement) => {
                    // A full disk costs the evidence, and must not cost the listing too.
                    if let Err(error) = self.folder.keep(signed, acknowledgement) {
                        warn!("the receipt is not saved: {error}");
                    }
                    report(Outcome::new(signed.descriptor(), acknowledgement));
                }
                Event::Retired(_) => {
                    return ControlFlow::Break(Err(self.retired()));
                }
                _ => event.log(),
            }
            ControlFlow::Continue(())
        };
        self.serve(settings, |agent| agent.run(|| self.newest(), handle))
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
        let mut descriptor = match self.folder.last(&self.network, self.key.public())? {
            Some(last) => last,
            None => self.stand_in(addresses).await?,
        };
        descriptor.profile.standing = standing;
        descriptor.profile.revision = descriptor.profile.revision.saturating_add(1);
        descriptor.published = system_time();
        tokio::select! {
            never = self.follow(self.client()?) => match never {},
            outcome = self.first_receipt(self.agent(descriptor.into()), limit) => outcome,
        }
    }

    /// A descriptor to withdraw, for one who has only the key.
    async fn stand_in(&self, given: Vec<Endpoint>) -> Result<Descriptor, RelayError> {
        let identity = self.key.public();
        let addresses = if given.is_empty() {
            let document = self.fetch().await?;
            let entry = document
                .as_ref()
                .and_then(|document| document.body().entry(&identity));
            entry
                .ok_or(RelayError::Unknown(self.id()))?
                .addresses()
                .collect()
        } else {
            Addresses::resolve(self.network.clone(), given)
                .await?
                .current()
                .to_vec()
        };
        let nickname = "Unnamed".parse().expect("a nickname");
        Ok(describe(Role::Relay, identity, nickname, &addresses, 0))
    }

    /// Runs `work` beside all that keeps the description true and answers for it.
    async fn serve<T, F>(
        &self,
        settings: &Settings,
        work: impl FnOnce(Agent) -> F,
    ) -> Result<T, RelayError>
    where
        F: Future<Output = Result<T, RelayError>>,
    {
        let noted = std::fs::read_to_string(self.folder.retired_file()).unwrap_or_default();
        if noted.trim() == self.id().to_string() {
            return Err(self.retired());
        }
        let cannot_listen = |cause| RelayError::Listen {
            address: settings.listen.clone(),
            cause,
        };
        let address = lanternway_net::accept::listen_address(&settings.listen).await;
        let listener = TcpListener::bind(address.map_err(cannot_listen)?)
            .await
            .map_err(cannot_listen)?;
        let listening = listener.local_addr().map_err(cannot_listen)?;
        let endpoints = match &settings.addresses[..] {
            [] if listening.ip().is_unspecified() => {
                return Err(RelayError::Unspecified(listening));
            }
            [] => vec![listening.into()],
            given => given.to_vec(),
        };
        let addresses = Addresses::resolve(self.network.clone(), endpoints).await?;
        let description =
            Description::from(self.descriptor(settings, addresses.current(), listening)?);
        let agent = self.agent(description.clone());
        let (key, announced, log) = (self.key.clone(), description.clone(), agent.probe_log());
        let probes = probe::serve(listener, self.network.clone(), move |probed, prober| {
            (*probed == key.public() && log.withheld().is_none()).then(|| log.record(prober))?;
            Some((key.clone(), announced.address()?))
        });
        let (onion_key, log) = (settings.onion_key.as_deref(), agent.probe_log());
        let period = self.network.schedule().length;
        tokio::select! {
            never = probes => match never {},
            never = self.follow(self.client()?) => match never {},
            never = addresses.follow(&description) => match never {},
            never = follow_onion_key(onion_key, &description, &log, period) => match never {},
            error = await_other_identity(self.key_file.as_deref(), self.key.public()) => Err(error),
            result = work(agent) => result,
        }
    }

    fn descriptor(
        &self,
        settings: &Settings,
        addresses: &[SocketAddr],
        listening: SocketAddr,
    ) -> Result<Descriptor, RelayError> {
        let identity = self.key.public();
        let mut descriptor = describe(
            Role::Relay,
            identity,
            settings.nickname,
            addresses,
            settings.bandwidth,
        );
        let profile = &mut descriptor.profile;
        profile.onion_key = match &settings.onion_key {
            Some(path) => keys::read_onion_key(path)?,
            None => self.folder.onion_key()?,
        };
        profile.policy = settings.exit_policy.clone();
        profile.contact = settings.contact.clone();
        profile.version = settings
            .version
            .as_ref()
            .unwrap_or(&profile.version)
            .clone();
        profile.probe_port = settings
            .probe_port
            .map(|port| if port == 0 { listening.port() } else { port });
        let has_port = |port: &u16| addresses.iter().any(|address| address.port() == *port);
        match profile.probe_port {
            Some(port) if has_port(&port) => return Err(RelayError::SamePort(port)),
            None if !has_port(&listening.port()) => info!(
                "probes go to the announced port, which must be forwarded to {listening}; if the relay itself has that port, add --probe-port"
            ),
            _ => {}
        }
        if let Some(last) = self.folder.last(&self.network, identity)? {
            if last.profile.standing == Standing::Retired {
                return Err(self.retired());
            }
            profile.revision = last.profile.revision.saturating_add(1);
        }
        if let Some(path) = &settings.family_key {
            descriptor.join_family(&self.network, &config::read_or_create_key(path)?);
        }
        Ok(descriptor)
    }

    /// Notes the retirement in the folder, so that a supervisor's restarts bother no authority.
    fn retired(&self) -> RelayError {
        let (id, path) = (self.id(), self.folder.retired_file());
        if let Err(error) = config::write_atomically(&path, format!("{id}\n").as_bytes()) {
            warn!("{error}");
        }
        RelayError::Retired { id, note: path }
    }

    fn agent(&self, description: Description) -> Agent {
        Agent::new(self.network.clone(), self.key.clone(), description)
            .prefer(self.authority.clone())
    }

    async fn first_receipt(&self, agent: Agent, limit: Duration) -> Result<Outcome, RelayError> {
        let mut cause = "no authority answered".to_owned();
        let handle = |event: Event<'_>| match event {
            Event::Acknowledged(signed, acknowledgement) => {
                let kept = self
                    .folder
                    .keep(signed, acknowledgement)
                    .map_err(RelayError::from);
                ControlFlow::Break(
                    kept.map(|()| Outcome::new(signed.descriptor(), acknowledgement)),
                )
            }
            Event::Failed {
                error,
                is_refusal: true,
                ..
            } => ControlFlow::Break(Err(RelayError::Refused(error.to_string()))),
            Event::Failed {
                error, retry_at, ..
            } if retry_at.since(system_time()) > limit + Duration::from_secs(2) => {
                let cause = error.to_string();
                ControlFlow::Break(Err(RelayError::Postponed { cause, retry_at }))
            }
            Event::Failed { error, .. } => {
                cause = error.to_string();
                ControlFlow::Continue(())
            }
            Event::Retired(_) => ControlFlow::Break(Err(self.retired())),
            _ => ControlFlow::Continue(()),
        };
        let outcome = tokio::time::timeout(limit, agent.run(|| self.newest(), handle)).await;
        outcome.map_err(|_| RelayError::TimedOut { limit, cause })?
    }

    /// Made at its first use, so that a fault in the settings is named before one in the folder.
    fn client(&self) -> Result<&Client, RelayError> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        let built = Client::builder(self.network.clone())
            .state_dir(self.folder.documents())
            .build();
        let client = built.map_err(|error| RelayError::Client(error.into()))?;
        Ok(self.client.get_or_init(|| client))
    }

    async fn fetch(&self) -> Result<Option<LeanDocument>, RelayError> {
        let refresh = self.client()?.refresh().await.ok();
        Ok(refresh.and_then(|refresh| refresh.directory.document().ok().cloned()))
    }

    fn newest(&self) -> Option<Document> {
        self.newest.borrow().clone()
    }

    /// A network that has published nothing yet still takes uploads, so no list is no fault.
    async fn follow(&self, client: &Client) -> Infallible {
        let following = client.clone().follow_with(|refresh| match refresh {
            Ok(refresh) => refresh.log(),
            Err(RefreshError::NoList(error)) if error.suggests_upgrade() => warn!("{error}"),
            Err(error) => debug!("{error}"),
        });
        tokio::select! {
            never = following => never,
            never = self.follow_annex(client) => never,
        }
    }

    /// Only the annex shows the relay's revision. After the first, each comes as a small delta.
    async fn follow_annex(&self, client: &Client) -> Infallible {
        loop {
            let base = self.newest();
            let directory = client
                .directory_after(base.as_ref().map(|base| base.period()))
                .await;
            match client.with_annex(&directory, base.as_ref()).await {
                Ok(document) => drop(self.newest.send_replace(Some(document))),
                Err(error) => {
                    debug!("{error}");
                    tokio::time::sleep(self.network.schedule().length / 8).await;
                }
            }
        }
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
