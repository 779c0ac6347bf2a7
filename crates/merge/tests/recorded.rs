//! What a document records of its chain's past, and of where a weight came from.

mod world;

use lanternway_format::{
    Body, Entry, Height, Period, Role, SignedDescriptor, UnverifiedDocument, VoidPeriods,
    admission::params::Rules, testing,
};
use lanternway_merge::{Opinion, Version, Vote, merge_by, revision_lead};
use world::{DOWN, UP, World, ballots, newcomer};

impl World {
    /// Moves on by so many periods, with six votes that hold this opinion of every listed entry.
    fn step(&mut self, periods: u64, opinion: Opinion, uploads: &[&SignedDescriptor]) -> &Body {
        let vote = Vote {
            newcomers: uploads.iter().map(|upload| newcomer(upload)).collect(),
            ..self.vote(vec![opinion; self.entries().len()])
        };
        let (votes, period) = (vec![vote; 6], Period(self.parent.period().0 + periods));
        let (parent, uploads) = (Some(&self.parent), uploads.iter().copied());
        let body = merge_by(
            self.only.unwrap_or(Version::NEWEST),
            &self.test.network,
            period,
            parent,
            &ballots(&votes),
            uploads,
        );
        let written = UnverifiedDocument::new(body, Vec::new());
        self.parent = UnverifiedDocument::parse(written.text(), &written.annex_text()).unwrap();
        self.parent.unverified_body()
    }

    fn age_of(&self, relay: u32) -> u32 {
        let body = self.parent.unverified_body();
        let entry = body.entry(&testing::entry(relay).profile.identity);
        Rules::after(&self.test.network, Some(body)).age(Some(entry.unwrap()))
    }
}

#[test]
fn the_final_height_never_falls_and_has_a_line_only_after_a_gap() {
    let mut world = World::new([]);
    let seen = [2, 1, 1, 2, 3, 2, 1].map(|periods| {
        let body = world.step(periods, UP, &[]);
        assert_eq!(body.final_before_gap.is_some(), periods > 1);
        (body.height.0, body.final_height().0)
    });
    assert_eq!(
        seen,
        [(2, 0), (3, 2), (4, 3), (5, 3), (6, 3), (7, 3), (8, 7)]
    );
}

#[test]
fn the_founding_begins_with_the_first_relay_and_is_over_though_all_founders_leave() {
    for (version, heights) in [(Version::V4, [3, 3]), (Version::V5, [4, 195])] {
        let [earliest, start] = heights.map(Height);
        let mut world = World::new([]);
        world.only = Some(version);
        let cache = world.upload(0, |profile| profile.role = Role::Cache);
        assert_eq!(world.step(1, UP, &[&cache]).founding_height, None);
        let [founder, latecomer] = [1, 2].map(|relay| world.upload(relay, |_| {}));
        assert_eq!(
            world.step(1, UP, &[&founder]).founding_height,
            Some(earliest)
        );
        assert_eq!(world.age_of(1), u32::MAX);
        while !world.step(1, DOWN, &[]).entries.is_empty() {}
        while world.parent.unverified_body().height < start.after(3) {
            world.step(1, DOWN, &[]);
        }
        assert_eq!(
            world.step(1, UP, &[&latecomer]).founding_height,
            Some(start)
        );
        assert_eq!(world.age_of(2), 1);
    }
}

#[test]
fn an_order_back_to_version_4_ends_the_foundings_wait_and_keeps_its_founders() {
    for (waited, returns) in [(0, false), (10, false), (10, true)] {
        let mut world = World::new([]);
        let [first, last, latecomer] = [1, 2, 3].map(|relay| world.upload(relay, |_| {}));
        world.step(1, UP, &[&first]);
        for _ in 0..waited {
            world.step(1, UP, &[]);
        }
        world.only = Some(Version::V4);
        world.step(1, UP, &[]);
        world.only = Some(if returns { Version::V5 } else { Version::V4 });
        for uploads in [&[][..], &[], &[&last], &[&latecomer]] {
            world.step(1, UP, uploads);
        }
        let ages = [1, 2, 3].map(|relay| world.age_of(relay));
        assert_eq!(ages, [u32::MAX, u32::MAX, 1], "{waited}, {returns}");
    }
}

#[test]
fn a_longer_founding_takes_in_those_who_came_late_and_unsetting_it_leaves_them_founders() {
    lengthen_and_unset(Version::V4, 10);
    lengthen_and_unset(Version::V5, 200);
}

fn lengthen_and_unset(version: Version, documents_late: u32) {
    let mut world = World::new([]);
    world.only = Some(version);
    let set = |world: &mut World, documents| {
        let mut vote = world.vote(vec![UP; world.entries().len()]);
        vote.settings.params = [("founding-documents".parse().unwrap(), documents)].into();
        world.advance(&vec![vote; 6]);
    };
    let [early, late, last] = [1, 2, 3].map(|relay| world.upload(relay, |_| {}));
    world.step(1, UP, &[&early]);
    for _ in 0..documents_late {
        world.step(1, UP, &[]);
    }
    world.step(1, UP, &[&late]);
    assert_eq!(world.age_of(2), 1);
    for documents in [100, 0] {
        set(&mut world, documents);
        assert_eq!([1, 2].map(|relay| world.age_of(relay)), [u32::MAX; 2]);
    }
    world.step(1, UP, &[&last]);
    assert_eq!([2, 3].map(|relay| world.age_of(relay)), [u32::MAX, 1]);
}

#[test]
fn a_network_that_moves_up_records_the_founding_that_its_oldest_relay_shows() {
    let since = |relay: u32| Entry {
        listed_since: Height(relay.into()),
        ..testing::entry(relay)
    };
    let mut world = World::new([0, 1].map(since));
    assert_eq!(world.step(1, UP, &[]).founding_height, Some(Height(0)));
}

#[test]
fn an_entry_is_marked_as_measured_until_a_majority_says_otherwise_or_it_changes_its_role() {
    let mut world = World::new([testing::entry(0)]);
    let says = |measured| Opinion { measured, ..UP };
    let marks = [None, Some(true), None, Some(false), Some(true)]
        .map(|measured| world.step(1, says(measured), &[]).entries[0].is_measured());
    assert_eq!(marks, [false, true, true, false, true]);
    for (revision, role) in [(2, Role::Relay), (3, Role::Cache)] {
        let upload = world.upload(0, |it| (it.revision, it.role) = (revision, role));
        let entry = &world.step(1, UP, &[&upload]).entries[0];
        assert_eq!(entry.is_measured(), role == Role::Relay);
    }
}

#[test]
fn version_3_neither_reads_nor_writes_what_version_4_records() {
    let mut world = World::new([testing::entry(0)]);
    let measured = Opinion {
        measured: Some(true),
        ..UP
    };
    // By this line the idle relay is no founder, and by release 0.3's reckoning it is one.
    let mut parent = world.step(2, measured, &[]).clone();
    (parent.merge_version, parent.height) = (3, Height(100));
    let entry = &mut parent.entries[0];
    (entry.listed_since, entry.idle_since) = (Height(50), Some(Height(90)));
    world.parent = UnverifiedDocument::new(parent, Vec::new());
    let body = world.merge_as_planned(&vec![world.vote(vec![measured]); 6], &[]);
    assert_eq!((body.final_before_gap, body.founding_height), (None, None));
    let entry = &body.entries[0];
    assert_eq!(
        (entry.listed_since, entry.is_measured()),
        (Height(50), false)
    );
}

#[test]
fn void_periods_are_recorded_while_a_majority_names_them_with_the_height_of_the_first_time() {
    let mut world = World::new([]);
    world.only = Some(Version::V4);
    let (first, last) = (Period(50), Period(60));
    let void = VoidPeriods { first, last };
    let seen = [3, 4, 6, 4, 3].map(|naming| {
        let mut votes = vec![world.vote(Vec::new()); 6];
        for vote in &mut votes[..naming] {
            vote.settings.void = [void].into();
            assert_eq!(Vote::decode(&vote.encode(&[]), &[]).as_ref(), Ok(&*vote));
        }
        world.advance(&votes);
        let read = UnverifiedDocument::parse(world.parent.text(), &world.parent.annex_text());
        (read.unwrap().unverified_body().voidings.0.get(&void)).map(|it| it.0)
    });
    assert_eq!(seen, [None, Some(3), Some(3), Some(3), None]);
}

#[test]
fn the_lead_of_revisions_rises_with_the_first_list_that_names_a_voiding_and_never_falls() {
    let run = |first, last| VoidPeriods {
        first: Period(first),
        last: Period(last),
    };
    let (mut world, void) = (World::new([]), run(5, 5));
    world.only = Some(Version::V8);
    let files = [vec![], vec![void]].map(|runs| {
        let period = std::time::Duration::from_secs(60);
        testing::TestNetwork::with(
            lanternway_format::Timestamp(1_800_000_000_000),
            period,
            |it| it.void = runs,
        )
        .network
    });
    let days = [3, 4, 6, 3, 0].map(|naming| {
        let mut votes = vec![world.vote(Vec::new()); 6];
        (votes[..naming].iter_mut()).for_each(|it| it.settings.void = [void].into());
        world.advance(&votes);
        let read =
            UnverifiedDocument::parse(world.parent.text(), &world.parent.annex_text()).unwrap();
        (files.each_ref())
            .map(|it| revision_lead(it, Some(read.unverified_body())).as_secs() / 86_400)
    });
    assert_eq!(days, [[0; 2], [366; 2], [366; 2], [366; 2], [366; 2]]);

    // A voiding from before version 8, which no vote names any more, still counts.
    let mut late = Body::clone(world.parent.unverified_body());
    (late.period, late.unknown_annex_lines) = (Period(700), Vec::new());
    assert_eq!(
        revision_lead(&files[1], Some(&late)).as_secs(),
        366 * 86_400
    );
}

/// Uploads that were signed by the clocks of those periods are ahead of the true time.
#[test]
fn a_voiding_of_periods_that_may_have_been_signed_ahead_has_its_lead_at_once() {
    let mut world = World::new([]);
    let list = world.step(1, UP, &[]).clone();
    let days = [3, 4].map(|ahead| {
        let (first, last) = (list.period.next(), Period(list.period.0 + ahead));
        let (start, period) = (list.valid_after, std::time::Duration::from_secs(60));
        let void = vec![VoidPeriods { first, last }];
        let file = testing::TestNetwork::with(start, period, |it| it.void = void);
        revision_lead(&file.network, Some(&list)).as_secs() / 86_400
    });
    assert_eq!(days, [0, 366]);
}

#[test]
fn a_vote_names_at_most_sixteen_runs_of_void_periods() {
    let is_read = |runs: u64| {
        let mut vote = World::new([]).vote(Vec::new());
        let run = |it| VoidPeriods {
            first: Period(it),
            last: Period(it),
        };
        vote.settings.void = (1..=runs).map(run).collect();
        Vote::decode(&vote.encode(&[]), &[]).is_ok()
    };
    assert_eq!([16, 17].map(is_read), [true, false]);
}

/// These relays come in one list, each in a wide range of its own.
fn join(world: &mut World, relays: std::ops::Range<u32>) {
    let at = |relay| format!("127.{}.0.1:1", relay % 100 + 1).parse().ok();
    let mut all = Vec::from_iter(relays.map(|it| world.upload(it, |new| new.ipv4 = at(it))));
    all.sort_by_key(SignedDescriptor::digest);
    world.step(1, UP, &Vec::from_iter(&all));
}

/// Relays in twenty wide ranges found a network, and so many lists later some come in other ranges. Are those founders?
fn are_latecomers_founders(version: Version, documents_late: u32, ranges: u32) -> bool {
    let mut world = World::new([]);
    world.only = Some(version);
    join(&mut world, 0..20);
    for _ in 0..documents_late {
        world.step(1, UP, &[]);
    }
    join(&mut world, 20..20 + ranges);
    let rules = Rules::after(&world.test.network, Some(world.parent.unverified_body()));
    assert!(!rules.lifts_rates());
    join(&mut world, 100..101);
    assert_eq!([0, 100].map(|it| world.age_of(it)), [u32::MAX, 1]);
    world.age_of(20) == u32::MAX
}

#[test]
fn the_founding_opens_again_if_most_ranges_have_missed_it() {
    assert!(are_latecomers_founders(Version::NEWEST, 10, 21));
    assert!(are_latecomers_founders(Version::NEWEST, 190, 21));
    assert!(!are_latecomers_founders(Version::NEWEST, 10, 20));
    assert!(!are_latecomers_founders(Version::V7, 10, 21));
}

/// A known limit. By then the first are old enough as no founders, and the rest could be a flood.
#[test]
#[should_panic(expected = "only the first are guards")]
fn so_it_does_for_those_that_come_after_eight_days() {
    let are_founders = are_latecomers_founders(Version::NEWEST, 200, 21);
    assert!(are_founders, "only the first are guards");
}

#[test]
fn a_party_that_has_opened_it_once_gains_no_more_time_by_that() {
    let mut world = World::new([]);
    world.only = Some(Version::NEWEST);
    for (documents_late, relays) in [(0, 0..20), (100, 20..41), (100, 41..99)] {
        for _ in 0..documents_late {
            world.step(1, UP, &[]);
        }
        join(&mut world, relays);
    }
    world.step(1, UP, &[]);
    assert_eq!(
        [20, 41].map(|it| world.age_of(it) == u32::MAX),
        [true, false]
    );
}
