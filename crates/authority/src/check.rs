//! What a start would refuse, found without starting and beside an authority that runs.

use std::path::Path;

use lanternway_files::{config::FileError, keyring::Keyring};
use lanternway_format::{Network, Period, Signer};
use lanternway_judge::BandwidthFile;
use lanternway_net::Clock;

use crate::{
    Config,
    files::{id_files, voids},
    store::{self, Store},
};

/// Checks all of a configuration but its ports and its rights to folders, and changes nothing. Returns it with what a start would only warn of.
pub fn check(config_file: &Path) -> Result<(Config, Vec<String>), FileError> {
    let (config, network) = read(config_file)?;
    // A start would go on without its sanctions, which nobody intends.
    (config.reject_files.iter().chain(&config.bad_exits_files))
        .try_for_each(|it| id_files::check(&id_files::locate(config_file, it)))?;
    let keyring = Keyring::new(&config.keys);
    let identity = own_signer(&keyring, &config)?.identity;
    config.check_leases()?;
    Store::check_pledges(&config.keys)?;
    Store::check_data(&config, network.id(), identity)?;
    store::check_runtime_dir(&store::runtime_dir(&config, &identity))?;

    let schedule = network.schedule();
    let round = schedule.round_at(Clock::system().now()).max(Period(1));
    let signers = keyring.signers()?;
    let can_sign = |it: &Signer| it.identity == identity && it.certificate.covers(schedule, round);
    if !signers.iter().flatten().any(can_sign) {
        let cause = format!(
            "no signing key in it is good for period {round}; check the clock, or run `lanternway keys rotate`"
        );
        return Err(FileError::new(&config.keys, cause));
    }

    let (revocations, handovers) = (keyring.revocations()?, keyring.handovers(&network)?);
    let is_newcomer =
        (handovers.iter().flatten()).any(|it| it.handover.member.identity == identity);
    let faults = (signers.into_iter().filter_map(Result::err))
        .chain(revocations.into_iter().filter_map(Result::err))
        .chain(handovers.into_iter().filter_map(Result::err))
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

/// The configuration and its network file, if a start may use them.
pub(crate) fn read(config_file: &Path) -> Result<(Config, Network), FileError> {
    let config = Config::load(config_file)?;
    (config.check_apart()).map_err(|cause| FileError::new(config_file, cause))?;
    let network = lanternway_files::read_network(&config.network)?;
    voids::check(&config.keys, &network, &config.network)?;
    voids::check_is_whole(&config, &network)?;
    Ok((config, network))
}

/// The newest signing key. A successor's may lie in the folder too, and then the data folder tells whose this host is.
pub(crate) fn own_signer(keyring: &Keyring, config: &Config) -> Result<Signer, FileError> {
    let newest = keyring.signer()?;
    let signers: Vec<_> = keyring.signers()?.into_iter().flatten().collect();
    let Some(other) = signers.iter().rfind(|it| it.identity != newest.identity) else {
        return Ok(newest);
    };
    let owner = Store::owner(config)?;
    let own = signers.iter().rfind(|it| Some(it.identity) == owner);
    own.cloned().ok_or_else(|| {
        let (one, other) = (other.certificate.serial, newest.certificate.serial);
        let cause = format!(
            "signing-{one}.key and signing-{other}.key belong to different authorities; each needs its own `keys` and `data_dir`"
        );
        FileError::new(&config.keys, cause)
    })
}
