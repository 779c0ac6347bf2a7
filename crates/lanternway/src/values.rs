//! Option values that several commands take.

use std::time::Duration;

use anyhow::{Context, ensure};
use lanternway_format::{Committee, Member, Word};

/// The length of a period.
pub fn period(text: &str) -> anyhow::Result<Duration> {
    whole_seconds(text, "a period", 2)
}

/// A time of at most a day, such as `60s` or `1h`. A bare number counts seconds.
pub fn whole_seconds(text: &str, what: &str, least: u64) -> anyhow::Result<Duration> {
    let time = text
        .parse()
        .map(Duration::from_secs)
        .or_else(|_| humantime::parse_duration(text))?;
    ensure!(
        time.subsec_nanos() == 0 && (least..=86_400).contains(&time.as_secs()),
        "{what} is a whole number of seconds, from {least}s to 24h"
    );
    Ok(time)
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
