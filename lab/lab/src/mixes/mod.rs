//! Searches mixes of load that nobody tuned to, for the one whose waits are furthest from the floor.

mod mix;

use std::fmt::Write as _;
use std::num::{NonZeroU16, NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::Serialize;
use serde_json::{Value, json};

use self::mix::Mix;
use crate::layout::Order;
use crate::output::Output;
use crate::{parallel, simulation};

/// A mix's waits should stay within this multiple of the floor, plus its class's [`ALLOWANCES_S`].
const FLOOR_FACTOR: f64 = 1.1;
const ALLOWANCES_S: [(&str, f64); 2] = [("warm", 1.0), ("cold", 1.8)];
/// Each step of a climb tries a change to each of this many of the worst mixes.
const CLIMBERS: usize = 4;

/// Draw mixes of load by lot, run each at a tenth of the size, and print its gap to the floor
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  lanternway-lab mixes --simulate --seed 100 --count 12 --climb 3 --out worst"
)]
pub struct Command {
    /// The first mix. The others follow it
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// How many to draw
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000))]
    count: u32,
    /// Then, this many times, change one thing in each of the four worst so far, and run those
    #[arg(long, value_name = "STEPS", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1000))]
    climb: u32,
    /// Run them in virtual time
    // A simulation repeats exactly, and took 42 s of one core for 200,000 clients. It is off because
    // its kernel is a model: 25 of 28 waits were within 15% of real ones, and one was twice as long.
    // Turn it on to search many mixes, and confirm the worst on real sockets. See
    // journal/design/simulating-the-herd.md.
    #[arg(long)]
    simulate: bool,
    /// How many to simulate at a time
    #[arg(long, requires = "simulate", default_value_t = NonZeroUsize::MIN)]
    jobs: NonZeroUsize,
    /// A key in place of each mix's own, in TOML, such as clients.simple_paths=true. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Divide the clients and the caches' uplinks and cpu by this
    #[arg(long, value_name = "TIMES", default_value_t = NonZeroU32::MIN)]
    shrink: NonZeroU32,
    /// Keep each mix's scenario in this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Print the mix's scenario, and run nothing
    #[arg(long, conflicts_with_all = ["count", "set", "shrink", "climb", "simulate", "out"])]
    print: bool,
}

/// What came of one mix.
#[derive(Serialize)]
struct Trial {
    name: String,
    #[serde(rename = "mix")]
    summary: String,
    gaps: [Gap; 2],
    /// Whether the rig was so late that the gaps count for nothing.
    void: bool,
    passed: bool,
    #[serde(skip)]
    mix: Mix,
}

/// One class of one mix, in seconds. Figures are infinite where over 1% never finished.
#[derive(Serialize)]
struct Gap {
    class: &'static str,
    p99: f64,
    floor: f64,
    /// How far the p99 is above its target; negative if below.
    over_target: f64,
}

impl Command {
    pub fn run(self, output: &Output) -> anyhow::Result<()> {
        if self.print {
            let scenario = Mix::draw(self.seed.into()).scenario();
            return output.report(&json!({ "scenario": scenario }), &scenario);
        }
        let seeds = (u64::from(self.seed)..).take(self.count as usize);
        let mut trials = self.try_all(
            seeds
                .map(|seed| (seed.to_string(), Mix::draw(seed)))
                .collect(),
        )?;
        let mut rng = StdRng::seed_from_u64(self.seed.into());
        for step in 1..=self.climb {
            trials.sort_by(Trial::worst_first);
            let worst = trials.iter().take(CLIMBERS);
            let changed = (1..)
                .zip(worst)
                .map(|(place, old)| (format!("step{step}-{place}"), old.mix.changed(&mut rng)));
            trials.extend(self.try_all(changed.collect())?);
        }
        trials.sort_by(Trial::worst_first);

        let mut text = String::new();
        for trial in &trials {
            write!(text, "mix {}: {}\n ", trial.name, trial.summary)?;
            for Gap {
                class,
                p99,
                floor,
                over_target,
            } in &trial.gaps
            {
                write!(
                    text,
                    " {class} {p99:.2} s, floor {floor:.2}, gap {over_target:+.2};"
                )?;
            }
            let void = if trial.void { " too late to count" } else { "" };
            writeln!(text, "{void}{}", if trial.passed { "" } else { " FAILED" })?;
        }
        let worst = trials[0].gap();
        write!(text, "worst gap {worst:+.2} s")?;
        output.report(&json!({ "mixes": trials, "worst_gap_s": worst }), text)?;
        ensure!(trials.iter().all(|trial| trial.passed), "a run failed");
        Ok(())
    }

    fn try_all(&self, mixes: Vec<(String, Mix)>) -> anyhow::Result<Vec<Trial>> {
        let each = |(name, mix): (String, _)| {
            self.try_one(&name, mix)
                .with_context(|| format!("mix {name}"))
        };
        parallel::map(mixes, self.jobs, each).into_iter().collect()
    }

    fn try_one(&self, name: &str, mix: Mix) -> anyhow::Result<Trial> {
        let scratch = tempfile::tempdir()?;
        let folder = self.out.as_deref().unwrap_or(scratch.path());
        let file = folder.join(format!("mix-{name}.toml"));
        std::fs::create_dir_all(folder)?;
        std::fs::write(&file, mix.scenario())?;
        let report: Value = if self.simulate {
            let order = Order {
                scenario_file: &file,
                seed: None,
                shrink: self.shrink,
                set: &self.set,
                consensuses: &[],
            };
            serde_json::to_value(simulation::run(&order, NonZeroU16::MIN)?)?
        } else {
            // In a process of its own, since each run needs a new network namespace.
            let mut command = std::process::Command::new(std::env::current_exe()?);
            command.args(["run", "--json"]).arg(&file);
            command.args(["--shrink", &self.shrink.to_string()]);
            command.args(self.set.iter().flat_map(|key| ["--set", key]));
            serde_json::from_slice(&command.stderr(Stdio::inherit()).output()?.stdout)?
        };
        ensure!(report["periods"].is_array(), "{}", report["error"]);
        let period = &report["periods"][0];
        let trial = Trial {
            name: name.to_owned(),
            summary: mix.to_string(),
            gaps: ALLOWANCES_S
                .map(|(class, allowance)| Gap::new(class, &period["waits"][class], allowance)),
            void: period["void"] == true,
            passed: report["passed"] != false,
            mix,
        };
        tracing::info!("mix {name}: gap {:+.2} s", trial.gap());
        Ok(trial)
    }
}

impl Trial {
    /// That of the worse class.
    fn gap(&self) -> f64 {
        let counted = self.gaps.iter().filter(|_| !self.void);
        counted.fold(f64::NEG_INFINITY, |worst, gap| worst.max(gap.over_target))
    }

    fn worst_first(&self, other: &Self) -> std::cmp::Ordering {
        (other.gap().total_cmp(&self.gap())).then_with(|| self.name.cmp(&other.name))
    }
}

impl Gap {
    fn new(class: &'static str, waits: &Value, allowance: f64) -> Self {
        let (p99, floor) = (seconds(&waits["p99"]), seconds(&waits["floor"]));
        let over_target = if p99.is_finite() && floor.is_finite() {
            p99 - FLOOR_FACTOR * floor - allowance
        } else {
            f64::INFINITY
        };
        Self {
            class,
            p99,
            floor,
            over_target,
        }
    }
}

fn seconds(value: &Value) -> f64 {
    value.as_f64().unwrap_or(f64::INFINITY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_that_never_finish_or_have_no_floor_are_the_worst_gap() {
        let gap = |waits| Gap::new("warm", &waits, 1.0).over_target;
        assert_eq!(gap(json!({ "p99": 8.0, "floor": 5.0 })), 1.5);
        assert_eq!(gap(json!({ "p99": null, "floor": null })), f64::INFINITY);
        assert_eq!(gap(json!({ "p99": 8.0 })), f64::INFINITY);
    }
}
