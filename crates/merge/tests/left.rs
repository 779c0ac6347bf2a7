//! What the annex remembers of dropped entries, and what that keeps out.

mod world;

use std::{ops::Range, time::Duration};

use lanternway_format::{
    Body, Entry, Fingerprint, Flags, Height, Period, PublicKey, Timestamp, UnverifiedDocument,
    admission::{Bar, Departures, Left},
    limits::MAX_OTHER_LINES,
    revision, testing,
};
use lanternway_merge::Version;
use world::{DOWN, World};

const NOW: Period = Period(5000);

/// An entry that the next document drops.
fn doomed(relay: u32, revision: u32) -> Entry {
    let mut entry = testing::entry(relay);
    (entry.flags, entry.idle_since) = (Flags::empty(), Some(Height(0)));
    entry.profile.revision = revision;
    entry
}

fn id(number: u32) -> Fingerprint {
    let mut key = PublicKey::default();
    key.0[..4].copy_from_slice(&number.to_be_bytes());
    key.id()
}

/// A line for each of these periods, with so many entries.
fn lines(periods: Range<u64>, each: u32) -> Vec<Left> {
    let line = |period| Left {
        period: Period(period),
        entries: Vec::from_iter((0..each).map(|it| (id(period as u32 * 1000 + it), u32::MAX))),
    };
    periods.map(line).collect()
}

/// A chain whose next document is of period [`NOW`].
fn world(entries: Vec<Entry>, edit: impl FnOnce(&mut Body)) -> World {
    let mut world = World::new([]);
    let mut body = world.test.body(NOW.previous(), None, entries);
    body.height = Height(100);
    edit(&mut body);
    world.parent = UnverifiedDocument::new(body, Vec::new());
    world
}

impl World {
    /// The next document, as a reader gets it.
    fn next_by(&mut self, version: Version) -> &Body {
        self.only = Some(version);
        let votes = vec![self.vote(vec![DOWN; self.entries().len()]); 6];
        let written = UnverifiedDocument::new(self.merge(&votes, &[]), Vec::new());
        assert_eq!(written.check_limits(), Ok(()));
        self.parent = UnverifiedDocument::parse(written.text(), &written.annex_text()).unwrap();
        self.parent.unverified_body()
    }

    fn start_of(&self, period: u64) -> Timestamp {
        self.test.network.schedule().valid_after(Period(period))
    }

    fn bar(&self, relay: u32, revision: u32, published: Timestamp) -> Option<Bar> {
        let mut descriptor = testing::descriptor(relay, published);
        descriptor.profile.revision = revision;
        let body = self.parent.unverified_body();
        let network = &self.test.network;
        let departures = Departures::of(body);
        departures.bar(network, body, departures.edition(network, &descriptor))
    }

    fn bar_of_timed(&self, relay: u32, period: u64) -> Option<Bar> {
        let time = self.start_of(period);
        self.bar(relay, revision::at(time), time)
    }
}

/// The period that the memory reaches back to, and how many entries it has, after a parent with these lines.
fn memory_after(lines: &[Left]) -> (u64, usize) {
    let mut world = world(Vec::new(), |body| body.add_left(Period(7), lines));
    let body = world.next_by(Version::V7);
    let count = body.left().map(|line| line.entries.len()).sum();
    (body.left_since().unwrap().0, count)
}

#[test]
fn a_dropped_entry_keeps_out_its_revision_and_all_below() {
    let mut world = world(vec![doomed(0, 7), testing::entry(1)], |_| {});
    let now = world.start_of(NOW.0);
    assert_eq!(world.bar(0, 7, now), Some(Bar::Listed(7)));
    for _ in 0..2 {
        let body = world.next_by(Version::V7);
        let (period, entries) = (NOW, vec![(testing::entry(0).id(), 7)]);
        assert_eq!(Vec::from_iter(body.left()), [Left { period, entries }]);
        assert_eq!(
            [6, 7, 8].map(|revision| world.bar(0, revision, now)),
            [Some(Bar::Left(7)), Some(Bar::Left(7)), None]
        );
    }
}

#[test]
fn the_memory_begins_anew_with_each_move_up_to_version_7() {
    let mut world = world(vec![doomed(0, 7)], |_| {});
    let versions = [Version::V7, Version::V7, Version::V6, Version::V7];
    let seen = versions.map(|version| {
        let body = world.next_by(version);
        (body.left_since().map(|it| it.0), body.left().count())
    });
    assert_eq!(
        seen,
        [(Some(4999), 1), (Some(4999), 1), (None, 0), (Some(5002), 0)]
    );
}

#[test]
fn the_floor_is_twelve_periods_before_what_is_forgotten() {
    let mut world = world(Vec::new(), |_| {});
    let bars = |world: &World| [4986, 4987, 4988].map(|it| world.bar_of_timed(0, it));
    assert_eq!(bars(&world), [Some(Bar::Floor), None, None]);
    for _ in 0..3 {
        world.next_by(Version::V7);
        assert_eq!(bars(&world), [Some(Bar::Floor), None, None]);
    }
    let counters = [4986, 4987].map(|it| world.bar(0, 1, world.start_of(it)));
    assert_eq!(counters, [Some(Bar::Floor), None]);
}

#[test]
fn two_times_compare_below_the_floor_and_a_counter_does_not() {
    let time = revision::at(World::new([]).start_of(10));
    let mut world = world(vec![doomed(0, time), doomed(1, 2)], |_| {});
    for _ in 0..2 {
        assert_eq!(world.bar_of_timed(0, 11), None);
        assert_eq!(world.bar_of_timed(1, 11), Some(Bar::Floor));
        assert_eq!(world.bar(1, 50, world.start_of(11)), Some(Bar::Floor));
        world.next_by(Version::V7);
    }
}

#[test]
fn a_listed_key_has_a_floor_from_when_it_was_listed() {
    let mut entry = testing::entry(0);
    entry.listed_since = Height(40);
    let world = world(vec![entry], |_| {});
    let counters = [4926, 4927].map(|it| world.bar(0, 2, world.start_of(it)));
    assert_eq!(counters, [Some(Bar::Floor), None]);
}

#[test]
fn four_thousand_are_kept_however_old() {
    assert_eq!(memory_after(&lines(100..140, 100)), (7, 4000));
    assert_eq!(memory_after(&lines(100..141, 100)), (100, 4000));
}

#[test]
fn a_flood_with_the_highest_revisions_shortens_the_memory_only_to_168_periods() {
    assert_eq!(memory_after(&lines(4800..5000, 100)), (4832, 167 * 100));
}

#[test]
fn no_more_than_a_hundred_thousand_are_kept() {
    let flood = |count| {
        let mut flood = lines(0..count, 100);
        (flood.iter_mut()).for_each(|line| line.period = Period(4900 + line.period.0 / 20));
        memory_after(&flood)
    };
    assert_eq!([1000, 1001].map(flood), [(7, 100_000), (4900, 100_000)]);
}

#[test]
fn a_large_drop_fits_the_lines_that_earlier_releases_read() {
    let entries = Vec::from_iter((0..300).map(|relay| doomed(relay, u32::MAX)));
    let mut world = world(entries, |_| {});
    let departures = Departures::of(world.next_by(Version::V7));
    assert!((0..300).all(|it| departures.revision(testing::entry(it).id()) == Some(u32::MAX)));
}

#[test]
fn where_sanctions_leave_few_lines_old_ones_are_joined_before_any_is_forgotten() {
    for (each, since) in [(40, 7..8), (60, 4900..4930)] {
        let mut world = world(Vec::new(), |body| {
            let line = |it| format!("sanctioned {} - hit=-,192.0.2.1,-,5", id(it));
            body.unknown_annex_lines = (0..4000).map(line).collect();
            body.add_left(Period(7), &lines(4880..5000, each));
        });
        let body = world.next_by(Version::V7);
        assert_eq!(body.unknown_annex_lines.len(), MAX_OTHER_LINES);
        let known = body.left_since().unwrap().0;
        assert!(since.contains(&known), "{known}");
        let count: usize = body.left().map(|line| line.entries.len()).sum();
        assert_eq!(count as u64, (4999 - known.max(4879)) * u64::from(each));
    }
}

/// Whether the next list still knows a key that was dropped in period 100, before 4,100 others. Its revision is so many
/// days ahead of that list, which comes so many days after the drop.
fn remembers(version: Version, ahead_days: i64, after_days: u64, flood: u32) -> bool {
    let mut world = World::new([]);
    let (schedule, day) = (world.test.network.schedule(), Duration::from_secs(86_400));
    let now = schedule.period_at(world.start_of(100) + day * after_days as u32);
    let revision = (i64::from(revision::at(world.start_of(now.0))) + ahead_days * 86_400) as u32;
    let mut left = lines(100..141 + u64::from(flood), 100);
    for line in &mut left {
        let own = if line.period.0 > 140 { revision } else { 7 };
        line.entries.iter_mut().for_each(|it| it.1 = own);
    }
    left[0].entries[0] = (id(0), revision);
    let mut body = world.test.body(now.previous(), None, Vec::new());
    body.add_left(Period(7), &left);
    world.parent = UnverifiedDocument::new(body, Vec::new());
    let seen = [0; 2].map(|_| {
        let body = world.next_by(version);
        assert!(body.left_since() >= Some(Period(100)));
        assert_eq!(Departures::of(body).revision(id(100_001)), None);
        Departures::of(body).revision(id(0)).is_some()
    });
    assert_eq!(seen[0], seen[1]);
    seen[0]
}

#[test]
fn a_revocation_is_remembered_until_the_stolen_key_must_have_expired() {
    assert!(remembers(Version::NEWEST, 1, 399, 0));
    assert!(remembers(Version::NEWEST, 1, 399, 500));
    assert!(!remembers(Version::NEWEST, 1, 401, 0));
    assert!(!remembers(Version::NEWEST, -1, 399, 0));
    assert!(!remembers(Version::V7, 1, 399, 0));
}

/// A known limit, since any key can sign a revision that is ahead.
#[test]
#[should_panic(expected = "the stolen key counts again")]
fn so_it_is_beside_a_hundred_thousand_others() {
    let is_known = remembers(Version::NEWEST, 1, 399, 1000);
    assert!(is_known, "the stolen key counts again");
}
