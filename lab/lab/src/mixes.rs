//! Draws mixes of load that nobody tuned to, runs each, and says how far its waits are from the floor.

use std::fmt::Write as _;
use std::num::NonZeroU32;
use std::process::Stdio;

use anyhow::{Context, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde_json::{Value, json};

use crate::output::Output;

/// A mix's waits should stay within this multiple of the floor, plus its class's [`ALLOWANCES_S`].
const FLOOR_FACTOR: f64 = 1.2;
const ALLOWANCES_S: [(&str, f64); 2] = [("warm", 1.0), ("cold", 3.0)];
/// Each has a mean of 12,500 kB/s.
const UPLINKS: [&[u32]; 4] = [
    &[12_500],
    &[6_250, 18_750],
    &[2_500, 5_000, 12_500, 30_000],
    &[1_250, 1_250, 5_000, 5_000, 50_000],
];
const BAD_CACHES: [&str; 12] = [
    "dawdling",
    "accomplices",
    "always-busy",
    "false-range",
    "stale",
    "corrupt",
    "truncated",
    "trickling",
    "five-signatures",
    "expanding",
    "false-hints",
    "silent",
];

/// Draw mixes of load by lot, run each at a tenth of the size, and print its gap to the floor
#[derive(clap::Args)]
#[command(after_help = "Example:\n  lanternway-lab mixes --seed 100 --count 5")]
pub struct Command {
    /// The first mix. The others follow it
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// How many to run
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000))]
    count: u32,
    /// Divide the clients and the caches' uplinks by this
    #[arg(long, value_name = "TIMES", default_value_t = NonZeroU32::MIN)]
    shrink: NonZeroU32,
    /// Print the mix's scenario, and run nothing
    #[arg(long, conflicts_with_all = ["count", "shrink"])]
    print: bool,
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

struct Mix {
    summary: String,
    scenario: String,
}

impl Command {
    pub fn run(self, output: &Output) -> anyhow::Result<()> {
        if self.print {
            let scenario = draw(self.seed.into()).scenario;
            return output.report(&json!({ "scenario": scenario }), &scenario);
        }
        let (mut mixes, mut text, mut worst) = (Vec::new(), String::new(), f64::NEG_INFINITY);
        let mut passed = true;
        for seed in (u64::from(self.seed)..).take(self.count as usize) {
            let mix = draw(seed);
            tracing::info!("mix {seed}: {}", mix.summary);
            let report = run(&mix.scenario, self.shrink).with_context(|| format!("mix {seed}"))?;
            let waits = &report["periods"][0]["waits"];
            let gaps =
                ALLOWANCES_S.map(|(class, allowance)| Gap::new(class, &waits[class], allowance));
            let lateness = [&waits["generator_lateness"], &report["link"]["lateness"]];
            let lateness = lateness
                .map(|late| seconds(&late["p99"]))
                .into_iter()
                .fold(0.0, f64::max);
            write!(text, "mix {seed}: {}\n ", mix.summary)?;
            for Gap {
                class,
                p99,
                floor,
                over_target,
            } in &gaps
            {
                write!(
                    text,
                    " {class} {p99:.2} s, floor {floor:.2}, gap {over_target:+.2};"
                )?;
                worst = worst.max(*over_target);
            }
            let failure = if report["passed"] == true {
                ""
            } else {
                "; FAILED"
            };
            writeln!(text, " rig late {lateness:.3}{failure}")?;
            passed &= failure.is_empty();
            mixes.push(json!({ "seed": seed, "mix": mix.summary, "gaps": gaps, "lateness": lateness, "passed": report["passed"] }));
        }
        write!(text, "worst gap {worst:+.2} s")?;
        output.report(&json!({ "mixes": mixes, "worst_gap_s": worst }), text)?;
        ensure!(passed, "a run failed");
        Ok(())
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

/// In a process of its own, since each run needs a new network namespace.
fn run(scenario: &str, shrink: NonZeroU32) -> anyhow::Result<Value> {
    let file = tempfile::Builder::new().prefix("mix").tempfile()?;
    std::fs::write(&file, scenario)?;
    let mut command = std::process::Command::new(std::env::current_exe()?);
    command.args(["run", "--json"]).arg(file.path());
    command.args(["--shrink", &shrink.to_string()]);
    let report: Value = serde_json::from_slice(&command.stderr(Stdio::inherit()).output()?.stdout)?;
    ensure!(report["periods"].is_array(), "{}", report["error"]);
    Ok(report)
}

fn draw(seed: u64) -> Mix {
    let rng = &mut StdRng::seed_from_u64(seed);
    // From Tor's quietest hours to those of 2021, and now and then a wave of new relays.
    let (weight, key) = (rng.random_range(0.02..0.18), rng.random_range(0.001..0.004));
    let join = if rng.random_bool(0.2) {
        rng.random_range(0.01..0.05)
    } else {
        0.0008
    };
    let (lagging, longest_lag) = (rng.random_range(0.02..0.4), rng.random_range(4..=24));
    let cold = rng.random_range(0.005..0.04);
    let (count, window) = (rng.random_range(8..=20) * 10_000, rng.random_range(5..=12));
    let arrival = pick(&["uniform", "falling", "peaked"], rng);
    let popularity = match rng.random_range(0..4) {
        0 => "\"capacity\"".to_owned(),
        1 => format!("{{ zipf = {:.2} }}", rng.random_range(0.5..1.1)),
        _ => format!("{{ log-normal = {:.1} }}", rng.random_range(2.0..12.0)),
    };
    let uplinks = pick(&UPLINKS, rng);
    let advertised = pick(&[1.0, 1.0, 1.0, 1.5], rng);
    let bad: Vec<_> = (0..pick(&[0, 0, 1, 2, 4], rng))
        .map(|_| pick(&BAD_CACHES, rng))
        .collect();

    let mut scenario = format!(
        "[run]
seed = {seed}
quick = true
warm_up = \"12s\"
periods = 1
history = {longest_lag}
history_churn = {{ weight = {weight:.3}, key = {key:.4} }}
caches = 40
fallbacks = 4

[relays]
churn = {{ weight = {weight:.3}, key = {key:.4}, join = {join:.4} }}

[clients]
count = {count}
round_trip_ms = [30, 250]
cold = {cold:.3}
behind = [{{ periods = [1, 1], share = {:.2} }}, {{ periods = [2, {longest_lag}], share = {lagging:.2} }}]
window = \"{window}s\"
arrival = \"{arrival}\"

[caches]
popularity = {popularity}
uplinks = {uplinks:?}
advertised = {advertised:?}
",
        1.0 - lagging
    );
    for how in &bad {
        scenario += &format!(
            "\n[[fault]]\nperiod = 1\nkind = \"bad-cache\"\nhow = \"{how}\"\ncaches = {{ lot = 1 }}\n"
        );
    }
    let summary = format!(
        "{count} {arrival} in {window} s, cold {cold:.3}, {lagging:.2} lag to {longest_lag}, weights {weight:.2}, \
         join {join:.3}, {popularity}, uplinks {uplinks:?} x{advertised}, bad {}",
        if bad.is_empty() {
            "none".into()
        } else {
            bad.join(" ")
        }
    );
    Mix { summary, scenario }
}

fn pick<T: Copy>(choices: &[T], rng: &mut StdRng) -> T {
    *choices.choose(rng).expect("there is a choice")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn every_mix_is_a_scenario_and_follows_from_its_seed() {
        for seed in 0..200 {
            let scenario = draw(seed).scenario;
            Scenario::parse(&scenario).unwrap();
            assert_eq!(scenario, draw(seed).scenario);
            assert_ne!(draw(seed).summary, draw(seed + 1).summary);
        }
    }

    #[test]
    fn clients_that_never_finish_or_have_no_floor_are_the_worst_gap() {
        let gap = |waits| Gap::new("warm", &waits, 1.0).over_target;
        assert_eq!(gap(json!({ "p99": 8.0, "floor": 5.0 })), 1.0);
        assert_eq!(gap(json!({ "p99": null, "floor": null })), f64::INFINITY);
        assert_eq!(gap(json!({ "p99": 8.0 })), f64::INFINITY);
    }
}
