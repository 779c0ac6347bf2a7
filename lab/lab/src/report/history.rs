//! Merges hosts' records into the history that `lab/history.md` describes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;

use crate::record::{self, Event, Line, Recorder};
use crate::scenario::Kind;
use crate::stage::{LAUNCH_FILE, Launch, Stage};
use crate::{bodies, files, host, plan, supervisor};

const VERSION: u32 = 1;

pub struct History {
    pub stage: Stage,
    pub dir: PathBuf,
    pub lines: Vec<Line>,
    pub liars: BTreeSet<String>,
    pub bad_caches: BTreeSet<String>,
    /// Roles of which no record was found.
    pub missing: Vec<String>,
}

impl History {
    /// `records` are folders with hosts' records somewhere under them. Of two copies of a record,
    /// a packed one counts, or else the longer.
    pub fn merge(prepared: &Path, records: &[PathBuf], dir: &Path) -> anyhow::Result<Self> {
        let all: Vec<PathBuf> = records
            .iter()
            .map(|dir| files::list(dir))
            .collect::<anyhow::Result<Vec<_>>>()?
            .concat();
        let mut launches = all.iter().filter(|file| file.ends_with(LAUNCH_FILE));
        let launch = Launch::load(launches.next().context("no host's records are there")?)?;
        for other in launches {
            ensure!(
                Launch::load(other)?.start == launch.start,
                "{} is of a run with another start",
                other.display()
            );
        }
        let stage = Stage::new(Launch {
            prepared: prepared.into(),
            ..launch
        })?;
        let episodes = plan::episodes(&stage)?;
        let names = |test: fn(&Kind) -> bool| {
            plan::ever(&episodes, test)
                .into_iter()
                .map(|role| role.name())
                .collect()
        };
        let (liars, bad_caches) = (
            names(|kind| matches!(kind, Kind::Lie { .. })),
            names(|kind| matches!(kind, Kind::BadCache { .. })),
        );

        let mut longest = BTreeMap::new();
        for file in &all {
            let Some((node, is_packed)) = Recorder::owner(file) else {
                continue;
            };
            let copy = ((is_packed, file.metadata()?.len()), file);
            longest
                .entry(node)
                .and_modify(|other| *other = copy.max(*other))
                .or_insert(copy);
        }
        let mut history = Self {
            stage,
            dir: dir.into(),
            lines: Vec::new(),
            liars,
            bad_caches,
            missing: Vec::new(),
        };
        for (_, file) in longest.into_values() {
            history
                .read(file)
                .with_context(|| file.display().to_string())?;
        }
        history.add_hosts_that_stayed_down(&all);
        history.lines.sort_by_key(|line| line.time_ms);
        history.lines = end_faults_at_relaunches(history.lines);
        bodies::unpack(&all, &dir.join("bodies"))?;
        history.drop_last_bodiless();
        history.write()?;
        Ok(history)
    }

    fn read(&mut self, file: &Path) -> anyhow::Result<()> {
        for (number, text) in (1..).zip(Recorder::read(file)?.lines()) {
            match serde_json::from_str(&text?) {
                Ok(Line {
                    time_ms,
                    node,
                    event:
                        Event::RefreshesBySource {
                            period,
                            held,
                            via,
                            sources,
                        },
                }) => {
                    let events = sources.into_iter().map(|(source, count)| Event::Refreshes {
                        source,
                        period,
                        held: held.clone(),
                        via,
                        count,
                    });
                    self.lines.extend(events.map(|event| Line {
                        time_ms,
                        node: node.clone(),
                        event,
                    }));
                }
                Ok(line) => self.lines.push(line),
                // The copy was taken while the host was writing.
                Err(error) if error.is_eof() => {
                    tracing::warn!("{}: line {number} is cut short", file.display())
                }
                Err(error) => return Err(error).context(format!("line {number}")),
            }
        }
        Ok(())
    }

    fn add_hosts_that_stayed_down(&mut self, all: &[PathBuf]) {
        let finished: BTreeSet<String> = self
            .lines
            .iter()
            .filter(|line| matches!(line.event, Event::Finished))
            .map(|line| line.node.clone())
            .collect();
        for (index, host) in self.stage.layout.hosts.iter().enumerate() {
            let heartbeat = host::heartbeat_file(Path::new(""), index);
            let last_seen = all
                .iter()
                .filter(|file| file.ends_with(&heartbeat))
                .filter_map(|file| host::last_seen(file))
                .max();
            for node in host
                .roles
                .iter()
                .map(|role| role.name())
                .filter(|name| !finished.contains(name))
            {
                match last_seen {
                    Some(time_ms) => self.lines.push(Line {
                        time_ms,
                        node,
                        event: Event::fault(supervisor::unplanned_id(time_ms), "power", json!({})),
                    }),
                    None => self.missing.push(node),
                }
            }
        }
    }

    /// As the run stops, a cache may be seen to serve the next period's document before any
    /// authority's host has kept its body.
    fn drop_last_bodiless(&mut self) {
        let (last, bodies) = (
            self.stage.period(self.stage.scenario.run.periods),
            self.dir.join("bodies"),
        );
        self.lines.retain(|line| match line.event {
            Event::Served { period, digest, .. } if period > last => {
                bodies.join(digest.to_string()).exists()
            }
            _ => true,
        });
    }

    fn write(&self) -> anyhow::Result<()> {
        let (stage, schedule) = (&self.stage, self.stage.schedule());
        let times = |period| json!({ "period": period, "cut_ms": schedule.cut(period), "deadline_ms": schedule.deadline(period), "valid_after_ms": schedule.valid_after(period) });
        let names = |nodes: &[lanternway_testnet::Node]| {
            nodes
                .iter()
                .map(|node| node.name.clone())
                .collect::<Vec<_>>()
        };
        let mut counts = BTreeMap::<String, u64>::new();
        for line in &self.lines {
            let kind = serde_json::to_value(&line.event)?["event"].take();
            *counts.entry(serde_json::from_value(kind)?).or_default() += 1;
        }
        let run = json!({
            "version": VERSION,
            "scenario": stage.layout.scenario,
            "seed": stage.layout.seed,
            "period_ms": schedule.length.as_millis(),
            "skew_ms": schedule.skew().as_millis(),
            "quorum": stage.network.founders().quorum(),
            "authorities": names(stage.prepared.authorities()),
            "caches": names(stage.prepared.caches()),
            "fallbacks": names(stage.prepared.caches()).iter().take(stage.scenario.run.fallbacks).collect::<Vec<_>>(),
            "loopback": stage.layout.local && !stage.is_shaped(),
            "events": counts,
            "liars": self.liars,
            "bad_caches": self.bad_caches,
            "periods": stage.scenario.rounds().skip(stage.scenario.run.last_prebuilt() as usize).map(|round| times(stage.period(round))).collect::<Vec<_>>(),
            "end_ms": self.lines.last().filter(|_| stage.scenario.run.quick).map_or(stage.end(), |last| last.time_ms.min(stage.end())),
        });
        std::fs::write(self.dir.join("run.json"), format!("{run:#}\n"))?;
        std::fs::write(
            self.dir.join("network.toml"),
            stage.network.file().to_toml(),
        )?;
        let mut events = BufWriter::new(File::create(self.dir.join("events.jsonl"))?);
        self.lines
            .iter()
            .try_for_each(|line| record::write_line(&mut events, line))?;
        Ok(events.flush()?)
    }
}

/// A supervisor that loses power never records the end of the faults then in force. Left open, they
/// would excuse its node for the rest of the run.
fn end_faults_at_relaunches(lines: Vec<Line>) -> Vec<Line> {
    let mut open = BTreeMap::<String, BTreeMap<usize, bool>>::new();
    let mut all = Vec::with_capacity(lines.len());
    for line in lines {
        match &line.event {
            Event::Fault { id, kind, .. } => {
                open.entry(line.node.clone())
                    .or_default()
                    .insert(*id, kind == "power");
            }
            Event::Recovered { id } => {
                let faults = open.entry(line.node.clone()).or_default();
                if faults.remove(id) == Some(true) {
                    let ends = std::mem::take(faults)
                        .into_keys()
                        .map(|id| Event::Recovered { id });
                    all.extend(ends.map(|event| Line {
                        event,
                        ..line.clone()
                    }));
                }
            }
            _ => {}
        }
        all.push(line);
    }
    all
}

#[cfg(test)]
mod tests {
    use lanternway_format::Timestamp;

    use super::*;

    #[test]
    fn a_relaunch_ends_its_own_nodes_open_faults() {
        let line = |time, node: &str, event| Line {
            time_ms: Timestamp(time),
            node: node.into(),
            event,
        };
        let lines = end_faults_at_relaunches(vec![
            line(1, "a", Event::fault(1, "pause", json!({}))),
            line(1, "b", Event::fault(2, "pause", json!({}))),
            line(2, "a", Event::fault(9, "power", json!({}))),
            line(5, "a", Event::Recovered { id: 9 }),
        ]);
        let end = |line: &Line| match line.event {
            Event::Recovered { id } => Some((id, line.time_ms.0)),
            _ => None,
        };
        assert_eq!(
            lines.iter().filter_map(end).collect::<Vec<_>>(),
            [(1, 5), (9, 5)]
        );
    }
}
