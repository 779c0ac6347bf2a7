//! `status`, `explain`, `audit` and an authority's own pages.

mod audit;
mod browser;
mod explain;
mod status;

use lanternway_client::http;
use lanternway_testnet::Node;
use serde_json::Value;

use crate::net::{Net, await_some, request};
use crate::support::succeed;

const NETWORK: &str = "--network network.toml";

/// The status code and text of a reply.
fn get(node: &Node, path: &str) -> (u16, String) {
    let reply = await_some(path, || request(&node.url, http::get(path)));
    let text = String::from_utf8_lossy(reply.body()).into();
    (reply.status().as_u16(), text)
}

/// Waits for `look` to find something in this authority's status.
#[track_caller]
fn await_status<T>(net: &Net, node: &Node, what: &str, look: impl Fn(&Value) -> Option<T>) -> T {
    let line = format!("status {NETWORK} --from {}", node.url);
    await_some(what, || look(&succeed(net.dir(), &line)))
}

#[track_caller]
fn await_alert(net: &Net, node: &Node, text: &str) {
    await_status(net, node, text, |status| {
        let mut alerts = items(&status["alerts"]);
        alerts
            .find(|alert| alert["text"].as_str().unwrap().contains(text))
            .map(drop)
    });
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().unwrap().iter()
}

#[track_caller]
fn assert_has(text: &str, part: &str) {
    assert!(text.contains(part), "no `{part}` in:\n{text}");
}
