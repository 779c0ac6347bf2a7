//! Exclusions, an exit's country and distinct autonomous systems.

use std::collections::BTreeSet;
use std::net::IpAddr;

use lanternway_client::{
    ChoiceError, Directory, Exclusion, Geography, Hop, LeanEntry, Position, Route, Wishes,
};
use lanternway_format::testing::{self, entry};
use lanternway_format::{Entry, Flags};

use crate::proofs::{guards, holding, list};

const EXIT: Hop = Hop::Exit { port: 443 };

/// Relay N is at 127.N.0.1, and relays 10 to 19 also at fd00:N::1. Nothing connects to them.
fn directory(proves_keys: bool) -> Directory {
    let relay = |number: u32| {
        let mut relay: Entry = entry(number);
        relay.flags |= Flags::GUARD | Flags::FAST;
        relay.profile.ipv4 = format!("127.{number}.0.1:9001").parse().ok();
        relay.profile.ipv6 = format!("[fd00:{number}::1]:9001")
            .parse()
            .ok()
            .filter(|_| number < 20);
        relay.second_confirmed = relay.profile.second_address().is_some();
        relay.profile.policy = "accept:443".parse().unwrap();
        relay
    };
    let list = list(1, (10..110).map(relay).collect(), proves_keys);
    holding(&list).build().unwrap().directory().unwrap()
}

fn number(relay: &LeanEntry) -> u8 {
    relay.ipv4.unwrap().ip().octets()[1]
}

/// Puts each relay where `place` says, and the IPv6 address of relay 12 in France and AS 1.
fn geography(place: impl Fn(u8) -> Option<(&'static str, u32)>) -> Geography {
    let placed = (0..=255).filter_map(|it| Some((IpAddr::from([127, it, 0, 0]), 16, place(it)?)));
    let file = testing::mmdb(placed.chain([("fd00:12::".parse().unwrap(), 32, ("FR", 1))]));
    let geography = Geography::default().with_countries(file.clone()).unwrap();
    geography.with_systems(file).unwrap()
}

/// Three countries and five systems, and nothing on relays 100 and above.
fn usual() -> Wishes {
    Wishes::new(geography(|it| {
        (it < 100).then(|| (["DE", "FR", "US"][usize::from(it % 3)], u32::from(it % 5)))
    }))
}

fn names<const N: usize>(texts: [&str; N]) -> [Exclusion; N] {
    texts.map(|it| it.parse().unwrap())
}

/// The relays that each position had.
fn draw(directory: &Directory, wishes: &Wishes, check: impl Fn([u8; 3])) -> [BTreeSet<u8>; 3] {
    let mut seen = [(); 3].map(|()| BTreeSet::new());
    for _ in 0..10_000 {
        let path = directory.path_for(Route::to(443).wishing(wishes)).unwrap();
        let hops = [path.guard, path.middle, path.exit].map(number);
        check(hops);
        seen.iter_mut()
            .zip(hops)
            .for_each(|(seen, it)| _ = seen.insert(it));
    }
    seen
}

fn failure(directory: &Directory, wishes: &Wishes) -> Option<ChoiceError> {
    directory.path_for(Route::to(443).wishing(wishes)).err()
}

#[test]
fn ten_thousand_paths_honour_a_country_and_exclusions_and_repeat_no_system() {
    for proves_keys in [false, true] {
        let directory = directory(proves_keys);
        let by_id = directory
            .relay_at("127.30.0.1:9001".parse().unwrap())
            .unwrap()
            .unwrap()
            .id;
        let wishes = (usual().exit_in("de".parse().unwrap()).distinct_as())
            .excluding(names([
                &by_id.to_string(),
                "127.33.0.1:9001",
                "127.36.0.0/14",
                "fd00:15::1",
            ]))
            .excluding_at(Position::Middle, names(["us"]));
        let [guards, middles, exits] = draw(&directory, &wishes, |hops| {
            assert_eq!(BTreeSet::from(hops.map(|it| it % 5)).len(), 3, "{hops:?}");
            assert!(
                !hops.contains(&12) || !hops.iter().any(|it| it % 5 == 1),
                "{hops:?}"
            );
        });
        let [guard] = Vec::from_iter(guards)[..] else {
            panic!("the guard changed")
        };
        let systems = |it: u8| [it % 5, if it == 12 { 1 } else { it % 5 }];
        let is_allowed = |it: &u8| ![30, 33, 36, 37, 38, 39, 15].contains(it);
        assert!(is_allowed(&guard) && guard < 100);
        let allowed = (10..100).filter(is_allowed);
        let allowed =
            allowed.filter(|it| !systems(*it).iter().any(|it| systems(guard).contains(it)));
        assert_eq!(middles, allowed.clone().filter(|it| it % 3 != 2).collect());
        assert_eq!(
            exits,
            allowed.filter(|it| it % 3 == 0 && *it != 12).collect()
        );
    }
}

#[test]
fn an_exclusion_holds_only_at_its_position_and_by_system_also_for_relays_in_none() {
    let directory = directory(false);
    let wishes = usual().excluding_at(Position::Exit, names(["AS1", "as2"]));
    let [guard, middles, exits] = draw(&directory, &wishes, |_| {});
    let others = (10..110).filter(|it| !guard.contains(it));
    assert_eq!(middles, others.clone().collect());
    assert_eq!(
        exits,
        others
            .filter(|it| *it < 100 && ![1, 2].contains(&(it % 5)))
            .collect()
    );
}

#[test]
fn an_excluded_guard_yields_to_the_next_stored_one_and_the_last_to_none() {
    for proves_keys in [false, true] {
        let directory = directory(proves_keys);
        let (stored, mut wishes) = (guards(&directory), Wishes::default());
        for address in &stored {
            let path = directory.path_for(Route::to(443).wishing(&wishes)).unwrap();
            assert_eq!(path.guard.address(), Some(*address));
            wishes = wishes.excluding_at(Position::Guard, [Exclusion::Address(*address)]);
            let own = Route::to(443).starting_at(path.guard).wishing(&wishes);
            assert_eq!(directory.path_for(own).err(), Some(ChoiceError::NoGuard));
        }
        assert_eq!(
            (stored.len(), failure(&directory, &wishes)),
            (16, Some(ChoiceError::NoGuard))
        );
    }
}

#[test]
fn a_wish_that_cannot_be_met_names_its_cause() {
    let (directory, de) = (directory(false), "de".parse().unwrap());
    let two_systems = Wishes::new(geography(|it| Some(("DE", u32::from(it % 2))))).distinct_as();
    for (wishes, cause) in [
        (
            usual().exit_in("jp".parse().unwrap()),
            ChoiceError::NoRelay(EXIT),
        ),
        (
            usual().excluding_at(Position::Middle, names(["0.0.0.0/0"])),
            ChoiceError::NoRelay(Hop::Middle),
        ),
        (
            two_systems.excluding(names(["127.12.0.1"])),
            ChoiceError::NoRelay(Hop::Middle),
        ),
        (Wishes::default().exit_in(de), ChoiceError::NoCountries),
        (
            Wishes::default().excluding(names(["de"])),
            ChoiceError::NoCountries,
        ),
        (Wishes::default().distinct_as(), ChoiceError::NoSystems),
    ] {
        assert_eq!(failure(&directory, &wishes), Some(cause));
    }
}

/// Draws seldom find it, so its relays are looked up once for each list and file.
#[test]
fn a_rare_country_is_found_again_in_another_list_and_by_another_file() {
    let only = |rare: [u8; 2]| {
        let placed = (10..110).map(|it| {
            let country = if rare.contains(&it) { "IS" } else { "US" };
            (IpAddr::from([127, it, 0, 0]), 16, (country, 1))
        });
        testing::mmdb(placed)
    };
    let mut geography = Geography::default();
    for (rare, forms) in [([40, 41], [false, true]), ([70, 90], [true, false])] {
        geography = geography.with_countries(only(rare)).unwrap();
        let wishes = Wishes::new(geography.clone()).exit_in("is".parse().unwrap());
        for directory in forms.map(directory) {
            let drawn = (0..1_000).map(|_| directory.choose_wishing(EXIT, &[], &wishes));
            let drawn = BTreeSet::from_iter(drawn.map(|it| number(it.unwrap())));
            assert_eq!(drawn, rare.into());
        }
    }
}

#[test]
fn an_id_that_the_list_cannot_have_is_refused_and_not_ignored() {
    let [whole, map] = [false, true].map(directory);
    for (from, to) in [(&whole, &map), (&map, &whole)] {
        let wishes =
            Wishes::default().excluding([Exclusion::Relay(from.path(443).unwrap().exit.id)]);
        assert_eq!(
            [failure(from, &wishes), failure(to, &wishes)],
            [None, Some(ChoiceError::OtherIds)]
        );
    }
}

#[test]
fn one_hop_meets_the_wishes_too() {
    let directory = directory(true);
    let wishes = usual().exit_in("US".parse().unwrap()).distinct_as();
    let other = directory
        .relay_at("127.20.0.1:9001".parse().unwrap())
        .unwrap()
        .unwrap();
    let drawn =
        (0..5_000).map(|_| number(directory.choose_wishing(EXIT, &[other], &wishes).unwrap()));
    assert_eq!(
        BTreeSet::from_iter(drawn),
        (10..100).filter(|it| it % 3 == 2 && it % 5 != 0).collect()
    );
}

#[test]
fn other_spellings_of_a_country_or_an_address_exclude_the_same_relays() {
    let (directory, britain) = (directory(false), geography(|_| Some(("GB", 1))));
    for name in ["uk", "::ffff:127.0.0.0/104"] {
        let wishes = Wishes::new(britain.clone()).excluding(names([name]));
        assert_eq!(failure(&directory, &wishes), Some(ChoiceError::NoGuard));
    }
    assert_eq!(
        names(["[::ffff:127.0.0.1]:1", "::ffff:127.0.0.1"]),
        names(["127.0.0.1:1", "127.0.0.1"])
    );
}

#[test]
fn bad_names_and_files_are_refused_and_no_damage_panics() {
    for text in [
        "",
        "d",
        "deu",
        "AS",
        "ASx1",
        "127.0.0",
        "127.0.0.0/33",
        "::/129",
        "heron",
    ] {
        assert_eq!(text.parse::<Exclusion>().is_ok(), text == "AS", "{text}");
    }
    let address = IpAddr::from([127, 0, 0, 1]);
    let file = testing::mmdb([(address, 8, ("DE", 7))]);
    assert!(
        Geography::default()
            .with_countries(file[..file.len() / 2].to_vec())
            .is_err()
    );
    for at in 0..file.len() {
        let mut damaged = file.clone();
        damaged[at] ^= 0xa5;
        let read = Geography::default()
            .with_countries(damaged.clone())
            .and_then(|it| it.with_systems(damaged));
        let _ = read.map(|it| (it.country(address), it.system(address)));
    }
}

/// Anyone can claim an address, and a stand-in counts the entries before it at its own.
#[test]
fn a_stand_in_excludes_its_relay_whoever_else_claims_the_address() {
    let relay = |number: u32, host: u32| {
        let mut relay: Entry = entry(number);
        relay.flags |= Flags::GUARD | Flags::FAST;
        relay.profile.ipv4 = format!("127.{host}.0.1:9001").parse().ok();
        relay
    };
    let map = |twin: Option<Entry>| {
        let relays = (10..14).map(|it| relay(it, it)).chain(twin).collect();
        let client = holding(&list(1, relays, true)).build().unwrap();
        client.directory().unwrap()
    };
    let (earlier, later) = (map(None), map(Some(relay(99, 10))));
    let shunned = earlier.relays().unwrap().find(|it| number(it) == 10);
    let wishes = Wishes::default().excluding([Exclusion::Relay(shunned.unwrap().id)]);
    let drawn = (0..1_000).map(|_| later.choose_wishing(Hop::Middle, &[], &wishes));
    assert_eq!(
        BTreeSet::from_iter(drawn.map(|it| number(it.unwrap()))),
        (11..14).collect()
    );
}

#[test]
fn a_country_is_read_where_its_code_is_the_whole_field() {
    let address = IpAddr::from([127, 0, 0, 1]);
    let (nested, file) = (
        b"\xe1\x48iso_code",
        testing::mmdb([(address, 8, ("DE", 7))]),
    );
    let at = (file.windows(nested.len()).position(|it| it == nested)).unwrap();
    let flat = [&file[..at], &file[at + nested.len()..]].concat();
    let geography = Geography::default().with_countries(flat).unwrap();
    assert_eq!(geography.country(address), "DE".parse().ok());
}
