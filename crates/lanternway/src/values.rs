//! Option values that several commands take.

use std::time::Duration;

use anyhow::{Context, ensure};
use lanternway_format::{Committee, Member, Word};

/// The length of a period, such as `60s` or `1h`. A bare number counts seconds.
pub fn period(text: &str) -> anyhow::Result<Duration> {
    let period = text
        .parse()
        .map(Duration::from_secs)
        .or_else(|_| humantime::parse_duration(text))?;
    ensure!(
        period.subsec_nanos() == 0 && (2..=86_400).contains(&period.as_secs()),
        "a period is a whole number of seconds, from 2s to 24h"
    );
    Ok(period)
}

/// The authority of this name.
pub fn authority<'a>(committee: &'a Committee, name: &Word) -> anyhow::Result<&'a Member> {
    committee
        .members()
        .iter()
        .find(|member| member.name == *name)
        .with_context(|| {
            let names: Vec<_> = committee
                .members()
                .iter()
                .map(|member| member.name.as_str())
                .collect();
            format!(
                "there is no authority {name}; they are {}",
                names.join(", ")
            )
        })
}
