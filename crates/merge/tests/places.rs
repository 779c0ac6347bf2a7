//! Who is in use on an address that has more relays than places.

mod world;

use std::ops::Range;

use lanternway_format::{Entry, Height, SignedDescriptor, UnverifiedDocument, testing};
use lanternway_merge::{Version, Vote};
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
