//! `lanternway relay --config`: one agent for all the relays of a host.

use anyhow::ensure;
use lanternway_relay::{Host, HostConfig};
use serde_json::json;

use crate::output::Output;

pub async fn run(config: HostConfig, output: &Output) -> anyhow::Result<()> {
    lanternway_server::raise_open_files_limit();
    let names = Vec::from_iter(config.relays.keys().cloned());
    let mut text = format!("Relays in {}: {}", config.file.display(), names.len());
    let host = Host::open(config).await?;
    let url = host.status_address().map(|it| format!("http://{it}"));
    text.extend(
        url.iter()
            .map(|url| format!(". Their health is at {url}/health")),
    );
    if let Err(error) = output.report(&json!({ "relays": names, "status": url }), text) {
        tracing::warn!("{error:#}");
    }
    match host.run().await {}
}

pub fn check(config: &HostConfig, output: &Output) -> anyhow::Result<()> {
    let (mut relays, mut lines, mut faults) = (Vec::new(), Vec::new(), Vec::new());
    for (name, relay) in &config.relays {
        let Ok(relay) = relay.as_ref().inspect_err(|it| faults.push(it.to_string())) else {
            continue;
        };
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
