//! Ranks, prefixes, crowding, and the parameters that govern them.

use std::{net::SocketAddr, time::Duration};

use lanternway_format::{
    Body, Entry, Height, Period, Profile, Role, Standing, Timestamp,
    admission::{
        AdmissionError, Crowding, MAX_DATE_ERROR, Prefix, Width,
        params::{PER_IPV4, Rules, UNLIMITED},
    },
    testing::{self, TestNetwork},
};

fn rules(is_test: bool, edit: impl FnOnce(&mut Body)) -> Rules {
    let (genesis, period) = (Timestamp::from_secs(1_800_000_000), Duration::from_secs(60));
    let test = TestNetwork::with(genesis, period, |file| file.test_network = is_test);
    let mut parent = test.body(Period(1), None, Vec::new());
    edit(&mut parent);
    Rules::after(&test.network, Some(&parent))
}

fn set(body: &mut Body, name: &str, value: u32) {
    body.params.insert(name.parse().unwrap(), value);
}

fn address(text: &str) -> Option<SocketAddr> {
    Some(text.parse().unwrap())
}

#[test]
fn a_document_supersedes_what_it_shows_anything_of_a_lower_rank_and_all_of_a_retired_key() {
    let profile = |relay, revision, standing| Profile {
        revision,
        standing,
        ..testing::entry(relay).profile
    };
    let body = Body {
        entries: vec![Entry::new(profile(1, 5, Standing::Active))],
        retired: [(testing::entry(2).id(), 0)].into(),
        ..Body::default()
    };
    for (relay, revision, standing, is_superseded) in [
        (1, 5, Standing::Active, true),
        (1, 6, Standing::Leaving, false),
        (1, 1, Standing::Retired, false),
        (2, 9, Standing::Active, true),
        (3, 1, Standing::Active, false),
    ] {
        assert_eq!(
            body.supersedes(&profile(relay, revision, standing)),
            is_superseded
        );
    }
}

#[test]
fn the_limit_on_a_descriptors_date_is_the_one_that_its_refusal_names() {
    let (published, now) = (Timestamp(0), Timestamp(0));
    let hours = format!("more than {} hours", MAX_DATE_ERROR.as_secs_f64() / 3600.0);
    assert!(
        AdmissionError::Date { published, now }
            .to_string()
            .contains(&hours)
    );
}

#[test]
fn each_address_is_in_three_prefixes() {
    let of = |ip: &str| {
        [Width::Host, Width::Narrow, Width::Wide]
            .map(|width| Prefix::of(ip.parse().unwrap(), width).to_string())
    };
    assert_eq!(
        of("192.1.255.255"),
        ["192.1.255.255/32", "192.1.255.0/24", "192.1.0.0/16"]
    );
    assert_eq!(
        of("2001:db8:ffff:ffff:ffff::1"),
        [
            "2001:db8:ffff:ffff::/64",
            "2001:db8:ffff::/48",
            "2001:db8::/32"
        ]
    );
}

#[test]
fn an_ipv4_address_has_16_entries_and_an_ipv6_64_has_512() {
    let mut crowding = Crowding::new(&rules(false, |_| {}));
    for (first, same, other, limit) in [
        ("192.0.2.1:1", "192.0.2.1:2", "192.0.2.2:1", 16),
        (
            "[2001:db8::1]:1",
            "[2001:db8::2]:1",
            "[2001:db8:0:1::1]:1",
            512,
        ),
    ] {
        assert!((0..limit).all(|_| crowding.add(address(first)).is_ok()));
        let refusal = AdmissionError::Crowded {
            address: address(same).unwrap().ip(),
            limit,
        };
        assert_eq!(
            [same, other].map(|text| crowding.add(address(text))),
            [Err(refusal), Ok(())]
        );
    }
    let profiles = [1, 2].map(|relay| testing::entry(relay).profile);
    assert_eq!(
        profiles
            .each_ref()
            .map(|other| Crowding::same_host(&profiles[0], other)),
        [true, false]
    );
}

#[test]
fn a_test_network_has_no_limits_until_a_document_sets_them() {
    for (is_test, param, limit, is_strict) in [
        (false, "other", 16, true),
        (true, "other", UNLIMITED, false),
        (true, "production-rules", 16, true),
        (true, "max-per-ipv4", 7, false),
    ] {
        let rules = rules(is_test, |body| set(body, param, 7));
        assert_eq!(
            (rules.get(PER_IPV4), rules.are_strict()),
            (limit, is_strict)
        );
    }
}

#[test]
fn a_network_is_founded_in_the_four_documents_from_its_first_relay() {
    let listed = |since| Entry {
        listed_since: Height(since),
        ..testing::entry(1)
    };
    let mut cache = listed(1);
    cache.profile.role = Role::Cache;
    let at = |height: u64| {
        rules(false, |body| {
            (body.height, body.entries) = (Height(height - 1), vec![cache.clone(), listed(10)])
        })
    };
    assert_eq!(
        [13, 14, 15].map(|height| at(height).is_founding()),
        [true, false, false]
    );
    assert_eq!(at(20).height(), Height(20));
    assert_eq!(
        [13, 14, 15].map(|since| at(20).age(Some(&listed(since)))),
        [u32::MAX, 6, 5]
    );
    assert_eq!([13, 14].map(|height| at(height).age(None)), [u32::MAX, 0]);
}
