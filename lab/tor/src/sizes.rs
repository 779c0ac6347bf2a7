//! The `tor-sizes` command: deltas and snapshots beside Tor's, over a series of consensuses.

use std::{
    fmt,
    path::{Path, PathBuf},
    process::{self, Stdio},
};

use anyhow::{Context, ensure};
use lanternway_format::{Document, Timestamp};
use serde::Serialize;

use crate::{Chain, Consensus, Microdescriptors, Refusal, admission, codec::round_trip};

/// Compares deltas and snapshots with Tor's `diff -e` and xz, and checks that every relay would be admitted
///
/// Needs the programs `diff` and `xz`. Each consensus is compared with the one before it in time.
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Example:\n  lanternway-lab tor-sizes 2025-08-24-1[2-5]-00-00-consensus-microdesc"
)]
pub struct Command {
    /// Tor microdescriptor consensuses
    #[arg(required = true)]
    pub consensuses: Vec<PathBuf>,
    /// Take exit policies and families from this file of microdescriptors, and count it in Tor's cold start
    #[arg(long, value_name = "FILE")]
    pub microdescriptors: Option<PathBuf>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub rows: Vec<Row>,
    /// Over the rows that are one hour after the last: the median of Tor's bytes over ours.
    pub median_hourly_ratio: Option<f64>,
}

/// One consensus.
#[derive(Clone, Debug, Serialize)]
pub struct Row {
    pub valid_after: String,
    pub relays: usize,
    pub snapshot_bytes: usize,
    pub tor_cold_bytes: usize,
    pub step: Option<Step>,
    /// At a founding, when all get new keys at once, or in the hour since the consensus before.
    pub refused: Vec<Refusal>,
}

/// From the consensus before. Ours carries the new keys, which Tor's clients fetch on top.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Step {
    pub hours: u64,
    pub delta_bytes: usize,
    pub tor_diff_bytes: usize,
}

pub fn run(command: &Command) -> anyhow::Result<Report> {
    let microdescriptors = Microdescriptors::load_if_named(command.microdescriptors.as_deref())?;
    let microdescriptor_bytes = command
        .microdescriptors
        .as_deref()
        .map_or(Ok(0), xz_file_bytes)?;
    let load = |path| Ok((Consensus::load(path)?, path));
    let mut consensuses = command
        .consensuses
        .iter()
        .map(PathBuf::as_path)
        .map(load)
        .collect::<anyhow::Result<Vec<_>>>()?;
    consensuses.sort_by_key(|(consensus, _)| consensus.valid_after);

    let (mut chain, mut rows) = (Chain::new(microdescriptors), Vec::new());
    let mut before: Option<(Document, Timestamp, &Path)> = None;
    for (consensus, path) in consensuses {
        let document = chain.push(&consensus);
        let step = |(old, at, old_path): (Document, Timestamp, &Path)| -> anyhow::Result<Step> {
            let delta_bytes = exact_bytes(Some(&old), &document)?;
            Ok(Step {
                hours: consensus.hours_after(at),
                delta_bytes,
                tor_diff_bytes: xz_diff_bytes(old_path, path)?,
            })
        };
        let (test, relays) = (chain.network(), chain.relays());
        let mut refused = admission::refusals(relays, &test.network, consensus.valid_after);
        refused.extend(admission::withheld_addresses(test, document.body()));
        refused.extend(admission::refused_rekeys(&test.network, document.body()));
        if let Some((old, ..)) = before
            .as_ref()
            .filter(|(_, at, _)| consensus.hours_after(*at) == 1)
        {
            refused.extend(admission::refused_changes(
                relays,
                &test.network,
                old.body(),
            ));
        }
        rows.push(Row {
            valid_after: consensus.valid_after.to_string(),
            relays: document.body().entries.len(),
            snapshot_bytes: exact_bytes(None, &document)?,
            tor_cold_bytes: xz_file_bytes(path)? + microdescriptor_bytes,
            step: before.map(step).transpose()?,
            refused,
        });
        before = Some((document, consensus.valid_after, path));
    }
    let hourly = rows
        .iter()
        .filter_map(|row| row.step)
        .filter(|step| step.hours == 1);
    let mut ratios: Vec<f64> = hourly.map(Step::ratio).collect();
    ratios.sort_by(f64::total_cmp);
    let median_hourly_ratio = ratios.get(ratios.len().saturating_sub(1) / 2).copied();
    Ok(Report {
        rows,
        median_hourly_ratio,
    })
}

fn exact_bytes(base: Option<&Document>, target: &Document) -> anyhow::Result<usize> {
    let (bytes, exact) = round_trip(base, target);
    ensure!(
        exact,
        "the codec did not rebuild the document of {}",
        target.body().valid_after
    );
    Ok(bytes.len())
}

fn xz_diff_bytes(old: &Path, new: &Path) -> anyhow::Result<usize> {
    let mut diff = process::Command::new("diff");
    let mut diff = diff
        .args(["-e", "--"])
        .args([old, new])
        .stdout(Stdio::piped())
        .spawn()
        .context("cannot run diff")?;
    let bytes = xz_bytes(diff.stdout.take().expect("it is piped"));
    // It exits with 1 when the files differ.
    ensure!(
        matches!(diff.wait()?.code(), Some(0 | 1)) || bytes.is_err(),
        "diff failed"
    );
    bytes
}

fn xz_file_bytes(path: &Path) -> anyhow::Result<usize> {
    xz_bytes(std::fs::File::open(path).with_context(|| format!("cannot open {}", path.display()))?)
}

fn xz_bytes(input: impl Into<Stdio>) -> anyhow::Result<usize> {
    let output = process::Command::new("xz")
        .arg("-9e")
        .stdin(input)
        .output()
        .context("cannot run xz")?;
    ensure!(
        output.status.success(),
        "xz failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(output.stdout.len())
}

impl Step {
    fn ratio(self) -> f64 {
        self.tor_diff_bytes as f64 / self.delta_bytes as f64
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "consensus             relays  refused  snapshot  a relay  Tor cold  hours    delta  Tor diff  ratio"
        )?;
        for Row {
            valid_after,
            relays,
            snapshot_bytes,
            tor_cold_bytes,
            step,
            refused,
        } in &self.rows
        {
            let (each, refused) = (
                *snapshot_bytes as f64 / (*relays).max(1) as f64,
                refused.len(),
            );
            write!(
                f,
                "\n{valid_after:20}  {relays:6}  {refused:7}  {snapshot_bytes:8}  {each:7.1}  {tor_cold_bytes:8}"
            )?;
            if let Some(
                step @ Step {
                    hours,
                    delta_bytes,
                    tor_diff_bytes,
                },
            ) = step
            {
                write!(
                    f,
                    "  {hours:5}  {delta_bytes:7}  {tor_diff_bytes:8}  {:5.2}",
                    step.ratio()
                )?;
            }
        }
        for row in &self.rows {
            for Refusal { nickname, cause } in &row.refused {
                write!(f, "\n{}: {nickname} is refused: {cause}", row.valid_after)?;
            }
        }
        self.median_hourly_ratio.map_or(Ok(()), |ratio| {
            write!(
                f,
                "\nThe median hourly delta is {ratio:.2} times smaller than Tor's."
            )
        })
    }
}
