//! Notices that the network file on the disk is no longer the one that the authority runs by.

use std::path::{Path, PathBuf};

use lanternway_files::{config::FileError, read_network};
use lanternway_format::Network;
use lanternway_monitor::record::{CHANGED_NETWORK, NETWORK_FILE};

use super::{version::LastRead, voids};
use crate::{Config, state::State};

pub struct NetworkFile {
    path: PathBuf,
    keys: PathBuf,
    read: LastRead,
    are_voids_stored: bool,
}

impl NetworkFile {
    pub fn new(config: &Config) -> Self {
        Self {
            path: config.network.clone(),
            keys: config.keys.clone(),
            read: LastRead::default(),
            are_voids_stored: false,
        }
    }

    /// A hand-over's messages sign the void periods, so one that runs by an older file takes no part in it.
    pub fn poll(&mut self, state: &State) {
        if !self.are_voids_stored {
            let stored = voids::remember(&self.keys, &state.network);
            self.are_voids_stored =
                (state.record().note("record of void periods", stored)).is_some();
        }
        let read = |path: &Path| read(path, &self.keys, state);
        let Some(read) = self.read.if_changed(&self.path, read) else {
            // The last read was good, and a look that has hung since is over.
            state.record().note(NETWORK_FILE, Ok::<_, FileError>(()));
            return;
        };
        let mut record = state.record();
        let outcome = match record.note(NETWORK_FILE, read) {
            Some(network) if network.fingerprint() != state.network.fingerprint() => Err(
                FileError::new(&self.path, "it has changed, and is read only at a start"),
            ),
            _ => Ok(()),
        };
        record.note(CHANGED_NETWORK, outcome);
    }
}

/// The file, if the authority could start by it.
pub fn read(path: &Path, keys: &Path, state: &State) -> Result<Network, FileError> {
    match read_network(path)? {
        network if network.id() == state.network.id() => {
            voids::check(keys, &network, path).map(|()| network)
        }
        _ => Err(FileError::new(path, "it is now that of another network")),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::{Period, VoidPeriods, testing::TestNetwork};
    use lanternway_net::Clock;

    use super::*;

    #[test]
    fn a_changed_or_damaged_network_file_is_a_problem_until_it_is_as_it_was() {
        let net = TestNetwork::new(Clock::system().now(), Duration::from_secs(60));
        let (file, port) = (
            tempfile::NamedTempFile::new().unwrap(),
            "[::1]:9".parse().unwrap(),
        );
        let config = Config::new(file.path().into(), "k".into(), "d".into(), port, port);
        let mut watched = NetworkFile::new(&config);
        let state = State::new(
            net.network.clone(),
            net.signers[0].clone(),
            config,
            Clock::system(),
        );
        let mut problems_with = |text: &str| {
            std::fs::write(file.path(), text).unwrap();
            watched.poll(&state);
            Vec::from_iter(state.record().problems.keys().copied())
        };
        let mut changed = net.network.file().clone();
        let (first, last) = (Period(900), Period(901));
        changed.void.push(VoidPeriods { first, last });
        assert_eq!(problems_with(&changed.to_toml()), [CHANGED_NETWORK]);
        assert_eq!(problems_with(""), [NETWORK_FILE]);
        changed.name = "another".parse().unwrap();
        assert_eq!(problems_with(&changed.to_toml()), [NETWORK_FILE]);
        let commented = format!("# ours\n{}", net.network.file().to_toml());
        assert!(problems_with(&commented).is_empty());
    }
}
