//! When the agent stops uploading, so as not to undo a later command of its operator.

use std::convert::Infallible;
use std::ops::ControlFlow;

use lanternway_format::admission::Departures;
use lanternway_format::{Document, Height, Period, Standing};

use super::Agent;
use crate::{Event, listing};

/// Makes the event that says why, given the period of a document.
pub(super) type Reason = fn(Period) -> Event<'static>;

/// The last document in which no farewell had come.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub period: Period,
    pub height: Height,
    /// The key's revision there.
    pub revision: Option<u32>,
}

impl Agent {
    /// Why this document ends its uploads, if it does.
    pub(super) fn stand_down_for(&self, document: &Document) -> Option<Reason> {
        let own = &self.wanted.profile;
        if own.standing != Standing::Retired && listing::is_retired(document, &own.identity) {
            return Some(Event::Retired);
        }
        // A document from before its first receipt may be void, whatever its revisions.
        let is_covered = self.first_coverage.is_none_or(|it| it.includes(document));
        if own.standing != Standing::Active || !is_covered {
            return None;
        }
        let body = document.body();
        if let Some(entry) = body.entry(&own.identity) {
            let has_left = entry.profile.standing == Standing::Leaving;
            return (has_left && self.is_later(entry.profile.revision)).then_some(Event::Withdrawn);
        }
        // A `left` line doesn't say whether its entry was a farewell. And once that line is forgotten, nothing does.
        let (departures, sighting) = (Departures::of(body), self.sighting);
        let may_have_left = match departures.revision(own.identity.id()) {
            Some(last) => {
                let is_known = self.order.own.contains(&last)
                    || sighting.is_some_and(|it| it.revision == Some(last));
                !is_known && self.is_later(last)
            }
            None => sighting.is_some_and(|it| departures.may_miss_stay(body, it.period, it.height)),
        };
        may_have_left.then_some(Event::MaybeWithdrawn)
    }

    /// Whether another command that has this revision came after the agent's start.
    fn is_later(&self, revision: u32) -> bool {
        match (self.order.acknowledged, self.order.start, self.clock.now()) {
            (Some(own), ..) => revision >= own,
            // Starting the agent is how a relay returns, and a revision that is ahead of the time tells no time.
            (None, Some(start), Some(now)) => {
                revision > start.revision.saturating_add(self.margin_s())
                    && revision <= now.revision
            }
            (None, ..) => false,
        }
    }

    /// Stands down if this document calls for that.
    pub(super) async fn heed<T>(
        &mut self,
        document: &Document,
        newest: &impl Fn() -> Option<Document>,
        report: &mut impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> ControlFlow<T> {
        if let Some(why) = self.stand_down_for(document) {
            match self.stand_down(why, newest, report).await? {}
        }
        if self.first_coverage.is_some_and(|it| it.includes(document)) {
            self.sighting = Some(Sighting {
                period: document.period(),
                height: document.body().height,
                revision: listing::revision(document, &self.wanted.profile.identity),
            });
        }
        ControlFlow::Continue(())
    }

    /// Uploads nothing more, and says why in each period. It doesn't end, because a supervisor
    /// would start it again, and that would undo what the operator asked for.
    async fn stand_down<T>(
        &self,
        why: Reason,
        newest: &impl Fn() -> Option<Document>,
        report: &mut impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> ControlFlow<T, Infallible> {
        let mut told = None;
        loop {
            if let Some(document) = newest().filter(|document| told != Some(document.period())) {
                told = Some(document.period());
                let is_retired =
                    listing::shows_retirement(&document, &self.wanted.profile.identity);
                report(if is_retired { Event::Retired } else { why }(
                    document.period(),
                ))?;
            }
            tokio::time::sleep(self.look_interval()).await;
        }
    }
}
