//! `audit`. Each check exits with 1 if what it was given doesn't hold.

mod log;
mod receipt;
mod split;

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use clap::Subcommand;
use lanternway_archive::check_votes;
use lanternway_files::config::FileError;
use lanternway_format::{Document, Period};
use serde_json::json;

use super::{
    merged::{self, Audited},
    proofs,
    source::{self, Source},
    table::joined,
};
use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    /// Fetch a period's votes, repeat the merge, and compare the bytes with its document
    #[command(
        after_help = "Example:\n  lanternway audit merge --network network.toml --period 12 --save evidence"
    )]
    Merge {
        #[command(flatten)]
        source: source::Options,
        /// The period; the newest by default
        #[arg(long, value_name = "N")]
        period: Option<u64>,
    },
    /// Walk back from the newest document, checking each one's signatures, parts, log and link to its parent
    #[command(after_help = "Example:\n  lanternway audit chain --network network.toml --to 100")]
    Chain {
        #[command(flatten)]
        source: source::Options,
        /// Go back to this period, and fail if that can't be done; by default, as far as is kept
        #[arg(long, value_name = "N")]
        to: Option<u64>,
    },
    /// Check the log of all lists and each authority's checkpoint, and say whether a list is logged
    ///
    /// Fails only on a contradiction. A list in a gap was passed over, which an outage can cause.
    #[command(after_help = "Example:\n  lanternway audit log --network network.toml list.txt")]
    Log {
        #[command(flatten)]
        source: source::Options,
        /// Lists or maps of any age, as `fetch --out` writes them
        #[arg(value_name = "FILE")]
        lists: Vec<PathBuf>,
    },
    /// Verify a proof that an authority signed two conflicting messages
    #[command(after_help = "Example:\n  lanternway audit proof --network network.toml proof")]
    Proof(proofs::Options),
    /// Name the authorities that signed two lists for one period
    ///
    /// Succeeds if the two prove a split.
    #[command(
        after_help = "Example:\n  lanternway audit split --network network.toml a.txt b.txt\n  lanternway audit split --network network.toml --save twin state/split-12"
    )]
    Split(split::Options),
    /// Check that a relay was listed when its receipt promised
    #[command(after_help = "Example:\n  lanternway audit receipt --network network.toml relay-dir")]
    Receipt {
        #[command(flatten)]
        source: source::Options,
        /// The relay's folder, with its `descriptor` and `receipt`
        #[arg(value_name = "DIR")]
        relay: PathBuf,
    },
}

pub async fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Merge { source, period } => merge(&source, period, output).await,
        Command::Chain { source, to } => chain(&source, to.map(Period), output).await,
        Command::Log { source, lists } => log::run(&source, &lists, output).await,
        Command::Proof(options) => proofs::run(&options, output).await,
        Command::Split(options) => split::run(&options, output).await,
        Command::Receipt { source, relay } => receipt::run(&source, &relay, output).await,
    }
}

async fn merge(
    options: &source::Options,
    period: Option<u64>,
    output: &Output,
) -> anyhow::Result<()> {
    let (source, newest) = options.open().await?;
    let audited = Audited::find(&source, newest, period).await?;
    let (period, digest) = (audited.document.period(), audited.document.digest());
    let voters = audited.voters();
    let (uploads, bytes) = if audited.is_from_earlier_release() {
        let certificates = audited.check_signatures(&source).await?;
        (
            certificates.iter().map(|each| each.descriptors.len()).sum(),
            None,
        )
    } else {
        let recomputed = merged::repeat(&source, audited).await?.recomputed;
        (
            recomputed.uploads.len(),
            Some(recomputed.document.text().len()),
        )
    };
    let verdict = match bytes {
        Some(bytes) => format!("merge to the same {bytes} bytes that were signed"),
        None => "are properly signed. Only the release that made it can repeat their merge".into(),
    };
    output.report(
        &json!({
            "period": period, "digest": digest, "voters": voters, "uploads": uploads,
            "repeated": bytes.is_some(), "body_bytes": bytes, "faults": source.faults(),
        }),
        format_args!(
            "Period {period}: {} votes and {uploads} uploads {verdict}\nDigest {digest}\nVoters {}",
            voters.len(),
            joined(&voters)
        ),
    )
}

async fn chain(
    options: &source::Options,
    to: Option<Period>,
    output: &Output,
) -> anyhow::Result<()> {
    let (source, mut oldest) = options.open().await?;
    let newest = oldest.period();
    if let Some(period) = source.splits().into_iter().find(|it| Some(*it) >= to) {
        bail!(
            "the archive has two lists for period {period}; `audit split` names those who signed both"
        );
    }
    let (mut documents, mut votes_saved, mut gaps) = (1_u64, 0, Vec::new());
    while to.is_none_or(|to| oldest.period() > to)
        && let Some(parent) = source.parent(&oldest).await?
    {
        check_link(&source, &parent, &oldest)?;
        check_parts(&oldest)?;
        votes_saved += u64::from(save_votes(&source, &oldest, Some(&parent)).await?);
        if parent.period().next() < oldest.period() {
            gaps.insert(0, (parent.period().next(), oldest.period().previous()));
        }
        documents += 1;
        oldest = parent;
    }
    check_parts(&oldest)?;
    let unseen = oldest.body().parent.map(|parent| parent.period);
    if unseen.is_none() {
        votes_saved += u64::from(save_votes(&source, &oldest, None).await?);
    }
    let (is_first, oldest) = (unseen.is_none(), oldest.period());
    let is_cut_short = to.is_none_or(|to| oldest > to);
    let unseen = unseen.filter(|_| is_cut_short);
    // Servers set a void document aside, so it would pass for one that they no longer keep.
    if let Some(void) = unseen.filter(|period| source.network.is_void(*period)) {
        bail!(
            "period {oldest} builds on period {void}, which the network file declares void; a voiding must cover every document that follows from a void one"
        );
    }
    ensure!(
        unseen.is_none() || to.is_none(),
        "the chain holds back to period {oldest}, whose parent is not to be had"
    );
    let mut text =
        format!("{documents} documents form one signed chain, from period {oldest} to {newest}");
    if is_first {
        text += "\nThe oldest is the network's first";
    } else if let Some(parent) = unseen {
        text += &format!("\nThe oldest's parent, of period {parent}, is no longer kept");
    }
    for (first, last) in &gaps {
        text += &format!("\nNo document from period {first} to {last}");
    }
    if source.save.is_some() {
        text += &format!(
            "\nThey are saved, with the votes that were to be had, of {votes_saved} of them"
        );
    }
    let object = json!({
        "documents": documents, "oldest": oldest, "newest": newest, "reaches_first": is_first,
        "gaps": gaps, "faults": source.faults(),
    });
    output.report(&object, text)
}

/// Returns whether they were asked for, and to be had.
async fn save_votes(
    source: &Source<'_>,
    document: &Document,
    parent: Option<&Document>,
) -> anyhow::Result<bool> {
    if source.save.is_none() {
        return Ok(false);
    }
    let check = |votes: &[u8]| check_votes(&source.network, votes, document, parent);
    match source.evidence(document.id(), check).await {
        // The chain holds without them.
        Err(error) if !error.is::<FileError>() => {
            tracing::warn!(
                "no votes of period {} are saved: {error:#}",
                document.period()
            );
            Ok(false)
        }
        found => Ok(found?.is_some()),
    }
}

fn check_parts(document: &Document) -> anyhow::Result<()> {
    let checked = document.body().check_parts();
    checked.with_context(|| format!("period {} contradicts itself", document.period()))
}

/// What the parent's digest alone doesn't settle.
fn check_link(source: &Source<'_>, parent: &Document, child: &Document) -> anyhow::Result<()> {
    let (before, after) = (parent.body(), child.body());
    let broken = || {
        format!(
            "period {} doesn't follow from period {}",
            after.period, before.period
        )
    };
    if before.period >= after.period || after.height.since(before.height) != 1 {
        bail!(
            "{}: their heights are {} and {}",
            broken(),
            after.height,
            before.height
        );
    }
    after.check_log(Some(parent)).with_context(broken)?;
    let trust = source.trust_at(parent);
    trust
        .verify((**child).clone())
        .map(drop)
        .with_context(broken)
}
