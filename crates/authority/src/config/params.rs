//! Catches what is under `[params]` or `[int_params]` by mistake. Any other name may be one that relays or clients read.

use lanternway_format::admission::params::KNOWN;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

/// A name this close to a known one is taken for a slip.
const MAX_SLIPS: usize = 2;

const UNSET: &str = "unset";

/// A value under `[int_params]`: a number, or `"unset"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Value", into = "Value")]
pub struct IntParam(pub Option<i32>);

impl TryFrom<Value> for IntParam {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let number = value.as_integer().and_then(|it| it.try_into().ok());
        if number.is_none() && value.as_str() != Some(UNSET) {
            let (least, most) = (i32::MIN, i32::MAX);
            return Err(format!(
                "expected a whole number from {least} to {most}, or \"{UNSET}\""
            ));
        }
        Ok(Self(number))
    }
}

impl From<IntParam> for Value {
    fn from(param: IntParam) -> Self {
        param.0.map_or(UNSET.into(), Self::from)
    }
}

/// Checks the tables of a file that may not parse as a configuration.
pub fn check(file: &Table, is_top_level: fn(&str) -> bool) -> Result<(), String> {
    let keys = |table: &str| {
        file.get(table)
            .and_then(Value::as_table)
            .into_iter()
            .flat_map(Table::keys)
    };
    for table in ["params", "int_params", "peer_addresses"] {
        if let Some(key) = keys(table).find(|key| is_top_level(key)) {
            return Err(format!(
                "`{key}` is below `[{table}]`, which makes it part of that table; move it above"
            ));
        }
    }
    for name in keys("params").filter(|name| !is_known(name)) {
        if let Some(meant) = known_like(name) {
            return Err(format!(
                "there is no parameter `{name}`; did you mean `{meant}`?"
            ));
        }
        if let Value::Integer(..0) = file["params"][name] {
            return Err(format!(
                "`{name}` is negative, so it belongs under `[int_params]`, not `[params]`"
            ));
        }
    }
    match keys("int_params").find_map(|name| known_like(name)) {
        Some(meant) => Err(format!(
            "`{meant}` is read only from `[params]`, not `[int_params]`"
        )),
        None => Ok(()),
    }
}

fn known_like(name: &str) -> Option<&'static str> {
    let plain = name.to_ascii_lowercase().replace('_', "-");
    let distances = KNOWN
        .iter()
        .map(|param| (strsim::osa_distance(&plain, param.name), param.name));
    let (slips, meant) = distances.min()?;
    (slips <= MAX_SLIPS).then_some(meant)
}

pub fn is_known(name: &str) -> bool {
    KNOWN.iter().any(|param| param.name == name)
}
