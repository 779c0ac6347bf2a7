//! The relays that the random value makes responsible for a key.

use std::collections::HashMap;

use lanternway_client::{ChoiceError, Client, Directory};
use lanternway_format::testing::{self, TestNetwork, entry};
use lanternway_format::{Body, DocumentId, Entry, Flags, Hash256, Period, Random, Role, Timestamp};

use crate::world::PERIOD;

/// Of 40 relays, each told by its port. Nothing connects to them.
fn directory(edit: impl FnOnce(&mut Body)) -> Directory {
    let relay = |port: u32| {
        let mut relay = entry(port);
        relay.flags |= Flags::STABLE;
        relay.profile.ipv4 = format!("127.0.0.1:{port}").parse().ok();
        relay
    };
    let test = TestNetwork::new(Timestamp::from_secs(60), PERIOD);
    let mut body = test.body(Period(1), None, (1..=40).map(relay).collect());
    // The value is drawn if it names the parent's period.
    body.random = Some(Random::default());
    body.parent = Some(DocumentId {
        period: Period(0),
        digest: Default::default(),
    });
    edit(&mut body);
    let (now, list) = (body.valid_after, test.sign(body).lean());
    let client = Client::builder(test.network)
        .in_memory()
        .clock(move || now)
        .holding(list.to_map().unwrap_or(list));
    client.build().unwrap().directory().unwrap()
}

fn ports(directory: &Directory, key: &[u8]) -> Vec<u16> {
    let relays = directory.responsible_for(key, 4).unwrap();
    relays
        .iter()
        .map(|it| it.address().unwrap().port())
        .collect()
}

fn at(body: &mut Body, port: u16) -> &mut Entry {
    (body.entries.iter_mut())
        .find(|it| it.profile.ipv4.unwrap().port() == port)
        .unwrap()
}

/// By the steps of `docs/formats/random.md`, worked out with Python's `hashlib`.
const ORDER: [u16; 5] = [24, 13, 31, 21, 15];

#[test]
fn a_list_and_its_map_give_the_relays_that_the_format_says() {
    assert_eq!(ports(&directory(|_| {}), b"key"), ORDER[..4]);
    let map = directory(testing::prove_keys);
    assert!(map.document().unwrap().map().is_some());
    assert_eq!(ports(&map, b"key"), ORDER[..4]);
    let other = directory(|body| body.random.as_mut().unwrap().value = Hash256([1; 32]));
    assert_ne!(ports(&other, b"key"), ORDER[..4]);
}

#[test]
fn only_a_usable_stable_relay_counts_and_only_one_at_an_address() {
    let edits: [fn(&mut Entry); 4] = [
        |it| it.flags -= Flags::STABLE,
        |it| it.flags -= Flags::RUNNING,
        |it| it.profile.role = Role::Cache,
        |it| it.profile.ipv4.as_mut().unwrap().set_port(ORDER[1]),
    ];
    for edit in edits {
        assert_eq!(
            ports(&directory(|body| edit(at(body, ORDER[0]))), b"key"),
            ORDER[1..]
        );
    }
}

#[test]
fn keys_are_spread_evenly() {
    let (directory, mut loads) = (directory(|_| {}), HashMap::new());
    for port in (0..2000_u32).flat_map(|key| ports(&directory, &key.to_be_bytes())) {
        *loads.entry(port).or_insert(0) += 1;
    }
    assert!(
        (1..=40).all(|port| (150..250).contains(&loads[&port])),
        "{loads:?}"
    );
}

#[test]
fn a_list_without_a_random_value_is_refused_by_name() {
    let old = directory(|body| body.random = None);
    assert_eq!(
        old.responsible_for(b"key", 4),
        Err(ChoiceError::NoRandomValue)
    );
}

#[test]
fn a_value_that_was_not_drawn_is_used_only_by_the_call_that_says_so() {
    let undrawn = directory(|body| body.parent = None);
    assert_eq!(
        undrawn.responsible_for(b"key", 4),
        Err(ChoiceError::UndrawnValue)
    );
    let drawn = directory(|_| {});
    assert_eq!(
        undrawn.responsible_even_if_undrawn(b"key", 4),
        drawn.responsible_for(b"key", 4)
    );
}

#[test]
fn a_value_that_an_earlier_round_may_have_opened_does_not_count_as_drawn() {
    let edits: [fn(&mut Body); 2] = [
        |body| {
            // The list of period 2 failed, or was passed over.
            let shift = PERIOD * 2;
            (body.valid_after, body.valid_until) =
                (body.valid_after + shift, body.valid_until + shift);
            body.period = Period(3);
        },
        |body| {
            let (first, last) = (Period(50), Period(51));
            (body.voidings.0).insert(lanternway_format::VoidPeriods { first, last }, body.height);
        },
    ];
    assert!(directory(|_| {}).random().is_ok());
    for edit in edits {
        let known = directory(edit);
        assert!(!known.is_random_drawn() && known.random_even_if_undrawn().is_ok());
        assert_eq!(known.random(), Err(ChoiceError::UndrawnValue));
        assert_eq!(
            known.responsible_for(b"key", 4),
            Err(ChoiceError::UndrawnValue)
        );
    }
}
