use std::fs;

use lanternway_format::{Document, Flags};

use super::{NETWORK, await_alert};
use crate::net::Net;
use crate::support::succeed;

#[test]
#[ignore = "long"]
fn a_group_is_named_and_its_file_is_adopted_and_read_again_when_it_changes() {
    let net = Net::start(0);
    let first = &net.authorities[0];
    let await_valid = |count: usize| {
        net.await_document(
            first,
            &format!("{count} valid relays"),
            |list: &Document| {
                let relays = list.body().relays();
                relays.filter(|it| it.flags.contains(Flags::VALID)).count() == count
            },
        )
    };
    let _old = ["a", "b", "c", "d", "e", "f", "g", "h"].map(|name| net.start_relay(name));
    await_valid(8);
    let _new = Vec::from_iter((0..12).map(|number| net.start_relay(&format!("speedy{number}"))));
    await_valid(20);
    await_alert(&net, first, "no declared family: 12,");
    let found = succeed(net.dir(), &format!("look-alikes {NETWORK} --out ids"));
    assert_eq!(found["groups"][0]["relays"].as_array().unwrap().len(), 12);

    let file = net.dir().join("ids");
    for node in &net.authorities {
        let files = vec![file.to_str().unwrap()];
        node.configure(toml::toml! { reject_files = files })
            .unwrap();
    }
    await_valid(8);
    let ids = fs::read_to_string(&file).unwrap();
    let kept = ids.lines().filter(|line| !line.contains("speedy7 "));
    fs::write(file, Vec::from_iter(kept).join("\n")).unwrap();
    await_valid(9);
}
