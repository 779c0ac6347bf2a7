//! Times first downloads and warm ones over bad links, each beside a plain request over the same link.

mod draw;

use std::fmt::Write as _;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, ensure};
use lanternway_herd::Speed;
use serde::Serialize;
use serde_json::{Value, json};
use toml::Table;

use crate::output::Output;
use crate::scenario::{self, Scenario};

const CLASSES: [&str; 2] = ["cold", "warm"];
/// Clients start this far apart on average, so that the caches and the rig have room.
const GAP_MS: usize = 25;
/// The product should need at most these multiples of a plain request's time, and of its bytes.
const TARGETS: [f64; 2] = [1.15, 1.1];

/// Time downloads over bad links beside plain requests, as curl makes them, and print the worst first
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  lanternway-lab links scenarios/herd/bad-links.toml --simulate --draw 52 --seed 7"
)]
pub struct Command {
    /// The network to run. Each of its clients.speeds is a link to try
    scenario: PathBuf,
    /// How many more links to draw by lot
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1000))]
    draw: u32,
    /// Decides the links that are drawn, and all else
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// Try only the links with these names
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    only: Vec<String>,
    /// How many clients of each kind try each link
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1000))]
    repeats: u16,
    /// Run in virtual time, where TCP is a model
    #[arg(long)]
    simulate: bool,
    /// A key in place of the scenario's own, in TOML, such as clients.streams_only=true. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

/// One class of clients on one link.
#[derive(Serialize)]
struct Race {
    class: &'static str,
    name: String,
    link: String,
    own: Cost,
    plain: Cost,
    time_ratio: f64,
    bytes_ratio: f64,
}

/// The mean over the repeats.
#[derive(Clone, Copy, Serialize)]
struct Cost {
    /// Infinite if one never finished.
    seconds: f64,
    /// All that servers sent it, with headers.
    bytes: f64,
}

impl Command {
    pub fn run(self, output: &Output) -> anyhow::Result<()> {
        let text = scenario::text_with(&self.scenario, &self.set)?;
        let mut lines = Scenario::parse(&text)?.settings(1).clients.speeds.clone();
        for (number, line) in (1..).zip(&mut lines) {
            line.name.get_or_insert_with(|| format!("line{number}"));
        }
        lines.extend((1..=self.draw).map(|number| draw::line(self.seed.into(), number)));
        lines.retain(|line| self.only.is_empty() || self.only.contains(&name(line)));
        ensure!(
            !lines.is_empty(),
            "there is no link to try; give --draw, or other names to --only"
        );
        let report = self.measure(text.parse()?, &lines)?;

        let (mut races, mut text) = (Vec::new(), String::new());
        for class in CLASSES {
            let race = |line| self.race(&report, class, line);
            let mut some: Vec<_> = lines.iter().map(race).collect::<anyhow::Result<_>>()?;
            some.sort_by(|one, other| other.time_ratio.total_cmp(&one.time_ratio));
            write_table(&mut text, class, &some)?;
            races.extend(some);
        }
        let is_void = report["periods"][0]["void"] == true;
        if is_void {
            text += "the rig was too late for these figures to count";
        }
        output.report(&json!({ "races": races, "void": is_void }), text.trim_end())
    }

    /// Runs one herd, with four kinds of clients on each line, and gives its report.
    fn measure(&self, mut scenario: Table, lines: &[Speed]) -> anyhow::Result<Value> {
        let kinds = CLASSES.map(|class| [(class, false), (class, true)]);
        let groups = lines.iter().flat_map(|line| {
            kinds.as_flattened().iter().map(|&(class, is_plain)| Speed {
                name: Some(group(line, class, is_plain)),
                share: None,
                cold: Some(f64::from(class == "cold")),
                one_request: Some(is_plain),
                // A plain request would never end, and so be no measure.
                flow_cut: line.flow_cut.filter(|_| !is_plain),
                only_ipv6: line.only_ipv6 && !is_plain,
                ..line.clone()
            })
        });
        let groups = Vec::from_iter(groups);
        let count = groups.len() * usize::from(self.repeats);
        let keys = format!("count = {count}\nwindow = '{}ms'", count * GAP_MS);
        let clients = scenario.entry("clients").or_insert(Table::new().into());
        let clients = clients.as_table_mut().context("clients is no section")?;
        clients.extend(keys.parse::<Table>()?);
        clients.insert("speeds".into(), toml::Value::try_from(groups)?);
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, scenario.to_string())?;

        let mut command = std::process::Command::new(std::env::current_exe()?);
        command.arg(if self.simulate { "simulate" } else { "run" });
        command.args(["--json", "--seed", &self.seed.to_string()]);
        let ended = command.arg(file.path()).stderr(Stdio::inherit()).output()?;
        let report: Value = serde_json::from_slice(&ended.stdout)?;
        ensure!(report["periods"].is_array(), "{}", report["error"]);
        Ok(report)
    }

    fn race(&self, report: &Value, class: &'static str, line: &Speed) -> anyhow::Result<Race> {
        let [own, plain] = [false, true].map(|is_plain| {
            let group = group(line, class, is_plain);
            let seconds = &report["periods"][0]["waits"][class]["mean_by_line"][&group];
            let bytes = &report["link"]["bytes_by_line"][&group];
            Cost {
                seconds: seconds.as_f64().unwrap_or(f64::INFINITY),
                bytes: bytes.as_f64().unwrap_or(0.0) / f64::from(self.repeats),
            }
        });
        let mut keys = Table::try_from(line)?;
        keys.remove("name");
        Ok(Race {
            class,
            name: name(line),
            link: toml::Value::from(keys).to_string(),
            own,
            plain,
            time_ratio: own.seconds / plain.seconds.min(f64::MAX),
            bytes_ratio: own.bytes / plain.bytes,
        })
    }
}

fn name(line: &Speed) -> String {
    line.name.clone().unwrap_or_default()
}

fn group(line: &Speed, class: &str, is_plain: bool) -> String {
    let how = if is_plain { "plain" } else { "own" };
    format!("{} {class} {how}", name(line))
}

fn write_table(text: &mut String, class: &str, races: &[Race]) -> std::fmt::Result {
    writeln!(text, "{class}: time  bytes       s   plain     kB  plain")?;
    for race in races {
        let Race { own, plain, .. } = race;
        write!(text, "{:>10.2} {:>6.2}", race.time_ratio, race.bytes_ratio)?;
        write!(text, " {:>7.2} {:>7.2}", own.seconds, plain.seconds)?;
        write!(text, " {:>6.0} {:>6.0}", own.bytes / 1e3, plain.bytes / 1e3)?;
        writeln!(text, "  {} {}", race.name, race.link)?;
    }
    let ratios = |race: &Race| [race.time_ratio, race.bytes_ratio];
    for (index, (what, target)) in ["time", "bytes"].into_iter().zip(TARGETS).enumerate() {
        let mut all = Vec::from_iter(races.iter().map(|race| ratios(race)[index]));
        all.sort_by(f64::total_cmp);
        let over = all.iter().filter(|ratio| **ratio > target).count();
        let [median, ninth, worst] = [5, 9, 10].map(|tenths| all[(all.len() - 1) * tenths / 10]);
        writeln!(
            text,
            "{class} {what}: median {median:.2}, p90 {ninth:.2}, worst {worst:.2}; {over} of {} over {target}",
            all.len()
        )?;
    }
    writeln!(text)
}
