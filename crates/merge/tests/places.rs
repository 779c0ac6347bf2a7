//! Who is in use on an address that has more relays than places.

mod world;

use std::ops::Range;

use lanternway_format::{
    Entry, Height, SignedDescriptor, UnverifiedDocument, admission::Prefix, testing,
};
use lanternway_merge::{Opinion, Version, Vote, budget::Footprint};
use world::{DOWN, UP, World, newcomer};

const NEW: Range<usize> = 0..2;
const OLD: Range<usize> = 2..4;
const ALL: Range<usize> = 0..4;
const NONE: Range<usize> = 0..0;

/// Four relays on an address with two places. The new ones have the lower ids.
struct Host {
    world: World,
    relays: Vec<u32>,
    revision: u32,
    /// Those that upload another address.
    away: Range<usize>,
}

impl Host {
    fn new(version: Version) -> Self {
        Self::after(version, |_| {})
    }

    fn after(version: Version, earlier: impl FnOnce(&mut Self)) -> Self {
        let mut world = World::new([]);
        let mut body = (**world.parent.unverified_body()).clone();
        body.params.insert("max-per-ipv4".parse().unwrap(), 2);
        (body.height, body.founding_height) = (Height(500), Some(Height::FIRST));
        (world.parent, world.only) = (UnverifiedDocument::new(body, Vec::new()), Some(version));
        let mut relays = Vec::from_iter(0..4);
        relays.sort_by_key(|it| testing::entry(*it).id());
        let mut host = Self {
            world,
            relays,
            revision: 0,
            away: NONE,
        };
        earlier(&mut host);
        host.step(OLD, ALL);
        assert!(host.step(NONE, ALL).ends_with(&[2, 3]));
        host
    }

    fn place(&self, entry: &Entry) -> usize {
        let is_it = |it: &u32| testing::entry(*it).id() == entry.id();
        self.relays.iter().position(is_it).unwrap()
    }

    /// Those in use after a list for which these upload, and these are running.
    fn step(&mut self, uploading: Range<usize>, running: Range<usize>) -> Vec<usize> {
        self.revision += 1;
        let upload = |place: usize| {
            self.world.upload(self.relays[place], |it| {
                let address = self.away.contains(&place).into();
                (it.ipv4, it.revision) = (testing::entry(address).profile.ipv4, self.revision)
            })
        };
        let uploads = Vec::from_iter(uploading.map(upload));
        let is_new = |it: &&SignedDescriptor| {
            let parent = self.world.parent.unverified_body();
            parent.entry(&it.profile().identity).is_none()
        };
        let opinion = |it| {
            if running.contains(&self.place(it)) {
                UP
            } else {
                DOWN
            }
        };
        let mut vote = Vote {
            newcomers: uploads.iter().filter(is_new).map(newcomer).collect(),
            ..(self.world).vote(self.world.entries().iter().map(opinion).collect())
        };
        vote.settings.params = self.world.parent.unverified_body().params.clone();
        let body = (self.world).merge(&vec![vote; 9], &Vec::from_iter(&uploads));
        let written = UnverifiedDocument::new(body, Vec::new());
        self.world.parent =
            UnverifiedDocument::parse(written.text(), &written.annex_text()).unwrap();
        let usable = self.world.entries().iter().filter(|it| it.is_usable());
        usable.map(|it| self.place(it)).collect()
    }
}

#[test]
fn relays_that_come_back_beside_newcomers_keep_their_places() {
    for (version, in_use) in [(Version::V7, [0, 1]), (Version::NEWEST, [2, 3])] {
        let mut host = Host::new(version);
        assert_eq!(host.step(NONE, NONE), []);
        assert_eq!(host.step(ALL, ALL), in_use);
        assert_eq!(host.step(NONE, ALL), in_use);
    }
}

#[test]
fn newcomers_use_their_places_only_while_they_are_down_however_often_and_long() {
    for (returning, waiting) in [(NONE, NONE), (OLD, NONE), (NONE, NEW), (OLD, NEW)] {
        let mut host = Host::new(Version::NEWEST);
        host.step(NEW, NEW);
        for outage in [20, 1, 20, 20] {
            for _ in 0..outage {
                assert_eq!(host.step(NONE, NEW), [0, 1]);
            }
            assert_eq!(host.step(returning.clone(), ALL), [2, 3]);
            assert_eq!(host.step(waiting.clone(), ALL), [2, 3]);
            assert_eq!(host.step(NONE, NONE), []);
            assert_eq!(host.step(NONE, ALL), [2, 3]);
        }
    }
}

#[test]
fn newcomers_hold_the_places_once_those_have_been_dropped() {
    let mut host = Host::new(Version::NEWEST);
    host.step(NEW, NEW);
    while host.world.entries().len() > 2 {
        assert!(host.world.entries()[0].is_guest());
        host.step(NONE, NEW);
    }
    assert_eq!(host.step(NONE, NEW), [0, 1]);
    assert_eq!(host.step(NONE, NONE), []);
    assert_eq!(host.step(OLD, ALL), [0, 1]);
}

#[test]
fn older_relays_that_move_in_during_an_outage_give_the_places_back() {
    let mut host = Host::after(Version::NEWEST, |host| {
        host.away = NEW;
        host.step(NEW, NEW);
        host.step(NONE, NEW);
    });
    assert_eq!(host.step(NONE, NEW), [0, 1]);
    host.away = NONE;
    host.step(NEW, NEW);
    assert_eq!([0; 3].map(|_| host.step(NONE, NEW)), [[0, 1]; 3]);
    assert_eq!([0; 2].map(|_| host.step(NONE, ALL)), [[2, 3]; 2]);
}

/// A /64 with one place. Relay 0 has it for its second address, and relay 1 wants it.
struct Subnet(World);

/// Whether a relay's first and second addresses answer.
type Answers = (bool, bool);
const BOTH: Answers = (true, true);
const NEITHER: Answers = (false, false);
const FIRST: Answers = (true, false);

impl Subnet {
    fn new(version: Version, rival_has_ipv4: bool) -> Self {
        let entry = |number: u32| {
            let mut entry = testing::entry(number);
            let profile = &mut entry.profile;
            profile.ipv6 = format!("[2001:db8::{}]:1", number + 1).parse().ok();
            profile.ipv4.take_if(|_| number == 1 && !rival_has_ipv4);
            entry.second_confirmed = number == 0;
            (entry.flags).set(lanternway_format::Flags::VALID, number == 0);
            entry
        };
        let mut world = World::new([0, 1].map(entry));
        let mut body = (**world.parent.unverified_body()).clone();
        body.params.insert("max-per-ipv6-64".parse().unwrap(), 1);
        (world.parent, world.only) = (UnverifiedDocument::new(body, Vec::new()), Some(version));
        let mut subnet = Self(world);
        assert_eq!(subnet.step(BOTH), [0]);
        subnet
    }

    /// Those that clients are sent to in the /64, after a list for which relay 0 answers so.
    fn step(&mut self, answers: Answers) -> Vec<u32> {
        self.step_with(answers, &[])
    }

    /// The same, if relay 0 comes to these addresses.
    fn move_to(&mut self, (ipv4, ipv6): (&str, &str)) -> Vec<u32> {
        let upload = self.0.upload(0, |it| {
            (it.ipv4, it.ipv6) = (ipv4.parse().ok(), ipv6.parse().ok());
            it.revision += self.0.parent.period().0 as u32;
        });
        self.step_with(BOTH, &[&upload])
    }

    fn step_with(&mut self, answers: Answers, uploads: &[&SignedDescriptor]) -> Vec<u32> {
        let number = |it: &Entry| u32::from(it.id() != testing::entry(0).id());
        let opinion = |it| {
            let (first, second) = if number(it) == 0 { answers } else { BOTH };
            Opinion {
                second_answers: Some(second),
                ..if first { UP } else { DOWN }
            }
        };
        let mut vote = self.0.vote(self.0.entries().iter().map(opinion).collect());
        vote.settings.params = self.0.parent.unverified_body().params.clone();
        let written = UnverifiedDocument::new(self.0.merge(&vec![vote; 9], uploads), Vec::new());
        self.0.parent = UnverifiedDocument::parse(written.text(), &written.annex_text()).unwrap();
        let is_there =
            |it: &&Entry| it.is_usable() && (it.second_confirmed || it.profile.ipv4.is_none());
        (self.0.entries().iter().filter(is_there).map(number)).collect()
    }
}

#[test]
fn a_second_address_keeps_its_place_while_its_relay_is_down() {
    // The two addresses are probed apart, so either may be first to fail, and to answer again.
    let edges = [NEITHER, FIRST, (false, true)];
    for (version, user) in [(Version::V7, 1), (Version::NEWEST, 0)] {
        for (going, returning) in edges.into_iter().flat_map(|it| edges.map(|to| (it, to))) {
            for rival_has_ipv4 in [true, false] {
                let mut subnet = Subnet::new(version, rival_has_ipv4);
                for answers in [going, NEITHER, NEITHER, NEITHER, returning] {
                    assert!(subnet.step(answers).len() <= 1);
                }
                assert_eq!([0; 2].map(|_| subnet.step(BOTH)), [[user]; 2]);
            }
        }
    }
}

#[test]
fn a_relay_with_no_other_address_uses_that_place_meanwhile() {
    assert_eq!(Subnet::new(Version::NEWEST, false).step(NEITHER), [1]);
}

#[test]
fn a_second_address_that_fails_twice_while_its_relay_runs_gives_up_its_place() {
    for rival_has_ipv4 in [true, false] {
        let mut subnet = Subnet::new(Version::NEWEST, rival_has_ipv4);
        subnet.step(FIRST);
        assert_eq!([FIRST, BOTH].map(|it| subnet.step(it)), [[1]; 2]);
    }
}

#[test]
fn a_relay_keeps_its_place_in_a_subnet_whatever_becomes_of_its_other_addresses() {
    let (same, next_door) = ("[2001:db8::1]:1", "[2001:db8::9]:1");
    for moves in [
        &[("127.9.0.1:1", same)][..],
        &[("127.9.0.1:1", next_door)],
        &[("-", same)],
        &[("-", same), ("127.9.0.1:1", same)],
    ] {
        for rival_has_ipv4 in [true, false] {
            let mut subnet = Subnet::new(Version::NEWEST, rival_has_ipv4);
            for addresses in moves {
                assert!(!subnet.step(NEITHER).contains(&0));
                assert!(!subnet.step(NEITHER).contains(&0));
                assert!(subnet.move_to(*addresses).len() <= 1);
                subnet.step(BOTH);
                assert_eq!([0; 2].map(|_| subnet.step(BOTH)), [[0]; 2], "{moves:?}");
            }
        }
    }
}

#[test]
fn a_reserved_second_address_keeps_its_room_in_the_snapshot() {
    let mut subnet = Subnet::new(Version::NEWEST, true);
    let mut body = (**subnet.0.parent.unverified_body()).clone();
    body.params = [("narrow-snapshot-bytes".parse().unwrap(), 18)].into();
    subnet.0.parent = UnverifiedDocument::new(body, Vec::new());
    let range = Prefix::budgeted("2001:db8::1".parse().unwrap())[0];
    for answers in [NEITHER, NEITHER, BOTH] {
        subnet.step(answers);
        assert_eq!(Footprint::of(subnet.0.entries()).bytes(range), 18);
    }
    assert_eq!(subnet.step(BOTH), [0]);
}
