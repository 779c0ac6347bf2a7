//! `lanternway handover`: a quorum of identity keys gives one seat to another key or address.
//!
//! None of these commands opens a connection, so all of them work offline.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use lanternway_files::config::{self, FileError};
use lanternway_files::founding;
use lanternway_files::keyring::{Keyring, handover_text, read_handover};
use lanternway_format::{
    Handover, MAX_DOCUMENT_BYTES, Period, Timestamp, Trust, UnverifiedLean, Word,
};
use serde_json::json;

use super::check_absent;
use crate::output::Output;

pub const EXAMPLE: &str = "Example:
  lanternway handover draft --network network.toml --document current.txt \\
      --replace gamma --with kappa.toml --from 2030-06-01T00:00:00Z --out draft.toml";

#[derive(Subcommand)]
pub enum Command {
    /// Write a hand-over for the operators to approve
    #[command(after_help = EXAMPLE)]
    Draft {
        #[command(flatten)]
        committee: Current,
        /// The authority whose seat changes
        #[arg(long, value_name = "NAME")]
        replace: Word,
        /// The newcomer's public file, or the same authority's with new addresses
        #[arg(long, value_name = "FILE")]
        with: PathBuf,
        /// The first period after the change, by number or by an RFC 3339 time within it
        #[arg(long, value_name = "PERIOD", value_parser = Start::parse)]
        from: Start,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Approve a draft with your identity key. Approve only one draft for each epoch
    #[command(after_help = "Example:
  lanternway handover approve --network network.toml --document current.txt \\
      --identity offline/identity.key --out alpha-approves.toml draft.toml")]
    Approve {
        #[command(flatten)]
        committee: Current,
        /// Your identity key
        #[arg(long, value_name = "FILE")]
        identity: PathBuf,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// The draft
        draft: PathBuf,
    },
    /// Join a quorum of approvals into the finished hand-over
    #[command(after_help = "Example:
  lanternway handover combine --network network.toml --document current.txt \\
      --out handover.toml *-approves.toml")]
    Combine {
        #[command(flatten)]
        committee: Current,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// What `approve` wrote for each operator
        #[arg(required = true, value_name = "FILE")]
        approvals: Vec<PathBuf>,
    },
    /// Check a finished hand-over and give it to an authority, which needs no restart
    #[command(after_help = "Example:
  lanternway handover install --network network.toml --document current.txt \\
      --keys keys handover.toml")]
    Install {
        #[command(flatten)]
        committee: Current,
        /// The authority's key folder
        #[arg(long, value_name = "DIR")]
        keys: PathBuf,
        /// What `combine` wrote
        handover: PathBuf,
    },
}

/// Says who the authorities are now.
#[derive(Args)]
pub struct Current {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// A recent document, which carries all earlier hand-overs
    #[arg(long, value_name = "FILE")]
    document: PathBuf,
}

#[derive(Clone, Copy)]
pub enum Start {
    Period(Period),
    Time(Timestamp),
}

impl Start {
    fn parse(text: &str) -> anyhow::Result<Self> {
        match text.parse() {
            Ok(number) => Ok(Self::Period(Period(number))),
            Err(_) => Ok(Self::Time(text.parse()?)),
        }
    }
}

pub fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    let (trust, handover, written) = match command {
        Command::Draft {
            committee,
            replace,
            with,
            from,
            out,
        } => {
            let trust = committee.load()?;
            let handover = draft(&trust, &replace, &with, from)?;
            write(&trust, &handover, &out)?;
            (trust, handover, out)
        }
        Command::Approve {
            committee,
            identity,
            out,
            draft,
        } => {
            let trust = committee.load()?;
            check_absent(&out)?;
            let handover = approve(&trust, &identity, &draft)?;
            write(&trust, &handover, &out)?;
            (trust, handover, out)
        }
        Command::Combine {
            committee,
            out,
            approvals,
        } => {
            let trust = committee.load()?;
            let handover = combine(&trust, &approvals)?;
            write(&trust, &handover, &out)?;
            (trust, handover, out)
        }
        Command::Install {
            committee,
            keys,
            handover: path,
        } => {
            let trust = committee.load()?;
            let handover = read_handover(&path, trust.network())?;
            trust
                .extended(std::slice::from_ref(&handover))
                .map_err(|error| FileError::new(&path, error))?;
            let keyring = Keyring::new(keys);
            // A folder without a signing key is no authority's.
            keyring.signer()?;
            // A newcomer learns from the earlier ones who its peers are.
            for earlier in trust.handovers() {
                keyring.add_handover(trust.network(), earlier)?;
            }
            let written = keyring.add_handover(trust.network(), &handover)?;
            (trust, handover, written)
        }
    };
    describe(&trust, &handover, &written, output)
}

impl Current {
    fn load(&self) -> anyhow::Result<Trust> {
        Ok(self.load_with_document()?.0)
    }

    pub(super) fn load_with_document(
        &self,
    ) -> anyhow::Result<(Trust, lanternway_format::LeanDocument)> {
        let mut trust = Trust::new(lanternway_files::read_network(&self.network)?);
        let text = config::read_bytes(&self.document, MAX_DOCUMENT_BYTES as u64)?;
        let name = || self.document.display().to_string();
        let document = trust
            .verify(UnverifiedLean::parse(&text).with_context(name)?)
            .with_context(name)?;
        trust.learn(&document);
        Ok((trust, document))
    }
}

fn draft(trust: &Trust, replace: &Word, with: &Path, from: Start) -> anyhow::Result<Handover> {
    let committee = trust.committee();
    let outgoing = crate::values::authority(committee, replace)?;
    let handover = Handover {
        epoch: committee.epoch() + 1,
        from: match from {
            Start::Period(period) => period,
            Start::Time(time) => trust.network().schedule().period_at(time),
        },
        seat: committee
            .seat_of(&outgoing.identity)
            .expect("it is a member"),
        member: founding::read_public(with)?,
        approvals: Vec::new(),
    };
    ensure!(
        handover.member != *outgoing,
        "{}: says of {replace} what the network says already",
        with.display()
    );
    committee
        .check_draft(&handover)
        .context("this hand-over is not possible")?;
    Ok(handover)
}

fn approve(trust: &Trust, identity_file: &Path, draft: &Path) -> anyhow::Result<Handover> {
    let (network, committee) = (trust.network(), trust.committee());
    let mut handover = read_handover(draft, network)?;
    committee
        .check_draft(&handover)
        .map_err(|error| FileError::new(draft, error))?;
    let identity = config::read_key(identity_file)?;
    let seat = committee.seat_of(&identity.public()).ok_or_else(|| {
        FileError::new(
            identity_file,
            format!("{} is not one of the authorities", identity.public()),
        )
    })?;
    handover.approvals.clear();
    handover.approve(network.id(), seat, &identity);

    // Two finished hand-overs for one epoch would split the clients. A quorum for each needs an
    // honest operator to approve both, which a record beside the identity key prevents.
    let record = identity_file.with_added_extension(format!("approved-{}.toml", handover.epoch));
    if !record.exists() {
        config::create_secret(&record, handover_text(network, &handover).as_bytes())?;
    }
    ensure!(
        read_handover(&record, network)?.digest() == handover.digest(),
        "{}: this key has approved another hand-over for epoch {}",
        record.display(),
        handover.epoch
    );
    Ok(handover)
}

fn combine(trust: &Trust, paths: &[PathBuf]) -> anyhow::Result<Handover> {
    let network = trust.network();
    let mut combined = read_handover(&paths[0], network)?;
    for path in &paths[1..] {
        let other = read_handover(path, network)?;
        ensure!(
            other.digest() == combined.digest(),
            "{} and {} approve different drafts",
            paths[0].display(),
            path.display()
        );
        combined.approvals.extend(other.approvals);
    }
    combined.approvals.sort();
    combined.approvals.dedup_by_key(|(seat, _)| *seat);
    trust
        .committee()
        .after(&combined, network.id())
        .context("the hand-over is not finished")?;
    Ok(combined)
}

fn write(trust: &Trust, handover: &Handover, path: &Path) -> Result<(), FileError> {
    check_absent(path)?;
    config::write_atomically(path, handover_text(trust.network(), handover).as_bytes())
}

fn describe(
    trust: &Trust,
    handover: &Handover,
    written: &Path,
    output: &Output,
) -> anyhow::Result<()> {
    let Handover {
        epoch,
        from,
        seat,
        member,
        ..
    } = handover;
    let before = trust
        .committee_at(epoch - 1)
        .expect("the hand-over was checked against it");
    let start = trust.network().schedule().valid_after(*from);
    let approvers = handover
        .approvals
        .iter()
        .filter_map(|(seat, _)| before.member(*seat));
    let approvers: Vec<&str> = approvers.map(|approver| approver.name.as_str()).collect();

    let mut text = format!("Hand-over to epoch {epoch}, from period {from} ({start})\n");
    for (label, member) in [("Out", &before.members()[seat.index()]), ("In ", member)] {
        writeln!(
            text,
            "  {label}  {}  {}  {}  {}",
            member.name, member.identity, member.url, member.peer
        )?;
    }
    writeln!(
        text,
        "Approved by {} of the {} needed. {}",
        approvers.len(),
        before.quorum(),
        approvers.join(" ")
    )?;
    write!(
        text,
        "Digest {}\nWrote {}",
        handover.digest(),
        written.display()
    )?;
    let object = json!({
        "epoch": epoch,
        "from": from,
        "digest": handover.digest(),
        "approved_by": approvers,
        "file": written,
    });
    output.report(&object, text)
}
