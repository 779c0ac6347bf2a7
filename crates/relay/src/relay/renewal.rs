//! Takes up a new signing key or family certificate while the agent runs.

use std::convert::Infallible;

use lanternway_files::config::FileError;
use lanternway_format::AuthoritiesTime;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::Relay;
use super::serving::Live;
use crate::aside::aside;
use crate::credentials::Credentials;
use crate::family::{self, Consent};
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
            // Only a folder that has just answered is read in this task.
            let files = self.files.clone();
            let versions = aside(move || files.versions(), || self.note_hang()).await;
            let now = live.clock.now();
            let versions = Some((versions, self.merge_version(), now.is_some()));
            let mut own = live.credentials.lock().expect("no holder panics").clone();
            if versions != seen || own.check(now, 0).is_err() {
                (seen, good_readings) = (versions, 0);
            }
            let mut fault = None;
            if good_readings < READINGS_TO_SETTLE {
                let key_fault = self.renew_key(live, &mut own, now)?.map(RelayError::from);
                fault = key_fault.or(self.renew_family(live, settings).err());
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

    fn note_hang(&self) {
        let trouble = "a look at the key files has not ended; the agent goes on as before";
        warn!("{trouble}");
        self.condition.notes().keys = Some(trouble.into());
    }

    /// Goes by the files' key, or by a better one if that is at fault. Returns the fault.
    fn renew_key(
        &self,
        live: &Live,
        own: &mut Credentials,
        now: Option<AuthoritiesTime>,
    ) -> Result<Option<FileError>, RelayError> {
        let (network, used) = (&self.network, self.used_revision());
        let read = (self.files).read(network, Some(self.identity), self.merge_version());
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
        let spares = fault.as_ref().map(|_| self.files.spares(network));
        let all = (offered.into_iter().chain([own.clone()])).chain(spares.into_iter().flatten());
        // One that can't upload may still answer probes.
        let flaws = |it: &Credentials| (it.check(now, used).is_err(), !it.is_live(now));
        let best = (all.filter(|it| it.key.public() == self.identity)).min_by_key(flaws);
        let mut best = best.expect("its own is one");
        best.is_proven = own.is_proven;
        if !best.is_like(own) {
            best.is_proven = false;
            if best.first_revision != own.first_revision {
                let least = self.least_revision(&best);
                live.description.edit(|it| it.profile.revision = least);
            }
            live.key.replace(best.key.clone());
        }
        if !best.is_proven && fault.is_none() && now.is_some() {
            best.is_proven = true;
            self.rely_on(&best);
        }
        *live.credentials.lock().expect("no holder panics") = best.clone();
        *own = best;
        Ok(fault)
    }

    /// For a key that counts by the authorities' time.
    fn rely_on(&self, credentials: &Credentials) {
        if let Err(error) = self.files.keep(credentials) {
            warn!("no spare of the signing key is saved: {error}");
        }
        let Some(expires) = credentials.expires() else {
            return;
        };
        info!("signing with a key that expires at {expires}");
        if self.files.identity.exists() {
            let path = self.files.identity.display();
            warn!("{path} is no longer needed here; take it offline");
        }
    }

    fn renew_family(&self, live: &Live, settings: &Settings) -> Result<(), RelayError> {
        let last = Consent::of(&live.description.get());
        let family = self.family(settings, false, last)?;
        live.description.edit(|it| Consent::put(family, it));
        Ok(())
    }

    pub(super) fn family(
        &self,
        settings: &Settings,
        is_key_new: bool,
        last: Option<Consent>,
    ) -> Result<Option<Consent>, RelayError> {
        let neighbours = self.berth.as_ref().map(|it| it.neighbours.clone());
        let sources = family::Sources {
            network: &self.network,
            identity: self.identity,
            files: &self.files,
            key: settings.family_key.as_deref(),
            is_key_new,
            neighbours: &neighbours.unwrap_or_default(),
            may_write: self.folder.is_held(),
        };
        sources.read(last)
    }

    /// The revision with which these credentials begin.
    pub(super) fn least_revision(&self, credentials: &Credentials) -> u32 {
        (self.used_revision().saturating_add(1)).max(credentials.first_revision)
    }

    /// The highest that this folder has signed, as far as it can be read.
    pub(super) fn used_revision(&self) -> u32 {
        let last = self.folder.last(&self.network, self.identity);
        let last = last.ok().flatten().map(|it| it.profile.revision);
        (last.max(self.folder.highest_sent(self.identity))).unwrap_or(0)
    }

    fn merge_version(&self) -> Option<u32> {
        self.newest().map(|it| it.body().merge_version)
    }
}
