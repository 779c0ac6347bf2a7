//! `audit`. Each passes, fails on a finding, or says what it couldn't check.

mod chain;
mod log;
mod receipt;
mod split;

use std::path::PathBuf;

use clap::Subcommand;
use lanternway_monitor::NoPass;
use serde_json::json;

use super::{
    merged::{self, Audited},
    proofs, source,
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
        #[command(flatten)]
        reach: chain::Reach,
    },
    /// Check the log of all lists and each authority's checkpoint, and say whether a list is logged
    ///
    /// Fails on a contradiction. It passes only if a quorum's checkpoints agree, and each FILE is logged or in a gap. A list in a gap was passed over, which an outage can cause.
    #[command(after_help = "Example:\n  lanternway audit log --network network.toml list.txt")]
    Log {
        #[command(flatten)]
        source: source::Options,
        /// Lists or maps of any age, as `fetch --out` writes them
        #[arg(value_name = "FILE")]
        lists: Vec<PathBuf>,
    },
    /// Ask whether an authority has been caught signing two conflicting messages, or verify a proof of that
    ///
    /// Without a FILE, it fails if a sitting authority has been caught. With one, it succeeds if that convicts its signer.
    #[command(
        after_help = "Example:\n  lanternway audit proof --network network.toml\n  lanternway audit proof --network network.toml proof"
    )]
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
    let outcome = match command {
        Command::Merge { source, period } => merge(&source, period, output).await,
        Command::Chain { source, reach } => chain::run(&source, &reach, output).await,
        Command::Log { source, lists } => log::run(&source, &lists, output).await,
        Command::Proof(options) => proofs::run(&options, output).await,
        Command::Split(options) => split::run(&options, output).await,
        Command::Receipt { source, relay } => receipt::run(&source, &relay, output).await,
    };
    // A finding is always made on purpose. Whatever else has stopped an audit proves nothing.
    outcome.map_err(|error| match error.is::<NoPass>() {
        true => error,
        false => NoPass::not_checked(error).into(),
    })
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
        let merged = merged::repeat(&source, audited).await?;
        (merged.uploads.len(), Some(merged.document.text().len()))
    };
    let verdict = match bytes {
        Some(bytes) => format!("merge to the same {bytes} bytes that were signed"),
        None => "are properly signed".into(),
    };
    let cause = "only the release that made this document can repeat its merge";
    output.conclude(
        &json!({
            "period": period, "digest": digest, "voters": voters, "uploads": uploads,
            "repeated": bytes.is_some(), "body_bytes": bytes, "faults": source.faults(),
        }),
        format_args!(
            "Period {period}: {} votes and {uploads} uploads {verdict}\nDigest {digest}\nVoters {}",
            voters.len(),
            joined(&voters)
        ),
        bytes.map(drop).ok_or_else(|| NoPass::not_checked(cause)),
    )
}
