//! The cache: an archive, a server, a follower and an announcer, run together.

use std::convert::Infallible;
use std::fs::File;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Request, Response, StatusCode};
use lanternway_announce::{
    AddressError, Addresses, Agent, Description, Event, Margin, describe, probe::Responder,
    set_addresses,
};
use lanternway_files::config::{FileError, read_or_create_key, set_aside_damaged_key};
use lanternway_files::{create_dir, create_private_dir, keyring::Keyring, lock_dir};
use lanternway_format::{Member, Network, PublicKey, Role, Trust};
use lanternway_net::accept::listen_address;
use lanternway_net::{Clock, Endpoint, wire};
use lanternway_server::{
    Archive, ArchiveError, Checkup, Courier, Finding, Follower, Limits, Metrics, PrivatePort,
    Server, only_when_woken, text_reply,
};

use crate::Config;
use crate::own_ports::check_up;
use crate::status::{Listing, Status};

const KEY_FILE: &str = lanternway_files::keyring::CACHE_IDENTITY_FILE;
const LOCK_FOLDER: &str = "cache.lock";
const ASKING: &str = "it is asking to be listed";
const DEFAULT_NICKNAME: &str = "cache";
/// So many fill a gigabit link with deltas, and each thread costs memory.
const USEFUL_CORES: usize = 4;

/// Why a cache can't start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum CacheError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("can't listen on {endpoint}: {cause}")]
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
    serve(config, Margin::default()).await
}

/// Runs a cache until `stop` is ready, and then waits out its agent's [`Margin`].
pub async fn run_until(config: Config, stop: impl Future<Output = ()>) -> Result<(), CacheError> {
    let margin = Margin::default();
    tokio::select! {
        () = stop => {}
        failure = serve(config, margin.clone()) => match failure? {},
    }
    margin.wait().await;
    Ok(())
}

async fn serve(config: Config, margin: Margin) -> Result<Infallible, CacheError> {
    let network = Arc::new(lanternway_files::read_network(&config.network)?);
    // First, since it may be the parent of the other.
    create_private_dir(&config.keys)?;
    let _lock = claim(&config.data_dir)?;
    for name in [KEY_FILE, lanternway_files::keyring::SEALING_KEY_FILE] {
        if let Some(damage) = set_aside_damaged_key(&config.keys.join(name))? {
            tracing::error!(
                "{damage}; it was set aside as damaged, and a new key is made. If the network file names the old one, restore it from a backup"
            );
        }
    }
    let key = read_or_create_key(&config.keys.join(KEY_FILE))?;
    let sealing_key = lanternway_server::read_sealing_key(&Keyring::new(&config.keys))?;
    let sealing_public = sealing_key.public();
    let archive = Archive::open(&config.data_dir, &network, Clock::system())?;
    archive.keep_long_history();
    archive.build_ahead();
    let mut limits = Limits::default();
    limits.capacity_kb_s = config.capacity.unwrap_or(limits.capacity_kb_s);
    let listen = resolve(&config.listen).await?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let server = Server::bind(listen, archive.clone(), limits)
        .map_err(|cause| CacheError::Listen {
            address: listen,
            cause,
        })?
        .with_key(sealing_key)
        .behind(&config.proxies)
        .with_cores(cores.min(USEFUL_CORES));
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
    let status = Arc::new(Status {
        network_name: network.file().name.to_string(),
        description: description.clone(),
        archive: archive.clone(),
        gate: server.gate(),
        checkup: Checkup::new(server.metrics()),
        parts: Default::default(),
        listing: Mutex::new(Listing::Untold(match &addresses {
            Ok(_) => Finding::good(ASKING),
            Err(finding) => finding.clone(),
        })),
    });
    if listen.ip().is_loopback()
        && config.address.is_some()
        && !current.contains(&server.local_addr())
    {
        status.checkup.expect_proxy();
    }
    let agent = Agent::new(network.clone(), key, description.clone()).keeping(margin);
    let probes = agent.responder();
    let follower = Follower::new(
        network.clone(),
        archive.clone(),
        server.gate(),
        description.address().or(Some(listen)),
    );
    let announce = async {
        let addresses = match addresses.inspect_err(Finding::log) {
            Ok(addresses) => addresses,
            Err(_) => {
                let found = Addresses::await_usable(network.clone(), endpoints(&config)).await;
                description.edit(|it| set_addresses(&mut it.profile, found.current()));
                *status.listing.lock().expect("no panic under the lock") =
                    Listing::Untold(Finding::good(ASKING));
                found
            }
        };
        let report = |event: Event<'_>| {
            event.log();
            status.note(&event);
            ControlFlow::Continue(())
        };
        // An agent that has no list to judge its receipt by fetches the whole text from an authority.
        follower.first_document().await;
        tokio::select! {
            never = addresses.follow(&description) => never,
            never = agent.run(|| archive.newest(), report) => never,
        }
    };
    let routes = Arc::new(Routes {
        network: network.clone(),
        status: status.clone(),
        probes,
        courier: Courier::of_a_cache(),
        metrics: server.metrics(),
    });
    let _private_port = match &config.private_listen {
        Some(endpoint) => {
            let (address, routes) = (resolve(endpoint).await?, routes.clone());
            let opened = PrivatePort::open(address, move |uri| routes.monitoring(uri.path()));
            Some(opened.map_err(|cause| CacheError::Listen { address, cause })?)
        }
        None => None,
    };
    let upkeep = async {
        tokio::select! {
            never = follower.run() => never,
            never = announce => never,
            never = check_up(&network, &description, &status.checkup) => never,
            never = status.parts.run(&archive) => never,
            never = status.log_changes() => never,
        }
    };
    tokio::select! {
        never = server.serve(move |request| routes.clone().reply(request)) => Ok(never),
        never = only_when_woken(upkeep) => Ok(never),
    }
}

async fn resolve(endpoint: &Endpoint) -> Result<SocketAddr, CacheError> {
    let address = listen_address(&endpoint.to_string()).await;
    address.map_err(|cause| CacheError::Resolve {
        endpoint: endpoint.clone(),
        cause,
    })
}

/// Keeps a second cache out, whose start would clear away this one's drafts.
fn claim(data_dir: &Path) -> Result<File, FileError> {
    lanternway_files::check_not_an_authoritys(data_dir)?;
    create_dir(data_dir).map_err(|error| FileError::new(data_dir, error))?;
    // A relay's agent may share the folder, and locks that itself. A cache on a full or read-only disk still serves.
    let inner = data_dir.join(LOCK_FOLDER);
    let has_inner = create_dir(&inner).and_then(|()| File::open(&inner)).is_ok();
    lock_dir(
        if has_inner { &inner } else { data_dir },
        "another server is using this folder; each needs its own data_dir",
    )
}

fn endpoints(config: &Config) -> Vec<Endpoint> {
    (config.address.clone()).unwrap_or_else(|| vec![config.listen.clone()])
}

/// The inner error is for a cache that can serve, but not be listed.
async fn public_addresses(
    network: &Arc<Network>,
    config: &Config,
) -> Result<Result<Addresses, Finding>, CacheError> {
    match Addresses::resolve(network.clone(), endpoints(config)).await {
        Ok(addresses) => Ok(Ok(addresses)),
        Err(AddressError::Refused(cause)) => Ok(Err(Finding::bad(format!(
            "not asking to be listed: set `address` to where clients reach this cache ({cause})"
        )))),
        Err(error) => Err(CacheError::Address(error)),
    }
}

struct Routes {
    network: Arc<Network>,
    status: Arc<Status>,
    probes: Responder,
    courier: Courier,
    metrics: Arc<Metrics>,
}

impl Routes {
    async fn reply(self: Arc<Self>, request: Request<Bytes>) -> Response<Bytes> {
        match request.uri().path() {
            path if let Some(reply) = self.monitoring(path) => reply,
            path if let Some(question) = path.strip_prefix(wire::TESTIMONY_PREFIX) => {
                let peer: SocketAddr = *(request.extensions().get()).expect("the server adds it");
                let (member, own) = (|identity| self.member(identity), |_: &_| not_found());
                self.courier.reply(question, peer.ip(), member, own).await
            }
            _ => self.probes.reply(&request).unwrap_or_else(not_found),
        }
    }

    fn monitoring(&self, path: &str) -> Option<Response<Bytes>> {
        Some(match path {
            "/" => typed("text/html; charset=utf-8", self.status.page()),
            wire::HEALTH_PATH => match self.status.health() {
                (true, text) => text_reply(StatusCode::OK, text),
                (false, text) => text_reply(StatusCode::SERVICE_UNAVAILABLE, text),
            },
            wire::METRICS_PATH => typed(Metrics::CONTENT_TYPE, self.metrics.render()),
            _ => return None,
        })
    }

    /// The member of the newest list's committee that has this identity.
    fn member(&self, identity: PublicKey) -> Option<Member> {
        let mut trust = Trust::new(self.network.clone());
        (self.status.archive.newest()).inspect(|newest| trust.learn(newest));
        let mut members = trust.committee().members().iter();
        members.find(|it| it.identity == identity).cloned()
    }
}

fn not_found() -> Response<Bytes> {
    text_reply(StatusCode::NOT_FOUND, "no such path on a directory cache")
}

fn typed(media_type: &'static str, body: String) -> Response<Bytes> {
    let mut reply = Response::new(body.into());
    let media_type = HeaderValue::from_static(media_type);
    reply.headers_mut().insert(CONTENT_TYPE, media_type);
    reply
}
