//! `audit proof`: proofs that an authority signed two conflicting messages.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use lanternway_files::config;
use lanternway_format::{Committee, Digest, Document, Epoch, Member, Trust, binary};
use lanternway_monitor::{Check, NoPass, Proof};
use lanternway_net::{Endpoint, system_time, wire::PROOF_PREFIX};
use lanternway_protocol::{Doubt, Equivocation};
use serde_json::json;

use super::{
    accounts::{Account, Accounts},
    source::{self, Servers},
    table::{joined, printable},
};
use crate::output::Output;

const MAX_PROOF_BYTES: u64 = 4096;

/// Above what an authority keeps against a whole committee.
const MAX_PROOFS_PER_SERVER: usize = 256;

#[derive(Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    servers: Servers,
    /// A proof, as a health page links to it; by default, all that the authorities hold
    file: Option<PathBuf>,
}

/// A proof whose signatures are good.
pub struct Conviction {
    pub proof: Proof,
    claims: Equivocation,
    subjects: [Digest; 2],
}

impl Conviction {
    fn of(claims: Equivocation, trust: &Trust) -> anyhow::Result<Self> {
        claims.verify(trust)?;
        let mut subjects = [claims.first, claims.second].map(|it| it.claim.subject);
        subjects.sort();
        Ok(Self {
            proof: Proof::of(trust, &claims).expect("it was verified"),
            claims,
            subjects,
        })
    }

    /// Fails unless its keys were their owner's when they signed. `trust` knows its committee.
    fn check_keys(
        &self,
        trust: &Trust,
        newest: &anyhow::Result<Document>,
        is_witnessed: bool,
    ) -> anyhow::Result<()> {
        let mut known = Trust::new(trust.network().clone());
        match newest {
            Ok(list) => {
                source::check_voidings(trust.network(), list)?;
                known.learn(list);
            }
            Err(_) if is_witnessed => {}
            Err(error) => bail!("only a list can show whether its key was revoked: {error:#}"),
        }
        let epoch = self.claims.first.claim.epoch;
        let known = known.extended_as_recorded(&trust.handovers()[..epoch.index()])?;
        match self.claims.doubt(&known, system_time()) {
            Some(Doubt::Lapsed) if is_witnessed => Ok(()),
            doubt => doubt.map_or(Ok(()), |it| Err(it.into())),
        }
    }

    /// Two authorities may have seen the same two messages in either order.
    fn is_like(&self, other: &Self) -> bool {
        let lie = |it: &Self| {
            (
                it.proof.identity,
                it.proof.period,
                it.proof.purpose,
                it.subjects,
            )
        };
        lie(self) == lie(other)
    }
}

pub async fn run(options: &Options, output: &Output) -> anyhow::Result<()> {
    let (convictions, faults, unanswered, check) = match &options.file {
        Some(file) => {
            let conviction = of_file(file, &options.servers).await?;
            (vec![conviction], Vec::new(), Vec::new(), Ok(()))
        }
        None => {
            let accounts = Accounts::gather(&options.servers).await?;
            let (convictions, faults) = collect(&options.servers, &accounts, |_| true).await;
            let (_, agreed) = accounts.most_agreed();
            let failed = accounts.0.iter().filter(|(_, answer)| answer.is_err());
            let names =
                failed.filter_map(|(server, _)| Some(agreed.sitting_at(server)?.name.clone()));
            let heard = accounts.answered().filter(|(server, _)| {
                !faults.contains_key(server)
                    && (options.servers.from.is_some() || agreed.sitting_at(server).is_some())
            });
            let is_heard = options.servers.are_enough(heard.count(), &agreed.sitting);
            let check = verdict(&convictions, &agreed.sitting, is_heard);
            let faults = Vec::from_iter(faults.into_values());
            (convictions, faults, names.collect(), check)
        }
    };
    let (mut objects, mut lines) = (Vec::new(), Vec::new());
    for Conviction {
        proof, subjects, ..
    } in &convictions
    {
        let (
            Proof {
                id,
                accused,
                identity,
                period,
                ..
            },
            [first, second],
        ) = (proof, subjects);
        let purpose = proof.purpose.label();
        objects.push(json!({
            "id": id, "accused": accused, "identity": identity, "period": period, "purpose": purpose, "subjects": subjects,
        }));
        lines.push(format!(
            "{accused} signed two different {purpose} messages for period {period}:\n  {first}\n  {second}\nIts identity key is {identity}"
        ));
    }
    lines.extend(faults.clone());
    if !unanswered.is_empty() {
        lines.push(format!("No answer from {}", joined(&unanswered)));
    }
    if convictions.is_empty() {
        lines.push("No authority that answered holds a good proof of equivocation".into());
    }
    let object = json!({ "proofs": objects, "faults": faults, "unanswered": unanswered });
    output.conclude(&object, lines.join("\n"), check)
}

/// Proofs are kept for good. So one fails the audit only until its signer has lost the seat, or no later liar could.
fn verdict(convictions: &[Conviction], sitting: &Committee, is_heard: bool) -> Check {
    let is_caught =
        |member: &&Member| (convictions.iter()).any(|it| it.proof.identity == member.identity);
    let caught = Vec::from_iter(sitting.holders().filter(is_caught).map(|it| &it.name));
    if !caught.is_empty() {
        Err(NoPass::Failed(format!(
            "{} signed conflicting messages",
            joined(caught)
        )))
    } else if !is_heard {
        Err(NoPass::not_checked(
            "too few authorities gave all the proofs that they hold",
        ))
    } else {
        Ok(())
    }
}

/// Fetches and checks each wanted proof that any authority lists. Also says who offers one that convicts nobody, or
/// doesn't give it.
pub async fn collect<'a>(
    servers: &Servers,
    accounts: &'a Accounts,
    is_wanted: impl Fn(&Proof) -> bool,
) -> (Vec<Conviction>, BTreeMap<&'a Endpoint, String>) {
    let (mut convictions, mut faults) = (Vec::<Conviction>::new(), BTreeMap::new());
    let (mut newest, agreed) = (None, accounts.most_agreed().1);
    for (server, account) in accounts.answered() {
        for listed in account.status.proofs.iter().take(MAX_PROOFS_PER_SERVER) {
            if !is_wanted(listed) || convictions.iter().any(|it| it.proof.id == listed.id) {
                continue;
            }
            let bytes = source::small(server, &format!("{PROOF_PREFIX}{}", listed.id)).await;
            let verified =
                bytes.and_then(|bytes| Conviction::of(binary::open(&bytes)?, &account.trust));
            let mut fault =
                |cause: String| faults.insert(server, printable(format_args!("{server} {cause}")));
            let conviction = match verified {
                Ok(conviction) if convictions.iter().any(|it| it.is_like(&conviction)) => continue,
                Ok(conviction) => conviction,
                Err(error) => {
                    fault(format!("offers a bad proof: {error:#}"));
                    break;
                }
            };
            if newest.is_none() {
                newest = Some(servers.newest(&agreed.trust, &agreed.sitting).await);
            }
            let newest = newest.as_ref().expect("it was just fetched");
            match conviction.check_keys(
                &account.trust,
                newest,
                is_witnessed(accounts, agreed, &conviction.proof),
            ) {
                Ok(()) => convictions.push(conviction),
                Err(error) => drop(fault(format!(
                    "offers a proof that can't be relied on: {error:#}"
                ))),
            }
        }
    }
    (convictions, faults)
}

/// Whether somebody honest holds a proof of this lie. An authority takes one only while its keys count.
fn is_witnessed(accounts: &Accounts, agreed: &Account, proof: &Proof) -> bool {
    let holders = accounts.answered().filter(|(server, account)| {
        let mut held = account.status.proofs.iter();
        agreed.sitting_at(server).is_some()
            && held.any(|it| (it.identity, it.period) == (proof.identity, proof.period))
    });
    holders.count() > agreed.sitting.liars()
}

async fn of_file(file: &Path, servers: &Servers) -> anyhow::Result<Conviction> {
    let refusal = |cause| NoPass::Failed(format!("{} proves nothing: {cause:#}", file.display()));
    let founding = Trust::new(servers.network()?);
    let bytes = config::read_bytes(file, MAX_PROOF_BYTES)?;
    let proof: Equivocation = binary::open(&bytes).map_err(|it| refusal(anyhow!(it)))?;
    let epoch = proof.first.claim.epoch;
    // They tell of the hand-overs, of whom to ask for a list, and of who else holds the proof.
    let accounts = match Accounts::gather(servers).await {
        Err(error) if epoch != Epoch::FOUNDING => return Err(error),
        accounts => accounts.ok(),
    };
    let agreed = accounts.as_ref().map(|it| it.most_agreed().1);
    let trust = agreed.map_or(&founding, |it| &it.trust);
    ensure!(
        trust.committee_at(epoch).is_some(),
        "{} is from after hand-over {epoch}, which the authorities that answered don't know of",
        file.display()
    );
    let conviction = Conviction::of(proof, trust).map_err(refusal)?;
    let sitting = agreed.map_or(&**founding.committee(), |it| &it.sitting);
    let is_witnessed = (accounts.as_ref().zip(agreed))
        .is_some_and(|(all, agreed)| is_witnessed(all, agreed, &conviction.proof));
    let checked = conviction.check_keys(trust, &servers.newest(trust, sitting).await, is_witnessed);
    checked.with_context(|| format!("{} convicts nobody", file.display()))?;
    Ok(conviction)
}
