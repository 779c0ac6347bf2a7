//! Which revision and date the agent signs, and when.
//!
//! Both are the authorities' time, so the later of two commands has the higher revision, whatever their machines'
//! clocks and folders say. A revision that is ahead of that time would outrank later commands. So it is signed only
//! to pass one that is known to exist, and never on a guess.

use std::time::Duration;

use lanternway_format::admission::MAX_DATE_ERROR;
use lanternway_format::{AuthoritiesTime, Descriptor, Document, SignedDescriptor, Timestamp};
use lanternway_net::{SentFrom, system_time};
use tokio::time::{Instant, sleep};

use super::Agent;
use crate::{NoReceipt, listing, succession, time};

/// A descriptor is signed anew once it is this far from the time, well before authorities would refuse its date.
const MAX_AGE: Duration = Duration::from_secs(MAX_DATE_ERROR.as_secs() / 8);

/// What the authorities last told, and when that came.
#[derive(Clone, Copy)]
pub(super) struct Told(AuthoritiesTime, Instant);

impl Agent {
    /// The descriptor to send now. A try repeats the last one, since a key has only so many revisions for each list.
    pub(super) async fn descriptor_to_send(&mut self) -> Result<SignedDescriptor, NoReceipt> {
        match (self.ask_time().await, self.signed.clone()) {
            (Ok(now), Some(signed)) if is_current(&signed, now) => Ok(signed),
            (Ok(now), _) => Ok(self.sign(now).await),
            (Err(error), signed) => signed.ok_or(error),
        }
    }

    /// Takes up the description as it is now, to be signed at the next try.
    pub(super) fn revise(&mut self) {
        self.changes.mark_unchanged();
        self.want(self.description.get());
    }

    pub(super) fn want(&mut self, descriptor: Descriptor) {
        (self.wanted, self.signed) = (descriptor, None);
        if self.omits_extras {
            self.wanted.profile.extras = Default::default();
        }
    }

    /// Signs above this revision from now on, which an honest authority has named.
    ///
    /// Refusals aren't signed, so the path could name the last revision there is, and end the key. One that is far
    /// ahead must be shown by a list.
    pub(super) fn pass(&mut self, revision: u32, list: Option<Document>) -> bool {
        let listed = list.and_then(|it| listing::revision(&it, &self.key.public()));
        let known = self.told.map(|it| it.0.revision).max(listed).unwrap_or(0);
        let is_credible = u64::from(revision) <= u64::from(known) + MAX_DATE_ERROR.as_secs();
        if is_credible {
            self.least_revision = self.least_revision.max(revision.saturating_add(1));
        }
        is_credible
    }

    /// The authorities' time, or ours until they have told it. Nothing is signed by this.
    pub(super) fn now(&self) -> Timestamp {
        (self.told).map_or_else(system_time, |Told(told, at)| told.time + at.elapsed())
    }

    /// Uploads come from the relay's own address, since only those get a turn at its range's budget.
    pub(super) fn own_transport(&self) -> SentFrom<'_> {
        let own = self.wanted.profile.address().map(|it| it.ip());
        SentFrom(own, &*self.transport)
    }

    /// Asks once more if the answers lead to a committee that is new to us.
    async fn ask_time(&mut self) -> Result<AuthoritiesTime, NoReceipt> {
        let heard = match self.ask_committee().await {
            Err(error) if succession::learn(&*self.transport, &mut self.trust, &error).await => {
                self.ask_committee().await
            }
            outcome => outcome,
        }?;
        self.started.get_or_insert(heard.time.time);
        (self.told, self.unreached) = (Some(Told(heard.time, Instant::now())), heard.unreached);
        Ok(heard.time)
    }

    async fn ask_committee(&self) -> Result<time::Heard, NoReceipt> {
        time::ask_noting(&self.own_transport(), &self.trust, &*self.note_failure).await
    }

    async fn sign(&mut self, now: AuthoritiesTime) -> SignedDescriptor {
        let margin = AuthoritiesTime::margin(self.trust.network().schedule());
        let revision = now.revision.max(self.least_revision);
        // The revision to pass was signed a moment ago, or by faster clocks. If it is further ahead, the key counts on.
        let wait = Some(now.until(revision)).filter(|it| *it <= margin + Duration::from_secs(1));
        sleep(wait.unwrap_or_default()).await;
        let mut descriptor = self.wanted.clone();
        descriptor.profile.revision = revision;
        descriptor.published = now.time + wait.unwrap_or_default();
        self.least_revision = revision.saturating_add(1);
        if let Some(note) = self.note_revision.clone() {
            self.scribe.write(move || note(revision)).await;
        }
        self.margin.begin(margin);
        let (network, key) = (self.trust.network(), &self.key);
        let signed = descriptor.sign_under(network, key.certificate(), |it| key.sign(it));
        self.signed.insert(signed).clone()
    }
}

/// The authorities' clocks may have been corrected since, or periods voided.
fn is_current(signed: &SignedDescriptor, now: AuthoritiesTime) -> bool {
    let behind_s = now.revision.saturating_sub(signed.profile().revision);
    u64::from(behind_s) <= MAX_AGE.as_secs()
        && now.time.0.abs_diff(signed.descriptor().published.0) <= MAX_AGE.as_millis() as u64
}
