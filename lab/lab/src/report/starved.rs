//! Whether the machine had the cores that its caches wanted.

use std::collections::BTreeMap;

use crate::record::Event;

/// Of the time for which caches wanted a core, the share that they spent waiting for one.
/// `events` are in order, each with its node.
pub(super) fn share<'a>(events: impl Iterator<Item = (&'a str, &'a Event)>) -> Option<f64> {
    let (mut before, mut ran_ms, mut waited_ms) = (BTreeMap::new(), 0, 0);
    for (node, event) in events.filter(|(node, _)| node.starts_with("cache")) {
        if let Event::Usage {
            cpu_ms, starved_ms, ..
        } = *event
            && let Some((old_cpu_ms, old_starved_ms)) = before.insert(node, (cpu_ms, starved_ms))
        {
            ran_ms += cpu_ms.saturating_sub(old_cpu_ms);
            // A restart begins the count again.
            waited_ms += starved_ms.checked_sub(old_starved_ms).unwrap_or(starved_ms);
        }
    }
    (ran_ms > 0).then(|| waited_ms as f64 / (ran_ms + waited_ms) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_caches_count_and_only_from_their_first_measurement() {
        let lines = [
            ("cache1", 500, 900),
            ("host0", 0, 0),
            ("host0", 1, 900),
            ("cache1", 800, 1000),
        ];
        let events = lines.map(|(node, cpu_ms, starved_ms)| {
            let usage = Event::Usage {
                cpu_ms,
                starved_ms,
                resident_bytes: 0,
                peak_bytes: 0,
                disk_bytes: 0,
                thread_cpu_ms: BTreeMap::new(),
            };
            (node, usage)
        });
        assert_eq!(
            share(events.iter().map(|(node, event)| (*node, event))),
            Some(0.25)
        );
    }
}
