//! `show`: one document, or what changed between two.

mod named;
mod pairs;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use lanternway_client::ChoiceError;
use lanternway_files::config;
use lanternway_format::limits::MAX_ANNEX_BYTES;
use lanternway_format::patterns::Pattern;
use lanternway_format::{Fingerprint, Nickname, Trust, UnverifiedDocument, UnverifiedLean};
use serde::Serialize;
use serde_json::{Map, Value};

use super::view::{Header, Row};
use super::{annex_beside, read_document};
use crate::output::Output;

/// As many as hold an onion service's descriptor in Tor.
const RESPONSIBLE_RELAYS: usize = 8;

#[derive(Args)]
pub struct Options {
    /// Check the signatures against this network file first; age doesn't matter
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// Leave out the lines of relays and caches
    #[arg(long)]
    brief: bool,
    /// List only the eight relays that its random value makes responsible for this key, the first choice first
    #[arg(long, value_name = "KEY", conflicts_with_all = ["brief", "later"])]
    responsible_for: Option<String>,
    /// List them even if the value wasn't drawn, so that a lying authority may have steered it
    #[arg(long, requires = "responsible_for")]
    even_if_undrawn: bool,
    /// Print only the ids of those that this address, range or family names in it, as lines for `reject` or `bad_exits`
    #[arg(long, value_name = "PATTERN", requires = "network", conflicts_with_all = ["brief", "responsible_for", "later"])]
    named_by: Option<Pattern>,
    /// A document. Nicknames are shown if its annex is beside it, as FILE.annex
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
    /// Whether the two are different lists for one period of one network.
    split: bool,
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
    nickname: Option<Nickname>,
    id: Fingerprint,
    fields: Changes,
}

type Changes = BTreeMap<String, Change>;

#[derive(Serialize)]
struct Change {
    old: Value,
    new: Value,
}

/// A document, and its annex if that is at hand.
struct Shown {
    lean: UnverifiedLean,
    whole: Option<UnverifiedDocument>,
}

impl Shown {
    fn with_any_annex(lean: UnverifiedLean, path: &Path) -> anyhow::Result<Self> {
        let path = annex_beside(path);
        let annex = match lean.annex_digest() {
            None => Some(Vec::new()),
            Some(_) if path.exists() => Some(config::read_bytes(&path, MAX_ANNEX_BYTES as u64)?),
            Some(_) => None,
        };
        let whole = annex.map(|annex| lean.with_annex(&annex)).transpose();
        let whole =
            whole.inspect_err(|error| tracing::warn!("ignoring {}: {error}", path.display()));
        Ok(Self {
            lean,
            whole: whole.unwrap_or_default(),
        })
    }

    fn responsible_rows(
        &self,
        key: &str,
        even_if_undrawn: bool,
    ) -> Result<Vec<Row<'_>>, ChoiceError> {
        let body = self.lean.unverified_body();
        let random = body.random.ok_or(ChoiceError::NoRandomValue)?;
        if !body.is_random_drawn() && !even_if_undrawn {
            return Err(ChoiceError::UndrawnValue);
        }
        let whole = |id| self.whole.as_ref()?.unverified_body().find(id);
        let relays = random
            .responsible_in(body, self.lean.entries(), key.as_bytes())
            .take(RESPONSIBLE_RELAYS);
        Ok(relays.map(|line| Row::new(line, whole(line.id))).collect())
    }

    fn rows(&self, with_annex: bool) -> impl Iterator<Item = Row<'_>> {
        let whole = self.whole.iter().filter(move |_| with_annex);
        let mut whole = whole.flat_map(|whole| &whole.unverified_body().entries);
        let lines = self.lean.entries().lend_all();
        lines.map(move |line| Row::new(line, whole.next()))
    }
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
        Shown::with_any_annex(document, path)
    };
    let (document, verified) = (read(&options.file)?, trust.is_some());
    if let Some(pattern) = options.named_by {
        return named::report(&document, pattern, output);
    }
    let Some(later) = options.later.as_deref().map(read).transpose()? else {
        let listing = Listing {
            verified,
            header: Header::new(&document.lean),
            entries: match &options.responsible_for {
                Some(key) => Some(document.responsible_rows(key, options.even_if_undrawn)?),
                None => (!options.brief).then(|| document.rows(true).collect()),
            },
        };
        return output.report(&listing, &listing);
    };
    anyhow::ensure!(
        document.lean.form() == later.lean.form(),
        "one is a map, whose relays have no ids, and the other a whole list; compare two of a kind"
    );
    let entries = compare_entries(&document, &later);
    let [old, new] = Header::pair(&document.lean, &later.lean);
    let [one, other] = [&document, &later].map(|it| it.lean.unverified_body());
    let difference = Difference {
        verified,
        split: (one.network, one.period) == (other.network, other.period)
            && document.lean.digest() != later.lean.digest(),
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

fn compare_entries<'a>(old: &'a Shown, new: &'a Shown) -> Entries<'a> {
    let with_annex = old.whole.is_some() && new.whole.is_some();
    let [before, after] = [old, new].map(|it| Vec::from_iter(it.rows(with_annex)));
    let former_ids = pairs::former_ids(&before, &after);
    let mut gone: BTreeMap<_, _> = before.into_iter().map(|row| (row.id, row)).collect();
    let mut entries = Entries::default();
    for row in after {
        let Some(before) = former_ids.get(&row.id).and_then(|id| gone.remove(id)) else {
            entries.added.push(row);
            continue;
        };
        // A stand-in id that has only shifted is no change, nor is a family that is named by one.
        let mut alike = row.clone();
        alike.id = before.id;
        if before.family.is_some()
            && row.family.and_then(|it| former_ids.get(&it).copied()) == before.family
        {
            alike.family = before.family;
        }
        if before != alike {
            entries.changed.push(Changed {
                nickname: row.nickname,
                id: row.id,
                fields: changes(&before, &alike),
            });
        }
    }
    entries.removed = gone.into_values().collect();
    // One annex is too few to compare its fields, but it names its own rows.
    let [old_names, new_names] = [old, new].map(|it| {
        BTreeMap::from_iter(
            it.rows(true)
                .filter_map(|row| Some((row.id, row.nickname?))),
        )
    });
    let name = |id: Fingerprint| new_names.get(&id).or(old_names.get(&id)).copied();
    (entries.added.iter_mut().chain(&mut entries.removed)).for_each(|it| it.nickname = name(it.id));
    (entries.changed.iter_mut()).for_each(|it| it.nickname = name(it.id));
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
        let verdict = match (self.split, self.verified) {
            (true, true) => {
                "THIS IS A SPLIT: two lists were signed for one period. `lanternway audit split` names those who signed both."
            }
            (true, false) => {
                "These are two lists for one period. `lanternway audit split` checks whether both were signed."
            }
            (false, verified) => caveat(verified),
        };
        write!(
            f,
            "{added} added, {removed} removed, {changed} changed. {verdict}"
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
                let nickname = nickname.as_ref().map_or("-", Nickname::as_str);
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
