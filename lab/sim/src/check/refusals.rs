//! An origin among six honest members that are [able](super::able) refuses only what breaks a stated limit.

use std::time::Duration;

use lanternway_protocol::UploadError;

use super::{
    Checks,
    receipts::{Refusal, Request},
};
use crate::{
    Hosts,
    costs::LINK_BYTES_A_SECOND,
    facts::Facts,
    plan::ORIGIN,
    relays::is_in_crowd,
    verdict::{Verdict, ensure},
};

/// About what an upload brings to each authority if it has a batch to itself.
const UPLOAD_BYTES: f64 = 2000.0;

/// How many revisions of one relay may wait to be listed.
const WAITING_REVISIONS: usize = 16;

/// How long an origin tries.
const UPLOAD_TIME: Duration = Duration::from_secs(10);

/// Its own line is thin, or every quorum has such a line, or too many are for all of them to be liars'.
fn waits_for_thin_line(facts: &Facts, connected: Hosts, origin: usize) -> bool {
    let (thin, committee) = (facts.plan.thin_lines, facts.trust.committee());
    thin.contains(origin)
        || connected.filter(|it| !thin.contains(it)).count() < committee.quorum()
        || thin.count() > committee.liars()
}

/// Whether a round had the thin lines to itself in this upload's time, or more uploads competed with it than they carry.
fn are_thin_lines_taken(facts: &Facts, posted: Duration, origin: usize) -> bool {
    let plan = facts.plan;
    // An origin leaves them to a round by its own clock.
    let lead = Duration::from_millis(plan.skews[origin].max(0).unsigned_abs());
    let cut = plan.cut(
        plan.schedule()
            .round_at(ORIGIN + posted + lead + UPLOAD_TIME),
    );
    let span = posted.saturating_sub(UPLOAD_TIME)..=facts.now;
    let rivals = plan.uploads.iter().filter(|it| span.contains(&it.at));
    let seconds = rivals.count() as f64 * UPLOAD_BYTES / LINK_BYTES_A_SECOND;
    posted < cut + plan.round_length()
        || seconds * f64::from(plan.thin_factor) > UPLOAD_TIME.as_secs_f64()
}

/// Whether the relay that posted then had passed its limit within a period.
fn has_uploaded_often(facts: &Facts, posted: Duration) -> bool {
    let (uploads, period) = (&facts.plan.uploads, facts.plan.schedule().length);
    let recent = || (uploads.iter()).filter(|it| (it.at..it.at + period).contains(&posted));
    let count = |relay| recent().filter(|it| it.relay == relay).count();
    recent().any(|it| it.at == posted && count(it.relay) > WAITING_REVISIONS)
}

impl Checks {
    /// Those that owe a receipt for an upload that was posted then.
    ///
    /// One that has just started, or has just been seated, must first catch up.
    /// Genesis that is yet to come and too many gaps each excuse a wait, and only the `refusal` that names them.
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
        let is_early = || ORIGIN + posted < facts.plan.schedule().genesis;
        let has_gaps = || self.documents.has_had_too_many_gaps(since);
        let is_excused = match refusal {
            None => is_early() || has_gaps(),
            Some(UploadError::Founding) => is_early(),
            Some(UploadError::Gaps) => has_gaps(),
            Some(_) => false,
        };
        let steady = six.filter(|host| !is_excused && !is_changing(host));
        let connected = facts.connected(steady, &(since..facts.now));
        let gives_way = matches!(
            refusal,
            None | Some(UploadError::NoQuorum | UploadError::Founding)
        );
        connected.filter(|origin| {
            !(gives_way
                && are_thin_lines_taken(facts, posted, origin)
                && waits_for_thin_line(facts, connected, origin))
        })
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
            | UploadError::Founding
                if is_in_crowd(profile) =>
            {
                true
            }
            UploadError::TooOften if has_uploaded_often(facts, *at) => true,
            _ => facts.relays.of(&profile.identity).has_rival(profile),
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
