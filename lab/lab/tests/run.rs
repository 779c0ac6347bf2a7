//! The lab's own command, on real processes.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

fn lab(arguments: &[&str]) -> (Output, Value) {
    let output = Command::new(env!("CARGO_BIN_EXE_lanternway-lab"))
        .current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."))
        .args(arguments)
        .arg("--json")
        .output()
        .unwrap();
    let object = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    (output, object)
}

#[test]
fn the_quick_scenario_keeps_every_promise_through_its_faults() {
    let (output, report) = lab(&["run", "scenarios/quick.toml"]);
    assert!(
        output.status.success(),
        "{report:#}\n{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let verdicts: Vec<_> = report["promises"]
        .as_array()
        .unwrap()
        .iter()
        .map(|each| &each["verdict"])
        .collect();
    assert_eq!(verdicts, ["pass"; 5], "{report:#}");

    let periods = &report["periods"];
    assert_eq!(periods[1]["faults"]["kill"], 1);
    // Four are cut off until the top, so the other five can't sign in time.
    assert!(
        periods[2]["margin_s"]
            .as_f64()
            .is_none_or(|margin| margin < 0.0),
        "{report:#}"
    );
    assert_eq!(periods[3]["served_by"], 8, "all but the liar");
    assert_eq!(report["accused"], serde_json::json!(["authority1"]));
    assert!(report["uploads"]["bad_uploads"].as_u64() > Some(0));
}

#[test]
fn a_mistake_in_a_scenario_is_named_before_anything_starts() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "\u{feff}[run]\r\nperiods = 2\r\nrelais = 5\r\n").unwrap();
    let (output, report) = lab(&["run", file.path().to_str().unwrap()]);
    assert_eq!(output.status.code(), Some(1));
    let error = report["error"].as_str().unwrap();
    assert!(
        error.contains("line 3") && error.contains("relais"),
        "{error}"
    );
}
