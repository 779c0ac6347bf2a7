//! `lanternway relay --config`: one agent for all the relays of a host.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use lanternway_net::accept::listen_address;
use lanternway_relay::{Host, HostConfig, RelayConfig};
use lanternway_server::PrivatePort;
use serde_json::json;

use super::status;
use crate::output::Output;
use crate::signals;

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

pub fn check(config: &HostConfig, output: &Output) -> anyhow::Result<()> {
    let (mut relays, mut lines, mut faults) = (Vec::new(), Vec::new(), Vec::new());
    let mut holders = BTreeMap::new();
    for (name, relay) in &config.relays {
        let Ok(relay) = relay.as_ref().inspect_err(|it| faults.push(it.to_string())) else {
            continue;
        };
        for own in unshareable(relay)? {
            if let Some(other) = holders.insert(own.clone(), name) {
                faults.push(format!("relays {other} and {name} both have the {own}"));
            }
        }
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
    ensure!(faults.is_empty(), "{}", faults.join("\n"));
    lanternway_files::read_network(&config.network)?;
    lines.push(format!("{} is well formed", config.file.display()));
    output.report(&json!({ "relays": relays }), lines.join("\n"))
}

/// What no other relay of the host may have, as far as the file shows it.
fn unshareable(relay: &RelayConfig) -> anyhow::Result<Vec<String>> {
    let mut all = Vec::new();
    for (what, path) in [
        ("folder", Some(&relay.dir)),
        ("identity key", relay.identity_key.as_ref()),
    ] {
        let Some(path) = path else { continue };
        let path = PathBuf::from_iter(std::path::absolute(path)?.components());
        all.push(format!("{what} {}", path.display()));
    }
    let settings = &relay.settings;
    let first = (settings.addresses.first()).map_or(settings.listen.clone(), |it| it.to_string());
    // The system picks another port for each.
    all.extend((!first.ends_with(":0")).then(|| format!("address {first}")));
    Ok(all)
}
