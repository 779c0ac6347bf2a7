//! Counts of what a server does. None depends on who asked.

use prometheus::core::Collector;
use prometheus::{IntCounter, IntCounterVec, IntGauge, Opts, Registry, TextEncoder};

use crate::callers::Callers;

/// A download server's counters and gauges.
pub struct Metrics {
    registry: Registry,
    pub(crate) deltas: IntCounter,
    pub(crate) snapshots: IntCounter,
    pub(crate) outlines: IntCounter,
    pub(crate) datagrams_opened: IntCounter,
    pub(crate) datagrams_unread: IntCounter,
    pub(crate) datagrams_unreadable: IntCounter,
    pub(crate) sealed_streams: IntCounter,
    /// Those that asked for nothing. `status` sends them over TCP alone, and must not pass for a client.
    pub(crate) key_checks: IntCounter,
    /// Only for the checkup. Few clients use TCP, so servers count too.
    pub(crate) stream_callers: Callers,
    pub(crate) datagram_callers: Callers,
    /// Connections that carried a whole download, or became a watch.
    pub(crate) useful_streams: IntCounter,
    pub(crate) texts: IntCounter,
    pub(crate) unchanged: IntCounter,
    pub(crate) shed: IntCounter,
    pub(crate) early: IntCounter,
    pub(crate) refused: IntCounter,
    pub(crate) sent_bytes: IntCounter,
    pub(crate) timed_out: IntCounter,
    pub(crate) evicted: IntCounter,
    pub(crate) connections: IntGauge,
    pub(crate) followers: IntGauge,
    pub(crate) unreachable: IntGauge,
    pub(crate) backlog_bytes: IntGauge,
    pub(crate) reply_bytes: IntGauge,
    pub(crate) unbuilt_replies: IntGauge,
    pub(crate) documents: IntGauge,
    pub(crate) newest_period: IntGauge,
    pub(crate) periods_behind: IntGauge,
    pub(crate) write_failed: IntGauge,
}

impl Metrics {
    /// The media type of what [`Self::render`] gives.
    pub const CONTENT_TYPE: &str = prometheus::TEXT_FORMAT;

    pub(crate) fn new() -> Self {
        let registry = new_registry();
        let gauge = |name, help| register(&registry, IntGauge::new(name, help));
        let counters = |name, help, label| {
            register(
                &registry,
                IntCounterVec::new(Opts::new(name, help), &[label]),
            )
        };
        let replies = counters("downloads_total", "Replies to downloads.", "result");
        let dropped = counters(
            "connections_dropped_total",
            "Connections that the server cut.",
            "cause",
        );
        let datagrams = counters(
            "datagrams_total",
            "Questions that came as datagrams.",
            "result",
        );
        let sent = IntCounter::new("download_bytes_total", "Body bytes handed to the kernel.");
        let streams = IntCounter::new("sealed_streams_total", "Questions that came over TCP.");
        let checks = IntCounter::new("key_checks", "Questions that only test the key.");
        let useful = IntCounter::new("useful_streams", "Connections that came to something.");
        Self {
            stream_callers: Callers::default(),
            datagram_callers: Callers::default(),
            key_checks: checks.expect("a valid name"),
            useful_streams: useful.expect("a valid name"),
            sealed_streams: register(&registry, streams),
            deltas: replies.with_label_values(&["delta"]),
            snapshots: replies.with_label_values(&["snapshot"]),
            outlines: replies.with_label_values(&["outline"]),
            datagrams_opened: datagrams.with_label_values(&["opened"]),
            datagrams_unread: datagrams.with_label_values(&["unread"]),
            datagrams_unreadable: datagrams.with_label_values(&["unreadable"]),
            texts: replies.with_label_values(&["text"]),
            unchanged: replies.with_label_values(&["unchanged"]),
            shed: replies.with_label_values(&["shed"]),
            early: replies.with_label_values(&["early"]),
            refused: replies.with_label_values(&["refused"]),
            sent_bytes: register(&registry, sent),
            timed_out: dropped.with_label_values(&["timeout"]),
            evicted: dropped.with_label_values(&["room"]),
            connections: gauge("connections", "Open connections on the public port."),
            followers: gauge("followers", "Requests that wait for the next document."),
            unreachable: gauge(
                "unreachable_ways",
                "Announced ways in that fail their check.",
            ),
            backlog_bytes: gauge("backlog_bytes", "Reply bytes that wait for the link."),
            reply_bytes: gauge("archive_reply_bytes", "Finished replies held in memory."),
            unbuilt_replies: gauge("archive_unbuilt_replies", "Replies yet to be built."),
            documents: gauge("archive_documents", "Documents held."),
            newest_period: gauge("archive_newest_period", "The latest period held."),
            write_failed: gauge(
                "archive_write_failed",
                "Whether the latest document could not be stored.",
            ),
            periods_behind: gauge(
                "archive_periods_behind",
                "How far the list in use is behind the clock, or behind a signed list that the clock has yet to reach.",
            ),
            registry,
        }
    }

    /// All of them in Prometheus's text format. Gauges are at most a second old.
    pub fn render(&self) -> String {
        render(&self.registry)
    }
}

pub(crate) fn new_registry() -> Registry {
    Registry::new_custom(Some("lanternway".into()), None).expect("a valid prefix")
}

pub(crate) fn render(registry: &Registry) -> String {
    TextEncoder::new()
        .encode_to_string(&registry.gather())
        .expect("named, non-empty families")
}

pub(crate) fn register<M: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<M>,
) -> M {
    let metric = metric.expect("a valid name");
    registry
        .register(Box::new(metric.clone()))
        .expect("a new name");
    metric
}
