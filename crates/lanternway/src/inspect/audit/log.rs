//! `audit log`: checks the log and the authorities' checkpoints, and says what the log makes of some lists.

use std::{
    fmt,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use lanternway_files::config;
use lanternway_format::{Body, Document, DocumentId, Height, Log, Member, Seat, Trust};
use lanternway_log::{Bundle, FalseLeaves, Leaves, Origin, Verdict};
use lanternway_monitor::{Check, NoPass};
use lanternway_net::{Endpoint, system_time, wire};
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

/// A [`Checkpoint`] that is yet to be compared with the log.
struct Note {
    authority: String,
    key: Option<String>,
    signed: anyhow::Result<(Log, String)>,
}

#[derive(Serialize)]
struct Checkpoint {
    authority: String,
    /// What a witness is given.
    key: Option<String>,
    #[serde(flatten)]
    finding: Finding,
}

#[derive(Serialize)]
#[serde(tag = "finding", rename_all = "lowercase")]
enum Finding {
    Agrees {
        size: u64,
    },
    Ahead {
        size: u64,
    },
    /// With the signed note, which is the proof.
    Contradicts {
        note: String,
    },
    /// It has more leaves than the periods since the newest list can have added.
    Overlong {
        size: u64,
        note: String,
    },
    Missing {
        cause: String,
    },
}

pub async fn run(
    options: &source::Options,
    files: &[PathBuf],
    output: &Output,
) -> anyhow::Result<()> {
    let start = Instant::now();
    let (mut source, mut newest) = options.open_for(AUDIT).await?;
    let only = (options.servers.from).as_ref();
    let notes = notes(&source, only, &newest).await;
    let most_leaves = most_leaves(&source, &newest, start);
    // A list may have come out meanwhile. No honest checkpoint is longer than the log of one that is fetched after it.
    let newer = newest.body().final_leaves() + 1..=most_leaves;
    let mut heads = notes.iter().flat_map(|it| &it.signed);
    if heads.any(|(head, _)| newer.contains(&head.size)) {
        let again = options.open_for(AUDIT).await?;
        if again.1.body().log_start() == newest.body().log_start() {
            (source, newest) = again;
        }
    }
    let mut faults = source.faults();
    let mut leaves = find_leaves(&source, newest.body(), &mut faults).await?;
    if let Some(folder) = source.save {
        config::write_atomically(&folder.join(LEAVES_FILE), leaves.text().as_bytes())?;
    }
    source.save_start(AUDIT, newest.period())?;
    leaves.truncate(newest.body().final_leaves());
    let lists = files
        .iter()
        .map(|file| judge(&source, newest.body(), &leaves, file));
    let lists = lists.collect::<anyhow::Result<Vec<_>>>()?;
    let compare = |note: Note| note.compare(&leaves, most_leaves);
    let checkpoints = Vec::from_iter(notes.into_iter().map(compare));
    let agrees = |it: &&Checkpoint| matches!(it.finding, Finding::Agrees { .. });
    let agreeing = checkpoints.iter().filter(agrees).count();
    let has_witnesses = checkpoints.is_empty()
        || (options.servers).are_enough(agreeing, source.trust_at(&newest).committee());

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
    output.conclude(&object, text, check(&lists, &checkpoints, has_witnesses))
}

fn check(lists: &[Held], checkpoints: &[Checkpoint], has_witnesses: bool) -> Check {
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
        } else if !has_witnesses {
            NoPass::not_checked(
                "too few authorities gave a checkpoint that could be compared with the log",
            )
        } else {
            return Ok(());
        },
    )
}

/// Anyone can make up a list that the log lacks, so only a signed one gets a verdict.
fn judge<'a>(
    source: &Source<'_>,
    newest: &Body,
    leaves: &Leaves,
    file: &'a Path,
) -> anyhow::Result<Held<'a>> {
    let list = Trust::new(source.network.clone()).verify(read_document(file)?);
    let id = list.with_context(|| file.display().to_string())?.id();
    ensure!(
        !(newest.voidings.0.keys()).any(|void| (void.first..=void.last).contains(&id.period)),
        "{}: the newest list says that period {} is void, and this network file doesn't. Get the new network file",
        file.display(),
        id.period
    );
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

/// The most leaves that the log can have by now. An audit that began at `start` counts on from the newest list, in
/// case this machine's clock is behind.
fn most_leaves(source: &Source<'_>, newest: &Document, start: Instant) -> u64 {
    let schedule = source.network.schedule();
    let by_clock = (schedule.round_at(system_time()).0).saturating_sub(newest.period().0);
    let by_audit = start.elapsed().div_duration_f64(schedule.length).ceil() as u64;
    newest.body().log.map_or(0, |it| it.size) + by_clock.max(by_audit) + 1
}

/// Of all members. But none is asked offline, and no other than `only`.
async fn notes(source: &Source<'_>, only: Option<&Endpoint>, newest: &Document) -> Vec<Note> {
    let Some(first) = newest.body().log_start() else {
        return Vec::new();
    };
    let (trust, keys) = (source.trust_at(newest), &newest.body().checkpoint_keys());
    let ask = |(seat, member): (Seat, &Member)| {
        let server = member
            .url
            .parse()
            .ok()
            .filter(|it| source.saved.is_none() && only.is_none_or(|only| only == it))?;
        let mut origin = Origin::new(&source.network, &member.identity, first);
        let (authority, key) = (member.name.to_string(), keys.get(&seat));
        Some(async move {
            let signed = async {
                ensure!(source.has_answered(&server), "it didn't answer");
                let key = key.context("the annex lists no key of its yet")?;
                let note = source::small(&server, &wire::log_path(first, wire::CHECKPOINT)).await?;
                if origin.for_later_key(key).open(&note, key).is_ok() {
                    origin = origin.for_later_key(key);
                }
                Ok((
                    origin.open(&note, key)?,
                    String::from_utf8_lossy(&note).into(),
                ))
            };
            Note {
                signed: signed.await,
                key: key.map(|key| origin.verifier_key(key)),
                authority,
            }
        })
    };
    let committee = trust.committee();
    join_all(
        committee
            .held_seats()
            .zip(committee.holders())
            .filter_map(ask),
    )
    .await
}

impl Note {
    fn compare(self, leaves: &Leaves, most_leaves: u64) -> Checkpoint {
        let finding = match self.signed {
            Ok((head, note)) => match head.size {
                size if size > most_leaves => Finding::Overlong { size, note },
                size if size > leaves.size() => Finding::Ahead { size },
                size if leaves.extends(head) => Finding::Agrees { size },
                _ => Finding::Contradicts { note },
            },
            Err(error) => Finding::Missing {
                cause: printable(format_args!("{error:#}")),
            },
        };
        Checkpoint {
            authority: self.authority,
            key: self.key,
            finding,
        }
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: ", self.authority)?;
        match &self.finding {
            Finding::Agrees { size } => write!(f, "its checkpoint of {size} lists agrees"),
            Finding::Ahead { size } => {
                write!(f, "its checkpoint of {size} lists is too new to check")
            }
            Finding::Contradicts { .. } => write!(f, "its checkpoint CONTRADICTS the log"),
            Finding::Overlong { size, .. } => write!(
                f,
                "its checkpoint of {size} lists is LONGER than the log can be"
            ),
            Finding::Missing { cause } => write!(f, "no checkpoint: {cause}"),
        }
    }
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
