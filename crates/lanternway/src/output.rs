//! What a command prints: text for people, or exactly one JSON object, whatever the outcome.

use std::fmt::Display;
use std::io::Write;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use serde::Serialize;
use serde_json::{Value, json};

use crate::spool::Stream;

/// Standard output, in the form that the user asked for.
pub struct Output {
    json: bool,
    reported: AtomicBool,
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self {
            json,
            reported: AtomicBool::new(false),
        }
    }

    /// Prints a result: `text`, or with `--json`, `object`.
    ///
    /// A command that keeps running may report many times. With `--json` only the first report
    /// goes to standard output, and the later ones are logged.
    pub fn report(&self, object: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        let printed = if !self.json || self.reported.swap(true, Ordering::Relaxed) {
            self.progress(text)
        } else {
            print_line(serde_json::to_string(object)?)
        };
        // Otherwise the user would take it for a refusal, and might replace a key twice.
        printed.context("the work is done, but its result is not printed")
    }

    /// Prints news from a command that keeps running. With `--json` it is logged instead.
    pub fn progress(&self, text: impl Display) -> anyhow::Result<()> {
        if !self.json {
            return print_line(text);
        }
        tracing::info!("{text}");
        Ok(())
    }

    /// Says why the command failed.
    pub fn refusal(&self, error: &anyhow::Error) -> ExitCode {
        self.refusal_as("error", json!({}), error)
    }

    /// The same under another `label`, and with the fields of `object` in the JSON.
    pub fn refusal_as(&self, label: &str, mut object: Value, error: &anyhow::Error) -> ExitCode {
        let cause = format!("{error:#}");
        remark(format_args!("{label}: {cause}"));
        if self.json && !self.reported.load(Ordering::Relaxed) {
            object["error"] = cause.into();
            let _ = print_line(object);
        }
        ExitCode::FAILURE
    }
}

/// Prints what the parser has to say: help, the version, or what is wrong with the command line.
pub fn wrong_usage(error: &clap::Error) -> ExitCode {
    let _ = error.print();
    if !error.use_stderr() {
        return ExitCode::SUCCESS;
    }
    if std::env::args_os().any(|word| word == "--json") {
        let _ = print_line(json!({ "error": error.to_string().trim_end() }));
    }
    ExitCode::from(2)
}

/// Prints a line to standard error. If that fails there is nobody left to tell, and the exit code remains.
pub fn remark(line: impl Display) {
    let _ = Stream::Error.write_all(format!("{line}\n").as_bytes());
}

fn print_line(line: impl Display) -> anyhow::Result<()> {
    let written = Stream::Output.write_all(format!("{line}\n").as_bytes());
    written.context("cannot write to standard output")
}
