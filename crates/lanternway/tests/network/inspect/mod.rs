//! `status`, `explain`, `audit` and an authority's own pages.

mod audit;
mod browser;
mod explain;
mod log;
mod look_alikes;
mod status;
mod votes;

use lanternway_files::config;
use lanternway_format::{Epoch, Handover, Period, Seat};
use lanternway_net::http;
use lanternway_testnet::Node;
use serde_json::Value;

use crate::net::{Net, await_some, request};
use crate::support::succeed;

pub const NETWORK: &str = "--network network.toml";

/// The status code and text of a reply.
pub fn get(node: &Node, path: &str) -> (u16, String) {
    let reply = await_some(path, || request(&node.url, http::get(path)));
    let text = String::from_utf8_lossy(reply.body()).into();
    (reply.status().as_u16(), text)
}

/// Waits for `look` to find something in this authority's status.
#[track_caller]
pub fn await_status<T>(
    net: &Net,
    node: &Node,
    what: &str,
    look: impl Fn(&Value) -> Option<T>,
) -> T {
    let line = format!("status {NETWORK} --from {}", node.url);
    await_some(what, || look(&succeed(net.dir(), &line)))
}

#[track_caller]
pub fn await_alert(net: &Net, node: &Node, text: &str) {
    await_status(net, node, text, |status| {
        let mut alerts = items(&status["alerts"]);
        alerts
            .find(|alert| alert["text"].as_str().unwrap().contains(text))
            .map(drop)
    });
}

pub fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().unwrap().iter()
}

#[track_caller]
pub fn assert_has(text: &str, part: &str) {
    assert!(text.contains(part), "no `{part}` in:\n{text}");
}

/// Installs an approved hand-over that gives the fifth authority another URL.
fn move_authority5(net: &Net, url: &str, from: Period) {
    let network = net.testnet.network();
    let mut member = network.founders().members()[4].clone();
    member.url = url.into();
    let mut handover = Handover {
        epoch: Epoch(1),
        from,
        seat: Seat(4),
        member,
        approvals: Vec::new(),
    };
    for (node, seat) in net.authorities.iter().zip(0..6) {
        let identity = config::read_key(&node.identity_file()).unwrap();
        handover.approve(network.id(), Seat(seat), &identity);
    }
    net.authorities[2]
        .keyring()
        .add_handover(network, &handover.into())
        .unwrap();
}
