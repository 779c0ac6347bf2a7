//! What lists and maps cost a client's heap. It is a program of its own, since it replaces the allocator.

use std::net::{Ipv4Addr, SocketAddrV4, SocketAddrV6};
use std::time::Duration;

use allocation_counter::measure;
use lanternway_client::Client;
use lanternway_codec::{decode_held_within, encode_lean};
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Digest, Entry, Flags, LeanDocument, Period, PublicKey, Timestamp};

const RELAYS: u32 = 20_000;
/// What a whole list takes for each relay.
const ENTRY_BYTES: u64 = 176;

fn genesis() -> Timestamp {
    Timestamp::from_secs(1_800_000_000)
}

fn network() -> TestNetwork {
    TestNetwork::new(genesis(), Duration::from_secs(3600))
}

/// As in Tor, about half have a second address, and about half a family. Every weight changes in each period.
fn list(period: u32) -> LeanDocument {
    let usual = testing::entry(0);
    let key = |number: u32| PublicKey(Digest::of_value(&number).0);
    let relay = |number: u32| {
        let mut profile = usual.profile.clone();
        (profile.identity, profile.onion_key) = (key(number), key(!number));
        let address = Ipv4Addr::from_bits(127 << 24 | (number * 700));
        profile.ipv4 = Some(SocketAddrV4::new(address, 9001));
        let second = SocketAddrV6::new((0x2001_0db8 << 96 | u128::from(number)).into(), 9001, 0, 0);
        profile.ipv6 = (number % 2 == 1).then_some(second);
        profile.family = (number % 10 < 5).then(|| key(number / 10));
        profile.policy = "accept:443".parse().unwrap();
        Entry {
            flags: Flags::all()
                - Flags::BAD_EXIT
                - [Flags::EXIT, Flags::GUARD][number as usize % 2],
            weight: 10 + number % 80 + period,
            ..Entry::new(profile)
        }
    };
    let mut body = network().body(
        Period(period.into()),
        None,
        (0..RELAYS).map(relay).collect(),
    );
    testing::prove_keys(&mut body);
    network().sign(body).lean()
}

fn peak_bytes_a_relay(work: impl FnOnce()) -> u64 {
    measure(work).bytes_max / u64::from(RELAYS)
}

#[test]
fn a_map_with_its_guards_and_paths_takes_under_half_of_what_a_lists_entries_do() {
    let (test, snapshot) = (network(), encode_lean(None, &list(1).to_map().unwrap()));
    let peak = peak_bytes_a_relay(|| {
        let map = decode_held_within(None, &snapshot, usize::MAX).unwrap();
        let builder = Client::builder(test.network.clone())
            .in_memory()
            .clock(genesis);
        let client = builder.holding(test.trust().verify(map).unwrap()).build();
        let directory = client.unwrap().directory().unwrap();
        for _ in 0..100 {
            directory.targets(directory.path(443).unwrap());
        }
        assert!(directory.path(25).is_err());
        assert!(directory.relays().unwrap().next().is_some());
    });
    assert!(peak < ENTRY_BYTES / 2, "{peak}");
}

#[test]
fn new_weights_copy_no_other_field_of_a_list() {
    let (old, new) = (list(1), list(2));
    let delta = encode_lean(Some(&old), &new);
    let peak = peak_bytes_a_relay(|| {
        let rebuilt = decode_held_within(Some(&old), &delta, usize::MAX);
        assert_eq!(rebuilt.as_ref(), Ok(&*new));
    });
    assert!(peak < ENTRY_BYTES / 2, "{peak}");
}
