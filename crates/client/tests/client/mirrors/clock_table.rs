//! Every mix of the client's clock, a mirror's files and its `Date`.

use lanternway_client::{RefreshError, WrongClock};
use lanternway_format::{STALE_PERIODS, Timestamp};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Files {
    Current,
    /// It is current, and nothing was ever removed.
    WithOld,
    /// Nothing came after this period's list.
    Until(u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Date {
    Absent,
    /// By so many periods.
    Ahead(i64),
    /// Old, and with the `Age` that makes up for that.
    Cached,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    /// By how many periods the client's clock is ahead.
    clock: i64,
    files: Files,
    date: Date,
    is_warm: bool,
    /// Whether a current mirror with the same `Date` is named second.
    has_second: bool,
    is_next_out: bool,
}

#[derive(Debug)]
struct Seen {
    in_use: Option<u64>,
    is_fresh: bool,
    warning: Option<WrongClock>,
    requests: [usize; 2],
}

fn shifted(world: &World, periods: i64) -> impl Fn() -> Timestamp + use<> {
    let (world, by) = (world.clone(), periods * PERIOD.as_millis() as i64);
    move || Timestamp(world.now().0.saturating_add_signed(by))
}

impl Case {
    fn all(files: Files, is_next_out: bool) -> impl Iterator<Item = Self> {
        let wrong = [-8, -1, 0, 1, 8].map(Date::Ahead);
        let dates = [Date::Absent, Date::Cached].into_iter().chain(wrong);
        let clocks = dates.flat_map(|date| [-9, -8, -7, -4, -2, -1, 0, 2, 8].map(|it| (date, it)));
        clocks.flat_map(move |(date, clock)| {
            (0..4).map(move |bits| Self {
                clock,
                files,
                date,
                is_warm: bits & 1 > 0,
                has_second: bits & 2 > 0,
                is_next_out,
            })
        })
    }

    async fn run(self, scene: &Scene) -> Seen {
        // Each case has clocks of its own, which start at the same time of period 100.
        let start = scene.world.top_of(100) + PERIOD * if self.is_next_out { 15 } else { 4 } / 20;
        let past = scene
            .world
            .now()
            .since(start)
            .div_duration_f64(PERIOD)
            .ceil() as u32;
        scene.world.sleep_until(start + PERIOD * past).await;
        let clock = |periods| shifted(&scene.world, periods - i64::from(past));
        for site in [&scene.net.a, &scene.net.b] {
            match self.date {
                Date::Absent => site.state().headers = None,
                Date::Ahead(periods) => site.tell_time(clock(periods), 0),
                Date::Cached => site.tell_time_of_copy(clock(0), PERIOD * 8),
            }
        }
        let mut client = scene.from(&[A, B][..=usize::from(self.has_second)]);
        if self.is_warm {
            client = client.holding(scene.list(90));
        }
        let client = client.clock(clock(self.clock)).build().unwrap();
        let (in_use, is_fresh, warning) = match client.refresh().await {
            Ok(got) => (Some(outcome(&got).0), !got.directory.is_stale(), got.clock),
            Err(RefreshError::NoList(it)) => (None, false, it.clock),
        };
        Seen {
            in_use,
            is_fresh,
            warning,
            requests: [&scene.net.a, &scene.net.b].map(|it| it.take_paths().len()),
        }
    }

    /// The promises that were broken.
    fn judge(self, seen: &Seen) -> Vec<&'static str> {
        let is_first_current = !matches!(self.files, Files::Until(_));
        let can_be_had = is_first_current || self.has_second;
        let is_date_right = matches!(self.date, Date::Ahead(0) | Date::Cached);
        let is_undated = self.date == Date::Absent;
        let (is_slow, is_right) = (self.clock < 0, self.clock == 0);
        let is_too_fast = self.clock > STALE_PERIODS.into();
        // Otherwise the first mirror's lists are just those that the slow clock expects.
        let lists_show_it = match self.files {
            Files::Until(last) => !(0..=1).contains(&(last as i64 - 100 - self.clock)),
            _ => true,
        };
        let is_current = seen.in_use == Some(100);
        let is_called_fast = matches!(seen.warning, Some(WrongClock::Ahead(_)));
        let is_called_slow = seen.warning.is_some() && !is_called_fast;
        let usual = 2 - usize::from(self.is_warm) + usize::from(is_undated);
        let promises = [
            (
                "no Date costs a clock that isn't slow the current list",
                can_be_had && !is_slow && !is_too_fast,
                is_current || !is_right && self.is_next_out && seen.in_use == Some(101),
            ),
            (
                "a slow clock gets the current list by a right Date",
                can_be_had && is_slow && is_date_right,
                is_current,
            ),
            (
                "without one it lags only until the next list is out",
                can_be_had && is_slow && is_undated && lists_show_it,
                is_called_slow && (is_current || !self.is_next_out && seen.in_use == Some(99)),
            ),
            (
                "a fast Date leaves a slow clock with no old list",
                can_be_had && is_slow && matches!(self.date, Date::Ahead(1..)),
                seen.in_use >= Some(100),
            ),
            (
                "a slow clock is named, if its list passes for fresh",
                is_slow && is_date_right && seen.is_fresh,
                is_called_slow,
            ),
            (
                "a fast clock is named",
                can_be_had && self.clock > 0 && is_date_right,
                is_called_fast,
            ),
            (
                "a right clock isn't blamed",
                is_right && (is_date_right || is_undated),
                seen.warning.is_none(),
            ),
            (
                "no list is used that has expired by the clock",
                is_too_fast || !can_be_had && !is_slow && self.files == Files::Until(93),
                seen.in_use.is_none(),
            ),
            (
                "a client keeps to a mirror that delivers, unless its Date calls the list over",
                is_right && is_first_current && !matches!(self.date, Date::Ahead(1..)),
                seen.requests[1] == 0,
            ),
            (
                "it takes the usual requests",
                is_right && is_first_current && !matches!(self.date, Date::Ahead(1..)),
                seen.requests[0] == usual,
            ),
        ];
        let broken = promises
            .into_iter()
            .filter(|(_, applies, holds)| *applies && !holds);
        broken.map(|it| it.0).collect()
    }
}

async fn check(files: Files) {
    let mut faults = Vec::new();
    for is_next_out in [false, true] {
        let scene = Scene::new(&[]);
        let newest = 100 + u64::from(is_next_out);
        for (site, files) in [(&scene.net.a, files), (&scene.net.b, Files::Current)] {
            let periods = match files {
                Files::Current => newest - 4..=newest,
                Files::WithOld => 90..=newest,
                Files::Until(last) => 90..=last,
            };
            let last = *periods.end();
            periods.for_each(|period| site.publish(&scene.history, 90, period));
            site.name_only(&scene.history[0], &[last - 1, last]);
        }
        for case in Case::all(files, is_next_out) {
            let seen = case.run(&scene).await;
            let broken = case.judge(&seen).into_iter();
            faults.extend(broken.map(|promise| format!("{promise}: {case:?} {seen:?}")));
        }
    }
    assert!(faults.is_empty(), "\n{}", faults.join("\n"));
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn any_clocks_at_a_current_mirror() {
    check(Files::Current).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn any_clocks_at_a_mirror_that_keeps_old_files() {
    check(Files::WithOld).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn any_clocks_at_an_outdated_mirror() {
    check(Files::Until(93)).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn any_clocks_at_a_mirror_whose_last_list_is_still_usable() {
    check(Files::Until(98)).await;
    check(Files::Until(99)).await;
}
