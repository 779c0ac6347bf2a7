//! Keeps what the agent announces in step with the key files of the relay beside it.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

use lanternway_announce::{Description, ProbeLog};
use lanternway_files::config::{self, FileError};
use lanternway_format::{Digest, Extras, PublicKey};
use tokio::time::{Instant, sleep_until};
use tracing::{error, info};

use crate::keys;

/// A file that is being replaced may be missing or half written for this long.
const GRACE: Duration = Duration::from_secs(3);

/// Waits for the next look at a file. All in a process come at the same point of each second, since waking a thread
/// costs more than its reads.
pub async fn next_poll() {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    sleep_until(*FIRST + Duration::from_secs(FIRST.elapsed().as_secs() + 1)).await;
}

/// Announces each new onion key, and each new second key.
///
/// While the file can't be read, the listed key may be one that the relay has discarded. So probes
/// go unanswered, which takes the relay out of use, and the log says why in each `period`.
pub async fn follow_keys(
    mut changes: Changes,
    read: impl Fn() -> Result<(PublicKey, Extras), FileError>,
    description: &Description,
    probes: &ProbeLog,
    period: Duration,
) -> std::convert::Infallible {
    let mut next_complaint = Instant::now() + GRACE;
    let mut has_complained = false;
    let mut last = None;
    loop {
        next_poll().await;
        let has_changed = changes.has_any();
        let keys = last.take().filter(|_| !has_changed).map_or_else(&read, Ok);
        last = keys.clone().ok();
        match keys {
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
                error!(
                    "{error}. The listed key may be out of date, so probes go unanswered and the relay loses Running"
                );
                probes.withhold(Some(error.to_string()));
                (has_complained, next_complaint) = (true, Instant::now() + period);
            }
            Err(_) => {}
        }
    }
}

/// Tells when any of some files has changed. To read them costs far less than to derive their keys.
pub struct Changes {
    paths: Vec<PathBuf>,
    seen: Option<Vec<Option<Digest>>>,
}

impl Changes {
    pub fn new(paths: impl IntoIterator<Item = PathBuf>) -> Self {
        let paths = paths.into_iter().collect();
        Self { paths, seen: None }
    }

    /// Whether there was one since the last call. At the first there may have been.
    pub fn has_any(&mut self) -> bool {
        let digest = |path: &PathBuf| {
            Some(Digest::of(
                &config::read_bytes(path, keys::MAX_KEY_FILE_BYTES).ok()?,
            ))
        };
        let now = self.paths.iter().map(digest).collect();
        self.seen.replace(now) != self.seen
    }
}
