//! Metrics that are worked out anew for each request.

use prometheus::{GaugeVec, IntCounterVec, Opts, Registry};

use crate::metrics::{new_registry, register, render};

/// One reply's metrics. Each name gets the prefix `lanternway_`.
pub struct Families(Registry);

impl Default for Families {
    fn default() -> Self {
        Self(new_registry())
    }
}

impl Families {
    /// Adds a gauge, unless it has no value.
    pub fn gauge(&self, name: &str, help: &str, value: Option<f64>) {
        let family = self.gauges(name, help, &[]);
        value.inspect(|value| family.with_label_values::<&str>(&[]).set(*value));
    }

    /// Adds a family of gauges with these labels.
    pub fn gauges(&self, name: &str, help: &str, labels: &[&str]) -> GaugeVec {
        register(&self.0, GaugeVec::new(Opts::new(name, help), labels))
    }

    /// Adds a family of counters with these labels.
    pub fn counters(&self, name: &str, help: &str, labels: &[&str]) -> IntCounterVec {
        register(&self.0, IntCounterVec::new(Opts::new(name, help), labels))
    }

    /// All of them in Prometheus's text format.
    pub fn text(&self) -> String {
        render(&self.0)
    }
}
