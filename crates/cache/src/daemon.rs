//! The cache: an archive, a server, a follower and an announcer, run together.

use std::convert::Infallible;
use std::future::{pending, ready};
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Request, Response, StatusCode};
use lanternway_announce::{AddressError, Addresses, Agent, Description, describe, probe};
use lanternway_files::config::{FileError, read_or_create_key, set_aside_damaged_key};
use lanternway_files::keyring::{Keyring, create_private_dir};
use lanternway_format::{Network, Role, SecretKey};
use lanternway_net::seal::SealingKey;
use lanternway_net::{Clock, Endpoint, system_time, wire};

use crate::Config;
use lanternway_server::Follower;
use lanternway_server::{Archive, ArchiveError, Gate, Limits, Metrics, Server, text_reply};

const KEY_FILE: &str = "identity.key";
const DEFAULT_NICKNAME: &str = "cache";

/// Why a cache can't start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum CacheError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("can't find the address of {endpoint}: {cause}")]
    Resolve {
        endpoint: Endpoint,
        cause: std::io::Error,
    },
    #[error("`address`: {0}")]
    Address(AddressError),
    #[error("can't listen on {address}: {cause}")]
    Listen {
        address: SocketAddr,
        cause: std::io::Error,
    },
}

/// Runs a cache until the future is dropped.
pub async fn run(config: Config) -> Result<Infallible, CacheError> {
    let network = Arc::new(lanternway_files::read_network(&config.network)?);
    create_private_dir(&config.keys)?;
    for name in [KEY_FILE, lanternway_files::keyring::SEALING_KEY_FILE] {
        if let Some(damage) = set_aside_damaged_key(&config.keys.join(name))? {
            tracing::error!(
                "{damage}; it was set aside as damaged, and a new key is made. If the network file names the old one, restore it from a backup"
            );
        }
    }
    let key = read_or_create_key(&config.keys.join(KEY_FILE))?;
    let sealing_key = SealingKey::from_secret(Keyring::new(&config.keys).sealing_secret()?);
    let sealing_public = sealing_key.public();
    let archive = Archive::open(&config.data_dir, &network, Clock::system())?;
    archive.build_ahead();
    let mut limits = Limits::default();
    limits.capacity_kb_s = config.capacity.unwrap_or(limits.capacity_kb_s);
    let listen = resolve(&config.listen).await?;
    let server = Server::bind(listen, archive.clone(), limits)
        .map_err(|cause| CacheError::Listen {
            address: listen,
            cause,
        })?
        .with_key(sealing_key);
    tracing::info!(listen = %server.local_addr(), identity = %key.public(), sealing_key = %sealing_public, "the cache is listening");

    let addresses = public_addresses(&network, &config).await?;
    let nickname = config
        .nickname
        .unwrap_or_else(|| DEFAULT_NICKNAME.parse().expect("a nickname"));
    let current = addresses.as_ref().map_or(&[][..], Addresses::current);
    let capacity = limits.capacity_kb_s;
    let mut descriptor = describe(Role::Cache, key.public(), nickname, current, capacity);
    descriptor.profile.onion_key = sealing_public;
    let description = Description::from(descriptor);
    let announce = async {
        let Some(addresses) = addresses else {
            return pending().await;
        };
        let agent = Agent::new(network.clone(), key.clone(), description.clone());
        tokio::select! {
            never = addresses.follow(&description) => never,
            never = agent.run_and_log(|| archive.newest()) => never,
        }
    };
    let follower = Follower::new(
        network.clone(),
        archive.clone(),
        server.gate(),
        description.address().or(Some(listen)),
    );
    let routes = Routes {
        network: network.clone(),
        key: key.clone(),
        description: description.clone(),
        archive: archive.clone(),
        gate: server.gate(),
        metrics: server.metrics(),
    };
    tokio::select! {
        never = server.serve(move |request| ready(routes.reply(&request))) => Ok(never),
        never = follower.run() => Ok(never),
        never = announce => Ok(never),
    }
}

/// `None` for a cache that can serve, but not be listed.
async fn public_addresses(
    network: &Arc<Network>,
    config: &Config,
) -> Result<Option<Addresses>, CacheError> {
    let endpoints = config.address.clone();
    let endpoints = endpoints.unwrap_or_else(|| vec![config.listen.clone()]);
    match Addresses::resolve(network.clone(), endpoints).await {
        Ok(addresses) => Ok(Some(addresses)),
        Err(AddressError::Refused(cause)) => {
            tracing::warn!(
                "not asking to be listed: set `address` to where clients reach this cache ({cause})"
            );
            Ok(None)
        }
        Err(error) => Err(CacheError::Address(error)),
    }
}

/// An IPv4 address if the host has one, since more clients can reach it.
async fn resolve(endpoint: &Endpoint) -> Result<SocketAddr, CacheError> {
    let found = tokio::net::lookup_host(endpoint.to_string())
        .await
        .and_then(|addresses| {
            addresses
                .min_by_key(SocketAddr::is_ipv6)
                .ok_or(std::io::ErrorKind::NotFound.into())
        });
    found.map_err(|cause| CacheError::Resolve {
        endpoint: endpoint.clone(),
        cause,
    })
}

struct Routes {
    network: Arc<Network>,
    key: SecretKey,
    description: Description,
    archive: Archive,
    gate: Gate,
    metrics: Arc<Metrics>,
}

impl Routes {
    fn reply(&self, request: &Request<Bytes>) -> Response<Bytes> {
        match request.uri().path() {
            "/" => self.front_page(),
            wire::HEALTH_PATH => self.health(),
            wire::METRICS_PATH => {
                let mut reply = Response::new(self.metrics.render().into());
                reply.headers_mut().insert(
                    CONTENT_TYPE,
                    HeaderValue::from_static(Metrics::CONTENT_TYPE),
                );
                reply
            }
            path => {
                let answer = |address| probe::answer(&self.network, &self.key, address, path);
                match self.description.address().and_then(answer) {
                    Some(signature) => Response::new(Bytes::copy_from_slice(&signature)),
                    None => text_reply(StatusCode::NOT_FOUND, "no such path on a directory cache"),
                }
            }
        }
    }

    fn front_page(&self) -> Response<Bytes> {
        let page = format!(
            "This is a directory cache of the network {name}. It passes on the signed list of \
             relays, and carries nobody's traffic.\n\n\
             Now: {state}\n\
             /v1/document  the list in use\n\
             /health       whether it can serve clients\n\
             /metrics      for Prometheus\n\n\
             Identity     {identity}\n\
             Sealing key  {sealing_key}",
            name = self.network.file().name,
            state = String::from_utf8_lossy(self.health().body()),
            identity = self.key.public(),
            sealing_key = self.description.get().profile.onion_key,
        );
        text_reply(StatusCode::OK, page)
    }

    fn health(&self) -> Response<Bytes> {
        if !self.gate.is_open() {
            return text_reply(StatusCode::SERVICE_UNAVAILABLE, "catching up");
        }
        let (schedule, now) = (self.archive.schedule(), system_time());
        let current = schedule.period_at(now);
        let Some(period) = self.archive.in_use(current) else {
            return text_reply(StatusCode::OK, "no document is in use yet");
        };
        match schedule.check_usable(period, now) {
            Ok(()) if period == current => {
                text_reply(StatusCode::OK, format!("serving period {period}"))
            }
            Ok(()) => text_reply(
                StatusCode::OK,
                format!("serving period {period}, stale in period {current}"),
            ),
            Err(error) => text_reply(StatusCode::SERVICE_UNAVAILABLE, error),
        }
    }
}
