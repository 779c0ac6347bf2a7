//! Every verdict on the time. All evidence is first brought to one moment, so nothing here reads a clock.

use std::time::Duration;

use lanternway_format::{Period, Schedule, Timestamp};

/// `Date` headers have whole seconds and take time to arrive, so smaller differences mean nothing.
pub(crate) const DATE_TOLERANCE: Duration = Duration::from_secs(5);
/// No sound network has signed a document further ahead of the true time than this.
const MAX_PERIODS_AHEAD: u64 = 2;

/// What the client itself knows.
#[derive(Clone, Copy)]
pub(crate) struct Judge {
    pub schedule: Schedule,
    pub liars: usize,
    pub machine: Timestamp,
    /// What signed lists have proved.
    pub proven: Timestamp,
    /// The periods of the list in use, and of the newest held.
    pub current: Option<Period>,
    pub newest: Option<Period>,
}

/// What one server or mirror says. Nobody has signed it.
#[derive(Clone, Copy)]
pub(crate) struct Word {
    /// What its clock says by now.
    pub time: Timestamp,
    /// Its newest list, if it lacked the wanted one.
    pub newest: Option<Period>,
}

/// What the authorities' time takes away.
pub(crate) struct Retreat {
    /// The proven time is false, and this is all that is left of it.
    pub proven: Option<Timestamp>,
    /// The lists after this period are of the far future.
    pub last_list: Option<Period>,
}

impl Judge {
    pub fn now(&self) -> Timestamp {
        self.machine.max(self.proven)
    }

    /// Whether only a wrong clock can account for a list of this period.
    pub fn is_far_ahead(&self, period: Period, wanted: Period) -> bool {
        period.0 > wanted.max(self.schedule.period_at(self.now())).0 + MAX_PERIODS_AHEAD
    }

    /// Before this time, a list of `period` is of the far future.
    pub(crate) fn earliest_signing(&self, period: Period) -> Timestamp {
        match period.0.saturating_sub(MAX_PERIODS_AHEAD) {
            0 => Timestamp(0),
            present => self.schedule.valid_after(Period(present)),
        }
    }

    /// The time that has come, unless wrong clocks signed a list.
    pub(crate) fn shown(&self) -> Timestamp {
        (self.proven).max(self.earliest_signing(self.newest.unwrap_or_default()))
    }

    /// Whether a list is at odds with the machine's clock.
    pub(crate) fn is_at_odds(&self) -> bool {
        self.proven.since(self.machine) > self.schedule.skew() || self.shown() > self.now()
    }

    /// Whether a list of this period can't exist by the machine's clock, even if that and its signers' are a skew off.
    pub fn proves_slow(&self, period: Period) -> bool {
        self.machine + self.schedule.skew() * 2 < self.schedule.cut(period)
    }

    /// The time in doubt when `held` is overdue. The machine's clock may be as fast as its signers' were, and a
    /// program that `corrects` its clock also doubts that the list is as old as that clock says.
    pub(crate) fn doubt_if_overdue(&self, held: Period, corrects: bool) -> Option<Timestamp> {
        let (schedule, now) = (self.schedule, self.now());
        let ages = [schedule.valid_until(held), schedule.usable_until(held)];
        let passed = ages.into_iter().filter(|it| corrects && *it <= now);
        (held < schedule.period_at(now)).then(|| passed.fold(self.shown(), Timestamp::max))
    }

    /// Whether these words keep a doubt alive that the time `doubted` has come.
    ///
    /// A server dissents if it denies that time, or is lists behind the client. After a voiding each is, whatever
    /// its clock says. One is enough, unless the client hasn't run out of lists, and the others are most, and more
    /// than can be liars.
    pub(crate) fn is_contested(&self, words: &[Word], doubted: Timestamp) -> bool {
        let is_behind = |word: &Word| word.newest.is_some_and(|it| Some(it.next()) < self.newest);
        let dissents = |word: &&Word| is_short_of(word.time, doubted) || is_behind(word);
        let dissenters = words.iter().filter(dissents).count();
        let has_run_out =
            (self.newest).is_some_and(|it| self.now() > self.schedule.usable_until(it));
        dissenters > 0 && (has_run_out || words.len() - dissenters <= dissenters.max(self.liars))
    }

    /// Whether a list of the far future is refused: by the `settled` time, or else by most `words`. It must be taken
    /// or left even if nobody has answered, and is then left if the client has no need of it.
    pub(crate) fn refuses(
        &self,
        period: Period,
        settled: Option<Timestamp>,
        words: &[Word],
        is_needless: bool,
    ) -> bool {
        let denies = |time| is_short_of(time, self.earliest_signing(period));
        match (settled, words) {
            (Some(time), _) => denies(time),
            (None, []) => is_needless,
            (None, _) => words.iter().filter(|it| denies(it.time)).count() > words.len() / 2,
        }
    }

    /// The client goes back no further than the machine's own clock.
    pub(crate) fn retreat_to(&self, settled: Timestamp) -> Retreat {
        let present = self.schedule.period_at(settled.max(self.machine));
        let last = Period(present.0 + MAX_PERIODS_AHEAD);
        let is_far = |it: Period| it > last && is_short_of(settled, self.earliest_signing(it));
        Retreat {
            proven: is_short_of(settled, self.proven).then(|| settled - self.schedule.skew()),
            last_list: self.newest.is_some_and(is_far).then_some(last),
        }
    }

    /// The times by which the list in use expires before the switch to the next.
    ///
    /// The next one proves only its cut, at which a list that is four periods older is still usable.
    pub(crate) fn times_of_expiry(&self, words: &[Word]) -> Vec<Timestamp> {
        let Some((current, top)) = self.current.zip(self.top()) else {
            return Vec::new();
        };
        let (expiry, now) = (self.schedule.usable_until(current), self.now());
        let is_too_late =
            |time: &Timestamp| *time > expiry || *time + top.since(now) > expiry + DATE_TOLERANCE;
        let times = words.iter().map(|it| it.time).filter(is_too_late);
        Vec::from_iter(times.filter(|_| now < top && top <= expiry))
    }

    /// Whether the clock is slow by this `time`, and the newest list will have expired by the next download.
    pub(crate) fn says_expiring(&self, time: Timestamp) -> bool {
        let expiry = self.newest.map(|it| self.schedule.usable_until(it));
        time > self.now() + DATE_TOLERANCE
            && expiry.is_some_and(|it| self.now() <= it && it < time + self.schedule.length)
    }

    /// Whether `some` of `all` servers are most of them, and more than can be liars.
    pub(crate) fn are_enough(&self, some: usize, all: usize) -> bool {
        some > (all / 2).max(self.liars)
    }

    /// How far a slow client moves on towards another's `time`: no further than its newest list's top, so that
    /// nobody's word can take a list away.
    pub fn towards(&self, time: Timestamp) -> Option<Timestamp> {
        Some(time.min(self.top()?))
    }

    /// Whether the newest list has proved the clock slow. Only then can an unsigned word take that clock's place.
    pub fn is_proven_slow(&self) -> bool {
        self.newest.is_some_and(|it| self.proves_slow(it))
    }

    /// The times that no list rules out, the earliest first.
    pub fn possible_times(&self, words: &[Word]) -> Vec<Timestamp> {
        let mut times = Vec::from_iter(words.iter().map(|it| it.time));
        times.retain(|it| *it + DATE_TOLERANCE >= self.proven);
        times.sort_unstable();
        times
    }

    /// Whether this period has begun by a `time` that is later than the machine's.
    pub fn says_begun(&self, period: Period, time: Timestamp) -> bool {
        time > self.machine + DATE_TOLERANCE && time >= self.schedule.valid_after(period)
    }

    /// Whether a time that was settled earlier still holds. It has run on by a clock which stands still while the
    /// machine sleeps, so some server must have just said the same.
    pub(crate) fn confirms(&self, words: &[Word], settled: Timestamp) -> bool {
        let gap = |word: &Word| Duration::from_millis(word.time.0.abs_diff(settled.0));
        (words.iter()).any(|it| gap(it) <= self.schedule.skew() + DATE_TOLERANCE)
    }

    fn top(&self) -> Option<Timestamp> {
        Some(self.schedule.valid_after(self.newest?))
    }
}

/// Whether a clock that says `said` has not reached `time`. Servers give whole seconds.
fn is_short_of(said: Timestamp, time: Timestamp) -> bool {
    time.since(said) >= Duration::from_secs(1)
}
