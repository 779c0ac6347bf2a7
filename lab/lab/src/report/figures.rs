//! Figures over a whole run: receipts, waits, and what each role used.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use lanternway_format::Timestamp;
use lanternway_protocol::Work;
use serde::Serialize;

use super::history::History;
use crate::record::Event;

/// Quantiles by nearest rank, so with fewer than 100 values p99 is the maximum.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    pub fn of(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        let rank = |percent: usize| {
            values
                .get((values.len() * percent).div_ceil(100).checked_sub(1)?)
                .copied()
        };
        Some(Self {
            count: values.len(),
            p50: rank(50)?,
            p99: rank(99)?,
            max: rank(100)?,
        })
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "p50 {:.3} s, p99 {:.3} s, max {:.3} s (of {})",
            self.p50, self.p99, self.max, self.count
        )
    }
}

pub fn work(history: &History) -> BTreeMap<Work, Spread> {
    let mut all = BTreeMap::<Work, Vec<f64>>::new();
    for line in &history.lines {
        if let Event::Work { seconds, .. } = &line.event
            && !history.liars.contains(&line.node)
        {
            for (step, seconds) in seconds {
                all.entry(*step).or_default().push(*seconds);
            }
        }
    }
    let spread = |(step, seconds)| Some((step, Spread::of(seconds)?));
    all.into_iter().filter_map(spread).collect()
}

#[derive(Serialize)]
pub struct Uploads {
    /// From the request to the verified receipt, any retries included.
    pub reupload_s: Option<Spread>,
    pub first_upload_s: Option<Spread>,
    /// The most receipts within any one second.
    pub peak_receipts_a_second: usize,
    /// All receipts, over the time from the first request to the last of them.
    pub receipts_a_second: Option<f64>,
    /// Uploads that all authorities failed at least once.
    pub failed_once: usize,
    pub bad_uploads: usize,
}

impl Uploads {
    /// Of the uploads that were sent, or for bad ones answered, during `span`.
    pub fn of(history: &History, span: Range<Timestamp>) -> Self {
        let (mut latencies, mut times) = ([Vec::new(), Vec::new()], Vec::<Timestamp>::new());
        let mut first_sent = span.end;
        let (mut failed_once, mut bad_uploads) = (0, 0);
        let first = history
            .lines
            .partition_point(|line| line.time_ms < span.start);
        let until = history
            .stage
            .end()
            .min(span.end + history.stage.schedule().length);
        for line in history.lines[first..]
            .iter()
            .take_while(|line| line.time_ms <= until)
        {
            match &line.event {
                Event::Receipt { sent_ms, first, .. } if span.contains(sent_ms) => {
                    latencies[usize::from(*first)].push(line.time_ms.since(*sent_ms).as_secs_f64());
                    first_sent = first_sent.min(*sent_ms);
                    times.push(line.time_ms);
                }
                Event::Refusal { sent_ms, .. } if span.contains(sent_ms) => failed_once += 1,
                Event::BadUpload { .. } if span.contains(&line.time_ms) => bad_uploads += 1,
                _ => {}
            }
        }
        let within_a_second = |(index, from): (usize, &Timestamp)| {
            times[index..].partition_point(|time| time.0 < from.0 + 1000)
        };
        let [reupload_s, first_upload_s] = latencies.map(Spread::of);
        Self {
            reupload_s,
            first_upload_s,
            peak_receipts_a_second: times
                .iter()
                .enumerate()
                .map(within_a_second)
                .max()
                .unwrap_or(0),
            receipts_a_second: times
                .last()
                .map(|last| times.len() as f64 / last.since(first_sent).as_secs_f64()),
            failed_once,
            bad_uploads,
        }
    }
}

/// What the processes of one role used. Liars are left out.
#[derive(Default, Serialize)]
pub struct Usage {
    pub processes: usize,
    /// Over each process and each whole period from a cut to the next.
    pub cpu_s_a_period: Option<Spread>,
    /// The median, for each name of thread. Authorities only.
    pub thread_cpu_s_a_period: BTreeMap<String, f64>,
    pub peak_bytes: u64,
    /// The most that any had at the middle of the run, and at its end.
    pub resident_bytes: [u64; 2],
    pub disk_bytes: [u64; 2],
}

impl Usage {
    pub fn by_role(history: &History) -> BTreeMap<String, Self> {
        let stage = &history.stage;
        let (from, until) = (
            stage.schedule().cut(stage.period(1)) - stage.schedule().length / 2,
            stage.end() + stage.schedule().length / 2,
        );
        let mut samples = BTreeMap::<&str, Vec<[u64; 4]>>::new();
        let (mut before, mut threads) = (BTreeMap::new(), BTreeMap::<&String, Vec<f64>>::new());
        for line in history.lines.iter().filter(|line| {
            (from..until).contains(&line.time_ms) && !history.liars.contains(&line.node)
        }) {
            if let Event::Usage {
                cpu_ms,
                resident_bytes,
                peak_bytes,
                disk_bytes,
                ref thread_cpu_ms,
                ..
            } = line.event
            {
                for (thread, ms) in thread_cpu_ms {
                    let spent = before
                        .insert((&line.node, thread), *ms)
                        .and_then(|before| ms.checked_sub(before));
                    threads
                        .entry(thread)
                        .or_default()
                        .extend(spent.map(|ms| ms as f64 / 1000.0));
                }
                samples.entry(&line.node).or_default().push([
                    cpu_ms,
                    resident_bytes,
                    peak_bytes,
                    disk_bytes,
                ]);
            }
        }
        let mut roles = BTreeMap::<String, (Self, Vec<f64>)>::new();
        for (node, mut samples) in samples {
            samples.truncate(stage.scenario.run.periods as usize + 1);
            let (usage, cpu) = roles
                .entry(
                    node.trim_end_matches(|letter: char| letter.is_ascii_digit())
                        .into(),
                )
                .or_default();
            usage.processes += 1;
            cpu.extend(
                samples
                    .windows(2)
                    .filter_map(|pair| Some(pair[1][0].checked_sub(pair[0][0])? as f64 / 1000.0)),
            );
            usage.peak_bytes = samples
                .iter()
                .map(|[_, _, peak, _]| *peak)
                .fold(usage.peak_bytes, u64::max);
            for (when, [_, resident, _, disk]) in
                [samples[samples.len() / 2], samples[samples.len() - 1]]
                    .into_iter()
                    .enumerate()
            {
                usage.resident_bytes[when] = usage.resident_bytes[when].max(resident);
                usage.disk_bytes[when] = usage.disk_bytes[when].max(disk);
            }
        }
        if let Some((authorities, _)) = roles.get_mut("authority") {
            let median =
                |(thread, spent): (&String, _)| Some((thread.clone(), Spread::of(spent)?.p50));
            authorities.thread_cpu_s_a_period = threads.into_iter().filter_map(median).collect();
        }
        roles
            .into_iter()
            .map(|(role, (usage, cpu))| {
                (
                    role,
                    Self {
                        cpu_s_a_period: Spread::of(cpu),
                        ..usage
                    },
                )
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_go_by_nearest_rank() {
        assert_eq!(
            Spread::of((1..=200).rev().map(f64::from)),
            Some(Spread {
                count: 200,
                p50: 100.0,
                p99: 198.0,
                max: 200.0
            })
        );
        assert_eq!(Spread::of([3.0, 1.0]).map(|spread| spread.p99), Some(3.0));
        assert_eq!(Spread::of([]), None);
    }
}
