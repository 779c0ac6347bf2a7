//! The network file, and the times that follow from it.

use std::time::Duration;

use lanternway_format::{
    CommitteeError, Network, NetworkError, NetworkFile, Period, Schedule, Seat, Timestamp,
    testing::{self, TestNetwork},
};

const GENESIS: Timestamp = Timestamp(1_800_000_000_000);
const MINUTE: Duration = Duration::from_secs(60);

fn network(edit: impl FnOnce(&mut NetworkFile)) -> Result<Network, NetworkError> {
    let mut file = TestNetwork::new(GENESIS, MINUTE).network.file().clone();
    edit(&mut file);
    Network::new(file)
}

/// A host that makes an address of this length between the two ends.
fn padded(start: &str, bytes: usize) -> String {
    format!("{start}{}:1", "a".repeat(bytes - start.len() - 2))
}

#[test]
fn a_network_file_reads_back_as_it_was_written() {
    let network = network(|file| file.fallbacks = vec!["http://cache.example".into()]).unwrap();
    assert_eq!(
        toml::from_str(&network.file().to_toml()).as_ref(),
        Ok(network.file())
    );
    assert_eq!(network.fallbacks(), ["http://cache.example"]);
    let founders = network.founders();
    assert_eq!((founders.quorum(), founders.liars()), (6, 2));
    let seats = [3, 9].map(|number| founders.seat_of(&testing::key("authority", number).public()));
    assert_eq!(seats, [Some(Seat(3)), None]);
}

#[test]
fn no_two_authorities_share_a_name_or_an_identity() {
    let edits: [fn(&mut NetworkFile); 2] = [
        |file| file.authorities[8].name = file.authorities[0].name.clone(),
        |file| file.authorities[8].identity = file.authorities[0].identity,
    ];
    for edit in edits {
        assert!(matches!(
            network(edit),
            Err(NetworkError::Committee(CommitteeError::Duplicate(_)))
        ));
    }
}

#[test]
fn a_url_is_plain_http_to_a_host_in_300_bytes() {
    let is_taken = |url: &str| {
        let as_fallback = network(|file| file.fallbacks = vec![url.into()]).is_ok();
        assert_eq!(
            network(|file| file.authorities[0].url = url.into()).is_ok(),
            as_fallback
        );
        as_fallback
    };
    for url in [
        "http://a.example",
        "http://a.example:80/",
        "http://[::1]:1",
        &padded("http://", 300),
    ] {
        assert!(is_taken(url), "{url}");
    }
    for mirror in ["https://a.example", "http://a.example/path"] {
        assert!(network(|file| file.authorities[0].url = mirror.into()).is_err());
        let named = network(|file| file.fallbacks = vec![mirror.into()]).unwrap();
        assert_eq!((named.fallbacks().len(), named.mirrors().len()), (0, 1));
    }
    for url in [
        "a.example:80",
        "http://a.example/?query",
        "http://a.example/#part",
        "http://user@a.example:1",
        "http://a.example:0",
        "http://a.example:port",
        "http://:1",
        "http://é.example",
        &padded("http://", 301),
    ] {
        assert!(!is_taken(url), "{url}");
    }
}

#[test]
fn a_peer_address_is_a_host_and_port_in_300_bytes() {
    let is_taken = |peer: &str| network(|file| file.authorities[0].peer = peer.into()).is_ok();
    assert!(is_taken("a.example:1") && is_taken(&padded("", 300)));
    for peer in [
        "a.example",
        "a.example:0",
        ":1",
        "user@a.example:1",
        &padded("", 301),
    ] {
        assert!(!is_taken(peer), "{peer}");
    }
}

#[test]
fn the_fingerprint_covers_addresses_but_not_their_spelling_and_the_identity_covers_neither() {
    let with = |url: &str, peer: &str| {
        let network = network(|file| {
            (file.authorities[0].url, file.authorities[0].peer) = (url.into(), peer.into())
        });
        network
            .map(|network| (network.id(), network.fingerprint()))
            .unwrap()
    };
    let first = with("http://a.example", "[::1]:1");
    assert_eq!(with("http://A.example:80/", "[0::0001]:1"), first);
    for other in [
        with("http://b.example", "[::1]:1"),
        with("http://a.example", "[::1]:2"),
    ] {
        assert_eq!((other.0 == first.0, other.1 == first.1), (true, false));
    }
    assert_ne!(network(|file| file.period *= 2).unwrap().id(), first.0);
}

#[test]
fn a_sealing_key_is_found_under_any_spelling_of_its_url() {
    let key = testing::key("sealing", 0).public();
    let network =
        network(|file| file.sealing_keys = [("http://a.example".into(), key)].into()).unwrap();
    let found = ["http://A.example:80/", "http://a.example:81"].map(|url| network.sealing_key(url));
    assert_eq!(found, [Some(key), None]);
}

#[test]
fn only_a_test_network_has_addresses_that_the_world_can_not_reach() {
    let [test, real] =
        [true, false].map(|is_test| network(|file| file.test_network = is_test).unwrap());
    for address in [
        "10.0.0.1:1",
        "http://LocalHost",
        "[fd00::1]:1",
        "[::ffff:127.0.0.1]:1",
    ] {
        assert_eq!(
            real.check_reachable(address),
            Err(NetworkError::Private(address.into()))
        );
        assert_eq!(test.check_reachable(address), Ok(()));
    }
    for address in [
        "192.0.2.1:1",
        "http://a.example",
        "[2001:db8::1]:1",
        "11.0.0.1:1",
    ] {
        assert_eq!(real.check_reachable(address), Ok(()));
    }
    assert_eq!(
        [test, real].map(|network| network.check_all_reachable().is_ok()),
        [true, false]
    );
}

#[test]
fn the_cut_is_five_twelfths_before_a_period_except_the_first() {
    let schedule = Schedule {
        genesis: GENESIS,
        length: MINUTE,
    };
    let at = |ms: i64| Timestamp(GENESIS.0.strict_add_signed(ms));
    assert_eq!(
        [0, 1, 2].map(|period| schedule.cut(Period(period))),
        [Timestamp(0), at(0), at(35_000)]
    );
    assert_eq!(schedule.deadline(Period(2)), at(50_000));
    for (ms, period, round) in [
        (-1, 0, 0),
        (0, 1, 1),
        (34_999, 1, 1),
        (35_000, 1, 2),
        (59_999, 1, 2),
        (60_000, 2, 2),
    ] {
        assert_eq!(
            (schedule.period_at(at(ms)), schedule.round_at(at(ms))),
            (Period(period), Period(round))
        );
    }
    assert_eq!(
        [0, 5].map(|period| Period(period).previous()),
        [Period(0), Period(4)]
    );
}

#[test]
fn mirrors_are_fallbacks_with_tls_or_a_path_and_change_only_the_fingerprint() {
    let with = |urls: &[&str]| {
        network(|file| file.fallbacks = urls.iter().map(|it| it.to_string()).collect())
    };
    let plain = with(&["http://cache.example/"]).unwrap();
    let named = with(&[
        "https://[2001:db8::1]:8443",
        "http://cache.example/",
        "http://cdn.example/a",
    ])
    .unwrap();
    let mirrors = Vec::from_iter(named.mirrors().iter().map(ToString::to_string));
    assert_eq!(
        mirrors,
        ["http://cdn.example/a/", "https://[2001:db8::1]:8443/"]
    );
    assert_eq!(
        (named.id(), named.fallbacks()),
        (plain.id(), plain.fallbacks())
    );
    let fingerprint = |url| with(&[url]).unwrap().fingerprint();
    assert_eq!(
        fingerprint("https://a.example/x/"),
        fingerprint(" HTTPS://A.example:443/x")
    );
    for other in ["https://a.example/X/", "http://a.example:443/x/"] {
        assert_ne!(fingerprint("https://a.example/x/"), fingerprint(other));
    }
    let long = |bytes: usize| format!("https://a.example/{}", "x".repeat(bytes - 18));
    assert!(with(&[&long(1024)]).is_ok());
    for bad in [
        "https://",
        "https://user@a.example/",
        "https://a.example:0/",
        "https://a.example:70000/",
        "https://a.example/?x",
        "https://a.example/#x",
        "https://a.example/a b",
        "https://a.example/\r\nx: y",
        "https://[a]/",
        &long(1025),
    ] {
        assert!(
            matches!(with(&[bad]), Err(NetworkError::Fallback(_))),
            "{bad}"
        );
    }
}

/// Network files hold these keys for good, and so must every release's test of them.
#[test]
fn each_seat_has_its_own_vacant_identity_which_is_no_curve_point() {
    use lanternway_format::{Committee, Member, PublicKey, Seat};
    let seats = (0..=Committee::MAX_MEMBERS as u8).map(Seat);
    let keys = Vec::from_iter(seats.map(|seat| Member::vacancy(seat).identity));
    assert!(keys.is_sorted_by(|a, b| a < b));
    for key in &keys {
        assert!(key.0.starts_with(b"lanternway: this seat is vacant") && key.is_vacant());
        assert!(ed25519_zebra::VerificationKey::try_from(key.0).is_err());
    }
    let with = |last| {
        PublicKey(std::array::from_fn(|at| {
            *keys[0].0[..31].get(at).unwrap_or(&last)
        }))
    };
    for key in (0..=u8::MAX).map(with) {
        let is_point = ed25519_zebra::VerificationKey::try_from(key.0).is_ok();
        assert_eq!(key.is_vacant(), !is_point);
    }
}
