//! Runs the real binary, as a user's script would.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_lanternway");

/// How a command ended.
#[derive(Debug)]
pub struct Outcome {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// Runs `lanternway` in `dir`, with the words of `line`.
pub fn run(dir: &Path, line: &str) -> Outcome {
    let output = command(dir, line).output().unwrap();
    Outcome {
        code: output.status.code(),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

pub fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).args(line.split_whitespace());
    command
}

/// The JSON object of a command that must succeed.
#[track_caller]
pub fn succeed(dir: &Path, line: &str) -> Value {
    let outcome = run(dir, &format!("{line} --json"));
    assert_eq!(outcome.code, Some(0), "{line}: {outcome:#?}");
    serde_json::from_str(&outcome.stdout).unwrap()
}

/// Checks that a command exits with `code`, and names `cause` both in its log and in its JSON.
#[track_caller]
pub fn fail(dir: &Path, line: &str, code: i32, cause: &str) {
    let outcome = run(dir, &format!("{line} --json"));
    assert_eq!(outcome.code, Some(code), "{line}: {outcome:#?}");
    assert!(outcome.stderr.contains(cause), "{line}: {outcome:#?}");
    let object: Value = serde_json::from_str(&outcome.stdout).unwrap();
    assert!(
        object["error"].as_str().unwrap().contains(cause),
        "{line}: {object}"
    );
}
