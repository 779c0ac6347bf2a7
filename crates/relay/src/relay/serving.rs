//! All that keeps a relay's description true, and answers for it.

use std::net::SocketAddr;
use std::sync::Arc;

use lanternway_announce::{Addresses, Agent, Description, describe};
use lanternway_files::config::{self, FileError};
use lanternway_format::{Descriptor, Extras, PublicKey, RelayCertificateError, Role, Standing};
use lanternway_net::system_time;
use tracing::{error, info, warn};

use super::Relay;
use crate::complaints::Complaints;
use crate::credentials::Credentials;
use crate::key_watch::{Changes, follow_keys, next_poll};
use crate::ports::Ports;
use crate::proofs::Prover;
use crate::shared::Shared;
use crate::{RelayError, Settings, keys};

impl Relay {
    /// Runs `work` beside that, and again with a new agent whenever the signing key or family certificate is new.
    pub(super) async fn serve<T, F>(
        &self,
        settings: &Settings,
        work: impl Fn(Agent) -> F,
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
        let ports = self
            .host
            .as_ref()
            .map_or_else(Ports::new, |it| it.ports.clone());
        let address = lanternway_net::accept::listen_address(&settings.listen).await;
        let listener = address
            .and_then(|it| ports.open(it))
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
        let latest = self.condition.notes().credentials.clone();
        let latest = latest.unwrap_or(self.credentials.clone());
        // Until a list shows that the network takes signing keys.
        let mut credentials = self.files.with_identity_key(&latest).unwrap_or(latest);
        self.put_under(&credentials, settings, &description)?;
        let shared = match &self.host {
            Some(host) => host.clone(),
            None => Arc::new(Shared::new(self.documents()?.clone(), ports)),
        };
        let claim = |what| shared.claim(what, self.folder.dir());
        let _identity = claim(format!("the identity {}", self.id()))?;
        let _address = claim(format!("the address {}", addresses.current()[0]))?;
        let agents = async {
            loop {
                let agent = self.agent(credentials.key.clone(), description.clone())?;
                let _answering = shared.ports.answer(self.identity, agent.responder());
                let (keys, log) = (|| self.read_keys(settings), agent.probe_log());
                let (changes, period) =
                    (self.key_changes(settings), self.network.schedule().length);
                self.condition.notes().stopped = None;
                credentials = tokio::select! {
                    never = follow_keys(changes, keys, &description, &log, period) => match never {},
                    renewed = self.await_renewal(&credentials) => renewed?,
                    result = work(agent) => return result,
                };
                self.put_under(&credentials, settings, &description)?;
            }
        };
        let prover = Prover::open(self.id(), self.folder.proofs(), self.key_proofs());
        tokio::select! {
            never = async { Box::pin(shared.run()).await }, if self.host.is_none() => match never {},
            never = shared.documents.keep_proved(prover, self.host.is_none()) => match never {},
            never = addresses.follow(&description) => match never {},
            result = agents => result,
        }
    }

    /// Gives the description the revision, date and family with which these credentials begin.
    fn put_under(
        &self,
        credentials: &Credentials,
        settings: &Settings,
        description: &Description,
    ) -> Result<(), RelayError> {
        let used = self.used_revision()?;
        credentials.check(system_time(), used)?;
        if let Some(expires) = credentials.expires() {
            info!("signing with a key that expires at {expires}");
            if self.files.identity.exists() {
                warn!(
                    "{} is no longer needed here; take it offline",
                    self.files.identity.display()
                );
            }
        }
        let family_key = match (&settings.family_key, credentials.family) {
            (Some(path), None) => Some(config::read_or_create_key(path)?),
            (Some(path), Some(_)) => {
                warn!(
                    "{} is not used, since the folder has a family certificate",
                    path.display()
                );
                None
            }
            (None, _) => None,
        };
        description.edit(|it| {
            (it.profile.revision, it.published) = (credentials.revision_after(used), system_time());
            it.profile.family = credentials.family.map(|it| it.family);
            it.family_proof = credentials.family.map(|it| it.signature);
            if let Some(key) = &family_key {
                it.join_family(&self.network, key);
            }
        });
        self.condition.notes().credentials = Some(credentials.clone());
        Ok(())
    }

    fn used_revision(&self) -> Result<u32, RelayError> {
        let last = (self.folder.last(&self.network, self.identity)?).map(|last| last.profile);
        if (last.as_ref()).is_some_and(|last| last.standing == Standing::Retired) {
            return Err(self.retired());
        }
        let sent = self.folder.highest_sent(self.identity);
        Ok((last.map(|last| last.revision)).max(sent).unwrap_or(0))
    }

    /// Waits until the files hold good credentials other than `own`, and reminds the operator to bring them.
    /// Bad ones stop nothing while `own` lasts.
    async fn await_renewal(&self, own: &Credentials) -> Result<Credentials, RelayError> {
        let files = &self.files;
        let mut changes =
            Changes::new([&files.identity, &files.signing, &files.family].map(Clone::clone));
        let [mut faults, mut reminders] =
            [(); 2].map(|()| Complaints::new(self.network.schedule().length));
        let (mut fault, mut merge_version) = (None, None);
        loop {
            let listed = self.newest().map(|it| it.body().merge_version);
            let has_changed = changes.has_any() || listed != merge_version;
            merge_version = listed;
            if has_changed {
                fault = match self.read_renewal(own, merge_version)? {
                    Ok(Some(new)) => return Ok(new),
                    Ok(None) => None,
                    Err(error) => Some(format!("{error}; the agent goes on as before")),
                };
            }
            // Only after a second look, since a file that is being copied is no fault.
            let lasting = fault.clone().filter(|_| !has_changed);
            if let Some(fault) = lasting.as_ref().filter(|it| faults.is_due(it)) {
                error!("{fault}");
            }
            self.condition.notes().bad_file = lasting;
            own.check(system_time(), 0)?;
            if let Some(reminder) = own.reminder(system_time()).filter(|_| reminders.is_due("")) {
                warn!("{reminder}");
            }
            self.condition.note_life();
            next_poll().await;
        }
    }

    /// The outer error stops the agent, and the inner one doesn't.
    fn read_renewal(
        &self,
        own: &Credentials,
        merge_version: Option<u32>,
    ) -> Result<Result<Option<Credentials>, FileError>, RelayError> {
        let too_old = merge_version.filter(|it| *it < Extras::MERGE_VERSION);
        let read = self.files.read(&self.network, Some(self.identity));
        let usable = too_old.and_then(|_| self.files.with_identity_key(read.as_ref().ok()?));
        if let Some(usable) = usable.filter(|it| it.identity() == self.identity && !it.is_like(own))
        {
            return Ok(Ok(Some(usable)));
        }
        Ok(match read {
            // It may only have been taken offline.
            Err(error) if error.path == self.files.identity && own.expires().is_none() => Ok(None),
            Err(error) if error.path == self.files.identity => {
                Err(FileError::new(&own.key_file, "it is missing"))
            }
            Err(error) => Err(error),
            Ok(new) if new.identity() == self.identity && new.is_like(own) => Ok(None),
            Ok(new) if new.identity() == self.identity => {
                match too_old.filter(|_| new.expires().is_some()) {
                    // Authorities of release 0.4 would take its answers to probes for false ones.
                    Some(old) => Err(FileError::new(
                        &new.key_file,
                        RelayCertificateError::NotTaken(old),
                    )),
                    None if merge_version.is_none()
                        && new.expires().is_some()
                        && own.expires().is_none() =>
                    {
                        Ok(None)
                    }
                    None => (new.check(system_time(), self.used_revision()?)).map(|()| Some(new)),
                }
            }
            Ok(new) => return Err(RelayError::OtherIdentity(new.key_file)),
        })
    }

    /// Of the files that [`read_keys`](Self::read_keys) reads.
    fn key_changes(&self, settings: &Settings) -> Changes {
        let onion_file = (settings.onion_key.clone()).unwrap_or_else(|| self.folder.onion_file());
        Changes::new([onion_file].into_iter().chain(self.second_key.clone()))
    }

    fn descriptor(
        &self,
        settings: &Settings,
        addresses: &[SocketAddr],
        listening: SocketAddr,
    ) -> Result<Descriptor, RelayError> {
        let identity = self.identity;
        let mut descriptor = describe(
            Role::Relay,
            identity,
            settings.nickname,
            addresses,
            settings.bandwidth,
        );
        let profile = &mut descriptor.profile;
        if settings.onion_key.is_none() {
            config::read_or_create_key(&self.folder.onion_file())?;
        }
        (profile.onion_key, profile.extras) = self.read_keys(settings)?;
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
        Ok(descriptor)
    }

    fn read_keys(&self, settings: &Settings) -> Result<(PublicKey, Extras), FileError> {
        let onion_key = match &settings.onion_key {
            Some(path) => keys::read_onion_key(path)?,
            None => self.folder.onion_key()?,
        };
        let second = self.second_key.as_deref().map(keys::read_onion_key);
        let extras = Extras::new(&self.capabilities, second.transpose()?);
        Ok((onion_key, extras))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::testing::TestNetwork;

    use super::*;
    use crate::Master;

    #[test]
    fn an_order_back_to_merge_version_4_brings_the_identity_key_back_into_use() {
        let (dir, hour) = (tempfile::tempdir().unwrap(), Duration::from_secs(3600));
        let network = TestNetwork::with(system_time(), hour, |_| {}).network;
        let mut master = Master::create(dir.path()).unwrap();
        (master.renew(&network, system_time(), hour, dir.path())).unwrap();
        let relay = Relay::open_on(network, dir.path(), None, false).unwrap();
        let after = |own: &_, version| relay.read_renewal(own, Some(version)).unwrap();
        let identity = after(&relay.credentials, 4).unwrap().unwrap();
        assert_eq!(identity.expires(), None);
        assert!(after(&identity, 4).is_err());
        assert!((after(&identity, 5).unwrap().unwrap()).is_like(&relay.credentials));
    }
}
