//! `audit log`: checks the log and the authorities' checkpoints, and says what the log makes of some lists.

mod checkpoints;

use std::{
    fmt,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::Context;
use lanternway_files::config;
use lanternway_format::{Body, DocumentId, Height, Trust};
use lanternway_log::{Bundle, FalseLeaves, Leaves, Verdict};
use lanternway_monitor::{Check, NoPass};
use lanternway_net::{Endpoint, wire};
use serde::Serialize;
use serde_json::json;

use crate::{
    client::read_document,
    inspect::{
        source::{self, Source},
        table::printable,
    },
    output::Output,
};
use checkpoints::{Checkpoint, Finding, Gathered, most_leaves};

const AUDIT: &str = "log";
/// In a saved folder.
const LEAVES_FILE: &str = "log";
/// Twenty-five years of one-minute periods.
const MAX_LEAVES_BYTES: u64 = 1 << 30;

#[derive(Serialize)]
struct Held<'a> {
    file: &'a Path,
    #[serde(flatten)]
    id: DocumentId,
    #[serde(flatten)]
    verdict: Verdict,
}

pub async fn run(
    options: &source::Options,
    files: &[PathBuf],
    output: &Output,
) -> anyhow::Result<()> {
    let start = Instant::now();
    let (mut source, mut newest) = options.open_for(AUDIT).await?;
    let gathered = match source.saved {
        Some(folder) => Gathered::read(folder)?,
        None => Gathered::ask(&source, options.servers.from.as_ref(), &newest, start).await,
    };
    // A list may have come out meanwhile. No honest checkpoint is longer than the log of one that is fetched after it.
    let most_leaves = match source.saved {
        Some(_) => most_leaves(&source, &newest, start).max(gathered.most_leaves),
        None => gathered.most_leaves,
    };
    let newer = newest.body().final_leaves() + 1..=most_leaves;
    if source.saved.is_none()
        && gathered
            .open(&source, &newest)
            .iter()
            .any(|it| it.size().is_some_and(|size| newer.contains(&size)))
    {
        let again = options.open_for(AUDIT).await?;
        if again.1.body().log_start() == newest.body().log_start() {
            (source, newest) = again;
        }
    }
    let mut faults = source.faults();
    let mut leaves = find_leaves(&source, newest.body(), &mut faults).await?;
    if let Some(folder) = source.save {
        config::write_atomically(&folder.join(LEAVES_FILE), leaves.text().as_bytes())?;
        gathered.write(folder)?;
    }
    source.save_start(AUDIT, newest.period())?;
    leaves.truncate(newest.body().final_leaves());
    let lists = files.iter().map(|file| judge(&source, &leaves, file));
    let lists = lists.collect::<anyhow::Result<Vec<_>>>()?;
    let notes = gathered.open(&source, &newest).into_iter();
    let checkpoints = Vec::from_iter(notes.map(|it| it.compare(&leaves, most_leaves)));
    let witnessed = gathered.witness(&checkpoints, source.trust_at(&newest).committee());

    let (head, period) = (leaves.head(), newest.period());
    let mut text = format!("Period {period} commits to {} final lists", head.size);
    let [from, to] = [leaves.ids().first(), leaves.ids().last()].map(|id| id.map(|id| id.period));
    if let Some((from, to)) = from.zip(to) {
        text += &format!(", from period {from} to {to}");
    }
    text.extend(checkpoints.iter().map(|each| format!("\n{each}")));
    if checkpoints.is_empty() {
        text += "\nNo authority was asked, so this says nothing of their checkpoints";
    }
    text.extend(lists.iter().map(|each| format!("\n{each}")));
    let object = json!({
        "period": period, "first_height": leaves.first(), "size": head.size, "root": head.root,
        "from": from, "to": to, "checkpoints": checkpoints, "lists": lists, "faults": faults,
    });
    output.conclude(&object, text, check(&lists, &checkpoints, witnessed))
}

fn check(lists: &[Held], checkpoints: &[Checkpoint], witnessed: Check) -> Check {
    let any_list = |is: fn(&Verdict) -> bool| lists.iter().any(|it| is(&it.verdict));
    let any_checkpoint = |is: fn(&Finding) -> bool| checkpoints.iter().any(|it| is(&it.finding));
    Err(
        if any_list(|it| matches!(it, Verdict::Contradicted { .. })) {
            NoPass::failed(
                "a quorum signed two lists for one period; keep the file, which is the proof",
            )
        } else if any_checkpoint(|it| matches!(it, Finding::Contradicts { .. })) {
            NoPass::failed(
                "an authority signed another history; --json gives its checkpoint, which is the proof",
            )
        } else if any_checkpoint(|it| matches!(it, Finding::Overlong { .. })) {
            NoPass::failed(
                "a checkpoint has more lists than there can be, if this machine's clock is right; --json gives it",
            )
        } else if any_list(|it| matches!(it, Verdict::Later)) {
            NoPass::not_checked("a list isn't final yet; ask again once the next is out")
        } else if any_list(|it| matches!(it, Verdict::Earlier)) {
            NoPass::not_checked("a list is from before the log began")
        } else {
            return witnessed;
        },
    )
}

/// Anyone can make up a list that the log lacks, so only a signed one gets a verdict.
fn judge<'a>(source: &Source<'_>, leaves: &Leaves, file: &'a Path) -> anyhow::Result<Held<'a>> {
    let list = Trust::new(source.network.clone()).verify(read_document(file)?);
    let id = list.with_context(|| file.display().to_string())?.id();
    let verdict = leaves.verdict(id);
    Ok(Held { file, id, verdict })
}

/// The newest document's log, from the first source whose leaves lead to it.
async fn find_leaves(
    source: &Source<'_>,
    newest: &Body,
    faults: &mut Vec<String>,
) -> anyhow::Result<Leaves> {
    let (first, head) =
        (newest.log_start().zip(newest.log)).ok_or(FalseLeaves::NoLog(newest.period))?;
    let checked = |leaves: Leaves| leaves.check(newest).map(|()| leaves);
    if let Some(catalog) = source.archive.as_ref().map(|it| it.catalog()) {
        let chain = catalog.chain();
        let children = &chain[chain.len().saturating_sub(head.size as usize)..];
        let ancestors = children.iter().filter_map(|child| catalog.parent(*child));
        return checked(Leaves::new(first, ancestors))
            .context("the archive's lists don't make up the log, as when some are missing");
    }
    if let Some(file) = source.saved.map(|folder| folder.join(LEAVES_FILE)) {
        let leaves = Leaves::parse(first, &config::read_text(&file, MAX_LEAVES_BYTES)?);
        return (leaves.and_then(checked)).with_context(|| file.display().to_string());
    }
    // A server has only final leaves, and may be a moment behind with the last.
    let settled = newest.final_leaves().min(head.size.saturating_sub(1));
    for server in source.answered() {
        let fetched = async {
            let Some(mut leaves) = fetch(server, first, settled).await? else {
                return Ok(None);
            };
            let latest = latest_ancestors(source, newest, head.size - leaves.size()).await?;
            leaves.extend(latest.into_iter().rev());
            anyhow::Ok(Some(checked(leaves)?))
        };
        match fetched.await {
            Ok(Some(leaves)) => return Ok(leaves),
            Ok(None) => {}
            Err(error) => {
                let fault = printable(format_args!("{server}{}: {error:#}", wire::LOG_PREFIX));
                tracing::warn!("passed over {fault}");
                faults.push(fault);
            }
        }
    }
    anyhow::bail!("no server gave the log's leaves; authorities keep them, and caches don't")
}

async fn fetch(server: &Endpoint, first: Height, size: u64) -> anyhow::Result<Option<Leaves>> {
    let mut leaves = Leaves::new(first, []);
    for bundle in Bundle::all(size) {
        let path = wire::log_path(first, &bundle.path());
        let Some(bytes) = source::get(server, &path, Bundle::MAX_BYTES).await? else {
            return Ok(None);
        };
        leaves.extend(bundle.read(&bytes)?);
    }
    Ok(Some(leaves))
}

/// The latest first.
async fn latest_ancestors(
    source: &Source<'_>,
    newest: &Body,
    count: u64,
) -> anyhow::Result<Vec<DocumentId>> {
    let (mut found, mut next) = (Vec::new(), newest.parent);
    while let Some(id) = next.take().filter(|_| count > 0) {
        found.push(id);
        if (found.len() as u64) < count {
            next = source.document(id.period).await?.body().parent;
        }
    }
    Ok(found)
}

impl fmt::Display for Held<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, of period {}, ", self.file.display(), self.id.period)?;
        match self.verdict {
            Verdict::Logged { index } => write!(f, "is logged, as leaf {index}"),
            Verdict::Gap => write!(
                f,
                "is in a gap: it was passed over, and the log has no other for its period"
            ),
            Verdict::Contradicted { logged } => write!(
                f,
                "is CONTRADICTED: the log has {} for its period",
                logged.digest
            ),
            Verdict::Earlier => write!(f, "is from before the log began"),
            Verdict::Later => write!(f, "isn't final yet; ask again once the next list is out"),
        }
    }
}
