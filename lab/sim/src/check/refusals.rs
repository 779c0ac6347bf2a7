//! An origin among six honest members that are [able](super::able) refuses only what breaks a stated limit.

use std::time::Duration;

use lanternway_protocol::UploadError;

use super::{
    Checks,
    facts::Facts,
    receipts::{Refusal, Request},
};
use crate::{
    Hosts,
    plan::ORIGIN,
    relays::is_in_crowd,
    verdict::{Verdict, ensure},
};

impl Checks {
    /// Those that owe a receipt for an upload that was posted then.
    ///
    /// One that has just started, or has just been seated, must first catch up.
    /// Want of a seventh and too many gaps each excuse a wait, and only the `refusal` that names them.
    pub fn owing_receipts(
        &self,
        facts: &Facts,
        posted: Duration,
        refusal: Option<&UploadError>,
    ) -> Hosts {
        let since = posted.saturating_sub(facts.plan.settle());
        let period = facts.plan.schedule().round_at(ORIGIN + posted).next();
        let six = (self.able).sixes(facts, &self.documents, (period, since), |six| {
            self.able.remember(facts, six, since) && self.able.remembering(since).includes(six)
        });
        // A seat that is changing hands takes no uploads.
        let is_changing = |host| {
            let is_pair = |heir, leaver| facts.predecessor(heir) == Some(leaver);
            (six.iter()).any(|other| is_pair(host, other) || is_pair(other, host))
        };
        let lacks_seventh = || !self.able.has_seventh(facts, since);
        let has_gaps = || self.documents.has_had_too_many_gaps(since);
        let is_excused = match refusal {
            None => lacks_seventh() || has_gaps(),
            Some(UploadError::Founding(_)) => lacks_seventh(),
            Some(UploadError::Gaps) => has_gaps(),
            Some(_) => false,
        };
        // On thin links receipts give way.
        let is_excused = is_excused || facts.plan.thin_lines != Hosts::default();
        let steady = six.filter(|host| !is_excused && !is_changing(host));
        facts.connected(steady, &(since..facts.now))
    }

    pub(super) fn refused(&self, facts: &Facts, refusal: &Refusal) -> Verdict {
        let Refusal { request, error } = refusal;
        let Request { origin, at, .. } = request;
        let profile = request.descriptor.profile();
        let is_relays_own_doing = match error {
            // A crowd asks for more than its budget, and each authority chooses which of it to take.
            UploadError::Budget { .. }
            | UploadError::Full
            | UploadError::NoQuorum
            | UploadError::Founding(_)
                if is_in_crowd(profile) =>
            {
                true
            }
            _ => facts.relays.has_superseded(profile),
        };
        if is_relays_own_doing || !facts.relays.is_running(&profile.identity, facts.now) {
            return Ok(());
        }
        let owing = self.owing_receipts(facts, *at, Some(error));
        ensure!(
            !owing.contains(*origin),
            UploadSucceeds,
            "host {origin}, one of {owing:?}, refuses the upload of {at:?}: {error}"
        );
        Ok(())
    }
}
