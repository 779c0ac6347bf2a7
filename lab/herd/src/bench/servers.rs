//! What answers a bench's clients.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::future::join_all;
use lanternway_cache::Config;
use lanternway_format::Timestamp;
use lanternway_net::http::{self, Request, StatusCode};
use lanternway_net::{Tcp, wire};
use lanternway_server::{Archive, Limits, Server};
use lanternway_testnet::Process;
use serde::{Deserialize, Serialize};

use super::history::History;
use super::{Plan, nginx, own_command, tor_sizes};
use crate::preload::before_path;
use crate::visit::instant;

/// Where the history is published, in place of all nine authorities. The namespace is the run's
/// own, so its ports are free.
pub(super) const ORIGIN: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 9030);
const FIRST_CACHE: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);

/// What stands at the caches' addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Servers {
    /// Real caches
    Caches,
    /// Preloader nginx, with the same replies as files and a fixed list of hints
    Nginx,
    /// Preloader nginx with files of Tor's sizes, and the load spread evenly
    TorSizes,
}

pub(super) fn addresses(count: usize) -> Vec<SocketAddr> {
    let ip = |index| Ipv4Addr::from_bits(FIRST_CACHE.to_bits() + index as u32);
    (0..count)
        .map(|index| (ip(index), ORIGIN.port()).into())
        .collect()
}

/// Starts one process for each cache.
pub(super) async fn start(plan: &Plan, history: &History) -> anyhow::Result<Vec<Process>> {
    let root = plan.folder.join("files");
    std::fs::create_dir(&root)?;
    match plan.servers {
        Servers::Caches => publish(plan, history).await?,
        Servers::Nginx => write_replies(history, &root)?,
        Servers::TorSizes => tor_sizes::write_files(&root)?,
    }
    let start_one = |(index, address): (usize, &SocketAddr)| {
        let folder = plan.folder.join(format!("cache{index}"));
        std::fs::create_dir(&folder)?;
        match plan.servers {
            Servers::Caches => start_cache(plan, index, &folder),
            Servers::Nginx => nginx::start(*address, &root, &fixed_hints(plan, index), &folder),
            Servers::TorSizes => nginx::start(*address, &root, "", &folder),
        }
    };
    let processes = plan.addresses.iter().enumerate().map(start_one);
    let processes = processes.collect::<anyhow::Result<_>>()?;
    let path = match plan.servers {
        Servers::TorSizes => format!("/{}", tor_sizes::SIZES_BYTES[0]),
        _ => before_path(history.documents[1].1.period()),
    };
    let ready = join_all(
        plan.addresses
            .iter()
            .map(|address| await_file(*address, &path)),
    );
    let top = history.network.schedule().valid_after(plan.period);
    let ready = tokio::time::timeout_at(instant(top), ready).await;
    ready.context("the servers weren't ready by the top of the period")?;
    Ok(processes)
}

async fn await_file(server: SocketAddr, path: &str) {
    let server = server.into();
    let ask = || http::send(&Tcp, &server, http::get(path));
    while !ask().await.is_ok_and(|reply| reply.status().is_success()) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

pub(super) async fn run_cache(config: &Path) -> anyhow::Result<()> {
    lanternway_cache::run(Config::load(config)?).await?;
    Ok(())
}

fn start_cache(plan: &Plan, index: usize, folder: &Path) -> anyhow::Result<Process> {
    let config = Config {
        network: plan.folder.join("network.toml"),
        keys: folder.join("keys"),
        data_dir: folder.join("data"),
        listen: plan.addresses[index].into(),
        address: None,
        nickname: None,
        capacity: Some(
            plan.bench
                .caches
                .advertised(index, plan.addresses.len(), plan.seed),
        ),
    };
    let path = folder.join("cache.toml");
    std::fs::write(&path, toml::to_string(&config)?)?;
    let mut command = own_command("cache", &path)?;
    command.stderr(std::fs::File::create(folder.join("log"))?);
    Ok(Process::spawn(command)?)
}

/// Serves each document from the time at which it is published, as an authority would.
async fn publish(plan: &Plan, history: &History) -> anyhow::Result<()> {
    let archive = Archive::open(&plan.folder.join("origin"), &history.network)?;
    for (published, document) in history.documents.clone() {
        if published <= Timestamp::now() {
            archive.insert(document)?;
            continue;
        }
        let archive = archive.clone();
        tokio::spawn(async move {
            tokio::time::sleep_until(instant(published)).await;
            // It fails only once the run is over and its folder gone; before, clients would tell.
            tokio::task::block_in_place(|| archive.insert(document))
        });
    }
    let limits = Limits {
        capacity_kb_s: u32::MAX,
        ..Limits::default()
    };
    let server = Server::bind(ORIGIN, archive, limits)?;
    server.gate().open();
    let refuse = |_: Request<Bytes>| async {
        lanternway_server::text_reply(StatusCode::SERVICE_UNAVAILABLE, "a bench takes no uploads")
    };
    tokio::spawn(server.serve(refuse));
    Ok(())
}

/// Writes what a cache would send in the wave's period, at the same paths.
fn write_replies(history: &History, root: &Path) -> anyhow::Result<()> {
    let write = |path: String, bytes: &[u8]| {
        let path = root.join(path.trim_start_matches('/'));
        std::fs::create_dir_all(path.parent().unwrap_or(root))?;
        std::fs::write(path, bytes)
    };
    let documents = history.documents.iter().map(|(_, document)| document);
    let documents: Vec<_> = documents
        .filter(|document| document.period() <= history.period)
        .collect();
    let (target, bases) = documents
        .split_last()
        .expect("the wave's period has a document");
    for pair in documents.windows(2) {
        let parent = lanternway_codec::encode(Some(pair[1].body()), pair[0]);
        write(before_path(pair[1].period()), &parent)?;
    }
    let snapshot = lanternway_codec::encode(None, target);
    write(wire::update_path(0), &snapshot)?;
    write(wire::next_path(0), &snapshot)?;
    for base in bases {
        let delta = lanternway_codec::encode(Some(base.body()), target);
        write(wire::update_path(base.period().0), &delta)?;
    }
    Ok(())
}

/// Without hints every cold client would stay with the fallbacks, which would flatter the cache.
/// Between them, the fallbacks' lists cover the caches evenly.
fn fixed_hints(plan: &Plan, index: usize) -> String {
    let first = index * plan.addresses.len() / plan.bench.fallback_count;
    let others = plan.addresses.iter().copied().cycle().skip(first);
    let hints = wire::format_hints(others.take(plan.addresses.len()));
    let (path, header) = (wire::update_path(0), wire::CACHES);
    format!("location = {path} {{ add_header {header} \"{hints}\"; }}")
}
