//! Capabilities and second keys, which version 5 lists and version 4 must not notice.

mod world;

use lanternway_format::{Body, Extras, Profile, PublicKey, limits::entry_bytes, testing};
use lanternway_merge::Version;
use lanternway_merge::budget::Footprint;
use world::{UP, World};

fn extras(number: u8) -> Extras {
    Extras::new(&"udp".parse().unwrap(), Some(PublicKey([number; 32])))
}

/// Of two relays that have `old`, one uploads a new onion key and `new`.
fn merged(version: Version, old: Extras, new: Extras) -> Body {
    let mut world = World::new([0, 1].map(|number| {
        let mut entry = testing::entry(number);
        entry.profile.extras = old.clone();
        entry
    }));
    world.only = Some(version);
    let upload = world.upload(0, |it| {
        (it.revision, it.onion_key, it.extras) = (2, PublicKey([9; 32]), new)
    });
    world.merge(&vec![world.vote(vec![UP; 2]); 9], &[&upload])
}

#[test]
fn version_5_lists_keeps_and_charges_for_them() {
    let body = merged(Version::V5, extras(1), extras(2));
    let [changed, kept] =
        [0, 1].map(|it| body.entry(&testing::entry(it).profile.identity).unwrap());
    assert_eq!(
        [&changed.profile.extras, &kept.profile.extras],
        [&extras(2), &extras(1)]
    );
    assert_eq!(changed.allowance.spent_bytes, 2 + 32 + 2);
    body.lean().check_parts().unwrap();
}

#[test]
fn version_4_merges_as_if_there_were_none() {
    let plain = merged(Version::V4, Extras::default(), Extras::default());
    for new in [extras(2), Extras::default()] {
        assert_eq!(merged(Version::V4, extras(1), new).entries, plain.entries);
    }
}

#[test]
fn they_count_towards_a_ranges_snapshot_and_the_whole_list() {
    let mut entries = [testing::entry(0)];
    let plain: Profile = entries[0].profile.clone();
    let prefix = plain.prefixes().next().unwrap();
    let before = Footprint::of(&entries).bytes(prefix);
    entries[0].profile.extras = extras(1);
    assert_eq!(Footprint::of(&entries).bytes(prefix), before + 65);
    assert_eq!(
        entry_bytes(&entries[0].profile).0,
        entry_bytes(&plain).0 + 63
    );
}
