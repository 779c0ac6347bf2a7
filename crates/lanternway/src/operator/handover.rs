//! `lanternway handover`: a quorum of identity keys gives one seat to another key or address.
//!
//! All of these commands work offline, and only `install` tries a connection.

mod wording;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use lanternway_files::config::{self, FileError};
use lanternway_files::keyring::{
    Keyring, SEALING_KEY_FILE, handover_text, handover_text_to_send, read_handover,
};
use lanternway_files::{founding, pledges};
use lanternway_format::{
    Handover, HandoverError, LeanDocument, MAX_DOCUMENT_BYTES, Member, NextHandover, Period,
    PublicKey, Rank, RankedHandover, Timestamp, Trust, UnverifiedLean, Word,
};
use lanternway_monitor::{Check, NoPass};
use lanternway_net::seal::SealingKey;
use lanternway_net::system_time;
use lanternway_protocol::{Authority, StoragePlace};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::{consent::Consent, identity::Identity};
use crate::output::{Output, remark};
use crate::{inspect::newest_of_committee, new_files::check_absent};
use wording::{check_preface, describe, preface, terms};

/// How long `install` waits for the newest document. Three downloads of it may share the operator's link.
pub(super) const PATIENCE: Duration = Duration::from_secs(45);

/// How often it asks for the document of a round that is still open.
const PAUSE: Duration = Duration::from_millis(250);

pub const EXAMPLE: &str = "Example:
  lanternway handover draft --network network.toml --document current.txt \\
      --replace gamma --with kappa.toml --from 2030-06-01T00:00:00Z --out draft.toml";

/// How far a draft's rank may be ahead of the approver's clock. No wrong clock is this wrong.
const MAX_RANK_LEAD: Duration = Duration::from_secs(1000 * 365 * 24 * 3600);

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
        #[arg(long, value_name = "FILE", required_unless_present = "vacant")]
        with: Option<PathBuf>,
        /// Give the seat to nobody. It counts as down until another hand-over fills it
        #[arg(long, conflicts_with = "with")]
        vacant: bool,
        /// The first period after the change, by number or by an RFC 3339 time within it
        #[arg(long, value_name = "PERIOD", value_parser = Start::parse)]
        from: Start,
        /// A draft or hand-over that this one must outrank. Needed only if that was made while a clock was ahead
        #[arg(long, value_name = "FILE")]
        replaces: Option<PathBuf>,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Approve a draft with your identity key. A later draft replaces an earlier one
    #[command(after_help = "Example:
  lanternway handover approve --network network.toml --document current.txt \\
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
    pub(super) network: PathBuf,
    /// A recent document, which carries all earlier hand-overs
    #[arg(long, value_name = "FILE")]
    pub(super) document: PathBuf,
}

#[derive(Clone, Copy)]
pub enum Start {
    Period(Period),
    Time(Timestamp),
}

impl Start {
    /// A withdrawal is "years away", and a year that is read as a period would hand the seat over soon, or at once.
    fn check_is_no_year(self, newest: Period, is_replacement: bool) -> anyhow::Result<()> {
        let year: u64 = system_time().to_string()[..4].parse()?;
        if let Self::Period(period) = self {
            ensure!(
                !((year..year + 100).contains(&period.0) && (is_replacement || period <= newest)),
                "`--from {period}` may be a year or a period; give a date, such as {period}-01-01T00:00:00Z for that year"
            );
        }
        Ok(())
    }

    fn parse(text: &str) -> anyhow::Result<Self> {
        match text.parse() {
            Ok(number) => Ok(Self::Period(Period(number))),
            Err(_) => Ok(Self::Time(text.parse()?)),
        }
    }
}

pub async fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    let mut is_in_time = None;
    let (trust, handover, written) = match command {
        Command::Draft {
            committee,
            replace,
            with,
            vacant: _,
            from,
            replaces,
            out,
        } => {
            let (trust, document) = committee.load_with_document()?;
            check_not_too_late(&document, None)?;
            from.check_is_no_year(document.period(), replaces.is_some())?;
            let handover = RankedHandover {
                handover: draft(&trust, &replace, with.as_deref(), from)?,
                rank: next_rank(&trust, replaces.as_deref())?,
            };
            write(&trust, &handover, &out)?;
            (trust, handover, out)
        }
        Command::Approve {
            committee,
            identity,
            out,
            consent,
            draft,
        } => {
            let (trust, document) = committee.load_with_document()?;
            check_absent(&out)?;
            let ranked = read_handover(&draft, trust.network())?;
            check_not_too_late(&document, Some(&ranked.handover))?;
            (trust.committee().check_draft(&ranked.handover))
                .map_err(|error| FileError::new(&draft, error))?;
            (trust.committee().check_vacating(&ranked.handover))
                .map_err(|error| FileError::new(&draft, error))?;
            check_preface(&trust, &ranked.handover, &draft)?;
            let handover = approve(&trust, &identity, ranked, &consent)?;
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
            let (trust, document) = committee.load_with_document()?;
            let handover = read_handover(&path, trust.network())?;
            check_finished(&trust, &handover).map_err(|error| FileError::new(&path, error))?;
            check_not_too_late(&document, Some(&handover.handover))?;
            let keyring = Keyring::new(&keys);
            // A folder without a signing key is no authority's.
            let owner = keyring.signer()?.identity;
            is_in_time =
                Some(check_no_later_naming(&trust, &document, &keys, &handover.handover).await?);
            // A newcomer learns from the earlier ones who its peers are.
            for earlier in trust.handovers() {
                keyring.add_past_handover(trust.network(), earlier)?;
            }
            let written = keyring.add_handover(trust.network(), &handover)?;
            let newcomer = &handover.handover.member;
            // This is no reason to refuse, since the old key may be lost.
            if owner == newcomer.identity
                && let Some(key) = trust.network().sealing_key(&newcomer.url)
                && !holds_sealing_key(&keys, key)
            {
                remark(format_args!(
                    "warning: the network file has the sealing key {key} for {url}, and {keys} doesn't hold it. \
                     New clients with that file will count this authority for no more than a mirror.\n\
                     Before the old keys are destroyed, copy the old {SEALING_KEY_FILE} into {keys} as sealing-retired-1.key \
                     (or the next free number), and restart this authority. If the old authority has replaced that key, \
                     it is in one of its sealing-retired-N.key files. Run this command again to check.",
                    url = newcomer.url,
                    keys = keys.display(),
                ));
            }
            (trust, handover, written)
        }
    };
    let (object, text) = describe(&trust, &handover.handover, &written);
    match is_in_time {
        Some(check) => output.conclude(&object, text, check),
        None => output.report(&object, text),
    }
}

impl Current {
    fn load(&self) -> anyhow::Result<Trust> {
        Ok(self.load_with_document()?.0)
    }

    pub(super) fn load_with_document(&self) -> anyhow::Result<(Trust, LeanDocument)> {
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

/// Without a newcomer's file, it vacates the seat.
fn draft(
    trust: &Trust,
    replace: &Word,
    with: Option<&Path>,
    from: Start,
) -> anyhow::Result<Handover> {
    let committee = trust.committee();
    let outgoing = crate::values::authority(committee, replace)?;
    let seat = (committee.seat_of(&outgoing.identity)).expect("it is a member");
    let handover = Handover {
        epoch: committee.epoch().next(),
        from: match from {
            Start::Period(period) => period,
            Start::Time(time) => trust.network().schedule().period_at(time),
        },
        seat,
        member: match with {
            Some(file) => newcomer(trust, outgoing, file)?,
            None if outgoing.is_vacant() => bail!("the seat of {replace} is vacant already"),
            None => Member::vacancy(seat),
        },
        approvals: Vec::new(),
    };
    committee
        .check_draft(&handover)
        .context("this hand-over is not possible")?;
    committee.check_vacating(&handover)?;
    Ok(handover)
}

fn newcomer(trust: &Trust, outgoing: &Member, file: &Path) -> anyhow::Result<Member> {
    let member = founding::read_public(file)?;
    for address in [&member.url, &member.peer] {
        (trust.network().check_reachable(address)).map_err(|error| FileError::new(file, error))?;
    }
    ensure!(
        member != *outgoing,
        "{}: says of {} what the network says already",
        file.display(),
        outgoing.name
    );
    Ok(member)
}

/// Ranks follow the clock, so that a draft outranks earlier ones without knowing of them.
fn next_rank(trust: &Trust, replaces: Option<&Path>) -> anyhow::Result<Rank> {
    let replaced = replaces
        .map(|path| read_handover(path, trust.network()))
        .transpose()?;
    let least = replaced.map_or(1, |replaced| replaced.rank.number.saturating_add(1));
    Ok(Rank {
        number: system_time().0.max(least),
        approvals: Vec::new(),
    })
}

/// Refuses any hand-over but the one that the document names, if it names one.
fn check_not_too_late(document: &LeanDocument, handover: Option<&Handover>) -> anyhow::Result<()> {
    if let Some(NextHandover {
        handover: named, ..
    }) = &document.body().next_handover
    {
        ensure!(
            handover
                .is_some_and(|ours| ours.epoch < named.epoch || ours.digest() == named.digest()),
            "the document names the hand-over of seat {} to {}, which can no longer be replaced; draft the next once it has started",
            named.seat,
            named.member.name
        );
    }
    Ok(())
}

/// The document may be from when the draft was made, or be the one in use while a newer one is signed. The
/// authority notes in its key folder which later ones have named a hand-over. It may have been down, so the others are asked too.
///
/// An outage must not prevent a withdrawal, so silence refuses nothing. It only leaves the answer unchecked.
async fn check_no_later_naming(
    trust: &Trust,
    document: &LeanDocument,
    keys: &Path,
    handover: &Handover,
) -> anyhow::Result<Check> {
    let network = trust.network();
    let records = pledges::files(keys)?
        .into_iter()
        .filter_map(|(key, _, file)| {
            let record = pledges::whole_copy(&file)?.to_vec();
            Some(((StoragePlace::Keys, key), record.into()))
        });
    let namings = Authority::rival_namings(&records.collect(), network, handover)?;
    // A naming in a round that is still to come is a rehearsal's. Any other is answered by a newer document.
    let round = network.schedule().round_at(system_time());
    let is_later = |period: &Period| document.period() < *period && *period <= round;
    let too_late = |period: Period| {
        NoPass::Failed(format!(
            "the document of period {period} names another hand-over, so this one may be too late, and is not installed. \
             Yours is of period {}; fetch /v1/document/{period} or a later one, and try again with that",
            document.period()
        ))
    };
    if let Some(period) = namings.into_iter().rfind(is_later) {
        bail!(too_late(period));
    }
    let mut seen = Naming::of(document, handover);
    let asking = async {
        while !seen.settles(round)
            && let Ok(newest) = newest_of_committee(trust).await
        {
            let is_signed_early = newest.period() > network.schedule().round_at(system_time());
            if newest.period() > seen.period && !is_signed_early {
                seen = Naming::of(&newest.lean(), handover);
            }
            // The votes of an open round may name another already.
            if seen.settles(round)
                || is_signed_early
                || system_time() > network.schedule().deadline(round)
            {
                break;
            }
            sleep(PAUSE).await;
        }
    };
    let _or_gave_up = timeout(PATIENCE, asking).await;
    if seen.is_ours == Some(false) {
        bail!(too_late(seen.period));
    }
    Ok(match seen.settles(round) {
        true => Ok(()),
        false => Err(NoPass::NotChecked(format!(
            "the hand-over is installed, but no authority gave a document after period {}, and a later one may name another. \
             Run this again once they publish",
            seen.period
        ))),
    })
}

/// What a document says of one epoch's hand-over.
struct Naming {
    period: Period,
    /// Whether the one that it names or records is the one in hand, if there is one.
    is_ours: Option<bool>,
}

impl Naming {
    fn of(document: &LeanDocument, handover: &Handover) -> Self {
        let named = document.body().next_handover.iter().map(|it| &it.handover);
        let mut all = document.body().handovers.iter().chain(named);
        let of_epoch = all.find(|it| it.epoch == handover.epoch);
        Self {
            period: document.period(),
            is_ours: of_epoch.map(|it| it.digest() == handover.digest()),
        }
    }

    /// Whether no document up to this round can say otherwise.
    fn settles(&self, round: Period) -> bool {
        self.is_ours.is_some() || self.period >= round
    }
}

fn check_finished(trust: &Trust, ranked: &RankedHandover) -> Result<(), HandoverError> {
    trust.extended(std::slice::from_ref(&ranked.handover))?;
    let before = trust.committee_at(ranked.handover.epoch.previous());
    ranked.check(before.unwrap_or(trust.committee()), trust.network().id())
}

/// Whether a server with this key folder opens what is sealed to `key`. A file that can't be read opens nothing.
fn holds_sealing_key(keys: &Path, key: PublicKey) -> bool {
    let own = config::read_key(&keys.join(SEALING_KEY_FILE)).map(|it| it.expose_seed());
    let retired = Keyring::new(keys).retired_sealing_secrets();
    let mut secrets = retired.into_iter().flatten().chain([own]).flatten();
    secrets.any(|secret| SealingKey::from_secret(secret).public() == key)
}

fn approve(
    trust: &Trust,
    identity: &Identity,
    mut ranked: RankedHandover,
    consent: &Consent,
) -> anyhow::Result<RankedHandover> {
    let network = trust.network();
    let (identity_file, identity) = (&identity.path, identity.open()?);
    let seat = trust
        .committee()
        .seat_of(&identity.public())
        .ok_or_else(|| {
            FileError::new(
                identity_file,
                format!("{} is not one of the authorities", identity.public()),
            )
        })?;
    // Whoever drafts chooses the rank, and the highest would make the hand-over final at once. The
    // limit moves on with the clock, so there is always room above a rank that was approved.
    ensure!(
        ranked.rank.number <= (system_time() + MAX_RANK_LEAD).0,
        "its rank, {}, is the time at which it was drafted, and that is over a thousand years off; no later draft might be able to replace it, so ask for a new one",
        ranked.rank.number
    );
    (ranked.handover.approvals, ranked.rank.approvals) = Default::default();
    ranked.approve(network.id(), seat, &identity);

    // Authorities go by rank, and the operator by what they approved last. A record beside the
    // identity key keeps the two the same, whatever clock each draft was made under.
    let epoch = ranked.handover.epoch;
    let record = identity_file.with_added_extension(format!("approved-{epoch}.toml"));
    if record.exists() {
        let earlier = read_handover(&record, network)?;
        ensure!(
            !earlier.replaces(&ranked),
            "this key has approved another hand-over for epoch {epoch}, which outranks this one; to replace it, draft again with `--replaces {}`",
            record.display(),
        );
        if earlier.handover.digest() != ranked.handover.digest() {
            warn!(
                "this replaces the hand-over of seat {} to {}, which this key approved before",
                earlier.handover.seat, earlier.handover.member.name
            );
        }
    }
    consent.ask(&terms(trust, &ranked.handover))?;
    // The identity key may be on a medium that can't be written.
    if let Err(error) =
        config::write_atomically(&record, handover_text(network, &ranked).as_bytes())
    {
        warn!("{error}; keep this approval, and name it with `--replaces` in any later draft");
    }
    Ok(ranked)
}

fn combine(trust: &Trust, paths: &[PathBuf]) -> anyhow::Result<RankedHandover> {
    let network = trust.network();
    let mut combined = read_handover(&paths[0], network)?;
    for path in &paths[1..] {
        let other = read_handover(path, network)?;
        ensure!(
            !other.replaces(&combined) && !combined.replaces(&other),
            "{} and {} approve different drafts",
            paths[0].display(),
            path.display()
        );
        combined.handover.approvals.extend(other.handover.approvals);
        combined.rank.approvals.extend(other.rank.approvals);
    }
    for approvals in [
        &mut combined.handover.approvals,
        &mut combined.rank.approvals,
    ] {
        approvals.sort();
        approvals.dedup_by_key(|(seat, _)| *seat);
    }
    (combined.check(trust.committee(), network.id())).context("the hand-over is not finished")?;
    Ok(combined)
}

fn write(trust: &Trust, ranked: &RankedHandover, path: &Path) -> Result<(), FileError> {
    check_absent(path)?;
    let text = preface(trust, &ranked.handover) + &handover_text_to_send(trust.network(), ranked);
    config::write_atomically(path, text.as_bytes())
}
