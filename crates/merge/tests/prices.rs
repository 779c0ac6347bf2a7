//! What a change costs, and the exact byte at which each budget refuses it.

mod world;

use lanternway_format::{
    Body, Entry, Flags, Height, Profile, PublicKey, Standing,
    admission::Prefix,
    limits::{MAX_ANNEX_BYTES, MAX_ENTRIES, entry_bytes},
    testing,
};
use lanternway_merge::budget::{Budgets, Charge, Footprint, OverBudget, Part};
use world::World;

/// The accounts of a founded network that lists relay 0.
fn budgets(edit: impl FnOnce(&mut Body)) -> Budgets {
    let world = World::new([testing::entry(0)]);
    let mut body = Body {
        height: Height(100),
        ..Body::clone(world.parent.unverified_body())
    };
    edit(&mut body);
    let mut budgets = Budgets::new(&world.test.network);
    budgets.advance(&world.test.network, &body, []);
    budgets
}

fn edited(relay: u32, edit: fn(&mut Profile)) -> Profile {
    let mut profile = testing::entry(relay).profile;
    edit(&mut profile);
    profile
}

#[test]
fn a_change_costs_its_position_and_each_field_and_a_shared_value_is_spelled_once() {
    type Edit = fn(&mut Profile);
    let (budgets, listed) = (budgets(|_| {}), testing::entry(0));
    let cases: [(Edit, u32, u32); 7] = [
        (|_| {}, 3, 62),
        (|it| it.onion_key = PublicKey([1; 32]), 2 + 32, 62),
        (|it| it.ipv4 = "127.1.0.9:1".parse().ok(), 2 + 6, 62),
        (
            |it| it.version = "0.20.0".parse().unwrap(),
            2 + 2 + 7,
            62 + 7,
        ),
        (
            |it| it.policy = "accept:80,443".parse().unwrap(),
            2 + 2 + 6,
            62 + 6,
        ),
        (
            |it| it.family = Some(PublicKey([1; 32])),
            2 + 2 + 16,
            62 + 16,
        ),
        (
            |it| (it.ipv4, it.ipv6) = (None, "[2001:db8::1]:1".parse().ok()),
            2 + 18,
            74,
        ),
    ];
    for (edit, changed, new) in cases {
        let bytes = |listed, profile: Profile| {
            let Charge {
                prefix_bytes,
                allowance_bytes,
            } = budgets.price(listed, &[], &profile).charge;
            prefix_bytes + allowance_bytes
        };
        assert_eq!(
            [
                bytes(Some(&listed), edited(0, edit)),
                bytes(None, edited(1, edit))
            ],
            [changed, new]
        );
    }
}

#[test]
fn a_new_nickname_or_contact_costs_a_quarter_of_its_length_even_in_a_farewell() {
    let (budgets, listed) = (budgets(|_| {}), testing::entry(0));
    let charge = |listed, profile| budgets.price(Some(listed), &[], &profile).charge;
    let renamed = edited(0, |it| it.nickname = "sixteenletters16".parse().unwrap());
    assert_eq!(charge(&listed, renamed).prefix_bytes, 3 + 4);
    let mut long = edited(0, |it| it.contact = "a".repeat(256).parse().ok());
    let with_it = Entry::new(long.clone());
    for standing in [Standing::Active, Standing::Leaving] {
        long.standing = standing;
        assert_eq!(charge(&listed, long.clone()).prefix_bytes, 3 + 64);
    }
    let other = edited(0, |it| it.contact = "b".parse().ok());
    let waiting = [(&other, Charge::default())];
    let beside_another = budgets.price(Some(&with_it), &waiting, &long);
    assert_eq!(beside_another.charge, Charge::default());
    let without = edited(0, |it| it.standing = Standing::Leaving);
    for farewell in [long.clone(), without] {
        assert_eq!(charge(&with_it, farewell), Charge::default());
    }
}

/// A known limit. Budgets pay for uploads, and the codec's `flapping.rs` bounds what this costs clients.
#[test]
#[should_panic(expected = "it stops and starts for free")]
fn a_relay_that_keeps_stopping_and_starting_spends_its_ranges_budget() {
    let (world, mut budgets) = (World::new([testing::entry(0)]), budgets(|_| {}));
    let mut body = Body::clone(world.parent.unverified_body());
    let prefix = Prefix::budgeted(body.entries[0].profile.address().unwrap().ip())[0];
    for height in 101..105 {
        body.height = Height(height);
        body.entries[0].flags.toggle(Flags::RUNNING);
        budgets.advance(&world.test.network, &body, []);
    }
    assert!(budgets.spent(prefix) > 0, "it stops and starts for free");
}

#[test]
fn leaving_is_free_unless_it_changes_something_else() {
    let (budgets, listed) = (budgets(|_| {}), testing::entry(0));
    let cost = |edit| {
        budgets
            .price(Some(&listed), &[], &edited(0, edit))
            .charge
            .prefix_bytes
    };
    assert_eq!(cost(|it| it.standing = Standing::Leaving), 0);
    assert_eq!(
        cost(|it| (it.standing, it.version) = (Standing::Leaving, "9".parse().unwrap())),
        6
    );
}

#[test]
fn a_second_address_takes_room_in_its_relays_prefix_and_once_confirmed_in_its_own() {
    let profile = edited(0, |it| it.ipv6 = "[2001:db8::1]:1".parse().ok());
    let prefixes = Vec::from_iter(
        profile
            .addresses()
            .map(|address| Prefix::budgeted(address.ip())[0]),
    );
    let plain = Footprint::of(&[testing::entry(0)]).bytes(prefixes[0]);
    for (second_confirmed, bytes) in [(false, 0), (true, 18)] {
        let footprint = Footprint::of(&[Entry {
            second_confirmed,
            ..Entry::new(profile.clone())
        }]);
        assert_eq!(
            [0, 1].map(|index| footprint.bytes(prefixes[index])),
            [plain + 18, bytes]
        );
    }
}

#[test]
fn an_origin_stops_a_hundredth_short_of_a_prefixs_room_in_the_list() {
    // The listed relay takes 75 bytes with its policy and version, and the newcomer 62.
    for (limit, part, fits) in [
        (136, Part::Peer, false),
        (137, Part::Peer, true),
        (137, Part::Origin, false),
        (138, Part::Origin, true),
    ] {
        let budgets = budgets(|body| {
            body.params = [("narrow-snapshot-bytes".parse().unwrap(), limit)].into()
        });
        let outcome = budgets.check(budgets.price(None, &[], &testing::entry(1).profile), part);
        assert_eq!(
            !matches!(outcome, Err(OverBudget::Snapshot { .. })),
            fits,
            "{limit} {part:?}"
        );
    }
}

#[test]
fn what_a_prefix_had_spent_is_recalled_less_what_it_has_earned_since() {
    let prefix = Prefix::budgeted(testing::entry(0).profile.address().unwrap().ip())[0];
    let mut budgets = budgets(|_| {});
    for (spent_bytes, documents, owed) in [(2000, 3, 0), (2000, 1, 1050), (500, 0, 1050)] {
        budgets.recall(prefix, spent_bytes, documents);
        assert_eq!(budgets.spent(prefix), owed);
    }
}

/// This many entries with one profile, each under a key of its own.
fn crowd(count: usize, profile: &Profile) -> Vec<Entry> {
    let keyed = |number: usize| {
        let mut entry = Entry::new(profile.clone());
        entry.profile.identity.0[..8].copy_from_slice(&(number as u64).to_be_bytes());
        entry
    };
    (0..count).map(keyed).collect()
}

/// With this length, an annex that is full of such entries still has room for a plain one.
fn with_contact(profile: &mut Profile) {
    profile.contact = "x".repeat(253).parse().ok();
}

#[test]
fn admission_stops_at_half_the_entries_and_half_the_annex_that_readers_take() {
    let (plain, wordy) = (edited(1, |_| {}), edited(1, with_contact));
    for (profile, most) in [
        (&plain, MAX_ENTRIES / 2),
        (&wordy, MAX_ANNEX_BYTES / 2 / entry_bytes(&wordy).1),
    ] {
        let mut budgets = budgets(|body| {
            world::lift_range_sizes(body);
            body.entries = crowd(most - 1, profile);
        });
        let newcomer = Profile {
            ipv4: "127.2.0.1:1".parse().ok(),
            ..profile.clone()
        };
        let change = budgets.price(None, &[], &newcomer);
        assert_eq!(budgets.check(change, Part::Peer), Ok(()));
        budgets.spend(change);
        assert_eq!(budgets.check(change, Part::Peer), Err(OverBudget::List));
    }
}

#[test]
fn the_merge_stops_at_seven_eighths_of_an_annex_and_still_takes_what_fits() {
    let wordy = edited(1, with_contact);
    let world = World::new(crowd(
        MAX_ANNEX_BYTES / 8 * 7 / entry_bytes(&wordy).1 - 1,
        &wordy,
    ));
    let mut relays = [2, 3, 4];
    relays.sort_by_key(|relay| testing::entry(*relay).id());
    let edits: [fn(&mut Profile); 3] = [with_contact, with_contact, |_| {}];
    let uploads = [0, 1, 2].map(|index| world.upload(relays[index], edits[index]));
    for body in world.merge_by_both(&[world.vote(Vec::new())], &uploads.each_ref()) {
        let is_listed = uploads
            .each_ref()
            .map(|upload| body.entry(&upload.profile().identity).is_some());
        assert_eq!(is_listed, [true, false, true]);
    }
}
