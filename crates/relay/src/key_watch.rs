//! Keeps what the agent announces in step with the key files of the relay beside it.

use std::path::PathBuf;
use std::time::Duration;

use lanternway_announce::{Description, ProbeLog};
use lanternway_files::config::FileError;
use lanternway_format::{Capabilities, Extras, PublicKey};
use tokio::time::{Instant, sleep};
use tracing::{error, info};

use crate::aside::aside;
use crate::folder::{Folder, OwnOnionKey};
use crate::{RelayConfig, keys};

pub const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A file that is being replaced may be missing or half written for this long.
pub const GRACE: Duration = Duration::from_secs(3);

/// Where a relay's onion key and second key are read from.
#[derive(Clone)]
pub(crate) struct AnnouncedKeys {
    own: OwnOnionKey,
    onion: Option<PathBuf>,
    second: Option<PathBuf>,
    capabilities: Capabilities,
}

impl AnnouncedKeys {
    pub fn of(config: &RelayConfig, folder: &Folder) -> Self {
        Self {
            own: folder.onion_key(),
            onion: config.settings.onion_key.clone(),
            second: config.second_key.clone(),
            capabilities: config.capabilities.clone(),
        }
    }

    pub fn read(&self) -> Result<(PublicKey, Extras), FileError> {
        let onion_key = match &self.onion {
            Some(path) => keys::read_onion_key(path)?,
            None => self.own.read()?,
        };
        let second = self.second.as_deref().map(keys::read_onion_key);
        let extras = Extras::new(&self.capabilities, second.transpose()?);
        Ok((onion_key, extras))
    }

    /// What a read that hangs means. No relay replaces the agent's own key, so that one still stands.
    fn hang(&self) -> Option<FileError> {
        let path = self.onion.as_ref().or(self.second.as_ref())?;
        Some(FileError::new(path, "a read of it has not ended"))
    }
}

fn withhold(probes: &ProbeLog, error: &FileError) {
    error!(
        "{error}. The listed key may be out of date, so probes go unanswered and the relay loses Running"
    );
    probes.withhold(Some(error.to_string()));
}

/// Announces each new onion key, and each new second key.
///
/// While the file can't be read, the listed key may be one that the relay has discarded. So probes
/// go unanswered, which takes the relay out of use, and the log says why in each `period`.
pub(crate) async fn follow_keys(
    files: AnnouncedKeys,
    description: &Description,
    probes: &ProbeLog,
    period: Duration,
) -> std::convert::Infallible {
    let mut next_complaint = Instant::now() + GRACE;
    let mut has_complained = false;
    loop {
        sleep(POLL_INTERVAL).await;
        let stalled = || {
            if let Some(error) = files.hang() {
                withhold(probes, &error);
                has_complained = true;
            }
        };
        let to_read = files.clone();
        match aside(move || to_read.read(), stalled).await {
            Ok((key, extras)) => {
                let old = description.get().profile;
                if old.onion_key != key {
                    info!("announcing the new onion key {key}");
                }
                if old.extras != extras {
                    info!("announcing the new second key");
                }
                description.edit(|it| (it.profile.onion_key, it.profile.extras) = (key, extras));
                if std::mem::take(&mut has_complained) {
                    info!("the key can be read again");
                }
                probes.withhold(None);
                next_complaint = Instant::now() + GRACE;
            }
            Err(error) if Instant::now() >= next_complaint => {
                withhold(probes, &error);
                (has_complained, next_complaint) = (true, Instant::now() + period);
            }
            Err(_) => {}
        }
    }
}
