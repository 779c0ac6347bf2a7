//! Takes up a new signing key or family certificate while the agent runs.

use std::convert::Infallible;
use std::sync::Arc;

use lanternway_files::config::FileError;
use lanternway_format::AuthoritiesTime;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::Relay;
use super::disk::Disk;
use super::serving::Live;
use crate::aside::aside;
use crate::credentials::Credentials;
use crate::family::Consent;
use crate::key_watch::{GRACE, POLL_INTERVAL};
use crate::{RelayError, Settings};

/// Files that were good so often in a row are read again only when they change. Once would miss a write that came in the
/// same tick of the file system's clock as the one before.
const READINGS_TO_SETTLE: u32 = 2;

impl Relay {
    /// Keeps the best key in use, and reminds the operator to bring the next. A bad file stops nothing.
    pub(super) async fn follow_credentials(
        &self,
        live: &Live,
        settings: &Settings,
    ) -> Result<Infallible, RelayError> {
        let (mut good_at, mut next_complaint) = (Instant::now(), Instant::now());
        let (mut seen, mut good_readings) = (None, 0);
        loop {
            let versions = self.on_disk(|disk| disk.files.versions()).await;
            let now = live.clock.now();
            let versions = Some((versions, self.merge_version(), now.is_some()));
            let mut own = live.credentials.lock().expect("no holder panics").clone();
            if versions != seen || own.check(now, 0).is_err() {
                (seen, good_readings) = (versions, 0);
            }
            let mut fault = None;
            if good_readings < READINGS_TO_SETTLE {
                let key_fault = self.renew_key(live, &mut own, now).await?;
                let family_fault = self.renew_family(live, settings).await.err();
                fault = key_fault.map(RelayError::from).or(family_fault);
            }
            (good_at, good_readings) = match fault {
                None => (Instant::now(), READINGS_TO_SETTLE.min(good_readings + 1)),
                Some(_) => (good_at, 0),
            };
            let lasting = fault.filter(|_| good_at.elapsed() > GRACE);
            let trouble = lasting.map(|error| format!("{error}; the agent goes on as before"));
            let trouble = trouble.or(now.and_then(|it| own.reminder(it)));
            if let Some(trouble) = (trouble.as_ref()).filter(|_| Instant::now() >= next_complaint) {
                warn!("{trouble}");
                next_complaint = Instant::now() + self.network.schedule().length;
            }
            self.condition.notes().keys = trouble;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// This task also answers probes, so it touches no file itself.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> T + Clone + Send + 'static,
    ) -> T {
        let disk = Arc::new(self.disk());
        aside(move || work(&disk), || self.note_hang()).await
    }

    fn note_hang(&self) {
        let trouble = "a look at the key files has not ended; the agent goes on as before";
        warn!("{trouble}");
        self.condition.notes().keys = Some(trouble.into());
    }

    /// Goes by the files' key, or by a better one if that is at fault. Returns the fault.
    async fn renew_key(
        &self,
        live: &Live,
        own: &mut Credentials,
        now: Option<AuthoritiesTime>,
    ) -> Result<Option<FileError>, RelayError> {
        let version = self.merge_version();
        let read =
            move |disk: &Disk| (disk.files).read(&disk.network, Some(disk.identity), version);
        let read = self.on_disk(read).await;
        let used = self.on_disk(Disk::used_revision).await;
        let (offered, fault) = match read {
            Ok(new) if new.key.public() != self.identity => {
                return Err(RelayError::OtherIdentity(new.key_file));
            }
            Ok(new) => (Some(new.clone()), new.check(now, used).err()),
            // The identity key may only have been taken offline.
            Err(error) if error.path == self.files.identity => {
                let missing = |_| FileError::new(&own.key_file, "it is missing");
                (None, own.expires().map(missing))
            }
            Err(error) => (None, Some(error)),
        };
        let spares = match fault {
            Some(_) => (self.on_disk(|it| it.files.spares(&it.network).collect())).await,
            None => Vec::new(),
        };
        let all = (offered.into_iter().chain([own.clone()])).chain(spares);
        // One that can't upload may still answer probes.
        let flaws = |it: &Credentials| (it.check(now, used).is_err(), !it.is_live(now));
        let best = (all.filter(|it| it.key.public() == self.identity)).min_by_key(flaws);
        let mut best = best.expect("its own is one");
        best.is_proven = own.is_proven;
        if !best.is_like(own) {
            best.is_proven = false;
            if best.first_revision != own.first_revision {
                let least = best.least_revision(used);
                live.description.edit(|it| it.profile.revision = least);
            }
            live.key.replace(best.key.clone());
        }
        let in_use = || live.credentials.lock().expect("no holder panics");
        // A reload may end this task at the next wait.
        *in_use() = best.clone();
        if !best.is_proven && fault.is_none() && now.is_some() {
            self.rely_on(&best).await;
            in_use().is_proven = true;
        }
        *own = best;
        Ok(fault)
    }

    /// For a key that counts by the authorities' time.
    async fn rely_on(&self, credentials: &Credentials) {
        let kept = credentials.clone();
        let keep = move |disk: &Disk| (disk.files.keep(&kept), disk.files.identity.exists());
        let (saved, has_identity) = self.on_disk(keep).await;
        if let Err(error) = saved {
            warn!("no spare of the signing key is saved: {error}");
        }
        let Some(expires) = credentials.expires() else {
            return;
        };
        info!("signing with a key that expires at {expires}");
        if has_identity {
            let path = self.files.identity.display();
            warn!("{path} is no longer needed here; take it offline");
        }
    }

    async fn renew_family(&self, live: &Live, settings: &Settings) -> Result<(), RelayError> {
        let (key, last) = (
            settings.family_key.clone(),
            Consent::of(&live.description.get()),
        );
        let family = (self.on_disk(move |disk| disk.family(key.as_deref(), false, last))).await?;
        live.description.edit(|it| Consent::put(family, it));
        Ok(())
    }

    fn merge_version(&self) -> Option<u32> {
        self.newest().map(|it| it.body().merge_version)
    }
}
