use std::fs;
use std::sync::Arc;

use lanternway_archive::{Found, Index, Query, Store};
use lanternway_format::{Document, Flags, Role, testing};

use crate::{Scene, add_all};

fn index(scene: &Scene, store: &Arc<Store>) -> Index {
    Index::new(scene.folder.path(), store.clone())
}

fn find(index: &Index, query: &str) -> Found {
    while index.advance().unwrap() {}
    index.find(&query.parse().unwrap()).unwrap()
}

/// Compares every relay's history, read in short pages, with the lists themselves.
#[track_caller]
fn assert_tells(index: &Index, chain: &[Document]) {
    let mut former = Vec::new();
    for id in (1..=12).map(|number| testing::entry(number).id()) {
        let listing = |list: &Document| {
            (
                list.period(),
                list.body().find(id).map(|it| (it.flags, it.weight)),
            )
        };
        let mut expected =
            Vec::from_iter(chain.iter().map(listing).skip_while(|it| it.1.is_none()));
        let Some(&(last_listed, _)) = expected.iter().rfind(|it| it.1.is_some()) else {
            continue;
        };
        former.extend(expected.last().unwrap().1.is_none().then_some(id));
        expected.dedup_by_key(|(_, listing)| *listing);
        let (mut told, mut until) = (Vec::new(), Some(chain.last().unwrap().period()));
        while let Some(period) = until {
            let relay = &find(index, &format!("id={id}&history=3&until={period}")).relays[0];
            assert_eq!(relay.last_listed, last_listed);
            let points = relay.history.iter();
            told.splice(
                ..0,
                points.map(|it| (it.period, it.listed.then_some((it.flags, it.weight)))),
            );
            until = relay.earlier;
        }
        assert_eq!(told, expected);
    }
    former.sort();
    assert_eq!(
        Vec::from_iter(find(index, "listed=false").relays.iter().map(|it| it.id)),
        former
    );
}

#[test]
fn histories_follow_the_chain_as_it_grows_fills_in_and_passes_over_a_list() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain((440..530).chain(531..540)));
    let index = index(&scene, &store);
    add_all(&store, &chain[80..85]);
    assert_tells(&index, &chain[80..85]);
    add_all(&store, &chain[85..90]);
    assert_tells(&index, &chain[80..90]);
    add_all(&store, &chain[..80]);
    assert_tells(&index, &chain[..90]);
    add_all(
        &store,
        [&scene.sign(530, Some(&chain[89]), vec![testing::entry(99)])],
    );
    assert_eq!(find(&index, "").relays.len(), 1);
    add_all(&store, &chain);
    assert_tells(&index, &chain);
}

#[test]
fn a_relay_that_only_passed_over_lists_had_is_no_former_relay() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain([1, 2, 3, 9]));
    let index = index(&scene, &store);
    let hidden = scene.sign(4, Some(&chain[2]), [1, 2, 99].map(testing::entry).into());
    add_all(
        &store,
        chain[..3]
            .iter()
            .chain([&hidden, &scene.sign(5, Some(&hidden), Vec::new())]),
    );
    assert_eq!(find(&index, "listed=false").relays.len(), 13);
    add_all(&store, &chain);
    assert_tells(&index, &chain);
}

#[test]
fn a_former_relay_stays_one_if_it_returns_and_leaves_in_lists_that_are_passed_over() {
    let scene = Scene::new();
    let sign = |period, parent: Option<&Document>, relays: u32| {
        scene.sign(period, parent, (1..=relays).map(testing::entry).collect())
    };
    let mut chain = vec![sign(510, None, 2)];
    for period in 511..514 {
        chain.push(sign(period, chain.last(), 1));
    }
    let (store, returned) = (scene.open(), sign(514, chain.last(), 2));
    let (index, left) = (index(&scene, &store), sign(516, Some(&returned), 1));
    add_all(&store, chain.iter().chain([&returned, &left]));
    assert_eq!(find(&index, "listed=false").relays.len(), 1);
    chain.push(sign(517, chain.last(), 1));
    add_all(&store, &chain);
    assert_tells(&index, &chain);
}

#[test]
fn a_damaged_index_is_made_again() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(1..20));
    add_all(&store, &chain);
    let path = scene.folder.path().join("index.redb");
    let harms: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.truncate(5000),
        |bytes| bytes[..64].fill(7),
        |bytes| {
            bytes
                .iter_mut()
                .skip(4096)
                .step_by(97)
                .for_each(|it| *it ^= 1)
        },
    ];
    for harm in harms {
        find(&index(&scene, &store), "");
        let mut bytes = fs::read(&path).unwrap();
        harm(&mut bytes);
        fs::write(&path, bytes).unwrap();
        assert_tells(&index(&scene, &store), &chain);
    }
}

#[test]
fn each_filter_finds_its_relays_among_the_listed_and_the_former_in_pages() {
    let (scene, family) = (Scene::new(), testing::key("family", 0).public());
    let mut entries = Vec::from_iter((0..13).map(testing::entry));
    entries[1].flags |= Flags::EXIT | Flags::GUARD;
    entries[2].flags |= Flags::EXIT;
    (entries[3].profile.family, entries[4].profile.family) = (Some(family), Some(family));
    entries[5].profile.contact = "Zoë <zoe@Example.org>".parse().ok();
    entries[8].profile.contact = "Straße 1, Österreich".parse().ok();
    for (entry, is_confirmed) in entries[6..8].iter_mut().zip([true, false]) {
        (entry.profile.ipv6, entry.second_confirmed) =
            ("[2001:db8::6]:443".parse().ok(), is_confirmed);
    }
    entries[12].profile.role = Role::Cache;
    let (store, list) = (scene.open(), scene.sign(1, None, entries.clone()));
    let index = index(&scene, &store);
    let numbers = |query: &str| {
        let (mut numbers, mut after) = (Vec::<u32>::new(), Some(String::new()));
        while let Some(id) = after {
            let page = find(&index, &format!("{query}&limit=2&after={id}"));
            assert!(page.relays.len() == 2 || page.next.is_none());
            numbers.extend(
                page.relays
                    .iter()
                    .map(|it| it.nickname[5..].parse::<u32>().unwrap()),
            );
            after = page.next.map(|id| id.to_string());
        }
        numbers.sort();
        numbers
    };
    let cases: [(&str, &[u32]); 16] = [
        ("", &Vec::from_iter(0..12)),
        ("flag=Exit", &[1, 2]),
        ("flag=exit&flag=Guard,Valid", &[1]),
        (&format!("family={family}"), &[3, 4]),
        (&format!("family={}", family.id()), &[3, 4]),
        ("contact=zo%C3%AB+%3CZOE@example", &[5]),
        (&format!("family={}", entries[4].id()), &[3, 4]),
        ("contact=ZO%C3%8B", &[5]),
        ("contact=%C3%B6sterreich", &[8]),
        ("contact=strasse", &[8]),
        ("nickname=RELAY1", &[1, 10, 11]),
        ("nickname=relay1&flag=Exit", &[1]),
        ("address=127.1.0.1", &[1]),
        ("address=127.1.0.1:9002", &[]),
        ("address=127.1.0.8/30", &[8, 9, 10, 11]),
        ("address=[2001:DB8:0::6]", &[6]),
    ];
    add_all(&store, [&list]);
    assert_eq!(numbers(&format!("family={}", entries[4].id())), [3, 4]);
    for is_listed in [true, false] {
        for (query, expected) in cases {
            assert_eq!(
                numbers(&format!("{query}&listed={is_listed}")),
                expected,
                "{query}"
            );
            assert!(numbers(&format!("{query}&listed={}", !is_listed)).is_empty());
        }
        add_all(&store, [&scene.sign(2, Some(&list), Vec::new())]);
    }
}

#[test]
fn a_query_past_a_limit_or_with_a_mistake_is_refused_by_name() {
    let long = |bytes: usize| format!("contact={}", "a".repeat(bytes - 8));
    for good in ["limit=500&history=40", "limit=1&history=20000", &long(2048)] {
        good.parse::<Query>().unwrap();
    }
    for (bad, cause) in [
        ("limit=501", "from 1 to 500"),
        ("limit=0", "from 1 to 500"),
        ("limit=500&history=41", "at most 20000"),
        ("limit=1&history=20001", "from 0 to 20000"),
        (&long(2049), "at most 2048 bytes"),
        ("flag=Exits", "flags among BadExit,"),
        ("flags=Exit", "one of id, flag,"),
        ("address=192.0.2", "a range such as"),
        ("after=abc", "a whole id"),
        ("nickname=a&nickname=b", "given twice"),
    ] {
        let refusal = bad.parse::<Query>().unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
}

#[test]
fn a_page_searches_100_000_former_relays_and_the_next_goes_on_from_there() {
    let (scene, model) = (Scene::new(), testing::entry(0));
    let numbered = |number: u32| {
        let mut entry = model.clone();
        entry.profile.identity.0[..4].copy_from_slice(&number.to_be_bytes());
        entry.flags.set(Flags::EXIT, number >= 99_999);
        entry
    };
    let (store, list) = (
        scene.open(),
        scene.sign(1, None, (0..=100_000).map(numbered).collect()),
    );
    store.add(&list).unwrap();
    store.add(&scene.sign(2, Some(&list), Vec::new())).unwrap();
    let index = index(&scene, &store);
    let first = find(&index, "listed=false&flag=Exit");
    let second = find(
        &index,
        &format!("listed=false&flag=Exit&after={}", first.next.unwrap()),
    );
    assert_eq!(
        (first.relays.len(), second.relays.len(), second.next),
        (1, 1, None)
    );
}

#[test]
fn an_index_that_the_system_cannot_read_is_made_again() {
    let scene = Scene::new();
    let (store, chain) = (scene.open(), scene.chain(1..5));
    add_all(&store, &chain);
    // Like a bad sector, a link to itself gives a system error at each try.
    std::os::unix::fs::symlink("index.redb", scene.folder.path().join("index.redb")).unwrap();
    assert_tells(&index(&scene, &store), &chain);
}
