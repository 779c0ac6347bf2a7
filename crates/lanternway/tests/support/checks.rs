//! Tells apart the two answers of a check that exit with 1.

use std::path::Path;

use serde_json::Value;

use crate::support::run;

/// The JSON object of a check that must make a finding, with this `cause`.
#[track_caller]
pub fn failed(dir: &Path, line: &str, cause: &str) -> Value {
    no_pass(dir, line, ["failed", "error: "], cause)
}

/// The same for one that must say that it couldn't check.
#[track_caller]
pub fn not_checked(dir: &Path, line: &str, cause: &str) -> Value {
    no_pass(dir, line, ["not-checked", "not checked: "], cause)
}

#[track_caller]
fn no_pass(dir: &Path, line: &str, [word, prefix]: [&str; 2], cause: &str) -> Value {
    let outcome = run(dir, &format!("{line} --json"));
    assert_eq!(outcome.code, Some(1), "{line}: {outcome:#?}");
    let object: Value = serde_json::from_str(&outcome.stdout).unwrap();
    let error = object["error"].as_str().unwrap();
    assert!(
        object["check"] == word
            && error.contains(cause)
            && outcome.stderr.contains(&format!("{prefix}{error}")),
        "{line}: {outcome:#?}"
    );
    object
}
