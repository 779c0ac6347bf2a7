//! Keys of a scenario that are given on the command line.

use std::path::Path;

use anyhow::Context;
use lanternway_files::config;
use toml::Table;

use super::{Scenario, overlay};

/// The text of the scenario in `path`, with each `KEY=VALUE` of `set` in place of its own.
pub fn text_with(path: &Path, set: &[String]) -> anyhow::Result<String> {
    // First as it is, so that a mistake in the file gets its true line number.
    Scenario::load(path)?;
    let text = config::read_text(path, config::MAX_TOML_BYTES)?;
    if set.is_empty() {
        return Ok(text);
    }
    let mut table: Table = text.parse()?;
    for line in set {
        let keys = config::parse_toml(line).map_err(anyhow::Error::msg);
        let keys = keys.with_context(|| format!("--set {line} is not KEY=VALUE in TOML"))?;
        overlay(&mut table, &keys);
    }
    let text = table.to_string();
    Scenario::parse(&text).with_context(|| format!("with --set {}", set.join(" and ")))?;
    Ok(text)
}
