//! Shortens a failing script, and writes it down.

use std::fmt;

use serde_json::Value;

use super::{Data as _, Script, parts};

impl Script {
    /// Leaves out every move and field that the script doesn't need in order to fail.
    #[must_use]
    pub fn reduce(mut self, mut still_fails: impl FnMut(&Self) -> bool) -> Self {
        let mut tried = 0;
        while let Some(shorter) = self.shorter().nth(tried) {
            match still_fails(&shorter) {
                true => self = shorter,
                false => tried += 1,
            }
        }
        self
    }

    /// Every script that lacks one part of this one, whole moves first. A missing field has its default.
    fn shorter(&self) -> impl Iterator<Item = Self> + use<> {
        let (value, script) = (self.to_value(), self.clone());
        let mut paths = parts(&value);
        paths.retain(|path| !path.contains("spares/") && path != "/moves");
        paths.sort_by_key(|path| (path.matches('/').count() != 2, !path.starts_with("/moves")));
        let shorter = paths
            .into_iter()
            .filter_map(move |path| Self::from_value(without(&value, &path)?));
        shorter.filter(move |shorter| *shorter != script)
    }
}

fn without(value: &Value, path: &str) -> Option<Value> {
    let ((parent, name), mut value) = (path.rsplit_once('/')?, value.clone());
    match value.pointer_mut(parent)? {
        Value::Array(items) => items.remove(name.parse().ok()?),
        fields => fields.as_object_mut()?.remove(name)?,
    };
    Some(value)
}

/// As TOML, without the fields that have their defaults.
impl fmt::Display for Script {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut value = self.to_value();
        for path in parts(&value).iter().rev() {
            let is_same =
                |shorter: &Value| Self::from_value(shorter.clone()).as_ref() == Some(self);
            value = without(&value, path).filter(is_same).unwrap_or(value);
        }
        let line = |(name, field): (&String, &Value)| {
            let field = toml::Value::try_from(field).map_err(|_| fmt::Error)?;
            Ok(format!("{name} = {field}\n"))
        };
        let lines = |table: &Value, skipped: &str| -> Result<String, fmt::Error> {
            let fields = table.as_object().into_iter().flatten();
            fields
                .filter(|(name, _)| *name != skipped)
                .map(line)
                .collect()
        };
        f.write_str(&lines(&value, "moves")?)?;
        for each in value["moves"].as_array().into_iter().flatten() {
            write!(
                f,
                "\n[[moves]]\nmove = {}\n{}",
                each["move"],
                lines(each, "move")?
            )?;
        }
        Ok(())
    }
}
