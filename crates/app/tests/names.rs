//! An app can't hold a list between two calls, so an id must not pass to another relay at a switch.

use std::time::Duration;

use lanternway_app::{App, Failure, Options, Route, Wishes};
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Flags, Period, Timestamp};

/// It holds a map whose relays have only IPv6, and relay 105 has the address of 5. Nothing connects to them.
fn app_with(relays: impl Iterator<Item = u32>) -> App {
    let test = TestNetwork::new(Timestamp::from_secs(60), Duration::from_secs(60));
    let relay = |number| {
        let mut relay = testing::entry(number);
        relay.flags |= Flags::GUARD | Flags::FAST;
        relay.profile.ipv4 = None;
        relay.profile.ipv6 = format!("[fd00:{}::1]:9001", number % 100).parse().ok();
        relay.profile.policy = "accept:443".parse().unwrap();
        relay
    };
    let mut body = test.body(Period(1), None, relays.map(relay).collect());
    testing::prove_keys(&mut body);
    let options = Options {
        network: test.network.file().to_toml(),
        ..Options::default()
    };
    App::open_with(options, |it| {
        it.holding(test.sign(body))
            .clock(|| Timestamp::from_secs(60))
    })
    .unwrap()
}

#[test]
fn an_id_names_the_same_relay_after_others_have_joined_and_none_after_it_has_left() {
    let (earlier, later) = (app_with(5..20), app_with(1..19));
    let relays = earlier.relays().unwrap();
    let (departed, staying) = relays.split_last().unwrap();
    assert!(later.relay(&departed.id).unwrap().is_none());
    let route = |avoiding, from_guard| Route {
        port: 443,
        stable: false,
        exit_family: None,
        requiring: Vec::new(),
        exit_requiring: Vec::new(),
        avoiding,
        from_guard,
        wishes: None,
    };
    for relay in staying {
        let guard = later
            .path(&route(Vec::new(), Some(relay.id.clone())))
            .unwrap()
            .guard;
        assert_eq!((&guard.id, &guard.addresses), (&relay.id, &relay.addresses));
    }
    let guards = later.guards().unwrap();
    let second = later
        .path(&route(vec![guards[0].id.clone()], None))
        .unwrap()
        .guard;
    assert_eq!(second.id, guards[1].id);
}

#[test]
fn an_id_from_an_earlier_map_excludes_the_same_relay() {
    let (earlier, later) = (app_with(5..20), app_with((1..20).chain(105..120)));
    let wishes = Wishes {
        exit_excluding: earlier
            .relays()
            .unwrap()
            .into_iter()
            .map(|it| it.id)
            .collect(),
        ..Wishes::default()
    };
    let route = Route {
        port: 443,
        wishes: Some(wishes),
        ..Route::default()
    };
    for _ in 0..100 {
        let exit = later.path(&route).unwrap().exit;
        assert!(earlier.relay(&exit.addresses[0]).unwrap().is_none());
    }
}

#[test]
fn a_true_id_is_refused_where_the_list_is_a_map_and_an_address_is_avoided() {
    let app = app_with(5..20);
    let route = |avoiding: &str| Route {
        port: 443,
        avoiding: vec![avoiding.into()],
        ..Route::default()
    };
    let id = testing::entry(5).id().to_string();
    let from_guard = Route {
        port: 443,
        from_guard: Some(id.clone()),
        ..Route::default()
    };
    for refusal in [
        app.path(&route(&id)).err(),
        app.path(&from_guard).err(),
        app.relay(&id).err(),
    ] {
        assert!(matches!(refusal, Some(Failure::Input(why)) if why.contains("by its address")));
    }
    let guards = app.guards().unwrap();
    let path = app.path(&route(&guards[0].addresses[0])).unwrap();
    assert_eq!(path.guard.id, guards[1].id);
}
