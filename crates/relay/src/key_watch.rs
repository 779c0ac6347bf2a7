//! Keeps what the agent announces in step with the key files of the relay beside it.

use std::time::Duration;

use lanternway_announce::{Description, ProbeLog};
use lanternway_files::config::FileError;
use lanternway_format::{Extras, PublicKey};
use tokio::time::{Instant, sleep};
use tracing::{error, info};

pub const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A file that is being replaced may be missing or half written for this long.
pub const GRACE: Duration = Duration::from_secs(3);

/// Announces each new onion key, and each new second key.
///
/// While the file can't be read, the listed key may be one that the relay has discarded. So probes
/// go unanswered, which takes the relay out of use, and the log says why in each `period`.
pub async fn follow_keys(
    read: impl Fn() -> Result<(PublicKey, Extras), FileError>,
    description: &Description,
    probes: &ProbeLog,
    period: Duration,
) -> std::convert::Infallible {
    let mut next_complaint = Instant::now() + GRACE;
    let mut has_complained = false;
    loop {
        sleep(POLL_INTERVAL).await;
        match read() {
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
