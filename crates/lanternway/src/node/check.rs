//! `--check`: whether a server could start by a configuration file. It changes nothing, and works beside one that runs.

use std::io::ErrorKind;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use lanternway_monitor::NoPass;
use lanternway_net::{Endpoint, accept};
use serde_json::json;

use crate::output::Output;

pub async fn authority(file: &Path) -> anyhow::Result<Vec<String>> {
    let (config, mut warnings) = lanternway_authority::check(file).await?;
    let ports = [&config.listen, &config.peer_listen].into_iter();
    let ports = Vec::from_iter(ports.chain(&config.private_listen));
    warnings.extend(check_host([&config.keys, &config.data_dir], &ports).await?);
    check_datagrams(&config.listen).await?;
    Ok(warnings)
}

pub async fn cache(file: &Path) -> anyhow::Result<Vec<String>> {
    let config = lanternway_cache::Config::load(file)?;
    let mut warnings = lanternway_cache::check(&config).await?;
    let ports = Vec::from_iter([&config.listen].into_iter().chain(&config.private_listen));
    warnings.extend(check_host([&config.keys, &config.data_dir], &ports).await?);
    check_datagrams(&config.listen).await?;
    Ok(warnings)
}

pub fn report(
    file: &Path,
    found: anyhow::Result<Vec<String>>,
    output: &Output,
) -> anyhow::Result<()> {
    let warnings = found.map_err(|error| NoPass::Failed(format!("{error:#}")))?;
    let lines = String::from_iter(warnings.iter().map(|it| format!("warning: {it}\n")));
    let text = format!("{lines}{} is good", file.display());
    output.conclude(&json!({ "warnings": warnings }), text, Ok(()))
}

/// Returns what only a start can settle.
pub async fn check_host<'a>(
    folders: impl IntoIterator<Item = &'a PathBuf>,
    ports: &[&Endpoint],
) -> anyhow::Result<Vec<String>> {
    folders
        .into_iter()
        .try_for_each(|it| lanternway_files::check_dir(it))?;
    let (mut warnings, mut addresses) = (Vec::new(), Vec::new());
    for endpoint in ports {
        let failure = || format!("can't listen on {endpoint}");
        let address = accept::listen_address(&endpoint.to_string()).await;
        let address = address.with_context(failure)?;
        ensure!(
            !addresses
                .iter()
                .any(|it| accept::covers(*it, address) || accept::covers(address, *it)),
            "{endpoint} is named twice; each listener needs a port"
        );
        addresses.push(address);
        let Err(error) = accept::bind(address) else {
            continue;
        };
        let unless = match error.kind() {
            ErrorKind::AddrInUse => "this server has it already",
            ErrorKind::PermissionDenied => "its service may use low ports, as the packaged one may",
            _ => return Err(error).with_context(failure),
        };
        warnings.push(format!(
            "{}: {error}; a start fails unless {unless}",
            failure()
        ));
    }
    Ok(warnings)
}

/// A server has its public port for both protocols. So if TCP is free, whoever has UDP is another program.
async fn check_datagrams(public: &Endpoint) -> anyhow::Result<()> {
    let address = accept::listen_address(&public.to_string()).await?;
    if let Ok(_stream) = accept::bind(address) {
        UdpSocket::bind(address).with_context(|| format!("can't listen on {public} for UDP"))?;
    }
    Ok(())
}
