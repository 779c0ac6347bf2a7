//! Catches what is under `[params]` by mistake. Any other name may be one that relays or clients read.

use lanternway_format::admission::params::KNOWN;
use toml::{Table, Value};

/// A name this close to a known one is taken for a slip.
const MAX_SLIPS: usize = 2;

/// Checks the tables of a file that may not parse as a configuration.
pub fn check(file: &Table, is_top_level: fn(&str) -> bool) -> Result<(), String> {
    let keys = |table: &str| {
        file.get(table)
            .and_then(Value::as_table)
            .into_iter()
            .flat_map(Table::keys)
    };
    for table in ["params", "peer_addresses"] {
        if let Some(key) = keys(table).find(|key| is_top_level(key)) {
            return Err(format!(
                "`{key}` is below `[{table}]`, which makes it part of that table; move it above"
            ));
        }
    }
    for name in keys("params").filter(|name| !is_known(name)) {
        let plain = name.to_ascii_lowercase().replace('_', "-");
        let distances = KNOWN
            .iter()
            .map(|param| (strsim::osa_distance(&plain, param.name), param.name));
        if let Some((..=MAX_SLIPS, meant)) = distances.min() {
            return Err(format!(
                "there is no parameter `{name}`; did you mean `{meant}`?"
            ));
        }
    }
    Ok(())
}

pub fn is_known(name: &str) -> bool {
    KNOWN.iter().any(|param| param.name == name)
}
