//! `show --responsible-for`.

use std::fs;
use std::time::Duration;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Flags, Period, Random};
use lanternway_net::system_time;

use crate::support::{fail, succeed};

#[test]
fn of_two_keys_at_one_address_a_list_with_a_map_names_the_first_in_map_order() {
    let net = TestNetwork::new(system_time(), Duration::from_secs(60));
    let mut body = net.body(Period(1), None, [1, 2].map(testing::entry).into());
    body.random = Some(Random::default());
    for (entry, weight) in body.entries.iter_mut().zip([10, 20]) {
        entry.profile.ipv4 = "192.0.2.1:9001".parse().ok();
        entry.profile.ipv6 = "[2001:db8::1]:9001".parse().ok().filter(|_| weight == 10);
        entry.second_confirmed = entry.profile.ipv6.is_some();
        (entry.flags, entry.weight) = (Flags::RUNNING | Flags::STABLE | Flags::VALID, weight);
    }
    let (without_map, folder) = (body.clone(), tempfile::tempdir().unwrap());
    testing::prove_keys(&mut body);
    for (body, weight) in [(without_map, 10), (body, 20)] {
        fs::write(folder.path().join("list"), net.sign(body).text()).unwrap();
        let line = "show --responsible-for key list";
        fail(
            folder.path(),
            line,
            1,
            "didn't draw this list's random value",
        );
        let shown = succeed(folder.path(), &format!("{line} --even-if-undrawn"));
        assert_eq!(shown["entries"][0]["weight"], weight);
    }
}
