//! `show`: one document, or what changed between two.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use lanternway_format::{Nickname, PublicKey, Trust, UnverifiedDocument};
use serde::Serialize;
use serde_json::{Map, Value};

use super::read_document;
use super::view::{Header, Row};
use crate::output::Output;

#[derive(Args)]
pub struct Options {
    /// Check the signatures against this network file first; age doesn't matter
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// Leave out the lines of relays and caches
    #[arg(long)]
    brief: bool,
    /// A document
    file: PathBuf,
    /// A later document, to show how it differs from the first
    later: Option<PathBuf>,
}

#[derive(Serialize)]
struct Listing<'a> {
    verified: bool,
    #[serde(flatten)]
    header: Header<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    entries: Option<Vec<Row<'a>>>,
}

#[derive(Serialize)]
struct Difference<'a> {
    verified: bool,
    header: Changes,
    counts: Counts,
    #[serde(flatten)]
    entries: Option<Entries<'a>>,
}

#[derive(Serialize)]
struct Counts {
    added: usize,
    removed: usize,
    changed: usize,
}

#[derive(Default, Serialize)]
struct Entries<'a> {
    added: Vec<Row<'a>>,
    removed: Vec<Row<'a>>,
    changed: Vec<Changed>,
}

#[derive(Serialize)]
struct Changed {
    nickname: Nickname,
    id: PublicKey,
    fields: Changes,
}

type Changes = BTreeMap<String, Change>;

#[derive(Serialize)]
struct Change {
    old: Value,
    new: Value,
}

pub fn run(options: &Options, output: &Output) -> anyhow::Result<()> {
    let trust = options
        .network
        .as_deref()
        .map(lanternway_files::read_network)
        .transpose()?
        .map(Trust::new);
    let read = |path: &Path| {
        let document = read_document(path)?;
        if let Some(trust) = &trust {
            trust
                .verify(document.clone())
                .with_context(|| path.display().to_string())?;
        }
        anyhow::Ok(document)
    };
    let (document, verified) = (read(&options.file)?, trust.is_some());
    let Some(later) = options.later.as_deref().map(read).transpose()? else {
        let rows = || {
            document
                .unverified_body()
                .entries
                .iter()
                .map(Row::from)
                .collect()
        };
        let listing = Listing {
            verified,
            header: Header::new(&document),
            entries: (!options.brief).then(rows),
        };
        return output.report(&listing, &listing);
    };
    let entries = compare_entries(&document, &later);
    let [old, new] = Header::pair(&document, &later);
    let difference = Difference {
        verified,
        header: changes(&old, &new),
        counts: Counts {
            added: entries.added.len(),
            removed: entries.removed.len(),
            changed: entries.changed.len(),
        },
        entries: (!options.brief).then_some(entries),
    };
    output.report(&difference, &difference)
}

fn compare_entries<'a>(old: &'a UnverifiedDocument, new: &'a UnverifiedDocument) -> Entries<'a> {
    let (old, new) = (old.unverified_body(), new.unverified_body());
    let mut entries = Entries::default();
    for entry in &new.entries {
        let row = Row::from(entry);
        match old.entry(&row.id) {
            None => entries.added.push(row),
            Some(before) if before == entry => {}
            Some(before) => {
                let fields = changes(&Row::from(before), &row);
                entries.changed.push(Changed {
                    nickname: row.nickname,
                    id: row.id,
                    fields,
                });
            }
        }
    }
    let gone = old
        .entries
        .iter()
        .filter(|entry| new.entry(&entry.profile.identity).is_none());
    entries.removed = gone.map(Row::from).collect();
    entries
}

fn changes<T: Serialize>(old: &T, new: &T) -> Changes {
    let pairs = fields(old).into_iter().zip(fields(new).into_values());
    let different = pairs.filter(|((_, old), new)| old != new);
    different
        .map(|((name, old), new)| (name, Change { old, new }))
        .collect()
}

fn fields(view: &impl Serialize) -> Map<String, Value> {
    match serde_json::to_value(view) {
        Ok(Value::Object(fields)) => fields,
        _ => unreachable!("views are structs of plain values"),
    }
}

/// A value without JSON's punctuation. An unverified file can't send a terminal control codes.
fn plain(value: &Value) -> String {
    let items: Vec<_> = match value {
        Value::Null => Vec::new(),
        Value::String(text) => vec![text.escape_debug().to_string()],
        Value::Array(items) => items.iter().map(plain).collect(),
        Value::Object(fields) => fields
            .iter()
            .map(|(name, value)| format!("{name} {}", plain(value)))
            .collect(),
        other => vec![other.to_string()],
    };
    if items.is_empty() {
        "-".into()
    } else {
        items.join(", ")
    }
}

fn caveat(verified: bool) -> &'static str {
    if verified {
        "The signatures are good."
    } else {
        "The signatures were not checked: give --network to check them."
    }
}

impl fmt::Display for Listing<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in fields(&self.header) {
            writeln!(f, "{name:21} {}", plain(&value))?;
        }
        f.write_str(caveat(self.verified))?;
        self.entries
            .iter()
            .flatten()
            .try_for_each(|row| write!(f, "\n{row}"))
    }
}

impl fmt::Display for Difference<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, change) in &self.header {
            writeln!(f, "{name:21} {change}")?;
        }
        let Counts {
            added,
            removed,
            changed,
        } = self.counts;
        write!(
            f,
            "{added} added, {removed} removed, {changed} changed. {}",
            caveat(self.verified)
        )?;
        let Some(entries) = &self.entries else {
            return Ok(());
        };
        entries
            .added
            .iter()
            .try_for_each(|row| write!(f, "\n+ {row}"))?;
        entries
            .removed
            .iter()
            .try_for_each(|row| write!(f, "\n- {row}"))?;
        entries.changed.iter().try_for_each(
            |Changed {
                 nickname,
                 id,
                 fields,
             }| {
                let fields: Vec<_> = fields
                    .iter()
                    .map(|(name, change)| format!("{name} {change}"))
                    .collect();
                write!(f, "\n~ {nickname:25} {id} {}", fields.join("; "))
            },
        )
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} -> {}", plain(&self.old), plain(&self.new))
    }
}
