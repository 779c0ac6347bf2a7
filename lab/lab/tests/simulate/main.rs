//! The simulation of the herd, on loads that take a second or two each.

mod instrument;
mod late_lists;
mod overload;
mod paths;
mod targets;

use std::process::Command;

use serde_json::Value;

/// A fiftieth of the herd through a fiftieth of its caches, with a short list. The limits
/// below were set on simple paths.
const HERD: &str = r#"
run = { quick = true, periods = 1, relays = 2000, caches = 8, fallbacks = 4 }
caches = { uplinks = [2000], popularity = { log-normal = 3 } }
clients.count = 10_000
clients.round_trip_ms = [30, 250]
clients.simple_paths = true
"#;

fn simulate(scenario: &str, seed: u64) -> Value {
    report(scenario, &["--seed", &seed.to_string()])["periods"][0].clone()
}

/// The report on the herd, with these keys set.
fn herd_with(keys: &[&str]) -> Value {
    report(
        HERD,
        &Vec::from_iter(keys.iter().flat_map(|key| ["--set", key])),
    )
}

fn warm(report: &Value, period: usize, figure: &str) -> f64 {
    report["periods"][period]["waits"]["warm"][figure]
        .as_f64()
        .unwrap()
}

fn report(scenario: &str, options: &[&str]) -> Value {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, scenario).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_lanternway-lab"))
        .args(["simulate", "--json"])
        .args(options)
        .arg(file.path())
        .output()
        .unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(output.status.success(), "{report}");
    report
}

fn fault(keys: &str) -> String {
    format!("fault = [{{ period = 1, {keys} }}]")
}
