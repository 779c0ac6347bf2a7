//! What a start would refuse, found without starting and beside an authority that runs.

use std::{path::Path, sync::Arc};

use lanternway_files::config::FileError;
use lanternway_format::{Network, Period, PublicKey, Signer};
use lanternway_judge::{BandwidthFile, Knowledge, Policy};
use lanternway_net::Clock;
use lanternway_protocol::Stored;
use lanternway_server::Archive;

use crate::{
    Config, Error,
    files::id_files,
    opening::{self, Opened, Opener},
    store::Store,
};

struct Rehearsal;

impl Opener for Rehearsal {
    type Store = ();
    type Archive = ();

    fn store(
        &self,
        config: &Config,
        network: &Network,
        identity: PublicKey,
    ) -> Result<((), Stored), Error> {
        Ok(((), Store::rehearse(config, network.id(), identity)?))
    }

    async fn archive(&self, folder: &Path, network: &Arc<Network>) -> Result<((), bool), Error> {
        Ok((Archive::check(folder, network)?, false))
    }
}

/// Takes a start's steps, but for those of its ports, and changes nothing. Returns the configuration, with what a start would only warn of.
pub async fn check(config_file: &Path) -> Result<(Config, Vec<String>), Error> {
    let Opened {
        config,
        network,
        keyring,
        signer,
        stored,
        ..
    } = opening::open(config_file, &Rehearsal).await?;
    let identity = signer.identity;
    let knowledge = Knowledge::new(network.clone(), &identity, Policy::default());
    opening::restore(&network, &signer, knowledge, stored, None)?;

    // A start would go on without its sanctions, or without a key to sign with, which nobody intends.
    let emptied = (config.reject_files.iter().chain(&config.bad_exits_files))
        .filter_map(|it| id_files::check(&id_files::locate(config_file, it)).transpose())
        .collect::<Result<Vec<_>, _>>()?;
    let schedule = network.schedule();
    let round = schedule.round_at(Clock::system().now()).max(Period(1));
    let signers = keyring.signers()?;
    let can_sign = |it: &Signer| it.identity == identity && it.certificate.covers(schedule, round);
    if !signers.iter().flatten().any(can_sign) {
        let cause = format!(
            "no signing key in it is good for period {round}; check the clock, or run `lanternway keys rotate`"
        );
        return Err(FileError::new(&config.keys, cause).into());
    }

    let (revocations, handovers) = (keyring.revocations()?, keyring.handovers(&network)?);
    let is_newcomer =
        (handovers.iter().flatten()).any(|it| it.handover.member.identity == identity);
    let faults = (signers.into_iter().filter_map(Result::err))
        .chain(revocations.into_iter().filter_map(Result::err))
        .chain(handovers.into_iter().filter_map(Result::err))
        .chain(emptied)
        .chain(keyring.check_names().err())
        .chain(keyring.check_own_keys().err())
        .chain((config.bandwidth_file.as_deref()).and_then(|it| BandwidthFile::load(it).err()));
    let mut warnings = Vec::from_iter(faults.map(|it| it.to_string()));
    if network.founders().seat_of(&identity).is_none() && !is_newcomer {
        warnings.push(format!(
            "neither the network file nor an installed hand-over gives {identity} a seat"
        ));
    }
    warnings.extend(
        (config.foreign_params()).map(|name| format!("this release reads no parameter `{name}`")),
    );
    Ok((config, warnings))
}
