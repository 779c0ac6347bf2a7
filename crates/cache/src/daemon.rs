//! The cache: an archive, a server, a follower and an announcer, run together.

use std::convert::Infallible;
use std::fs::File;
use std::future::pending;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use http::StatusCode;
use lanternway_announce::{
    AddressError, Addresses, Agent, Command, Description, Event, Margin, describe, set_addresses,
};
use lanternway_files::config::{FileError, read_or_create_key, set_aside_damaged_key};
use lanternway_files::{FolderLock, create_dir, create_private_dir, keyring::Keyring};
use lanternway_format::{Network, Role, SecretKey};
use lanternway_net::accept::listen_address;
use lanternway_net::seal::SealingKey;
use lanternway_net::{Backoff, Clock, Endpoint};
use lanternway_server::{
    Archive, ArchiveError, Checkup, Courier, Finding, Follower, Limits, Meter, PrivatePort,
    Probers, Server, only_when_woken, restarted, text_reply,
};
use tokio::sync::watch;

use crate::Config;
use crate::cap::{Cap, Mode};
use crate::own_ports::check_up;
use crate::probers;
use crate::routes::Routes;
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

/// Checks all of a configuration but its ports and its rights to folders, and changes nothing. Returns what a start
/// would only warn of.
pub async fn check(config: &Config) -> Result<Vec<String>, CacheError> {
    let network = survey(config)?;
    Archive::check(&config.data_dir, &network)?;
    // A start would replace a damaged key, though the network file may name it.
    Keyring::new(&config.keys).check_own_keys()?;
    let unlisted = public_addresses(&network, config).await?.err();
    Ok(Vec::from_iter(unlisted.map(|finding| finding.text)))
}

/// The steps of a start that change nothing.
fn survey(config: &Config) -> Result<Arc<Network>, FileError> {
    let network = lanternway_files::read_network(&config.network)?;
    lanternway_files::check_not_an_authoritys(&config.data_dir)?;
    Ok(network.into())
}

fn prepare(config: Config, margin: Margin) -> Result<Cache, CacheError> {
    let network = survey(&config)?;
    // First, since it may be the parent of the other.
    create_private_dir(&config.keys)?;
    let lock = claim(&config.data_dir)?;
    for name in [KEY_FILE, lanternway_files::keyring::SEALING_KEY_FILE] {
        if let Some(damage) = set_aside_damaged_key(&config.keys.join(name))? {
            tracing::error!(
                "{damage}; it was set aside as damaged, and a new key is made. If the network file names the old one, restore it from a backup"
            );
        }
    }
    let archive = Archive::open(&config.data_dir, &network, Clock::system())?;
    archive.keep_long_history();
    archive.build_ahead();
    let meter = Meter::default();
    let key = read_or_create_key(&config.keys.join(KEY_FILE))?;
    Ok(Cache {
        probers: probers::read(&config.data_dir, key.public()),
        key,
        sealing_key: lanternway_server::read_sealing_key(&Keyring::new(&config.keys))?.into(),
        cap: Cap::open(&config, network.schedule().length, meter.clone()),
        config,
        network,
        archive,
        meter,
        margin,
        command: Command::default(),
        routes: watch::Sender::default(),
        _lock: lock,
    })
}

async fn serve(config: Config, margin: Margin) -> Result<Infallible, CacheError> {
    let cache = prepare(config, margin)?;
    let serve = async {
        let mut port = bind(&cache).await?;
        let _private_port = open_private_port(&cache).await?;
        loop {
            let cap = serve_until_closed(&cache, port).await;
            port = reopen(&cache, cap).await;
        }
    };
    tokio::select! {
        never = only_when_woken(probers::keep(&cache.config.data_dir, &cache.probers)) => Ok(never),
        failure = serve => failure,
        Some(never) = only_when_woken(async { Some(cache.cap.as_ref()?.run().await) }) => Ok(never),
    }
}

/// What outlasts a closing.
struct Cache {
    config: Config,
    network: Arc<Network>,
    archive: Archive,
    meter: Meter,
    margin: Margin,
    /// Only its operator starts it, so a reopening undoes no farewell.
    command: Command,
    cap: Option<Arc<Cap>>,
    key: SecretKey,
    probers: Probers,
    sealing_key: Arc<SealingKey>,
    /// Those of the latest opening, for the private port.
    routes: watch::Sender<Option<Arc<Routes>>>,
    _lock: FolderLock,
}

/// All that an opening needs, and may fail to get.
struct Port {
    server: Server,
    listen: SocketAddr,
    capacity_kb_s: u32,
    addresses: Result<Addresses, Finding>,
}

async fn bind(cache: &Cache) -> Result<Port, CacheError> {
    let config = &cache.config;
    let listen = resolve(&config.listen).await?;
    let limits = limits(config, cache.cap.as_deref());
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut server = Server::bind(listen, cache.archive.clone(), limits)
        .map_err(|cause| CacheError::Listen {
            address: listen,
            cause,
        })?
        .with_key(cache.sealing_key.clone())
        .tested_by(cache.probers.clone())
        .behind(&config.proxies)
        .with_cores(cores.min(USEFUL_CORES));
    if cache.cap.is_some() {
        server = server.with_meter(cache.meter.clone());
    }
    tracing::info!(listen = %server.local_addr(), identity = %cache.key.public(), sealing_key = %server.sealing_key(), "the cache is listening");
    Ok(Port {
        server,
        listen,
        capacity_kb_s: limits.capacity_kb_s,
        addresses: public_addresses(&cache.network, config).await?,
    })
}

/// Anyone could spend the cap on pages, so this alone stays open through a closing.
async fn open_private_port(cache: &Cache) -> Result<Option<PrivatePort>, CacheError> {
    let Some(endpoint) = &cache.config.private_listen else {
        return Ok(None);
    };
    let (address, routes) = (resolve(endpoint).await?, cache.routes.subscribe());
    let opened = PrivatePort::open(address, move |uri| match routes.borrow().clone() {
        Some(routes) => routes.monitoring(uri.path()),
        None => Some(text_reply(StatusCode::SERVICE_UNAVAILABLE, "starting")),
    });
    (opened.map(Some)).map_err(|cause| CacheError::Listen { address, cause })
}

/// A name server may be down just then, or the port in use. A cache that has started doesn't exit over that.
async fn reopen(cache: &Cache, cap: &Cap) -> Port {
    let mut retry = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
    loop {
        cap.until(|mode| mode != Mode::Closed).await;
        let port = bind(cache).await;
        (cap.obstacle).send_replace(port.as_ref().err().map(CacheError::to_string));
        match port {
            Ok(port) => return port,
            Err(_) => tokio::time::sleep(retry.pause(rand::random())).await,
        }
    }
}

/// Returns only once a cap has closed the cache.
async fn serve_until_closed(cache: &Cache, port: Port) -> &Cap {
    let Cache {
        config,
        network,
        archive,
        meter,
        margin,
        cap,
        key,
        ..
    } = cache;
    let Port {
        server,
        listen,
        capacity_kb_s: capacity,
        addresses,
    } = port;
    let nickname = config
        .nickname
        .unwrap_or_else(|| DEFAULT_NICKNAME.parse().expect("a nickname"));
    let current = addresses.as_ref().map_or(&[][..], Addresses::current);
    let mut descriptor = describe(Role::Cache, key.public(), nickname, current, capacity);
    descriptor.profile.onion_key = server.sealing_key();
    let description = Description::from(descriptor);
    let status = Arc::new(Status {
        network_name: network.file().name.to_string(),
        description: description.clone(),
        archive: archive.clone(),
        gate: server.gate(),
        checkup: Checkup::new(server.metrics()),
        parts: Default::default(),
        cap: cap.clone(),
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
    let agent = Agent::new(network.clone(), key.clone(), description.clone())
        .keeping(margin.clone())
        .continuing(cache.command.clone())
        .through(Arc::new(meter.clone()));
    let (probes, probe_log) = (agent.responder(), agent.probe_log());
    let follower = Follower::new(
        network.clone(),
        archive.clone(),
        server.gate(),
        description.address().or(Some(listen)),
    )
    .over(Arc::new(meter.clone()));
    let announce = async {
        let addresses = match addresses.inspect_err(Finding::log) {
            Ok(addresses) => addresses,
            Err(_) => {
                let found = Addresses::await_usable(network.clone(), endpoints(config)).await;
                description.edit(|it| set_addresses(&mut it.profile, found.current()));
                *status.listing.lock().expect("no panic under the lock") =
                    Listing::Untold(Finding::good(ASKING));
                found
            }
        };
        let report = |event: Event<'_>| {
            // The agent would complain of what a rest is meant to do.
            if !cap.as_ref().is_some_and(|cap| cap.is_away()) {
                event.log();
            }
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
        courier: Courier::of_a_cache().with_meter(meter.clone()),
        metrics: server.metrics(),
    });
    cache.routes.send_replace(Some(routes.clone()));
    let upkeep = async {
        tokio::select! {
            never = restarted("the follower", || follower.run()) => never,
            never = announce => never,
            never = check_up(network, &description, &status.checkup) => never,
            never = status.parts.run(archive) => never,
            never = status.log_changes() => never,
        }
    };
    let closed = async {
        let Some(cap) = cap else {
            return pending().await;
        };
        tokio::select! {
            never = cap.steer(&probe_log) => match never {},
            () = cap.until(|mode| mode == Mode::Closed) => cap,
        }
    };
    tokio::select! {
        // First, so that a cache that starts at rest answers no probe.
        biased;
        cap = only_when_woken(closed) => cap,
        never = only_when_woken(upkeep) => match never {},
        never = server.serve(move |request| routes.clone().reply(request)) => match never {},
    }
}

fn limits(config: &Config, cap: Option<&Cap>) -> Limits {
    let wanted = config.capacity.unwrap_or(Limits::default().capacity_kb_s);
    let capacity_kb_s = cap.map_or(wanted, |cap| wanted.min(cap.most_capacity_kb_s()));
    if capacity_kb_s < wanted {
        tracing::info!("`monthly_traffic` limits its capacity to {capacity_kb_s} kB/s");
    }
    Limits {
        capacity_kb_s,
        ..Limits::default()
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
fn claim(data_dir: &Path) -> Result<FolderLock, FileError> {
    create_dir(data_dir).map_err(|error| FileError::new(data_dir, error))?;
    // A relay's agent may share the folder, and locks that itself. A cache on a full or read-only disk still serves.
    let inner = data_dir.join(LOCK_FOLDER);
    let has_inner = create_dir(&inner).and_then(|()| File::open(&inner)).is_ok();
    FolderLock::take(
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

#[cfg(test)]
mod tests;
