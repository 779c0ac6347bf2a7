//! The lab's own command, on real processes.

use std::path::Path;
use std::process::{Command, Output};
use std::sync::Mutex;

use serde_json::Value;

/// Networks have deadlines, so only one runs at a time.
static CORES: Mutex<()> = Mutex::new(());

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
#[ignore = "needs Python with cryptography, for the checker"]
fn the_quick_scenario_keeps_every_promise_through_its_faults() {
    let _cores = CORES.lock();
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
#[ignore = "needs Python with cryptography, for the checker"]
fn ports_that_are_too_thin_for_a_text_are_still_judged() {
    let _cores = CORES.lock();
    let (_, report) = lab(&["run", "scenarios/thin-ports.toml"]);
    for promise in 0..4 {
        assert_eq!(report["promises"][promise]["verdict"], "pass", "{report:#}");
    }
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

#[test]
fn a_folder_with_anything_in_it_is_not_used_for_a_run() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("records")).unwrap();
    let (output, report) = lab(&[
        "run",
        "scenarios/quick.toml",
        "--out",
        dir.path().to_str().unwrap(),
    ]);
    assert_eq!(output.status.code(), Some(1));
    assert!(report["error"].as_str().unwrap().contains("is not empty"));
    assert_eq!(dir.path().read_dir().unwrap().count(), 1);
}

#[test]
fn a_lot_avoids_liars_and_faults_are_timed_from_the_start() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name| dir.path().join(name).display().to_string();
    let scenario = r#"
        run = { periods = 2, caches = 1, warm_up = "10s" }
        fault = [
            { period = 1, kind = "lie", how = "silent", authorities = [1, 2, 3, 4, 5, 6, 8, 9] },
            { period = 2, kind = "pause", authorities = { lot = 1 }, at = "cut-1s", for = "0.5p", by_hand = true },
        ]"#;
    std::fs::write(path("scenario.toml"), scenario).unwrap();
    std::fs::write(
        path("hosts"),
        "a.invalid authority*6 cache\nb.invalid authority*3 relays\n",
    )
    .unwrap();
    let (_, prepared) = lab(&[
        "prepare",
        &path("scenario.toml"),
        "--hosts",
        &path("hosts"),
        "--dir",
        &path("prepared"),
    ]);
    assert_eq!(prepared["hosts"], 2, "{prepared}");

    let (_, times) = lab(&["times", "--dir", &path("prepared"), "--start", "1800000000"]);
    let expected = serde_json::json!([
        [45.0, "cut of period 1"],
        [70.0, "top of period 1"],
        [104.0, "start Pause on authority7, host 1"],
        [105.0, "cut of period 2"],
        [130.0, "top of period 2"],
        [134.0, "end Pause on authority7, host 1"],
        [165.0, "the hosts stop"],
    ]);
    assert_eq!(times["seconds_after_start"], expected);
}

/// The report of a small run with `servers` in the caches' place, which must pass.
fn comparison(servers: &str) -> Value {
    let scenario = format!(
        r#"
        run = {{ quick = true, period = "24s", warm_up = "8s", periods = 1, history = 2, caches = 4, fallbacks = 1, servers = "{servers}" }}
        clients = {{ count = 5, cold = 1.0, window = "1s" }}"#
    );
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, scenario).unwrap();
    let (output, report) = lab(&["run", file.path().to_str().unwrap()]);
    assert!(output.status.success(), "{report:#}");
    assert_eq!(report["waits"]["cold"]["unfinished"], 0, "{report:#}");
    report
}

#[test]
#[ignore = "needs nginx, and Python with cryptography"]
fn nginx_gives_cold_clients_an_outline_so_that_they_fetch_ranges() {
    let report = comparison("nginx");
    let cold = |figure: &str| report["waits"]["cold"][figure].as_f64().unwrap();
    // Without an outline there are two requests: one for it, and one for the whole snapshot.
    assert!(cold("requests_a_client") >= 3.0, "{report:#}");
}

#[test]
#[ignore = "needs nginx, and Python with cryptography"]
fn clients_that_fetch_filler_are_counted_and_need_no_document() {
    let report = comparison("tor-sizes");
    assert_eq!(report["waits"]["cold"]["bytes_a_client"], 2_600_000.0);
}
