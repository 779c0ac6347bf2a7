//! A [`Status`] in Prometheus's terms. Labels name authorities, and nobody else.

use lanternway_server::Families;

use super::{Level, Outcome, Peer, Status};
use crate::{Observed, Peers, list_alerts, list_metrics};

pub fn render(status: &Status, state: &Observed, links: &dyn Peers) -> String {
    let families = Families::default();
    of_network(&families, status);
    of_peers(&families, status);
    of_mesh(&families, status);
    of_work(&families, state);
    of_links(&families, links);
    let record = state.record().clone();
    list_metrics::of_alerts(&families, &list_alerts::raise(status, &record));
    if let Some(census) = &status.list {
        list_metrics::of_census(&families, census);
    }
    if let Some(survey) = &record.survey {
        list_metrics::of_survey(&families, survey);
    }
    families.text()
}

pub(super) fn of_network(families: &Families, status: &Status) {
    let gauge = |name, help, value| families.gauge(name, help, value);
    let count = |count: usize| Some(count as f64);
    let flag = |flag: bool| Some(f64::from(flag));
    let latest = status.rounds.iter().find(|round| round.digest.is_some());
    let seats = || latest.map(|round| round.seats.iter());
    let ended = status
        .history
        .iter()
        .rev()
        .filter(|sample| sample.outcome != Outcome::Open);
    let unpublished = ended.take_while(|sample| match sample.outcome {
        Outcome::Unseen => sample.period > status.newest,
        outcome => matches!(outcome, Outcome::Overdue | Outcome::Missed),
    });
    let margin_ms = status
        .history
        .iter()
        .rev()
        .find_map(|sample| sample.margin_ms);
    let lagging = status.caches.iter().filter(|cache| !cache.keeps_up());
    let pending = status.handovers.iter().skip(status.epoch);

    gauge(
        "healthy",
        "Whether /health succeeds.",
        flag(status.unhealthy.is_none()),
    );
    gauge(
        "relays",
        "Relays in the newest document.",
        count(status.relays),
    );
    gauge(
        "sitting_out",
        "Whether it stays out of the open or the next round.",
        flag(status.sitting_out.is_some()),
    );
    gauge(
        "safe_to_reboot",
        "Whether a prompt reboot would cost it no round, and the network can spare it.",
        flag(status.may_reboot().is_ok()),
    );
    gauge(
        "authorities",
        "Seats that are not vacant.",
        count(status.holders().count()),
    );
    gauge(
        "quorum",
        "Signatures that a document needs.",
        count(status.outlook.quorum),
    );
    gauge(
        "spare_authorities",
        "How many more authorities are known to be able to fail; below zero, how many must return.",
        Some(status.outlook.spare() as f64),
    );
    gauge(
        "list_expiry_timestamp_seconds",
        "When clients will have no list, if no more is signed.",
        list_expiry(status),
    );
    gauge(
        "links_unknown",
        "Links between running authorities that may or may not work.",
        count(status.links.unknown()),
    );
    gauge(
        "merge_version",
        "The merge version of the next round.",
        Some(status.merge_version.into()),
    );
    gauge(
        "rounds_overdue",
        "Latest rounds in a row with no document by now.",
        count(unpublished.count()),
    );
    gauge(
        "publication_margin_seconds",
        "How long before its deadline the newest document was served.",
        margin_ms.map(seconds),
    );
    gauge(
        "document_votes",
        "Votes merged in the newest document.",
        seats().and_then(|seats| count(seats.filter(|part| part.voted).count())),
    );
    gauge(
        "document_signatures",
        "Signatures on the newest document.",
        seats().and_then(|seats| count(seats.filter(|part| part.signed).count())),
    );
    gauge(
        "round_views",
        "Views that the newest document took.",
        latest.and_then(|round| count(round.leaders.len())),
    );
    gauge(
        "caches_asked",
        "Caches asked for their newest period.",
        count(status.caches.len()),
    );
    gauge(
        "caches_lagging",
        "Those that were behind, or silent.",
        count(lagging.count()),
    );
    gauge(
        "handovers_pending",
        "Approved hand-overs not yet in a document.",
        count(pending.count()),
    );

    let help = "Alerts about this authority itself on its health page.";
    let alerts = families.gauges("own_alerts", help, &["level"]);
    for level in [Level::Critical, Level::Warning] {
        let raised = status
            .alerts
            .iter()
            .filter(|alert| alert.own && alert.level == level);
        alerts
            .with_label_values(&[level.to_string()])
            .set(raised.count() as f64);
    }
}

pub(super) fn of_peers(families: &Families, status: &Status) {
    let gauge = |name, help, value: &dyn Fn(&Peer) -> Option<f64>| {
        let family = families.gauges(name, help, &["authority"]);
        for peer in status.holders() {
            value(peer)
                .inspect(|value| family.with_label_values(&[peer.name.as_str()]).set(*value));
        }
    };
    let proofs = |peer: &Peer| {
        status
            .proofs
            .iter()
            .filter(|proof| proof.is_against(peer))
            .count()
    };
    gauge("peer_connected", "Whether the link to it is up.", &|peer| {
        Some(f64::from(peer.connected))
    });
    gauge(
        "peer_missed_rounds",
        "Latest rounds in a row in which it was missing.",
        &|peer| Some(peer.missed_rounds as f64),
    );
    gauge(
        "peer_clock_offset_seconds",
        "How far its clock is ahead of this one.",
        &|peer| peer.clock_offset_ms.map(seconds),
    );
    gauge(
        "peer_key_expiry_timestamp_seconds",
        "When its signing key expires.",
        &|peer| peer.key_until.map(|until| until.as_secs() as f64),
    );
    gauge(
        "peer_identity_proved_timestamp_seconds",
        "When its identity key last certified a signing key, or NaN if that isn't known.",
        &|peer| Some((peer.identity_proved_at).map_or(f64::NAN, |at| at.as_secs() as f64)),
    );
    let labels = ["authority", "version"];
    let offered = families.gauges("peer_merge_version", "1 for each that it offers.", &labels);
    for peer in status.holders() {
        for version in &peer.merge_versions {
            offered
                .with_label_values(&[peer.name.to_string(), version.to_string()])
                .set(1.0);
        }
    }
    gauge("peer_equivocations", "Proofs held against it.", &|peer| {
        Some(proofs(peer) as f64)
    });
}

pub(super) fn of_mesh(families: &Families, status: &Status) {
    let help = "Whether one running authority says that it can't reach another.";
    let family = families.gauges("link_broken", help, &["from", "to"]);
    let names = || status.holders().map(|peer| &peer.name);
    for from in names() {
        for to in names().filter(|to| *to != from) {
            let mut broken = status.links.broken.iter();
            let is_broken = broken.any(|it| it.from == *from && it.to == *to);
            (family.with_label_values(&[from.as_str(), to.as_str()])).set(is_broken.into());
        }
    }
}

fn of_work(families: &Families, state: &Observed) {
    let help = "Time spent here on each step of making the newest document.";
    let family = families.gauges("round_work_seconds", help, &["step"]);
    let newest = state.newest_period();
    let work = state
        .record()
        .periods
        .get(&newest)
        .map(|period| period.work.clone());
    for (step, time) in work.unwrap_or_default() {
        family
            .with_label_values(&[step.to_string()])
            .set(time.as_secs_f64());
    }
}

fn of_links(families: &Families, links: &dyn Peers) {
    let help = "Bytes on peer links, before TLS.";
    let family = families.counters("peer_bytes_total", help, &["authority", "direction"]);
    for traffic in links.traffic() {
        for (direction, bytes) in [
            ("sent", traffic.sent_bytes),
            ("received", traffic.received_bytes),
        ] {
            family
                .with_label_values(&[traffic.peer.as_str(), direction])
                .inc_by(bytes);
        }
    }
}

/// Nothing until a first list is due. One that holds only lists of the future has none for clients.
fn list_expiry(status: &Status) -> Option<f64> {
    match status.outlook.in_use.0 {
        0 => (status.newest > status.period.next()).then_some(0.0),
        _ => Some(status.outlook.runs_out().as_secs() as f64),
    }
}

fn seconds(ms: i64) -> f64 {
    ms as f64 / 1000.0
}
