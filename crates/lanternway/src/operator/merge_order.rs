//! `lanternway merge-order`: the operators' identity keys set the version of the merge's rules.
//!
//! All of these commands work offline, and only `install` tries a connection.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Subcommand;
use lanternway_files::config::FileError;
use lanternway_files::keyring::Keyring;
use lanternway_files::merge_order;
use lanternway_format::{LeanDocument, MergeOrder, OrderError, Period, Trust};
use lanternway_merge::{Merges, plan_after};
use lanternway_monitor::{Check, NoPass};
use lanternway_net::system_time;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::handover::{Current, PATIENCE};
use super::{consent::Consent, identity::Identity};
use crate::{
    inspect::newest_of_committee,
    new_files::check_absent,
    output::{Output, remark},
};

/// Long enough for the operators to reach their offline keys.
const LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// How far the clock of the machine that drafts an order may be ahead of one that approves it.
const CLOCK_SLACK: Duration = Duration::from_secs(3600);

pub const EXAMPLE: &str = "Example:
  lanternway merge-order draft --network network.toml --document current.txt \\
      --merge 6 --out draft.toml";

#[derive(Subcommand)]
pub enum Command {
    /// Write an order for the operators to approve. It can be carried out within seven days
    #[command(after_help = EXAMPLE)]
    Draft {
        #[command(flatten)]
        committee: Current,
        /// The merge version to use
        #[arg(long, value_name = "VERSION")]
        merge: u32,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Approve a draft with your identity key, once your authority can run its version
    #[command(after_help = "Example:
  lanternway merge-order approve --network network.toml --document current.txt \\
      --identity offline/identity.key --out alpha-approves.toml draft.toml")]
    Approve {
        #[command(flatten)]
        committee: Current,
        #[command(flatten)]
        identity: Identity,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        consent: Consent,
        /// The draft
        draft: PathBuf,
    },
    /// Give the approvals to an authority: a quorum to go back, and more for a move up. It needs no restart
    #[command(after_help = "Example:
  lanternway merge-order install --network network.toml --document current.txt \\
      --keys keys *-approves.toml")]
    Install {
        #[command(flatten)]
        committee: Current,
        /// The authority's key folder
        #[arg(long, value_name = "DIR")]
        keys: PathBuf,
        /// What `approve` wrote for each operator
        #[arg(required = true, value_name = "FILE")]
        approvals: Vec<PathBuf>,
    },
}

pub async fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    let (Command::Draft { committee, .. }
    | Command::Approve { committee, .. }
    | Command::Install { committee, .. }) = &command;
    let (mut trust, mut document) = committee.load_with_document()?;
    let is_final = matches!(command, Command::Install { .. });
    let check = match is_final {
        true => Some(bring_up_to_date(&mut trust, &mut document).await),
        false => None,
    };
    let (order, path) = match command {
        Command::Draft { merge, out, .. } => {
            check_absent(&out)?;
            (draft(&trust, &document, merge), out)
        }
        Command::Approve {
            identity,
            out,
            consent,
            draft,
            ..
        } => {
            check_absent(&out)?;
            let order = approve(&trust, &identity, &draft)?;
            check_lifetime(&trust, &order)?;
            consent.ask(&terms(&trust, &order))?;
            (order, out)
        }
        Command::Install {
            keys, approvals, ..
        } => {
            // A folder without a signing key is no authority's.
            Keyring::new(&keys).signer()?;
            let order = combine(&trust, &approvals)?;
            check_lifetime(&trust, &order)?;
            check_is_due(&trust, &document, &order)?;
            let path = merge_order::installed_path(&keys);
            check_outranks_installed(&trust, &document, &order, &path)?;
            (order, path)
        }
    };
    let needed = check_usable(&trust, &document, &order, is_final)?;
    merge_order::write(&path, trust.network(), &order)?;
    let (object, text) = describe(&trust, &order, needed, &path);
    match check {
        Some(check) => output.conclude(&object, text, check),
        None => output.report(&object, text),
    }
}

/// Another order or a move may have come since a document that is no longer in use.
///
/// A faulty version may have stopped publication, so no age refuses an order. Silence only leaves it unchecked.
async fn bring_up_to_date(trust: &mut Trust, document: &mut LeanDocument) -> Check {
    if system_time() < document.body().valid_until {
        return Ok(());
    }
    let Ok(Ok(newest)) = timeout(PATIENCE, newest_of_committee(trust)).await else {
        return Err(NoPass::NotChecked(format!(
            "the order is installed, but the document is of period {}, and no authority said whether a later one rules the order out. Run this again once one answers",
            document.period()
        )));
    };
    if newest.period() > document.period() {
        *document = newest.lean();
        trust.learn(document);
    }
    Ok(())
}

fn draft(trust: &Trust, document: &LeanDocument, version: u32) -> MergeOrder {
    let schedule = trust.network().schedule();
    MergeOrder {
        version,
        // It must pass every order that has been carried out. The document may be old, or the clock behind.
        from: (document.period().max(schedule.round_at(system_time()))).next(),
        until: schedule.period_at(system_time() + LIFETIME),
        approvals: Vec::new(),
    }
}

fn approve(trust: &Trust, identity: &Identity, draft: &Path) -> anyhow::Result<MergeOrder> {
    let mut order = merge_order::read(draft, trust.network())?;
    let (identity_file, identity) = (&identity.path, identity.open()?);
    let seat = trust.committee().seat_of(&identity.public());
    let stranger = || FileError::new(identity_file, "is not the key of one of the authorities");
    order.approvals.clear();
    order.approve(trust.network().id(), seat.ok_or_else(stranger)?, &identity);
    Ok(order)
}

fn combine(trust: &Trust, paths: &[PathBuf]) -> anyhow::Result<MergeOrder> {
    let mut combined = merge_order::read(&paths[0], trust.network())?;
    combined.approvals.clear();
    for path in paths {
        let other = merge_order::read(path, trust.network())?;
        ensure!(
            other.digest() == combined.digest(),
            "{} and {} approve different drafts",
            paths[0].display(),
            path.display()
        );
        // File by file, or a leaver's approval could push out that of its seat's new holder.
        let counting = other.as_approved_by(trust.committee(), trust.network().id());
        if counting != other {
            remark(format_args!(
                "{} has an approval that no present member signed, which doesn't count; a hand-over voids its leaver's",
                path.display()
            ));
        }
        combined.approvals.extend(counting.approvals);
    }
    combined.approvals.sort();
    combined.approvals.dedup_by_key(|(seat, _)| *seat);
    combined
        .check(trust.committee(), trust.network().id())
        .context("the order is not finished")?;
    Ok(combined)
}

/// A liar could keep an order that lasts longer for a worse day.
fn check_lifetime(trust: &Trust, order: &MergeOrder) -> anyhow::Result<()> {
    let last = (trust.network().schedule()).period_at(system_time() + LIFETIME + CLOCK_SLACK);
    ensure!(
        order.until <= last,
        "the order lasts until period {}, and none may last more than seven days, which is period {last} by this machine's clock; check the clocks, or draft it again",
        order.until
    );
    Ok(())
}

/// One from a drafter's clock that is ahead would wait in silence, and outrank those that are drafted after it.
fn check_is_due(trust: &Trust, document: &LeanDocument, order: &MergeOrder) -> anyhow::Result<()> {
    // Two right clocks can be on either side of a cut.
    let schedule = trust.network().schedule();
    let round = schedule.round_at(system_time() + schedule.skew());
    let latest = document.period().max(round).next();
    ensure!(
        order.from <= latest,
        "the order begins only at {}; check the clocks of this machine and of the one that drafted it, and draft it again or install it then",
        schedule.valid_after(order.from)
    );
    Ok(())
}

/// An authority carries one order, so installing an earlier one would erase the one that counts.
fn check_outranks_installed(
    trust: &Trust,
    document: &LeanDocument,
    order: &MergeOrder,
    path: &Path,
) -> anyhow::Result<()> {
    // One that the authority can't read, or would pass over, counts for nothing.
    let counting = merge_order::read(path, trust.network())
        .ok()
        .map(|installed| installed.as_approved_by(trust.committee(), trust.network().id()))
        .filter(|installed| {
            (installed.check(trust.committee(), trust.network().id())).is_ok()
                && check_usable(trust, document, installed, true).is_ok()
        });
    if let Some(installed) = counting {
        ensure!(
            order.rank() >= installed.rank(),
            "{} holds a later order, for merge version {} from period {}, and that one counts; to replace it, draft a new one on the current document",
            path.display(),
            installed.version,
            installed.from
        );
    }
    Ok(())
}

/// Refuses an order that an authority would pass over, and returns how many approvals it needs.
/// Only an order that `is_final` must have them all.
fn check_usable(
    trust: &Trust,
    document: &LeanDocument,
    order: &MergeOrder,
    is_final: bool,
) -> anyhow::Result<usize> {
    let merges = Merges::default();
    ensure!(
        merges.can_run(order.version),
        "this release can't run merge version {}; it has {:?}",
        order.version,
        merges.versions()
    );
    let plan = plan_after(Some(&document.body().with_entries(Vec::new())));
    plan.check_return(order.version)?;
    // The merge takes up by itself any version that it has never had, once all offer it.
    let unused = merges
        .versions()
        .into_iter()
        .max()
        .filter(|it| *it > plan.highest);
    if let Some(unused) = unused.filter(|it| order.version < *it && order.version == plan.next) {
        bail!(
            "the network has merge version {} already, and this order wouldn't keep it there: it moves to {unused} once all authorities offer that. Order it back after that move, to version 5 or later",
            order.version
        );
    }
    match plan.allows(order, trust.committee()) {
        Err(OrderError::TooFewApprovals { .. }) if !is_final => {}
        allowed => allowed?,
    }
    ensure!(
        order.until > document.period() && order.until >= order.from,
        "the order lapsed at {}; check the clock of the machine that drafted it",
        trust.network().schedule().valid_until(order.until)
    );
    Ok(plan.approvals_needed(order.version, trust.committee())?)
}

/// What an order does, for people.
fn terms(trust: &Trust, order: &MergeOrder) -> String {
    let start = |period: Period| trust.network().schedule().valid_after(period);
    format!(
        "Order to use merge version {}, for a period from {} ({}) to {} ({})\nDigest {}",
        order.version,
        order.from,
        start(order.from),
        order.until,
        start(order.until),
        order.digest()
    )
}

fn describe(trust: &Trust, order: &MergeOrder, needed: usize, path: &Path) -> (Value, String) {
    let committee = trust.committee();
    let approvers = order.approvals.iter();
    let approvers = approvers.filter_map(|(seat, _)| Some(committee.member(*seat)?.name.as_str()));
    let approvers: Vec<&str> = approvers.collect();
    let text = format!(
        "{}\nApproved by {} of the {} needed. {}\nWrote {}",
        terms(trust, order),
        approvers.len(),
        needed,
        approvers.join(" "),
        path.display()
    );
    let object = json!({
        "merge": order.version,
        "from": order.from,
        "until": order.until,
        "digest": order.digest(),
        "approved_by": approvers,
        "approvals_needed": needed,
        "file": path,
    });
    (object, text)
}
