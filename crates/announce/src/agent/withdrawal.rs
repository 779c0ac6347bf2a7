//! When the agent stops uploading, so as not to undo a later command of its operator.

use std::ops::ControlFlow;
use std::time::Duration;

use lanternway_format::admission::Departures;
use lanternway_format::{Document, Height, Period, STALE_PERIODS, Standing, revision};

use super::Agent;
use super::command::{Doubt, Reason, Sighting};
use crate::clock::whole_seconds;
use crate::published::published_through;
use crate::{Event, listing};

impl Agent {
    /// Why this document ends its uploads, if it does.
    pub(super) fn stand_down_for(&self, document: &Document) -> Option<Reason> {
        let own = &self.wanted.profile;
        if own.standing != Standing::Retired && listing::is_retired(document, &own.identity) {
            return Some(Event::Retired);
        }
        if own.standing != Standing::Active || !self.is_covered(document) {
            return None;
        }
        let (body, memory) = (document.body(), self.memory());
        let departures = Departures::of(body);
        let entry = body.entry(&own.identity).map(|it| &it.profile);
        let last = (entry.map(|it| it.revision)).or(departures.revision(own.identity.id()));
        let Some(last) = last else {
            // Once its `left` line is forgotten, nothing tells of a farewell.
            let seen = memory.sighting.or_else(|| self.sighting_at_start())?;
            let is_unknown = departures.may_miss_stay(body, seen.period, seen.height);
            return is_unknown.then_some(Event::MaybeWithdrawn);
        };
        let is_known = memory.sighting.is_some_and(|it| it.revision == Some(last));
        match entry.map(|it| it.standing) {
            Some(Standing::Leaving) if !is_known => self.follows_start(last, document),
            Some(_) => None,
            // A `left` line doesn't say whether its entry was a farewell.
            None if is_known
                || self.order.own.contains(&last)
                || memory.acknowledged == Some(last) =>
            {
                None
            }
            None => (self.follows_start(last, document)).and(Some(Event::MaybeWithdrawn)),
        }
    }

    /// A document from before its first receipt may be void, whatever its revisions. So may that receipt.
    pub(super) fn is_covered(&self, document: &Document) -> bool {
        self.first_coverage.is_none_or(|it| it.includes(document))
    }

    /// A relay that has never had a receipt has had no farewell to forget.
    fn sighting_at_start(&self) -> Option<Sighting> {
        let start = self.order.start.filter(|_| self.promised.is_some())?;
        Some(Sighting {
            period: self.trust.network().schedule().period_at(start.time),
            height: Height::ZERO,
            revision: None,
        })
    }

    /// Why to stand down for a farewell of this revision in `document`, unless that came before the start. Starting
    /// the agent is how a relay returns.
    fn follows_start(&self, revision: u32, document: &Document) -> Option<Reason> {
        if let Some(own) = self.memory().acknowledged {
            return (revision >= own).then_some(Event::Withdrawn);
        }
        let (start, now) = self.order.start.zip(self.clock.now())?;
        if revision < self.wanted.profile.revision {
            return None;
        }
        if !self.is_ahead(revision, document) {
            // It may have been signed under any lead so far.
            let age_s = now.revision.saturating_sub(revision) % whole_seconds(revision::lead_of(1));
            let is_later = age_s + self.margin_s() < whole_seconds(now.time.since(start.time));
            return is_later.then_some(Event::Withdrawn);
        }
        // One that is ahead tells no time, so only its document does.
        (!self.shows_only_earlier(document)).then_some(Event::MaybeWithdrawn)
    }

    /// Whether it may have been signed ahead of the time.
    fn is_ahead(&self, revision: u32, document: &Document) -> bool {
        self.clock.now().is_some_and(|now| {
            let latest = now.revision.saturating_add(self.margin_s());
            let lead_s = now.revision.saturating_sub(revision::at(now.time));
            let step_s = whole_seconds(revision::lead_of(1));
            // One of a void time is ahead by the lead that it was signed under, and looks nearly a step old by today's.
            (latest.checked_sub(revision))
                .is_none_or(|age_s| age_s < lead_s && age_s % step_s > step_s / 2)
                || self.is_of_void_time(revision, document)
        })
    }

    /// Whether a lead that may have been told since its start puts this revision in periods that the list calls void.
    fn is_of_void_time(&self, revision: u32, document: &Document) -> bool {
        let Some(start) = self.order.start else {
            return false;
        };
        let (schedule, void) = (self.trust.network().schedule(), &document.body().voidings.0);
        let step_s = whole_seconds(revision::lead_of(1)) as usize;
        ((0..self.order.later_lead_s).step_by(step_s))
            .filter_map(|lead_s| revision.checked_sub(start.revision.saturating_add(lead_s)))
            .map(|since_s| start.time + Duration::from_secs(since_s.into()))
            .filter(|signed| *signed > self.now())
            .any(|signed| (void.keys()).any(|it| it.may_have_dated(schedule.round_at(signed))))
    }

    /// Whether this list shows only farewells from before the start.
    fn shows_only_earlier(&self, list: &Document) -> bool {
        let may_be_late = self.order.later_lead_s > 0 && listing::is_first_after_voiding(list);
        !may_be_late && self.last_earlier().is_none_or(|it| list.period() <= it)
    }

    /// The last period whose list can do that.
    fn last_earlier(&self) -> Option<Period> {
        let round = (self.trust.network().schedule()).round_at(self.order.start?.time);
        Some(match self.order.outset {
            // It would have its receipt by now, had the farewell not been waiting for a list, or a voiding come between.
            Some((true, _)) if self.order.later_lead_s == 0 => round.next().next(),
            _ => round,
        })
    }

    /// What an earlier list could clear it of, if it must stand down for this one.
    fn doubt(&self, document: &Document) -> Option<Doubt> {
        let identity = &self.wanted.profile.identity;
        let revision =
            listing::revision(document, identity).filter(|it| self.is_ahead(*it, document))?;
        let parent = document.body().parent.map(|it| it.period);
        // After an outage the parent is that list, however old.
        let Period(last) = (parent.into_iter().chain(self.last_earlier())).min()?;
        let unseen = last.saturating_sub(u64::from(STALE_PERIODS) + 1)..=last;
        (self.memory().acknowledged.is_none() && !listing::is_retired(document, identity))
            .then_some(Doubt { revision, unseen })
    }

    /// Whether the latest of those lists that the authorities give shows the farewell.
    async fn clears(&self, doubt: &mut Doubt) -> bool {
        for period in doubt.unseen.clone().rev() {
            if let Some(list) =
                published_through(&*self.transport, &self.trust, Period(period)).await
                && !listing::is_first_after_voiding(&list)
            {
                doubt.unseen = period + 1..=*doubt.unseen.end();
                return listing::revision(&list, &self.wanted.profile.identity)
                    == Some(doubt.revision);
            }
        }
        false
    }

    /// Stands down if this document calls for that.
    pub(super) async fn heed<T>(
        &mut self,
        document: &Document,
        newest: &impl Fn() -> Option<Document>,
        report: &mut impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> ControlFlow<T> {
        if let Some(why) = self.stand_down_for(document) {
            let doubt = self.doubt(document);
            self.remember(|it| it.stood_down = Some((why, doubt)));
            self.stay_down(newest, report).await?;
        }
        if let Some(start) = self.order.start.filter(|_| self.is_covered(document)) {
            // Its owner's list may be from long before the start, and no farewell of that time counts.
            let started_in = self.trust.network().schedule().period_at(start.time);
            let sighting = Sighting {
                period: document.period().max(started_in),
                height: document.body().height,
                revision: listing::revision(document, &self.wanted.profile.identity),
            };
            self.remember(|it| it.sighting = Some(sighting));
        }
        ControlFlow::Continue(())
    }

    /// Uploads nothing while its command has stood down, and says why in each period. The agent doesn't end, because a
    /// supervisor would start it again, and that would undo what the operator asked for.
    pub(super) async fn stay_down<T>(
        &self,
        newest: &impl Fn() -> Option<Document>,
        report: &mut impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> ControlFlow<T> {
        let Some((why, mut doubt)) = self.memory().stood_down else {
            return ControlFlow::Continue(());
        };
        let mut told = None;
        loop {
            // Nobody signs that a list is missing, so it asks again at each new one.
            if let Some(doubt) = &mut doubt
                && self.clears(doubt).await
            {
                self.remember(|it| it.stood_down = None);
                return ControlFlow::Continue(());
            }
            self.report_next(why, &mut told, newest, report).await?;
        }
    }

    /// Waits for a document of another period than the one last `told` of, and says why it uploads nothing.
    async fn report_next<T>(
        &self,
        why: Reason,
        told: &mut Option<Period>,
        newest: &impl Fn() -> Option<Document>,
        report: &mut impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> ControlFlow<T> {
        loop {
            if let Some(document) = newest().filter(|it| *told != Some(it.period())) {
                let period = *told.insert(document.period());
                let is_retired =
                    listing::shows_retirement(&document, &self.wanted.profile.identity);
                return report(if is_retired { Event::Retired } else { why }(period));
            }
            tokio::time::sleep(self.look_interval()).await;
        }
    }
}
