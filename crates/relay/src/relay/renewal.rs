//! Takes up a new signing key or family certificate while the agent runs.

use lanternway_files::config::{self, FileError};
use lanternway_format::{Descriptor, Standing};
use lanternway_net::system_time;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::Relay;
use crate::credentials::Credentials;
use crate::key_watch::{GRACE, POLL_INTERVAL};
use crate::{RelayError, Settings};

/// Files that were good so often in a row are read again only when they change. Once would miss a write that came in the
/// same tick of the file system's clock as the one before.
const READINGS_TO_SETTLE: u32 = 2;

impl Relay {
    /// What the files hold now.
    fn credentials(&self) -> Result<Credentials, FileError> {
        (self.files).read(&self.network, Some(self.identity), self.merge_version())
    }

    fn merge_version(&self) -> Option<u32> {
        self.newest().map(|it| it.body().merge_version)
    }

    /// Gives the descriptor the revision and the family with which these credentials begin.
    pub(super) fn put_under(
        &self,
        credentials: &Credentials,
        settings: &Settings,
        descriptor: &mut Descriptor,
    ) -> Result<(), RelayError> {
        let (used, family) = self.last_used()?;
        credentials.check(system_time(), used)?;
        descriptor.profile.revision = used.saturating_add(1).max(credentials.first_revision);
        if let Some(expires) = credentials.expires() {
            info!("signing with a key that expires at {expires}");
            if self.files.identity.exists() {
                warn!(
                    "{} is no longer needed here; take it offline",
                    self.files.identity.display()
                );
            }
        }
        match (credentials.family, &settings.family_key) {
            (Some(consent), unused) => {
                if let Some(path) = unused {
                    warn!(
                        "{} is not used, since the folder has a family certificate",
                        path.display()
                    );
                }
                (descriptor.profile.family, descriptor.family_proof) =
                    (Some(consent.family), Some(consent.signature));
            }
            (None, Some(path)) => {
                match (path.exists(), family) {
                    (true, _) => {}
                    // Paths could then have this relay beside others of its operator.
                    (false, Some(family)) => {
                        return Err(RelayError::NoFamilyKey(path.clone(), family.id()));
                    }
                    (false, None) => {
                        warn!("{} is missing, so a new family is made", path.display())
                    }
                }
                descriptor.join_family(&self.network, &config::read_or_create_key(path)?);
            }
            (None, None) => {}
        }
        Ok(())
    }

    /// The highest revision that this folder has signed, and the family of its last receipt.
    fn last_used(&self) -> Result<(u32, Option<lanternway_format::PublicKey>), RelayError> {
        let last = (self.folder.last(&self.network, self.identity)?).map(|last| last.profile);
        if (last.as_ref()).is_some_and(|last| last.standing == Standing::Retired) {
            return Err(self.retired());
        }
        let used =
            (last.as_ref().map(|it| it.revision)).max(self.folder.highest_sent(self.identity));
        Ok((used.unwrap_or(0), last.and_then(|it| it.family)))
    }

    /// Waits until the files hold good credentials other than `own`, and reminds the operator to bring them.
    /// Bad ones stop nothing while `own` lasts.
    pub(super) async fn await_renewal(&self, own: &Credentials) -> Result<Credentials, RelayError> {
        let (mut good_at, mut next_complaint) = (Instant::now(), Instant::now());
        self.condition.notes().keys = None;
        let (mut seen, mut good_readings) = (None, 0);
        loop {
            let versions = Some((self.files.versions(), self.merge_version()));
            if versions != seen {
                (seen, good_readings) = (versions, 0);
            }
            let held = match good_readings < READINGS_TO_SETTLE {
                true => self.credentials(),
                false => Ok(own.clone()),
            };
            let fault = match held {
                Ok(new) if new.key.public() != self.identity => {
                    return Err(RelayError::OtherIdentity(new.key_file));
                }
                Ok(new) if new.is_like(own) => None,
                // Paths could then have this relay beside others of its operator.
                Ok(new) if new.family.is_none() && own.family.is_some() => {
                    Some(FileError::new(&self.files.family, "it is missing"))
                }
                Ok(new) => match new.check(system_time(), self.last_used()?.0) {
                    Ok(()) => return Ok(new),
                    Err(error) => Some(error),
                },
                // The identity key may only have been taken offline.
                Err(error) if error.path == self.files.identity => {
                    (own.expires()).map(|_| FileError::new(&own.key_file, "it is missing"))
                }
                Err(error) => Some(error),
            };
            (own.check(system_time(), 0)).inspect_err(|_| self.condition.notes().keys = None)?;
            if fault.is_none() {
                good_at = Instant::now();
                good_readings = READINGS_TO_SETTLE.min(good_readings + 1);
            } else {
                good_readings = 0;
            }
            let lasting = fault.filter(|_| good_at.elapsed() > GRACE);
            let trouble = lasting.map(|error| format!("{error}; the agent goes on as before"));
            let trouble = trouble.or(own.reminder(system_time()));
            if let Some(trouble) = trouble
                .as_ref()
                .filter(|_| Instant::now() >= next_complaint)
            {
                warn!("{trouble}");
                next_complaint = Instant::now() + self.network.schedule().length;
            }
            self.condition.notes().keys = trouble;
            sleep(POLL_INTERVAL).await;
        }
    }
}
