//! Since when a list says that each relay has held its address.

mod world;

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use lanternway_format::{
    Body, Digest, Entry, Flags, Height, Period, Role, SignedDescriptor, UnverifiedDocument,
    parts::{TENURE_PERIODS, Vacated, stated_since},
    testing,
};
use lanternway_merge::{Newcomer, Opinion, Settings, Version, merge_by};
use world::{DOWN, UP, World, ballots};

impl World {
    /// Relay 0 is listed, the founding is long over, and relays prove their keys.
    fn with_maps() -> Self {
        let mut world = Self::new([testing::entry(0)]);
        world.edit(|body| {
            body.height = Height(1000);
            testing::prove_keys(body);
        });
        world
    }

    fn edit(&mut self, edit: impl FnOnce(&mut Body)) {
        let mut body = Body::clone(self.parent.unverified_body());
        edit(&mut body);
        self.parent = UnverifiedDocument::new(body, Vec::new());
    }

    /// A relay's upload, with the address of another's number.
    fn claim(&self, relay: u32, host: u32) -> SignedDescriptor {
        self.upload(relay, |it| {
            (it.ipv4, it.revision) = (address(host), self.parent.period().0 as u32 + 1);
        })
    }

    /// Merges the list of this period, and reads it back from its text.
    fn publish(
        &mut self,
        period: u64,
        uploads: &[SignedDescriptor],
        runs: impl Fn(&Entry) -> bool,
    ) {
        let opinion = |entry: &Entry| match runs(entry) {
            true => UP,
            false => Opinion {
                known: UP.known,
                set: Flags::VALID,
                ..DOWN
            },
        };
        let mut vote = self.vote(self.entries().iter().map(opinion).collect());
        vote.newcomers = Vec::from_iter(uploads.iter().map(|upload| Newcomer {
            upload: upload.digest(),
            opinion: opinion(&Entry::new(upload.profile().clone())),
        }));
        vote.newcomers.sort_by_key(|it| it.upload);
        let (votes, version) = (vec![vote; 9], self.only.unwrap_or(Version::V7));
        let (network, parent) = (&self.test.network, Some(&self.parent));
        let body = merge_by(
            version,
            network,
            Period(period),
            parent,
            &ballots(&votes),
            uploads,
        );
        body.check_parts().unwrap();
        let written = UnverifiedDocument::new(body, Vec::new());
        self.parent = UnverifiedDocument::parse(written.text(), &written.annex_text()).unwrap();
    }

    fn since(&self, relay: u32) -> Option<u64> {
        let entry = self
            .parent
            .unverified_body()
            .find(testing::entry(relay).id());
        stated_since(entry.unwrap()).map(|it| it.0)
    }

    fn set_param(&mut self, name: &str, value: u32) {
        self.edit(|body| {
            body.params.insert(name.parse().unwrap(), value);
            body.params.retain(|_, value| *value != 0);
        });
    }
}

fn address(host: u32) -> Option<SocketAddrV4> {
    testing::entry(host).profile.ipv4
}

#[test]
fn a_relay_that_comes_or_moves_has_the_next_multiple_of_the_guard_age_until_no_client_can_care() {
    let mut world = World::with_maps();
    world.publish(192, &[world.claim(1, 1), world.claim(0, 0)], |_| true);
    assert_eq!([0, 1].map(|it| world.since(it)), [None, Some(192)]);
    world.publish(193, &[world.claim(1, 1), world.claim(0, 5)], |_| false);
    assert_eq!([0, 1].map(|it| world.since(it)), [Some(384), Some(192)]);
    for (period, since) in [(191, Some(192)), (192, None)] {
        world.publish(period + TENURE_PERIODS, &[], |_| true);
        assert_eq!(world.since(1), since);
    }
}

#[test]
fn a_founder_can_be_drawn_at_once() {
    let mut world = World::with_maps();
    world.edit(|body| body.height = Height(1));
    world.publish(2, &[world.claim(1, 1)], |_| true);
    assert_eq!(world.since(1), Some(2));
}

#[test]
fn the_word_follows_a_relays_capabilities_and_no_cache_has_it() {
    let mut world = World::with_maps();
    let capable = world.upload(1, |it| {
        let capabilities = "udp".parse().unwrap();
        it.extras = lanternway_format::Extras::new(&capabilities, Some(it.onion_key));
    });
    let cache = world.upload(2, |it| it.role = Role::Cache);
    world.publish(2, &[capable, cache], |_| true);
    world.publish(3, &[], |_| true);
    let text = str::from_utf8(world.parent.text()).unwrap();
    assert!(text.contains(" can=udp since=192\nsecond-key "), "{text}");
    assert_eq!(world.since(2), None);
}

#[test]
fn lists_have_the_word_from_the_first_map_until_the_guards_of_the_last_have_expired() {
    let mut world = World::with_maps();
    world.publish(2, &[], |_| true);
    let off = Settings {
        params: [("key-proofs".parse().unwrap(), 0)].into(),
        ..Settings::default()
    };
    let mut vote = world.vote(vec![UP]);
    vote.settings = off;
    world.only = Some(Version::V7);
    world.advance(&vec![vote; 9]);
    for (period, since) in [(4, Some(192)), (4321, Some(4416)), (4322, None)] {
        world.publish(period, &[world.claim(1, period as u32)], |_| true);
        assert!(!world.parent.unverified_body().proves_keys());
        assert_eq!(world.since(1), since, "period {period}");
    }
}

#[test]
fn earlier_versions_and_networks_without_maps_have_no_such_word() {
    let (mut earlier, mut mapless) = (World::with_maps(), World::with_maps());
    earlier.publish(2, &[earlier.claim(1, 1)], |_| true);
    earlier.only = Some(Version::V6);
    mapless.set_param("key-proofs", 0);
    for mut world in [earlier, mapless] {
        world.publish(3, &[world.claim(2, 2)], |_| true);
        assert!(world.entries().iter().all(|it| stated_since(it).is_none()));
        assert_eq!(
            world.parent.unverified_body().last_map().is_some(),
            world.only.is_some()
        );
    }
}

/// These relays are listed and stop, until the list has dropped them. Returns the next period.
fn drop_all(world: &mut World, relays: u32) -> u64 {
    let uploads = Vec::from_iter((1..relays).map(|it| world.claim(it, it)));
    world.publish(2, &uploads, |_| true);
    let mut period = 3;
    while !world.entries().is_empty() {
        world.publish(period, &[], |_| false);
        period += 1;
    }
    period
}

#[test]
fn relays_that_were_all_dropped_return_with_their_words() {
    let mut world = World::with_maps();
    let period = drop_all(&mut world, 100) + 1000;
    world.publish(period, &[], |_| true);
    let uploads = Vec::from_iter((0..100).map(|it| world.claim(it, it)));
    world.publish(period + 1, &uploads, |_| true);
    assert_eq!(world.since(0), None);
    assert!((1..100).all(|it| world.since(it) == Some(192)));
    assert_eq!(world.parent.unverified_body().vacated().count(), 0);
}

#[test]
fn a_relay_gets_its_word_back_unless_another_was_in_use_at_its_address() {
    for (other_runs, since) in [(false, Some(192)), (true, Some(384))] {
        let mut world = World::with_maps();
        world.publish(2, &[world.claim(1, 1)], |_| true);
        world.publish(200, &[world.claim(1, 5), world.claim(2, 1)], |_| other_runs);
        assert_eq!([1, 2].map(|it| world.since(it)), [Some(384); 2]);
        world.publish(201, &[world.claim(2, 6)], |_| false);
        world.publish(202, &[world.claim(1, 1)], |_| true);
        assert_eq!(world.since(1), since);
    }
}

#[test]
fn vacated_addresses_take_a_quarter_of_the_annexs_lines_and_the_oldest_are_forgotten() {
    let mut world = World::with_maps();
    let line = |number| {
        vec![Vacated {
            relay: testing::entry(number).id(),
            address: address(number).unwrap().into(),
            since: Period(1),
        }]
    };
    world.edit(|body| body.add_vacated(&Vec::from_iter((1..=1100).map(line))));
    world.publish(2, &[], |_| true);
    let kept = world.parent.unverified_body().vacated().count();
    assert!((1000..=1024).contains(&kept), "{kept}");
    let uploads = [1, 1100].map(|it| world.claim(it, it));
    world.publish(3, &uploads, |_| true);
    assert_eq!([1, 1100].map(|it| world.since(it)), [Some(192), Some(1)]);
}

/// Five relays move between three addresses, claim each other's, stop, run, are dropped and return.
#[test]
fn whoever_passes_for_a_guard_was_in_use_at_its_address_when_it_was_drawn() {
    let (mut passed, mut refused) = (0, 0);
    for seed in 0..12 {
        let mut world = World::with_maps();
        world.set_param("guard-age", [1, 4, 9][seed % 3]);
        let (mut running, mut lists) = (BTreeSet::new(), Vec::new());
        for period in 2..120 {
            let [relay, step, host, ..] = Digest::of_value(&(seed, period)).0.map(u32::from);
            let (relay, mut uploads) = (relay % 5, Vec::new());
            let id = testing::entry(relay).id();
            match step % 4 {
                0 => uploads.push(world.claim(relay, host % 3)),
                1 => drop(running.remove(&id) || running.insert(id)),
                _ => {}
            }
            world.publish(period, &uploads, |it| running.contains(&it.id()));
            let mut list = world.parent.unverified_body().lean();
            list.entries.retain(|it| it.is_usable());
            lists.push(list);
        }
        for (index, then) in lists.iter().enumerate() {
            let there = |address| then.entries.iter().filter(move |it| it.ipv4 == address);
            for later in lists[index..].iter().flat_map(|it| &it.entries) {
                if there(later.ipv4).any(|it| it.has_held_since(then.period)) {
                    let passes = later.has_held_since(then.period);
                    assert!(!passes || there(later.ipv4).any(|it| it.id == later.id));
                    *(if passes { &mut passed } else { &mut refused }) += 1;
                }
            }
        }
    }
    assert!(passed > 1000 && refused > 1000, "{passed} and {refused}");
}
