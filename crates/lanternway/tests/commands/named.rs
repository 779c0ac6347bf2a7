//! `show --named-by`.

use std::fs;
use std::time::Duration;

use lanternway_authority::Patterns;
use lanternway_format::Period;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_net::system_time;

use crate::support::{command, fail, succeed};

#[test]
fn the_ids_that_a_pattern_named_in_an_earlier_list_name_those_relays_wherever_they_go() {
    let net = TestNetwork::new(system_time(), Duration::from_secs(60));
    let [mut by_range, mut by_family, other] = [1, 2, 3].map(testing::entry);
    let family = testing::key("family", 0).public();
    // Only the annex has an address that has yet to answer, or a family of one.
    by_range.profile.ipv6 = "[2001:db8::1]:9001".parse().ok();
    by_family.profile.family = Some(family);
    let list = net.sign(net.body(Period(1), None, vec![by_range, by_family, other]));
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    fs::write(dir.join("network.toml"), net.network.file().to_toml()).unwrap();
    fs::write(dir.join("list"), list.text()).unwrap();
    let line = |pattern: &str| format!("show --network network.toml --named-by {pattern} list");
    fail(dir, &line("2001:db8::/32"), 1, "as FILE.annex");

    fs::write(dir.join("list.annex"), list.annex_text()).unwrap();
    for (pattern, relay) in [("2001:db8::/32".into(), 1), (family.to_string(), 2)] {
        let id = testing::entry(relay).id().to_string();
        assert_eq!(
            succeed(dir, &line(&pattern))["ids"],
            serde_json::json!([id])
        );
        let printed = command(dir, &line(&pattern)).output().unwrap().stdout;
        let pasted = format!("reject = [\n{}]", String::from_utf8(printed).unwrap());
        let config: std::collections::HashMap<String, Patterns> = toml::from_str(&pasted).unwrap();
        let is_named = |number| config["reject"].name(&testing::entry(number).profile);
        assert_eq!([1, 2, 3].map(is_named), [1, 2, 3].map(|it| it == relay));
    }
    fail(dir, &line("192.0.2.0/24"), 1, "names nobody");
    fail(dir, "show --named-by 192.0.2.0/24 list", 2, "--network");
}
