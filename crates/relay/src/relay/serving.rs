//! Runs a relay's one agent, and keeps what that announces in step with the relay's configuration.
//!
//! Only a start can fail. From then on a fault is a condition that is reported, while the relay goes on as it was.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternway_announce::{Addresses, Agent, Description, Key, ProbeLog, ToldClock, describe};
use lanternway_files::config;
use lanternway_format::{Descriptor, Role, Standing};
use lanternway_net::Backoff;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;
use tracing::{error, info};

use super::Relay;
use crate::condition::MAX_SILENCE;
use crate::credentials::Credentials;
use crate::family::Consent;
use crate::key_watch::{AnnouncedKeys, follow_keys};
use crate::ports::Ports;
use crate::proofs::Prover;
use crate::shared::Shared;
use crate::{RelayConfig, RelayError, Settings};

const FIRST_RETRY: Duration = Duration::from_secs(1);

/// The pauses between tries to take up a configuration.
pub(crate) fn retries() -> Backoff {
    Backoff::new(FIRST_RETRY, MAX_SILENCE / 2)
}

/// What a running agent watches.
pub(super) struct Live {
    pub description: Description,
    pub key: Key,
    pub clock: ToldClock,
    /// Those of `key`.
    pub credentials: Mutex<Credentials>,
    probes: Arc<ProbeLog>,
}

/// A configuration that has been found good.
struct Setup {
    config: RelayConfig,
    addresses: Addresses,
    descriptor: Descriptor,
    /// Why it has the family that it had, and not one that its files give.
    family_fault: Option<RelayError>,
}

/// A listener, and the setting that it was opened for.
struct Port {
    listen: String,
    address: SocketAddr,
    listener: Arc<TcpListener>,
}

impl Relay {
    /// Runs `work` beside all that keeps the description true and answers for it. If `is_strict`, it doesn't start
    /// with a fault that it could bear.
    pub(super) async fn serve<T, F>(
        &self,
        mut configs: watch::Receiver<RelayConfig>,
        is_strict: bool,
        annex_is_wanted: impl Future<Output = ()>,
        work: impl FnOnce(Agent) -> F,
    ) -> Result<T, RelayError>
    where
        F: Future<Output = Result<T, RelayError>>,
    {
        let last = self.last_unless_retired()?;
        let ports = (self.host.as_ref()).map_or_else(Ports::new, |it| it.ports.clone());
        let config = configs.borrow_and_update().clone();
        let port = Port::open(&ports, &config.settings.listen).await?;
        let mut setup = self
            .set_up(config, port.address, last.as_ref(), None)
            .await?;
        if let Some(fault) = setup.family_fault.take_if(|_| is_strict) {
            return Err(fault);
        }
        setup.descriptor.profile.revision = self.opened.least_revision(self.disk().used_revision());
        let description = Description::from(setup.descriptor.clone());
        let preferred = configs.clone();
        let agent = (self.agent(self.opened.key.clone(), description.clone())?)
            .preferring(move || preferred.borrow().authority.clone());
        let _answering = ports.answer(self.identity, agent.responder());
        let live = Live {
            description,
            key: agent.key(),
            clock: agent.clock(),
            credentials: self.opened.clone().into(),
            probes: agent.probe_log(),
        };
        self.condition.notes().stopped = None;
        if !is_strict {
            info!("this is relay {}", self.id());
        }
        let documents = self.documents()?.clone();
        let shared = Shared { documents, ports };
        let prover = Prover::open(self.id(), self.folder.proofs(), self.key_proofs());
        let result = tokio::select! {
            never = async { Box::pin(shared.run(annex_is_wanted)).await }, if self.host.is_none() => match never {},
            never = shared.documents.keep_proved(prover) => match never {},
            Err(error) = self.follow(&live, setup, configs, (&shared.ports, port)) => Err(error),
            result = work(agent) => result,
        };
        self.margin.wait().await;
        result
    }

    /// Follows the relay's configuration, names and files. It ends only if they have become another relay's.
    async fn follow(
        &self,
        live: &Live,
        mut setup: Setup,
        mut configs: watch::Receiver<RelayConfig>,
        (ports, port): (&Ports, Port),
    ) -> Result<Infallible, RelayError> {
        let (mut port, period) = (Some(port), self.network.schedule().length);
        loop {
            let (config, description) = (&setup.config, &live.description);
            let keys = AnnouncedKeys::of(config, &self.folder);
            setup = tokio::select! {
                never = setup.addresses.follow(description) => match never {},
                never = follow_keys(keys, description, &live.probes, period) => match never {},
                Err(error) = self.follow_credentials(live, &config.settings) => return Err(error),
                next = self.next_setup(&mut configs, (description, &config.settings), (ports, &mut port)) => next,
            };
            description.edit(|it| {
                let (revision, published) = (it.profile.revision, it.published);
                it.clone_from(&setup.descriptor);
                (it.profile.revision, it.published) = (revision, published);
            });
        }
    }

    /// Waits for another configuration, and until that is good.
    async fn next_setup(
        &self,
        configs: &mut watch::Receiver<RelayConfig>,
        (description, running): (&Description, &Settings),
        (ports, port): (&Ports, &mut Option<Port>),
    ) -> Setup {
        let changed = async |configs: &mut watch::Receiver<_>| {
            if configs.changed().await.is_err() {
                std::future::pending().await
            }
        };
        changed(configs).await;
        let mut retry = retries();
        loop {
            let config = configs.borrow_and_update().clone();
            let attempt = async {
                let new = Port::replacing(port, ports, &config.settings.listen).await?;
                let last = description.get();
                let setup = self
                    .set_up(config, new.address, Some(&last), Some(running))
                    .await?;
                *port = Some(new);
                Ok::<_, RelayError>(setup)
            };
            let outcome = attempt.await;
            let fault = (outcome.as_ref().err()).map(|it| format!("{it}; it runs as before"));
            let last = std::mem::replace(&mut self.condition.notes().section, fault.clone());
            if let Some(fault) = fault.filter(|it| Some(it) != last.as_ref()) {
                error!("{fault}");
            }
            if let Ok(setup) = outcome {
                return setup;
            }
            let _ = timeout(retry.pause(1.0), changed(configs)).await;
        }
    }

    /// Takes the steps of a start, and returns the faults that it would bear.
    pub(crate) async fn rehearse(
        &self,
        config: RelayConfig,
        listening: SocketAddr,
    ) -> Result<Vec<String>, RelayError> {
        let last = self.last_unless_retired()?;
        let setup = self.set_up(config, listening, last.as_ref(), None).await?;
        let unread = (self.files.has_signing_key()).then(|| {
            self.files
                .read(&self.network, Some(self.identity), None)
                .err()
        });
        let spent = self.opened.check(None, self.disk().used_revision()).err();
        let faults = [
            unread.flatten().or(spent).map(Into::into),
            setup.family_fault,
        ];
        let faults = faults.into_iter().flatten().map(|it| it.to_string());
        Ok(faults.chain(self.doubt_of_key()).collect())
    }

    /// The folder's last descriptor, if the relay may start.
    fn last_unless_retired(&self) -> Result<Option<Descriptor>, RelayError> {
        let noted = std::fs::read_to_string(self.folder.retired_file()).unwrap_or_default();
        let last = self.folder.last(&self.network, self.identity)?;
        let is_retired = noted.trim() == self.id().to_string()
            || (last.as_ref()).is_some_and(|it| it.profile.standing == Standing::Retired);
        match is_retired {
            true => Err(self.retired()),
            false => Ok(last),
        }
    }

    /// Every step by which a configuration becomes a descriptor, at a start, a reload or a check.
    async fn set_up(
        &self,
        config: RelayConfig,
        listening: SocketAddr,
        last: Option<&Descriptor>,
        running: Option<&Settings>,
    ) -> Result<Setup, RelayError> {
        let settings = &config.settings;
        let is_key_new = running.is_none_or(|it| it.family_key != settings.family_key);
        if let Some(name) = config.authority.as_ref().filter(|_| self.folder.is_held()) {
            self.check_authority(name).await?;
        }
        let endpoints = match &settings.addresses[..] {
            [] if listening.ip().is_unspecified() => {
                return Err(RelayError::Unspecified(listening));
            }
            [] => vec![listening.into()],
            given => given.to_vec(),
        };
        let addresses = Addresses::resolve(self.network.clone(), endpoints).await?;
        let mut descriptor = self.descriptor(settings, addresses.current(), listening)?;
        let own_key = Some(self.folder.onion_file()).filter(|_| settings.onion_key.is_none());
        if let Some(path) = own_key.filter(|_| self.folder.is_held()) {
            config::read_or_create_key(&path)?;
        }
        (descriptor.profile.onion_key, descriptor.profile.extras) =
            AnnouncedKeys::of(&config, &self.folder).read()?;
        let last = last.and_then(Consent::of);
        let family_key = settings.family_key.as_deref();
        let (family, family_fault) = match self.disk().family(family_key, is_key_new, last) {
            Ok(family) => (family, None),
            Err(fault) if last.is_some() => (last, Some(fault)),
            Err(fault) => return Err(fault),
        };
        Consent::put(family, &mut descriptor);
        if let Some(berth) = &self.berth {
            berth.place.take(self.id(), addresses.current())?;
        }
        Ok(Setup {
            config,
            addresses,
            descriptor,
            family_fault,
        })
    }

    fn descriptor(
        &self,
        settings: &Settings,
        addresses: &[SocketAddr],
        listening: SocketAddr,
    ) -> Result<Descriptor, RelayError> {
        let (nickname, bandwidth) = (settings.nickname, settings.bandwidth);
        let mut descriptor = describe(Role::Relay, self.identity, nickname, addresses, bandwidth);
        let profile = &mut descriptor.profile;
        profile.policy = settings.exit_policy.clone();
        profile.contact = settings.contact.clone();
        if let Some(version) = &settings.version {
            profile.version = version.clone();
        }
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
        Ok(descriptor)
    }
}

impl Port {
    async fn open(ports: &Ports, listen: &str) -> Result<Self, RelayError> {
        let open = async {
            let listener = ports.open(lanternway_net::accept::listen_address(listen).await?)?;
            io::Result::Ok(Self {
                listen: listen.into(),
                address: listener.local_addr()?,
                listener,
            })
        };
        open.await.map_err(|cause| RelayError::Listen {
            address: listen.into(),
            cause,
        })
    }

    /// Opens one beside the `old`, which is closed only if it is in the way.
    async fn replacing(
        old: &mut Option<Self>,
        ports: &Ports,
        listen: &str,
    ) -> Result<Self, RelayError> {
        if let Some(old) = old.as_ref().filter(|it| it.listen == listen) {
            return Ok(Self {
                listen: listen.into(),
                address: old.address,
                listener: old.listener.clone(),
            });
        }
        let new = Self::open(ports, listen).await;
        let is_in_use = matches!(&new, Err(RelayError::Listen { cause, .. }) if cause.kind() == ErrorKind::AddrInUse);
        let clashes = |it: &mut Self| listen.ends_with(&format!(":{}", it.address.port()));
        let Some(closed) = old.take_if(|it| is_in_use && clashes(it)) else {
            return new;
        };
        // While other relays have it open, it leads to this one too.
        let was_last = Arc::into_inner(closed.listener).is_some();
        let new = Self::open(ports, listen).await;
        if new.is_err() && was_last {
            *old = Self::open(ports, &closed.listen).await.ok();
        }
        new
    }
}
