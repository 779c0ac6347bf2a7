//! Health and metrics, for each relay of a host.

use bytes::Bytes;
use http::{HeaderValue, Response, StatusCode, header::CONTENT_TYPE};
use lanternway_format::Flags;
use lanternway_net::wire;
use lanternway_relay::{HostStatus, Report};
use lanternway_server::{Families, Metrics, text_reply};

pub fn reply(status: &HostStatus, path: &str) -> Option<Response<Bytes>> {
    let (kind, text) = match path {
        wire::METRICS_PATH => (Metrics::CONTENT_TYPE, metrics(status)),
        wire::STATUS_PATH => ("application/json", serde_json::to_string(status).ok()?),
        _ => return health(status, path.strip_prefix(wire::HEALTH_PATH)?),
    };
    let mut reply = Response::new(text.into());
    (reply.headers_mut()).insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    Some(reply)
}

/// `of` is empty for the whole host, or else a slash and a relay's name.
fn health(status: &HostStatus, of: &str) -> Option<Response<Bytes>> {
    let named = |relay: &Report| {
        Vec::from_iter((relay.problems.iter()).map(|it| format!("{}: {it}", relay.name)))
    };
    let mut relays = status.relays.iter();
    let problems = match of {
        "" => [status.problems.clone(), relays.flat_map(named).collect()].concat(),
        _ => named(relays.find(|it| of.strip_prefix('/') == Some(&it.name))?),
    };
    Some(match problems.is_empty() {
        true => text_reply(StatusCode::OK, "ok"),
        false => text_reply(StatusCode::SERVICE_UNAVAILABLE, problems.join("\n")),
    })
}

fn metrics(status: &HostStatus) -> String {
    let families = Families::default();
    let gauges = |name, help| families.gauges(name, help, &["relay"]);
    let counters = |name, help| families.counters(name, help, &["relay"]);
    let healthy = gauges("relay_healthy", "Whether it has no problem.");
    let usable = gauges("relay_usable", "Whether it is Running and Valid.");
    let weight = gauges("relay_weight", "Its weight in the list in use.");
    let receipts = counters("relay_receipts_total", "Uploads that got a receipt.");
    let failures = counters("relay_failed_uploads_total", "Tries that got none.");
    let flags = families.gauges("relay_flag", "Whether it has the flag.", &["relay", "flag"]);
    for relay in &status.relays {
        let name = [relay.name.as_str()];
        (healthy.with_label_values(&name)).set(relay.problems.is_empty().into());
        usable.with_label_values(&name).set(relay.usable.into());
        weight.with_label_values(&name).set(relay.weight.into());
        receipts.with_label_values(&name).inc_by(relay.receipts);
        (failures.with_label_values(&name)).inc_by(relay.failed_uploads);
        for flag in Flags::NAMES {
            (flags.with_label_values(&[&relay.name, flag])).set(relay.flags.contains(&flag).into());
        }
    }
    let problems = Some(status.problems.len() as f64);
    families.gauge("relay_host_problems", "Those of no one relay.", problems);
    families.text()
}
