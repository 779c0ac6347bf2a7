//! The list in use and the next one, and the switch between them.

use lanternway_format::{DocumentId, LeanDocument, Period, Schedule, Timestamp};

#[derive(Clone, Default)]
pub(crate) struct Lists {
    /// It is kept when expired, as a base for deltas.
    pub current: Option<LeanDocument>,
    /// A newer one, which no reading of the clock has found usable yet.
    pub next: Option<LeanDocument>,
    /// Whether `next` is known never to have been in use, in an earlier run either. Only then is it
    /// no step back to use the one before it.
    pub is_next_unused: bool,
}

impl Lists {
    pub fn newest(&self) -> Option<&LeanDocument> {
        self.next.as_ref().or(self.current.as_ref())
    }

    pub fn newest_period(&self) -> Option<Period> {
        self.newest().map(|newest| newest.period())
    }

    pub fn oldest_period(&self) -> Option<Period> {
        self.current_period().or(self.newest_period())
    }

    pub fn current_period(&self) -> Option<Period> {
        self.current.as_ref().map(|current| current.period())
    }

    /// The list that the next one names as its parent, if that is missing and may yet be used.
    pub fn missing_parent(&self) -> Option<DocumentId> {
        let next = self.next.as_ref().filter(|_| self.is_next_unused)?;
        (next.body().parent).filter(|parent| Some(parent.period) > self.current_period())
    }

    /// Holds `document` if it is the newest, or the missing parent.
    pub fn take(&mut self, document: LeanDocument, now: Timestamp) {
        if Some(document.period()) > self.newest_period() {
            let passed = self.next.replace(document);
            let begun = passed.filter(|passed| passed.body().valid_after <= now);
            (self.current, self.is_next_unused) = (begun.or(self.current.take()), true);
        } else if Some(document.id()) == self.missing_parent() {
            self.current = Some(document);
        }
    }

    /// Makes the switch to the next list, if it is usable. No clock undoes that. One that has expired
    /// unused takes nothing's place, since the clock may be ahead.
    pub fn switch(&mut self, schedule: &Schedule, now: Timestamp) {
        let is_usable = |next: &mut LeanDocument| schedule.check_usable(next.period(), now).is_ok();
        if let Some(next) = self.next.take_if(is_usable) {
            self.current = Some(next);
        }
    }

    /// The latest period whose list has expired by `now`.
    pub fn last_expired(&self, schedule: &Schedule, now: Timestamp) -> Option<Period> {
        let periods = self.current.iter().chain(&self.next).map(|it| it.period());
        periods.filter(|it| now > schedule.usable_until(*it)).max()
    }

    /// Drops the lists after `last`.
    pub fn forsake_after(&mut self, last: Period) {
        for place in [&mut self.current, &mut self.next] {
            place.take_if(|list| list.period() > last);
        }
    }
}
