use std::{net::SocketAddrV4, ops::Range};

use lanternway_format::{Digest, Period, PublicKey, testing};

use super::*;

const NOW: u64 = 1000;

/// A third keep the default nickname, a fifth are at one hoster, and most have one setup.
fn honest(number: u32, age: u64) -> Entry {
    static FIRST: std::sync::LazyLock<Entry> = std::sync::LazyLock::new(|| testing::entry(0));
    let (mut entry, lot) = (FIRST.clone(), Digest::of_value(&number).0);
    let letters = String::from_iter(lot[..8].iter().map(|it| char::from(b'a' + it % 26)));
    let nickname = if lot[8] < 85 { "relay" } else { &letters };
    let wide = if lot[9] < 51 {
        [5, 9]
    } else {
        [lot[10], lot[11]]
    };
    entry.profile.identity = PublicKey(lot);
    entry.profile.nickname = nickname.parse().unwrap();
    entry.profile.ipv4 = Some(SocketAddrV4::new(
        [wide[0], wide[1], lot[12], lot[13]].into(),
        9001,
    ));
    entry.bandwidth = if lot[14] < 200 { 1000 } else { lot[15].into() };
    entry.listed_since = Height(NOW - age);
    entry
}

/// 8,000 relays, of which eight joined with each document.
fn among_8000(numbers: Range<u32>, edit: impl Fn(u32, &mut Entry)) -> Body {
    let added = numbers.map(|number| {
        let mut entry = honest(8000 + number, u64::from(number % 5));
        edit(number, &mut entry);
        entry
    });
    let usual = (0..8000).map(|number| honest(number, u64::from(number / 8)));
    list_of(usual.chain(added))
}

fn list_of(entries: impl Iterator<Item = Entry>) -> Body {
    let mut body = crate::tests::hourly().body(Period(NOW), None, Vec::new());
    (body.height, body.entries) = (Height(NOW), entries.collect());
    body
}

fn one_contact(_: u32, entry: &mut Entry) {
    entry.profile.contact = Some("abuse@example.org".parse().unwrap());
}

fn sizes(list: &Body) -> Vec<usize> {
    Vec::from_iter(Search::USUAL.groups(list).iter().map(|it| it.relays.len()))
}

#[test]
fn any_one_trait_names_exactly_fifty_among_8000() {
    let edits: [fn(u32, &mut Entry); 5] = [
        one_contact,
        |n, it| it.profile.nickname = format!("{n}Fast{n}").parse().unwrap(),
        |_, it| it.profile.nickname = format!("Speedy{}", it.profile.nickname).parse().unwrap(),
        |n, it| it.profile.ipv4 = Some(format!("198.18.{n}.1:9001").parse().unwrap()),
        |_, it| it.bandwidth = 77_000,
    ];
    for edit in edits {
        let list = among_8000(0..50, edit);
        let groups = Search::USUAL.groups(&list);
        assert_eq!(groups.len(), 1);
        let named = BTreeSet::from_iter(groups[0].relays.iter().map(|it| it.id()));
        assert_eq!(named, list.entries[8000..].iter().map(Entry::id).collect());
        assert!(alert(&list).unwrap().text.contains(": 50, of which 0"));
    }
}

#[test]
fn a_wave_of_usual_relays_is_no_group_and_nor_are_founders() {
    assert_eq!(sizes(&among_8000(0..2000, |_, _| {})), [0; 0]);
    let founders = (0..500).map(|number| honest(number, 0));
    assert_eq!(sizes(&list_of(founders)), [0; 0]);
}

#[test]
fn ten_are_a_group_and_nine_are_not() {
    assert_eq!(sizes(&among_8000(0..10, one_contact)), [10]);
    assert_eq!(sizes(&among_8000(0..9, one_contact)), [0; 0]);
}

#[test]
fn twenty_five_stand_out_beside_eight() {
    let mut list = list_of((0..33).map(|number| honest(number, u64::from(number < 8))));
    (list.entries[8..].iter_mut()).for_each(|it| one_contact(0, it));
    assert_eq!(sizes(&list), [25]);
}

#[test]
fn neither_a_neighbour_nor_the_old_relays_whose_contact_was_copied_are_named() {
    let list = among_8000(0..72, |number, entry| {
        match number {
            0..50 => entry.profile.nickname = format!("copy{number}").parse().unwrap(),
            50..70 => entry.listed_since = Height(NOW - 500),
            _ => {}
        }
        if number < 70 {
            one_contact(number, entry);
        }
        if !(50..70).contains(&number) && number != 0 && number != 1 {
            entry.profile.ipv4 = Some(format!("198.18.{number}.1:9001").parse().unwrap());
        }
    });
    let groups = Search::USUAL.groups(&list);
    assert_eq!(sizes(&list), [50]);
    assert!(groups[0].traits.contains(&Trait::Letters("copy".into())));
}

#[test]
fn the_alert_leaves_out_families_and_ends_with_a_sanction_or_after_24_documents() {
    let with = |edit: fn(&mut Entry)| {
        let list = among_8000(0..50, |number, entry| {
            one_contact(number, entry);
            edit(entry);
        });
        (sizes(&list).len(), alert(&list).is_some())
    };
    assert_eq!(
        with(|it| it.profile.family = Some(PublicKey([1; 32]))),
        (1, false)
    );
    assert_eq!(with(|it| it.flags -= Flags::VALID), (0, false));
    assert_eq!(with(|it| it.flags |= Flags::BAD_EXIT), (0, false));
    assert_eq!(with(|it| it.listed_since = Height(NOW - 23)), (1, true));
    assert_eq!(with(|it| it.listed_since = Height(NOW - 24)), (1, false));
    assert_eq!(with(|it| it.listed_since = Height(NOW - 168)), (0, false));
}

/// So many of these relays with one contact are in families of this size.
fn with_families(all: u32, declared: u32, size: u32) -> Body {
    among_8000(0..all, |number, entry| {
        one_contact(number, entry);
        entry.profile.family =
            (number < declared).then_some(PublicKey([(number / size) as u8; 32]));
    })
}

#[test]
fn strangers_that_copy_a_familys_contact_are_judged_without_it() {
    let one = with_families(21, 20, 20);
    assert_eq!((sizes(&one), alert(&one).is_some()), (vec![20], false));
    let many = with_families(50, 20, 20);
    assert_eq!(sizes(&many), [20, 30]);
    assert!(alert(&many).unwrap().text.contains(": 30,"));
}

#[test]
fn a_party_that_declares_many_families_is_still_found() {
    for size in [1, 2, 10] {
        let list = with_families(50, 50, size);
        assert!(alert(&list).is_some());
        assert_eq!(in_families(&list).len(), if size == 1 { 0 } else { 50 });
    }
}
