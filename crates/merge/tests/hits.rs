//! What the annex records of sanctioned identities, and the bounds on that.

mod world;

use std::net::SocketAddrV4;

use lanternway_format::{
    Body, Entry, Flags, Height, Hit, Sanctioned, Selectors, UnverifiedDocument, testing,
};
use lanternway_merge::{Opinion, Version};
use world::World;

fn rejected(relay: u32) -> Entry {
    Entry {
        flags: Flags::RUNNING,
        ..testing::entry(relay)
    }
}

fn hit(relay: u32, age: u32) -> Hit {
    let selectors = Selectors::of(&testing::entry(relay).profile);
    Hit::new(selectors, age)
}

impl World {
    fn edit(&mut self, edit: impl FnOnce(&mut Body)) {
        let mut body = Body::clone(self.parent.unverified_body());
        edit(&mut body);
        self.parent = UnverifiedDocument::new(body, Vec::new());
    }

    /// Merges nine votes, of which so many say that the one entry is hit, and reads the result as text.
    fn vote_hit(&mut self, version: Version, count: usize) {
        let vote = |seat| {
            self.vote(vec![Opinion {
                is_hit: seat < count,
                ..Opinion::default()
            }])
        };
        let votes = Vec::from_iter((0..9).map(vote));
        self.only = Some(version);
        self.advance(&votes);
        self.parent.check_limits().unwrap();
        self.parent =
            UnverifiedDocument::parse(self.parent.text(), &self.parent.annex_text()).unwrap();
    }
}

#[test]
fn a_hit_takes_more_votes_than_there_can_be_liars_and_before_version_7_a_sanction() {
    let hits = |entry, version, votes| {
        let mut world = World::new([entry]);
        world.vote_hit(version, votes);
        world.vote_hit(version, votes);
        world.entries()[0].hits().count()
    };
    assert_eq!(hits(rejected(0), Version::V5, 3), 1);
    assert_eq!(hits(rejected(0), Version::V5, 2), 0);
    assert_eq!(hits(rejected(0), Version::V4, 9), 0);
    assert_eq!(hits(testing::entry(0), Version::V5, 9), 0);
    assert_eq!(hits(testing::entry(0), Version::V6, 9), 0);
    assert_eq!(hits(testing::entry(0), Version::V7, 3), 1);
    assert_eq!(hits(testing::entry(0), Version::V7, 2), 0);
}

#[test]
fn an_entry_keeps_its_first_three_hits_and_its_latest() {
    let (mut world, mut had) = (World::new([rejected(0)]), Vec::new());
    for host in 0..7 {
        let address = SocketAddrV4::new([127, 0, 0, host].into(), 1);
        world.edit(|body| body.entries[0].profile.ipv4 = Some(address));
        had.push(Selectors::of(&world.entries()[0].profile));
        world.vote_hit(Version::V5, 9);
    }
    let kept = Vec::from_iter(world.entries()[0].hits().map(|hit| hit.selectors));
    assert_eq!(kept, [0, 1, 2, 6].map(|index| had[index]));
}

#[test]
fn a_full_record_gives_way_only_to_a_relay_that_had_served_longer_when_it_was_hit() {
    let record = |relay| Sanctioned {
        id: testing::entry(relay).id(),
        flags: Flags::empty(),
        hits: vec![hit(0, if relay == 1 { 5 } else { 9 })],
    };
    let records = Vec::from_iter((1..=Sanctioned::MAX as u32).map(record));
    for (age, is_taken) in [(0, false), (5, false), (6, true)] {
        let mut entry = rejected(0);
        entry.idle_since = Some(Height(1));
        entry.add_hits(&[hit(0, age), hit(1, 1000)]);
        let mut world = World::new([entry]);
        world.edit(|body| {
            body.height = Height(2000);
            body.add_sanctioned(&records);
        });
        world.vote_hit(Version::V5, 0);
        let body = world.parent.unverified_body();
        assert_eq!(body.all_sanctioned().count(), Sanctioned::MAX);
        let has = |relay| body.sanctioned(testing::entry(relay).id()).is_some();
        assert_eq!([0, 1, 2].map(has), [is_taken, !is_taken, true]);
    }
}

/// Whether the annex has room for all of the largest committee's lines, beside as many records as it keeps.
fn leaves_room(version: Version) -> bool {
    use lanternway_format::{Committee, limits::MAX_OTHER_LINES, revision::MAX_LEADING_VOIDINGS};

    let record = |relay| Sanctioned {
        id: testing::entry(relay).id(),
        flags: Flags::empty(),
        hits: vec![hit(0, 9)],
    };
    let records = Vec::from_iter((1..=Sanctioned::MAX as u32).map(record));
    // Two keys, a share and at most an opening for each seat, the log's nodes, `left-since` and the last map.
    let others = 4 * Committee::MAX_MEMBERS + 64 + MAX_LEADING_VOIDINGS + 2;
    let mut world = World::new([rejected(0)]);
    world.edit(|body| body.add_sanctioned(&records));
    world.vote_hit(version, 0);
    world.parent.unverified_body().all_sanctioned().count() + others <= MAX_OTHER_LINES
}

#[test]
fn the_records_leave_the_largest_committee_its_lines_of_the_annex() {
    assert!(leaves_room(Version::NEWEST));
}

/// A known limit, since a released merge version can't change.
#[test]
#[should_panic(expected = "the annex overflows")]
fn the_records_of_version_7_leave_the_largest_committee_its_lines() {
    assert!(leaves_room(Version::V7), "the annex overflows");
}

#[test]
fn the_longest_hit_has_the_bytes_that_are_counted_for_it() {
    let mut entry = rejected(0);
    entry.profile.family = Some(entry.profile.identity);
    entry.profile.ipv4 = "127.255.255.255:1".parse().ok();
    entry.profile.ipv6 = "[fdff:ffff:ffff:ffff:ffff:ffff:ffff:ffff]:1".parse().ok();
    let longest = Hit::new(Selectors::of(&entry.profile), u32::MAX);
    entry.add_hits(&[longest]);
    assert_eq!(entry.annex_extension.as_str().len(), Hit::MAX_BYTES);
    assert_eq!(Vec::from_iter(entry.hits()), [longest]);
}

#[test]
fn only_version_8_notes_a_tenant_and_only_of_the_address_that_it_took() {
    let mut former = testing::entry(7).profile;
    former.ipv6 = "[fd00::1]:1".parse().ok();
    let hit = Hit::new(Selectors::of(&former), 5);
    for (taken, field) in [
        ([true, false], "4"),
        ([false, true], "6"),
        ([true, true], "46"),
    ] {
        let mut entry = testing::entry(0);
        entry.add_hits(&[hit]);
        let mut world = World::new([entry.clone()]);
        let tenant = world.upload(1, |it| {
            it.ipv4 = former.ipv4.filter(|_| taken[0]);
            it.ipv6 = former.ipv6.filter(|_| taken[1]);
        });
        let votes = vec![world.vote(vec![Opinion::default()]); 9];
        // The last step is an order back.
        for (version, uploads, expected) in [
            (Version::V7, &[&tenant][..], format!(" {hit}")),
            (Version::V8, &[&tenant], format!(" {hit},{field}")),
            (Version::V7, &[], format!(" {hit}")),
        ] {
            world.only = Some(version);
            let merged = world.merge(&votes, uploads);
            let merged = merged.entry(&entry.profile.identity).unwrap();
            assert_eq!(merged.annex_extension.as_str(), expected);
            world.edit(|body| body.entries[0] = merged.clone());
        }
    }
}

/// Every version carries records, and release 0.6 would write them without.
#[test]
fn the_record_of_a_relay_that_was_crowded_out_has_no_tenants() {
    let mut entry = testing::entry(0);
    entry.add_hits(&[Hit {
        has_tenant: [true, false],
        ..hit(7, 5)
    }]);
    (entry.flags, entry.idle_since) = (Flags::RUNNING, Some(Height(1)));
    let holder = |number| {
        let mut holder = testing::entry(number);
        holder.profile.ipv4 = entry.profile.ipv4;
        holder
    };
    let mut world = World::new((1..40).map(holder).chain([entry.clone()]));
    world.edit(|body| body.height = Height(2000));
    // It is voted valid, and its hit stays since no vote clears it.
    let named = Opinion {
        known: Flags::VALID,
        ..world::UP
    };
    let votes = vec![world.vote(vec![named; 40]); 9];
    world.only = Some(Version::V8);
    let record = world.merge(&votes, &[]).sanctioned(entry.id()).unwrap();
    assert_eq!(record.hits, [hit(7, 5)]);
}
