//! Whether a host's relays could start. It takes each start's own steps, writes nothing, and works beside a running host.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use lanternway_format::Network;

use super::HostConfig;
use crate::claims::Claims;
use crate::family::Neighbours;
use crate::folder::Folder;
use crate::relay::Berth;
use crate::{Relay, RelayConfig, RelayError};

/// What [`HostConfig::check`] has found. Each names its relay.
#[derive(Debug, Default)]
pub struct Findings {
    /// Why relays can't start.
    pub faults: Vec<String>,
    /// What they would start with.
    pub warnings: Vec<String>,
}

impl HostConfig {
    /// Fails only for what all relays need. It opens no port, and asks no authority.
    pub async fn check(&self) -> Result<Findings, RelayError> {
        let network = Arc::new(lanternway_files::read_network(&self.network)?);
        lanternway_files::check_not_an_authoritys(&self.data_dir)?;
        lanternway_files::check_dir(&self.documents())?;
        let (claims, neighbours) = (Claims::default(), Neighbours::default());
        neighbours.folders.send_replace(self.family_keys());
        let berth = |(name, dir): (_, &PathBuf)| {
            let (place, neighbours) = (claims.place(dir), neighbours.clone());
            let berth = Arc::new(Berth { place, neighbours });
            berth.reserve(dir, self.relays.get(name).and_then(|it| it.as_ref().ok()));
            (name, berth)
        };
        let berths = BTreeMap::from_iter(self.folders.iter().map(berth));
        let mut findings = Findings::default();
        for (number, (name, config)) in (1..).zip(&self.relays) {
            let found = match config {
                Ok(config) => rehearse(&network, config, &berths[name], number).await,
                Err(fault) => {
                    findings.faults.push(fault.to_string());
                    continue;
                }
            };
            let named = |text| format!("relay {name}: {text}");
            match found {
                Ok(warnings) => findings.warnings.extend(warnings.into_iter().map(named)),
                Err(fault) => findings.faults.push(named(fault.to_string())),
            }
        }
        Ok(findings)
    }
}

/// `number` stands for a port that the system would pick.
async fn rehearse(
    network: &Arc<Network>,
    config: &RelayConfig,
    berth: &Arc<Berth>,
    number: u16,
) -> Result<Vec<String>, RelayError> {
    berth.place.await_turn().await?;
    let (folder, key) = (
        Folder::look_at(&config.dir)?,
        config.identity_key.as_deref(),
    );
    let relay = Relay::in_folder(network.clone(), folder, key, true)?.at(berth.clone());
    let listen = &config.settings.listen;
    let address = lanternway_net::accept::listen_address(listen).await;
    let address = address.map_err(|cause| RelayError::Listen {
        address: listen.clone(),
        cause,
    })?;
    let port = Some(address.port()).filter(|it| *it != 0).unwrap_or(number);
    (relay.rehearse(config.clone(), SocketAddr::new(address.ip(), port))).await
}
