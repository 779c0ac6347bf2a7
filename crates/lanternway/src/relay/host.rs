//! `lanternway relay --config`: one agent for all the relays of a host.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use lanternway_monitor::NoPass;
use lanternway_net::Endpoint;
use lanternway_net::accept::listen_address;
use lanternway_relay::{Findings, Host, HostConfig};
use lanternway_server::PrivatePort;
use serde_json::json;

use super::status;
use crate::node::check::check_host;
use crate::output::Output;
use crate::signals;

/// Each keeps five for its locks and its thread, and needs one to upload.
const FILES_PER_RELAY: u64 = 6;
const OWN_FILES: u64 = 32;

pub async fn run(config: HostConfig, output: &Output) -> anyhow::Result<()> {
    let names = Vec::from_iter(config.relays.keys().cloned());
    let (file, listen) = (config.file.display().to_string(), config.status.clone());
    let host = Host::open(config)?;
    let (mut text, mut url, mut _port) = (format!("Relays in {file}: {}", names.len()), None, None);
    if let Some(listen) = listen {
        let board = host.board();
        let routes = move |uri: &http::Uri| status::reply(&board.status(), uri.path());
        let opened = (listen_address(&listen).await).and_then(|it| PrivatePort::open(it, routes));
        _port = Some(opened.with_context(|| format!("{file}: cannot serve `status` on {listen}"))?);
        text += &format!(". Their health is at http://{listen}/health");
        url = Some(format!("http://{listen}"));
    }
    if let Err(error) = output.report(&json!({ "relays": names, "status": url }), text) {
        tracing::warn!("{error:#}");
    }
    host.run_until(signals::stopped()?).await;
    Ok(())
}

pub async fn check(file: &Path, output: &Output) -> anyhow::Result<()> {
    let found = async {
        let config = HostConfig::load(file)?;
        anyhow::Ok((warnings(&config).await?, config))
    };
    let (warnings, config) = (found.await).map_err(|it| NoPass::Failed(format!("{it:#}")))?;
    let (mut relays, mut lines) = (Vec::new(), Vec::new());
    for (name, relay) in &config.relays {
        let Ok(relay) = relay else { continue };
        let (settings, dir) = (&relay.settings, relay.dir.display().to_string());
        let addresses = Vec::from_iter(settings.addresses.iter().map(|it| it.to_string()));
        let place = addresses.first().unwrap_or(&settings.listen);
        lines.push(format!(
            "{name}: {} at {place}, in {dir}",
            settings.nickname
        ));
        relays.push(json!({
            "name": name,
            "dir": dir,
            "nickname": settings.nickname,
            "listen": settings.listen,
            "address": addresses,
            "probe_port": settings.probe_port,
            "bandwidth": settings.bandwidth,
            "exit_policy": settings.exit_policy,
            "contact": settings.contact,
        }));
    }
    lines.extend(warnings.iter().map(|it| format!("warning: {it}")));
    lines.push(format!("{} is good", file.display()));
    let json = json!({ "relays": relays, "warnings": warnings });
    output.conclude(&json, lines.join("\n"), Ok(()))
}

/// Fails if the host or any relay couldn't start.
async fn warnings(config: &HostConfig) -> anyhow::Result<Vec<String>> {
    let Findings {
        mut faults,
        mut warnings,
    } = config.check().await?;
    let (limit, count) = (
        lanternway_server::raise_open_files_limit(),
        config.relays.len(),
    );
    let needed = OWN_FILES + FILES_PER_RELAY * count as u64;
    if limit < needed {
        faults.push(format!(
            "{count} relays need {needed} open files, and the limit is {limit}; raise it, as with `ulimit -n` or `LimitNOFILE`"
        ));
    }
    let (mut holders, mut listens) = (BTreeMap::new(), BTreeSet::new());
    for (name, relay) in &config.relays {
        let Ok(relay) = relay else { continue };
        // A start would find its lock taken.
        let dir = PathBuf::from_iter(std::path::absolute(&relay.dir)?.components());
        if let Some(other) = holders.insert(dir, name) {
            let dir = relay.dir.display();
            faults.push(format!(
                "relays {other} and {name} both have the folder {dir}"
            ));
        }
        listens.insert(&relay.settings.listen);
    }
    ensure!(faults.is_empty(), "{}", faults.join("\n"));
    // Relays may share a port, and the system picks a free one in place of 0.
    let mut ports = Vec::new();
    for listen in listens.into_iter().filter(|it| !it.ends_with(":0")) {
        ports.push(Endpoint::from(listen_address(listen).await?));
    }
    ports.sort_by_cached_key(Endpoint::to_string);
    ports.dedup();
    if let Some(status) = &config.status {
        ports.push(listen_address(status).await?.into());
    }
    let folders = holders.keys().chain([&config.data_dir]);
    warnings.extend(check_host(folders, &Vec::from_iter(&ports)).await?);
    Ok(warnings)
}
