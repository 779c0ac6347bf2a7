//! How a check's three answers are printed. Only a pass exits with 0.

use std::fmt::Display;
use std::process::ExitCode;

use lanternway_monitor::{Check, NoPass};
use serde::Serialize;
use serde_json::json;

use crate::output::Output;

impl Output {
    /// Prints what a check has seen, with its answer as `check` in the JSON. Only a pass returns `Ok`.
    pub fn conclude(
        &self,
        object: &impl Serialize,
        text: impl Display,
        check: Check,
    ) -> anyhow::Result<()> {
        let mut object = serde_json::to_value(object)?;
        object["check"] = NoPass::word(check.as_ref().err()).into();
        if let Err(cause) = &check {
            object["error"] = cause.to_string().into();
        }
        self.report(&object, text)?;
        Ok(check?)
    }

    /// Says why a command has stopped, and whether that is a check's answer.
    pub fn stop(&self, error: &anyhow::Error) -> ExitCode {
        let Some(no_pass) = error.downcast_ref() else {
            return self.refusal(error);
        };
        let label = match no_pass {
            NoPass::Failed(_) => "error",
            NoPass::NotChecked(_) => "not checked",
        };
        self.refusal_as(
            label,
            json!({ "check": NoPass::word(Some(no_pass)) }),
            error,
        )
    }
}
