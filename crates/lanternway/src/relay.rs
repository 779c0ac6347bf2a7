//! `lanternway relay`: a relay's directory agent.

use std::fs::File;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use lanternway_announce::{Acknowledgement, Agent, Event, describe, probe};
use lanternway_client::Client;
use lanternway_files::config::{self, FileError};
use lanternway_files::keyring::create_private_dir;
use lanternway_format::{
    Descriptor, ExitPolicy, MAX_DESCRIPTOR_BYTES, Network, Nickname, PublicKey, Role, SecretKey,
    SignedDescriptor, Timestamp, Trust, Word, admission,
};
use lanternway_net::Endpoint;
use serde_json::json;
use tokio::net::{TcpListener, lookup_host};

use crate::output::Output;
use crate::{signals, values};

pub const EXAMPLE: &str = "Example:
  lanternway relay --network demo/network.toml --dir my-relay --listen 127.0.0.1:9001 --once";

#[derive(Args)]
pub struct Options {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The folder for the relay's keys and its last receipt; made if it is missing
    #[arg(long)]
    dir: PathBuf,
    /// Where to answer probes: HOST:PORT, where port 0 is any free one
    #[arg(long, value_name = "ADDR", value_parser = host_and_port)]
    listen: String,
    /// The address to announce, if not --listen. Give it twice for IPv4 and IPv6
    #[arg(long = "address", value_name = "ADDR")]
    addresses: Vec<Endpoint>,
    /// Up to 19 letters and digits
    #[arg(long, default_value = "Unnamed")]
    nickname: Nickname,
    /// What the relay can carry, in kB/s
    #[arg(long, value_name = "KB/S", default_value_t = 1000)]
    bandwidth: u32,
    /// The ports that it connects to as an exit, such as accept:80,443
    #[arg(long, value_name = "POLICY", default_value = "reject:1-65535")]
    exit_policy: ExitPolicy,
    /// The key that all relays of one operator share; made if it is missing
    #[arg(long, value_name = "FILE")]
    family_key: Option<PathBuf>,
    /// Upload to this authority, and to another only if it fails
    #[arg(long, value_name = "NAME")]
    authority: Option<Word>,
    /// Exit at the receipt, or with 1 if there is none within --timeout
    #[arg(long)]
    once: bool,
    /// How long --once keeps trying
    #[arg(long, value_name = "TIME", default_value = "20s", value_parser = humantime::parse_duration, requires = "once")]
    timeout: Duration,
}

pub async fn run(options: Options, output: &Output) -> anyhow::Result<()> {
    if options.once {
        options.run(output).await
    } else {
        signals::until_stopped(options.run(output)).await
    }
}

impl Options {
    async fn run(&self, output: &Output) -> anyhow::Result<()> {
        let network = Arc::new(lanternway_files::read_network(&self.network)?);
        let listener = TcpListener::bind(&self.listen)
            .await
            .with_context(|| format!("cannot listen on {}", self.listen))?;
        let addresses = self.announced(listener.local_addr()?).await?;
        create_private_dir(&self.dir)?;
        let folder = File::open(&self.dir).map_err(|error| FileError::new(&self.dir, error))?;
        folder
            .try_lock()
            .map_err(|_| FileError::new(&self.dir, "another relay is using this folder"))?;
        let key = config::read_or_create_key(&self.dir.join("identity.key"))?;
        let descriptor = self.descriptor(&network, &key, &addresses)?;
        admission::check(&descriptor, &network, Timestamp::now())?;

        let client = Client::builder(network.clone())
            .state_dir(self.dir.join("documents"))
            .build()?;
        self.check_authority(&network, &client).await?;
        let address = descriptor.profile.address().expect("admission checked it");
        let agent =
            Agent::new(network.clone(), key.clone(), descriptor).prefer(self.authority.clone());
        let probes = probe::serve(listener, network, move |_, _| Some((key.clone(), address)));
        // A network that has published nothing yet still takes uploads, so no list is no fault.
        let follow = client.clone().follow_with(|refresh| match refresh {
            Ok(refresh) => refresh.log(),
            Err(error) => tracing::debug!("{error}"),
        });
        tokio::select! {
            never = probes => match never {},
            never = follow => match never {},
            result = self.stay_listed(agent, &client, output) => result,
        }
    }

    async fn stay_listed(
        &self,
        agent: Agent,
        client: &Client,
        output: &Output,
    ) -> anyhow::Result<()> {
        let mut last_failure = "no authority answered".to_owned();
        let run = agent.run(
            || client.directory().ok()?.document().ok().cloned(),
            |event| match event {
                Event::Acknowledged(descriptor, acknowledgement) => {
                    match self.keep(descriptor, acknowledgement, output) {
                        Ok(()) if !self.once => ControlFlow::Continue(()),
                        result => ControlFlow::Break(result),
                    }
                }
                Event::Failed {
                    error,
                    is_refusal: true,
                } if self.once => ControlFlow::Break(Err(anyhow!("{error}"))),
                Event::Failed { error, .. } if self.once => {
                    last_failure = error.to_string();
                    ControlFlow::Continue(())
                }
                _ => {
                    event.log();
                    ControlFlow::Continue(())
                }
            },
        );
        let limit = if self.once {
            self.timeout
        } else {
            Duration::MAX
        };
        let result = tokio::time::timeout(limit, run).await;
        result.map_err(|_| {
            anyhow!(
                "gave up after {}: {last_failure}",
                humantime::format_duration(limit)
            )
        })?
    }

    async fn announced(&self, listening: SocketAddr) -> anyhow::Result<Vec<SocketAddr>> {
        if self.addresses.is_empty() {
            ensure!(
                !listening.ip().is_unspecified(),
                "--listen {listening} is every address; say with --address which to announce"
            );
            return Ok(vec![listening]);
        }
        let mut resolved = Vec::new();
        for address in &self.addresses {
            let found = lookup_host(address.to_string())
                .await
                .with_context(|| format!("cannot resolve {address}"))?;
            resolved.extend(found);
        }
        resolved.sort();
        resolved.dedup();
        if let Some(pair) = resolved
            .windows(2)
            .find(|pair| pair[0].is_ipv4() == pair[1].is_ipv4())
        {
            anyhow::bail!(
                "a relay has one address of each IP version, and --address gives {} and {}",
                pair[0],
                pair[1]
            );
        }
        Ok(resolved)
    }

    fn descriptor(
        &self,
        network: &Network,
        key: &SecretKey,
        addresses: &[SocketAddr],
    ) -> Result<Descriptor, FileError> {
        let mut descriptor = describe(
            Role::Relay,
            key.public(),
            self.nickname,
            addresses,
            self.bandwidth,
        );
        let onion_secret = config::read_or_create_key(&self.dir.join("onion.key"))?.expose_seed();
        descriptor.profile.onion_key = PublicKey(x25519_dalek::x25519(
            onion_secret,
            x25519_dalek::X25519_BASEPOINT_BYTES,
        ));
        descriptor.profile.policy = self.exit_policy.clone();
        if let Some(path) = &self.family_key {
            descriptor.join_family(network, &config::read_or_create_key(path)?);
        }
        let last = self.dir.join("descriptor");
        if last.exists() {
            let bytes = config::read_bytes(&last, MAX_DESCRIPTOR_BYTES as u64)?;
            let signed = SignedDescriptor::parse(bytes.into())
                .map_err(|error| FileError::new(&last, error))?;
            descriptor.profile.revision = signed.profile().revision.saturating_add(1);
        }
        Ok(descriptor)
    }

    /// An authority that the network file lacks may have come by a hand-over.
    async fn check_authority(&self, network: &Arc<Network>, client: &Client) -> anyhow::Result<()> {
        let Some(name) = &self.authority else {
            return Ok(());
        };
        let mut trust = Trust::new(network.clone());
        if values::authority(trust.committee(), name).is_err()
            && let Ok(refresh) = client.refresh().await
        {
            trust.learn(refresh.directory.document()?);
        }
        values::authority(trust.committee(), name).map(drop)
    }

    /// Saves the receipt and what it is for, as evidence for `audit`, and reports it.
    fn keep(
        &self,
        descriptor: &SignedDescriptor,
        acknowledgement: &Acknowledgement,
        output: &Output,
    ) -> anyhow::Result<()> {
        let Acknowledgement {
            authority,
            listed_from,
            receipt,
        } = acknowledgement;
        config::write_atomically(&self.dir.join("descriptor"), descriptor.bytes())?;
        config::write_atomically(&self.dir.join("receipt"), &receipt.to_bytes())?;
        let profile = descriptor.profile();
        let (id, stamps) = (profile.identity, receipt.stamps.len());
        output.report(
            &json!({ "id": id, "listed_from": listed_from, "revision": profile.revision, "authority": authority }),
            format_args!("Relay {id} is listed from period {listed_from}: {authority} gave a receipt with {stamps} stamps"),
        )
    }
}

fn host_and_port(text: &str) -> anyhow::Result<String> {
    let is_complete = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok();
    ensure!(
        text.rsplit_once(':').is_some_and(is_complete),
        "expected HOST:PORT, such as 127.0.0.1:9001 or [::1]:9001"
    );
    Ok(text.to_owned())
}
